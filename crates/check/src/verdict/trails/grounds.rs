//! The values that an answer shows without their causes: those that did not last, and messages in flight.
//!
//! Their own steps are checked like any other. But a correct node passes on a liar's false value, so
//! each is also traced back to inputs, and the record at which that fails is added to the answer.

use foldhash::HashSet;
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::Pattern;

use crate::queries::{Finding, TrailFinding};
use crate::verdict::graph::{Body, Graph, Id, Vertex};
use crate::{LogQuery, Task, TrailQuery};

impl Graph<'_> {
    /// Traces those among the first `count` vertices. The trails of leads are not verified anyway.
    pub fn trace_folded(&mut self, count: usize) {
        let mut seen = HashSet::default();
        for at in 0..count {
            let start = match &self.vertices[at] {
                Vertex {
                    id: Id::InFlight(node, send),
                    body: Body::Message { message, .. },
                    ..
                } if message.present => (*node, *send),
                &Vertex { id: Id::Record(node, position), .. }
                    if !self.folded_causes(at).is_empty()
                        && self.is_kept_by_a_liar(at) != Some(true) =>
                {
                    (node, position)
                }
                _ => continue,
            };
            for (node, position) in self.flaws_under(at, start, &mut seen) {
                self.add_flawed(node, position, at);
            }
        }
    }

    /// Whether the root rests on a send only because its receiver's log is false. That names the liar,
    /// and the dead path behind it can be as long as the hunt was. None if that state was not read.
    pub fn is_kept_by_a_liar(&self, at: usize) -> Option<bool> {
        let send = &self.step_at(at)?.record.entry.event()?.tuple;
        if !send.is_outgoing() || !self.trails.dead_ends.contains(&at) {
            return Some(false);
        }
        let is_false = |(node, keys, time): &(NodeId, Pattern, Time)| match self
            .peek(*node, &Task::Query(LogQuery::interval(keys, *time, *time)))?
        {
            Finding::Replay(replay) => Some(replay.offence.is_some()),
            _ => None,
        };
        self.upstream.keys().filter(|it| it.0 == send.peer()).filter_map(is_false).max()
    }

    /// Adds a record whose own checks will name a node, or list a gap.
    pub fn add_flawed(&mut self, node: NodeId, position: Position, under: usize) {
        if !self.has(&Id::Record(node, position))
            && let Some(flawed) = self.expanded(node, position, under)
        {
            self.trails.behind.insert(flawed, under);
        }
    }

    /// The records that do not follow from what they cite, and the receives whose send was not found.
    fn flaws_under(
        &mut self,
        at: usize,
        (node, position): (NodeId, Position),
        seen: &mut HashSet<(NodeId, Position)>,
    ) -> Vec<(NodeId, Position)> {
        let (mut flaws, mut due) = (Vec::new(), Vec::new());
        if let Some(TrailFinding::Grounds(Some(grounds))) =
            self.trail_query(node, TrailQuery::Grounds(position), Some(at))
        {
            due.push((node, grounds));
        }
        while let Some((node, grounds)) = due.pop() {
            flaws.extend(grounds.baseless.iter().map(|&position| (node, position)));
            for (keys, time) in &grounds.standing {
                let time = self.question.scope.cutoff().max(*time);
                let trust = self.verify_upstream(node, keys, time, Some(at));
                self.doubt_question(node, trust);
            }
            for (receive, sender, query) in &grounds.receives {
                if !seen.insert((node, *receive)) || self.has(&Id::Record(node, *receive)) {
                    continue;
                }
                match self.trail_query(*sender, query.clone(), Some(at)) {
                    Some(TrailFinding::Grounds(Some(grounds))) => due.push((*sender, grounds)),
                    Some(_) => flaws.push((node, *receive)),
                    // A liar can believe a node that does not exist.
                    None if self.seal.row(*sender).is_none() => flaws.push((node, *receive)),
                    None => {}
                }
            }
        }
        flaws
    }
}
