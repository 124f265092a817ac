//! Why a tuple never went away: what held it up, down to inputs and to withdrawals in flight.

use foldhash::HashSet;
use inquest_lookups::{Holding, Task, WhyNotQuery};
use inquest_proof::{Body, Id, Prover};
use inquest_roster::{NodeId, Time};
use inquest_rules::{Kind, Pattern};
use inquest_sealed::answer::Outcome;
use inquest_sealed::view::message_in;
use itertools::Itertools;

use super::Reason;
use super::cures::{CureCost, Goal, Leaf, Way};
use crate::graph::Graph;

/// A chain of more choices than this, each allowed by the one before, is taken to go on for long.
const SHORT_CHAIN: usize = 8;

impl<'w> Graph<'w> {
    pub(crate) fn start_still(&mut self, node: NodeId, asked: &'w Pattern) -> Option<()> {
        let went = self.went(node, asked);
        let (pattern, _) = self.resolve(node, asked)?;
        self.why_not.stood = self.large_fleet(node, pattern).map(|_| Time(0));
        let holding = self.holding(node, pattern, None);
        let scope = self.question.scope;
        if asked.address() {
            self.verify_pattern(node, asked, scope.from, scope.to);
        }
        if let Some(position) = went? {
            self.happened(node, position);
            return self.question_state(node, pattern);
        }
        let keys = Box::new(pattern.clone());
        let stands = !holding?.held.is_empty();
        if stands && asked.keys_only().address() && asked.keys_only() != *asked {
            let outset = self.outset(node, asked)?;
            self.why_not.address = Some(self.address(node, asked, outset)?);
        }
        if !stands {
            let root = self.add(Id::Absent(node, keys), Body::Absence, None);
            (self.root, self.why_not.settled) = (Some(root), Some(Outcome::NeverHeld));
            self.prover.check_absent_at_end(root, self.why_not.stood);
        } else if pattern != asked && self.went(node, pattern)?.is_some() {
            // Another prefix covered the address meanwhile, so only the address never went.
            self.why_not.in_force = Some(pattern);
            let root = self.add(Id::Still(node, Box::new(asked.clone())), Body::Absence, None);
            self.root = Some(root);
        } else {
            self.root = Some(self.add(Id::Still(node, keys), Body::Absence, None));
        }
        Some(())
    }

    pub(crate) fn expand_still(&mut self, at: usize, node: NodeId, pattern: &Pattern) {
        let holding = self.prover.check_still(at, self.why_not.stood);
        if let Some(prefix) = self.why_not.in_force.filter(|_| self.root == Some(at)) {
            return self.held_up_by(at, node, prefix);
        }
        let Some(holding) = holding else {
            return self.why_not.ways.push(Way::to(at).at_a_cost(CureCost::Unknown));
        };
        if holding.is_due_to_go {
            let mut way = Way::to(at);
            self.vertices[at].note = self.owed(at, &mut way);
            self.why_not.ways.push(way);
        }
        for support in &holding.supports {
            self.held_up_by(at, node, support);
        }
        for negated in &holding.negated {
            self.held_up_by_absence(at, node, negated);
        }
        for record in &holding.held {
            let Some(event) = record.entry.event() else { continue };
            if self.is_given(pattern) {
                let mut way = Way::to(at);
                self.blame(at, record.position, Reason::Holds, &mut way);
                self.why_not.ways.push(way);
            } else if message_in(record).is_some()
                && self.cluster.roster().member(event.tuple.peer()).is_some()
                && let Some(belief) =
                    self.cluster.latest_program().pattern_of_key(event.tuple.key())
            {
                self.held_up_by(at, event.tuple.peer(), &belief.mirrored(node));
            }
        }
    }

    /// Adds what still allows each choice among the `causes`, since its application goes by that. A
    /// choice that has outlived its grounds comes first.
    pub(super) fn with_grounds(&mut self, mut causes: Vec<Leaf>) -> Vec<Leaf> {
        let (mut done, mut outlived) = (0, HashSet::default());
        let holders: HashSet<_> = causes.iter().map(|it| it.2).collect();
        let mut depth = 0;
        while done < causes.len() {
            depth += 1;
            let is_long = depth > SHORT_CHAIN && self.verifier.meter.is_large();
            let (first, first_way) = (self.vertices.len(), self.why_not.ways.len());
            // With a log that can still be had, other choices may turn out to be the causes.
            let (mut allowed, may_differ) = (Vec::new(), self.gaps.iter().any(|gap| gap.retry()));
            Prover::in_bulk(self, is_long, |graph| {
                if is_long && depth == SHORT_CHAIN + 1 {
                    graph.ask_under_shown_choices();
                }
                for &(.., record) in &causes[done..] {
                    let Some((at, choice)) = graph.standing_choice(record) else { continue };
                    match graph.follow_grounds(at, &choice.keys_only()) {
                        Some(true) => allowed.push((at, choice)),
                        Some(false) => _ = outlived.insert(record),
                        None => {}
                    }
                }
                graph.expand_from(first);
            });
            if may_differ {
                self.note_tentative(first);
            }
            done = causes.len();
            let is_standing = |at: usize| matches!(self.vertices[at].id, Id::Still(..));
            let ways = self.why_not.ways[first_way..].iter();
            let ways = ways.filter(|way| way.goal.vertex().is_some_and(is_standing));
            let grounds = ways.flat_map(|it| &it.leaves).map(|&(reason, at)| (reason, None, at));
            let mut grounds = grounds.collect();
            self.drop_idle_grounds(&allowed, &mut grounds, is_long);
            causes.extend(grounds);
        }
        let grounds = causes.iter().map(|it| it.2).filter(|it| !holders.contains(it));
        self.why_not.tests.left_out.extend(grounds);
        causes.sort_by_key(|(.., at)| !outlived.contains(at));
        causes
    }

    /// The trail of a choice shows those before it, so all of a long chain can be asked for at once.
    fn ask_under_shown_choices(&mut self) {
        let choices =
            (0..self.vertices.len()).filter_map(|at| self.step_at(at).and(self.given_keys(at)));
        for (node, key) in choices.filter(|it| self.is_choice_table(&it.1)).collect_vec() {
            self.find(node, &Task::Query(WhyNotQuery::under(key).into()));
        }
    }

    /// For the record of a standing choice, the vertex of its staying, and the choice.
    fn standing_choice(&self, record: usize) -> Option<(usize, Pattern)> {
        let event = self.step_at(record)?.record.entry.event().filter(|it| it.present)?;
        let choice = self.cluster.latest_program().pattern_of(&event.tuple);
        let choice = choice.filter(|it| self.kind_of(it) == Some(Kind::Choice))?;
        let id = Id::Still(self.vertices[record].id.node(), Box::new(choice.keys_only()));
        Some((self.index_of(&id)?, choice))
    }

    /// Returns whether the rules still allow the choice under a key.
    fn follow_grounds(&mut self, at: usize, key: &Pattern) -> Option<bool> {
        let node = self.vertices[at].id.node();
        // Else each choice of a chain would take a try at the verdict.
        self.find(node, &Task::Query(WhyNotQuery::under(key.clone()).into()));
        let grounds = &self.holding(node, key, Some(at))?.grounds;
        match grounds {
            Some(grounds) => grounds.iter().for_each(|it| _ = self.still_vertex(at, node, it)),
            None => self.vertices[at].note = Some("the rules no longer allow it".to_owned()),
        }
        Some(grounds.is_some())
    }

    pub(super) fn still_vertex(&mut self, at: usize, node: NodeId, keys: &Pattern) -> usize {
        self.deeper(at, Id::Still(node, Box::new(keys.clone())))
    }

    /// The same, if there is such a tuple.
    pub(super) fn standing_vertex(
        &mut self,
        at: usize,
        node: NodeId,
        keys: &Pattern,
    ) -> Option<usize> {
        let stands = !self.holding(node, keys, Some(at))?.held.is_empty();
        stands.then(|| self.still_vertex(at, node, keys))
    }

    fn held_up_by(&mut self, at: usize, node: NodeId, keys: &Pattern) {
        let mut way = Way::to(at);
        match self.holding(node, keys, Some(at)) {
            Some(holding) if !holding.held.is_empty() => {
                way.needs.push((Goal::Vertex(self.still_vertex(at, node, keys)), None));
            }
            Some(Holding { withdrawal: Some(withdrawal), .. }) => {
                let Some(leaf) = self.in_flight(at, node, withdrawal) else { return };
                way.leaves.push((Reason::InFlight, leaf));
            }
            _ => way.cost.add(CureCost::Unknown),
        }
        self.why_not.ways.push(way);
    }

    /// An input that nobody ever gave, such as a filter, is not worth a vertex.
    fn held_up_by_absence(&mut self, at: usize, node: NodeId, negated: &Pattern) {
        let mut way = Way::to(at);
        if self.is_given(negated) {
            let removal = self.removal(node, negated, at).filter(|removal| removal.took_a_match);
            let Some(retraction) = removal.and_then(|removal| removal.position) else { return };
            self.blame(at, retraction, Reason::Holds, &mut way);
        } else if self.lacked(at, node, negated, &mut way).is_none() {
            way.cost.add(CureCost::Unknown);
        }
        self.why_not.ways.push(way);
    }

    pub(super) fn is_given(&self, pattern: &Pattern) -> bool {
        matches!(self.kind_of(pattern), Some(Kind::Input | Kind::Choice))
    }
}
