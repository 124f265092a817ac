//! The spare messages of a why-not, which are followed only once something speaks for them.

use foldhash::HashSet;
use inquest_lookups::{Absence, LogQuery, Task, Way};
use inquest_roster::NodeId;
use inquest_rules::{Pattern, Value};
use itertools::Itertools;

use super::cures::{Cost, CureCost, Goal, Search};
use super::nominees::{Found, Link, Nominees};
use crate::graph::Graph;

#[derive(Default)]
pub(super) struct Spare<'w> {
    /// The absences that have spare messages left.
    waiting: Vec<Waiting<'w>>,
    /// Those whose messages are not spare.
    links: HashSet<Link>,
    /// None is spare any more.
    is_used_up: bool,
}

struct Waiting<'w> {
    at: usize,
    absence: &'w Absence,
    left: Vec<&'w Pattern>,
}

impl Spare<'_> {
    pub fn has_any(&self) -> bool {
        !self.waiting.is_empty()
    }

    fn has(&self, node: NodeId, belief: &Pattern) -> bool {
        !self.is_used_up && belief.peer().is_some_and(|peer| !self.links.contains(&(node, peer)))
    }
}

impl<'w> Graph<'w> {
    /// The messages that the absence `at` does not follow for now.
    pub(super) fn set_aside(&mut self, at: usize, absence: &'w Absence) -> Vec<&'w Pattern> {
        let node = self.vertices[at].id.node();
        let is_spare = |it: &&Pattern| self.why_not.spare.has(node, it);
        let (left, followed): (Vec<_>, Vec<_>) = absence.spare.iter().partition(is_spare);
        followed.into_iter().for_each(|belief| self.look_ahead(node, belief));
        if !left.is_empty() {
            self.why_not.spare.waiting.push(Waiting { at, absence, left: left.clone() });
        }
        left
    }

    /// Follows the way by which the question's tuple came when it last stood. That takes no notes and no
    /// trial, and no other node's gap can alter it.
    pub(super) fn follow_former(&mut self, root: usize) -> Option<()> {
        let former = self.why_not.outset?.former.as_ref()?;
        let former = self.absence(self.vertices[root].id.node(), former, Some(root))?;
        let spare = former.spare.iter().collect_vec();
        let lacks = |way: &Way| way.missing().next().is_some();
        let ways =
            former.ways.iter().filter(|it| lacks(it) && !it.is_guess && !lacks_any(it, &spare));
        self.follow_ways(root, ways, |_| false);
        Some(())
    }

    /// Follows the spare messages that may lead to a cause. Call this once all else is expanded.
    pub(super) fn follow_spare(&mut self, root: usize) -> Option<()> {
        let waiting = &self.why_not.spare.waiting;
        let node_of = |it: &Waiting| self.vertices[it.at].id.node();
        let spare =
            waiting.iter().flat_map(|it| it.left.iter().map(|&left| (node_of(it), left.clone())));
        let lacking = waiting.iter().filter_map(|it| self.pattern_of(it.at)).unique().cloned();
        let (spare, lacking) = (spare.collect_vec(), lacking.collect());
        spare.first()?;
        let cure = self.cheapest_cure(root);
        let is_unheard = cure.as_ref().is_some_and(|it| it.0.of(CureCost::Unheard) > 0);
        let has_cure = cure.as_ref().is_some_and(|it| it.0.of(CureCost::Invention) == 0);
        let cure = cure.filter(|it| it.0.above(CureCost::Change).iter().all(|&it| it == 0));
        let cures = cure
            .and_then(|it| it.1.into_iter().exactly_one().ok())
            .and_then(|at| Some((self.vertices[at].id.node(), self.step_at(at)?.record.position)));
        let found =
            Found { cures: cures.into_iter().collect(), has_cure, is_unheard, spare, lacking };
        let (nominees, harmless) =
            self.nominees(root, &found).filter(|_| self.wanted.is_empty())?;
        let mut first = self.vertices.len();
        if let Nominees::Links(links, _) | Nominees::Underway(links) | Nominees::Border(links) =
            &nominees
        {
            self.why_not.spare.links.extend(links);
            self.look_along(links, &found.spare);
            self.widen();
            if let Nominees::Links(_, paths) = &nominees {
                self.follow_paths_of(paths);
            }
            self.note_tentative(first);
            first = self.vertices.len();
        }
        self.gaps.extend(harmless);
        let may_fill = self.gaps.iter().any(|gap| gap.retry());
        let is_enough = match (nominees, self.cheapest_cure(root)) {
            (Nominees::All, _) | (_, None) => false,
            (Nominees::NoSource | Nominees::Border(_), _) => true,
            // No change keeps away what will come by itself.
            (Nominees::Underway(_), Some((cost, _))) => {
                cost.above(CureCost::Wait).iter().all(|&it| it == 0)
            }
            (_, Some((cost, _))) => {
                cost.of(CureCost::Invention) == 0 && (may_fill || cost.of(CureCost::Unknown) == 0)
            }
        };
        if !is_enough && self.wanted.is_empty() {
            self.why_not.spare.is_used_up = true;
            self.widen();
            self.note_tentative(first);
        }
        Some(())
    }

    /// Its cost and its leaves, by the ways that have been found so far.
    fn cheapest_cure(&self, root: usize) -> Option<(Cost, Vec<usize>)> {
        let (subject, mut ways) = (self.subject(), self.ways_to_win());
        ways.extend(self.why_not.ways.iter().cloned());
        ways.iter_mut().for_each(|way| self.weigh(way, &subject));
        let search = Search::new(&ways);
        let cures = search.cheapest(Goal::Vertex(root), &HashSet::default())?;
        Some((cures.cost, cures.leaves_of_one.iter().map(|it| it.2).collect()))
    }

    /// Asks at once for all that some links are likely to lack: what is `spare` elsewhere.
    fn look_along(&mut self, links: &[Link], spare: &[(NodeId, Pattern)]) {
        for &(node, peer) in links.iter().unique() {
            for belief in spare.iter().map(|it| it.1.with_peer(peer)).unique() {
                self.look_ahead(node, &belief);
            }
        }
    }

    /// Follows each of some beliefs in place of the spare message that has its key.
    fn follow_paths_of(&mut self, beliefs: &[(NodeId, Pattern)]) {
        let by_key = beliefs.iter().unique().into_group_map_by(|it| (it.0, it.1.keys_only()));
        let (first, mut found, mut on_paths) =
            (self.vertices.len(), Vec::new(), HashSet::default());
        for Waiting { at, absence, left } in &self.why_not.spare.waiting {
            let node = self.vertices[*at].id.node();
            for (_, belief) in
                left.iter().filter_map(|&it| by_key.get(&(node, it.clone()))).flatten()
            {
                let key = belief.keys_only();
                for value in self.cluster.latest_program().pattern_values(belief) {
                    if let Some(Value::Path(path)) = value {
                        on_paths.extend(path);
                    }
                }
                for mut way in absence.ways.iter().filter(|way| lacks_any(way, &[&key])).cloned() {
                    way.missing_mut().filter(|it| **it == key).for_each(|it| *it = belief.clone());
                    found.extend((!lacks_any(&way, left)).then_some((*at, way)));
                }
            }
        }
        for (node, belief) in beliefs.iter().unique().filter(|it| on_paths.contains(&it.0)) {
            self.look_ahead(*node, belief);
        }
        for (at, way) in found {
            self.follow_ways(at, [&way].into_iter(), |_| false);
        }
        self.expand_from(first);
    }

    /// Follows what is no longer spare, and all that it leads to.
    fn widen(&mut self) {
        let first = self.vertices.len();
        for Waiting { at, absence, left } in std::mem::take(&mut self.why_not.spare.waiting) {
            let still_left = self.set_aside(at, absence);
            let new = Vec::from_iter(left.into_iter().filter(|it| !still_left.contains(it)));
            let node = self.vertices[at].id.node();
            for belief in new.iter().filter(|it| absence.missing.contains(it)) {
                self.absent_cause(at, node, belief);
            }
            let ways = absence.ways.iter();
            let ways = ways.filter(|way| lacks_any(way, &new) && !lacks_any(way, &still_left));
            self.follow_ways(at, ways, |_| false);
        }
        self.expand_from(first);
    }

    /// Asks for both ends of an absent message at once, since no log leads there by itself.
    fn look_ahead(&mut self, node: NodeId, belief: &Pattern) {
        let stood = self.why_not.stood;
        let absence = |keys: Pattern| Task::Query(LogQuery::absence(&keys, stood));
        if let Some(peer) = belief.peer().filter(|&peer| self.is_in_fleet(peer)) {
            self.find(node, &absence(belief.clone()));
            self.find(peer, &absence(belief.mirrored(node)));
        }
    }

    fn is_in_fleet(&self, node: NodeId) -> bool {
        self.why_not.outset.is_some_and(|it| it.fleet.binary_search(&node).is_ok())
    }
}

pub(super) fn lacks_any(way: &Way, beliefs: &[&Pattern]) -> bool {
    way.missing().any(|it| beliefs.contains(&it))
}
