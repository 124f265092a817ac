//! What an obstacle at a node that stood still hides.
//!
//! Such a node keeps what has been withdrawn since, so the search takes its filter for all that is in
//! the way. A trial lifts the filter and has the node take its messages. If nothing comes of that,
//! the changes and resets that it missed are causes too.

use foldhash::HashSet;
use inquest_lookups::{WhyNotFinding, WhyNotQuery};
use inquest_proof::Id;
use inquest_roster::{NodeId, Time};
use inquest_rules::Tuple;
use itertools::Itertools;

use super::super::Reason;
use super::super::cures::{Goal, Leaf, Search, Way};
use super::super::runner::Runner;
use super::{Part, Suspect, Trials, reason_of};
use crate::graph::Graph;

/// With the node that holds it.
type Belief = (NodeId, Tuple);

impl<'w> Graph<'w> {
    pub(in super::super) fn behind_standstills(
        &mut self,
        mut causes: Vec<Leaf>,
        ways: &[Way],
    ) -> Vec<Leaf> {
        let subject = self.subject();
        let is_on_the_way = |&(reason, _, at): &Leaf| match reason {
            Reason::Withdrawn => !self.is_recursive() || !self.mentions(at, &subject),
            _ => matches!(
                reason,
                Reason::Blocked | Reason::Replaced | Reason::Holds | Reason::NeverWired
            ),
        };
        let obstacles = causes.iter().copied().filter(is_on_the_way);
        let by_node = obstacles.into_group_map_by(|it| self.vertices[it.2].id.node());
        for (node, own) in by_node.into_iter().sorted_by_key(|it| it.0) {
            let found = self.why_not_query(node, WhyNotQuery::Standstill, Some(own[0].2));
            let Some(WhyNotFinding::Standstill(Some(standstill))) = found else { continue };
            let since = standstill.since.minus_ms(self.longest_transit_at(node));
            for send in self.sends_above(&own, ways) {
                let (missed, stale) = self.missed_by(send, &own, ways, since).unwrap_or_default();
                for (suspect, end) in missed.iter().zip(self.follow_paths(send, &missed)) {
                    causes.extend(
                        suspect
                            .change
                            .as_ref()
                            .zip(end)
                            .map(|(it, at)| (reason_of(&it.1), None, at)),
                    );
                }
                for (receiver, belief) in stale {
                    causes.extend(
                        self.resets_behind(send, receiver, &belief, ways).into_iter().flatten(),
                    );
                }
            }
        }
        causes
    }

    /// What keeps the sender of a stale belief from standing by it, if a reset has a part in that.
    fn resets_behind(
        &mut self,
        at: usize,
        receiver: NodeId,
        belief: &Tuple,
        ways: &[Way],
    ) -> Option<Vec<Leaf>> {
        let (first, sent) = (
            self.vertices.len(),
            self.cluster.latest_program().pattern_of(belief)?.mirrored(receiver),
        );
        let unsent = self.lacked(at, belief.peer(), &sent, &mut Way::to(at))?;
        self.expand_from(first);
        self.note_tentative(first);
        let ways = self.with_new_ways(ways);
        let leaves =
            Search::new(&ways).cheapest(Goal::Vertex(unsent), &HashSet::default())?.leaves_of_one;
        leaves
            .iter()
            .any(|it| matches!(it.0, Reason::Reset | Reason::Unheard | Reason::Expelled))
            .then_some(leaves)
    }

    /// The absent sends that some obstacles at one node keep it from making.
    fn sends_above(&self, obstacles: &[Leaf], ways: &[Way]) -> Vec<usize> {
        let node = self.vertices[obstacles[0].2].id.node();
        let own = ways.iter().filter_map(|way| Some((way, way.goal.vertex()?)));
        let own = own.filter(|&(_, at)| self.vertices[at].id.node() == node);
        let edges = own.flat_map(|(way, at)| {
            let needs = way.needs.iter().filter_map(|(goal, _)| goal.vertex());
            needs.chain(way.leaves.iter().map(|it| it.1)).map(move |below| (below, at))
        });
        let above = edges.into_group_map();
        let (mut queue, mut seen) =
            (obstacles.iter().map(|it| it.2).collect_vec(), HashSet::default());
        while let Some(at) = queue.pop() {
            queue.extend(above.get(&at).into_iter().flatten().filter(|&&at| seen.insert(at)));
        }
        let is_send =
            |&at: &usize| matches!(&self.vertices[at].id, Id::Absent(_, it) if it.is_outgoing());
        seen.into_iter().filter(is_send).sorted().collect()
    }

    /// The changes since some time that would keep a send away if its node had no `obstacles`, and the
    /// stale beliefs that it would rest on.
    fn missed_by(
        &mut self,
        send: usize,
        obstacles: &[Leaf],
        ways: &[Way],
        since: Time,
    ) -> Option<(Vec<Suspect>, Vec<Belief>)> {
        let asked = self.pattern_of(send)?.clone();
        let mut trials = Trials::new(Runner::caught_up(self, send, &asked), asked);
        trials.gather_proposed(obstacles, ways);
        trials.granted =
            trials.suspects.iter().filter_map(|it| it.edits.first().cloned()).collect();
        let is_stale = trials.runner.keep_lag(true) && trials.cures(&[]);
        let stale = trials.runner.stale_grounds();
        trials.runner.keep_lag(false);
        if !is_stale
            || trials.outcome_of(&[]) != Ok(false)
            || !trials.runner.graph.wanted.is_empty()
        {
            return None;
        }
        trials.gather_changes();
        let recent = trials.left(|it| it.leaf.is_none() && it.time() >= Some(since));
        recent.iter().for_each(|&at| trials.suspects[at].edits.truncate(1));
        recent.iter().for_each(|&at| trials.try_alone(at));
        if !trials.is_cured() {
            trials.try_together(&recent);
        }
        let (mut suspects, _) = trials.finish(send)?;
        suspects.retain(|it| it.part < Part::NoneFound);
        Some((suspects, stale))
    }
}
