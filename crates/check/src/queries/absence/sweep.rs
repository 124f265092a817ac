//! The obstacles to a pattern throughout a window.
//!
//! The rules name the obstacles at one instant. Those can only change when something that the
//! rules read changes, so the window is covered by visiting just those instants.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use foldhash::HashSet;
use inquest_log::{Read, Record, Unread};
use inquest_roster::{Position, Time};
use inquest_rules::{Cause, Facts, Kind, Obstacle, Pattern, Program, Support, Tuple};

use super::{Absence, Hindrance, alike, is_given};
use crate::queries::changes::{SNAPSHOTS_FOR_ALL, is_quiet, recent_versions};
use crate::queries::effects::all_versions;
use crate::view::tuples_matching;
use crate::{Scope, View};

/// After this many lookups and records, the rest of a window is explained by its end alone.
const MAX_COST: usize = 4096;
/// The most lookups and records at one instant.
const MAX_READS: usize = 1 << 22;
/// How many of the latest changes to an input table are searched for retractions.
const MAX_RETRACTIONS: usize = 64;

pub(super) struct Sweep<'a> {
    view: &'a View<'a>,
    scope: &'a Scope,
    pattern: &'a Pattern,
    kind: Kind,
    held: Vec<Record>,
    ever_absent: bool,
    needs_replay: bool,
    /// The patterns whose changes are in `changes`.
    watched: HashSet<Pattern>,
    changes: BTreeSet<Position>,
    hindrances: BTreeSet<Hindrance>,
    /// What was missing, and whether it was ever all that a rule lacked.
    missing: BTreeMap<Pattern, bool>,
    /// Those that were missing at the latest instant.
    lately_missing: HashSet<Pattern>,
    /// The latest instance of each failed condition.
    conditions: BTreeMap<String, Option<Tuple>>,
    /// The latest record that was the only obstacle.
    blocker: Option<Position>,
    unsearched: Option<Time>,
}

/// A node's state before one position, and what has been read of it.
pub(super) struct Instant<'a> {
    view: &'a View<'a>,
    pub program: &'a Program,
    before: Position,
    read: Vec<Pattern>,
    cost: usize,
    /// Whether any record that was read is more than the node's own word.
    has_derived: bool,
}

impl<'a> Sweep<'a> {
    pub fn new(
        view: &'a View<'a>,
        scope: &'a Scope,
        pattern: &'a Pattern,
        held: Vec<Record>,
    ) -> Self {
        let table = view.cluster.latest_program().table(pattern.table());
        Self {
            view,
            scope,
            pattern,
            kind: table.map_or(Kind::Input, |table| table.kind),
            needs_replay: !held.is_empty() && !is_given(view, pattern),
            held,
            ever_absent: false,
            watched: HashSet::default(),
            changes: BTreeSet::new(),
            hindrances: BTreeSet::new(),
            missing: BTreeMap::new(),
            lately_missing: HashSet::default(),
            conditions: BTreeMap::new(),
            blocker: None,
            unsearched: None,
        }
    }

    /// Visits each instant of a window.
    pub fn across(mut self, window: Range<Position>) -> Read<Absence> {
        if self.held.is_empty() && !self.has_rules() {
            self.ever_absent = true;
            return self.finish(window.end);
        }
        let (mut at, mut cost) = (window.start, 0);
        // New rules can give a tuple although nothing that they read has changed.
        let rules = |before| Instant::new(self.view, self.scope, before).map(|it| it.program);
        self.needs_replay |=
            self.has_rules() && !std::ptr::eq(rules(window.start)?, rules(window.end)?);
        loop {
            let mut instant = Instant::new(self.view, self.scope, at)?;
            let is_absent = instant.matching(self.pattern)?.is_empty();
            if is_absent {
                self.visit(&mut instant)?;
            }
            cost += instant.cost;
            for pattern in instant.read {
                if self.watched.insert(pattern.clone()) {
                    let later = all_versions(self.view, &pattern, at..window.end)?;
                    self.changes.extend(later.iter().map(|version| version.position));
                }
            }
            at = match self.changes.range(at..).next() {
                Some(&change) if cost <= MAX_COST => self.view.step_end(change)?.min(window.end),
                Some(_) => window.end,
                None => {
                    self.forget_what_came(window.end, is_absent)?;
                    return self.finish(window.end);
                }
            };
            self.needs_replay |= cost > MAX_COST;
        }
    }

    /// Visits only the end of `blocks`, in which no key matched. None if something that the rules
    /// read changed in them.
    pub fn if_quiet(mut self, blocks: Range<Position>) -> Read<Option<Absence>> {
        self.ever_absent = true;
        if self.has_rules() {
            let mut instant = Instant::new(self.view, self.scope, blocks.end)?;
            self.visit(&mut instant)?;
            for pattern in instant.read.iter().filter(|&read| read != self.pattern) {
                if !is_quiet(self.view, pattern, blocks.clone())? {
                    return Ok(None);
                }
            }
        }
        self.finish(blocks.end).map(Some)
    }

    fn finish(mut self, end: Position) -> Read<Absence> {
        let alike = alike::leave_out(self.view, self.scope, end, &mut self.missing)?;
        let missing = self.missing.into_iter();
        let missing = missing.map(|(pattern, is_unmet)| Hindrance::Missing { pattern, is_unmet });
        let conditions = self.conditions.into_iter();
        self.hindrances.extend(missing);
        self.hindrances.extend(conditions.map(|(text, on)| Hindrance::Condition { text, on }));
        let is_given = is_given(self.view, self.pattern);
        let has_value = self.pattern.is_exact() && self.pattern.keys_only() != *self.pattern;
        let rival = match is_given && has_value && self.held.is_empty() {
            true => self.view.indexed(self.pattern, end)?.pop().map(|rival| rival.position),
            false => None,
        };
        Ok(Absence {
            pattern: self.pattern.clone(),
            held: self.held,
            ever_absent: self.ever_absent,
            is_given,
            rival,
            senders: Vec::new(),
            is_unacknowledged: false,
            hindrances: self.hindrances.into_iter().collect(),
            alike,
            unsearched: self.unsearched,
            needs_replay: self.needs_replay || alike > 0,
        })
    }

    fn has_rules(&self) -> bool {
        self.kind != Kind::Input && (self.kind != Kind::Message || self.pattern.is_outgoing())
    }

    /// Notes the obstacles at an instant at which nothing matched.
    fn visit(&mut self, instant: &mut Instant) -> Read<()> {
        self.ever_absent = true;
        if !self.has_rules() {
            return Ok(());
        }
        let (program, at) = (instant.program, instant.before);
        let obstacles = program.furthest_obstacles(self.view.node(), self.pattern, instant)?;
        let is_moot = self.follow_blocker(instant, &obstacles)?;
        self.lately_missing.clear();
        for obstacle in obstacles {
            let is_unmet = matches!(obstacle, Obstacle::Unmet(_));
            match obstacle {
                Obstacle::Missing(_) | Obstacle::Unmet(_) if is_moot => {}
                Obstacle::Missing(pattern) | Obstacle::Unmet(pattern) => {
                    *self.missing.entry(pattern.clone()).or_default() |= is_unmet;
                    self.lately_missing.insert(pattern);
                }
                Obstacle::Blocked { by, .. } => {
                    self.hindrances.insert(Hindrance::Blocked { by });
                }
                Obstacle::Condition { text, on, .. } => {
                    self.conditions.insert(text, instant.subject_among(&on)?);
                }
                Obstacle::Outranked { candidate, winner } => {
                    self.needs_replay = true;
                    let Some(by) = self.view.log.version(winner.tuple.key(), at)? else { continue };
                    let decided_by = program.decided_by(&winner, &candidate);
                    self.hindrances.retain(|h| !matches!(h, Hindrance::Outranked { .. }));
                    self.hindrances.insert(Hindrance::Outranked { by: by.position, decided_by });
                }
                Obstacle::Owed(owed) => {
                    self.needs_replay = true;
                    self.hindrances.extend(owed.tuple.is_outgoing().then_some(Hindrance::Pending));
                }
            }
        }
        self.needs_replay |= instant.has_derived;
        self.retracted_inputs(instant)
    }

    /// A filter that blocks the key whenever there is something to block explains the whole window.
    /// That there was nothing yet, or nothing any more, is then beside the point, and following it
    /// would take in every node upstream. Returns whether this instant is such a one.
    fn follow_blocker(&mut self, instant: &mut Instant, obstacles: &[Obstacle]) -> Read<bool> {
        if let [Obstacle::Blocked { by, .. }] = obstacles
            && self.pattern.is_exact()
        {
            if self.blocker.replace(*by).is_none() {
                self.missing.clear();
            }
            return Ok(false);
        }
        let Some(by) = self.blocker else { return Ok(false) };
        let key = self.view.cause(by)?.entry.key();
        match key.and_then(|(key, _)| instant.program.pattern_of_key(&key)) {
            Some(keys) => Ok(instant.matching(&keys)?.iter().any(|(live, _)| *live == by)),
            None => Ok(false),
        }
    }

    /// Once something has come that was missing early in the window, the early obstacles are behind
    /// it, and following them would retell the whole computation. Only a late route is traced to
    /// its origin.
    fn forget_what_came(&mut self, end: Position, is_absent: bool) -> Read<()> {
        let program = self.view.cluster.latest_program();
        if !is_absent && program.is_recursive(self.pattern.table()) {
            return Ok(());
        }
        let (mut state, mut got_further) = (Instant::new(self.view, self.scope, end)?, !is_absent);
        for earlier in self.missing.keys().filter(|it| !self.lately_missing.contains(*it)) {
            got_further = got_further || !state.matching(earlier)?.is_empty();
        }
        if got_further {
            self.missing.retain(|pattern, _| is_absent && self.lately_missing.contains(pattern));
            self.needs_replay = true;
        }
        Ok(())
    }

    /// A rule that ranges over an input table cannot name the rows that are no longer there, such
    /// as the one link that led to the origin. The log can.
    fn retracted_inputs(&mut self, instant: &Instant) -> Read<()> {
        let (program, at) = (instant.program, instant.before);
        for pattern in &instant.read {
            let is_input = program.table(pattern.table()).is_some_and(|t| t.kind == Kind::Input);
            if !is_input || pattern.is_exact() || self.watched.contains(pattern) {
                continue;
            }
            let (latest, unsearched) =
                recent_versions(self.view, pattern, at, MAX_RETRACTIONS, SNAPSHOTS_FOR_ALL)?;
            self.unsearched = self.unsearched.max(unsearched);
            let last: BTreeMap<_, _> = latest.into_iter().map(|v| (v.key, v.live)).collect();
            let gone = last.iter().filter(|(_, live)| !**live);
            let gone = gone.filter_map(|(key, _)| program.pattern_of_key(key));
            self.hindrances.extend(gone.map(Hindrance::Retracted));
        }
        Ok(())
    }
}

impl<'a> Instant<'a> {
    pub fn new(view: &'a View<'a>, scope: &Scope, before: Position) -> Read<Self> {
        let (program, _) = if view.head.body.end > 0 {
            view.rules_at(before.saturating_sub(1))?
        } else {
            let version = view.log.block_by_time(scope.to)?.roster_version;
            view.cluster.rules(version).ok_or(Unread::Unsealed)?
        };
        Ok(Self { view, program, before, read: Vec::new(), cost: 0, has_derived: false })
    }

    /// The first of `records` that is derived or received: the thing that a rule was to pass on.
    fn subject_among(&self, records: &Support) -> Read<Option<Tuple>> {
        for &position in records {
            if let Some(event) = self.view.log.standing(position, self.before)?.entry.event()
                && matches!(event.cause, Cause::Rule { .. } | Cause::Receive { .. })
            {
                return Ok(Some(event.tuple.clone()));
            }
        }
        Ok(None)
    }
}

impl Facts for Instant<'_> {
    type Error = Unread;

    fn matching(&mut self, pattern: &Pattern) -> Read<Vec<(Position, Tuple)>> {
        let live = self.view.live(pattern, self.before)?;
        self.cost += 1 + live.len();
        if self.cost > MAX_READS {
            return Err(Unread::TooLarge);
        }
        self.has_derived |= !live.is_empty() && !is_given(self.view, pattern);
        self.read.push(pattern.keys_only());
        Ok(tuples_matching(pattern, live.iter().map(|(_, record)| record)))
    }

    fn too_costly(&self) -> Option<Unread> {
        Some(Unread::TooLarge)
    }
}
