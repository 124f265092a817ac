//! Finds a node for the old blocks of a log when a witness or a spare has no room for them.
//!
//! That one goes on with the recent blocks, so nothing waits for the other.

use inquest_roster::Time;

use super::{Candidate, Replicator};
use crate::copies::{CopyMessage, Outbox};

/// How far down the line room is looked for.
const REACH: usize = 32;

impl Replicator {
    /// The node at `rank` has no room for a copy of so many bytes. It says so every few seconds.
    pub(super) fn cramped(&mut self, now: Time, rank: usize, bytes: u64, out: &mut Outbox) {
        if self.candidates[rank].cramped(now) && self.lacks_room(now) {
            self.consider_up_to(REACH);
            let idle = self.candidates.iter().take(REACH).filter(|it| !it.is_enlisted());
            out.extend(idle.map(|it| (it.node, CopyMessage::AskRoom(bytes))));
        }
    }

    /// Enlists the first that answers.
    pub(super) fn has_room(&mut self, now: Time, rank: usize) {
        let candidate = &self.candidates[rank];
        let mut tally = self.empty_tally();
        self.candidates.iter().filter(|it| is_of_use(it)).for_each(|it| tally.add(it));
        let is_wanted = self.lacks_room(now)
            && tally.has_place_for(candidate)
            && (candidate.has_copy(now) || self.has_room_for_a_keeper(now));
        let candidate = &mut self.candidates[rank];
        candidate.answered(now);
        if is_wanted && candidate.is_ready(now) {
            candidate.enlist(now, self.head.blocks);
        }
    }

    /// Whether it lacks room, and three others have the whole log.
    pub(super) fn is_relieved(&self, candidate: &Candidate) -> bool {
        candidate.is_cramped()
            && self.tally(|it| it.is_settled() && !it.is_cramped()) >= self.wanted()
    }

    /// Whether three witnesses keep up, too few of them have room, and that has lasted.
    fn lacks_room(&self, now: Time) -> bool {
        self.wants_backfill(now)
            && self.tally(Candidate::keeps_up) >= self.wanted()
            && self.tally(is_of_use) < self.wanted()
    }
}

fn is_of_use(candidate: &Candidate) -> bool {
    candidate.counts() && !candidate.is_cramped()
}
