//! Finds what a store lacks or has damaged, and asks for it, from the newest block down.
//!
//! A gap is passed over once its sources have failed. It is given up only if each has said that it has no
//! block of it that the tail proves.

use std::ops::Range;

use inquest_log::{Head, Log};
use inquest_roster::{NodeId, Time};
use inquest_store::LogStore;

use super::Context;
use super::sources::Sources;
use super::stripes::Stripes;
use crate::copies::wholeness::is_owed;
use crate::copies::{CopyMessage, Fetch};

const FETCH_TIMEOUT_MS: u64 = 1_500;
/// For a keeper whose turn it is, and which may still be rebuilding, as long as it shows that it runs.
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
    /// The gaps of this pass that nobody can fill.
    denied_gaps: Vec<Range<u64>>,
    /// Who has said that it has nothing of the gap that is being asked for.
    denials: Vec<Denial>,
    /// Whether they have been [asked to confirm](CopyMessage::AskBelow) that.
    has_asked_below: bool,
    /// The next question for a source that may have blocks further down in that gap.
    follow_up: Option<Asked>,
    /// Whether the source that is asked has answered the last ping.
    is_source_up: bool,
    /// The last target that nobody had.
    lost_target: Option<Head>,
    next_pass: Time,
    pub stripes: Stripes,
}

#[derive(Clone, Copy)]
pub(super) struct Asked {
    source: NodeId,
    fetch: Fetch,
    /// Where the gap ends.
    gap: Head,
    at: Time,
    /// Whether [`Stripes`] chose the source. If it fails, all sources are still to be tried.
    is_striped: bool,
}

struct Denial {
    asked: Asked,
    /// Whether it is known to speak of all of the gap, and not just of its last block.
    is_full: bool,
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
        (self.below, self.denied_gaps, self.cycle_began) = (None, Vec::new(), None);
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

    pub fn heard(&mut self, node: NodeId) {
        self.is_source_up |= self.asked.is_some_and(|asked| asked.source == node);
    }

    /// The source has given nothing of the gap that it was `asked` about.
    pub fn denied(&mut self, asked: Asked, is_full: bool) {
        self.denials.retain(|it| it.asked.source != asked.source);
        // Only a source that shows earlier blocks gets a follow-up.
        self.denials.push(Denial { asked, is_full: is_full || asked.fetch.head != asked.gap });
    }

    /// The source has nothing before the block that it has denied either.
    pub fn denied_below(&mut self, now: Time, from: NodeId, fetch: &Fetch) {
        let is_it = |it: &&mut Denial| (it.asked.source, it.asked.fetch) == (from, *fetch);
        let Some(denial) = self.denials.iter_mut().find(is_it) else { return };
        denial.is_full = true;
        if self.has_asked_below && self.asked.is_none() && self.denials.iter().all(|it| it.is_full)
        {
            self.due = Some(now);
        }
    }

    /// The source lacks what it was `asked` for, and is next to be asked for `head`.
    pub fn follow_up(&mut self, now: Time, asked: Asked, head: Head) {
        self.put_aside();
        self.follow_up = Some(Asked { fetch: Fetch { head, ..asked.fetch }, ..asked });
        self.due = Some(now);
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
            let is_early = asked.is_striped && context.now.ms_since(asked.at) < STRIPE_TIMEOUT_MS;
            return match is_early && self.is_source_up {
                true => self.ping(asked.source, context),
                false => self.failed(context.now, asked),
            };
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
        if target.is_none() && self.failures == 0 && store.mend(head.blocks.saturating_sub(1)) {
            return;
        }
        if let Some(asked) = self.follow_up.take().filter(|asked| asked.gap == head) {
            return self.ask(Asked { at: context.now, ..asked }, context);
        }
        let stored = store.last_before(head.blocks.saturating_sub(1)).map_or(0, |last| last + 1);
        if self.failures >= 2 * sources.asked.len() {
            let are_exhausted = |must_be_full: bool| {
                let denials = self.denials.iter().filter(|it| it.asked.gap == head);
                let valid = denials.filter(|it| it.is_full || !must_be_full);
                let deniers: Vec<_> = valid.map(|it| it.asked.source).collect();
                sources.are_exhausted(&deniers, head.blocks, store, context)
            };
            let is_end_denied = are_exhausted(false);
            let is_denied = is_end_denied
                && are_exhausted(
                    target.is_none() && needs_full_denials(store, stored, &head, context),
                );
            if is_end_denied && !is_denied && !self.has_asked_below {
                return self.ask_below(context);
            }
            if is_denied {
                self.denied_gaps.push(stored..head.blocks);
                self.lost_target = target.or(self.lost_target);
            }
            return self.pass_over(store, stored, target.is_some(), context);
        }
        let is_astray = self.failures > 0 && ends_other_branch(store, stored);
        let mut down_to = if is_astray { store.floor() } else { stored.max(store.floor()) };
        down_to = down_to.min(head.blocks.saturating_sub(1));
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
        let (at, is_striped) = (context.now, keeper.is_some());
        self.ask(Asked { source, fetch, gap: head, at, is_striped }, context);
    }

    fn ask(&mut self, asked: Asked, context: &mut Context) {
        context.send(asked.source, CopyMessage::Fetch(asked.fetch));
        self.asked = Some(asked);
        if asked.is_striped {
            return self.ping(asked.source, context);
        }
        self.due = Some(context.now.plus_ms(self.timeout_ms() << self.failures.min(2)));
    }

    fn ask_below(&mut self, context: &mut Context) {
        for Denial { asked, .. } in self.denials.iter().filter(|it| !it.is_full) {
            context.send(asked.source, CopyMessage::AskBelow(asked.fetch));
        }
        self.has_asked_below = true;
        self.due = Some(context.now.plus_ms(self.timeout_ms()));
    }

    fn timeout_ms(&self) -> u64 {
        (2 * self.latency_ms).clamp(FETCH_TIMEOUT_MS, NEXT_PASS_MS)
    }

    fn ping(&mut self, source: NodeId, context: &mut Context) {
        context.send(source, CopyMessage::Adopt(source));
        (self.is_source_up, self.due) = (false, Some(context.now.plus_ms(FETCH_TIMEOUT_MS)));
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

    /// Goes on below the gap that begins at `start`.
    fn pass_over(&mut self, store: &LogStore, start: u64, is_target: bool, context: &mut Context) {
        // A newer seal may name other holders.
        context.recent_seal(NEXT_PASS_MS);
        (self.failures, self.turn, self.has_asked_below) = (0, 0, false);
        self.denials.clear();
        self.below = start.checked_sub(1).filter(|_| !is_target);
        if self.below.is_none() {
            self.end_pass(store, context.now, !is_target);
        }
    }

    fn end_pass(&mut self, store: &LogStore, now: Time, left_gaps: bool) {
        let is_denied = |hole: &Range<u64>| {
            self.denied_gaps.iter().any(|gap| gap.start <= hole.start && hole.end <= gap.end)
        };
        let holes = left_gaps.then(|| store.holes());
        if let Some(holes) = holes.filter(|holes| holes.iter().all(is_denied)) {
            store.give_up(holes);
        }
        let rests = left_gaps && store.is_complete() || self.lost_target.is_some();
        let next_pass = now.plus_ms(if rests { NEXT_PASS_MS } else { 0 });
        let (overdue, lost_target) = (std::mem::take(&mut self.overdue), self.lost_target);
        *self = Self { next_pass, overdue, lost_target, ..Self::default() };
    }
}

/// Whether more is at stake in the gap from block `start` up to `end` than its last block.
fn needs_full_denials(store: &LogStore, start: u64, end: &Head, context: &Context) -> bool {
    let (gap, rosters) = (start.max(store.floor())..end.blocks, context.cluster.rosters());
    gap.start + 1 < gap.end && context.last_seal().is_none_or(|it| is_owed(gap, store, rosters, it))
}

/// Whether the stored block before `number` is proven not to be under the tail.
fn ends_other_branch(store: &LogStore, number: u64) -> bool {
    let last = number.checked_sub(1).and_then(|last| store.label(last));
    last.zip(store.head()).is_some_and(|(last, tail)| {
        Log::new(&tail.body, &store.in_passing()).begins_with(&last.head.body) == Ok(false)
    })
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
