//! One record, with every check that its own log can settle.

use inquest_log::{Entry, Read, Record};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Event, Tuple};

use super::scrutiny::{Scrutinised, Scrutiny};
use super::{Follow, Frame, LogQuery, Received, Rigour, changes, first_that_holds, trail, trigger};
use crate::view::message_in;
use crate::{Claim, View};

/// How far after a send, and through how many of its successors, the next one is looked for.
const SEARCH_MS: u64 = 120_000;
const MAX_LATER_SENDS: usize = 32;

#[derive(Debug)]
pub(crate) struct Step {
    pub record: Record,
    /// Older than the lookback, and so a leaf.
    pub standing: bool,
    /// The tuple that a derivation or a retraction superseded.
    pub before: Option<Tuple>,
    pub rule: Option<Box<str>>,
    /// The best candidate that lost, and what decided.
    pub runner_up: Option<Box<(Tuple, String)>>,
    /// For a send: it is known to have been the last of its key at all times before this.
    pub stood_before: Time,
    pub checked: Scrutinised,
    /// The causes that the walk goes on to, if not all.
    followed: Option<Vec<Position>>,
}

impl Step {
    pub(super) fn read(
        view: &View,
        frame: &Frame,
        position: Position,
        rigour: Rigour,
    ) -> Read<Self> {
        let mut step = Self {
            record: view.cause(position)?,
            standing: position < view.floor,
            before: None,
            rule: None,
            runner_up: None,
            stood_before: Time(0),
            checked: Scrutinised::default(),
            followed: None,
        };
        if !step.standing {
            step.followed = trail::followed(view, frame, &step.record)?;
        }
        let is_send = step.record.entry.event().is_some_and(|event| event.tuple.is_outgoing());
        if is_send && !step.standing && frame.follow != Follow::Effects {
            step.stood_before = stood_before(view, &step.record, frame.scope.to)?;
        }
        // A send from just before the lookback may be the cause of a receive from within it.
        let grace_ms = if is_send { view.cluster.longest_transit_ms() } else { 0 };
        if step.standing && step.record.time.plus_ms(grace_ms) < frame.scope.cutoff() {
            return Ok(step);
        }
        let lowered = view.lowered_to(position);
        let view = lowered.as_ref().unwrap_or(view);
        let claims = [Claim::DoesNotFollow { position }, Claim::Misdated { position }];
        step.checked.offence = first_that_holds(view, claims)?.map(Box::new);
        if let Entry::Upgrade { roster_version } = step.record.entry {
            step.checked.doubtful = !trigger::is_upgrade(view, position, roster_version)?;
        }
        let Some(event) = step.record.entry.event().cloned() else { return Ok(step) };
        if let Cause::Rule { rule, .. } | Cause::Choice { rule, .. } = event.cause {
            step.rule = view.rules_at(position)?.0.rule_name(rule).map(Box::from);
        }
        let given_back =
            matches!(event.cause, Cause::Input | Cause::Choice { .. }) && !event.present;
        if given_back || matches!(event.cause, Cause::Rule { .. }) {
            step.before = changes::superseded(view, position, &event)?;
        }
        if step.checked.offence.is_some() {
            return Ok(step);
        }
        let scrutiny = || {
            let mut scrutiny = Scrutiny::of_record(view, &step.record, rigour, frame.scope.to)?;
            scrutiny.causes_are_vertices =
                frame.follow != Follow::Effects && !step.standing && step.followed.is_none();
            Ok(scrutiny)
        };
        match &event.cause {
            Cause::Rule { support, .. } => step.check_rule(view, scrutiny()?, &event, support)?,
            Cause::Choice { support, .. } => step.check_choice(scrutiny()?, &event, support)?,
            _ => {}
        }
        Ok(step)
    }

    /// Whether it does not follow from what it cites. Liars can cite anything, and so lead a walk
    /// from one to the next through all of history.
    pub fn is_baseless(&self) -> bool {
        matches!(self.checked.offence.as_deref(), Some(Claim::DoesNotFollow { .. }))
    }

    /// The records of the same log that this one cites and the walk goes on to, its trigger first.
    pub fn local_causes(&self) -> Vec<Position> {
        let all = || if self.standing { Vec::new() } else { causes_of(&self.record) };
        self.followed.clone().unwrap_or_else(all)
    }

    pub fn trigger(&self) -> Option<Position> {
        trigger_of(&self.record)
    }

    /// For a send, the question that finds its receive.
    pub fn arrival(&self, node: NodeId) -> Option<(NodeId, LogQuery)> {
        let message = Box::new(crate::view::message_out(node, &self.record)?);
        let peer = self.record.entry.event()?.tuple.peer();
        Some((peer, LogQuery::Arrival { message, time: self.record.time }))
    }

    pub(super) fn follow_ups(&self, node: NodeId, frame: &Frame) -> Vec<(NodeId, LogQuery)> {
        let mut leads: Vec<_> = self.checked.follow_ups(node).collect();
        if frame.follow == Follow::Effects {
            leads.push((node, LogQuery::Effects { position: self.record.position }));
            leads.extend(self.arrival(node));
            return leads;
        }
        if !self.is_baseless() {
            leads
                .extend(self.local_causes().into_iter().map(|cause| (node, LogQuery::step(cause))));
        }
        if let Some(message) = message_in(&self.record).filter(|_| !self.standing) {
            leads.push(Received::source(node, message));
        }
        leads
    }

    /// The record must be the best of all that the rules give, not just something that they allow.
    fn check_rule(
        &mut self,
        view: &View,
        mut scrutiny: Scrutiny,
        event: &Event,
        support: &[Position],
    ) -> Read<()> {
        let position = self.record.position;
        let candidates = match scrutiny.program.pattern_of_key(event.tuple.key()) {
            Some(pattern) => scrutiny.evaluate(&pattern, event.present)?,
            None => Vec::new(),
        };
        let winner = candidates.first();
        let logged = event.present.then_some((&event.tuple, support));
        if winner.map(|winner| (&winner.tuple, &winner.support[..])) != logged {
            scrutiny.accuse_key(event.tuple.key(), position)?;
            scrutiny.accuse(support.iter().map(|&cause| Claim::Superseded { position, cause }))?;
        } else if let Some(winner) = winner
            && let Some(other) = candidates.iter().find(|other| other.tuple != winner.tuple)
        {
            let decided_by = scrutiny.program.decided_by(winner, other);
            self.runner_up = Some(Box::new((other.tuple.clone(), decided_by)));
        }
        self.checked = scrutiny.finish(support)?;
        if self.checked.offence.is_none() {
            self.checked.offence = trigger::overdue(view, &self.record, &candidates)?.map(Box::new);
        }
        Ok(())
    }

    /// Each requirement must have stood when the choice was made, and nothing that forbids it.
    fn check_choice(
        &mut self,
        mut scrutiny: Scrutiny,
        event: &Event,
        support: &[Position],
    ) -> Read<()> {
        let position = self.record.position;
        for &cause in support {
            if !scrutiny.stood(cause)? {
                let hidden = Claim::Unindexed { position: cause, before: position };
                scrutiny.accuse([Claim::Superseded { position, cause }, hidden])?;
            }
        }
        if event.present && !scrutiny.allows(&event.tuple)? {
            scrutiny.accuse([Claim::Disallowed { position }])?;
        }
        self.checked = scrutiny.finish(support)?;
        Ok(())
    }
}

fn trigger_of(record: &Record) -> Option<Position> {
    match &record.entry.event()?.cause {
        Cause::Rule { trigger, .. } | Cause::Reset { reset: trigger } => Some(*trigger),
        // The last requirement to be met is what made a choice possible.
        Cause::Choice { support, .. } => support.iter().copied().max(),
        Cause::Input | Cause::Receive { .. } => None,
    }
}

pub(super) fn causes_of(record: &Record) -> Vec<Position> {
    let support = match record.entry.event().map(|event| &event.cause) {
        Some(Cause::Rule { support, .. } | Cause::Choice { support, .. }) => &support[..],
        _ => &[],
    };
    let trigger = trigger_of(record);
    let others = support.iter().copied().filter(|&cause| Some(cause) != trigger);
    let earlier = trigger.into_iter().chain(others).filter(|&c| c < record.position);
    itertools::Itertools::unique(earlier).collect()
}

/// When a send was next superseded, as far as a short search up to `end` shows.
fn stood_before(view: &View, send: &Record, end: Time) -> Read<Time> {
    let Some((key, true)) = send.entry.key() else { return Ok(Time(0)) };
    let end = end.min(send.time.plus_ms(SEARCH_MS)).min(view.head.body.closed);
    let until = view.block_by_time(end)?.end;
    let later = view.log.changes(&key, send.position..until, MAX_LATER_SENDS)?;
    Ok(match &later[..] {
        [only] if only.position == send.position => end.plus_ms(1),
        [first, next, ..] if first.position == send.position => {
            view.log.record(next.position)?.time
        }
        _ => Time(0),
    })
}
