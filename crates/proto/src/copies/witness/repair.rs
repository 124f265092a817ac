//! Finds what a store lacks or has damaged, and asks for it, from the newest block down.
//!
//! A gap is passed over once its sources have failed. It is given up only if they said that they lack it.

use inquest_log::Head;
use inquest_roster::{NodeId, Time};
use inquest_store::LogStore;

use super::Context;
use super::sources::Sources;
use super::stripes::Stripes;
use crate::copies::{CopyMessage, Fetch};

const FETCH_TIMEOUT_MS: u64 = 1_500;
/// For a keeper whose turn it is, and which may still be rebuilding.
const STRIPE_TIMEOUT_MS: u64 = 15_000;
/// After a fetch that nobody is waiting for, the log rests for as long as that took to come and be
/// stored, and at most this long. So half of a slow disk or link stays free for recording.
const MAX_REST_MS: u64 = 5_000;
/// How many fetches that have timed out may still be answered.
const MAX_OVERDUE: usize = 4;
/// How far a fetch may reach on to further gaps, and how much that is stored may come again with it.
const SPAN_BLOCKS: u64 = 64;
const SPAN_BYTES: usize = 64 << 10;
/// The pause after a source has failed.
const RETRY_MS: u64 = 100;
/// How soon to try again the gaps that nobody could fill.
const NEXT_PASS_MS: u64 = 15_000;

#[derive(Default)]
pub(super) struct Repair {
    due: Option<Time>,
    asked: Option<Asked>,
    /// Under load every reply is late, and to discard it would only add to the load.
    overdue: Vec<Asked>,
    /// How long the last useful reply took.
    latency_ms: u64,
    /// When the last such fetch was asked for, until the rest after it has begun.
    cycle_began: Option<Time>,
    /// How many sources in a row have failed. It picks the next one.
    failures: usize,
    turn: usize,
    /// Once a gap has been passed over: the stored block that this pass has got down to.
    below: Option<u64>,
    /// Where the whole part of the copy began when it passed over the first.
    whole_from: u64,
    /// Whether it has passed over a gap that a silent node may be able to fill.
    is_in_doubt: bool,
    /// Who has said that it lacks the block that is being asked for.
    denials: Vec<(NodeId, Head)>,
    /// The last target that nobody had.
    lost_target: Option<Head>,
    next_pass: Time,
    pub stripes: Stripes,
}

#[derive(Clone, Copy)]
pub(super) struct Asked {
    source: NodeId,
    fetch: Fetch,
    at: Time,
    /// Whether [`Stripes`] chose the source. If it fails, all sources are still to be tried.
    is_striped: bool,
}

impl Repair {
    pub fn next_deadline(&self) -> Option<Time> {
        self.due
    }

    /// Whether every node that may have had `target` has said that it does not.
    pub fn has_given_up(&self, target: &Head) -> bool {
        self.lost_target == Some(*target)
    }

    /// Starts again from the tail, without waiting.
    pub fn hurry(&mut self, now: Time) {
        (self.below, self.is_in_doubt, self.cycle_began) = (None, false, None);
        if self.asked.is_some_and(|asked| asked.is_striped) {
            self.put_aside();
        }
        if self.asked.is_none() && (self.failures == 0 || self.due.is_none()) {
            self.due = Some(now);
        }
    }

    pub fn look_around(&mut self, now: Time) {
        if now >= self.next_pass {
            self.due.get_or_insert(now);
        }
    }

    pub fn pause(&mut self) {
        (self.due, self.asked) = (None, None);
    }

    /// The question, if it was asked of `from` and is still unanswered. One reply answers a
    /// repeated question too, since the first may never have arrived.
    pub fn take_question(&mut self, from: NodeId, fetch: &Fetch) -> Option<Asked> {
        let is_it = |asked: &Asked| (asked.source, asked.fetch) == (from, *fetch);
        let overdue = self.overdue.iter().position(is_it).map(|index| self.overdue.remove(index));
        overdue.or(self.asked.take_if(|asked| is_it(asked)))
    }

    /// `source` lacks the block that ends in `head`.
    pub fn denied(&mut self, source: NodeId, head: Head) {
        self.denials.retain(|&(node, _)| node != source);
        self.denials.push((source, head));
    }

    /// A reply to what was `asked` has been `stored`, or was of no use.
    pub fn answered(&mut self, now: Time, asked: Asked, stored: bool, urgent: bool) {
        if stored {
            self.put_aside();
            (self.failures, self.latency_ms) = (0, now.ms_since(asked.at));
            self.stripes.answered(asked.source, self.latency_ms);
            self.lost_target = None;
            (self.due, self.cycle_began) = (Some(now), Some(asked.at).filter(|_| !urgent));
        } else if self.asked.is_none() {
            self.failed(now, asked);
        }
    }

    fn failed(&mut self, now: Time, asked: Asked) {
        self.put_aside();
        match asked.is_striped {
            true => self.stripes.failed(asked.source),
            false => (self.failures, self.turn) = (self.failures + 1, self.turn + 1),
        }
        self.due = Some(now.plus_ms(RETRY_MS));
    }

    fn put_aside(&mut self) {
        self.overdue.extend(self.asked.take());
        self.overdue.drain(..self.overdue.len().saturating_sub(MAX_OVERDUE));
    }

    /// Looks through one file, or sends one fetch. The first source has every other turn if it
    /// `is_waiting`, as the others then tend to lack the same block.
    pub fn step(
        &mut self,
        store: &LogStore,
        target: Option<Head>,
        (sources, is_waiting): (&Sources, bool),
        context: &mut Context,
    ) {
        if let Some(asked) = self.asked {
            return self.failed(context.now, asked);
        }
        if let Some(began) = self.cycle_began.take() {
            let rest_ms = context.now.ms_since(began).clamp(1, MAX_REST_MS);
            return self.due = Some(context.now.plus_ms(rest_ms));
        }
        self.due = Some(context.now);
        let head = match target {
            Some(target) => target,
            None => match self.next_gap(store, context.now) {
                Some(head) => head,
                None => return,
            },
        };
        if self.failures >= 2 * sources.asked.len() {
            let denials = self.denials.drain(..).filter(|&(_, denied)| denied == head);
            let deniers: Vec<_> = denials.map(|(node, _)| node).collect();
            self.is_in_doubt |= !sources.are_exhausted(&deniers, store, context);
            return self.pass_over(store, head, target.is_some(), context);
        }
        let stored = store.last_before(head.blocks.saturating_sub(1)).map_or(0, |last| last + 1);
        let mut down_to = stored.max(store.floor()).min(head.blocks.saturating_sub(1));
        // Where fetches get lost, gaps open faster than one fetch for each can close them.
        if target.is_none() && !self.overdue.is_empty() {
            down_to = lowest_gap_near(store, down_to);
        }
        let fetch = Fetch { owner: store.owner(), head, down_to, recovering: false };
        let turn = match self.turn {
            turn if !is_waiting => turn,
            turn if turn % 2 == 0 => 0,
            turn => turn.div_ceil(2),
        };
        let can_wait = !is_waiting && target.is_none() && self.failures == 0;
        let keeper = can_wait.then(|| self.stripes.keeper_of(&head)).flatten();
        let source = keeper.unwrap_or(sources.asked[turn % sources.asked.len()]);
        context.send(source, CopyMessage::Fetch(fetch));
        self.asked = Some(Asked { source, fetch, at: context.now, is_striped: keeper.is_some() });
        let timeout_ms = (2 * self.latency_ms).clamp(FETCH_TIMEOUT_MS, NEXT_PASS_MS);
        let timeout_ms = keeper.map_or(timeout_ms << self.failures.min(2), |_| STRIPE_TIMEOUT_MS);
        self.due = Some(context.now.plus_ms(timeout_ms));
    }

    /// The head of the newest missing block, if the search has got to one.
    fn next_gap(&mut self, store: &LogStore, now: Time) -> Option<Head> {
        let moved = match self.below {
            None => store.survey(),
            Some(below) => self.below.replace(store.run_start(below)) != self.below,
        };
        if moved {
            return None;
        }
        let lowest = self.below.unwrap_or_else(|| store.whole_from());
        let tail = store.head().map(|tail| tail.body);
        let wanted = match tail.filter(|_| lowest > store.floor()) {
            Some(tail) if tail.blocks == lowest => Some(tail),
            Some(_) => store.label(lowest).map(|label| label.previous),
            None => None,
        };
        if wanted.is_none() {
            self.end_pass(store, now, self.below.is_some());
        }
        wanted
    }

    fn pass_over(&mut self, store: &LogStore, head: Head, is_target: bool, context: &mut Context) {
        // A newer seal may name other holders.
        context.recent_seal(NEXT_PASS_MS);
        (self.failures, self.turn) = (0, 0);
        if self.below.is_none() {
            self.whole_from = store.whole_from();
        }
        self.below = store.last_before(head.blocks.saturating_sub(1)).filter(|_| !is_target);
        if is_target && !self.is_in_doubt {
            self.lost_target = Some(head);
        }
        if self.below.is_none() {
            self.end_pass(store, context.now, !is_target);
        }
    }

    fn end_pass(&mut self, store: &LogStore, now: Time, left_gaps: bool) {
        let gives_up = left_gaps && !self.is_in_doubt;
        if gives_up {
            store.give_up_before(self.whole_from);
        }
        let rests = left_gaps && store.is_complete() || self.lost_target.is_some();
        let next_pass = now.plus_ms(if rests { NEXT_PASS_MS } else { 0 });
        let (overdue, lost_target) = (std::mem::take(&mut self.overdue), self.lost_target);
        *self = Self { next_pass, overdue, lost_target, ..Self::default() };
    }
}

/// The lowest missing block that is a short way under `gap`, or else `gap`.
fn lowest_gap_near(store: &LogStore, gap: u64) -> u64 {
    let (mut lowest, mut bytes) = (gap, 0);
    for number in (gap.saturating_sub(SPAN_BLOCKS).max(store.floor())..gap).rev() {
        match store.check(number) {
            Some(stored) => bytes += stored,
            None => lowest = number,
        }
        if bytes > SPAN_BYTES {
            break;
        }
    }
    lowest
}
