//! Finds what a store lacks or has damaged, and asks for it, from the newest block down.
//!
//! A gap is passed over once its sources have failed. It is given up only if each has said that it has no
//! block or page of it that may be the log's.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use inquest_log::{Head, Log, Packed, PageRef};
use inquest_roster::{Hash, NodeId, Time};
use inquest_store::{Label, LogStore, SignedBlock};

use super::loose_pages::PageSearch;
use super::scrubber::Scrubber;
use super::sources::Sources;
use super::stripes::Stripes;
use super::{Context, crossing};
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
/// The same for the node's own log, since it takes back the writes that a late keeper has there.
const NEXT_OWN_PASS_MS: u64 = 4_000;
const MAX_KEPT_SEARCHES: usize = 256;

/// A head that a copy should reach, and has not.
#[derive(Clone, Copy)]
pub(super) enum Target {
    /// Only its owner's word is behind it.
    Offered(Head),
    /// The seal or the roster says that the log ends there. If nobody has that block, the rest is owed still.
    Last(Head),
}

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
    /// Those of them that were asked for its parts too. The order of the sources changes, so turns may skip one.
    searched: BTreeSet<NodeId>,
    /// Once a gap has been passed over: the stored block that this pass has got down to.
    below: Option<u64>,
    /// The gaps of this pass that nobody can fill.
    denied_gaps: Vec<Range<u64>>,
    /// Who has said that it has nothing of the gap that is being asked for.
    denials: Vec<Denial>,
    /// The first block that each source has shown in that gap, and that nothing proves. None once it is asked for.
    unproven: BTreeMap<(Hash, NodeId), Option<(Asked, Label)>>,
    /// The source that is being asked for pages, and the block that it has shown below them.
    search: Option<(Asked, PageSearch, Option<Box<SignedBlock>>)>,
    /// How far earlier ones have come on this disk, by the root of the gap and their first block.
    searches: BTreeMap<(Hash, u64), PageSearch>,
    /// The next question for a source that may have blocks further down in that gap.
    follow_up: Option<Asked>,
    /// Whether the source that is asked has answered the last ping.
    is_source_up: bool,
    /// Sources that are off the roster, and have been silent in this pass. Each would cost two timeouts a gap.
    gone: BTreeSet<NodeId>,
    /// The target that this pass has gone on without.
    passed_target: Option<Head>,
    next_pass: Time,
    pub stripes: Stripes,
}

#[derive(Clone, Copy)]
pub(super) struct Asked {
    source: NodeId,
    fetch: Fetch,
    /// Where the gap ends.
    gap: Head,
    /// The head that proves the gap, unless that is only offered.
    top: Option<Head>,
    at: Time,
    /// Whether [`Stripes`] chose the source. If it fails, all sources are still to be tried.
    is_striped: bool,
    /// Whether every source has failed to give the block, so that its parts are worth asking for.
    is_thorough: bool,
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

    /// Starts again from the tail, without waiting.
    pub fn hurry(&mut self, now: Time) {
        (self.below, self.denied_gaps, self.cycle_began) = (None, Vec::new(), None);
        if self.asked.is_some_and(|asked| asked.is_striped) {
            self.put_aside();
        }
        if self.asked.is_none()
            && self.search.is_none()
            && (self.failures == 0 || self.due.is_none())
        {
            self.due = Some(now);
        }
    }

    /// Looks for damage and for gaps. Call it about once a second.
    pub fn inspect(&mut self, store: &LogStore, scrubber: &mut Scrubber, context: &Context) {
        // What still cannot be read is fetched again like any damage.
        let _ = store.reread();
        scrubber.step(context.now, store);
        for block in store.take_damage() {
            let log = context.cluster.roster().name(store.owner());
            tracing::warn!(%log, block, "a stored block is damaged; fetching it again");
            // A copy that is off duty gets no other repair.
            if !store.mend(block)
                && let Err(error) = store.rebuild_history(block)
            {
                tracing::error!("{error}");
            }
            self.hurry(context.now);
        }
        let sooner_ms =
            if store.owner() == context.me { NEXT_PASS_MS - NEXT_OWN_PASS_MS } else { 0 };
        if context.now.plus_ms(sooner_ms) >= self.next_pass {
            self.due.get_or_insert(context.now);
        }
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.due.is_some_and(|due| now >= due)
    }

    pub fn pause(&mut self) {
        (self.due, self.asked, self.search) = (None, None, None);
    }

    /// The question, if it was asked of `from` and is still unanswered. One reply answers a
    /// repeated question too, since the first may never have arrived.
    pub fn take_question(&mut self, from: NodeId, fetch: &Fetch) -> Option<Asked> {
        let is_it = |asked: &Asked| (asked.source, asked.fetch) == (from, *fetch);
        self.gone.remove(&from);
        let overdue = self.overdue.iter().position(is_it).map(|index| self.overdue.remove(index));
        overdue.or(self.asked.take_if(|asked| is_it(asked)))
    }

    pub fn heard(&mut self, node: NodeId) {
        self.is_source_up |= self.asked.is_some_and(|asked| asked.source == node);
    }

    /// The source lacks the block, and has shown no other. Release 0.4.0 never does, so it is asked for each
    /// earlier head that the later blocks tell.
    pub fn lacks_block(&mut self, now: Time, store: &LogStore, asked: Asked) {
        let (pages, Asked { gap, fetch, .. }) = (store.in_passing(), asked);
        let below = |top| Log::new(&top, &pages).head_beside(gap.blocks, fetch.head.blocks).ok()?;
        match asked.top.and_then(below).filter(|head| head.blocks > fetch.down_to) {
            Some(head) if asked.is_thorough => self.follow_up(now, asked, head),
            Some(_) => self.answered(now, asked, false, false),
            None => self.denied(now, asked, false),
        }
    }

    /// The source has given nothing of the gap that it was `asked` about.
    fn denied(&mut self, now: Time, asked: Asked, is_full: bool) {
        let earlier = self.denials.extract_if(.., |it| it.asked.source == asked.source).last();
        let is_full = is_full || earlier.is_some_and(|it| it.is_full && it.asked.gap == asked.gap);
        self.denials.push(Denial { asked, is_full });
        self.answered(now, asked, false, false);
    }

    /// A source lacks the block of `fetch`, and has `shown` the last that it has before that.
    pub fn lacking(
        &mut self,
        store: &LogStore,
        (from, fetch): (NodeId, &Fetch),
        shown: Option<Box<SignedBlock>>,
        context: &mut Context,
    ) {
        let Some(asked) = self.take_question(from, fetch) else { return };
        let last = fetch.head.blocks.saturating_sub(1);
        let first = shown.as_ref().map_or(fetch.down_to, |it| it.head().blocks).min(last);
        if self.searches.len() >= MAX_KEPT_SEARCHES {
            self.searches.clear();
        }
        let heads = asked.top.into_iter().flat_map(|top| [top, asked.gap]);
        let mut search = PageSearch::under(heads, first..asked.gap.blocks);
        if asked.top.is_some() {
            let known = self.searches.entry((asked.gap.root, first)).or_insert(search);
            known.descend(store);
            search = known.clone();
        }
        self.search_on(store, (asked, search, shown), context);
    }

    /// Takes a reply to [`CopyMessage::FetchPages`].
    pub fn pages(
        &mut self,
        store: &LogStore,
        (from, fetch): (NodeId, &Fetch),
        (first, pages): (Option<PageRef>, &[Option<Packed>]),
        context: &mut Context,
    ) {
        let is_it = |(asked, search, _): &mut (Asked, PageSearch, _)| {
            (asked.source, asked.fetch, search.wanted().first().copied()) == (from, *fetch, first)
        };
        let Some((asked, mut search, shown)) = self.search.take_if(is_it) else { return };
        context.backfill.spend(pages.iter().flatten().map(|page| page.bytes.len()).sum());
        match search.take(pages.to_vec(), store) {
            Ok(()) => self.search_on(store, (asked, search, shown), context),
            Err(error) => {
                tracing::error!("{error}");
                self.failed(context.now, asked);
            }
        }
    }

    /// Asks for more pages, and then for the block that was shown. After that the source has nothing more.
    fn search_on(
        &mut self,
        store: &LogStore,
        (asked, search, shown): (Asked, PageSearch, Option<Box<SignedBlock>>),
        context: &mut Context,
    ) {
        let lacks_pages = !search.wanted().is_empty();
        if lacks_pages && !asked.is_thorough {
            return self.answered(context.now, asked, false, false);
        }
        if lacks_pages {
            self.put_aside();
            let question = CopyMessage::FetchPages(asked.fetch, search.wanted().to_vec());
            context.send(asked.source, question);
            self.search = Some((asked, search, shown));
            return self.await_reply(context.now);
        }
        if let Some((top, shown)) = asked.top.zip(shown.as_ref())
            && crossing::is_under(store, &top, shown).is_none()
        {
            let place = self.unproven.entry((asked.gap.root, asked.source));
            place.or_insert_with(|| Some((asked, shown.label.clone())));
        }
        let follow =
            |(top, shown): (Head, Box<_>)| crossing::follow(store, &top, &asked.fetch, &shown);
        match asked.top.zip(shown).and_then(follow) {
            Some(head) => self.follow_up(context.now, asked, head),
            None => self.denied(context.now, asked, true),
        }
    }

    /// The source lacks what it was `asked` for, and is next to be asked for `head`.
    fn follow_up(&mut self, now: Time, asked: Asked, head: Head) {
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
            (self.search, self.searched, self.unproven) = Default::default();
            (self.due, self.cycle_began) = (Some(now), Some(asked.at).filter(|_| !urgent));
        } else if self.asked.is_none() && self.search.is_none() {
            self.failed(now, asked);
        }
    }

    fn failed(&mut self, now: Time, asked: Asked) {
        self.put_aside();
        self.searched.extend(asked.is_thorough.then_some(asked.source));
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
        target: Option<Target>,
        (sources, is_waiting): (&Sources, bool),
        context: &mut Context,
    ) {
        if let Some(asked) = self.asked {
            let is_early = asked.is_striped && context.now.ms_since(asked.at) < STRIPE_TIMEOUT_MS;
            self.gone
                .extend(Some(asked.source).filter(|&it| !context.cluster.roster().is_active(it)));
            return match is_early && self.is_source_up {
                true => self.ping(asked.source, context),
                false => self.failed(context.now, asked),
            };
        }
        if let Some((asked, ..)) = self.search.take() {
            return self.failed(context.now, asked);
        }
        if let Some(began) = self.cycle_began.take() {
            let rest_ms = context.now.ms_since(began).clamp(1, MAX_REST_MS);
            return self.due = Some(context.now.plus_ms(rest_ms));
        }
        self.due = Some(context.now);
        let (top, target) = match target {
            Some(Target::Offered(head)) => (None, Some(head)),
            Some(Target::Last(head)) => {
                (Some(head), Some(head).filter(|&it| self.passed_target != Some(it)))
            }
            None => (store.head().map(|tail| tail.body), None),
        };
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
        let is_thorough = self.failures >= sources.asked.len();
        let unsearched = sources.asked.iter().copied().find(|it| !self.searched.contains(it));
        let unsearched = unsearched.filter(|_| is_thorough && !is_waiting);
        if self.failures >= 2 * sources.asked.len() && unsearched.is_none() {
            let must_be_full =
                target.is_none() && needs_full_denials(store, stored, &head, context);
            let denials = self.denials.iter().filter(|it| it.asked.gap == head);
            let valid = denials.filter(|it| it.is_full || !must_be_full);
            let deniers: Vec<_> = valid.map(|it| it.asked.source).collect();
            let are_exhausted = sources.are_exhausted(&deniers, head.blocks, store, context);
            // The archive is searched even if a source is silent, since that one keeps its copy.
            let is_unarchived =
                (are_exhausted || !deniers.is_empty()) && store.is_lacking_in_archive(head.blocks);
            if top.is_some() && are_exhausted && is_unarchived {
                if let Some((asked, label)) = self.best_unproven(store, stored, &head) {
                    return self.follow_up(context.now, asked, label.head.body);
                }
                self.denied_gaps.push(stored..head.blocks);
                target.into_iter().for_each(|target| store.give_up_end(target));
            }
            // A newer seal may name other holders.
            context.recent_seal(NEXT_PASS_MS);
            (self.failures, self.turn, self.denials, self.searched) = Default::default();
            self.unproven.clear();
            return match (target, top) {
                (Some(_), None) => self.end_pass(store, context.now, false),
                (Some(_), Some(_)) => (self.passed_target, self.below) = (target, None),
                (None, _) if stored == 0 => self.end_pass(store, context.now, true),
                (None, _) => self.below = Some(stored - 1),
            };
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
        let source = keeper.or(unsearched).unwrap_or(sources.asked[turn % sources.asked.len()]);
        let (at, is_striped) = (context.now, keeper.is_some());
        let asked = Asked { source, fetch, gap: head, top, at, is_striped, is_thorough };
        match self.gone.contains(&source) {
            true => self.failed(context.now, asked),
            false => self.ask(asked, context),
        }
    }

    /// Takes the likeliest of the blocks that were shown between block `start` and the `end` of a gap.
    /// Another history has other incarnations, and an abandoned one has ended sooner.
    fn best_unproven(
        &mut self,
        store: &LogStore,
        start: u64,
        end: &Head,
    ) -> Option<(Asked, Label)> {
        let writer = store.label(end.blocks).map(|next| next.head.incarnation);
        let ranked = self.unproven.values_mut().filter_map(|shown| {
            let (asked, Label { head, .. }) = shown.as_ref()?;
            let fits = asked.gap == *end
                && (start.max(store.floor()) + 1..end.blocks).contains(&head.body.blocks)
                && head.body.closed <= end.closed;
            let rank = (Some(head.incarnation) == writer, head.body.closed, head.body.blocks);
            fits.then_some((rank, shown))
        });
        ranked.max_by_key(|(rank, _)| *rank)?.1.take()
    }

    fn ask(&mut self, asked: Asked, context: &mut Context) {
        context.send(asked.source, CopyMessage::Fetch(asked.fetch));
        self.asked = Some(asked);
        if asked.is_striped {
            return self.ping(asked.source, context);
        }
        self.await_reply(context.now);
    }

    fn await_reply(&mut self, now: Time) {
        let timeout_ms = (2 * self.latency_ms).clamp(FETCH_TIMEOUT_MS, NEXT_PASS_MS);
        self.due = Some(now.plus_ms(timeout_ms << self.failures.min(2)));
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

    fn end_pass(&mut self, store: &LogStore, now: Time, left_gaps: bool) {
        let is_denied = |hole: &Range<u64>| {
            self.denied_gaps.iter().any(|gap| gap.start <= hole.start && hole.end <= gap.end)
        };
        let holes = left_gaps.then(|| store.holes());
        if let Some(holes) = holes.filter(|holes| holes.iter().all(is_denied))
            && (holes == store.given_up()
                || holes.iter().filter(|it| store.widen_hole(it)).count() == 0)
        {
            store.give_up(holes);
        }
        let rests = match &self.passed_target {
            Some(target) => store.is_complete_up_to(target),
            None => left_gaps && store.is_complete(),
        };
        let next_pass = now.plus_ms(if rests { NEXT_PASS_MS } else { 0 });
        let Self { overdue, searches, .. } = std::mem::take(self);
        *self = Self { next_pass, overdue, searches, ..Self::default() };
    }
}

/// Whether more is at stake in the gap from block `start` up to `end` than its last block.
/// Not if the disk had this gap under release 0.4.0: its upgrade has cost no copy.
fn needs_full_denials(store: &LogStore, start: u64, end: &Head, context: &Context) -> bool {
    let (gap, rosters) = (start.max(store.floor())..end.blocks, context.cluster.rosters());
    gap.start + 1 < gap.end
        && store.inherited() <= gap.end
        && context.last_seal().is_none_or(|it| is_owed(gap, store, rosters, it))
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
