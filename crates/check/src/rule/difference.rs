//! Clause 3: a record is the difference that its step made, and its trigger is what made it.
//!
//! The replay runs from before the step up to the record, so the key must have been right before
//! and right after. That leaves no room to sit on a change and blame a later one.

use inquest_log::{Entry, Key, Read, Record};
use inquest_roster::Position;
use inquest_rules::{Cause, Derivation, Event};

use super::replay::Replayer;
use super::{Moment, Replay};
use crate::{Claim, View};

impl Replay {
    /// The claim that the record at `position` is what a correct node logs there.
    pub fn of_record(view: &View, position: Position) -> Read<Self> {
        let lowered = view.lowered_to(position);
        let view = lowered.as_ref().unwrap_or(view);
        let record = view.log.record(position)?;
        match record.entry.event() {
            Some(event @ &Event { cause: Cause::Rule { trigger, .. }, .. }) => {
                derivation(view, &record, event, trigger)
            }
            Some(event @ Event { cause: Cause::Choice { support, .. }, present: true, .. }) => {
                choice(view, &record, event, support)
            }
            Some(Event { cause: Cause::Receive { .. } | Cause::Reset { .. }, .. }) => {
                belief(view, &record)
            }
            _ => Ok(Self::default()),
        }
    }
}

fn derivation(view: &View, record: &Record, event: &Event, trigger: Position) -> Read<Replay> {
    let (position, key) = (record.position, Key::from_slice(event.tuple.key()));
    let start = match event.tuple.is_outgoing() {
        true => last_settled(view, record, &key)?,
        false => Moment { before: record.step, time: record.time },
    };
    let end = Moment { before: position + 1, time: record.time };
    let mut replayer = Replayer::new(view, start, end)?;
    let Some(keys) = view.rules_at(position)?.0.pattern_of_key(&key) else {
        replayer.accuse([Claim::DoesNotFollow { position }])?;
        return replayer.finish(Vec::new());
    };
    let old = replayer.live(&keys)?.next().cloned();
    let trigger = view.cause(trigger)?;
    if trigger.position < start.before {
        let flush = view.log.record(start.before - 1)?.step;
        replayer.accuse([Claim::StaleTrigger { position, flush }])?;
    }
    for change in [&trigger, record].into_iter().filter(|change| change.entry.event().is_some()) {
        if !replayer.has_change(change)? {
            replayer
                .accuse([Claim::Unindexed { position: change.position, before: end.before }])?;
        }
    }

    let (mut candidates, mut is_undone) = (Vec::new(), false);
    replayer.run(|replayer| {
        if replayer.now > trigger.position {
            candidates = replayer.candidates(&keys)?;
            is_undone |= !is_done(&candidates, event, old.as_ref());
        }
        Ok(())
    })?;
    if is_undone && trigger.entry.event().is_some() {
        replayer.accuse([])?;
    }
    if let [winner, rest @ ..] = &candidates[..]
        && let Some(other) = rest.iter().find(|other| other.tuple != winner.tuple)
        && !replayer.result.is_false
    {
        let decided_by = replayer.program.decided_by(winner, other);
        replayer.result.runner_up = Some(Box::new((other.clone(), decided_by)));
    }
    replayer.finish(vec![position])
}

/// Whether what a record reports has happened: its derivation is there, or the old one is gone.
/// That must hold from its trigger on, or else a later change of the same tick made the difference.
fn is_done(candidates: &[Derivation], event: &Event, old: Option<&Record>) -> bool {
    let Cause::Rule { rule, support, .. } = &event.cause else { return false };
    match old.and_then(|old| old.entry.event()).filter(|_| !event.present) {
        Some(old) => !candidates.iter().any(|it| it.tuple == old.tuple && it.rule == *rule),
        None => candidates.iter().any(|it| it.tuple == event.tuple && it.support == *support),
    }
}

/// The last moment before a send at which its key must have been up to date: the key's last send,
/// or the start of the block. When to end a tick in between is the node's own choice.
fn last_settled(view: &View, send: &Record, key: &[u8]) -> Read<Moment> {
    let block_start = view.log.block_at(send.position)?.positions.start;
    let Some(last) = view.log.last_change(key, send.step, block_start)? else {
        return Ok(Moment::at(&view.log.record(block_start)?));
    };
    let last = view.log.record(last.position)?;
    Ok(match view.log.record(last.step)?.entry {
        Entry::Flush => Moment { before: last.position + 1, time: last.time },
        _ => Moment::at(&view.log.record(block_start)?),
    })
}

/// A receive must be the next message on its key, and come before the node acknowledged it. A reset
/// must take away what stood.
fn belief(view: &View, record: &Record) -> Read<Replay> {
    let (position, before, time) = (record.position, record.position + 1, record.time);
    let mut replayer =
        Replayer::new(view, Moment { before: record.step, time }, Moment { before, time })?;
    if !replayer.has_change(record)? {
        replayer.accuse([Claim::Unindexed { position, before }])?;
    }
    replayer.finish(Vec::new())
}

/// Each requirement must have stood when the choice was made, and nothing that forbids it.
fn choice(view: &View, record: &Record, event: &Event, support: &[Position]) -> Read<Replay> {
    let (position, moment) = (record.position, Moment::at(record));
    let mut replayer = Replayer::new(view, moment, moment)?;
    let program = replayer.program;
    for &cause in support {
        let cited = view.cause(cause)?;
        let keys = cited.entry.event().and_then(|it| program.pattern_of_key(it.tuple.key()));
        let stood = match &keys {
            Some(keys) => replayer.live(keys)?.any(|live| live.position == cause),
            None => false,
        };
        if !stood {
            let hidden = Claim::Unindexed { position: cause, before: position };
            replayer.accuse([Claim::Superseded { position, cause }, hidden])?;
        }
    }
    let is_allowed = match program.pattern_of(&event.tuple) {
        Some(choice) => program.obstacles(view.node(), &choice, &mut replayer)?.is_empty(),
        None => false,
    };
    if !is_allowed {
        replayer.accuse([Claim::Disallowed { position }])?;
    }
    replayer.compare_stale()?;
    replayer.finish(support.to_vec())
}
