//! The obstacles to a pattern throughout a window.
//!
//! The rules name the obstacles at one instant. Those can only change when something that the
//! rules read changes, so the window is covered by visiting just those instants.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use foldhash::HashSet;
use inquest_log::{Read, Record, Unread};
use inquest_roster::{Position, Time};
use inquest_rules::{Facts, Kind, Obstacle, Pattern, Program, Tuple, Way};

use super::ways::Ways;
use super::{Absence, is_given};
use crate::queries::changes::{MAX_VERSIONS, is_quiet, versions};
use crate::view::tuples_matching;
use crate::{Scope, View};

/// After this many lookups and records, the rest of a window is replayed and its obstacles are not
/// listed. Those at its end always are.
const MAX_COST: usize = 4096;
/// The most lookups and records at one instant.
const MAX_READS: usize = 1 << 22;

pub(super) struct Sweep<'a> {
    view: &'a View<'a>,
    scope: &'a Scope,
    pattern: &'a Pattern,
    kind: Kind,
    stood: Option<Time>,
    found: Absence,
    /// What was missing at the latest instant.
    lately_missing: HashSet<Pattern>,
}

/// A node's state before one position, and what has been read of it.
pub(super) struct Instant<'a> {
    pub view: &'a View<'a>,
    pub program: &'a Program,
    pub before: Position,
    pub read: Vec<Pattern>,
    rows: BTreeMap<Position, Tuple>,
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
        stood: Option<Time>,
    ) -> Self {
        let table = view.cluster.latest_program().table(pattern.table());
        let is_given = is_given(view, pattern);
        let needs_replay = !held.is_empty() && !is_given;
        Self {
            view,
            scope,
            pattern,
            stood,
            kind: table.map_or(Kind::Input, |table| table.kind),
            found: Absence {
                is_given,
                needs_replay,
                outranked_by: held.is_empty().then(BTreeSet::new),
                held,
                ..Absence::default()
            },
            lately_missing: HashSet::default(),
        }
    }

    /// Visits each instant of a window.
    pub fn across(mut self, window: Range<Position>) -> Read<Absence> {
        if self.found.held.is_empty() && !self.has_rules() {
            self.found.ever_absent = true;
            return Ok(self.found);
        }
        let (mut at, mut cost) = (window.start, 0);
        let (mut watched, mut changes) = (HashSet::default(), BTreeSet::new());
        // New rules can give a tuple although nothing that they read has changed.
        let rules = |before| Instant::new(self.view, self.scope, before).map(|it| it.program);
        let has_new_rules =
            self.has_rules() && !std::ptr::eq(rules(window.start)?, rules(window.end)?);
        self.found.needs_replay |= has_new_rules;
        loop {
            let mut instant = Instant::new(self.view, self.scope, at)?;
            let is_absent = instant.matching(self.pattern)?.is_empty();
            let ways = if is_absent { self.visit(&mut instant)? } else { Vec::new() };
            if at == window.end {
                self.forget_what_came(window.end, is_absent)?;
                self.complete(&mut instant, ways)?;
                return Ok(self.found);
            }
            cost += instant.cost;
            for pattern in instant.read {
                if watched.insert(pattern.clone()) {
                    let (later, is_cut) =
                        versions(self.view, &pattern, at..window.end, MAX_VERSIONS)?;
                    cost += if is_cut { MAX_COST + 1 } else { 0 };
                    changes.extend(later.iter().map(|version| version.position));
                }
            }
            at = match changes.range(at..).next() {
                Some(&change) if cost <= MAX_COST => self.view.step_end(change)?.min(window.end),
                _ => window.end,
            };
            self.found.needs_replay |= cost > MAX_COST;
        }
    }

    /// Visits only the end of `blocks`, in which no key matched. None if something that the rules
    /// read changed in them.
    pub fn if_quiet(mut self, blocks: Range<Position>) -> Read<Option<Absence>> {
        let mut instant = Instant::new(self.view, self.scope, blocks.end)?;
        let ways = self.visit(&mut instant)?;
        self.complete(&mut instant, ways)?;
        for pattern in BTreeSet::from_iter(&instant.read) {
            if pattern != self.pattern && !is_quiet(self.view, pattern, blocks.clone())? {
                return Ok(None);
            }
        }
        Ok(Some(self.found))
    }

    fn complete(&mut self, end: &mut Instant<'a>, ways: Vec<Way>) -> Read<()> {
        if !ways.is_empty() {
            let mut search = Ways::new(self.view, self.scope, self.pattern, end);
            search.stood = self.stood;
            self.found.ways = search.complete(ways)?;
            (self.found.unsearched, self.found.ranges) = (search.history.unsearched, search.ranges);
            if !self.found.is_wide() {
                self.found.read = std::mem::take(&mut end.rows).into_iter().collect();
            }
        }
        Ok(())
    }

    fn has_rules(&self) -> bool {
        self.kind != Kind::Input && (self.kind != Kind::Message || self.pattern.is_outgoing())
    }

    /// Notes the obstacles at an instant at which nothing matched.
    fn visit(&mut self, instant: &mut Instant) -> Read<Vec<Way>> {
        self.found.ever_absent = true;
        if !self.has_rules() {
            return Ok(Vec::new());
        }
        let ways = instant.program.ways(self.view.node(), self.pattern, instant)?;
        self.lately_missing = ways.iter().flat_map(Way::missing).cloned().collect();
        self.found.missing.extend(self.lately_missing.iter().cloned());
        for obstacle in ways.iter().flat_map(|way| &way.obstacles) {
            match obstacle {
                Obstacle::Blocked { by, .. } => _ = self.found.blockers.insert(*by),
                Obstacle::Outranked { winner, .. } => {
                    self.found.needs_replay = true;
                    self.found.outranked_by.iter_mut().for_each(|it| it.extend(&winner.support));
                }
                Obstacle::Owed(_) => {
                    (self.found.needs_replay, self.found.outranked_by) = (true, None)
                }
                _ => {}
            }
        }
        self.found.needs_replay |= instant.has_derived;
        Ok(ways)
    }

    /// Once something has come that was missing early in the window, the early obstacles are behind
    /// it, and following them would retell the whole computation. Only a late route is traced to
    /// its origin.
    fn forget_what_came(&mut self, end: Position, is_absent: bool) -> Read<()> {
        let (mut state, mut got_further) = (Instant::new(self.view, self.scope, end)?, !is_absent);
        if !is_absent && state.program.is_recursive(self.pattern.table()) {
            return Ok(());
        }
        for earlier in self.found.missing.iter().filter(|it| !self.lately_missing.contains(*it)) {
            got_further = got_further || !state.matching(earlier)?.is_empty();
        }
        if got_further {
            self.found.missing.retain(|pattern| is_absent && self.lately_missing.contains(pattern));
            self.found.needs_replay = true;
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
        Ok(Self {
            view,
            program,
            before,
            read: Vec::new(),
            rows: BTreeMap::new(),
            cost: 0,
            has_derived: false,
        })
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
        let rows = tuples_matching(pattern, live.iter().map(|(_, record)| record));
        self.rows.extend(rows.iter().cloned());
        Ok(rows)
    }

    fn too_costly(&self) -> Option<Unread> {
        Some(Unread::TooLarge)
    }
}
