//! The links that were down at the start of a period, and up at its end.

use inquest_log::Entry;
use inquest_lookups::{Finding, LogQuery, Task, TrailFinding, TrailQuery};
use inquest_roster::{NodeId, Position, Time};
use itertools::Itertools;

use super::Past;
use crate::differences::search::Place;
use crate::graph::Graph;

/// A link's receiver and sender.
pub(in crate::differences) type Ends = (NodeId, NodeId);

impl<'w> Past<'w> {
    /// By the fleet's notes, or else among the links that have been read.
    pub fn reopened(&self, graph: &mut Graph<'w>) -> Vec<Ends> {
        if self.has_notes() {
            let sessions = self.sessions().into_iter();
            return sessions.filter(|(_, it)| it.is_up && !it.was_up).map(|it| it.0).collect();
        }
        let mut found = Vec::new();
        for receiver in self.links.keys().map(|ends| ends.0).dedup() {
            found.extend(self.reopened_at(graph, receiver).iter().map(|it| (receiver, it.0)));
        }
        found.retain(|ends| self.links.get(ends).is_some_and(|it| it.is_followed));
        found
    }

    pub fn ask_for_reopened(&self, graph: &mut Graph<'w>) {
        let task = Task::Query(TrailQuery::Reopened(self.period).into());
        self.heard.keys().map(|it| it.0).dedup().for_each(|node| _ = graph.find(node, &task));
    }

    /// The record with which the sender opened the session in the period, if the logs of both ends bear that out.
    pub fn opening(
        &self,
        graph: &mut Graph<'w>,
        (receiver, sender): Ends,
    ) -> Option<(Place, Time)> {
        let &place = self.reopened_at(graph, receiver).iter().find(|it| it.0 == sender)?;
        let time = graph.time_of_opening(place, receiver, self.under)?;
        (time > self.period.since).then_some((place, time))
    }

    fn reopened_at(&self, graph: &mut Graph<'w>, receiver: NodeId) -> &'w [(NodeId, Position)] {
        let query = TrailQuery::Reopened(self.period);
        match graph.trail_query(receiver, query, Some(self.under)) {
            Some(TrailFinding::Reopened(sessions)) => sessions,
            _ => &[],
        }
    }
}

impl Graph<'_> {
    /// None unless the sender's record opens a session to the receiver.
    pub(in crate::differences) fn time_of_opening(
        &mut self,
        (sender, position): Place,
        receiver: NodeId,
        under: usize,
    ) -> Option<Time> {
        let step = self.query(sender, LogQuery::step(position), Some(under));
        let Finding::Step(step) = step? else { return None };
        (step.record.entry == Entry::Open { peer: receiver }).then_some(step.record.time)
    }
}
