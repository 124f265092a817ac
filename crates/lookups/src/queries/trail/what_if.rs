//! What one key's rules would give if some of the tuples that they read were different.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use inquest_log::{Key, Read, Record, Unread};
use inquest_roster::Position;
use inquest_rules::{Derivation, Facts, Pattern, Program, Tuple, Way};
use inquest_sealed::View;
use itertools::Itertools;

/// How often groups of like changes are halved to single out those that matter. After that, a
/// group that matters counts as a whole.
const MAX_SPLITS: usize = 64;

/// A key's record and tuple, if it has one.
pub(super) type Held = Option<(Position, Tuple)>;
type Rows = Vec<(Position, Tuple)>;

/// A key that the rules read, with another value than it has.
#[derive(Clone)]
pub(super) struct Swap {
    pub key: Key,
    pub actual: Held,
    pub other: Held,
}

/// The state before a position, as far as one key's rules read it.
pub(super) struct WhatIf<'a> {
    view: &'a View<'a>,
    program: &'a Program,
    keys: Pattern,
    before: Position,
    read: BTreeMap<Pattern, Rows>,
}

struct Swapped<'a, 'w> {
    state: &'w mut WhatIf<'a>,
    others: HashMap<&'w [u8], &'w Held>,
}

impl<'a> WhatIf<'a> {
    pub fn new(view: &'a View, program: &'a Program, keys: Pattern, before: Position) -> Self {
        Self { view, program, keys, before, read: BTreeMap::new() }
    }

    /// What the node would hold.
    pub fn winner<'s>(
        &mut self,
        swaps: impl IntoIterator<Item = &'s Swap>,
    ) -> Read<Option<Derivation>> {
        let (program, me, keys) = (self.program, self.view.node(), self.keys.clone());
        let candidates = program.evaluate(me, &keys, &mut self.swapped(swaps))?;
        Ok(candidates.into_iter().next())
    }

    /// For a choice, whether the application could make it.
    pub fn is_allowed<'s>(&mut self, swaps: impl IntoIterator<Item = &'s Swap>) -> Read<bool> {
        let (program, me, choice) = (self.program, self.view.node(), self.keys.clone());
        Ok(program.obstacles(me, &choice, &mut self.swapped(swaps))?.is_empty())
    }

    /// What would keep a match away.
    pub fn ways<'s>(&mut self, swaps: impl IntoIterator<Item = &'s Swap>) -> Read<Vec<Way>> {
        let (program, me, keys) = (self.program, self.view.node(), self.keys.clone());
        program.ways(me, &keys, &mut self.swapped(swaps))
    }

    /// Of two swaps of one key, the later counts.
    fn swapped<'w, 's: 'w>(
        &'w mut self,
        swaps: impl IntoIterator<Item = &'s Swap>,
    ) -> Swapped<'a, 'w> {
        let others = swaps.into_iter().map(|swap| (&swap.key[..], &swap.other)).collect();
        Swapped { state: self, others }
    }

    /// What the rules have looked up so far.
    pub fn patterns(&self) -> Vec<Pattern> {
        self.read.keys().cloned().collect()
    }

    pub fn rows(&mut self, pattern: &Pattern) -> Read<&Rows> {
        if !self.read.contains_key(pattern) {
            let rows = self.view.facts(self.before).matching(pattern)?;
            self.read.insert(pattern.clone(), rows);
        }
        Ok(&self.read[pattern])
    }

    /// The keys that either state's rules have read, and that have other tuples in `later`.
    pub fn changes_to(&mut self, later: &mut Self) -> Read<Vec<Swap>> {
        let mut both = BTreeMap::<Key, [Held; 2]>::new();
        for pattern in self.patterns().into_iter().chain(later.patterns()).unique() {
            for (side, rows) in [self.rows(&pattern)?, later.rows(&pattern)?].iter().enumerate() {
                for row in rows.iter() {
                    both.entry(row.1.key().into()).or_default()[side] = Some(row.clone());
                }
            }
        }
        let swaps = both.into_iter().map(|(key, [actual, other])| Swap { key, actual, other });
        Ok(swaps.filter(Swap::is_real).collect())
    }

    /// The swaps that bear on whether the node holds what is `wanted`, or else nothing: those that
    /// end it by themselves, and those without which the rest would not. Where it takes several,
    /// and any few would do, as for a count, that is all of them.
    pub fn that_matter(
        &mut self,
        wanted: Option<&Pattern>,
        swaps: &[Swap],
        cited: &HashSet<Position>,
    ) -> Read<Vec<Swap>> {
        let kind = |&index: &usize| {
            let Swap { key, actual, other } = &swaps[index];
            let is_cited = actual.as_ref().is_some_and(|(position, _)| cited.contains(position));
            (key.first().copied(), is_cited, actual.is_some(), other.is_some())
        };
        let sorted = (0..swaps.len()).sorted_by_key(kind).collect_vec();
        let is_ended = !self.holds(wanted, swaps)?;
        let mut matters = |group: &[usize]| {
            let members: HashSet<_> = group.iter().collect();
            let rest = swaps.iter().enumerate().filter(|(index, _)| !members.contains(index));
            Ok(!self.holds(wanted, group.iter().map(|&index| &swaps[index]))?
                || is_ended && self.holds(wanted, rest.map(|(_, swap)| swap))?)
        };
        let mut among = |groups: Vec<_>| -> Read<Vec<_>> {
            let judged = groups.into_iter().map(|group| Ok(matters(group)?.then_some(group)));
            judged.flatten_ok().collect()
        };
        let mut open = among(sorted.chunk_by(|a, b| kind(a) == kind(b)).collect())?;
        let (mut found, mut splits) = (Vec::new(), 0);
        if open.is_empty() && is_ended {
            open.push(&sorted);
        }
        while let Some(group) = open.pop() {
            let mut halves = Vec::new();
            if group.len() > 1 && splits < MAX_SPLITS {
                splits += 1;
                halves = among(<[_; 2]>::from(group.split_at(group.len() / 2)).into())?;
            }
            found.extend(group.iter().filter(|_| halves.is_empty()));
            open.extend(halves);
        }
        Ok(found.into_iter().sorted().map(|index: usize| swaps[index].clone()).collect())
    }

    fn holds<'s>(
        &mut self,
        wanted: Option<&Pattern>,
        swaps: impl IntoIterator<Item = &'s Swap>,
    ) -> Read<bool> {
        Ok(is_wanted(wanted, self.winner(swaps)?.as_ref().map(|winner| &winner.tuple)))
    }
}

impl Swap {
    pub fn is_real(&self) -> bool {
        tuple_of(&self.actual) != tuple_of(&self.other)
    }
}

impl Facts for Swapped<'_, '_> {
    type Error = Unread;

    fn solves_sums(&self) -> bool {
        true
    }

    fn matching(&mut self, pattern: &Pattern) -> Read<Rows> {
        let others = &self.others;
        let kept = self.state.rows(pattern)?.iter().filter(|row| !others.contains_key(row.1.key()));
        let swapped = match pattern.exact_key() {
            Some(key) => Vec::from_iter(others.get(key)),
            None => others.values().collect(),
        };
        let swapped = swapped.into_iter().copied().flatten().filter(|row| pattern.matches(&row.1));
        Ok(kept.chain(swapped).cloned().sorted_by(|a, b| a.1.key().cmp(b.1.key())).collect())
    }

    fn too_costly(&self) -> Option<Unread> {
        Some(Unread::TooLarge)
    }
}

/// The changes between two positions that bear on whether a key has what is `wanted`, and the
/// support that it had. None if it had something else to begin with.
pub(super) fn changed(
    view: &View,
    program: &Program,
    keys: &Pattern,
    wanted: Option<&Pattern>,
    from: Position,
    end: Position,
) -> Read<Option<(Vec<Swap>, HashSet<Position>)>> {
    let [mut old, mut new] = [from, end].map(|at| WhatIf::new(view, program, keys.clone(), at));
    let winner = old.winner([])?;
    if !is_wanted(wanted, winner.as_ref().map(|winner| &winner.tuple)) {
        return Ok(None);
    }
    new.winner([])?;
    let cited = winner.into_iter().flat_map(|winner| winner.support).collect();
    let swaps = old.changes_to(&mut new)?;
    Ok(Some((old.that_matter(wanted, &swaps, &cited)?, cited)))
}

/// Whether the rules would have given a tuple before a position, had a later change come first.
pub(in crate::queries) fn would_survive(
    view: &View,
    tuple: &Tuple,
    before: Position,
    change: &Record,
) -> Read<bool> {
    let program = view.program_at(before)?;
    let keys = program.pattern_of_key(tuple.key());
    let Some((keys, event)) = keys.zip(change.entry.event()) else { return Ok(false) };
    let swap = Swap { key: event.tuple.key().into(), actual: None, other: held_in(change) };
    let winner = WhatIf::new(view, program, keys, before).winner([&swap])?;
    Ok(winner.is_some_and(|it| it.tuple == *tuple))
}

/// The same, had all of that change's step up to it come first.
pub(in crate::queries) fn would_survive_step(
    view: &View,
    tuple: &Tuple,
    before: Position,
    end: &Record,
) -> Read<bool> {
    let program = view.program_at(before)?;
    let Some(keys) = program.pattern_of_key(tuple.key()) else { return Ok(false) };
    let [mut earlier, mut old, mut new] =
        [before, end.step, end.position + 1].map(|at| WhatIf::new(view, program, keys.clone(), at));
    old.winner([]).and(new.winner([]))?;
    Ok(earlier.winner(&old.changes_to(&mut new)?)?.is_some_and(|it| it.tuple == *tuple))
}

/// Whether the rules would have allowed a choice, had an `old` record still stood.
pub(in crate::queries) fn would_allow(view: &View, choice: &Record, old: &Record) -> Read<bool> {
    let program = view.program_at(choice.position)?;
    let made = tuple_in(choice).and_then(|it| program.pattern_of(it));
    let Some((made, tuple)) = made.zip(tuple_in(old)) else { return Ok(true) };
    let swap = Swap { key: tuple.key().into(), actual: None, other: held_in(old) };
    WhatIf::new(view, program, made, choice.position).is_allowed([&swap])
}

/// Whether the rules would have made a change, had another key still had its `old` record.
pub(in crate::queries) fn would_come(
    view: &View,
    change: &Record,
    key: &[u8],
    old: Option<&Record>,
) -> Read<bool> {
    let program = view.program_at(change.position)?;
    let keys = change.entry.event().and_then(|it| program.pattern_of_key(it.tuple.key()));
    let Some(keys) = keys else { return Ok(true) };
    let swap = Swap { key: key.into(), actual: None, other: old.and_then(held_in) };
    let winner = WhatIf::new(view, program, keys, change.position).winner([&swap])?;
    Ok(winner.as_ref().map(|it| &it.tuple) == tuple_in(change))
}

pub(super) fn held(view: &View, key: &[u8], before: Position) -> Read<Held> {
    Ok(view.standing(key, before)?.as_ref().and_then(held_in))
}

pub(super) fn held_in(record: &Record) -> Held {
    tuple_in(record).map(|tuple| (record.position, tuple.clone()))
}

pub(super) fn tuple_in(record: &Record) -> Option<&Tuple> {
    record.entry.event().filter(|event| event.present).map(|event| &event.tuple)
}

pub(super) fn tuple_of(held: &Held) -> Option<&Tuple> {
    held.as_ref().map(|(_, tuple)| tuple)
}

/// Without a pattern, no value is wanted.
pub(super) fn is_wanted(wanted: Option<&Pattern>, tuple: Option<&Tuple>) -> bool {
    wanted.zip(tuple).map_or(wanted.is_none() && tuple.is_none(), |(it, tuple)| it.matches(tuple))
}
