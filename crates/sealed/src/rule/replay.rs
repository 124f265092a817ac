//! Clause 2: the rules, run again on the keys that a claim is about.
//!
//! The node's index gives a timeline for each pattern that the rules read. Inputs and choices are
//! its own word. Derived tuples are compared with the rules in turn, at the start of the span and
//! after each step that bears on them. Beliefs are left for the verdict to hold against their senders.

mod amend;

use std::collections::BTreeSet;
use std::ops::Range;

use foldhash::{HashMap, HashSet};
use inquest_log::{Entry, Key, LinkKey, Message, Read, Record, Span, Unread};
use inquest_roster::{NodeId, Position};
use inquest_rules::{
    Bridges, Cause, Derivation, Event, Facts, Kind, Pattern, Program, Shortfall, Support, TableId,
    Tuple,
};
use itertools::{EitherOrBoth, Itertools};
use smallvec::SmallVec;

use super::cell::{Reader, Reads};
use super::difference::{Replayed, Watch};
use super::timeline::{Timeline, event, unlisted};
use super::{Beliefs, Moment, UnknownSenders, Window};
use crate::evidence::first_that_holds;
use crate::history::all_versions;
use crate::view::{gallop, message_in, tuples_matching};
use crate::{Claim, View};

/// The most lookups and rows that one replay may take.
const MAX_WORK: usize = 1 << 23;

const USUAL_TIMELINES: usize = 14;
/// How many wider timelines of its table are searched for a key.
const MAX_SEARCHED: usize = 16;

/// A timeline with so many records is indexed, to tell which keys a change can affect through it.
const LARGE_TIMELINE: usize = 64;
/// With so many changes, a key that a rule computes from one is compared by itself. That may take other pages than
/// all keys do, which the answers of earlier releases lack.
const MANY_CHANGES: usize = 512;

/// A key that takes more than this is not worked out again while it is far from being derived.
const COSTLY_WORK: usize = 64;

/// All that one log can tell of a claim.
#[derive(Debug, Default)]
pub struct Replay {
    /// A claim that holds against this node.
    pub offence: Option<Box<Claim>>,
    /// The log contradicts the rules, whether or not an offence proves it.
    pub is_false: bool,
    pub beliefs: Vec<Beliefs>,
    pub strangers: Vec<UnknownSenders>,
    /// The records that the claim is about, in order. An interval has none.
    pub steps: Vec<Replayed>,
    /// For a cell: which of those rest on which beliefs.
    pub(crate) reads: Option<Box<Reads>>,
}

pub(super) struct Replayer<'a> {
    pub view: &'a View<'a>,
    pub program: &'a Program,
    pub start: Moment,
    pub end: Moment,
    /// The last step that has been applied, and the end of what is known of it.
    step: Option<Position>,
    pub now: Position,
    followed: Vec<Followed>,
    by_keys: HashMap<Pattern, usize>,
    /// The first few timelines of each table that have more than one key.
    wide: HashMap<TableId, SmallVec<[usize; 4]>>,
    /// For whom timelines are being read.
    pub reader: Option<Reader>,
    /// The step of each timeline's next change.
    due: BTreeSet<(Position, usize)>,
    /// The keys to compare with the rules before the next step, each with its timeline.
    stale: BTreeSet<(Pattern, usize)>,
    /// The sends that were found to be owed, and so are compared again when the tick may end.
    owed: BTreeSet<(Pattern, usize)>,
    /// Whether one was owed at the start, and if so the end of the block's last flush before that.
    began_owing: bool,
    flush_before: Option<Position>,
    /// The keys that are costly to work out, and far from being derived.
    far: HashMap<(Pattern, usize), Shortfall>,
    bridges: Bridges,
    pub watches: Vec<Watch>,
    /// Whether an owed send is checked at the nearest flushes, and not only at the ends of its block.
    /// A step checks its own flushes, and only if they bear on its cause.
    checks_flushes: bool,
    work: usize,
    pub max_work: usize,
    pub result: Replay,
}

/// A timeline, and its part in the replay.
struct Followed {
    timeline: Timeline,
    /// What has read it, and so must be worked out again when it changes.
    readers: SmallVec<[Reader; 4]>,
    /// For one key: its candidates, while nothing that they were worked out from has changed.
    candidates: Option<Vec<Derivation>>,
    /// The [`Watch`] on its next record.
    watch: Option<usize>,
    /// No rule reads a send, so it is left alone once its record has been checked.
    is_retired: bool,
}

impl Replay {
    /// The claim that the node's index of some keys is true throughout a window.
    pub fn of_interval(view: &View, window: &Window) -> Read<Self> {
        let Window { ref keys, from, to } = *window;
        let end = Moment { before: view.position_after(to)?, time: to };
        let Some(last) = end.before.checked_sub(1) else {
            // A log with nothing in it still says that nothing was received.
            let start = Moment { time: from, ..end };
            return Replayer::across(view, &keys.keys_only(), [start, end])?.finish(Vec::new());
        };
        let mut start = Moment { before: view.search_start(from.minus_ms(1), to)?, time: from };
        let keys = keys.keys_only();
        // What a send replaces is what was owed at the flush before it, which the window may miss.
        if keys.is_outgoing() && start.before < end.before {
            let block = view.log.block_at(start.before)?.positions;
            let (first, rest) = (block.start.max(view.floor), block.end.min(end.before));
            if first < start.before && !all_versions(view, &keys, start.before..rest)?.is_empty() {
                start = Moment::before(view, first)?;
            }
        }
        // What came before a total loss is a gap, which the question lists.
        let origin = view.log.block_at(last)?.origin;
        if origin > 0 && origin >= start.before {
            start = Moment { before: origin + 1, time: view.log.record(origin)?.time };
        }
        let mut replayer = Replayer::across(view, &keys, [start, end])?;
        // So is a send that lags the state.
        if replayer.began_owing && !replayer.result.is_false {
            let first = view.log.block_at(start.before - 1)?.positions.start;
            if first < start.before && (origin == 0 || origin < first) {
                replayer = Replayer::across(view, &keys, [Moment::before(view, first)?, end])?;
            }
        }
        replayer.check_lookups()?;
        replayer.check_own_word(&keys)?;
        let mut relied: Vec<_> = replayer.live(&keys)?.map(|record| record.position).collect();
        if keys.is_outgoing() {
            // A send lags the state until the tick ends.
            relied = replayer.winners(&keys)?.into_iter().flat_map(|owed| owed.support).collect();
            replayer.compare_stale()?;
        }
        replayer.finish(relied)
    }

    /// What that proves from this log alone. Inputs and choices have no rules to break, so for those it is
    /// whether a directory hides one at the window's end.
    pub fn offence_in(view: &View, window: &Window) -> Read<Option<Box<Claim>>> {
        let kind = view.cluster.latest_program().table(window.keys.table()).map(|it| it.kind);
        if !matches!(kind, Some(Kind::Input | Kind::Choice)) {
            return Ok(Self::of_interval(view, window)?.offence);
        }
        let end = view.position_after(window.to)?;
        let prefixes = window.keys.covering();
        match prefixes.iter().find_map(|keys| unlisted(view, keys, end).transpose()).transpose() {
            Err(Unread::TooLarge) => Ok(None),
            claim => Ok(claim?.map(Box::new)),
        }
    }

    /// The sends that the claim rests on, as their senders have them.
    pub fn relied_sends(&self, program: &Program) -> impl Iterator<Item = (NodeId, Pattern)> {
        let relied = self.beliefs.iter().filter(|beliefs| beliefs.relied_on.is_some());
        relied.flat_map(|it| it.relied_sends(program).into_iter().map(|keys| (it.peer, keys)))
    }
}

impl<'a> Replayer<'a> {
    pub fn new(view: &'a View<'a>, start: Moment, end: Moment) -> Read<Self> {
        Ok(Self {
            view,
            program: match end.before {
                0 => view.program_at_time(end.time)?,
                _ => view.rules_at(start.before.saturating_sub(1))?.0,
            },
            start,
            end,
            step: None,
            now: start.before,
            followed: Vec::with_capacity(USUAL_TIMELINES),
            by_keys: HashMap::with_capacity_and_hasher(USUAL_TIMELINES, <_>::default()),
            wide: HashMap::default(),
            reader: None,
            due: BTreeSet::new(),
            stale: BTreeSet::new(),
            owed: BTreeSet::new(),
            began_owing: false,
            flush_before: None,
            far: HashMap::default(),
            bridges: Bridges::default(),
            watches: Vec::new(),
            checks_flushes: false,
            work: 0,
            max_work: MAX_WORK,
            result: Replay::default(),
        })
    }

    fn across(view: &'a View<'a>, keys: &Pattern, [start, end]: [Moment; 2]) -> Read<Self> {
        let mut replayer = Self { checks_flushes: true, ..Self::new(view, start, end)? };
        replayer.timeline(keys)?;
        replayer.run_until(end.before)?;
        Ok(replayer)
    }

    /// Goes through the steps that begin before a position, unless the log is false before that.
    pub fn run_until(&mut self, before: Position) -> Read<()> {
        loop {
            self.compare_stale()?;
            if self.result.is_false {
                return Ok(());
            }
            let is_due = |&step: &Position| step < before || before == self.end.before;
            let change = self.due.first().map(|&(step, _)| step).filter(is_due);
            match self.upgrade_before(change.unwrap_or(before))?.or(change) {
                Some(step) => self.apply(step)?,
                None => return Ok(()),
            }
        }
    }

    /// Goes to where a step's own span starts, so that what is read next is as it was then.
    pub fn go_to(&mut self, before: Position) -> Read<()> {
        if before > self.start.before {
            self.run_until(before)?;
            (self.step, self.now) = (Some(before - 1), self.now.max(before));
            self.adopt_rules(self.now)?;
        }
        Ok(())
    }

    /// A record may be right about what it replaces, and the timeline wrong: a liar's directories can
    /// show the older record to one lookup and hide it from another.
    fn accuse_index(&mut self, flaw: Claim) -> Read<()> {
        let mut claims = vec![flaw];
        if let [Claim::Misreplaced { position: before }] = claims[..]
            && let Some(event) = self.view.log.record(before)?.entry.event()
            && let Cause::Rule { replaces: Some(position), .. } = event.cause
            && position >= self.view.floor
        {
            claims.push(Claim::Unindexed { position, before });
        }
        self.accuse(claims)
    }

    /// An answer shows what a lookup gives at the end, and the replay got there change by change. A
    /// liar's index can have one state for each.
    fn check_lookups(&mut self) -> Read<()> {
        let before = self.end.before;
        let mut differences = self.timelines().map(|it| it.differs_from_lookup(self.view, before));
        let difference =
            if self.result.is_false { None } else { differences.find_map(Result::transpose) };
        drop(differences);
        let Some((key, position)) = difference.transpose()? else { return Ok(()) };
        let since = position.max(self.view.floor).min(before);
        let last = self.view.log.last_change(&key, before, since)?.map(|last| last.position);
        let hidden = last.into_iter().chain([position]);
        let hidden = hidden.map(|position| Claim::Unindexed { position, before });
        self.accuse(hidden.chain([Claim::Misindexed { key: key.clone(), before }]))?;
        if self.result.offence.is_none() {
            let claim = self.unlogged_change(key)?;
            self.accuse(claim)?;
        }
        Ok(())
    }

    /// A claim about where the index changes a key after its last record of the span. A merged run or a
    /// snapshot that leaves a record out does that.
    fn unlogged_change(&self, key: Key) -> Read<Option<Claim>> {
        let changes = self.timelines().flat_map(Timeline::changes);
        let ends = changes.filter(|it| *event(it).tuple.key() == *key).map(|it| it.position + 1);
        let since = ends.fold(self.start.before, Position::max).min(self.end.before);
        let version = |offset| self.view.log.version(&key, since + offset);
        let (first, rest) = (version(0)?, self.end.before - since);
        let offset = gallop(rest, |offset| Ok(version(offset)? == first))?;
        Ok((offset <= rest).then(|| Claim::Misindexed { key, before: since + offset }))
    }

    /// A search takes a later block's directory for earlier blocks, and a claim about one position does
    /// not. So a contradiction that no claim proves may come of a record that only the search missed.
    fn check_directories(&mut self) -> Read<()> {
        if self.result.offence.is_some() {
            return Ok(());
        }
        let contradicted = self.result.is_false.then_some(self.now);
        let hidden = self.timelines().find_map(|timeline| {
            let last = timeline.idle_retraction.or(contradicted)?;
            timeline.hidden(self.view, last, self.end.before).transpose()
        });
        hidden.transpose()?.map_or(Ok(()), |claim| self.accuse([claim]))
    }

    /// No rule derives an input or a choice, so no comparison finds one that does not fit its table.
    /// An answer would still list it.
    fn check_own_word(&mut self, keys: &Pattern) -> Read<()> {
        if self.result.is_false || keys.is_message() || self.is_by_rule(keys) {
            return Ok(());
        }
        let (index, program) = (self.timeline(keys)?, self.view.cluster.latest_program());
        let timeline = &self.followed[index].timeline;
        let records = timeline.initial().iter().chain(timeline.changes());
        let odd =
            records.filter(|it| program.validate(&event(it).tuple, event(it).present).is_err());
        let claims = odd.map(|it| Claim::DoesNotFollow { position: it.position });
        first_that_holds(self.view, claims)?.map_or(Ok(()), |claim| self.accuse([claim]))
    }

    /// The first position from now up to `end` that is under other rules.
    fn upgrade_before(&self, end: Position) -> Read<Option<Position>> {
        let is_same = |before: Position| {
            Ok(std::ptr::eq(self.view.rules_at(before.saturating_sub(1))?.0, self.program))
        };
        if end <= self.now || is_same(end)? {
            return Ok(None);
        }
        Ok(Some(self.now + gallop(end - self.now, |offset| is_same(self.now + offset))? - 1))
    }

    fn apply(&mut self, step: Position) -> Read<()> {
        self.step = Some(step);
        let mut changed = SmallVec::<[_; 8]>::new();
        while let Some(&(_, index)) = self.due.first().filter(|(due, _)| *due <= step) {
            self.due.pop_first();
            let timeline = &mut self.followed[index].timeline;
            changed.extend(timeline.advance(step).map(|at| (index, at)));
            self.due.extend(timeline.next_change().map(|next| (next.step, index)));
            if let Some(claim) = timeline.flaw.take() {
                self.accuse_index(claim)?;
            }
        }
        let change = |&(index, at): &(usize, usize)| self.followed[index].timeline.record(at);
        let ends = changed.iter().map(|it| change(it).position + 1);
        self.now = ends.fold(self.now.max(step + 1), Position::max);
        self.adopt_rules(self.now)?;
        for (index, at) in changed {
            if let Some(claim) = self.false_trigger(self.followed[index].timeline.record(at))? {
                self.accuse([claim])?;
            }
            self.spread(index, at)?;
        }
        if !self.owed.is_empty() && (self.watches.len() == 1 || self.may_settle(step)?) {
            self.stale.extend(std::mem::take(&mut self.owed));
        }
        Ok(())
    }

    /// Whether a tick may end with this step, or before the next one that is followed. Only then can
    /// a send be overdue whose causes have not changed.
    fn may_settle(&self, step: Position) -> Read<bool> {
        let is_flush = self.view.log.is_flush(step)?;
        if is_flush || !self.checks_flushes {
            return Ok(is_flush);
        }
        let block_end = self.view.log.block_at(self.now - 1)?.positions.end;
        Ok(self.is_settled(block_end)?
            || !self.goes_on(block_end)
            || self.next_flush(block_end.min(self.end.before))?.is_some())
    }

    /// Whether the last record is part of a flush, or the last of its block.
    fn is_settled(&self, block_end: Position) -> Read<bool> {
        let log = &self.view.log;
        Ok(self.now == block_end || log.is_flush(log.placed(self.now - 1)?.step)?)
    }

    /// Whether the block has another step that is followed.
    fn goes_on(&self, block_end: Position) -> bool {
        self.due.first().is_some_and(|&(step, _)| step < block_end)
    }

    /// Has the rules run again on a changed key, and on the keys that were worked out from it.
    fn spread(&mut self, index: usize, at: usize) -> Read<()> {
        let mut readers = std::mem::take(&mut self.followed[index].readers);
        readers.sort_unstable();
        readers.dedup();
        let (timeline, node) = (&self.followed[index].timeline, self.view.node());
        let change = event(timeline.record(at));
        let table = change.tuple.table();
        if self.is_by_rule(&timeline.keys) {
            let own = self.program.pattern_of_key(change.tuple.key());
            self.stale.extend(own.map(|own| (own, index)));
        }
        let all_rows = |keys: &Pattern| {
            let timeline = &self.followed[*self.by_keys.get(keys)?].timeline;
            let rows = timeline.initial().iter().chain(timeline.changes()).map(event);
            let is_large = !keys.is_exact() && rows.size_hint().0 >= LARGE_TIMELINE;
            is_large.then(|| rows.filter(|it| it.present).map(|it| it.tuple.clone()).collect())
        };
        let (mut affected, mut touched) = (None, SmallVec::<[_; 4]>::new());
        for reader in readers.iter().filter_map(|reader| reader.timeline()) {
            let keys = &self.followed[reader].timeline.keys;
            if keys.is_exact() {
                touched.push((keys.clone(), reader));
                continue;
            }
            let affected = affected.get_or_insert_with(|| {
                let is_one_of_many = timeline.changes().len() >= MANY_CHANGES;
                self.bridges.affected(self.program, node, (change, is_one_of_many), &all_rows)
            });
            let is_alike = |it: &&Pattern| {
                (it.table(), it.is_outgoing()) == (keys.table(), keys.is_outgoing())
            };
            touched.extend(affected.iter().filter(is_alike).filter_map(
                |it| match it.exact_key() {
                    Some(key) => keys.matches_key(key).then(|| (it.clone(), reader)),
                    None => {
                        let one = it.common_keys(keys).filter(Pattern::is_exact);
                        Some((one.unwrap_or_else(|| keys.clone()), reader))
                    }
                },
            ));
        }
        for keys in touched {
            self.followed[keys.1].candidates = self.amended(&keys, index, at);
            let followed = &self.followed[keys.1];
            match self.far.get_mut(&keys).filter(|_| followed.watch.is_none()) {
                Some(far) if far.changes > 1 && far.tables.contains(&table) => far.changes -= 1,
                _ => _ = self.stale.insert(keys),
            }
        }
        let work = readers.len();
        self.followed[index].readers = readers;
        self.spend(work)
    }

    /// The state is the same after a record that only repeats the last, so its trigger must tell.
    fn false_trigger(&self, record: &Record) -> Read<Option<Claim>> {
        let (position, Event { tuple, present, cause }) = (record.position, event(record));
        let Cause::Rule { trigger, support, replaces: Some(old), .. } = cause else {
            return Ok(None);
        };
        let mut claims = Vec::new();
        if trigger < old || *present && tuple.is_outgoing() && !support.contains(trigger) {
            claims.push(Claim::DoesNotFollow { position });
        }
        if trigger < old && *old < position && *old >= self.view.floor {
            claims.push(Claim::StaleTrigger { position, flush: self.view.log.record(*old)?.step });
        }
        first_that_holds(self.view, claims)
    }

    /// Moves to the rules of the record before a position.
    fn adopt_rules(&mut self, before: Position) -> Read<()> {
        let program = self.view.rules_at(before.saturating_sub(1))?.0;
        if !std::ptr::eq(program, self.program) {
            self.program = program;
            self.check_rules(before)?;
            for index in 0..self.followed.len() {
                self.followed[index].candidates = None;
                self.mark_stale(index);
            }
        }
        Ok(())
    }

    /// Holds the rules of the record before a position against the node's other blocks and batches.
    fn check_rules(&mut self, before: Position) -> Read<()> {
        let claim = before.checked_sub(1).map(|last| self.view.outdated_rules(last)).transpose()?;
        claim.flatten().map_or(Ok(()), |claim| self.accuse([claim]))
    }

    /// Has the rules run again on all the keys of a timeline.
    fn mark_stale(&mut self, index: usize) {
        let keys = &self.followed[index].timeline.keys;
        if self.is_by_rule(keys) {
            self.stale.insert((keys.clone(), index));
        }
    }

    pub fn compare_stale(&mut self) -> Read<()> {
        let outer = self.reader;
        while let Some(stale) = self.stale.pop_first() {
            if !self.followed[stale.1].is_retired {
                self.reader = Some(Reader::of_timeline(stale.1));
                self.compare(stale)?;
            }
        }
        self.reader = outer;
        Ok(())
    }

    /// Holds some keys of a timeline to what the rules give now.
    fn compare(&mut self, stale: (Pattern, usize)) -> Read<()> {
        let (work, node, (keys, index)) = (self.work, self.view.node(), &stale);
        let candidates = match self.followed[*index].candidates.take() {
            Some(known) => known,
            None => self.program.evaluate(node, keys, self)?,
        };
        self.far.remove(&stale);
        let is_costly = self.work - work > COSTLY_WORK && self.due.len() > 1;
        if is_costly && candidates.is_empty() && keys.is_exact() {
            let far = self.program.shortfall(node, keys, self)?;
            self.far.insert(stale.clone(), far);
        }
        let followed = &mut self.followed[*index];
        if let Some(watch) = followed.watch
            && self.watches[watch].see(self.now, &candidates, self.program)
        {
            (followed.watch, followed.is_retired) = (None, keys.is_outgoing());
        }
        let mut misnamed = Vec::new();
        let wrong = {
            let logged = followed.timeline.live(keys).map(|it| (it.position, event(it)));
            let firsts = candidates.iter().take(if keys.is_exact() { 1 } else { usize::MAX });
            let winners = firsts.dedup_by(|a, b| a.tuple.key() == b.tuple.key());
            let pairs = logged.merge_join_by(winners, |(_, a), b| a.tuple.key().cmp(b.tuple.key()));
            let wrong = pairs.filter_map(|pair| match pair {
                EitherOrBoth::Both((position, logged), owed)
                    if logged.tuple == owed.tuple
                        && support_of(&logged.cause) == Some(&owed.support) =>
                {
                    let is_other =
                        matches!(logged.cause, Cause::Rule { rule, .. } if rule != owed.rule);
                    misnamed.extend(is_other.then_some(position));
                    None
                }
                EitherOrBoth::Both((_, logged), _) | EitherOrBoth::Left((_, logged)) => {
                    Some(&logged.tuple)
                }
                EitherOrBoth::Right(owed) => Some(&owed.tuple),
            });
            wrong.map(|tuple| Key::from_slice(tuple.key())).collect_vec()
        };
        followed.candidates = followed.timeline.keys.is_exact().then_some(candidates);
        misnamed.into_iter().try_for_each(|position| self.check_rule_of(position))?;
        wrong.into_iter().try_for_each(|key| match keys.is_outgoing() {
            true => self.note_unsent(key, *index),
            false => self.accuse_key(key),
        })
    }

    /// A record that names another rule than now gives it can be renewed, as if something had changed it.
    /// That is true only where the rules have changed.
    fn check_rule_of(&mut self, position: Position) -> Read<()> {
        let view = self.view;
        let claim = || first_that_holds(view, [Claim::DoesNotFollow { position }]);
        let claim = if position >= view.floor {
            claim()?
        } else {
            // What so old a record cites may have expired, so a correct node's is not read.
            let block = view.log.block_at(self.now - 1)?;
            let last_before = block.positions.start.saturating_sub(1).max(block.origin);
            match std::ptr::eq(view.rules_at(last_before)?.0, self.program) {
                true => claim()?,
                false => None,
            }
        };
        claim.map_or(Ok(()), |claim| self.accuse([claim]))
    }

    /// A send lags the state until the tick ends, which is at the end of the block at the latest.
    fn note_unsent(&mut self, key: Key, index: usize) -> Read<()> {
        let Some(last) = self.now.checked_sub(1) else { return Ok(()) };
        let Range { start: block_start, end: block_end } = self.view.log.block_at(last)?.positions;
        let goes_on = self.goes_on(block_end);
        if self.is_settled(block_end)? {
            self.accuse_key(key)?;
        } else if !self.result.is_false {
            if self.step.is_none()
                && !std::mem::replace(&mut self.began_owing, true)
                && self.checks_flushes
            {
                self.flush_before = self.last_flush(block_start.max(self.view.floor))?;
            }
            let keys = self.program.pattern_of_key(&key).filter(|_| goes_on);
            self.owed.extend(keys.map(|keys| (keys, index)));
            // It may have been owed before the span began, and be moot by the end of the block.
            let earlier =
                (self.step.is_none() && block_start > self.view.floor).then_some(block_start);
            let mut ends = Vec::from_iter(earlier);
            if self.checks_flushes {
                ends.extend(self.flush_before.filter(|_| self.step.is_none()));
                ends.extend(self.next_flush(block_end.min(self.end.before))?);
            }
            let ends = ends.into_iter().chain((!goes_on).then_some(block_end));
            let claims = ends.map(|before| Claim::Inconsistent { key: key.clone(), before });
            self.result.offence = first_that_holds(self.view, claims)?.map(Box::new);
            // A send that the block has, and that the timeline lacks, was hidden from its search.
            let is_overdue = !goes_on && block_end <= self.end.before;
            self.result.is_false = self.result.offence.is_some() || is_overdue;
        }
        Ok(())
    }

    /// The end of the last flush before now, if that began at `floor` or later.
    fn last_flush(&self, floor: Position) -> Read<Option<Position>> {
        let (log, mut end) = (&self.view.log, self.now);
        while end > floor {
            let step = log.placed(end - 1)?.step.clamp(floor, end - 1);
            if log.is_flush(step)? {
                return Ok(Some(end));
            }
            end = step;
        }
        Ok(None)
    }

    /// The end of the next flush, if that comes before `limit` and before the next change that is
    /// followed.
    fn next_flush(&self, limit: Position) -> Read<Option<Position>> {
        let limit = self.due.first().map_or(limit, |&(step, _)| step.min(limit));
        let next = self.view.log.flushes(self.now..limit.max(self.now)).next();
        next.map(|flush| self.view.step_end(flush?)).transpose()
    }

    /// Notes that the record of `key` is not what the rules give now.
    pub fn accuse_key(&mut self, key: Key) -> Read<()> {
        if self.result.is_false || self.end.before == 0 {
            return Ok(());
        }
        let before = self.view.step_end(self.now.saturating_sub(1))?;
        let mut claims = vec![Claim::Inconsistent { key: key.clone(), before }];
        let held = self.view.standing(&key, self.now)?;
        if let Some(Record { position, entry, .. }) = held {
            let support = entry.event().and_then(|event| support_of(&event.cause));
            let superseded = |&cause| Claim::Superseded { position, cause };
            claims.extend(support.into_iter().flatten().take(64).map(superseded));
        }
        // The index can also disagree with itself, from one position to the next.
        let changes = self.timelines().flat_map(Timeline::changes).map(|it| it.position);
        let latest = changes.filter(|&position| position < self.now).k_largest(4);
        claims.extend(latest.map(|position| Claim::Unindexed { position, before }));
        claims.push(Claim::Misindexed { key, before });
        // Only a false date can end a window in the middle of a step.
        let end = self.end.before;
        claims.extend((end < before).then_some(Claim::Misdated { position: end }));
        self.accuse(claims)
    }

    /// Notes that the log is false, with the first claim that proves it.
    pub fn accuse(&mut self, claims: impl IntoIterator<Item = Claim>) -> Read<()> {
        if self.result.offence.is_none() {
            self.result.offence = first_that_holds(self.view, claims)?.map(Box::new);
        }
        self.result.is_false = true;
        Ok(())
    }

    fn winners(&mut self, keys: &Pattern) -> Read<Vec<Derivation>> {
        let known = self.by_keys.get(keys).and_then(|&at| self.followed[at].candidates.clone());
        let evaluate = || self.program.evaluate(self.view.node(), keys, self);
        Ok(Derivation::winners(known.map_or_else(evaluate, Ok)?))
    }

    /// What the index has under `keys` now. From here on, that is checked too.
    pub fn live<'s>(&'s mut self, keys: &'s Pattern) -> Read<impl Iterator<Item = &'s Record>> {
        let index = self.timeline(keys)?;
        Ok(self.followed[index].timeline.live(keys))
    }

    /// Whether the index has a record among the changes in the span.
    pub fn has_change(&mut self, record: &Record) -> Read<bool> {
        let key = record.entry.event().map(|event| event.tuple.key());
        let Some(keys) = key.and_then(|key| self.view.cluster.latest_program().pattern_of_key(key))
        else {
            return Ok(false);
        };
        let index = self.timeline(&keys)?;
        let changes = self.followed[index].timeline.changes();
        Ok(changes.binary_search_by_key(&record.position, |change| change.position).is_ok())
    }

    /// Has a watch see the candidates for one key now, and whenever they may have changed.
    pub fn watch(&mut self, keys: &Pattern, watch: usize) -> Read<usize> {
        let index = self.by_keys.get(keys).copied().map_or_else(|| self.follow(keys), Ok)?;
        self.note_read(index);
        let followed = &mut self.followed[index];
        // Two records of a key do not overlap, unless the index hides the first.
        self.result.is_false |= followed.watch.replace(watch).is_some();
        followed.is_retired = false;
        self.mark_stale(index);
        Ok(index)
    }

    /// The timeline that has `keys`, read now if there is none.
    pub fn timeline(&mut self, keys: &Pattern) -> Read<usize> {
        let index = self.find(keys).map_or_else(|| self.follow(keys), Ok)?;
        self.note_read(index);
        Ok(index)
    }

    fn note_read(&mut self, index: usize) {
        let readers = &mut self.followed[index].readers;
        readers.extend(self.reader.filter(|reader| readers.last() != Some(reader)));
    }

    fn follow(&mut self, keys: &Pattern) -> Read<usize> {
        let (index, span) = (self.followed.len(), self.span());
        let mut timeline = Timeline::read(self.view, keys.clone(), &span)?;
        self.spend(1 + timeline.initial().len() + timeline.changes().len())?;
        if let Some(step) = self.step {
            timeline.advance(step);
        }
        if let Some(claim) = timeline.flaw.take() {
            self.accuse_index(claim)?;
        }
        self.due.extend(timeline.next_change().map(|next| (next.step, index)));
        let (readers, candidates, watch) = Default::default();
        self.followed.push(Followed { timeline, readers, candidates, watch, is_retired: false });
        self.by_keys.insert(keys.clone(), index);
        if !keys.is_exact() {
            let wide = self.wide.entry(keys.table()).or_default();
            // A few are enough to save work, and a search of all would be quadratic.
            wide.extend((wide.len() < MAX_SEARCHED).then_some(index));
        }
        self.mark_stale(index);
        Ok(index)
    }

    fn find(&self, keys: &Pattern) -> Option<usize> {
        self.by_keys.get(keys).copied().or_else(|| {
            let (key, wide) = (keys.exact_key()?, self.wide.get(&keys.table())?);
            wide.iter().copied().find(|&at| self.followed[at].timeline.keys.matches_key(key))
        })
    }

    pub fn timelines(&self) -> impl Iterator<Item = &Timeline> {
        self.followed.iter().map(|followed| &followed.timeline)
    }

    /// Lists the beliefs that were read. `relied` are the records that the claim rests on.
    pub fn finish(mut self, relied: Vec<Position>) -> Read<Replay> {
        for moment in [self.start, self.end] {
            self.check_rules(moment.before)?;
        }
        self.check_directories()?;
        let relied = self.all_under(relied);
        for Followed { timeline, readers, .. } in std::mem::take(&mut self.followed) {
            if let Some(reads) = &mut self.result.reads {
                reads.add(readers, self.result.beliefs.len(), self.result.strangers.len());
            }
            if !timeline.keys.is_message() || timeline.keys.is_outgoing() {
                continue;
            }
            let mut records = timeline.initial().iter().chain(timeline.changes());
            let is_odd = |it: &&Record| {
                let Some(change) = it.entry.event() else { return true };
                message_in(it).is_none() && (change.present || it.entry.opens_step())
            };
            if let Some(odd) = records.find(is_odd) {
                self.accuse([Claim::DoesNotFollow { position: odd.position }])?;
            }
            self.check_dates(&timeline)?;
            self.check_batched(&timeline)?;
            self.list_beliefs(&timeline, &relied)?;
        }
        self.result.beliefs.shrink_to_fit();
        self.result.strangers.shrink_to_fit();
        Ok(self.result)
    }

    /// One account for each peer that the timeline has, or that it could have.
    fn list_beliefs(&mut self, timeline: &Timeline, relied: &HashSet<Position>) -> Read<()> {
        let (node, span, keys) = (self.view.node(), [self.start, self.end], &timeline.keys);
        let peer_of = |record: &&Record| event(record).tuple.peer();
        let mut records = timeline.initial().iter().chain(timeline.changes()).collect_vec();
        records.sort_by_key(peer_of);
        let heard = records.iter().map(peer_of).chain(keys.peer()).sorted().dedup().collect_vec();
        if keys.peer().is_none() {
            let (keys, heard) = (keys.clone(), heard.clone());
            self.result.strangers.push(UnknownSenders { node, keys, span, heard });
        }
        let mut rest = &records[..];
        self.result.beliefs.reserve(heard.len());
        for peer in heard {
            let own;
            (own, rest) = rest.split_at(rest.partition_point(|it| peer_of(it) == peer));
            let beliefs = Beliefs::new(node, peer, keys, span, own, relied);
            self.check_session(&beliefs)?;
            self.result.beliefs.push(beliefs);
        }
        Ok(())
    }

    /// The sender is asked about the date of each change, and may never seal as far as a false one.
    fn check_dates(&mut self, timeline: &Timeline) -> Read<()> {
        let late = timeline.changes().iter().filter(|it| it.time > self.end.time);
        let claims = late.map(|it| Claim::Misdated { position: it.position });
        let claim = first_that_holds(self.view, claims)?;
        claim.map_or(Ok(()), |claim| self.accuse([claim]))
    }

    /// A receive follows its batch, or an earlier message of it. Any other may repeat a true one.
    fn check_batched(&mut self, timeline: &Timeline) -> Read<()> {
        for receive in timeline.changes().iter().filter(|it| message_in(it).is_some()) {
            let (view, position) = (self.view, receive.position);
            if position > view.floor
                && !goes_on_a_batch(view, receive)?
                && let Some(claim) = first_that_holds(view, [Claim::Unbatched { position }])?
            {
                return self.accuse([claim]);
            }
        }
        Ok(())
    }

    /// A belief outlives neither its session nor a reset, and a session that was reset does not go on.
    fn check_session(&mut self, beliefs: &Beliefs) -> Read<()> {
        let (held, link) = (beliefs.at(self.end.before), LinkKey::Incoming.of(beliefs.peer));
        if let Some(belief) = held.first()
            && self.view.log.version(&link, self.end.before)?.is_none()
        {
            let before = self.view.step_end(self.end.before.saturating_sub(1))?;
            self.accuse([Claim::KeptAfterReset { key: belief.tuple.key().into(), before }])?;
        }
        let resets = beliefs.changes().iter().filter(|change| change.message.is_err());
        for reset in resets.map(|change| change.step).dedup() {
            let open = |offset| self.view.log.version(&link, reset + 1 + offset);
            let rest = self.end.before.saturating_sub(reset + 1);
            let reopened = gallop(rest, |offset| Ok(open(offset)?.is_none()))?.min(rest);
            let claim =
                open(reopened)?.map(|batch| Claim::BrokenChain { position: batch.position });
            if let Some(claim) = first_that_holds(self.view, claim)? {
                self.accuse([claim])?;
            }
        }
        Ok(())
    }

    /// `records`, and all that lies under the derived tuples among them.
    fn all_under(&self, mut records: Vec<Position>) -> HashSet<Position> {
        if records.is_empty() {
            return HashSet::default();
        }
        let live = self.timelines().flat_map(|timeline| timeline.live(&timeline.keys));
        let supports: HashMap<_, _> =
            live.filter_map(|it| Some((it.position, support_of(&event(it).cause)?))).collect();
        let mut under = HashSet::default();
        while let Some(position) = records.pop() {
            if under.insert(position) {
                records.extend(supports.get(&position).into_iter().copied().flatten());
            }
        }
        under
    }

    fn span(&self) -> Range<Position> {
        self.start.before..self.end.before
    }

    fn is_by_rule(&self, keys: &Pattern) -> bool {
        let table = self.program.table(keys.table());
        keys.is_outgoing() || table.is_some_and(|table| table.kind == Kind::Derived)
    }

    fn spend(&mut self, work: usize) -> Read<()> {
        self.work += work;
        self.view.pages.spend(work)?;
        if self.work > self.max_work { Err(Unread::TooLarge) } else { Ok(()) }
    }
}

impl Facts for Replayer<'_> {
    type Error = Unread;

    fn solves_sums(&self) -> bool {
        true
    }

    fn matching(&mut self, pattern: &Pattern) -> Read<Vec<(Position, Tuple)>> {
        let rows = tuples_matching(pattern, self.live(&pattern.keys_only())?);
        self.spend(1 + rows.len())?;
        Ok(rows)
    }

    fn too_costly(&self) -> Option<Unread> {
        Some(Unread::TooLarge)
    }
}

fn goes_on_a_batch(view: &View, receive: &Record) -> Read<bool> {
    let Some(Message { tuple, sent_at, .. }) = message_in(receive) else { return Ok(false) };
    let step = view.log.placed(receive.position - 1)?.step;
    let last = view.log.record(step.max(view.floor).min(receive.position - 1))?;
    Ok(last.time == receive.time
        && match (&last.entry, message_in(&last)) {
            (Entry::Batch(said), _) => {
                let covers = |span: Span| (span.from..span.until).contains(&sent_at);
                said.signer == tuple.peer() && said.body.sent.is_some_and(covers)
            }
            (_, earlier) => {
                earlier.is_some_and(|it| it.tuple.peer() == tuple.peer() && it.sent_at < sent_at)
            }
        })
}

/// The support of a derived tuple. A choice's requirements need not go on standing.
fn support_of(cause: &Cause) -> Option<&Support> {
    match cause {
        Cause::Rule { support, .. } => Some(support),
        _ => None,
    }
}
