//! The time before a trail began, in which something was ready and was held up.

use inquest_log::Record;
use inquest_roster::Time;
use itertools::Itertools;

use super::Wait;
use crate::TrailQuery;
use crate::answer::WaitKind;
use crate::queries::{Hold, HoldQuery, TrailFinding};
use crate::verdict::graph::Graph;

struct Held<'w> {
    ready: &'w Record,
    /// What it waited for before an earlier effect is no part of this wait.
    had_effect: bool,
    /// Latest first.
    held: Vec<Wait<'w>>,
}

impl<'w> Graph<'w> {
    /// Adds the waits of what a trail's cause set free, and gives the vertex that had been ready.
    pub(super) fn wait_behind(
        &mut self,
        trail: &[usize],
        waits: &mut Vec<Wait<'w>>,
    ) -> Option<usize> {
        let cause = *trail.last()?;
        let (node, to) = (self.vertices[cause].id.node(), self.step_at(cause)?.record.time);
        let held = trail.iter().rev().filter_map(|&vertex| {
            let peer = Some(self.vertices[vertex].id.node()).filter(|&place| place != node);
            let (kind, from, is_self_reported, work) = (WaitKind::Held, to, true, None);
            let wait = Wait { node, peer, kind, from, to, vertex, is_self_reported, work };
            if self.is_choice(vertex) { self.banned(wait) } else { self.blocked(wait) }
        });
        // All steps are asked about at once.
        let Held { ready, had_effect, held } = held.collect_vec().into_iter().next()?;
        let (scope, Wait { from, vertex, .. }) = (self.question.scope, held[0]);
        let opened = if scope.is_instant() { Time(0) } else { scope.from };
        let is_cut = from < opened;
        if is_cut {
            let limit = format!(
                "it was held up from {from} on; start the window before that to count it all"
            );
            self.trails.limits.insert(limit);
            self.trails.has_more_waits = true;
            waits.push(Wait { from: opened, ..held[0] });
        } else {
            waits.extend(held.into_iter().map(|wait| Wait { to: wait.to.min(to), ..wait }));
        }
        self.add_condition(vertex, ready).filter(|_| !is_cut && !had_effect)
    }

    /// The times in which the rules forbade a choice, and its application's between them.
    fn banned(&mut self, last: Wait<'w>) -> Option<Held<'w>> {
        let occasion = self.occasion(last.vertex)?;
        let met = occasion.met.as_ref().filter(|met| met.time <= last.to)?;
        let (ban, earlier) = occasion.bans.split_first()?;
        if occasion.trigger()?.position != ban.lifted_by.position {
            return None;
        }
        let own = Wait { node: self.vertices[last.vertex].id.node(), peer: None, ..last };
        let (mut waits, mut to) = (vec![Wait { from: ban.since, ..last }], ban.since);
        for ban in earlier {
            waits.push(Wait { kind: WaitKind::Choice, from: ban.lifted_by.time, to, ..own });
            waits.push(Wait { from: ban.since, to: ban.lifted_by.time, ..own });
            to = ban.since;
        }
        waits.push(Wait { kind: WaitKind::Choice, from: met.time, to, ..own });
        Some(Held { ready: met, had_effect: false, held: waits })
    }

    fn blocked(&mut self, wait: Wait<'w>) -> Option<Held<'w>> {
        let step = self.step_at(wait.vertex).filter(|step| step.rule.is_some())?;
        let topic = self.step_at(self.root?)?.record.entry.key()?.0;
        let asked = HoldQuery { position: step.record.position, until: wait.to, topic };
        let (node, query) = (self.vertices[wait.vertex].id.node(), TrailQuery::Hold(asked.into()));
        let TrailFinding::Hold(hold) = self.trail_query(node, query, Some(wait.vertex))? else {
            return None;
        };
        let &Hold { ref ready, had_effect, since } = hold.as_deref()?;
        let held = vec![Wait { from: since, ..wait }];
        // The value can be lost before the hold begins, as when a link goes down at its far end first.
        (self.had_arrived_until() < Some(ready.time)).then_some(Held { ready, had_effect, held })
    }

    /// When the root's key last lost the very value that it gets. What comes back was not late.
    fn had_arrived_until(&mut self) -> Option<Time> {
        let event = self.step_at(self.root?)?.record.entry.event()?;
        let is_same = |record: &Record| {
            record.entry.event().is_some_and(|it| it.present && it.tuple == event.tuple)
        };
        let earlier = self.earlier(self.root?).array_windows();
        earlier.rev().find(|[held, _]| is_same(held)).map(|[_, lost]| lost.time)
    }
}
