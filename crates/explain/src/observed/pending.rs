//! A tuple that is in the way may be stale. What keeps its update from it is then the obstacle.

use inquest_roster::{NodeId, Time};
use inquest_rules::explain::{Branch, Explanation, Observations};
use inquest_rules::{Pattern, Tuple};
use itertools::Itertools;

use super::Inquiry;
use super::reading::{Lifetime, NodeObservation};
use super::trials::Support;

/// A value that a tuple would take from its grounds, or from theirs, if nothing were in the way.
#[derive(Clone)]
pub(super) struct Update<'w> {
    pub stale: NodeObservation<'w>,
    pub value: Option<Tuple>,
    /// The tuples in its way.
    pub blocks: Vec<Lifetime<'w>>,
    /// Those that it lacks to pass.
    pub lacks: Vec<(NodeId, Pattern)>,
    /// The steps that it would take.
    pub steps: Vec<Support<'w>>,
}

impl<'w> Update<'w> {
    fn unhindered(stale: NodeObservation<'w>, value: Option<Tuple>) -> Self {
        Self { stale, value, blocks: Vec::new(), lacks: Vec::new(), steps: Vec::new() }
    }
}

/// Has the values of some updates beside those that stand. A row is the number of its update.
struct WithUpdates<'a, 'w, O> {
    seen: &'a mut O,
    updates: &'a [Update<'w>],
    /// The updates that end a match of a `not`. Every `not` is taken to hold.
    lifts: &'a mut Vec<usize>,
}

/// Has a ground still, at whichever node a rule looks for it.
struct WithGround<'a, 'w, O> {
    seen: &'a mut O,
    ground: NodeObservation<'w>,
    place: &'a mut NodeId,
}

impl<'w> Inquiry<'_, 'w> {
    /// The pending updates of the rows in a rule's way that would let it give `head`. The rows that
    /// are then no cause are taken out of `failed` and `blockers`.
    pub fn awaited_updates(
        &mut self,
        at: usize,
        (rule, head): (&Explanation, &Pattern),
        failed: &mut Vec<Lifetime<'w>>,
        blockers: &mut Vec<Lifetime<'w>>,
    ) -> Vec<Update<'w>> {
        let rows =
            failed.iter().chain(&*blockers).map(|it| it.start).unique_by(NodeObservation::order);
        let pending = self.aside(|this| rows.flat_map(|it| this.pending(at, it)).collect_vec());
        let awaited = self.helpful(at, (rule, head), &pending);
        let is_stale = |row: &Lifetime| awaited.iter().any(|it| it.stale.is(&row.start));
        blockers.retain(|it| !is_stale(it));
        if failed.iter().any(is_stale) {
            // The other side of a comparison counts only if its value before would have passed.
            failed.retain(|row| !is_stale(row) && self.would_pass_undone(at, (rule, head), row));
        }
        awaited
    }

    /// Whether a rule would give `head` if a row had the value that it had before.
    pub fn would_pass_undone(
        &mut self,
        at: usize,
        (rule, head): (&Explanation, &Pattern),
        row: &Lifetime<'w>,
    ) -> bool {
        let undoing = Update::unhindered(row.start, self.whole(row.start).it.before.clone());
        undoing.value.is_some() && !self.helpful(at, (rule, head), &[undoing]).is_empty()
    }

    fn helpful(
        &mut self,
        at: usize,
        (rule, head): (&Explanation, &Pattern),
        updates: &[Update<'w>],
    ) -> Vec<Update<'w>> {
        if updates.is_empty() {
            return Vec::new();
        }
        let (node, to) = (self.graph.vertices[at].id.node(), self.scope.to);
        let (mut used, mut lifts) = (Vec::new(), Vec::new());
        self.aside(|this| {
            this.search(node, to, Some(at), |program, seen| {
                let mut seen = WithUpdates { seen, updates, lifts: &mut lifts };
                for branch in program.explain(rule, node, head, &mut seen) {
                    match branch {
                        Branch::Holds { rows, .. } => used.extend(rows.into_iter().flatten()),
                        Branch::TooLarge => return vec![Branch::TooLarge],
                        _ => {}
                    }
                }
                Vec::new()
            })
        });
        used.into_iter().chain(lifts).unique().map(|it| updates[it].clone()).collect()
    }

    /// Copies may lean on one another in a circle, so a tuple has no updates while its own are sought.
    fn pending(&mut self, at: usize, stale: NodeObservation<'w>) -> Vec<Update<'w>> {
        let mut open = vec![(stale, None)];
        while let Some((tuple, supplies)) = open.pop() {
            match supplies {
                None if self.pending.contains_key(&tuple.order()) => {}
                None => {
                    self.pending.insert(tuple.order(), Vec::new());
                    let supplies = self.supplies(at, tuple, self.scope.to);
                    let sources = supplies.iter().filter_map(|it| it.now).collect_vec();
                    open.push((tuple, Some(supplies)));
                    open.extend(sources.into_iter().map(|it| (it, None)));
                }
                Some(supplies) => {
                    let updates = supplies.iter().flat_map(|it| self.updates_by(it)).collect();
                    self.pending.insert(tuple.order(), updates);
                }
            }
        }
        self.pending[&stale.order()].clone()
    }

    fn updates_by(&self, Supply { support, carrier, now, way }: &Supply<'w>) -> Vec<Update<'w>> {
        let own = Update { value: now.map(|it| it.it.tuple.clone()), ..way.clone() };
        let further = now.iter().flat_map(|it| &self.pending[&it.order()]).map(|it| Update {
            stale: way.stale,
            value: it.value.clone(),
            blocks: [&way.blocks[..], &it.blocks].concat(),
            lacks: [&way.lacks[..], &it.lacks].concat(),
            steps: [&way.steps[..], &it.steps].concat(),
        });
        let updates = [own].into_iter().chain(further).map(|it| Update {
            value: support.value_with(self.program, *carrier, it.value.as_ref()),
            ..it
        });
        updates
            .filter(|it| it.value.as_ref() != Some(&it.stale.it.tuple))
            .unique_by(|it| it.value.clone())
            .collect()
    }

    /// Whether a tuple came by a rule that let no update pass at some time.
    pub fn is_cut_off(&mut self, at: usize, tuple: NodeObservation<'w>, time: Time) -> bool {
        let supplies = self.supplies(at, tuple, time);
        supplies.iter().any(|it| !(it.way.blocks.is_empty() && it.way.lacks.is_empty()))
    }

    fn supplies(&mut self, at: usize, tuple: NodeObservation<'w>, to: Time) -> Vec<Supply<'w>> {
        let (program, node) = (self.program, tuple.node);
        let came = tuple.it.seen().max(self.scope.cutoff());
        let support = self.account_for_state(tuple, came, at).support;
        let Some((support, head)) = support.zip(program.pattern_of(&tuple.it.tuple)) else {
            return Vec::new();
        };
        let supply = |carrier: NodeObservation<'w>| {
            let mut place = carrier.node;
            let mut way =
                Update { steps: vec![support.clone()], ..Update::unhindered(tuple, None) };
            for branch in self.search(node, to, Some(at), |program, seen| {
                let mut seen = WithGround { seen, ground: carrier, place: &mut place };
                program.hindrances(support.rule, node, &head, &mut seen)
            }) {
                match branch {
                    Branch::Blocked { by: rows } | Branch::Fails { on: rows } => {
                        // A condition on the carrier's value is no block: another value may pass.
                        if !rows.iter().any(|it| it.start.is(&carrier)) {
                            way.blocks.extend(rows);
                        }
                    }
                    Branch::Lacks { node, pattern, .. } => way.lacks.push((node, pattern)),
                    Branch::Holds { .. } | Branch::TooLarge => {}
                }
            }
            let now = self.standing(place, &program.pattern_of_key(carrier.it.tuple.key())?, to);
            Some(Supply {
                support: support.clone(),
                carrier,
                now: now.first().map(|it| it.start),
                way,
            })
        };
        support.carriers(program).into_iter().filter_map(supply).collect()
    }
}

/// Where a tuple came from.
struct Supply<'w> {
    support: Support<'w>,
    carrier: NodeObservation<'w>,
    /// What stands in the carrier's place.
    now: Option<NodeObservation<'w>>,
    /// What hinders any update from there.
    way: Update<'w>,
}

impl<'w, O: Observations<Row = Lifetime<'w>>> Observations for WithUpdates<'_, 'w, O> {
    type Row = Option<usize>;

    fn rows(&mut self, node: NodeId, keys: &Pattern, changed: bool) -> Vec<(Self::Row, Tuple)> {
        let mut rows = Vec::new();
        for (row, tuple) in self.seen.rows(node, keys, changed) {
            let own = self.updates.iter().enumerate().filter(|it| it.1.stale.is(&row.start));
            rows.extend(own.filter_map(|(number, it)| Some((Some(number), it.value.clone()?))));
            rows.push((None, tuple));
        }
        rows
    }

    fn blockers(&mut self, node: NodeId, pattern: &Pattern) -> Vec<Self::Row> {
        for row in self.seen.blockers(node, pattern) {
            self.lifts.extend(self.updates.iter().positions(|it| {
                it.stale.is(&row.start) && it.value.as_ref().is_none_or(|it| !pattern.matches(it))
            }));
        }
        Vec::new()
    }
}

impl<'w, O: Observations<Row = Lifetime<'w>>> Observations for WithGround<'_, 'w, O> {
    type Row = Lifetime<'w>;

    fn rows(&mut self, node: NodeId, keys: &Pattern, changed: bool) -> Vec<(Lifetime<'w>, Tuple)> {
        let tuple = &self.ground.it.tuple;
        if !keys.matches(tuple) {
            return self.seen.rows(node, keys, changed);
        }
        *self.place = node;
        vec![(Lifetime { start: self.ground, end: None }, tuple.clone())]
    }

    fn blockers(&mut self, node: NodeId, pattern: &Pattern) -> Vec<Lifetime<'w>> {
        self.seen.blockers(node, pattern)
    }
}
