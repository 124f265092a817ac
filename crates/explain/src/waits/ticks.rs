//! A send names the last change of its tick as its trigger, although what it led to may have needed only
//! an earlier one.

use inquest_log::Record;
use inquest_lookups::{TrailFinding, TrailQuery};
use itertools::Itertools;

use crate::graph::Graph;

impl<'w> Graph<'w> {
    /// If a trail's cause made no difference to its start, makes the last send that carried an earlier
    /// change lead to that. None if the trail stays as it is.
    pub(super) fn divert(&mut self, trail: &[usize]) -> Option<()> {
        self.can_be_tried(trail, false)?;
        let shared = trail.iter().filter_map(|&at| Some((at, self.earlier_in_tick(at)?)));
        let (send, earlier) = shared.collect_vec().pop().filter(|_| self.wanted.is_empty())?;
        let gaps = self.gaps.len();
        let instead = self.instead_of_cause(trail);
        self.trails.has_more_waits |= self.gaps.len() > gaps;
        instead?;
        let next = self.expanded(self.vertices[send].id.node(), earlier.position, send)?;
        self.vertices[send].trigger = Some(next);
        self.vertices[send].next.push(next);
        Some(())
    }

    /// For a send, the last change of another key that went into it before its trigger.
    fn earlier_in_tick(&mut self, at: usize) -> Option<&'w Record> {
        let send = &self.step_at(at)?.record;
        send.entry.event().filter(|event| event.tuple.is_outgoing())?;
        let trigger = &self.step_at(self.vertices[at].trigger?)?.record;
        let (key, query) = (trigger.entry.event()?.tuple.key(), TrailQuery::Carried(send.position));
        let found = self.prover.trail_query(self.prover.vertices[at].id.node(), query, Some(at))?;
        let TrailFinding::Records(changes) = found else { return None };
        changes.iter().rfind(|it| {
            it.position < trigger.position
                && it.entry.event().is_some_and(|it| it.tuple.key() != key)
        })
    }
}
