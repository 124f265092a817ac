//! Why a node lacked a message: it was not sent, it had not arrived, or its link had been reset.

use std::collections::VecDeque;

use foldhash::HashSet;
use inquest_log::{Key, Record};
use inquest_lookups::{
    Absence, Dropped, Fate, TrailFinding, TrailQuery, WhyNotFinding, WhyNotQuery, is_exclusion,
};
use inquest_proof::{GapReason, Id, Trust};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Pattern};
use inquest_sealed::answer::Outcome;
use itertools::Itertools;

use super::Reason;
use super::cures::{CureCost, Goal, Way};
use crate::graph::Graph;

/// A message that has been on its way for longer than this has not reopened a link that was reset.
const PROMPT_MS: u64 = 1_000;
/// Of the messages that a reset dropped, one of the first few mostly still stands at its sender.
const ASKED_AT_ONCE: usize = 8;

impl<'w> Graph<'w> {
    /// Returns a note on the absence `at`, if its vertices do not say all.
    pub(super) fn follow_senders(
        &mut self,
        at: usize,
        pattern: &Pattern,
        belief: &'w Absence,
    ) -> Option<String> {
        let node = self.vertices[at].id.node();
        let is_idle = |it: &&(NodeId, _)| belief.standing.is_empty() && self.does_without(it.0, at);
        let (idle, senders): (Vec<_>, Vec<_>) = belief.senders.iter().partition(is_idle);
        let reset = belief.reset.filter(|(peer, _)| idle.iter().all(|it| it.0 != *peer));
        let edges = self.vertices[at].next.len();
        let reset = reset.and_then(|(peer, went)| Some((peer, self.reset_under(at, node, went)?)));
        // The reset is a vertex whatever the sender turns out to say, but not if the answer does without that.
        if reset.is_some_and(|(peer, _)| self.may_do_without(peer)) {
            let added = self.prover.vertices[at].next[edges..].iter();
            self.why_not.tentative.extend(added.map(|&went| (at, went)));
        }
        let reset_of = |peer| reset.filter(|it| it.0 == peer).map(|(_, reset)| reset);
        if pattern.peer().is_none() && !belief.senders.is_empty() {
            self.why_not.open_to.insert(node);
        }
        for (peer, sent) in senders {
            let unsent = self.absent_cause(at, *peer, sent);
            let sends = self.absence(*peer, sent, Some(at));
            if !belief.standing.is_empty() || belief.excluded.is_some() {
                continue;
            }
            if sends.is_some_and(|it| it.former.is_none()) {
                self.doubt_former(at, pattern, belief, (*peer, sent));
            }
            let mut way = Way::to(at);
            match (sends, reset_of(*peer)) {
                (Some(sends), reset) if !sends.standing.is_empty() => {
                    self.follow_stale(at, &[(*peer, sent.clone())], &mut way);
                    for send in &sends.standing {
                        self.unreceived(at, *peer, send, reset, way.clone());
                    }
                    continue;
                }
                (Some(_), _) => way.needs.extend(unsent.map(|it| (Goal::Vertex(it), None))),
                (None, Some(reset)) => way.leaves.push((Reason::Unheard, reset)),
                (None, None) => way.cost.add(CureCost::Unknown),
            }
            self.why_not.ways.push(way);
        }
        if let [(peer, _)] = idle[..] {
            return Some(format!("{} was cut off", self.cluster.roster().name(*peer)));
        }
        let peer = belief.excluded.filter(|_| belief.standing.is_empty())?;
        let leaf = match reset_of(peer) {
            Some(reset) if self.step_at(reset).is_some_and(|it| is_exclusion(&it.record)) => {
                (Reason::Expelled, reset)
            }
            Some(reset) => (Reason::Unheard, reset),
            None => (Reason::Excluded, at),
        };
        self.why_not.ways.push(Way { leaves: vec![leaf], ..Way::to(at) });
        self.why_not.excluded.push((at, leaf.1));
        Some(format!("the roster excludes {}", self.cluster.roster().name(peer)))
    }

    /// The node once believed what its sender did not stand by then. It may have made that up.
    fn doubt_former(
        &mut self,
        at: usize,
        pattern: &Pattern,
        belief: &Absence,
        (peer, sent): (NodeId, &Pattern),
    ) -> Option<()> {
        let (node, position, stood) =
            (self.vertices[at].id.node(), belief.former?, self.why_not.stood?);
        if let Trust::Faulty(_) = self.verify_span(node, pattern, stood, stood, Some(at)) {
            let mut way = Way::to(at);
            self.blame(at, position, Reason::WasFalse, &mut way);
            self.why_not.ways.push(way);
            // The path may be true although a value beside it is not.
            let (path, mut way) =
                (self.cluster.latest_program().with_paths_only(sent)?, Way::to(at));
            self.lacked(at, peer, &path, &mut way)?;
            self.why_not.ways.push(way);
        }
        Some(())
    }

    /// A choice is not all that is awaited if its message could not arrive. So where one is, each way
    /// that waits for a send over a link that is down also needs that link back. A way that waits for
    /// a node which stood still needs that node back, whichever link shows it.
    pub(super) fn follow_severed_links(&mut self) {
        let mut leaves = self.why_not.ways.iter().flat_map(|way| &way.leaves);
        // A node that stood still may wait for an excluded one only because it missed the news of another.
        let may_be_stale =
            |reason| matches!(reason, Reason::Excluded | Reason::Expelled) && !self.is_recursive();
        if !leaves.any(|&(reason, _)| reason == Reason::NotChosen || may_be_stale(reason)) {
            return;
        }
        let (first, asked_at) = (self.vertices.len(), self.question.subject.about().0);
        for index in 0..self.why_not.ways.len() {
            let Way { goal, needs, leaves, .. } = &self.why_not.ways[index];
            let Some(at) = goal.vertex() else { continue };
            let node = self.vertices[at].id.node();
            let reset = match (&needs[..], &leaves[..]) {
                (&[(Goal::Vertex(unsent), _)], []) => {
                    match (&self.vertices[at].id, &self.vertices[unsent].id) {
                        (Id::Absent(..), &Id::Absent(peer, _)) if peer != node => {
                            let gaps = self.gaps.len();
                            let reset = self.severing(at, node, peer, Time(0));
                            let is_up = reset.is_none() && self.gaps.len() == gaps;
                            if is_up { self.standstill(unsent) } else { reset }
                        }
                        _ => None,
                    }
                }
                (_, [(Reason::NotChosen, _)]) if Some(node) == asked_at => self.standstill(at),
                _ => None,
            };
            self.why_not.ways[index].leaves.extend(reset.map(|reset| (Reason::Reset, reset)));
        }
        self.note_standstills();
        self.expand_from(first);
    }

    /// A pause that no peer has answered with a reset leaves no record that could be a cause.
    fn note_standstills(&mut self) {
        let leaves = self.why_not.ways.iter().flat_map(|way| &way.leaves);
        for at in leaves.filter(|it| it.0 == Reason::NotChosen).map(|it| it.1).unique() {
            let vertex = &mut self.prover.vertices[at];
            if self.why_not.stood_still.contains(&vertex.id.node()) {
                let name = self.prover.cluster.roster().name(vertex.id.node());
                vertex.add_note(format!("{name} was paused or down"));
            }
        }
    }

    /// If the node of a vertex stood still, the vertex of a reset with which a peer gave it up.
    fn standstill(&mut self, at: usize) -> Option<usize> {
        let (node, asked_at) = (self.vertices[at].id.node(), self.question.subject.about().0);
        let WhyNotFinding::Standstill(Some(standstill)) =
            self.why_not_query(node, WhyNotQuery::Standstill, Some(at))?
        else {
            return None;
        };
        self.why_not.stood_still.insert(node);
        for &peer in standstill.peers.iter().sorted_by_key(|&&peer| Some(peer) != asked_at) {
            let gaps = self.gaps.len();
            let reset = self.severing(at, peer, node, standstill.since);
            // Once that peer can be read, its reset would take the place of a later peer's.
            if reset.is_some() || self.gaps.len() > gaps {
                return reset;
            }
        }
        None
    }

    /// The vertex of the reset, at or after a time, that has kept a node's link from a peer down. A
    /// peer that has nothing to send opens no session, so it must still stand by something that was
    /// dropped.
    fn severing(&mut self, at: usize, node: NodeId, peer: NodeId, since: Time) -> Option<usize> {
        let (query, gaps) = (WhyNotQuery::Severed(peer), self.gaps.len());
        let WhyNotFinding::Severed(Some((dropped, limits))) =
            self.why_not_query(node, query, Some(at))?
        else {
            return None;
        };
        for some in dropped.chunks(ASKED_AT_ONCE) {
            let mut went = None;
            for Dropped { position, sent, .. } in some.iter().filter(|it| it.time >= since) {
                if self.absence(peer, sent, Some(at)).is_some_and(|it| !it.standing.is_empty()) {
                    went = went.or(Some(*position));
                }
            }
            if went.is_some()
                || some[0].time < since
                || !self.wanted.is_empty()
                || self.gaps.len() > gaps
            {
                return self.reset_under(at, node, went?);
            }
        }
        self.trails.limits.extend(limits.iter().cloned());
        None
    }

    /// A node that stands still keeps what has been withdrawn since. To get that from it would cure
    /// nothing, so the way also needs whichever of those sends no longer stand, all the way up,
    /// and the end of whatever forbids one.
    pub(super) fn follow_stale(
        &mut self,
        at: usize,
        rests_on: &[(NodeId, Pattern)],
        way: &mut Way,
    ) {
        let fleet = self.why_not.outset.map(|outset| &outset.fleet);
        let (mut queue, mut seen) = (VecDeque::from_iter(rests_on), HashSet::default());
        while let Some(ground @ (holder, tuple)) = queue.pop_front() {
            // A sender that cannot be read is a gap, and no reason to think that it withdrew.
            if fleet.is_some_and(|fleet| fleet.contains(holder))
                && seen.insert(ground)
                && let Some(absence) = self.absence(*holder, tuple, Some(at))
            {
                self.lacked(at, *holder, tuple, way);
                queue.extend(&absence.rests_on);
                for keys in &absence.forbidden_by {
                    let blocker = Goal::Vertex(self.still_vertex(at, *holder, keys));
                    way.needs.push((blocker, Some(Outcome::Filtered)));
                }
            }
        }
    }

    /// A send that stood at the end of the window, and that its receiver did not believe then.
    fn unreceived(
        &mut self,
        at: usize,
        sender: NodeId,
        send: &Record,
        reset: Option<usize>,
        mut way: Way,
    ) {
        let Some(event) = send.entry.event() else { return };
        let key = Box::new(Key::from_slice(event.tuple.mirrored(sender).key()));
        let query = WhyNotQuery::Fate { key, sent: send.time };
        let node = self.vertices[at].id.node();
        let leaves = match self.why_not_query(node, query, Some(at)) {
            Some(&WhyNotFinding::Fate(Fate::Reset(went))) => {
                [self.reset_under(at, node, went).map(|reset| (Reason::Reset, reset)), None]
            }
            // It had arrived, and was ended by a later message that the sender's log lacks.
            Some(&WhyNotFinding::Fate(Fate::OnItsWay(Some(last)))) if last > send.position => {
                // A receiver that backdates that message makes the sender look so, too.
                let is_false = matches!(*self.vertices[at].trust, Trust::Faulty(_));
                if !is_false && self.gaps.iter().all(|gap| gap.node != sender) {
                    self.gap(sender, Some(at), GapReason::LostMessage);
                }
                [None, None]
            }
            Some(WhyNotFinding::Fate(Fate::OnItsWay(_))) => {
                let is_held_up = self.question.scope.to.ms_since(send.time) > PROMPT_MS;
                let reset = is_held_up.then(|| reset.or_else(|| self.giving_up(at, sender)));
                let reset = reset.flatten().map(|reset| (Reason::Reset, reset));
                [reset, self.in_flight(at, sender, send).map(|leaf| (Reason::InFlight, leaf))]
            }
            Some(_) => [Some((Reason::Reset, at)), None],
            None => [None, None],
        };
        way.leaves.extend(leaves.into_iter().flatten());
        self.why_not.ways.push(if way.leaves.is_empty() {
            way.at_a_cost(CureCost::Unknown)
        } else {
            way
        });
    }

    /// The vertex of the reset with which the node of an absence has given a sender up, whichever messages that dropped.
    fn giving_up(&mut self, at: usize, sender: NodeId) -> Option<usize> {
        let (node, to) = (self.vertices[at].id.node(), self.question.scope.to);
        let query = TrailQuery::GivenUp(sender, to);
        let TrailFinding::Record(Some(reset)) = self.trail_query(node, query, Some(at))? else {
            return None;
        };
        self.cause(at, reset.position)
    }

    /// The vertex of the reset in which a node's belief `went`.
    fn reset_under(&mut self, at: usize, node: NodeId, went: Position) -> Option<usize> {
        let went = self.cause_at(at, node, went)?;
        let step = self.step_at(went)?;
        match step.record.entry.event()?.cause {
            Cause::Reset { reset } if step.causes().contains(&reset) && !step.is_baseless() => {
                self.record(node, reset, Some(went))
            }
            _ => Some(went),
        }
    }
}
