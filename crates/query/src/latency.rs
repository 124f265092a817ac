//! What an asker has learned of how fast nodes reply. It only decides who is asked when.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use inquest_roster::NodeId;
use itertools::Itertools;
use tokio::time::Instant;

/// How long a node is asked last after a useless reply, and after junk. It doubles each time.
const FIRST_BACKOFF: Duration = Duration::from_millis(500);
const JUNK_BACKOFF: Duration = Duration::from_secs(32);
const LONGEST_BACKOFF: Duration = Duration::from_secs(256);
/// A reply is due after this and twice the typical time, or else before any has been timed.
const LEAST_DUE: Duration = Duration::from_millis(15);
const FIRST_DUE: Duration = Duration::from_millis(100);
const DUE_PER_TASK: Duration = Duration::from_micros(100);
/// What it takes to find and send a byte of a reply.
const DUE_PER_BYTE: Duration = Duration::from_nanos(100);
/// No hedge goes out sooner, since timers and threads are about as late.
const LEAST_LATE: Duration = Duration::from_millis(2);
/// With these steps, an estimate settles where one sample in ten is above it.
const STEP_UP: f64 = 1.09;
const STEP_DOWN: f64 = 0.99;
/// A correct node is often a little late. So one with a good record gets this much longer, unless
/// hedges are spare.
pub(crate) const GRACE: Duration = Duration::from_millis(60);
/// A hedge is spare for every so many calls, and so many can be saved up. So a few late nodes cost no
/// wait, and a late fleet gets little more to do.
const CALLS_PER_HEDGE: u32 = 8;
const SAVED_HEDGES: u32 = 192;
/// A late reply adds a mark, a very late one this many, and a prompt one takes one away. With this
/// many, which a stranger starts with, a node gets no grace; with twice as many, no head start.
const MARKS: u8 = 3;
/// More late nodes than this many, and than this share of those that were called lately, are more
/// than liars account for.
const FEW_LATE: usize = 8;
const ONE_LATE_IN: usize = 8;
const PACE_REPLIES: usize = 7;
const RECENT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Latency {
    backoffs: HashMap<NodeId, Backoff>,
    marks: HashMap<NodeId, u8>,
    /// Tracks the median reply, which 5% of slow nodes cannot move.
    typical: Option<Duration>,
    /// Tracks the time within which nine in ten jobs get their reply: those that only confirm, and the others.
    most_within: [Option<Duration>; 2],
    /// The nodes that are up and are late, with the number of such calls.
    late: HashMap<NodeId, usize>,
    /// The nodes called since an instant, and how many were called in the span before that.
    called: Option<(Instant, HashSet<NodeId>, usize)>,
    /// How many more calls it takes until all hedges are spare again.
    owed_calls: u32,
    /// The nodes that let a call time out, and have served none since.
    pub ignoring: HashSet<NodeId>,
}

/// How long one question's latest useful replies took. Its requests may be far heavier than most.
#[derive(Default)]
pub(crate) struct Pace(VecDeque<Duration>);

#[derive(Clone, Copy)]
struct Backoff {
    until: Instant,
    length: Duration,
}

/// How long a node that is not busy takes at most for so many tasks.
pub(crate) fn prompt(tasks: usize) -> Duration {
    Latency::default().due(tasks)
}

/// How much later a reply of this size is due.
pub(crate) fn for_bytes(bytes: usize) -> Duration {
    DUE_PER_BYTE * u32::try_from(bytes).unwrap_or(u32::MAX)
}

pub(crate) fn very_late(due: Duration) -> Duration {
    2 * (due + GRACE)
}

impl Pace {
    pub fn note(&mut self, took: Duration) {
        self.0.truncate(PACE_REPLIES - 1);
        self.0.push_front(took);
    }

    /// Twice the median, which a few slow nodes cannot move. Replies that have yet to come count as instant.
    pub fn due(&self) -> Duration {
        2 * self
            .0
            .iter()
            .copied()
            .k_largest(PACE_REPLIES / 2 + 1)
            .nth(PACE_REPLIES / 2)
            .unwrap_or_default()
    }
}

impl Latency {
    pub fn is_backed_off(&self, node: NodeId) -> bool {
        self.backoffs.get(&node).is_some_and(|backoff| backoff.until > Instant::now())
    }

    /// How long a node is waited for alone, if its reply is `due` after so long.
    pub fn head_start(&self, node: NodeId, due: Duration) -> Duration {
        match self.marks.get(&node).unwrap_or(&MARKS) / MARKS {
            0 => due + GRACE,
            1 => due,
            _ => Duration::ZERO,
        }
    }

    /// Takes a spare hedge, if there is one.
    pub fn take_hedge(&mut self) -> bool {
        let is_spare = self.owed_calls + CALLS_PER_HEDGE <= CALLS_PER_HEDGE * SAVED_HEDGES;
        self.owed_calls += CALLS_PER_HEDGE * u32::from(is_spare);
        is_spare
    }

    /// After how long a job's reply is later than most of its kind.
    pub fn late_after(&self, is_heavy: bool) -> Duration {
        self.most_within[usize::from(is_heavy)].unwrap_or(FIRST_DUE)
    }

    /// A job has got its reply after so long, from whichever source.
    pub fn note_job(&mut self, is_heavy: bool, took: Duration) {
        let known = &mut self.most_within[usize::from(is_heavy)];
        let within = known.unwrap_or(FIRST_DUE.min(3 * took));
        *known =
            Some(within.mul_f64(if took > within { STEP_UP } else { STEP_DOWN }).max(LEAST_LATE));
    }

    /// Being only a little late never costs a node its whole head start.
    pub fn note_reply(&mut self, node: NodeId, took: Duration, due: Duration) {
        let marks = self.marks.entry(node).or_insert(MARKS);
        *marks = match took {
            _ if took <= due => marks.saturating_sub(1),
            _ if took < very_late(due) => *marks + u8::from(*marks + 1 < 2 * MARKS),
            _ => (*marks + MARKS).min(3 * MARKS),
        };
    }

    /// Counts a call, and says after how long its reply is due.
    pub fn call(&mut self, source: NodeId, tasks: usize) -> Duration {
        let (since, now, before) = self.called.get_or_insert((Instant::now(), <_>::default(), 0));
        if since.elapsed() >= RECENT {
            *before = if since.elapsed() < 2 * RECENT { now.len() } else { 0 };
            (*since, *now) = (Instant::now(), HashSet::default());
        }
        now.insert(source);
        self.owed_calls = self.owed_calls.saturating_sub(1);
        self.due(tasks)
    }

    pub fn due(&self, tasks: usize) -> Duration {
        let usual = self.typical.map_or(FIRST_DUE, |typical| LEAST_DUE + 2 * typical);
        usual + DUE_PER_TASK * u32::try_from(tasks).unwrap_or(u32::MAX)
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

    pub fn note_win(&mut self, winner: NodeId, took: Duration, due: Duration) {
        let typical = self.typical.unwrap_or(took.min(FIRST_DUE));
        self.typical = Some(typical.mul_f64(if took > typical { 1.05 } else { 0.95 }));
        self.backoffs.remove(&winner);
        self.note_reply(winner, took, due);
    }

    pub fn back_off(&mut self, node: NodeId, sent_junk: bool) {
        let (now, least) = (Instant::now(), if sent_junk { JUNK_BACKOFF } else { FIRST_BACKOFF });
        let length = match self.backoffs.get(&node) {
            Some(old) if old.until > now && old.length >= least => return,
            Some(old) => (2 * old.length).clamp(least, LONGEST_BACKOFF),
            None => least,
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
            latency.back_off(node, false);
            advance(length.mul_f64(0.9)).await;
            assert!(latency.is_backed_off(node));
            advance(length.mul_f64(0.2)).await;
            assert!(!latency.is_backed_off(node));
        }
        latency.note_win(node, LEAST_DUE, LEAST_DUE);
        latency.back_off(node, false);
        advance(FIRST_BACKOFF).await;
        assert!(!latency.is_backed_off(node));
        latency.back_off(node, true);
        advance(JUNK_BACKOFF.mul_f64(0.9)).await;
        assert!(latency.is_backed_off(node));
    }

    #[test]
    fn a_head_start_follows_the_record_of_its_node() {
        let (mut latency, node, due) = (Latency::default(), NodeId(1), LEAST_DUE);
        let mut after = |events: &str| {
            for event in events.chars() {
                let took = match event {
                    'p' => due,
                    'l' => 2 * due,
                    _ => very_late(due),
                };
                latency.note_reply(node, took, due);
            }
            latency.head_start(node, due)
        };
        assert_eq!(after(""), due, "a stranger");
        assert_eq!(after("ppplppllp"), due + GRACE, "now and then late");
        assert_eq!(after("llllllll"), due, "always just within its grace");
        assert_eq!(after("vv"), Duration::ZERO, "very late");
        assert_eq!(after("ppvplp"), Duration::ZERO, "it drips");
        assert_eq!(after("pppppp"), due + GRACE, "it has recovered");
    }

    #[test]
    fn one_reply_in_ten_is_late_whatever_is_usual() {
        for unit in [1, 20].map(Duration::from_millis) {
            let mut latency = Latency::default();
            let mut is_late = |sample: &u32| {
                let took = unit * (1 + sample * 37 % 100);
                let is_late = took > latency.late_after(false);
                latency.note_job(false, took);
                is_late
            };
            (0..1_000).for_each(|sample| _ = is_late(&sample));
            assert!((80..=120).contains(&(0..1_000).filter(is_late).count()));
            assert_eq!(latency.late_after(true), FIRST_DUE);
        }
    }

    #[test]
    fn a_questions_pace_follows_most_of_its_replies() {
        let mut pace = Pace::default();
        let mut after = |took_ms: &[u64]| {
            took_ms.iter().for_each(|&ms| pace.note(Duration::from_millis(ms)));
            pace.due().as_millis()
        };
        assert_eq!(after(&[900, 900, 900]), 0);
        assert_eq!(after(&[2, 2, 2, 2]), 4);
        assert_eq!(after(&[300, 400, 500, 600]), 600);
    }

    #[tokio::test]
    async fn a_late_fleet_gets_few_more_calls() {
        let (mut latency, calls) = (Latency::default(), 80_000);
        let mut hedged = |call: &u32| {
            latency.call(NodeId(*call as u16), 1);
            latency.take_hedge()
        };
        assert!((0..SAVED_HEDGES).all(|call| hedged(&call)));
        let hedges = (0..calls).filter(hedged).count() as u32;
        assert!((0..=SAVED_HEDGES).contains(&(hedges - calls / CALLS_PER_HEDGE)), "{hedges}");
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
