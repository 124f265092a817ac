//! The news that a liar owed its receiver, whatever date it gave its false step.
//!
//! This runs the liar's rules on its own inputs and on what its senders logged as sent to it, back
//! from the false step, until they give what the receiver already had.

use std::collections::BTreeMap;

use inquest_log::Key;
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Derivation, Facts, Kind, Pattern, Program, Tuple};
use itertools::Itertools;

use super::Break;
use crate::TrailQuery;
use crate::queries::{Course, Period, QUIET_MS, TrailFinding};
use crate::rule::UNCHANGED_MS;
use crate::verdict::graph::Graph;

/// The most lookups and tuples that one search reads.
const MAX_READ: usize = 400_000;
const TOO_MUCH: &str = "a liar had too much news to find all that it kept back";

/// A change, placed in the order of its date.
type Instant = (Time, NodeId, Position);

struct TooMuch;

/// What the liar would have held just before an instant.
struct Lawful<'g, 'w> {
    graph: &'g mut Graph<'w>,
    at: &'g Break,
    program: &'w Program,
    senders: &'w [NodeId],
    period: Period,
    before: Option<Instant>,
    /// The latest earlier change among all that has been read for it.
    latest: Option<Instant>,
    read: usize,
    has_read_all: bool,
}

impl<'w> Graph<'w> {
    /// The first and last change to what the rules give, since they gave what the false step
    /// replaced. Only the last, if they never did.
    pub(super) fn owed_news(&mut self, at: &Break) -> Option<Vec<(NodeId, Position)>> {
        let (scope, under) = (self.question.scope, Some(at.under));
        let query = TrailQuery::Senders { time: at.time, record: at.record };
        let TrailFinding::Senders(senders, time) = self.trail_query(at.node, query, under)? else {
            return None;
        };
        let program = self.program_at(at.node, *time, under)?;
        let had = self.replaced_at(at)?;
        let until = time.plus_ms(at.transit_ms).min(scope.to).max(*time);
        let mut last = None;
        // Each search reads much more than the one before, and the last reads the whole lookback.
        let starts = [QUIET_MS, UNCHANGED_MS, u64::MAX].map(|ms| time.minus_ms(ms));
        for since in starts.into_iter().map(|it| it.max(scope.cutoff()).min(*time)).dedup() {
            // The rules never gave a false value, so a liar's every later step would cost the last.
            if last.is_some() && since < time.minus_ms(UNCHANGED_MS) {
                break;
            }
            let (period, mut changes) = (Period { since, until }, Vec::new());
            let (before, latest, read) = Default::default();
            let graph = &mut *self;
            let mut lawful = Lawful {
                graph,
                at,
                program,
                senders,
                period,
                before,
                latest,
                read,
                has_read_all: true,
            };
            let found = lawful.changes_since(&had, &mut changes);
            if !lawful.has_read_all {
                break;
            }
            last = last.or(changes.first().copied());
            match found {
                Ok(true) => {
                    let ends = changes.last().into_iter().chain(changes.first());
                    return Some(ends.copied().collect());
                }
                Ok(false) => {}
                Err(TooMuch) => {
                    self.trails.limits.insert(TOO_MUCH.to_owned());
                    break;
                }
            }
        }
        Some(Vec::from_iter(last))
    }

    /// What stood in place of the false step, in the liar's form.
    fn replaced_at(&mut self, at: &Break) -> Option<Vec<Tuple>> {
        let (shown, step) = (self.vertices[at.shown].id.node(), self.step_at(at.shown)?);
        let (record, is_own) = (&step.record, shown == at.node);
        let keys = if is_own { at.key.clone() } else { at.key.mirrored(at.node) };
        let period = Period { since: record.time.minus_ms(1), until: record.time };
        let course = self.courses_under(shown, keys, period, at.under)?.values().next();
        let had = course.and_then(|course| {
            let earlier = course.turns.iter().rfind(|turn| turn.position < record.position);
            earlier.map_or(&course.first, |turn| &turn.tuple).as_ref()
        });
        Some(Vec::from_iter(had.map(|it| if is_own { it.clone() } else { it.mirrored(shown) })))
    }

    fn courses_under(
        &mut self,
        node: NodeId,
        keys: Pattern,
        period: Period,
        under: usize,
    ) -> Option<&'w BTreeMap<Key, Course>> {
        let query = TrailQuery::Courses(Box::new((keys, period)));
        match self.trail_query(node, query, Some(under))? {
            TrailFinding::Courses(courses) => Some(courses),
            _ => None,
        }
    }
}

impl Lawful<'_, '_> {
    /// Lists the changes that gave the key another value, latest first, and says whether it `had`
    /// that value before them.
    fn changes_since(
        &mut self,
        had: &[Tuple],
        changes: &mut Vec<(NodeId, Position)>,
    ) -> Result<bool, TooMuch> {
        let mut later = self.held(&self.at.key)?;
        while later != had {
            let Some(change @ (_, node, position)) = self.latest.take() else { return Ok(false) };
            self.before = Some(change);
            let earlier = self.held(&self.at.key)?;
            changes.extend((earlier != later).then_some((node, position)));
            later = earlier;
        }
        Ok(true)
    }

    /// In key order.
    fn held(&mut self, keys: &Pattern) -> Result<Vec<Tuple>, TooMuch> {
        let (liar, program, senders) = (self.at.node, self.program, self.senders);
        let kind = program.table(keys.table()).map(|table| table.kind);
        if kind == Some(Kind::Derived) || keys.is_outgoing() {
            let best = Derivation::winners(program.evaluate(liar, keys, self)?);
            return Ok(best.into_iter().map(|it| it.tuple).collect());
        } else if !keys.is_message() {
            return self.logged(liar, keys.clone(), |_| true);
        }
        // Only the liar's own log says when a link went down.
        let mut held =
            self.logged(liar, keys.clone(), |key| !senders.contains(&Tuple::new(key, &[]).peer()))?;
        for &peer in senders.iter().filter(|&&peer| keys.peer().is_none_or(|it| it == peer)) {
            if peer != liar && self.graph.cluster.roster().member(peer).is_some() {
                let sent = self.logged(peer, keys.with_peer(peer).mirrored(liar), |_| true)?;
                held.extend(sent.iter().map(|tuple| tuple.mirrored(peer)));
            }
        }
        Ok(held.into_iter().sorted_by(|a, b| a.key().cmp(b.key())).collect())
    }

    /// What a log has under those of some keys that are `wanted`.
    fn logged(
        &mut self,
        node: NodeId,
        keys: Pattern,
        wanted: impl Fn(&[u8]) -> bool,
    ) -> Result<Vec<Tuple>, TooMuch> {
        let courses = self.graph.courses_under(node, keys, self.period, self.at.under);
        self.has_read_all &= courses.is_some();
        let (mut tuples, mut read) = (Vec::new(), 1);
        for (_, course) in courses.into_iter().flatten().filter(|(key, _)| wanted(key)) {
            let count = course.turns.partition_point(|turn| {
                self.before.is_none_or(|before| (turn.time, node, turn.position) < before)
            });
            let last = course.turns[..count].last();
            self.latest = self.latest.max(last.map(|turn| (turn.time, node, turn.position)));
            tuples.extend(last.map_or(&course.first, |turn| &turn.tuple).clone());
            read += 1;
        }
        self.read += read;
        self.graph.spend(node, read);
        if self.read > MAX_READ { Err(TooMuch) } else { Ok(tuples) }
    }
}

impl Facts for Lawful<'_, '_> {
    type Error = TooMuch;

    fn matching(&mut self, pattern: &Pattern) -> Result<Vec<(Position, Tuple)>, TooMuch> {
        let held = self.held(&pattern.keys_only())?;
        Ok((0..).zip(held.into_iter().filter(|tuple| pattern.matches(tuple))).collect())
    }

    fn too_costly(&self) -> Option<TooMuch> {
        Some(TooMuch)
    }
}
