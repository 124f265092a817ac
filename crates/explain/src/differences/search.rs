//! The comparisons that one burst led to, and which of their causes are root causes.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
use inquest_lookups::{Differed, Difference, Flaw, LogQuery, Period, Side, Transition};
use inquest_roster::{NodeId, Position, Time};
use itertools::Itertools;

pub(super) type Place = (NodeId, Position);
/// Records down to a cause, each with the replays that check what was compared there.
pub(super) type Way<'w> = Vec<(Place, &'w [LogQuery])>;

/// The comparisons, each with the one that first led to it.
#[derive(Default)]
pub(super) struct Search<'w> {
    pub nodes: Vec<Compared<'w>>,
    pub index: HashMap<(NodeId, Difference), usize>,
}

pub(super) struct Compared<'w> {
    pub node: NodeId,
    pub position: Position,
    pub side: Side,
    pub found: &'w Differed,
    pub parent: Option<usize>,
    pub next: Vec<usize>,
}

pub(super) struct Weighed {
    /// From when the burst's causes were under way.
    pub period: Period,
    /// The comparisons whose causes are root causes, unless they only undid something.
    pub roots: Vec<usize>,
    /// The changes that ended the old value, those that the new one needs, and all that were met.
    pub ended: HashSet<Place>,
    pub needed: HashSet<Place>,
    pub met: HashSet<Place>,
    /// The changes that make no difference, whichever others are made.
    pub bystanders: HashSet<Place>,
    /// A change that was not met has no bearing on the value.
    pub is_whole: bool,
    /// False if an application may have made a choice because of a change that it then undid.
    pub can_tell: bool,
}

impl<'w> Search<'w> {
    /// `old` and `new` are the comparisons that it started from.
    pub fn weigh(
        &self,
        change: &Transition,
        [old, new]: [Option<usize>; 2],
        period: Period,
    ) -> Weighed {
        let is_timely = |at: &usize| self.time(*at).is_some_and(|time| period.since <= time);
        let is_before = |at: &usize| self.time(*at) <= Some(change.to);
        let places =
            |all: &[usize]| HashSet::from_iter(all.iter().filter_map(|&at| self.cause(at)));
        // What ended the old value is a cause however long its news took.
        let mut enders = self.causes_under(old, |next| next.side != Side::Began);
        enders.extend(self.causes_under(old, |_| true).into_iter().filter(is_timely));
        enders.retain(is_before);
        let needed =
            self.needed_by(new).into_iter().filter(is_timely).filter(is_before).collect_vec();
        let mut ended = places(&enders);
        // With only two values to have, what the new one needs is what ended the old one.
        let wanted = change.old.as_ref().and_then(|old| old.wanted.as_ref());
        if wanted.is_none_or(|it| it.keys_only() == *it) && change.before != change.after {
            ended.extend(places(&needed));
        }
        let found = || self.nodes.iter().map(|compared| compared.found);
        let roots = enders.iter().chain(&needed).copied();
        Weighed {
            period,
            roots: roots.filter(|&at| !self.nodes[at].found.is_resend).collect(),
            needed: places(&needed),
            met: (0..self.nodes.len()).filter_map(|at| self.cause(at)).collect(),
            bystanders: HashSet::default(),
            is_whole: found().all(|it| !it.is_sampled && it.flaw.is_none()),
            can_tell: !ended.is_empty() && !found().any(|it| it.is_choice),
            ended,
        }
    }

    pub fn flaws(&self) -> impl Iterator<Item = Place> {
        self.nodes.iter().filter_map(|compared| self.flawed(compared)).unique()
    }

    pub fn cause(&self, at: usize) -> Option<Place> {
        self.nodes[at].found.cause.map(|(position, _)| (self.nodes[at].node, position))
    }

    /// None unless the comparison has a cause. The period can go on past the record that is explained,
    /// `last`, but no later record of that key lies behind it.
    pub fn way_to(&self, end: usize, last: Position) -> Option<Way<'w>> {
        let cause = self.cause(end).filter(|it| self.nodes[end].parent.is_some() || it.1 <= last);
        let mut way = vec![(cause?, &[][..])];
        for at in std::iter::successors(Some(end), |&at| self.nodes[at].parent) {
            let Compared { node, found, parent, .. } = self.nodes[at];
            let shown = found.shown.map(|it| if parent.is_some() { it } else { it.min(last) });
            way.extend(shown.map(|shown| ((node, shown), &found.checks[..])));
        }
        way.reverse();
        Some(way)
    }

    /// The record whose check names the node at which a comparison came to nothing.
    fn flawed(&self, compared: &Compared) -> Option<Place> {
        match compared.found.flaw? {
            Flaw::Baseless(position) => Some((compared.node, position)),
            Flaw::NotSent => {
                compared.parent.map(|at| (self.nodes[at].node, self.nodes[at].position))
            }
        }
    }

    pub fn time(&self, at: usize) -> Option<Time> {
        self.nodes[at].found.cause.map(|(_, time)| time)
    }

    /// The comparisons with a cause that `first` leads to, through those that `goes_on` accepts.
    fn causes_under(
        &self,
        first: Option<usize>,
        goes_on: impl Fn(&Compared) -> bool,
    ) -> Vec<usize> {
        let (mut queue, mut seen) = (VecDeque::from_iter(first), HashSet::default());
        let mut found = Vec::new();
        while let Some(at) = queue.pop_front() {
            found.extend(self.cause(at).map(|_| at));
            let next = self.nodes[at].next.iter().copied();
            queue.extend(next.filter(|&at| goes_on(&self.nodes[at]) && seen.insert(at)));
        }
        found
    }

    /// The comparisons with a cause without which the value at `first` would not hold. If several
    /// changes each ended a rival, none of them is needed.
    fn needed_by(&self, first: Option<usize>) -> Vec<usize> {
        let removals = self.two_causes(|found| !found.is_alteration);
        let any = self.two_causes(|_| true);
        let (mut queue, mut seen) = (VecDeque::from_iter(first), HashSet::default());
        let mut needed = Vec::new();
        while let Some(at) = queue.pop_front() {
            if self.nodes[at].side == Side::Began {
                needed.extend(self.cause(at).map(|_| at));
                queue.extend(self.nodes[at].next.iter().filter(|&&next| seen.insert(next)));
            } else if let ([only], _) | ([], [only]) = (&removals[at][..], &any[at][..]) {
                needed.push(*only);
            }
        }
        needed
    }

    /// For each comparison, up to two that it leads to, with different causes that `count`.
    fn two_causes(&self, count: impl Fn(&Differed) -> bool) -> Vec<Vec<usize>> {
        let mut parents = vec![Vec::new(); self.nodes.len()];
        for (at, compared) in self.nodes.iter().enumerate() {
            compared.next.iter().for_each(|&next| parents[next].push(at));
        }
        let mut found = vec![Vec::new(); parents.len()];
        let is_end = |&at: &usize| self.cause(at).is_some() && count(self.nodes[at].found);
        let mut queue: Vec<_> = (0..parents.len()).filter(is_end).map(|at| (at, at)).collect();
        while let Some((at, end)) = queue.pop() {
            if found[at].len() < 2 && found[at].iter().all(|&it| self.cause(it) != self.cause(end))
            {
                found[at].push(end);
                queue.extend(parents[at].iter().map(|&parent| (parent, end)));
            }
        }
        found
    }
}
