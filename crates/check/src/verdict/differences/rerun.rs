//! What a key would have settled at without some of a period's changes, by running the rules of
//! the nodes that it depends on.
//!
//! It takes inputs and choices from the logs. Those are a node's own word, so a liar gains nothing
//! here that it could not gain by really giving them. `links` says what a node would have heard, `loops`
//! settles the keys that depend on themselves, and `rules` picks each node's program.

mod links;
mod loops;
mod rules;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use foldhash::HashMap;
use inquest_log::{Key, Unread};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Derivation, Facts, Kind, Pattern, Program, TableId, Tuple};
use itertools::Itertools;

use self::links::Links;
use self::loops::{Loops, Start};
use super::search::Place;
use crate::queries::{Course, Finding, Loss, Period, TrailFinding};
use crate::verdict::gaps::GapReason;
use crate::verdict::graph::Graph;
use crate::{Scope, Task, TrailQuery};

/// The most times that the keys of a pattern are worked out, in all runs together.
const MAX_EVALUATED: usize = 300_000;
/// The most lookups and tuples that those read, since one evaluation can read a whole table.
const MAX_READ: usize = 4_000_000;

const TOO_LARGE: &str =
    "too much changed to rerun the rules, so changes were weighed one key at a time";

/// A bit for each of [`Rerun::changes`].
pub(super) type Set = u128;
pub(super) type Keys = (NodeId, Pattern);
/// In key order.
type Tuples = Rc<[Tuple]>;
/// With the changes that were looked at to get them.
type Held = (Tuples, Set);
/// By the changes that were looked at, and then by those of them that were undone.
type Known = BTreeMap<Set, HashMap<Set, Tuples>>;

pub(super) enum Unfit {
    /// The rules do not account for what a node held.
    Unlike,
    /// A log could not be read, which will be listed as a gap.
    Unread,
    TooLarge,
}

/// An input, a choice, a reset or an upgrade, or else a group of messages that no such change accounts for.
pub(super) struct Change {
    /// None for such a group.
    pub place: Option<Place>,
    pub time: Time,
    /// It left its key as that was at the start of the period.
    pub is_undoing: bool,
    pub is_choice: bool,
    /// The changes to its key before it.
    pub earlier: Set,
    read_as: Keys,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Run {
    /// The rules of one node, on what its log has at the start of the period.
    First,
    /// The same at the end.
    Last,
    Without(Set),
}

pub(super) struct Rerun<'g, 'w> {
    graph: &'g mut Graph<'w>,
    /// Those that the runs so far have come across.
    pub changes: Vec<Change>,
    /// The node that is asked.
    node: NodeId,
    /// The logs that it has asked for, each with what first kept it from being read.
    logs: BTreeMap<NodeId, Option<Lack>>,
    /// For the tables and their columns.
    pub names: &'w Program,
    /// Those that its nodes are known to have been under, and another that it has come across.
    programs: Vec<&'w Program>,
    new_program: Option<&'w Program>,
    period: Period,
    /// The part of it that the question is most about. A peer that was given up at another time is
    /// not asked.
    pub focus: Period,
    bits: HashMap<Place, Set>,
    layered: HashMap<TableId, bool>,
    /// For keys with no loop, in any run.
    known: HashMap<Keys, Known>,
    logged: HashMap<(Keys, Run), Tuples>,
    first_reader: HashMap<Keys, Keys>,
    links: Links<'w>,
    loops: Loops,
    evaluated: usize,
    tuples_read: usize,
    /// Sentences for the searches that stopped early.
    pub limits: BTreeSet<String>,
}

enum Lack {
    Unread(Task, Unread),
    Lost(Loss),
}

struct Reader<'r, 'g, 'w> {
    rerun: &'r mut Rerun<'g, 'w>,
    of: &'r Keys,
    run: Run,
    looked_at: Set,
}

impl<'w> Graph<'w> {
    /// What `work` makes of reruns of a period. None if a finding is wanted, or if a gap or a limit
    /// stands in its place.
    pub(super) fn rerun<T>(
        &mut self,
        program: &'w Program,
        period: Period,
        under: usize,
        work: impl Fn(&mut Rerun<'_, 'w>) -> Result<T, Unfit>,
    ) -> Result<Option<T>, Unfit> {
        let (mut programs, node) = (vec![program], self.vertices[under].id.node());
        let (found, logs, mut limits) = loop {
            let mut rerun = Rerun::new(self, node, programs.clone(), period);
            let mut found = work(&mut rerun);
            let is_unlike = matches!(found, Err(Unfit::Unlike)) && rerun.new_program.is_none();
            if is_unlike && rerun.has_read_all() && rerun.loops.were_met() {
                rerun.loops.start_from(Start::First);
                found = work(&mut rerun);
            }
            match rerun.new_program {
                Some(new) => programs.push(new),
                None => break (found, rerun.logs, rerun.limits),
            }
        };
        if !self.wanted.is_empty() {
            return Ok(None);
        }
        let scope = Scope { from: period.since, to: period.until, ..self.question.scope };
        logs.keys().for_each(|&node| self.note_losses_in(node, scope));
        match found {
            Err(Unfit::Unlike) if logs.values().all(Option::is_none) => return Err(Unfit::Unlike),
            Err(Unfit::TooLarge) => limits = [TOO_LARGE.to_owned()].into(),
            _ => {}
        }
        self.trails.limits.extend(limits);
        for (node, lack) in logs {
            match lack {
                Some(Lack::Unread(_, Unread::Unsealed)) => self.unsealed(node, Some(under)),
                Some(Lack::Unread(task, error)) => self.unread(node, task, error, Some(under)),
                Some(Lack::Lost(loss)) => self.gap(node, Some(under), GapReason::LoggedLoss(loss)),
                None => {}
            }
        }
        Ok(found.ok())
    }

    /// Says that every rerun ended as [`Unfit::Unlike`].
    pub(super) fn could_not_rerun(&mut self) {
        let limit = "the rules do not account for what the nodes held, so changes were weighed one key at a time";
        self.trails.limits.insert(limit.to_owned());
    }
}

impl<'g, 'w> Rerun<'g, 'w> {
    pub fn without(&mut self, keys: &Keys, undone: Set) -> Result<Tuples, Unfit> {
        match self.is_layered(&keys.1) {
            true => Ok(self.held(keys, Run::Without(undone))?.0),
            false => self.settled(keys, undone),
        }
    }

    /// Until then, what is wanted counts as empty, so that the rest is fetched along with it.
    pub fn has_read_all(&self) -> bool {
        self.graph.wanted.is_empty()
    }

    pub fn is_half_spent(&self) -> bool {
        self.evaluated > MAX_EVALUATED / 2 || self.tuples_read > MAX_READ / 2
    }

    pub fn bit_of(&self, place: Place) -> Option<Set> {
        self.bits.get(&place).copied()
    }

    /// The last changes of the keys through which `asked` reads a change, from the top down to that
    /// change. It stands alone if one of them is in a loop, or has not changed since.
    pub fn way_to(&mut self, asked: &Keys, change: usize) -> Vec<Place> {
        let Change { place, time, ref read_as, .. } = self.changes[change];
        let readers = std::iter::successors(Some(read_as), |it| self.first_reader.get(it));
        let mut readers = readers.skip(1).cloned().collect_vec();
        let is_whole = readers.pop().as_ref() == Some(asked);
        let steps = readers.iter().rev().map(|keys| {
            let courses = self.courses(keys).ok().flatten().into_iter().flat_map(BTreeMap::values);
            let last = courses.filter_map(|it| it.turns.last()).filter(|it| it.time >= time);
            last.exactly_one().ok().map(|turn| (keys.0, turn.position))
        });
        let steps: Option<Vec<_>> = steps.collect();
        steps.filter(|_| is_whole).into_iter().flatten().chain(place).collect()
    }

    pub fn courses(
        &mut self,
        (node, keys): &Keys,
    ) -> Result<Option<&'w BTreeMap<Key, Course>>, Unfit> {
        let query = TrailQuery::Courses(Box::new((keys.clone(), self.period)));
        let Some(TrailFinding::Courses(courses)) = self.finding(*node, query)? else {
            return Ok(None);
        };
        Ok(Some(courses))
    }

    fn new(
        graph: &'g mut Graph<'w>,
        node: NodeId,
        programs: Vec<&'w Program>,
        period: Period,
    ) -> Self {
        let (changes, logs, bits, layered, known, logged, first_reader) = Default::default();
        let (links, loops, evaluated, tuples_read, limits) = Default::default();
        Self {
            names: graph.cluster.latest_program(),
            graph,
            changes,
            node,
            logs,
            programs,
            new_program: None,
            period,
            focus: period,
            bits,
            layered,
            known,
            logged,
            first_reader,
            links,
            loops,
            evaluated,
            tuples_read,
            limits,
        }
    }

    /// Forgets what depends on which messages are followed.
    fn forget_runs(&mut self) {
        self.known.clear();
        self.loops.forget_runs();
    }

    fn held(&mut self, keys: &Keys, run: Run) -> Result<Held, Unfit> {
        let Run::Without(undone) = run else {
            let asked = (keys.clone(), run);
            if !self.logged.contains_key(&asked) {
                let (tuples, _) = self.work_out(keys, run)?;
                self.logged.insert(asked.clone(), tuples.into());
            }
            return Ok((self.logged[&asked].clone(), 0));
        };
        if !self.is_layered(&keys.1) {
            return Ok((self.held_in_loop(keys, undone)?, Set::MAX));
        }
        let mut known = self.known.get(keys).into_iter().flatten();
        let same = |(&set, by): (&Set, &HashMap<Set, Tuples>)| {
            Some((by.get(&(set & undone))?.clone(), set))
        };
        if let Some(held) = known.find_map(same) {
            return Ok(held);
        }
        let (tuples, looked_at) = self.work_out(keys, run)?;
        let known = self.known.entry(keys.clone()).or_default().entry(looked_at).or_default();
        Ok((known.entry(looked_at & undone).or_insert(tuples.into()).clone(), looked_at))
    }

    fn work_out(&mut self, keys: &Keys, run: Run) -> Result<(Vec<Tuple>, Set), Unfit> {
        if self.evaluated == MAX_EVALUATED {
            return Err(Unfit::TooLarge);
        }
        self.evaluated += 1;
        let kind = self.names.table(keys.1.table()).ok_or(Unfit::Unlike)?.kind;
        match run {
            _ if kind == Kind::Derived || keys.1.is_outgoing() => self.derived(keys, run),
            Run::Without(undone) if kind == Kind::Message => self.received(keys, undone),
            Run::Without(undone) => self.given(keys, kind == Kind::Choice, undone),
            Run::First | Run::Last => {
                let courses = self.courses(keys)?.into_iter().flat_map(BTreeMap::values);
                let end =
                    |it: &'w Course| if run == Run::First { it.first.as_ref() } else { it.last() };
                Ok((courses.filter_map(end).cloned().collect(), 0))
            }
        }
    }

    fn read(&mut self, reader: &Keys, keys: Keys, run: Run) -> Result<Held, Unfit> {
        let held = self.held(&keys, run)?;
        if self.is_layered(&reader.1) {
            self.first_reader.entry(keys).or_insert_with(|| reader.clone());
        }
        self.tuples_read += 1 + held.0.len();
        self.graph.spend(reader.0, 1 + held.0.len());
        if self.tuples_read > MAX_READ { Err(Unfit::TooLarge) } else { Ok(held) }
    }

    /// The bit of a change, which is added if it is new.
    fn bit(&mut self, change: Change) -> Result<Set, Unfit> {
        if let Some(bit) = change.place.and_then(|place| self.bit_of(place)) {
            return Ok(bit);
        }
        let bit = Set::checked_shl(1, self.changes.len() as u32).ok_or(Unfit::TooLarge)?;
        self.bits.extend(change.place.map(|place| (place, bit)));
        self.changes.push(change);
        Ok(bit)
    }

    fn given(
        &mut self,
        keys: &Keys,
        is_choice: bool,
        undone: Set,
    ) -> Result<(Vec<Tuple>, Set), Unfit> {
        let (mut tuples, mut looked_at) = (Vec::new(), 0);
        for course in self.courses(keys)?.into_iter().flat_map(BTreeMap::values) {
            let (mut value, mut earlier) = (&course.first, 0);
            for turn in &course.turns {
                let (place, time) = (Some((keys.0, turn.position)), turn.time);
                let (is_undoing, read_as) = (turn.tuple == course.first, keys.clone());
                let bit =
                    self.bit(Change { place, time, is_undoing, is_choice, earlier, read_as })?;
                earlier |= bit;
                if bit & undone == 0 {
                    value = &turn.tuple;
                }
            }
            looked_at |= earlier;
            tuples.extend(value.clone());
        }
        Ok((tuples, looked_at))
    }

    fn derived(&mut self, keys: &Keys, run: Run) -> Result<(Vec<Tuple>, Set), Unfit> {
        let (program, looked_at) = self.rules_for(keys, run)?;
        let mut reader = Reader { rerun: self, of: keys, run, looked_at };
        let candidates = program.evaluate(keys.0, &keys.1, &mut reader)?;
        let best = Derivation::winners(candidates).into_iter().map(|it| it.tuple);
        Ok((best.collect(), reader.looked_at))
    }

    fn finding(
        &mut self,
        node: NodeId,
        query: TrailQuery,
    ) -> Result<Option<&'w TrailFinding>, Unfit> {
        let task = Task::Query(query.into());
        let until = self.period.until;
        let found = match self.graph.end_before_return(node) {
            Some(end) if end < until => Some(Err(Unread::Unsealed)),
            _ => self.graph.find(node, &task),
        };
        let lack = match found {
            None => return Ok(None),
            Some(Ok(Finding::Trail(found))) => {
                self.logs.entry(node).or_default();
                return Ok(Some(found));
            }
            Some(Ok(&Finding::Lost(loss))) => Lack::Lost(loss),
            Some(Ok(_)) => return Err(Unfit::Unlike),
            // Where an asker ran out of time or memory is no fact about the past, so that is a gap.
            Some(Err(Unread::TooLarge)) if self.graph.cut_before(node, &task).is_none() => {
                return Err(Unfit::TooLarge);
            }
            // What a node logs once it is out is no cause. Effects have a gap for it anyway.
            Some(Err(Unread::Unsealed))
                if !self.graph.forward
                    && self.graph.is_out(node)
                    && self.graph.is_excluding(self.node, node, until) =>
            {
                return Err(Unfit::Unlike);
            }
            Some(Err(error)) => Lack::Unread(task, error),
        };
        self.logs.entry(node).or_default().get_or_insert(lack);
        Err(Unfit::Unread)
    }
}

impl Facts for Reader<'_, '_, '_> {
    type Error = Unfit;

    fn matching(&mut self, pattern: &Pattern) -> Result<Vec<(Position, Tuple)>, Unfit> {
        let keys = (self.of.0, pattern.keys_only());
        let (tuples, looked_at) = self.rerun.read(self.of, keys, self.run)?;
        self.looked_at |= looked_at;
        // Positions only break ties between equal tuples.
        Ok((0..).zip(tuples.iter().filter(|tuple| pattern.matches(tuple)).cloned()).collect())
    }

    fn too_costly(&self) -> Option<Unfit> {
        Some(Unfit::TooLarge)
    }
}

pub(super) fn members(set: Set) -> impl Iterator<Item = Set> {
    (0..Set::BITS).map(|index| 1 << index).filter(move |one| set & one != 0)
}
