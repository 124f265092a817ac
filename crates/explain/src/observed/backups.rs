//! `why-not --gone`: the origins that would hold a tuple up once those in use had gone.

use foldhash::HashSet;
use inquest_proof::Id;
use inquest_rules::explain::Branch;
use inquest_rules::{Pattern, Tuple};
use inquest_sealed::answer::Basis;
use itertools::Itertools;

use super::reading::NodeObservation;
use super::trials::{Support, filled};
use super::{Inquiry, MAX_VERTICES};

/// A tuple that stands, and could be a ground.
struct Holder<'w> {
    it: NodeObservation<'w>,
    /// The place of the holder that it could hold up, and how.
    of: Option<(usize, Way<'w>)>,
}

#[derive(Clone)]
struct Way<'w> {
    support: Support<'w>,
    /// What it would give the key, unless that is the tuple that stands. The rules know no preferences, so they
    /// cannot say that the key would take it.
    other: Option<Tuple>,
}

impl<'w> Inquiry<'_, 'w> {
    /// Adds one way to each origin that has no vertex yet. Copies lean on one another in circles, so other ways get none.
    pub fn follow_backups(&mut self, root: usize, held: &[NodeObservation<'w>], asked: &Pattern) {
        let mut holders = held.iter().map(|&it| Holder { it, of: None }).collect_vec();
        let mut met = HashSet::from_iter(held.iter().map(NodeObservation::order));
        let (takes_any, mut ends) = (asked.keys_only() == *asked, Vec::new());
        for place in 0.. {
            let Some(&Holder { it, .. }) = holders.get(place) else { break };
            if place == MAX_VERTICES {
                self.note_too_many(it.node, Some(root));
                break;
            }
            let mut ways = self.without_doubts(|this| this.ways_to_hold(root, it, takes_any));
            ends.extend(ways.iter().all(|it| it.other.is_some()).then_some(place));
            ways.retain(|way| way.other.clone().is_none_or(|it| self.passes(&holders, place, it)));
            for way in ways {
                // Of another way, only what carries the tuple is a backup. The rest lets that pass.
                let carriers = way.support.carriers(self.program);
                let own = self.vertex_of(it).map(|at| &self.graph.vertices[at].next);
                let is_own = |&it: &_| {
                    own.zip(self.vertex_of(it)).is_some_and(|(own, at)| own.contains(&at))
                };
                let grounds =
                    if carriers.iter().all(is_own) { &way.support.grounds } else { &carriers };
                let new = grounds.iter().filter(|it| met.insert(it.order()));
                holders.extend(new.map(|&it| Holder { it, of: Some((place, way.clone())) }));
            }
        }
        ends.retain(|&it| self.vertex_of(holders[it].it).is_none());
        ends.into_iter().for_each(|end| self.add_backup(root, &holders, end));
    }

    fn vertex_of(&self, NodeObservation { node, it }: NodeObservation) -> Option<usize> {
        self.graph.index_of(&Id::Record(node, it.position))
    }

    /// Those that give the very tuple come first.
    fn ways_to_hold(
        &mut self,
        under: usize,
        held: NodeObservation<'w>,
        takes_any: bool,
    ) -> Vec<Way<'w>> {
        let (program, to, mut ways) = (self.program, self.scope.to, Vec::new());
        let same = program.pattern_of(&held.it.tuple).filter(|_| held.it.stamp.cites.is_empty());
        let any = same
            .as_ref()
            .map(Pattern::keys_only)
            .filter(|it| takes_any && Some(it) != same.as_ref());
        for (asked, is_same) in
            same.map(|it| (it, true)).into_iter().chain(any.map(|it| (it, false)))
        {
            for rule in self.grounding(&asked).filter(|it| !it.is_origin()) {
                for branch in self.at_instant(rule, held.node, &asked, to, Some(under)) {
                    let Branch::Holds { rows, negated, head } = branch else { continue };
                    let grounds = rows.iter().map(|it| it.start).collect();
                    let support = Support { tuple: held, rule, grounds, negated };
                    let other = filled(program, &head, &held.it.tuple).filter(|_| !is_same);
                    ways.push(Way { support, other });
                }
            }
        }
        ways
    }

    /// Whether another `value` of a holder would get to the asked key.
    fn passes(&self, holders: &[Holder<'w>], mut place: usize, mut value: Tuple) -> bool {
        while let Holder { it, of: Some((above, way)) } = &holders[place] {
            let Some(next) = way.support.value_with(self.program, *it, Some(&value)) else {
                return false;
            };
            (place, value) = (*above, next);
        }
        true
    }

    fn add_backup(&mut self, root: usize, holders: &[Holder<'w>], end: usize) {
        let to = self.scope.to;
        let basis = self.account_for_state(holders[end].it, to, root).basis;
        if !matches!(basis, Basis::Origin | Basis::Unexplained) {
            return;
        }
        let chain =
            std::iter::successors(Some(&holders[end]), |it| Some(&holders[it.of.as_ref()?.0]));
        let mut above = root;
        for Holder { it, of } in chain.collect_vec().into_iter().rev() {
            if let Some(known) = self.vertex_of(*it) {
                above = known;
                continue;
            }
            let at = self.vertex(*it, Some(above));
            if let Some((_, Way { support, other })) = of {
                self.rely_on(
                    support.grounds.clone(),
                    (support.tuple.node, &support.negated),
                    to,
                    Some(above),
                );
                self.found.unproven.extend(other.as_ref().map(|_| (above, at)));
            }
            let account = self.account_for_state(*it, to, at);
            self.found.bases.insert(at, (account.basis, account.rule));
            above = at;
        }
        self.found.causes.extend((basis == Basis::Unexplained).then_some(above));
    }
}
