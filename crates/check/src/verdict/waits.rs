//! `why-late`: the waits on the chain of triggers that decided when a change happened.

use std::cmp::Reverse;

use inquest_roster::{NodeId, Position, Time};
use inquest_rules::Cause;

use super::graph::{Body, Graph};
use crate::answer::WaitKind;
use crate::queries::{TrailFinding, Work};
use crate::view::message_in;
use crate::{LogQuery, TrailQuery};

const MAX_WAITS: usize = 50;
/// So many of the longest waits are held against signatures, and searched for other work.
const MAX_EXAMINED: usize = 16;
/// Shorter waits are the ordinary pace of ticks.
const EXAMINED_MS: u64 = 100;

pub(super) struct Wait<'w> {
    pub node: NodeId,
    pub peer: Option<NodeId>,
    pub kind: WaitKind,
    pub from: Time,
    pub to: Time,
    /// The vertex that ended it.
    pub vertex: usize,
    pub is_self_reported: bool,
    pub work: Option<&'w Work>,
}

impl<'w> Graph<'w> {
    pub fn follow_waits(&mut self) -> Option<()> {
        let (mut trail, mut waits) = (vec![self.root?], Vec::new());
        while let Some(&at) = trail.last().filter(|_| trail.len() <= self.vertices.len()) {
            // What a false step cites could put the wait at any node.
            if self.first_doubt(&[at]).is_some() {
                break;
            }
            // Of a send that waited for its session, that is what made it due.
            let Some(&cause) = self.vertices[at].next.last() else { break };
            let mut wait = self.wait_between(cause, at)?;
            let receive = trail.len().checked_sub(2).map(|index| trail[index]);
            if wait.kind == WaitKind::Reset
                && let Some(lost) = receive.and_then(|receive| self.lost_in_reset(receive))
            {
                wait.from = wait.from.max(lost);
                waits.push(wait);
                trail.extend(self.vertices[at].trigger);
                break;
            }
            waits.push(wait);
            trail.push(cause);
        }
        self.trails.from.insert(trail[0], trail);
        let paused = self.wait_for_paused_root(&waits);
        let longest_first = |wait: &Wait| Reverse(wait.to.ms_since(wait.from));
        waits.sort_by_key(longest_first);
        let mut earlier = Vec::new();
        for wait in waits.iter_mut().take(MAX_EXAMINED) {
            if wait.to.ms_since(wait.from) >= EXAMINED_MS {
                earlier.extend(self.examine(wait).unwrap_or_default());
            }
        }
        waits.append(&mut earlier);
        waits.extend(paused);
        waits.retain(|wait| wait.from < wait.to);
        waits.sort_by_key(longest_first);
        waits.truncate(MAX_WAITS);
        self.trails.waits = waits;
        Some(())
    }

    fn wait_between(&self, cause: usize, at: usize) -> Option<Wait<'w>> {
        let (vertex, record) = (&self.vertices[at], &self.step_at(at)?.record);
        let from = match &self.vertices[cause].body {
            Body::Message { time, .. } => *time,
            _ => self.step_at(cause)?.record.time,
        };
        let event = record.entry.event()?;
        let (kind, peer) = match event.cause {
            Cause::Receive { .. } => (WaitKind::InFlight, Some(event.tuple.peer())),
            Cause::Choice { .. } => (WaitKind::Choice, None),
            _ if !event.tuple.is_outgoing() => (WaitKind::Queued, None),
            _ if vertex.trigger == Some(cause) => (WaitKind::Unsent, Some(event.tuple.peer())),
            _ => (WaitKind::Reset, Some(event.tuple.peer())),
        };
        let (node, is_self_reported) = (vertex.id.node(), kind != WaitKind::InFlight);
        Some(Wait {
            node,
            peer,
            kind,
            from,
            to: record.time,
            vertex: at,
            is_self_reported,
            work: None,
        })
    }

    /// A node that catches up after a pause dates each batch by when it was sent. Further up the
    /// trail, its next send shows the delay. For the change itself, only its block's close does.
    fn wait_for_paused_root(&mut self, waits: &[Wait<'w>]) -> Option<Wait<'w>> {
        let time = waits.first()?.to;
        let mut at_root = waits.iter().take_while(|wait| wait.to == time);
        let receive = at_root.find(|wait| wait.kind == WaitKind::InFlight)?;
        let stall =
            self.trail_query(receive.node, TrailQuery::Stall(time), Some(receive.vertex))?;
        let &TrailFinding::Stall { until: to, had_begun: true } = stall else { return None };
        Some(Wait { from: time, to, is_self_reported: true, ..*receive })
    }

    /// When a reset took away the very belief that a receive brings back.
    fn lost_in_reset(&mut self, receive: usize) -> Option<Time> {
        let record = &self.step_at(receive)?.record;
        let (node, query) =
            (self.vertices[receive].id.node(), TrailQuery::Earlier(record.position));
        let TrailFinding::Records(earlier) = self.trail_query(node, query, Some(receive))? else {
            return None;
        };
        let [.., held, lost] = &earlier[..] else { return None };
        let was_reset = matches!(lost.entry.event()?.cause, Cause::Reset { .. });
        (was_reset && held.entry.event()?.tuple == record.entry.event()?.tuple).then_some(lost.time)
    }

    /// Names the work that a wait was behind. A message is in flight only from the time that its
    /// sender signed it, so this also returns the waits before that: the receiver's for as long as it
    /// could take nothing, and then the sender's.
    fn examine(&mut self, wait: &mut Wait<'w>) -> Option<Vec<Wait<'w>>> {
        let (record, under) = (&self.step_at(wait.vertex)?.record, Some(wait.vertex));
        let mut earlier = Vec::new();
        if let Some(message) = message_in(record) {
            let query = LogQuery::Batch { position: record.position };
            let signed = self.receipt(wait.node, query, under).ok()?.0.commitment.body.time;
            let signed = signed.clamp(wait.from, wait.to);
            let (node, peer) = (message.tuple.peer(), Some(wait.node));
            let ready = self.receiver_ready(wait, node, record.position).clamp(wait.from, signed);
            earlier.push(Wait { to: ready, ..*wait });
            earlier.push(Wait {
                node,
                peer,
                kind: WaitKind::Unsent,
                from: ready,
                to: signed,
                ..*wait
            });
            wait.from = signed;
        }
        if matches!(wait.kind, WaitKind::InFlight | WaitKind::Unsent) {
            let query = TrailQuery::Work { since: wait.from, before: record.position };
            if let Some(TrailFinding::Work(Some(work))) = self.trail_query(wait.node, query, under)
            {
                (wait.kind, wait.work, wait.is_self_reported) =
                    (WaitKind::Queued, Some(work), true);
            }
        }
        Some(earlier)
    }

    /// When the receiver at which `wait` ends could first have taken a new batch from `sender`.
    fn receiver_ready(&mut self, wait: &Wait, sender: NodeId, receive: Position) -> Time {
        let since = wait.from;
        let mut until = |node, query| match self.trail_query(node, query, Some(wait.vertex)) {
            Some(TrailFinding::Until(until) | TrailFinding::Stall { until, .. }) => *until,
            _ => since,
        };
        let behind = until(wait.node, TrailQuery::Backlog { sender, since, before: receive });
        let stalled = until(wait.node, TrailQuery::Stall(since));
        // A sender that stood still for as long would have signed no sooner.
        if stalled > until(sender, TrailQuery::Stall(since)) { stalled.max(behind) } else { behind }
    }
}
