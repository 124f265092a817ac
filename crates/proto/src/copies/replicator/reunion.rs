//! An owner that has been cut off waits for the witnesses that it had.
//!
//! They all seem silent to it, and whichever node it reaches first would get a new copy. But the
//! seal shows which of them have been running all along. Those need only the blocks that they missed.

use std::collections::BTreeSet;

use inquest_check::Certified;
use inquest_roster::{NodeId, Time};

use super::overload::LATE_ROW_MS;
use super::{Candidate, Replicator};

/// How long they have to connect and catch up.
const REUNION_MS: u64 = 20_000;
const LOOK_EVERY_MS: u64 = 2_000;

#[derive(Default)]
pub(super) struct Reunion {
    until: Time,
    next_look: Time,
    /// The keepers whose own rows were late at the last look.
    absent: Vec<NodeId>,
    /// Those that have been heard from since. If one falls silent again, it has failed.
    reached: BTreeSet<NodeId>,
}

impl Reunion {
    /// Seals come again after a gap.
    pub fn begin(now: Time) -> Self {
        Self { until: now.plus_ms(REUNION_MS), next_look: now, ..Self::default() }
    }

    pub fn heard(&mut self, node: NodeId) {
        self.reached.insert(node);
    }

    pub fn is_absent(&self, node: NodeId) -> bool {
        self.absent.contains(&node)
    }

    /// Whether a look at the whole seal is due.
    pub fn take_look(&mut self, now: Time) -> bool {
        let is_due = (self.next_look..self.until).contains(&now);
        if is_due {
            self.next_look = now.plus_ms(LOOK_EVERY_MS);
        }
        is_due
    }
}

impl Replicator {
    /// Whether the nodes that have a copy will be enough, once they are back.
    pub(super) fn awaits_reunion(&self, now: Time) -> bool {
        let Reunion { until, absent, reached, .. } = &self.brake.reunion;
        let has_failed = |it: &Candidate| {
            absent.contains(&it.node) || reached.contains(&it.node) && it.is_silent_since(now)
        };
        let may_return = |it: &Candidate| it.counts() || !has_failed(it);
        now < *until && self.tally(|it| it.has_copy(now) && may_return(it)) >= self.wanted()
    }

    pub(super) fn note_absences(&mut self, now: Time, seal: &Certified) {
        let is_late = |&node: &NodeId| {
            seal.row(node)
                .is_none_or(|row| seal.time().ms_since(row.head.body.closed) > LATE_ROW_MS)
        };
        let keepers = self.candidates.iter().filter(|it| it.has_copy(now));
        self.brake.reunion.absent = keepers.map(|it| it.node).filter(is_late).collect();
    }
}
