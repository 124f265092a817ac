//! A planned stop. The node and its peers sign each other renewals ahead, and it saves theirs.
//!
//! So it can keep their beliefs over its absence although, when it is back, a peer is down or has
//! been excluded. Renewals are of use only at the cursor that the log has after the restart. So the
//! node first makes its log durable, and from then on logs nothing.

use std::io;

use inquest_log::Commitment;
use inquest_roster::{NodeId, Signed};

use super::{Moment, Recorder, Spacing, Storage};
use crate::link::LinkMessage;
use crate::{Message, Output};

impl Recorder {
    /// No tick and no write may follow. After an error nothing has been signed.
    pub fn leave(
        &mut self,
        now: Moment,
        storage: &mut dyn Storage,
        out: &mut Vec<Output>,
    ) -> io::Result<()> {
        self.left_at = Some(now.clock);
        if self.can_journal_at_once() {
            self.keep_time(now);
        }
        if self.can_journal_at_once() {
            self.flush(now, false);
            self.scribe.check()?;
            self.scribe.packer.feed(&self.scribe.unsynced)?;
            if !self.scribe.is_block_crowded() {
                self.journal(storage)?;
            }
            self.timeline.note(self.scribe.position(), self.scribe.time);
        }
        self.announce_absence(now, Spacing::Widening, out);
        for (to, _) in self.expiries() {
            if let Some(held) = self.links[&to].receiver.cursor() {
                let message = Message::Link(LinkMessage::RenewAhead { held });
                out.push(Output::Send { to, message });
            }
        }
        Ok(())
    }

    /// Whether the node is leaving, and a peer has yet to renew its session over the absence.
    pub fn awaits_renewals_ahead(&self) -> bool {
        self.left_at.is_some_and(|left| self.first_expiry() < left.plus_ms(self.stall_ms()))
    }

    /// What to save for the next start.
    pub fn renewals_at_hand(&self) -> Vec<(NodeId, Vec<Signed<Commitment>>)> {
        let links = self.links.iter();
        let all = links.map(|(&peer, link)| (peer, link.receiver.renewals().cloned().collect()));
        all.filter(|(_, renewals): &(_, Vec<_>)| !renewals.is_empty()).collect()
    }

    /// Takes what an earlier incarnation saved, before the first block of this one is closed.
    pub fn recall_renewals(&mut self, now: Moment, saved: Vec<(NodeId, Vec<Signed<Commitment>>)>) {
        for (peer, renewals) in saved {
            self.receive_renewals(now, peer, renewals);
        }
    }

    fn can_journal_at_once(&self) -> bool {
        !self.is_stalled()
            && self.halt.is_none()
            && !self.catch_up.is_waiting
            && !self.scribe.is_overrun
            && !self.scribe.is_block_crowded()
            && self.scribe.owed() <= super::MAX_TICK_RECORDS
    }
}
