//! What a node does when a peer's hold time runs out, and the reset does not fit.
//!
//! [Admission](super::admission) makes that rare, but cannot rule it out, and an earlier release did
//! not try. The node then drops what its other peers told it, which they will send again. It never
//! drops an input. If the reset still does not fit, it *halts*: log time stands still before the
//! expiry, and the node takes only writes that drop, until they have made room. If no drop can,
//! an operator may let it start again from its inputs alone, which its log shows as a loss.

use std::io;

use inquest_log::ResetReason;
use inquest_roster::{NodeId, Time};

use super::{Moment, Recorder, Storage};
use crate::Output;

/// Each step that turns out too large takes seconds.
const MAX_REFUSED_STEPS: usize = 2;

pub(super) struct Halt {
    peer: NodeId,
    expiry: Time,
    /// Whether the reset may fit now.
    pub is_worth_a_try: bool,
}

impl Recorder {
    /// Resets the link whose last commitment is dated `committed`, at `time` unless that is too late.
    /// Halts if that does not fit, and says whether it did fit.
    pub(super) fn expire(&mut self, peer: NodeId, committed: Time, time: Time) -> bool {
        let expiry = self.deadline(committed);
        let reset = (expiry.min(time), self.reason_for(peer, committed));
        if self.reset_at(peer, reset) {
            return true;
        }
        let is_worth_a_try = self.scribe.is_block_crowded() && self.scribe.time < expiry;
        if !is_worth_a_try && self.shed_for(peer, reset) {
            return true;
        }
        self.halt = Some(Halt { peer, expiry, is_worth_a_try });
        // It has told its peers that no send will be dated that early. A new incarnation has not.
        self.scribe.is_overrun |= self.latest_signed > self.scribe.time;
        if let Some(awaited) = self.halted_for().filter(|_| !is_worth_a_try) {
            tracing::error!("not recording; waiting for {awaited}");
        }
        false
    }

    pub fn is_halted(&self) -> bool {
        self.halt.is_some()
    }

    pub(super) fn halted_for(&self) -> Option<String> {
        let peer = self.scribe.cluster.roster().name(self.halt.as_ref()?.peer);
        Some(format!(
            "an operator: the rules derive too much from a reset of the link from {peer}; drop \
             inputs that they join, change the rules, or accept the loss of what peers have said"
        ))
    }

    /// Fails if no record could follow a block that is closed now.
    pub(super) fn check_halt(&self) -> io::Result<()> {
        match self.halt.as_ref().filter(|halt| self.scribe.time >= halt.expiry) {
            Some(_) => Err(io::Error::new(
                io::ErrorKind::Deadlock,
                "a reset does not fit; accept the loss of what peers have said",
            )),
            None => Ok(()),
        }
    }

    /// The tick of a halted node. Each block uses up a millisecond of the little time that is left,
    /// so it closes one only if that may help.
    pub(super) fn work_halted(
        &mut self,
        now: Moment,
        storage: &mut dyn Storage,
        out: &mut Vec<Output>,
    ) -> io::Result<()> {
        self.catch_up.is_waiting = false;
        self.take_deferred_writes(now);
        let rosters = self.scribe.cluster.rosters();
        let running = rosters.version(self.scribe.version).map(|roster| &roster.program);
        let has_new_rules = running != Some(&rosters.latest().program);
        if has_new_rules {
            self.follow_roster(now, storage)?;
        } else if self.scribe.is_block_crowded() {
            self.close(now, storage)?;
        }
        self.flush(now, false);
        self.scribe.check()?;
        self.scribe.packer.feed(&self.scribe.unsynced)?;
        self.store_packed(now, storage)?;
        self.journal(storage)?;
        self.hurried = false;
        self.report(now, out);
        if let Some(halt) = self.halt.take_if(|halt| halt.is_worth_a_try || has_new_rules) {
            self.next_expiry = Time(0);
            // Only two absences count, so a try that may fail must not log one.
            self.advance(halt.expiry.min(now.clock));
            self.advance(now.clock);
            self.hurried = true;
        }
        Ok(())
    }

    /// Log time stays where it is unless the reset fits.
    fn reset_at(&mut self, peer: NodeId, (date, reason): (Time, ResetReason)) -> bool {
        self.scribe.date(self.scribe.time);
        let before = self.scribe.time;
        self.scribe.date(date);
        let fits = self.reset(peer, reason);
        if !fits {
            self.scribe.time = before;
        }
        fits
    }

    /// Resets other links, first only the heaviest, until the one from `peer` can be reset.
    fn shed_for(&mut self, peer: NodeId, reset: (Time, ResetReason)) -> bool {
        let engine = &self.scribe.engine;
        let others = self.links.keys().copied().filter(|&it| it != peer && engine.has_beliefs(it));
        let mut others: Vec<_> = others.collect();
        others.sort_by_key(|&other| std::cmp::Reverse(engine.weight_of_beliefs(other)));
        let mut refusals = 0;
        <[_; 2]>::from(others.split_at(others.len().min(1))).into_iter().any(|group| {
            let position = self.scribe.position();
            for &other in group {
                if refusals < MAX_REFUSED_STEPS {
                    refusals += usize::from(!self.reset(other, ResetReason::Restarted));
                }
            }
            self.scribe.position() > position && self.reset_at(peer, reset)
        })
    }
}
