//! The obstacles to a pattern throughout a window.
//!
//! The rules name the obstacles at one instant. Those can only change when something that the
//! rules read changes, so the window is covered by visiting just those instants.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use foldhash::HashSet;
use inquest_log::{Read, Unread};
use inquest_roster::{Position, Time};
use inquest_rules::{Facts, Kind, Obstacle, Pattern, Program, Tuple, Way};
use inquest_sealed::history::{MAX_VERSIONS, versions};
use inquest_sealed::view::tuples_matching;
use inquest_sealed::{Scope, View};

use super::ways::Ways;
use super::{Absence, held_during, is_given, is_unacknowledged, quiet_blocks};
use crate::queries::changes::is_quiet;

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
    seeks_ways: bool,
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
    pub rows: BTreeMap<Position, Tuple>,
    cost: usize,
    /// Whether any record that was read is more than the node's own word.
    pub has_derived: bool,
}

impl<'a> Sweep<'a> {
    pub fn new(view: &'a View<'a>, scope: &'a Scope, pattern: &'a Pattern) -> Self {
        let table = view.cluster.latest_program().table(pattern.table());
        let kind = table.map_or(Kind::Input, |table| table.kind);
        let (found, lately_missing) = Default::default();
        Self { view, scope, pattern, kind, seeks_ways: false, stood: None, found, lately_missing }
    }

    /// It also finds how a match could come about at the window's end.
    pub fn with_ways(self, stood: Option<Time>) -> Self {
        Self { seeks_ways: true, stood, ..self }
    }

    /// Also returns a position with the state of the window's end.
    pub fn run(mut self) -> Read<(Absence, Position)> {
        let Self { view, scope, pattern, .. } = self;
        let end =
            match self.stood.map_or_else(|| quiet_blocks(view, scope, pattern), |_| Ok(None))? {
                Some(blocks) if self.is_quiet_in(blocks.clone())? => blocks.end,
                _ => {
                    let window = view.position_after(scope.from)?..view.position_after(scope.to)?;
                    self.begin(!held_during(view, scope, pattern)?.is_empty());
                    self.across(window.clone())?;
                    window.end
                }
            };
        let Absence { relied_on, once_relied_on, .. } = &mut self.found;
        once_relied_on.retain(|it| !relied_on.contains_key(it));
        self.found.is_unacknowledged =
            !self.found.was_held && is_unacknowledged(view, scope, pattern)?;
        Ok((self.found, end))
    }

    fn begin(&mut self, was_held: bool) {
        let is_given = is_given(self.view, self.pattern);
        self.found = Absence {
            is_given,
            was_held,
            needs_replay: was_held && !is_given,
            outranked_by: (!was_held).then(BTreeSet::new),
            ..Absence::default()
        };
        self.lately_missing.clear();
    }

    /// Visits each instant of a window.
    fn across(&mut self, window: Range<Position>) -> Read<()> {
        if !self.found.was_held && !self.has_rules() {
            self.found.ever_absent = true;
            return Ok(());
        }
        let (mut at, mut cost) = (window.start, 0);
        let (mut watched, mut changes) = (HashSet::default(), BTreeSet::new());
        // New rules can give a tuple although nothing that they read has changed.
        let rules = |before| Instant::new(self.view, self.scope, before).map(|it| it.program);
        let has_new_rules =
            self.has_rules() && !std::ptr::eq(rules(window.start)?, rules(window.end)?);
        if has_new_rules {
            (self.found.needs_replay, self.found.outranked_by) = (true, None);
        }
        loop {
            let mut instant = Instant::new(self.view, self.scope, at)?;
            let is_absent = instant.matching(self.pattern)?.is_empty();
            let earlier = std::mem::take(&mut self.found.relied_on);
            self.found.once_relied_on.extend(earlier.into_keys());
            let ways = if is_absent { self.visit(&mut instant)? } else { Vec::new() };
            if at == window.end {
                self.forget_what_came(window.end, is_absent)?;
                return self.complete(&mut instant, ways);
            }
            cost += instant.cost;
            for pattern in instant.read {
                if watched.insert(pattern.clone()) {
                    let (later, cut_at) =
                        versions(self.view, &pattern, at..window.end, MAX_VERSIONS)?.with_cut();
                    cost += if cut_at.is_some() { MAX_COST + 1 } else { 0 };
                    changes.extend(later.iter().map(|version| version.position));
                }
            }
            at = match changes.range(at..).next() {
                Some(&change) if cost <= MAX_COST => self.view.step_end(change)?.min(window.end),
                _ => window.end,
            };
            if cost > MAX_COST {
                (self.found.needs_replay, self.found.outranked_by) = (true, None);
            }
        }
    }

    /// Visits only the end of `blocks`, in which no key matched. False if something that the rules
    /// read changed in them.
    fn is_quiet_in(&mut self, blocks: Range<Position>) -> Read<bool> {
        self.begin(false);
        let mut instant = Instant::new(self.view, self.scope, blocks.end)?;
        let ways = self.visit(&mut instant)?;
        self.complete(&mut instant, ways)?;
        for pattern in BTreeSet::from_iter(&instant.read) {
            if pattern != self.pattern && !is_quiet(self.view, pattern, blocks.clone())? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn complete(&mut self, end: &mut Instant<'a>, ways: Vec<Way>) -> Read<()> {
        if self.seeks_ways && !ways.is_empty() {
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
        self.found.relied_on = instant.relied_on(self.pattern, &ways);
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
