//! What a story did, and what would have come of any part of it.
//!
//! A *moment* is a number of changes that have been made, so change `n` lies between the moments `n`
//! and `n + 1`. A *round* is the changes between two moments at which the fleet had settled. An
//! *episode* is a run of changes with less than a burst's quiet time between them.

use std::ops::Range;

use inquest_roster::Time;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::case::Case;
use crate::facts::{Edit, Given, Key, Pattern, edited, show};
use crate::model::{Fleet, Model};
use crate::reach::Reach;
use crate::syntax::{Kind, Row};
use crate::universe::Universe;

pub const QUIET_MS: u64 = 5_000;
/// With more combinations of changes than this, so many are drawn.
const MAX_COMBINATIONS: usize = 2_048;

pub type Span = Range<usize>;

pub struct Past {
    pub model: Model,
    pub universe: Universe,
    pub changes: Vec<Change>,
    /// By moment.
    pub given: Vec<Given>,
    /// Each node that stood still, and when it woke.
    pub pauses: Vec<(usize, Time)>,
    rests: Vec<usize>,
}

pub struct Change {
    /// As answers give it.
    pub id: String,
    pub time: Time,
    pub key: Key,
    pub before: Option<Row>,
    pub after: Option<Row>,
}

impl Change {
    pub fn done(&self) -> Edit {
        (self.key.clone(), self.after.clone())
    }

    pub fn undone(&self) -> Edit {
        (self.key.clone(), self.before.clone())
    }
}

impl Past {
    pub fn new(case: &Case) -> Self {
        Self {
            model: Model::new(case.program.clone(), case.nodes),
            universe: Universe::of(case),
            changes: Vec::new(),
            given: vec![Given::new()],
            pauses: Vec::new(),
            rests: vec![0],
        }
    }

    pub fn add(&mut self, id: String, time: Time, edit: &Edit) {
        let (key, after) = edit.clone();
        self.changes.push(Change { id, time, before: self.now().get(&key).cloned(), key, after });
        self.given.push(edited(self.now(), [edit]));
    }

    /// Notes that the fleet has settled.
    pub fn rest(&mut self) {
        self.rests.push(self.end());
        self.rests.dedup();
    }

    pub fn end(&self) -> usize {
        self.changes.len()
    }

    pub fn now(&self) -> &Given {
        &self.given[self.given.len() - 1]
    }

    pub fn at(&self, moment: usize) -> Fleet {
        self.model.settle(&self.given[moment])
    }

    pub fn with<'a>(&self, moment: usize, edits: impl IntoIterator<Item = &'a Edit>) -> Fleet {
        self.model.settle(&edited(&self.given[moment], edits))
    }

    /// Sets a key to what it was at a moment.
    pub fn as_at(&self, moment: usize, key: &Key) -> Edit {
        (key.clone(), self.given[moment].get(key).cloned())
    }

    pub fn since(&self, time: Time) -> Span {
        self.changes.partition_point(|change| change.time < time)..self.end()
    }

    /// The last change at or before a time.
    pub fn last_by(&self, time: Time) -> Option<usize> {
        self.changes.iter().rposition(|change| change.time <= time)
    }

    pub fn last_of(&self, key: &Key) -> Option<usize> {
        self.changes.iter().rposition(|change| change.key == *key)
    }

    pub fn keys(&self, span: &Span) -> impl Iterator<Item = &Key> {
        self.changes[span.clone()].iter().map(|change| &change.key).unique()
    }

    pub fn differs(&self, span: &Span, key: &Key) -> bool {
        self.given[span.start].get(key) != self.given[span.end].get(key)
    }

    /// The moments at which the fleet had settled, both ends included.
    pub fn rests(&self, span: &Span) -> Vec<usize> {
        self.rests.iter().copied().filter(|it| (span.start..=span.end).contains(it)).collect()
    }

    pub fn rounds(&self, span: &Span) -> Vec<Span> {
        self.rests(span).into_iter().tuple_windows().map(|(start, end)| start..end).collect()
    }

    pub fn round(&self, change: usize) -> Span {
        let next = self.rests.partition_point(|&rest| rest <= change);
        self.rests[next - 1]..self.rests[next]
    }

    pub fn episode(&self, change: usize) -> Span {
        let is_quiet =
            |&at: &usize| self.changes[at].time.ms_since(self.changes[at - 1].time) > QUIET_MS;
        let start = (1..=change).rev().find(is_quiet).unwrap_or(0);
        start..(change + 1..self.end()).find(is_quiet).unwrap_or(self.end())
    }

    /// The last round of a span across which something differs.
    pub fn last_turn<T: PartialEq>(&self, span: &Span, see: impl Fn(&Fleet) -> T) -> Option<Span> {
        self.rounds(span).into_iter().rfind(|it| see(&self.at(it.start)) != see(&self.at(it.end)))
    }

    pub fn is_choice(&self, key: &Key) -> bool {
        self.model.program.table(&key.table).kind == Kind::Choice
    }

    pub fn allows(&self, fleet: &Fleet, (key, row): &Edit) -> bool {
        let chosen = row.as_ref().filter(|_| self.is_choice(key));
        chosen.is_none_or(|row| self.model.allows(fleet, key.node, &key.table, row))
    }

    /// False unless the pattern is of choices.
    pub fn allows_a_match(&self, fleet: &Fleet, pattern: &Pattern) -> bool {
        self.model.program.table(&pattern.table).kind == Kind::Choice
            && (self.model.allows_a_match(fleet, pattern)
                || self.universe.matching(pattern).iter().any(|it| self.allows(fleet, it)))
    }

    /// Whether it is proven that no inputs of the universe would give a match, or allow one.
    pub fn rules_out(&self, pattern: &Pattern) -> bool {
        let most = self.model.upper_bound(&self.universe.within(&self.reach([pattern.clone()])).0);
        match self.model.program.table(&pattern.table).kind {
            Kind::Choice => !self.allows_a_match(&most, pattern),
            _ => most.select(pattern).is_empty(),
        }
    }

    /// Whether a change makes a difference to a pattern's matches, with each other key of a span at
    /// any of the values that it had there.
    pub fn bears_on(&self, at: usize, span: &Span, pattern: &Pattern) -> bool {
        self.can_alter(at, span, &self.reach([pattern.clone()]), |fleet| fleet.select(pattern))
    }

    /// The same for anything that rests only on the keys within reach.
    pub fn can_alter<T: PartialEq>(
        &self,
        at: usize,
        span: &Span,
        reach: &Reach,
        see: impl Fn(&Fleet) -> T,
    ) -> bool {
        let (change, given) = (&self.changes[at], reach.part_of(&self.given[span.end]));
        let others = self.keys(span).filter(|&key| *key != change.key && reach.has(key));
        let as_then = others.map(|key| (self.as_at(at, key), self.values(span, key)));
        let (as_then, values): (Vec<_>, Vec<_>) = as_then.unzip();
        let earlier = self.values(&(span.start..at), &change.key);
        reach.has(&change.key)
            && [as_then].into_iter().chain(combinations(values)).any(|others| {
                let seen =
                    |own| see(&self.model.settle(&edited(&given, others.iter().chain([&own]))));
                let with = seen(change.done());
                earlier.iter().any(|own| seen(own.clone()) != with)
            })
    }

    /// The states that a key had in a span.
    pub fn values(&self, span: &Span, key: &Key) -> Vec<Edit> {
        (span.start..=span.end).map(|moment| self.as_at(moment, key)).unique().collect()
    }

    pub fn reach(&self, patterns: impl IntoIterator<Item = Pattern>) -> Reach {
        Reach::of(&self.model.program, patterns)
    }

    pub fn show(&self, change: usize) -> String {
        format!("{} ({})", show(&self.changes[change].done()), self.changes[change].id)
    }
}

/// Every way to take one edit of each list, or a sample if there are too many.
pub fn combinations(lists: Vec<Vec<Edit>>) -> Box<dyn Iterator<Item = Vec<Edit>>> {
    if lists.iter().fold(1, |count, list| list.len().saturating_mul(count)) <= MAX_COMBINATIONS {
        return Box::new(lists.into_iter().multi_cartesian_product());
    }
    let mut random = StdRng::seed_from_u64(0);
    Box::new((0..MAX_COMBINATIONS).map(move |round| {
        // Most of what matters is near one end or the other.
        let (chance, is_last) = ((round / 2 % 8) as f64 / 7.0, round % 2 == 0);
        let pick = |list: &Vec<Edit>| match (random.random_bool(chance), is_last) {
            (true, _) => list.choose(&mut random).cloned(),
            (false, true) => list.last().cloned(),
            (false, false) => list.first().cloned(),
        };
        lists.iter().filter_map(pick).collect()
    }))
}
