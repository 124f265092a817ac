//! Why a node lacked a message: it was not sent, it had not arrived, or its link had been reset.

use inquest_log::{Key, Record};
use inquest_roster::{NodeId, Position};
use inquest_rules::{Cause, Pattern};

use super::Reason;
use super::cures::{Goal, Toll, Way};
use crate::WhyNotQuery;
use crate::queries::{Absence, Fate, WhyNotFinding, is_exclusion};
use crate::verdict::graph::{Graph, Id};

/// A message that has been on its way for longer than this has not reopened a link that was reset.
const PROMPT_MS: u64 = 1_000;

impl<'w> Graph<'w> {
    /// Returns a note on the absence `at`, if its vertices do not say all.
    pub(super) fn follow_senders(
        &mut self,
        at: usize,
        pattern: &Pattern,
        belief: &'w Absence,
    ) -> Option<String> {
        // A vertex whatever the sender turns out to say, so that asking again only adds.
        let reset = belief.reset.and_then(|(peer, went)| Some((peer, self.reset_under(at, went)?)));
        let reset_of = |peer| reset.filter(|it| it.0 == peer).map(|(_, reset)| reset);
        if pattern.peer().is_none() && !belief.senders.is_empty() {
            self.why_not.open_to.insert(self.vertices[at].id.node());
        }
        for (peer, sent) in &belief.senders {
            let unsent = self.absent_cause(at, *peer, sent);
            let sends = self.absence(*peer, sent, Some(at));
            if sends.is_some_and(|sends| !sends.held.is_empty() || sends.is_unacknowledged) {
                self.verify_absence(at, &pattern.with_peer(*peer), true);
            }
            if !belief.standing.is_empty() || belief.excluded.is_some() {
                continue;
            }
            let mut way = Way::to(at);
            match (sends, reset_of(*peer)) {
                (Some(sends), reset) if !sends.standing.is_empty() => {
                    self.follow_stale(at, &sends.rests_on, &mut way);
                    for send in &sends.standing {
                        self.unreceived(at, *peer, send, reset, way.clone());
                    }
                    continue;
                }
                (Some(_), _) => way.needs.extend(unsent.map(|it| (Goal::Vertex(it), None))),
                (None, Some(reset)) => way.leaves.push((Reason::Unheard, reset)),
                (None, None) => way.cost.add(Toll::Unknown),
            }
            self.why_not.ways.push(way);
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
        Some(format!("the roster excludes {}", self.cluster.roster().name(peer)))
    }

    /// A choice is not all that is awaited if its message could not arrive. So where one is, each way
    /// that waits for a send over a link that is down also needs that link back.
    pub(super) fn follow_severed_links(&mut self) {
        let mut leaves = self.why_not.ways.iter().flat_map(|way| &way.leaves);
        if !leaves.any(|&(reason, _)| reason == Reason::NotChosen) {
            return;
        }
        let first = self.vertices.len();
        for index in 0..self.why_not.ways.len() {
            let Way { goal, needs, leaves, .. } = &self.why_not.ways[index];
            if let (&Goal::Vertex(at), &[(Goal::Vertex(unsent), _)], []) =
                (goal, &needs[..], &leaves[..])
                && let (Id::Absent(node, _), Id::Absent(peer, _)) =
                    (&self.vertices[at].id, &self.vertices[unsent].id)
                && node != peer
                && let Some(reset) = self.severing(at, *peer)
            {
                self.why_not.ways[index].leaves.push((Reason::Reset, reset));
            }
        }
        self.expand_from(first);
    }

    /// The vertex of the reset that has kept the link from a peer down. A peer that has nothing to
    /// send opens no session, so it must still stand by something that was dropped.
    fn severing(&mut self, at: usize, peer: NodeId) -> Option<usize> {
        let (node, query) = (self.vertices[at].id.node(), WhyNotQuery::Severed(peer));
        let WhyNotFinding::Severed(dropped) = self.why_not_query(node, query, Some(at))? else {
            return None;
        };
        let mut went = None;
        for (position, sent) in dropped {
            if self.absence(peer, sent, Some(at)).is_some_and(|it| !it.standing.is_empty()) {
                went = went.or(Some(*position));
            }
        }
        self.reset_under(at, went?)
    }

    /// A node that stands still keeps what has been withdrawn since. To get that from it would cure
    /// nothing, so the way also needs whichever of those sends no longer stand.
    pub(super) fn follow_stale(
        &mut self,
        at: usize,
        rests_on: &[(NodeId, Pattern)],
        way: &mut Way,
    ) {
        let fleet = self.why_not.outset.map(|outset| &outset.fleet);
        for (sender, sent) in rests_on {
            // A sender that cannot be read is a gap, and no reason to think that it withdrew.
            if fleet.is_some_and(|fleet| fleet.contains(sender))
                && self.absence(*sender, sent, Some(at)).is_some()
            {
                self.lacked(at, *sender, sent, way);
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
        let leaves = match self.why_not_query(self.vertices[at].id.node(), query, Some(at)) {
            Some(&WhyNotFinding::Fate(Fate::Reset(went))) => {
                [self.reset_under(at, went).map(|reset| (Reason::Reset, reset)), None]
            }
            // It had arrived, and was ended by a later message that the sender's log lacks.
            Some(&WhyNotFinding::Fate(Fate::OnItsWay(Some(last)))) if last > send.position => {
                if self.gaps.iter().all(|gap| gap.node != sender) {
                    self.gap(sender, Some(at), "its log lacks a message that its peer has", false);
                }
                [None, None]
            }
            Some(WhyNotFinding::Fate(Fate::OnItsWay(_))) => {
                let is_held_up = self.question.scope.to.ms_since(send.time) > PROMPT_MS;
                let reset = reset.filter(|_| is_held_up).map(|reset| (Reason::Reset, reset));
                [reset, self.in_flight(at, sender, send).map(|leaf| (Reason::InFlight, leaf))]
            }
            Some(_) => [Some((Reason::Reset, at)), None],
            None => [None, None],
        };
        way.leaves.extend(leaves.into_iter().flatten());
        self.why_not.ways.push(if way.leaves.is_empty() {
            way.at_a_cost(Toll::Unknown)
        } else {
            way
        });
    }

    /// The vertex of the reset in which a belief `went`.
    fn reset_under(&mut self, at: usize, went: Position) -> Option<usize> {
        let went = self.cause(at, went)?;
        let step = self.step_at(went)?;
        match step.record.entry.event()?.cause {
            Cause::Reset { reset } if step.causes().contains(&reset) && !step.is_baseless() => {
                self.record(self.vertices[at].id.node(), reset, Some(went))
            }
            _ => Some(went),
        }
    }
}
