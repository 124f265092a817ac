//! Bounds the work of one try at the verdict, and words the gaps that limits leave.
//!
//! An account is read once for each step that rests on it, and again for each moment that is in
//! doubt, so the work can be far more than the findings list. It is counted in messages, in the
//! graph's own order. An offline check therefore stops at the same place.

use std::sync::atomic::Ordering::Relaxed;

use inquest_lookups::{Cut, Task};
use inquest_roster::NodeId;

use crate::gaps::{Gap, GapReason};
use crate::prover::{Prover, Trust};
use crate::screen::Screening;

/// How many messages one verdict goes through: a few seconds of work.
pub(crate) const MAX_COMPARED: usize = 32_000_000;
/// How many cells and rows all trials of one answer may read.
pub const MAX_TRIED: usize = 1 << 25;

impl Prover<'_> {
    /// Counts one pass over so many of a node's messages. Past the limit, lists a gap instead.
    pub(crate) fn charge(
        &mut self,
        node: NodeId,
        messages: usize,
        under: Option<usize>,
    ) -> Result<(), Trust> {
        self.work = self.work.saturating_add(1 + messages);
        if self.can_afford(0) {
            self.spend(node, 1 + messages);
            return Ok(());
        }
        let is_such = |gap: &Gap| matches!(gap.reason, GapReason::TooLargeToCompare { .. });
        if self.gaps.last().is_none_or(|it| (it.node, it.under) != (node, under) || !is_such(it)) {
            // A log that could not be read puts more in doubt, and so may have caused the work.
            let mut earlier = self.gaps.iter().rev();
            let retry = earlier.find(|it| it.retry() || is_such(it)).is_some_and(Gap::retry);
            self.gap(node, under, GapReason::TooLargeToCompare { retry });
        }
        Err(Trust::listed("what it rests on is too much to compare"))
    }

    /// Counts work against the whole question. That ends no try, but may make this one the last.
    pub fn spend(&self, node: NodeId, work: usize) {
        match self.screening {
            Screening::No => self.spend_now(node, work),
            _ => _ = self.unspent.fetch_add(work, Relaxed),
        }
    }

    /// Counts the work of a screening against its log, at once. Cores would queue for a busy log's meter.
    pub(crate) fn spend_screening(&mut self, node: NodeId) {
        let work = std::mem::take(self.unspent.get_mut());
        self.spend_now(node, work);
    }

    fn spend_now(&self, node: NodeId, work: usize) {
        match self.logs.get(&node) {
            Some(log) => log.meter.spend(work),
            None => self.verifier.meter.spend(work),
        }
    }

    /// Lists a task that a limit has ended.
    pub(crate) fn too_large(&mut self, node: NodeId, task: &Task, under: Option<usize>) {
        let cut = self.cut_before(node, task).unwrap_or(Cut::TooLarge);
        self.gap(node, under, GapReason::Cut(cut));
    }

    pub fn cut_before(&self, node: NodeId, task: &Task) -> Option<Cut> {
        self.logs.get(&node)?.cut_before(task)
    }

    pub(crate) fn can_afford(&self, work: usize) -> bool {
        self.work.saturating_add(work) <= self.verifier.max_compared
    }
}
