//! Clause 3: a record is the difference that its step made, and its trigger is what made it.
//!
//! The replay runs from before the step up to the record, so the key must have been right before
//! and right after. That leaves no room to sit on a change and blame a later one.

use std::ops::Range;

use inquest_log::{Key, Placed, Read, Record, Unread};
use inquest_roster::{Position, Time};
use inquest_rules::{Cause, Derivation, Event, Pattern, Program, Tuple};
use itertools::Itertools;

use super::cell::Reader;
use super::replay::Replayer;
use super::{Moment, Replay, UNCHANGED_MS, Window};
use crate::{Claim, View};

/// The most flushes before its trigger that a send is held to.
const MAX_FLUSHES: usize = 4096;

/// What a replay has found of one record.
#[derive(Debug, Default)]
pub struct Replayed {
    pub position: Position,
    /// The best candidate that lost, and what decided.
    pub runner_up: Option<Box<(Derivation, String)>>,
    /// The older conditions that it cites, each a claim that it has stood since.
    pub conditions: Vec<Window>,
    /// Set if one of those is older than this, and is checked only from here on.
    pub checked_from: Option<Time>,
}

/// A record, and the span that its own check needs.
pub(super) struct Spanned {
    pub record: Record,
    pub start: Moment,
    end: Position,
    /// The older conditions that its cell follows, in order of their records.
    pub followed: Vec<Condition>,
}

/// A condition, and the span that its own replay would have.
pub(super) struct Condition {
    cause: Position,
    keys: Pattern,
    pub span: [Moment; 2],
}

/// Looks at the candidates for a derived or sent record, from the start of its span until it is logged.
pub(super) struct Watch {
    /// Its place among the replay's steps.
    step: usize,
    position: Position,
    event: Event,
    old: Option<Tuple>,
    trigger: Position,
    is_triggered_by_event: bool,
    /// Whether what it reports was not so at some time after its trigger.
    is_undone: bool,
    /// From where another send was owed, before its trigger.
    owed_since: Option<Position>,
    runner_up: Option<Box<(Derivation, String)>>,
}

impl Replay {
    /// The claim that the record at `position` is what a correct node logs there. What it cites
    /// may have changed before the `cutoff`.
    pub fn of_record(view: &View, position: Position, cutoff: Time) -> Read<Self> {
        let lowered = view.lowered_to(position);
        let view = lowered.as_ref().unwrap_or(view);
        let Some(step) = Spanned::read(view, position)? else { return Ok(Self::default()) };
        let relied = match step.record.entry.event().map(|event| &event.cause) {
            Some(Cause::Rule { .. }) => vec![position],
            Some(Cause::Choice { support, .. }) => support.to_vec(),
            _ => Vec::new(),
        };
        let [start, end] = step.ends();
        let mut replayer = Replayer::new(view, start, end)?;
        replayer.check_steps(&[step], cutoff)?;
        replayer.finish(relied)
    }
}

impl Spanned {
    /// None if the record is the node's own word.
    pub fn read(view: &View, position: Position) -> Read<Option<Self>> {
        let record = view.log.record(position)?;
        let Some(event) = record.entry.event().filter(|event| is_claim(event)) else {
            return Ok(None);
        };
        let (start, end) = match event.cause {
            Cause::Choice { .. } => (Moment::at(&record), position),
            Cause::Rule { .. } if event.tuple.is_outgoing() => {
                (last_settled(view, &record, event.tuple.key())?, position + 1)
            }
            _ => (Moment { before: record.step, time: record.time }, position + 1),
        };
        Ok(Some(Self { record, start, end, followed: Vec::new() }))
    }

    /// Takes on the conditions that were logged from `since` on, if their spans lie within `bounds`.
    pub fn follow(&mut self, view: &View, since: Position, bounds: &Range<Position>) -> Read<()> {
        for (cause, Window { keys, from, to }) in self.conditions(view, |it| it >= since)? {
            let start = Moment { before: view.search_start(from.minus_ms(1), to)?, time: from };
            let end = Moment { before: view.position_after(to)?, time: to };
            if [bounds.start, start.before, cause, self.start.before, end.before, bounds.end]
                .is_sorted()
            {
                self.followed.push(Condition { cause, keys, span: [start, end] });
            }
        }
        self.followed.sort_by_key(|it| it.cause);
        Ok(())
    }

    /// Some of the derived tuples that it cites from before its span, each with the time since its record.
    fn conditions(
        &self,
        view: &View,
        is_wanted: impl Fn(Position) -> bool,
    ) -> Read<Vec<(Position, Window)>> {
        let cause = self.record.entry.event().map(|event| &event.cause);
        let Some(Cause::Rule { support, .. } | Cause::Choice { support, .. }) = cause else {
            return Ok(Vec::new());
        };
        let mut windows = Vec::new();
        for &cause in support.iter().filter(|&&it| it < self.start.before && is_wanted(it)) {
            let cited = view.cause(cause)?;
            if let Some(Event { tuple, cause: Cause::Rule { .. }, .. }) = cited.entry.event()
                && let Some(keys) = view.cluster.latest_program().pattern_of_key(tuple.key())
            {
                windows.push((cause, Window { keys, from: cited.time, to: self.start.time }));
            }
        }
        Ok(windows)
    }

    /// Where its own replay and those of the conditions that it has taken on begin and end.
    pub fn moments(&self) -> impl Iterator<Item = Moment> {
        self.followed.iter().flat_map(|it| it.span).chain(self.ends())
    }

    fn ends(&self) -> [Moment; 2] {
        [self.start, Moment { before: self.end, time: self.record.time }]
    }
}

/// Whether an event is more than its node's own word.
pub fn is_claim(event: &Event) -> bool {
    match event.cause {
        Cause::Rule { .. } | Cause::Receive { .. } | Cause::Reset { .. } => true,
        Cause::Choice { .. } => event.present,
        Cause::Input => false,
    }
}

impl Replayer<'_> {
    /// Goes through the span once, and takes up each step where its own span starts.
    pub(super) fn check_steps(&mut self, steps: &[Spanned], cutoff: Time) -> Read<()> {
        let blank = |it: &Spanned| Replayed { position: it.record.position, ..Replayed::default() };
        self.result.steps = steps.iter().map(blank).collect();
        let starts = steps.iter().enumerate().flat_map(|(index, step)| {
            let conditions = step.followed.iter().map(|it| (it.span[0], Some(&it.keys)));
            conditions.chain([(step.start, None)]).map(move |(at, keys)| (at.before, index, keys))
        });
        for (before, index, condition) in starts.sorted_by_key(|it| it.0) {
            self.go_to(before)?;
            self.reader = Some(Reader::of_step(index));
            if let Some(keys) = condition {
                self.timeline(keys)?;
                continue;
            }
            let step = &steps[index];
            let Some(event) = step.record.entry.event() else { continue };
            match &event.cause {
                Cause::Rule { trigger, .. } => self.derivation(index, step, event, *trigger)?,
                Cause::Choice { support, .. } => self.choice(&step.record, event, support)?,
                _ => self.belief(&step.record)?,
            }
        }
        self.reader = None;
        self.run_until(self.end.before)?;
        for watch in std::mem::take(&mut self.watches) {
            self.conclude(watch)?;
        }
        for (index, step) in steps.iter().enumerate() {
            self.reader = Some(Reader::of_step(index));
            let mut conditions = self.older_conditions(step)?;
            let recent = step.record.time.minus_ms(UNCHANGED_MS);
            let is_cut = conditions.iter().any(|window| window.from.max(cutoff) < recent);
            conditions.iter_mut().for_each(|it| it.from = it.from.max(cutoff).max(recent));
            conditions.retain(|window| window.from <= window.to);
            let replayed = &mut self.result.steps[index];
            (replayed.conditions, replayed.checked_from) = (conditions, is_cut.then_some(recent));
        }
        Ok(())
    }

    fn derivation(
        &mut self,
        index: usize,
        Spanned { record, start, end, .. }: &Spanned,
        event: &Event,
        trigger: Position,
    ) -> Read<()> {
        let (view, position) = (self.view, record.position);
        let Some(keys) = view.rules_at(position)?.0.pattern_of_key(event.tuple.key()) else {
            return self.accuse([Claim::DoesNotFollow { position }]);
        };
        let timeline = self.watch(&keys, self.watches.len())?;
        let old = self.live(&keys)?.find_map(|old| Some(old.entry.event()?.tuple.clone()));
        let trigger = view.cause(trigger)?;
        if trigger.position < start.before {
            let flush = view.log.placed(start.before - 1)?.step;
            self.accuse([Claim::StaleTrigger { position, flush }])?;
        }
        // The watch must see the key just after its trigger, whether or not the rules read that.
        self.reader = Some(Reader::of_timeline(timeline));
        for change in [&trigger, record].into_iter().filter(|it| it.entry.event().is_some()) {
            // A key that reads itself would be worked out again after its own change.
            self.reader.take_if(|_| change.position == position);
            if !self.has_change(change)? {
                let position = change.position;
                let hidden = Claim::Unindexed { position, before: *end };
                self.accuse([hidden, Claim::DoesNotFollow { position }])?;
            }
        }
        self.watches.push(Watch {
            step: index,
            position,
            event: event.clone(),
            old,
            trigger: trigger.position,
            is_triggered_by_event: trigger.entry.event().is_some(),
            is_undone: false,
            owed_since: None,
            runner_up: None,
        });
        Ok(())
    }

    fn conclude(&mut self, watch: Watch) -> Read<()> {
        if watch.is_undone && watch.is_triggered_by_event {
            self.accuse([])?;
        }
        // Another send was owed before the trigger came, so no tick may have ended in between.
        if let Some(since) = watch.owed_since {
            for flush in flushes(self.view, since..watch.trigger)? {
                let key = Key::from_slice(watch.event.tuple.key());
                let claim = Claim::Inconsistent { key, before: self.view.step_end(flush)? };
                if claim.holds(self.view)? {
                    self.accuse([claim])?;
                }
            }
        }
        self.result.steps[watch.step].runner_up = watch.runner_up.filter(|_| !self.result.is_false);
        Ok(())
    }

    /// A receive must be the next message on its key, and come before the node acknowledged it. A
    /// reset must take away what stood.
    fn belief(&mut self, record: &Record) -> Read<()> {
        let position = record.position;
        match self.has_change(record)? {
            true => Ok(()),
            false => self.accuse([Claim::Unindexed { position, before: position + 1 }]),
        }
    }

    /// Each requirement must have stood when the choice was made, and nothing that forbids it.
    fn choice(&mut self, record: &Record, event: &Event, support: &[Position]) -> Read<()> {
        let (view, program, position) = (self.view, self.program, record.position);
        for &cause in support {
            let cited = view.cause(cause)?;
            let keys = cited.entry.event().and_then(|it| program.pattern_of_key(it.tuple.key()));
            let stood = match &keys {
                Some(keys) => self.live(keys)?.any(|live| live.position == cause),
                None => false,
            };
            if !stood {
                let hidden = Claim::Unindexed { position: cause, before: position };
                self.accuse([Claim::Superseded { position, cause }, hidden])?;
            }
        }
        let is_allowed = match program.pattern_of(&event.tuple) {
            Some(choice) => program.obstacles(view.node(), &choice, self)?.is_empty(),
            None => false,
        };
        if is_allowed { Ok(()) } else { self.accuse([Claim::Disallowed { position }]) }
    }

    /// A rival or an obstacle can come and go without a trace in the state, and the record that it
    /// displaced must not be cited as if it had stood all along.
    /// Leaves out what this replay has followed.
    fn older_conditions(&mut self, step: &Spanned) -> Read<Vec<Window>> {
        let is_left = |cause| step.followed.binary_search_by_key(&cause, |it| it.cause).is_err();
        let left = step.conditions(self.view, is_left)?;
        Ok(left.into_iter().map(|(_, window)| window).collect())
    }
}

impl Watch {
    /// Takes the candidates for its key before the position `now`. True if that is past its record.
    pub fn see(&mut self, now: Position, candidates: &[Derivation], program: &Program) -> bool {
        let winner = candidates.first();
        if now > self.trigger {
            self.is_undone |= !self.is_done(candidates);
        } else if self.event.tuple.is_outgoing()
            && winner.map(|owed| &owed.tuple) != self.old.as_ref()
        {
            self.owed_since.get_or_insert(now);
        }
        if let Some(winner) = winner.filter(|_| now > self.position)
            && let Some(other) = candidates.iter().find(|other| other.tuple != winner.tuple)
        {
            self.runner_up = Some(Box::new((other.clone(), program.decided_by(winner, other))));
        }
        now > self.position
    }

    /// Whether what the record reports has happened: its derivation is there, or the old one is gone.
    /// That must hold from its trigger on, or else a later change of the same tick made the difference.
    fn is_done(&self, candidates: &[Derivation]) -> bool {
        let Event { tuple, present, cause: Cause::Rule { rule, support, .. } } = &self.event else {
            return false;
        };
        match self.old.as_ref().filter(|_| !present) {
            Some(old) => !candidates.iter().any(|it| it.tuple == *old && it.rule == *rule),
            None => candidates.iter().any(|it| it.tuple == *tuple && it.support == *support),
        }
    }
}

/// The last moment before a send at which its key must have been up to date: the key's last send,
/// or the start of the block. Flushes are not indexed, so those between are found only if needed.
fn last_settled(view: &View, send: &Record, key: &[u8]) -> Read<Moment> {
    let block_start = view.log.block_at(send.position)?.positions.start;
    let Some(last) = view.log.last_change(key, send.step, block_start)? else {
        return Moment::before(view, block_start);
    };
    let Placed { time, step } = view.log.placed(last.position)?;
    match view.log.is_flush(step)? {
        true => Ok(Moment { before: last.position + 1, time }),
        false => Moment::before(view, block_start),
    }
}

fn flushes(view: &View, span: Range<Position>) -> Read<Vec<Position>> {
    let flushes: Vec<_> = view.log.flushes(span).take(MAX_FLUSHES + 1).try_collect()?;
    if flushes.len() <= MAX_FLUSHES { Ok(flushes) } else { Err(Unread::TooLarge) }
}
