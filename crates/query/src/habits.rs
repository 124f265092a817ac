//! What an asker has learned of how nodes respond. It only decides who is asked when.

use std::time::Duration;

use foldhash::HashMap;
use inquest_roster::NodeId;
use tokio::time::Instant;

/// How long a source has before it counts as silent, and how long if it has lately been silent.
const PATIENCE: Duration = Duration::from_secs(6);
const SHORT_PATIENCE: Duration = Duration::from_millis(400);
/// How long a slow or silent node is asked last. It doubles each time that the node fails again.
const FIRST_GRUDGE: Duration = Duration::from_millis(500);
const LONGEST_GRUDGE: Duration = Duration::from_secs(32);
/// The least head start of a source in good standing, and the one before any reply has been timed.
const HEAD_START: Duration = Duration::from_millis(25);
const FIRST_HEAD_START: Duration = Duration::from_millis(100);
const HEAD_START_PER_TASK: Duration = Duration::from_micros(100);
/// More late jobs than this many, and than this share of the recent ones, are more than liars and
/// a dead machine account for.
const FEW_LATE: usize = 8;
const ONE_LATE_IN: usize = 8;
const RECENT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Habits {
    grudges: HashMap<NodeId, Grudge>,
    /// Tracks the median reply, which 5% of slow nodes cannot move.
    typical: Option<Duration>,
    /// The jobs whose source has had its head start.
    pub late: usize,
    /// The calls made since an instant, and in the span before that.
    calls: Option<(Instant, usize, usize)>,
}

#[derive(Clone, Copy)]
struct Grudge {
    until: Instant,
    length: Duration,
    /// Nobody answered for its log, so it was not merely beaten.
    was_silent: bool,
}

impl Habits {
    pub fn shuns(&self, node: NodeId) -> bool {
        self.grudges.get(&node).is_some_and(|grudge| grudge.until > Instant::now())
    }

    /// Counts a call, and gives its head start and its patience.
    pub fn call(&mut self, source: NodeId, tasks: usize) -> (Duration, Duration) {
        self.calls = Some(match self.calls {
            Some((since, now, before)) if since.elapsed() < RECENT => (since, now + 1, before),
            Some((since, before, _)) if since.elapsed() < 2 * RECENT => (Instant::now(), 1, before),
            _ => (Instant::now(), 1, 0),
        });
        let grudge = self.grudges.get(&source);
        let least = if grudge.is_some() { Duration::ZERO } else { HEAD_START };
        let usual = self.typical.map_or(FIRST_HEAD_START, |typical| least + 3 * typical);
        let head_start = usual + HEAD_START_PER_TASK * u32::try_from(tasks).unwrap_or(u32::MAX);
        match grudge {
            Some(grudge) if grudge.was_silent && self.shuns(source) => {
                (Duration::ZERO, SHORT_PATIENCE + head_start)
            }
            _ => (head_start, PATIENCE + head_start),
        }
    }

    /// Whether the fleet or the asker is overloaded, so that asking twice would only add to that.
    pub fn is_crowded(&self) -> bool {
        let recent = self.calls.map_or(0, |(_, now, before)| now + before);
        self.late > FEW_LATE.max(recent / ONE_LATE_IN)
    }

    pub fn note_win(&mut self, winner: NodeId, took: Duration) {
        let typical = self.typical.unwrap_or(took.min(FIRST_HEAD_START));
        self.typical = Some(typical.mul_f64(if took > typical { 1.05 } else { 0.95 }));
        self.grudges.remove(&winner);
    }

    pub fn resent(&mut self, node: NodeId, was_silent: bool) {
        let now = Instant::now();
        let length = match self.grudges.get(&node) {
            _ if was_silent => LONGEST_GRUDGE,
            Some(old) if old.until > now => return,
            Some(old) => LONGEST_GRUDGE.min(2 * old.length),
            None => FIRST_GRUDGE,
        };
        self.grudges.insert(node, Grudge { until: now + length, length, was_silent });
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_grudge_doubles_until_the_node_wins() {
        let (mut habits, node) = (Habits::default(), NodeId(1));
        for length in [FIRST_GRUDGE, 2 * FIRST_GRUDGE, 4 * FIRST_GRUDGE] {
            habits.resent(node, false);
            advance(length.mul_f64(0.9)).await;
            assert!(habits.shuns(node));
            advance(length.mul_f64(0.2)).await;
            assert!(!habits.shuns(node));
        }
        habits.note_win(node, HEAD_START);
        habits.resent(node, false);
        advance(FIRST_GRUDGE).await;
        assert!(!habits.shuns(node));
    }

    #[tokio::test(start_paused = true)]
    async fn liars_alone_do_not_make_a_crowd() {
        let mut habits = Habits::default();
        (0..300).for_each(|node| _ = habits.call(NodeId(node), 1));
        habits.late = 15;
        assert!(!habits.is_crowded());
        habits.late = 100;
        assert!(habits.is_crowded());
    }
}
