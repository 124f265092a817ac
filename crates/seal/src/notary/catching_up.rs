//! A notary that is behind jumps to the latest seal. Its certificate is all the proof needed.

use std::sync::Arc;

use inquest_check::seal::Header;
use inquest_roster::NodeId;

use super::Notary;
use crate::Message;
use crate::ledger::{Ledger, Tip};

impl Notary {
    pub(super) fn on_behind(&mut self, from: NodeId, after: u64) {
        if self.tip.header().height > after {
            self.send(from, Message::Latest(self.tip.ledger.clone()));
        }
    }

    pub(super) fn on_latest(&mut self, from: NodeId, ledger: Arc<Ledger>) {
        let header = &ledger.seal.header;
        let known = self.rosters.version(header.next_roster_version).is_some();
        if header.height < self.height.number || !known || self.is_usurped(header) {
            return;
        }
        match Tip::checked(ledger, &self.rosters) {
            Some(tip) => {
                self.take_tip(tip, None);
                self.save_base();
            }
            None => self.shun(from),
        }
    }

    /// Whether the header is for other notaries to sign than those whose turn it can be.
    pub(super) fn is_usurped(&self, header: &Header) -> bool {
        let (height, version) = (self.height.number, self.height.roster_version);
        (header.height == height && header.roster_version != version)
            || (header.height > height && header.roster_version < version)
    }

    /// The notaries that this one knows may all have handed over, so it asks one of the newest.
    pub(super) fn suspect_behind(&mut self) {
        self.ahead.extend(self.lots.pick(self.rosters.duties().notaries()));
    }

    pub(super) fn wants_catch_up(&self) -> bool {
        if self.is_seated() {
            !self.ahead.is_empty()
        } else {
            self.is_notary_since(self.height.roster_version, self.me())
        }
    }

    /// Asks one of those who claim to be ahead, by lot, so that liars cannot take every turn.
    pub(super) fn catch_up(&mut self) {
        if self.now.steady < self.catch_up_at || !self.wants_catch_up() {
            return;
        }
        let mut wait_ms = 2 * self.height.pace.hedge_ms();
        if self.ahead.is_empty() {
            // Waiting for a seat: only the present notaries may know of the handover.
            self.ahead.extend(self.lots.pick(&self.height.committee.notaries));
            self.suspect_behind();
            wait_ms = self.height.pace.repeat_ms();
        }
        self.catch_up_at = self.now.steady.plus_ms(wait_ms);
        let ahead: Vec<_> = std::mem::take(&mut self.ahead).into_iter().collect();
        if let Some(notary) = self.lots.pick(&ahead) {
            self.send(notary, Message::Behind { after: self.tip.header().height });
        }
    }
}
