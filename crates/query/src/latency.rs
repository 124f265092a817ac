//! What an asker has learned of how fast nodes reply. It only decides who is asked when.

use std::time::Duration;

use foldhash::{HashMap, HashSet};
use inquest_roster::NodeId;
use tokio::time::Instant;

/// How long a slow node is asked last. It doubles each time that the node is slow again.
const FIRST_BACKOFF: Duration = Duration::from_millis(500);
const LONGEST_BACKOFF: Duration = Duration::from_secs(32);
/// The least head start of a source in good standing, and the one before any reply has been timed.
const HEAD_START: Duration = Duration::from_millis(15);
const FIRST_HEAD_START: Duration = Duration::from_millis(100);
const HEAD_START_PER_TASK: Duration = Duration::from_micros(100);
/// More late nodes than this many, and than this share of those that were called lately, are more
/// than liars account for.
const FEW_LATE: usize = 8;
const ONE_LATE_IN: usize = 8;
const RECENT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Latency {
    backoffs: HashMap<NodeId, Backoff>,
    /// Tracks the median reply, which 5% of slow nodes cannot move.
    typical: Option<Duration>,
    /// The nodes that are up and have had their head start, with the number of such calls.
    late: HashMap<NodeId, usize>,
    /// The nodes called since an instant, and how many were called in the span before that.
    called: Option<(Instant, HashSet<NodeId>, usize)>,
    /// The nodes that let a call time out, and have served none since.
    pub ignoring: HashSet<NodeId>,
}

#[derive(Clone, Copy)]
struct Backoff {
    until: Instant,
    length: Duration,
}

impl Latency {
    pub fn is_slow(&self, node: NodeId) -> bool {
        self.backoffs.get(&node).is_some_and(|backoff| backoff.until > Instant::now())
    }

    /// Whether it has been beaten several times in a row, with no win since.
    pub fn keeps_losing(&self, node: NodeId) -> bool {
        self.backoffs.get(&node).is_some_and(|backoff| backoff.length >= 4 * FIRST_BACKOFF)
    }

    /// Counts a call, and gives its head start.
    pub fn call(&mut self, source: NodeId, tasks: usize) -> Duration {
        let (since, now, before) = self.called.get_or_insert((Instant::now(), <_>::default(), 0));
        if since.elapsed() >= RECENT {
            *before = if since.elapsed() < 2 * RECENT { now.len() } else { 0 };
            (*since, *now) = (Instant::now(), HashSet::default());
        }
        now.insert(source);
        let least = if self.backoffs.contains_key(&source) { Duration::ZERO } else { HEAD_START };
        let usual = self.typical.map_or(FIRST_HEAD_START, |typical| least + 2 * typical);
        usual + HEAD_START_PER_TASK * u32::try_from(tasks).unwrap_or(u32::MAX)
    }

    /// Whether the fleet or the asker is overloaded, so that asking twice would only add to that.
    pub fn is_crowded(&self) -> bool {
        let called = self.called.as_ref().map_or(0, |(_, now, before)| now.len().max(*before));
        self.late.len() > FEW_LATE.max(called / ONE_LATE_IN)
    }

    pub fn begin_late(&mut self, node: NodeId) {
        *self.late.entry(node).or_default() += 1;
    }

    pub fn end_late(&mut self, node: NodeId) {
        if let Some(calls) = self.late.remove(&node).filter(|&calls| calls > 1) {
            self.late.insert(node, calls - 1);
        }
    }

    pub fn note_win(&mut self, winner: NodeId, took: Duration) {
        let typical = self.typical.unwrap_or(took.min(FIRST_HEAD_START));
        self.typical = Some(typical.mul_f64(if took > typical { 1.05 } else { 0.95 }));
        self.backoffs.remove(&winner);
    }

    pub fn back_off(&mut self, node: NodeId) {
        let now = Instant::now();
        let length = match self.backoffs.get(&node) {
            Some(old) if old.until > now => return,
            Some(old) => LONGEST_BACKOFF.min(2 * old.length),
            None => FIRST_BACKOFF,
        };
        self.backoffs.insert(node, Backoff { until: now + length, length });
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_backoff_doubles_until_the_node_wins() {
        let (mut latency, node) = (Latency::default(), NodeId(1));
        for length in [FIRST_BACKOFF, 2 * FIRST_BACKOFF, 4 * FIRST_BACKOFF] {
            latency.back_off(node);
            advance(length.mul_f64(0.9)).await;
            assert!(latency.is_slow(node));
            advance(length.mul_f64(0.2)).await;
            assert!(!latency.is_slow(node));
        }
        latency.note_win(node, HEAD_START);
        latency.back_off(node);
        advance(FIRST_BACKOFF).await;
        assert!(!latency.is_slow(node));
    }

    #[tokio::test(start_paused = true)]
    async fn liars_alone_do_not_make_a_crowd() {
        let mut latency = Latency::default();
        (0..300).for_each(|node| _ = latency.call(NodeId(node), 1));
        (0..1_000).for_each(|call| latency.begin_late(NodeId(call % 15)));
        assert!(!latency.is_crowded());
        (0..100).for_each(|node| latency.begin_late(NodeId(node)));
        assert!(latency.is_crowded());
        (0..100).for_each(|node| latency.end_late(NodeId(node)));
        assert!(!latency.is_crowded());
    }
}
