//! Moving from round to round, and from seal to seal.
//!
//! A notary that gives up on a leader wishes for the next round. It joins in a wish that a correct
//! notary must share, and enters a round that a quorum wishes for. Wishes go from all to all, but
//! only when a leader fails, and they carry no signature to check.

use std::sync::Arc;

use inquest_check::seal::Phase;
use inquest_roster::NodeId;

use super::Notary;
use super::catching_up::MAX_TRIES_TO_FOLLOW;
use super::height::{Height, Round};
use crate::ledger::{Changes, Tip};
use crate::saved::Entry;
use crate::{Item, Message};

impl Notary {
    pub(super) fn on_wish(&mut self, from: NodeId, height: u64, round: u32) {
        self.note_up(from);
        let number = self.height.number;
        if height < number {
            self.send(from, Message::Ready { height: number - 1, phase: Phase::Precommit });
        } else if height == number && round < self.height.round.number && self.is_seated() {
            self.send(from, Message::Wish { height, round: self.height.wished });
        }
        if self.awaits_wish_of(from, height) && round > self.height.round.number {
            // If that notary could not be heard until now, it has probably not heard this one either.
            let told_ms = self.now.steady.ms_since(self.height.wished_at);
            if told_ms >= self.height.intervals.repeat_ms() {
                self.tell_wish();
            }
        }
        self.note_wish(from, height, round);
    }

    /// Whether this notary has given up on the round at `height`, and has not heard that `notary` has too.
    pub(super) fn awaits_wish_of(&self, notary: NodeId, height: u64) -> bool {
        let Height { number, wished, round, committee, .. } = &self.height;
        height == *number
            && *wished > round.number
            && committee.seats(notary)
            && self.wishes.get(&notary).is_none_or(|&wish| wish <= (height, round.number))
    }

    pub(super) fn note_wish(&mut self, from: NodeId, height: u64, round: u32) {
        let wish = self.wishes.entry(from).or_default();
        if height == self.height.number && wish.0 > height {
            // It has come over from another history. If this is only a late message, it repeats.
            *wish = Default::default();
        }
        let news = *wish < (height, round);
        *wish = (height, round).max(*wish);
        if height > self.height.number {
            self.ahead.insert(from, Some(height - 1));
        } else if news && height == self.height.number && round > self.height.round.number {
            self.count_wishes();
        }
    }

    pub(super) fn wish(&mut self, round: u32) {
        if round > self.height.wished {
            self.height.wished = round;
            self.save(&Entry::Wished(round));
            self.tell_wish();
        }
    }

    fn tell_wish(&mut self) {
        self.height.wished_at = self.now.steady;
        if self.is_seated() {
            self.broadcast(&Message::Wish {
                height: self.height.number,
                round: self.height.wished,
            });
        }
    }

    pub(super) fn give_up(&mut self) {
        self.wish(self.height.round.number.saturating_add(1));
    }

    pub(super) fn keep_time(&mut self) {
        if self.now.steady < self.give_up_at() {
            return;
        }
        let Height { wished, round, intervals, .. } = &mut self.height;
        round.give_up_at = self.now.steady.plus_ms(intervals.backoff_ms(round.repeats));
        round.repeats = round.repeats.saturating_add(1);
        if *wished > round.number {
            self.tell_wish();
            self.suspect_behind();
        } else {
            self.give_up();
        }
    }

    pub(super) fn enter(&mut self, number: u32) {
        self.tell_if_round_was_slow();
        self.note_failed_round();
        let Height { committee, intervals, .. } = &self.height;
        self.height.round = Round::new(committee, *intervals, number, self.now.steady);
        self.height.fetches.clear();
        self.height.wants.clear();
        self.wish(number);
        let leader = self.height.round.leader;
        if let Some(lock) = self.height.lock.clone() {
            self.send(leader, Message::Quorum(Phase::Prevote, lock));
        }
        self.forward_to_new_leader();
        self.begin_round();
    }

    /// Moves to the next height once the decision and its changes are both here.
    pub(super) fn decide(&mut self) {
        let Some(decision) = self.height.decision.clone() else { return };
        let header = &decision.header;
        let Some(changes) = self.height.changes(header.changes).cloned() else {
            return self.need(Item::Changes(header.changes));
        };
        let draft = match self.height.checked.take() {
            Some((checked, draft)) if checked == header.hash() => Some(draft),
            _ => Changes::decode(&changes).and_then(|it| self.tip.draft(&it, header.time)),
        };
        let Some(draft) = draft.filter(|draft| draft.fits(header)) else {
            // Only a damaged table of our own leads here. Another notary's seal replaces it.
            (self.height.decision, self.height.tries_to_follow) = (None, MAX_TRIES_TO_FOLLOW);
            return self.suspect_behind();
        };
        self.keep(header.changes, changes.clone());
        self.save(&Entry::Decided(Arc::clone(&decision)));
        let tip = Tip::drafted(header.clone(), decision.votes.clone(), draft, &self.rosters);
        self.recent.push(decision, changes, self.height.intervals.followed_seals());
        self.take_tip(tip, true);
    }

    pub(super) fn take_tip(&mut self, mut tip: Tip, followed: bool) {
        self.tell_if_round_was_slow();
        self.out.notes.append(&mut tip.notes);
        self.out.fleet_logs.extend(tip.fleet_log.clone());
        let next = Height::after(&tip, &self.rosters, self.now.steady);
        let last = std::mem::replace(&mut self.height, next);
        let before = std::mem::replace(&mut self.tip, tip);
        self.current = true;
        self.recollection.followed(self.me(), self.tip.header(), self.tip.table(), followed);
        self.forget_shown();
        self.clocks.observe_seal(self.tip.header().time, self.now);
        self.ahead.clear();
        self.pursue();
        let next = self.height.number.saturating_add(1);
        self.wishes.retain(|_, &mut (height, _)| height <= next);
        self.offers.sealed(&self.tip);
        self.admissions.sealed(before.table(), &self.tip, self.now.steady);
        if !self.takes_part() {
            return;
        }
        self.review_slow_disks();
        self.sealed(last.round.leader);
        self.tell_guests();
        if followed && self.pursued.is_none() {
            self.time_leader(before.header());
        }
        // A leader whose seal had to be finished by a later round has failed too.
        if self.tip.seal().certificate.round > self.tip.header().round {
            self.give_up();
        }
        self.begin_round();
        self.count_wishes();
        self.adopt_shown_lock();
    }

    fn begin_round(&mut self) {
        self.time_round();
        self.plan_proposal();
        self.skip_if_unsafe();
        let leader = self.height.round.leader;
        if let Some(proposal) = self.early.remove(&leader) {
            self.on_proposal(leader, proposal);
        }
    }

    fn count_wishes(&mut self) {
        if !self.takes_part() {
            return;
        }
        let Height { number, committee, .. } = &self.height;
        let wishes = self.wishes.iter().filter(|&(&notary, &(height, round))| {
            height == *number && round > self.height.round.number && committee.seats(notary)
        });
        let mut rounds: Vec<_> = wishes.map(|(_, &(_, round))| round).collect();
        rounds.sort_unstable_by(|a, b| b.cmp(a));
        let shared = rounds.get(committee.blocking() - 1).copied();
        let agreed = rounds.get(committee.quorum - 1).copied();
        if let Some(round) = shared {
            self.wish(round);
        }
        if let Some(round) = agreed {
            self.enter(round);
        }
    }
}
