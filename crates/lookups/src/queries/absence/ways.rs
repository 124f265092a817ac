//! The ways in which a tuple could come about at the end of a window, and what stops each.
//!
//! The rules name what is missing, but not a row that is no longer there to range over, nor the
//! value that would pass a condition or win a selection. The log has those. So the rules are also run
//! on the state with some earlier tuples put back, and then these are what is missing.

use std::collections::{BTreeMap, BTreeSet};

use inquest_log::{Read, Record, Unread};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{
    self as rules, Cause, Derivation, Facts, Kind, Obstacle, Pattern, Tuple, Value,
};
use inquest_sealed::{Claim, Scope, View};
use itertools::Itertools;

use super::history::{History, Row, replaced_by, row_of};
use super::holding::{keys_of, sends_under};
use super::sweep::Instant;
use super::{is_given, roster_at};
use crate::queries::changes::SNAPSHOTS_FOR_ALL;

/// Up to this many records are each tried for all the keys that a question leaves open.
const FEW_TRIED: usize = 64;

/// The tuple appears once all of these are lifted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Way {
    pub hindrances: Vec<LoggedObstacle>,
    /// Or else one with another value does.
    pub is_guess: bool,
    /// The tuple has stood beside its hindrance, or has never stood, so other causes come first.
    pub is_aside: bool,
    /// Its rule has the thing that is asked about, and lacks just one tuple.
    pub is_nearly_met: bool,
    /// If only conditions fail: the keys that might pass with other values from upstream.
    pub tested: Vec<Pattern>,
    /// In a large fleet: the tuple that a condition refuses, if the way is to another value in its place.
    pub refused: Option<Tuple>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum LoggedObstacle {
    /// By an input or a choice.
    Blocked {
        by: Position,
    },
    /// By a tuple that has causes of its own.
    BlockedBy(Pattern),
    Outranked(Box<Contest>),
    /// The rules give it. A correct node sends it at the end of the tick.
    Owed {
        /// The sends of other nodes that it would rest on.
        rests_on: Vec<(NodeId, Pattern)>,
    },
    Missing {
        pattern: Pattern,
        /// It is an input or a choice, and the rule had the thing that it would have passed on.
        is_unmet: bool,
    },
    Condition {
        text: String,
        /// What it held back, unless that was an input.
        on: Option<Tuple>,
        values: Vec<(String, Value)>,
    },
    /// The rule would cite too many records for this condition.
    TooWide(String),
    /// The last match did not follow from what it cites, so no change can bring it back.
    WasFalse(Position),
}

/// A selection that a match lost.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Contest {
    /// The key that the winner holds.
    pub winner: Pattern,
    /// The keys that the loser rests on.
    pub loser: Vec<Pattern>,
    pub decided_by: String,
    /// Since when the key has had a value that wins. What the winner gained later decided nothing.
    pub since: Option<Time>,
    /// Since when it has had any value, as far as that was searched.
    pub held_since: Time,
    /// The node fell back on that value, so it won by no change of its own.
    pub is_fallback: bool,
    pub has_ever_won: bool,
    /// No third candidate beats the loser.
    pub is_close: bool,
}

pub(super) struct Ways<'a, 'i> {
    view: &'a View<'a>,
    scope: &'a Scope,
    pattern: &'a Pattern,
    state: &'i mut Instant<'a>,
    pub history: History<'a>,
    /// The inputs that the rules range over.
    pub ranges: BTreeSet<Pattern>,
    /// See [`LogQuery::Lacking`](crate::LogQuery::Lacking).
    pub stood: Option<Time>,
    /// The change that ended the last match, if that was looked for.
    ending: Option<Position>,
    /// A match stands although the rules no longer give it, so they would not call it owed.
    is_held: bool,
    found: Vec<Way>,
}

/// A change of the state that is only supposed.
#[derive(Clone, Copy)]
enum Supposition<'r> {
    /// These stand, in place of whatever has their keys.
    Restored(&'r [Row]),
    /// Any one of these stands, so a rule can range over them, but does not count them.
    AnyOf(&'r [Row]),
    /// This is gone, with what was derived from it.
    Without(Position),
}

struct Supposed<'a, 'i>(&'i mut Instant<'a>, Supposition<'i>);

impl Way {
    pub fn missing(&self) -> impl Iterator<Item = &Pattern> {
        self.hindrances.iter().filter_map(|it| match it {
            LoggedObstacle::Missing { pattern, .. } => Some(pattern),
            _ => None,
        })
    }

    pub fn missing_mut(&mut self) -> impl Iterator<Item = &mut Pattern> {
        self.hindrances.iter_mut().filter_map(|it| match it {
            LoggedObstacle::Missing { pattern, .. } => Some(pattern),
            _ => None,
        })
    }
}

impl<'a, 'i> Ways<'a, 'i> {
    pub fn new(
        view: &'a View<'a>,
        scope: &'a Scope,
        pattern: &'a Pattern,
        state: &'i mut Instant<'a>,
    ) -> Self {
        let history = History::new(view, scope, state.before);
        Self {
            view,
            scope,
            pattern,
            state,
            history,
            ranges: BTreeSet::new(),
            stood: None,
            ending: None,
            is_held: false,
            found: Vec::new(),
        }
    }

    /// `present` are the ways that the rules have just named for this state.
    pub fn complete(&mut self, mut present: Vec<rules::Way>) -> Read<Vec<Way>> {
        let program = self.state.program;
        // Nothing that is put back makes a group smaller.
        for way in present.extract_if(.., |way| way.is_too_wide()) {
            self.add(&way, Vec::new(), &[])?;
        }
        if present.is_empty() {
            return Ok(std::mem::take(&mut self.found));
        }
        let is_range_of_inputs = |keys: &&Pattern| {
            !keys.is_exact() && program.table(keys.table()).is_some_and(|it| it.kind == Kind::Input)
        };
        self.ranges = self.state.read.iter().filter(is_range_of_inputs).cloned().collect();
        let (mut is_explained, keys) = (false, self.pattern.keys_only());
        let has_values = keys != *self.pattern;
        let is_taken = has_values && keys.is_exact() && !self.state.matching(&keys)?.is_empty();
        if is_taken {
            // A cure is rehearsed against the rivals that are read here.
            program.evaluate(self.view.node(), &keys, self.state)?;
        }
        // A path alone says where to go, and the search for its last match could pass a whole hunt.
        let is_path = self.stood.is_some()
            && program.with_paths_only(self.pattern).as_ref() == Some(self.pattern);
        if !is_path && (is_taken || present.iter().any(|way| way.is_guess || turns_on_values(way)))
        {
            is_explained = self.as_it_was()?;
        }
        // If it would lose even as it was, it is not enough to supply what is missing.
        let mut former =
            self.found.iter().filter(|way| !way.is_guess).flat_map(|it| &it.hindrances);
        let contest = former.find(|it| matches!(it, LoggedObstacle::Outranked(_))).cloned();
        // In a large fleet, the trials find what else would do.
        if !(is_explained && has_values && self.stood.is_some()) {
            self.with_one_change(&present, is_explained && has_values)?;
        }
        let mut gone = Vec::new();
        for inputs in &self.ranges {
            for change in self.history.retractions(inputs, SNAPSHOTS_FOR_ALL)? {
                gone.extend(replaced_by(self.view, &change)?.as_ref().and_then(row_of));
            }
        }
        let is_range_of_gone =
            |it: &Pattern| !it.is_exact() && gone.iter().any(|(_, row)| it.matches(row));
        let emptied =
            present.extract_if(.., |way| way.missing().any(is_range_of_gone)).collect_vec();
        if !gone.is_empty() {
            let restored = self.suppose(Supposition::AnyOf(&gone))?.into_iter();
            present.extend(restored.filter(|way| gone.iter().any(|row| way.on.contains(&row.0))));
        }
        for way in present.iter().filter(|way| !(is_explained && way.is_guess)) {
            let inputs = gone.iter().filter(|row| way.on.contains(&row.0));
            let inputs = inputs.filter_map(|(_, row)| program.pattern_of_key(row.key()));
            let first = self.found.len();
            self.add(way, inputs.collect(), &gone)?;
            if way.missing().next().is_some() {
                self.found[first..].iter_mut().for_each(|it| it.hindrances.extend(contest.clone()));
            }
        }
        // If nothing that was taken back leads anywhere, some other key still might.
        if self.found.is_empty() {
            emptied.iter().try_for_each(|way| self.add(way, Vec::new(), &[]))?;
        }
        if has_values && keys.is_exact() && !is_path {
            self.as_it_was_falsely()?;
        }
        Ok(std::mem::take(&mut self.found).into_iter().unique().collect())
    }

    /// For a send that still stands: what keeps a way from passing its conditions, if one change would
    /// let it. That is the lack of an earlier value, or a tuple that is one too many for a count.
    pub fn behind_condition(&mut self, way: &rules::Way) -> Read<Vec<LoggedObstacle>> {
        self.is_held = true;
        self.with_one_change(std::slice::from_ref(way), false)?;
        Ok(self.found.drain(..).next().unwrap_or_default().hindrances)
    }

    /// Adds a way for each of the last matches that no rule gave.
    fn as_it_was_falsely(&mut self) -> Read<()> {
        for (Record { position, .. }, _) in
            self.history.clone().last_matches(self.pattern, self.stood)?
        {
            if position >= self.view.floor
                && (Claim::DoesNotFollow { position }).holds(self.view)?
            {
                let hindrances = vec![LoggedObstacle::WasFalse(position)];
                self.found.push(Way { hindrances, ..Way::default() });
            }
        }
        Ok(())
    }

    /// Adds the ways in which the last matches came about. Returns whether the rules still have one.
    fn as_it_was(&mut self) -> Read<bool> {
        let last =
            self.pattern.is_exact().then(|| self.history.last_matches(self.pattern, self.stood));
        let (last, mut is_explained) = (last.transpose()?.unwrap_or_default(), false);
        self.ending = last.first().map(|&(_, ending)| ending);
        for (record, _) in last.iter().rev() {
            // A value that only passed leads down a dead path, and then down those of each node on it.
            if is_explained && self.stood.is_some() {
                break;
            }
            let first = self.found.len();
            let has_way = self.restore(record)?;
            self.found[first..].iter_mut().for_each(|way| way.is_guess = is_explained);
            is_explained |= has_way;
        }
        Ok(is_explained)
    }

    fn restore(&mut self, record: &Record) -> Read<bool> {
        let Some(Cause::Rule { support, .. }) = record.entry.event().map(|it| &it.cause) else {
            return Ok(false);
        };
        let mut rows = Vec::new();
        for &position in support.iter().filter(|&&position| position < record.position) {
            rows.extend(row_of(&self.view.cause(position)?));
        }
        let mut ways = self.suppose(Supposition::Restored(&rows))?;
        ways.retain(|way| {
            let is_open = |it: &Obstacle| {
                matches!(
                    it,
                    Obstacle::Owed(_) | Obstacle::Outranked { .. } | Obstacle::Blocked { .. }
                )
            };
            way.obstacles.iter().all(is_open)
                && rows.first().is_none_or(|it| way.on.contains(&it.0))
        });
        for way in &ways {
            let (used, mut lacking) = (BTreeSet::from_iter(&way.on), Vec::new());
            let mut needed = rows.clone();
            for row in rows.iter().filter(|row| used.contains(&row.0)) {
                let Some(exact) = self.state.program.pattern_of(&row.1) else { continue };
                if !self.state.matching(&exact)?.is_empty() {
                    continue;
                }
                let keys = exact.keys_only();
                let others = needed.iter().filter(|it| it.0 != row.0).cloned().collect_vec();
                // An input's new value may do as well as the one that was cited.
                if is_given(self.view, &keys)
                    && !self.state.matching(&keys)?.is_empty()
                    && self.has_same_way(way, &others)?
                {
                    needed = others;
                } else {
                    lacking.push(exact);
                }
            }
            if !lacking.is_empty() {
                self.add(way, lacking, &[])?;
            }
        }
        Ok(!ways.is_empty())
    }

    /// Whether a way's rule gets as far, and gives the same tuple, with only some `rows` put back.
    fn has_same_way(&mut self, way: &rules::Way, rows: &[Row]) -> Read<bool> {
        let is_alike = |pair: (&Obstacle, &Obstacle)| match pair {
            (Obstacle::Owed(one), Obstacle::Owed(other))
            | (
                Obstacle::Outranked { candidate: one, .. },
                Obstacle::Outranked { candidate: other, .. },
            ) => one.tuple == other.tuple,
            (one, other) => one == other,
        };
        Ok(self.suppose(Supposition::Restored(rows))?.iter().any(|other| {
            other.rule == way.rule
                && rows.iter().all(|row| other.on.contains(&row.0) == way.on.contains(&row.0))
                && other.obstacles.len() == way.obstacles.len()
                && other.obstacles.iter().zip(&way.obstacles).all(is_alike)
        }))
    }

    /// Adds a way for each tuple that would pass or win with an earlier value or that of a
    /// runner-up, and for each that is one too many for a count.
    fn with_one_change(&mut self, ways: &[rules::Way], is_explained: bool) -> Read<()> {
        let is_lost = |way: &rules::Way| matches!(way.obstacles[..], [Obstacle::Outranked { .. }]);
        let is_close = |way: &&rules::Way| {
            is_lost(way)
                || (turns_on_values(way) && !is_explained && way.missing().next().is_none())
        };
        let (view, program, end) = (self.view, self.state.program, self.state.before);
        let mut tried = BTreeMap::<_, Vec<_>>::new();
        for way in ways.iter().filter(is_close) {
            way.on.iter().for_each(|&it| tried.entry(it).or_default().push(way));
        }
        for (&position, own) in tried.iter().rev() {
            let Some(key) = keys_of(view, &[position], end)?.pop().filter(|it| self.has_values(it))
            else {
                continue;
            };
            let head = (tried.len() > FEW_TRIED).then(|| self.only_head(own)).flatten();
            let head = head.as_ref().unwrap_or(self.pattern);
            let (mut history, mut seen) = (self.history.clone(), BTreeSet::new());
            let earlier = history.find(&key, |change| {
                let Some(row) = replaced_by(view, change)?.as_ref().and_then(row_of) else {
                    return Ok(None);
                };
                let exact = program.pattern_of(&row.1).filter(|it| seen.insert(it.clone()));
                let is_cure =
                    exact.is_some() && self.is_cured_by(head, Supposition::Restored(&[row]))?;
                Ok(exact.filter(|_| is_cure))
            })?;
            self.history.unsearched = self.history.unsearched.max(history.unsearched);
            let mut others = Vec::from_iter(earlier);
            for rival in program.evaluate(view.node(), &key, self.state)?.into_iter().skip(1) {
                let row = [(end, rival.tuple)];
                if self.is_cured_by(head, Supposition::Restored(&row))? {
                    others.extend(program.pattern_of(&row[0].1));
                    break;
                }
            }
            let missing = others
                .into_iter()
                .map(|pattern| LoggedObstacle::Missing { pattern, is_unmet: true });
            let refused = self.refused_under(&key)?;
            let way = |it| Way { hindrances: vec![it], refused: refused.clone(), ..Way::default() };
            self.found.extend(missing.map(way));
        }
        let since =
            self.ending.map(|ending| view.log.record(ending)).transpose()?.map(|it| it.step);
        let counted = ways.iter().filter(|way| turns_on_values(way)).flat_map(|it| &it.counted);
        for &position in counted.sorted().rev().dedup() {
            if self.is_cured_by(self.pattern, Supposition::Without(position))? {
                let hindrances = Vec::from_iter(self.blocker(position)?);
                let is_aside = since.is_none_or(|since| position < since);
                self.found.push(Way { hindrances, is_aside, ..Way::default() });
            }
        }
        Ok(())
    }

    /// The part of what was asked for that some ways all lead to.
    fn only_head(&self, ways: &[&rules::Way]) -> Option<Pattern> {
        let program = self.state.program;
        let keys = ways.iter().map(|way| match &way.obstacles[..] {
            [Obstacle::Outranked { candidate, .. }] => {
                program.pattern_of_key(candidate.tuple.key())
            }
            _ => way.keys.clone(),
        });
        let keys = program.pattern_values(&{ keys }.all_equal_value().ok()??);
        let values = program.pattern_values(self.pattern).into_iter().zip(keys);
        program
            .pattern(self.pattern.table(), &values.map(|(asked, key)| asked.or(key)).collect_vec())
            .ok()
            .map(|it| if self.pattern.is_outgoing() { it.outgoing() } else { it })
    }

    fn refused_under(&mut self, key: &Pattern) -> Read<Option<Tuple>> {
        let is_any = self.stood.is_some() && self.pattern.keys_only() == *self.pattern;
        let held = (is_any && !is_given(self.view, key)).then(|| self.state.matching(key));
        Ok(held.transpose()?.and_then(|mut rows| Some(rows.pop()?.1)))
    }

    fn has_values(&self, keys: &Pattern) -> bool {
        let table = self.state.program.table(keys.table());
        table.is_some_and(|table| table.columns.iter().any(|column| !column.is_key))
    }

    fn suppose(&mut self, supposition: Supposition) -> Read<Vec<rules::Way>> {
        let program = self.state.program;
        program.ways(self.view.node(), self.pattern, &mut Supposed(self.state, supposition))
    }

    fn is_cured_by(&mut self, pattern: &Pattern, supposition: Supposition) -> Read<bool> {
        let program = self.state.program;
        let supposed = &mut Supposed(self.state, supposition);
        if self.is_held {
            return Ok(!program.evaluate(self.view.node(), pattern, supposed)?.is_empty());
        }
        let is_open = |way: &rules::Way| match &way.obstacles[..] {
            [Obstacle::Owed(owed)] => pattern.matches(&owed.tuple),
            obstacles => obstacles.is_empty(),
        };
        Ok(program.ways(self.view.node(), pattern, supposed)?.iter().any(is_open))
    }

    /// Adds a way that the rules would have if the tuples that it is `lacking` stood.
    fn add(&mut self, way: &rules::Way, lacking: Vec<Pattern>, gone: &[Row]) -> Read<()> {
        let missing = |pattern: &Pattern, is_unmet| LoggedObstacle::Missing {
            pattern: pattern.clone(),
            is_unmet,
        };
        let mut hindrances = lacking.iter().map(|it| missing(it, true)).collect_vec();
        let mut alternatives = None;
        for obstacle in &way.obstacles {
            hindrances.extend(match obstacle {
                Obstacle::Missing(pattern) => Some(missing(pattern, false)),
                Obstacle::Unmet(pattern) => Some(missing(pattern, true)),
                Obstacle::TooFew(counted) => {
                    alternatives = Some(self.more_of(counted, gone)?);
                    None
                }
                Obstacle::Blocked { by, .. } => self.blocker(*by)?,
                Obstacle::Condition { text, on, values, .. } => {
                    let (text, values) = (text.clone(), values.clone());
                    Some(LoggedObstacle::Condition { text, on: self.subject_among(on)?, values })
                }
                Obstacle::TooWide { text, .. } => Some(LoggedObstacle::TooWide(text.clone())),
                Obstacle::Outranked { candidate, winner } => self
                    .contest(candidate, winner, &lacking)?
                    .map(|it| LoggedObstacle::Outranked(Box::new(it))),
                Obstacle::Owed(_) if !lacking.is_empty() => None,
                Obstacle::Owed(owed) => {
                    let rests_on = sends_under(self.view, &owed.support, self.state.before)?;
                    Some(LoggedObstacle::Owed { rests_on })
                }
            });
        }
        let mut tested = Vec::new();
        if self.pattern.keys_only() == *self.pattern
            && !hindrances.is_empty()
            && hindrances.iter().all(|it| matches!(it, LoggedObstacle::Condition { .. }))
        {
            tested = keys_of(self.view, &way.on, self.state.before)?;
            tested.retain(|keys| !is_given(self.view, keys) && self.has_values(keys));
        }
        let refused = match &tested[..] {
            [key] => self.refused_under(key)?,
            _ => None,
        };
        let about = || self.state.program.about_subject(self.view.node(), self.pattern, way);
        let is_nearly_met = lacking.is_empty()
            && match &way.obstacles[..] {
                [Obstacle::Unmet(_)] => true,
                [Obstacle::Missing(missing)] => about().any(|it| it.table() != missing.table()),
                _ => false,
            };
        let with = |more: Option<&Pattern>| Way {
            hindrances: hindrances
                .iter()
                .cloned()
                .chain(more.map(|it| missing(it, true)))
                .collect(),
            is_guess: way.is_guess,
            is_aside: false,
            is_nearly_met,
            tested: tested.clone(),
            refused: refused.clone(),
        };
        match alternatives {
            Some(more) => self.found.extend(more.iter().map(Some).map(with)),
            None => self.found.push(with(None)),
        }
        Ok(())
    }

    /// The tuples that would raise a count of inputs or messages.
    fn more_of(&mut self, counted: &Pattern, gone: &[Row]) -> Read<Vec<Pattern>> {
        if !counted.is_message() {
            let gone = gone.iter().filter(|(_, row)| counted.matches(row));
            return Ok(gone.filter_map(|(_, row)| self.state.program.pattern_of(row)).collect());
        }
        let heard = self.state.matching(counted)?.into_iter().map(|(_, row)| row.peer());
        let heard: BTreeSet<_> = heard.chain([self.view.node()]).collect();
        let peers = roster_at(self.view, self.scope.to)?.active();
        let silent = peers.filter(|it| !heard.contains(it) && counted.peer().is_none());
        Ok(silent.map(|peer| counted.with_peer(peer)).collect())
    }

    fn blocker(&self, by: Position) -> Read<Option<LoggedObstacle>> {
        Ok(keys_of(self.view, &[by], self.state.before)?.pop().map(|key| {
            if is_given(self.view, &key) {
                LoggedObstacle::Blocked { by }
            } else {
                LoggedObstacle::BlockedBy(key)
            }
        }))
    }

    fn contest(
        &mut self,
        candidate: &Derivation,
        winner: &Derivation,
        lacking: &[Pattern],
    ) -> Read<Option<Contest>> {
        let (view, program) = (self.view, self.state.program);
        let Some(key) = program.pattern_of_key(winner.tuple.key()) else { return Ok(None) };
        let overtaking = self.history.find(&key, |change| {
            let before = replaced_by(view, change)?.as_ref().and_then(derivation_of);
            if before.as_ref().is_some_and(|before| {
                !self.pattern.matches(&before.tuple) && program.outranks(before, candidate)
            }) {
                return Ok(None);
            }
            let record = view.cause(change.position)?;
            let values = before.zip(derivation_of(&record));
            Ok(Some((record.time, values.is_some_and(|(old, new)| program.outranks(&old, &new)))))
        })?;
        let mut history = self.history.clone();
        let came = history.find(&key, |change| match replaced_by(view, change)? {
            Some(_) => Ok(None),
            None => Ok(Some(view.cause(change.position)?.time)),
        })?;
        let candidates = program.evaluate(view.node(), &key, self.state)?;
        // Whatever has the key of a tuple that is only supposed does not hold the loser up.
        let mut loser = keys_of(view, &candidate.support, self.state.before)?;
        loser.retain(|keys| lacking.iter().all(|it| it.keys_only() != *keys));
        Ok(Some(Contest {
            is_close: candidates.iter().filter(|it| program.outranks(it, candidate)).count() <= 1,
            winner: key,
            loser,
            decided_by: program.decided_by(winner, candidate),
            since: overtaking.map(|(time, _)| time),
            held_since: came.or(history.unsearched).unwrap_or(self.scope.cutoff()),
            is_fallback: overtaking.is_some_and(|(_, is_fallback)| is_fallback),
            has_ever_won: self.ending.is_some(),
        }))
    }

    /// The first of `records` that is derived or received: the thing that a rule was to pass on.
    fn subject_among(&self, records: &[Position]) -> Read<Option<Tuple>> {
        for &position in records {
            if let Some(event) = self.view.cause(position)?.entry.event()
                && matches!(event.cause, Cause::Rule { .. } | Cause::Receive { .. })
            {
                return Ok(Some(event.tuple.clone()));
            }
        }
        Ok(None)
    }
}

/// Whether other values of the tuples that it has could lift one of its obstacles.
fn turns_on_values(way: &rules::Way) -> bool {
    way.obstacles
        .iter()
        .any(|it| matches!(it, Obstacle::Condition { .. } | Obstacle::Outranked { .. }))
}

pub(super) fn derivation_of(record: &Record) -> Option<Derivation> {
    let event = record.entry.event().filter(|event| event.present)?;
    let Cause::Rule { rule, support, .. } = &event.cause else { return None };
    Some(Derivation { tuple: event.tuple.clone(), rule: *rule, support: support.clone() })
}

impl Supposed<'_, '_> {
    fn with(&mut self, pattern: &Pattern, restored: &[Row]) -> Read<Vec<Row>> {
        let restored = restored.iter().filter(|(_, row)| pattern.matches_key(row.key())).cloned();
        let mut rows: Vec<_> = restored.chain(self.0.matching(pattern)?).collect();
        rows.sort_by(|(_, one), (_, other)| one.key().cmp(other.key()));
        rows.dedup_by(|(_, one), (_, other)| one.key() == other.key());
        Ok(rows)
    }
}

impl Facts for Supposed<'_, '_> {
    type Error = Unread;

    fn matching(&mut self, pattern: &Pattern) -> Read<Vec<Row>> {
        match self.1 {
            Supposition::Restored(rows) => self.with(pattern, rows),
            Supposition::AnyOf(_) => self.0.matching(pattern),
            Supposition::Without(position) => {
                let mut kept = Vec::new();
                for row in self.0.matching(pattern)? {
                    let derivation = derivation_of(&self.0.view.cause(row.0)?);
                    let goes_too = derivation.is_some_and(|it| it.support.contains(&position));
                    kept.extend((row.0 != position && !goes_too).then_some(row));
                }
                Ok(kept)
            }
        }
    }

    fn joining(&mut self, pattern: &Pattern) -> Read<Vec<Row>> {
        match self.1 {
            Supposition::AnyOf(rows) if !pattern.is_exact() => self.with(pattern, rows),
            _ => self.matching(pattern),
        }
    }

    fn too_costly(&self) -> Option<Unread> {
        self.0.too_costly()
    }
}
