//! How changes and certificates get from the leader to every notary.
//!
//! The leader sends them to a few relays, and tells the rest only that they exist. Each of the rest
//! asks the relay that served it last, and another after a short wait. So a relay that holds back
//! costs each of its followers one wait, and then has none.

use std::sync::Arc;

use bytes::Bytes;
use inquest_check::seal::Phase;
use inquest_roster::NodeId;

use super::Notary;
use crate::helpings::Large;
use crate::ledger::hash_changes;
use crate::{Item, Message, Quorum};

/// One notary waits for the changes and two certificates at most.
const MAX_WANTS: usize = 3;
/// After this many relays, any notary may be asked.
const RELAY_TRIES: usize = 4;
/// How many notaries, on average, tell the guests of a seal.
const HERALDS: u64 = 12;

impl Notary {
    pub(super) fn send_to_relays(&mut self, message: &Message) {
        for relay in self.height.round.relays.clone() {
            self.send(relay, message.clone());
        }
    }

    pub(super) fn announce(&mut self, phase: Phase, quorum: Arc<Quorum>) {
        let message = Message::Quorum(phase, quorum);
        self.send_to_relays(&message);
        self.send(self.me(), message);
        let ready = Message::Ready { height: self.height.number, phase };
        for notary in self.height.committee.members() {
            if notary != self.me() && !self.height.round.relays.contains(&notary) {
                self.send(notary, ready.clone());
            }
        }
    }

    /// A few notaries tell the guests of each seal, because a lying leader would not.
    pub(super) fn tell_guests(&mut self) {
        let (committee, height) = (&self.height.committee, self.tip.header().height);
        if self.is_seated() && self.lots.draw() % (committee.notaries.len() as u64) < HERALDS {
            for guest in committee.guests.clone() {
                self.send(guest, Message::Ready { height, phase: Phase::Precommit });
            }
        }
    }

    pub(super) fn on_ready(&mut self, from: NodeId, height: u64, phase: Phase) {
        let heeded = from == self.height.round.leader || !self.is_seated();
        if height == self.height.number && heeded && self.takes_part() {
            self.need(Item::Quorum(phase));
        } else if (height, phase) > (self.height.number, Phase::Prevote) {
            self.ahead.insert(from, Some(height - u64::from(phase == Phase::Prevote)));
        }
    }

    pub(super) fn on_changes(&mut self, from: NodeId, changes: Bytes) {
        let round = &self.height.round;
        let pushed = from == round.leader && round.changes.is_none();
        if !pushed && !self.height.fetches.keys().any(|item| matches!(item, Item::Changes(_))) {
            return;
        }
        let hash = hash_changes(&changes);
        if pushed || self.height.fetches.contains_key(&Item::Changes(hash)) {
            self.height.round.changes = Some((hash, changes));
            self.delivered(from, Item::Changes(hash));
            self.serve_wants();
        }
    }

    pub(super) fn on_want(&mut self, from: NodeId, height: u64, item: Item) {
        if height == self.height.number {
            match self.held(item) {
                Some(message) => self.give(from, item, message),
                None => {
                    let wants = self.height.wants.entry(from).or_default();
                    let has_room = wants.len() < MAX_WANTS || wants.contains_key(&item);
                    wants.extend(has_room.then_some((item, self.now.steady)));
                }
            }
        } else if height < self.height.number {
            self.give(from, item, self.in_hindsight(height, item));
        }
    }

    pub(super) fn serve_wants(&mut self) {
        for (notary, mut items) in std::mem::take(&mut self.height.wants) {
            items.retain(|&item, since| {
                // By then it has asked another, and a second copy would only hold up the rest.
                let is_given_up = matches!(item, Item::Changes(_))
                    && self.now.steady.ms_since(*since) > 2 * self.hedge_ms();
                !is_given_up
                    && self.held(item).map(|message| self.give(notary, item, message)).is_none()
            });
            if !items.is_empty() {
                self.height.wants.insert(notary, items);
            }
        }
    }

    /// A leader's link is what limits a seal, so only its relays get changes from it.
    fn give(&mut self, to: NodeId, item: Item, message: Message) {
        let (Item::Changes(hash), Message::Changes(_)) = (item, &message) else {
            return self.send(to, message);
        };
        let round = &self.height.round;
        if round.leader != self.me() || !self.height.has_followers() || round.relays.contains(&to) {
            self.reply(to, message, Large::Changes(hash));
        }
    }

    /// Starts to fetch an item, unless it is here or on its way.
    pub(super) fn need(&mut self, item: Item) {
        if self.height.fetches.contains_key(&item) || self.held(item).is_some() {
            return;
        }
        let pushed = self.height.round.relays.contains(&self.me()) && !self.is_pursuing();
        let wait_ms = if pushed { self.hedge_ms() } else { 0 };
        self.height.fetches.insert(item, (self.now.steady.plus_ms(wait_ms), 0));
    }

    pub(super) fn delivered(&mut self, from: NodeId, item: Item) {
        if self.height.fetches.remove(&item).is_some() && self.height.round.relays.contains(&from) {
            self.favourite = Some(from);
        }
    }

    pub(super) fn fetch(&mut self) {
        let now = self.now.steady;
        let due = self.height.fetches.iter().filter(|(_, (at, _))| *at <= now);
        for (item, tries) in due.map(|(&item, &(_, tries))| (item, tries)).collect::<Vec<_>>() {
            let wait_ms = self.hedge_ms() * (1 + (tries / RELAY_TRIES).min(8) as u64);
            self.height.fetches.insert(item, (now.plus_ms(wait_ms), tries + 1));
            if let Some(source) = self.source(tries).filter(|&source| source != self.me()) {
                self.send(source, Message::Want { height: self.height.number, item });
            }
        }
    }

    /// How long to wait for one source before asking another.
    pub(super) fn hedge_ms(&self) -> u64 {
        self.height.intervals.hedge_ms() + self.busy_ms() / 4
    }

    fn source(&mut self, tries: usize) -> Option<NodeId> {
        let round = &self.height.round;
        let favourite = self.favourite.filter(|relay| round.relays.contains(relay));
        // Mostly the leader is still sending, and a second copy would only hold up the rest.
        let leaders_turn = if self.height.has_followers() { RELAY_TRIES - 1 } else { 0 };
        match tries {
            _ if tries == leaders_turn && round.relays.contains(&self.me()) => Some(round.leader),
            0 if favourite.is_some() => favourite,
            0..RELAY_TRIES => self.lots.pick(&round.relays),
            _ => self.lots.pick(&self.height.committee.notaries),
        }
    }

    fn held(&self, item: Item) -> Option<Message> {
        let height = &self.height;
        let decision =
            height.decision.clone().map(|quorum| Message::Quorum(Phase::Precommit, quorum));
        match item {
            Item::Changes(hash) => height.changes(hash).cloned().map(Message::Changes),
            Item::Quorum(Phase::Precommit) => decision,
            Item::Quorum(Phase::Prevote) => decision.or_else(|| {
                height.prevotes().cloned().map(|quorum| Message::Quorum(Phase::Prevote, quorum))
            }),
        }
    }

    /// The best reply to a notary that is still at an earlier height.
    fn in_hindsight(&self, height: u64, item: Item) -> Message {
        let header = self.tip.header();
        self.recent.find(height, item).unwrap_or_else(|| match item {
            Item::Quorum(_) if height == header.height => {
                let (header, votes) = (header.clone(), self.tip.seal().certificate.clone());
                Message::Quorum(Phase::Precommit, Arc::new(Quorum { header, votes }))
            }
            _ => Message::Ready { height: header.height, phase: Phase::Precommit },
        })
    }
}
