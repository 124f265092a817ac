//! `why` about an observed key: its bursts, and the way from one value to another.

use foldhash::HashMap;
use inquest_lookups::QUIET_MS;
use inquest_proof::GapReason;
use inquest_roster::Time;
use itertools::Itertools;

use super::reading::NodeObservation;
use super::{Inquiry, LONGEST_BURST_MS};

impl<'w> Inquiry<'_, 'w> {
    /// Explains the last burst, and the difference between the ends of a window.
    pub fn explain_burst(&mut self, last: NodeObservation<'w>, has_value: bool) {
        self.explain_root(last);
        let Some(key) = self.program.pattern_of_key(last.it.tuple.key()) else { return };
        let from = last.it.seen().minus_ms(LONGEST_BURST_MS).min(self.scope.from);
        let span = (from, last.it.seen());
        let mut changes = self.peek(|this| this.changes(last.node, &key, span, span.1, None));
        changes.retain(|change| change.it.position < last.it.position);
        changes.push(last);
        let is_near =
            |a: &NodeObservation, b: &NodeObservation| b.it.seen().ms_since(a.it.seen()) < QUIET_MS;
        let bursts = changes.chunk_by(is_near).rev().enumerate();
        let is_asked = |(at, burst): &(usize, &[NodeObservation])| {
            *at == 0 || burst.last().is_some_and(|it| it.it.seen() >= self.scope.from)
        };
        let bursts = bursts.take_while(is_asked).map(|(_, burst)| (burst.to_vec(), Vec::new()));
        self.found.bursts = bursts.collect();
        let burst = self.found.bursts[0].0.clone();
        let first = burst[0];
        self.found.is_burst_cut =
            first.it.seen().ms_since(from) < QUIET_MS && from < self.scope.from;
        if !self.scope.is_instant() || first.it.before.is_some() || last.it.present {
            let cause = self.explain_beside(first);
            self.found.causes.extend(cause);
            let steps = lasting(&burst);
            if !steps.is_empty() && !first.is_among(&steps) {
                let start = self.vertex(first, None);
                self.found.passing.insert(start);
            }
        }
        let causes = self.causes_of_difference(&burst);
        self.found.causes.extend(causes);
        self.found.bursts[0].1 = self.found.causes.clone();

        changes.retain(|it| it.it.seen() >= self.scope.from);
        if changes.len() > burst.len() && !has_value {
            self.compare_ends(&changes, &burst);
        }
    }

    /// `changes` are those of the window, and end with the last `burst`.
    fn compare_ends(&mut self, changes: &[NodeObservation<'w>], burst: &[NodeObservation]) {
        if self.found.more_changes {
            let reason = GapReason::Limit("it changed too often to compare the window's ends");
            self.graph.prover.gap(burst[0].node, self.graph.prover.root, reason);
        }
        let steps = lasting(changes);
        let (Some(first), Some(last)) = (steps.first(), steps.last()) else { return };
        if first.it.position >= burst[0].it.position {
            return;
        }
        let causes = self.causes_of_difference(changes);
        if lasting(burst).is_empty() {
            self.found.causes.clear();
        }
        self.found.causes.splice(..0, causes.clone());
        let span = first.it.position..=last.it.position;
        let net = changes.iter().copied().filter(|it| span.contains(&it.it.position));
        self.found.net_change = Some((net.collect(), causes));
    }

    /// The causes of each step from the value before some changes to the one after, the latest first.
    /// One that a later one overwrote is left out. So is one that was undone, unless all were.
    fn causes_of_difference(&mut self, changes: &[NodeObservation<'w>]) -> Vec<usize> {
        let (steps, end) =
            (lasting(changes), changes.last().map_or(self.scope.to, |it| it.it.seen()));
        let causes = self.sharing_reads(&steps, |this| {
            steps.iter().rev().filter_map(|&it| this.explain_beside(it)).unique().collect_vec()
        });
        for &step in steps.iter().rev().skip(1) {
            let start = self.vertex(step, None);
            if self.follows_a_passing_offer(start, end) {
                self.found.passing.insert(start);
            }
        }
        let key =
            |&at: &usize| self.observation(at).map(|it| (it.node, it.it.tuple.key())).ok_or(at);
        let causes = causes.into_iter().unique_by(key).collect_vec();
        causes.into_iter().min_set_by_key(|&at| self.was_undone(at, end) == Some(true))
    }

    /// Whether a change goes back, by way of ends of grounds, to a tuple that was only offered, and had gone `by` some time.
    fn follows_a_passing_offer(&mut self, at: usize, by: Time) -> bool {
        let trail = std::iter::successors(Some(at), |&at| self.graph.vertices[at].trigger);
        let offer = trail.take(self.graph.vertices.len()).find(|it| self.found.offers.contains(it));
        offer
            .and_then(|it| self.observation(it))
            .is_some_and(|it| self.next_change(it, by).is_some())
    }

    fn explain_beside(&mut self, change: NodeObservation<'w>) -> Option<usize> {
        let start = self.vertex(change, None);
        self.graph.starts.push(start);
        self.follow_trail(start, change)
    }

    pub fn was_undone(&mut self, at: usize, by: Time) -> Option<bool> {
        let cause = self.observation(at)?;
        let key = self.program.pattern_of_key(cause.it.tuple.key())?;
        let now = self.peek(|this| this.last(cause.node, &key, by, None)).pop()?.it;
        let value = now.present.then_some(&now.tuple);
        Some(now.position > cause.it.position && value == cause.it.before.as_ref())
    }
}

/// The changes of one key, without each run of them that ends as it began.
pub(super) fn lasting<'w>(changes: &[NodeObservation<'w>]) -> Vec<NodeObservation<'w>> {
    let value = |change: &NodeObservation<'w>| change.it.present.then_some(&change.it.tuple);
    let mut reached = HashMap::from_iter(changes.first().map(|it| (it.it.before.as_ref(), 0)));
    let mut steps = Vec::new();
    for change in changes {
        match reached.get(&value(change)) {
            Some(&count) => steps.drain(count..).for_each(|it| _ = reached.remove(&value(&it))),
            None => {
                steps.push(*change);
                reached.insert(value(change), steps.len());
            }
        }
    }
    steps
}
