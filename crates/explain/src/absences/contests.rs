//! Why a match lost a selection: what the winner and the loser each rest on, and the other does not.

use foldhash::{HashMap, HashSet};
use inquest_lookups::Contest;
use inquest_proof::{Body, Id};
use inquest_roster::Time;
use itertools::Itertools;

use super::Reason;
use super::cures::{CureCost, Goal, Way};
use crate::graph::Graph;

/// A [`Contest`], with the vertices of what stands on each side.
pub(super) struct Selection {
    /// The vertex of the absence that has lost it.
    pub at: usize,
    winner: Option<usize>,
    loser: Vec<usize>,
    contest: Contest,
}

/// Something that holds a tuple up.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Prop {
    Leaf(Reason, usize),
    Absence(usize),
}

impl Graph<'_> {
    /// The goal of winning it.
    pub(super) fn selection(&mut self, at: usize, contest: &Contest) -> Goal {
        let node = self.vertices[at].id.node();
        // In a large fleet, the trials find what has changed for one that used to win.
        let floods = self.why_not.outset.is_some_and(|it| it.floods());
        let loser = if floods && contest.has_ever_won { &[] } else { &contest.loser[..] };
        let mut standing = |keys| self.standing_vertex(at, node, keys);
        let winner = standing(&contest.winner);
        let loser = loser.iter().filter_map(standing).collect();
        self.why_not.selections.push(Selection { at, winner, loser, contest: contest.clone() });
        Goal::Selection(self.why_not.selections.len() - 1)
    }

    /// Since when the key of some selection has had a value.
    pub(super) fn contested_since(&self) -> Option<Time> {
        self.why_not.selections.iter().map(|it| it.contest.held_since).min()
    }

    /// The ways to win each selection. Call this once all vertices are expanded.
    pub(super) fn ways_to_win(&self) -> Vec<Way> {
        let (mut found, ways) =
            (Vec::new(), self.why_not.ways.iter().into_group_map_by(|it| it.goal));
        let ways: HashMap<_, _> = ways.into_iter().collect();
        for (index, selection) in self.why_not.selections.iter().enumerate() {
            let Contest { since, is_fallback, has_ever_won, is_close, .. } = selection.contest;
            let winner = self.props(&ways, selection.winner.as_slice());
            let loser = self.props(&ways, &selection.loser);
            let shared: HashSet<_> = winner.iter().filter(|it| loser.contains(it)).collect();
            let mut add = |prop: &Prop, tolls: &[CureCost]| {
                let mut way = Way { goal: Goal::Selection(index), ..Way::to(0) };
                match *prop {
                    Prop::Leaf(reason, at) => way.leaves.push((reason, at)),
                    Prop::Absence(at) => way.needs.push((Goal::Vertex(at), None)),
                }
                found.push(tolls.iter().fold(way, |way, &toll| way.at_a_cost(toll)));
            };
            for prop in &winner {
                let is_late = since.is_some_and(|since| self.is_after(*prop, since));
                let tolls: &[_] = match () {
                    () if shared.contains(prop) => &[CureCost::Condition],
                    // It was ahead with the value before, which may well have been a better one.
                    () if is_late && self.has_value(*prop) => {
                        &[CureCost::Doubtful, CureCost::Doubtful]
                    }
                    () if !is_late && !is_fallback => &[CureCost::Aside],
                    () if is_close => &[CureCost::Aside, CureCost::Aside, CureCost::Aside],
                    () => &[CureCost::Doubtful, CureCost::Aside],
                };
                add(prop, tolls);
            }
            // To take away what the loser rests on would not help it, but another value might.
            for prop in loser.iter().filter(|it| !shared.contains(it) && self.has_value(**it)) {
                let tolls: &[_] = match has_ever_won {
                    true => &[CureCost::Doubtful, CureCost::Aside, CureCost::Aside],
                    false => &[CureCost::Aside, CureCost::Aside],
                };
                add(prop, tolls);
            }
            found.push(
                Way { goal: Goal::Selection(index), ..Way::to(0) }.at_a_cost(CureCost::Unknown),
            );
        }
        found
    }

    fn props(&self, ways: &HashMap<Goal, Vec<&Way>>, standing: &[usize]) -> Vec<Prop> {
        let (mut queue, mut seen, mut props) = (standing.to_vec(), HashSet::default(), Vec::new());
        while let Some(at) = queue.pop() {
            if !seen.insert(at) {
                continue;
            } else if matches!(self.vertices[at].id, Id::Absent(..)) {
                props.push(Prop::Absence(at));
                continue;
            }
            for way in ways.get(&Goal::Vertex(at)).into_iter().flatten() {
                props.extend(way.leaves.iter().map(|&(reason, at)| Prop::Leaf(reason, at)));
                queue.extend(way.needs.iter().filter_map(|(goal, _)| goal.vertex()));
            }
        }
        props
    }

    fn is_after(&self, prop: Prop, time: Time) -> bool {
        matches!(prop, Prop::Leaf(Reason::Holds, at)
            if matches!(self.vertices[at].body, Body::Step(step) if step.record.time > time))
    }

    fn has_value(&self, prop: Prop) -> bool {
        let Prop::Leaf(Reason::Holds, at) = prop else { return false };
        let event = self.step_at(at).and_then(|step| step.record.entry.event());
        event.is_some_and(|event| !event.tuple.value().is_empty())
    }
}
