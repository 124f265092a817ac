//! What a retry needed besides itself. Until that was ready, no earlier attempt cost any time.

use std::collections::VecDeque;

use foldhash::HashMap;
use inquest_lookups::{Finding, LogQuery, RACE_MS};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::Cause;
use inquest_sealed::cap::Cap;
use inquest_sealed::view::message_in;

use crate::graph::Graph;

const STEPS: Cap = Cap::new(
    8_192,
    "only {} steps after a retry were searched for its inputs, so an earlier attempt may have waited for one",
);

type Place = (NodeId, Position);

impl Graph<'_> {
    /// For a trail that ends at a retry: the last condition of the steps after it that came before it and after
    /// `since`. What lies beyond the next choice waits for that one's application.
    pub(super) fn last_input_of_retry(&mut self, trail: &[usize], since: Time) -> Option<usize> {
        let (&retry, after) = trail.split_last()?;
        let top =
            after.iter().copied().rfind(|&at| self.is_choice(at)).or(after.first().copied())?;
        let (start, made) = (self.place_of(top)?, self.step_at(retry)?.record.time);
        let since = since.plus_ms(RACE_MS);
        (since < made).then_some(())?;
        let (mut due, mut cited_by, mut last) = (VecDeque::from([start]), HashMap::default(), None);
        while let Some(place @ (node, position)) = due.pop_front() {
            if STEPS.is_exceeded_by(cited_by.len(), self.cluster, &mut self.trails.limits) {
                break;
            }
            let Some(Finding::Step(step)) = self.query(node, LogQuery::step(position), Some(retry))
            else {
                continue;
            };
            let Some(event) = step.record.entry.event().filter(|_| !step.is_baseless()) else {
                continue;
            };
            let mut next = Vec::<Place>::new();
            match (&event.cause, message_in(&step.record)) {
                _ if step.record.time < made => last = last.max(Some((step.record.time, place))),
                (_, Some(message)) => next.push((message.tuple.peer(), message.sent_at)),
                (Cause::Choice { .. }, _) if place != start => {}
                (Cause::Rule { support, .. } | Cause::Choice { support, .. }, _) => {
                    next.extend(support.iter().map(|&it| (node, it)));
                }
                _ => {}
            }
            next.retain(|it| *it != start && !cited_by.contains_key(it));
            cited_by.extend(next.iter().map(|&it| (it, place)));
            due.extend(next);
        }
        let (_, last) = last.filter(|it| it.0 >= since && self.wanted.is_empty())?;
        let mut way =
            Vec::from_iter(std::iter::successors(Some(last), |it| cited_by.get(it).copied()));
        way.pop();
        way.into_iter().rev().try_fold(top, |at, place| {
            let next = match self.vertices[at].id.node() == place.0 {
                true => self.add_condition_at(at, place.1),
                false => self.vertices[at].trigger.filter(|&it| self.place_of(it) == Some(place)),
            };
            next.filter(|&it| self.first_doubt(&[it]).is_none())
        })
    }
}
