//! The application's side: writes in; outcomes and changes out; pushing back.

mod leases;
mod owed;
mod pace;
mod remnants;
mod restoring;
mod watches;

use std::collections::{BTreeMap, VecDeque};

use inquest_check::observed::Stamp;
use inquest_log::{Head, Note};
use inquest_roster::{Position, Time};
use inquest_rules::{Engine, Facts, Kind, Refused, TableId, Tuple};

use super::admission::Spent;
use super::scribe::LogWriter;
use super::{EARLY_CLOSE_MS, MAX_TICK_RECORDS, Moment, Recorder};
use crate::app::MAX_NOTE_BYTES;
use crate::link::Strain;
use crate::salvage::unmarked;
use crate::{Author, MAX_WRITE_TUPLES, Outcome, Output, Refusal, Step, Write};

#[derive(Default)]
pub(super) struct Writes {
    /// Outcomes to give once the records are durable.
    unsynced: Vec<Output>,
    /// The last of these are those in `unsynced`.
    unconfirmed: VecDeque<(u64, Time)>,
    /// How many of the first are sealed, and wait only to be reported as logged.
    sealed: usize,
    last_urgent: Option<Time>,
    watches: watches::Watches,
    /// Writes that came while log time was behind the clock.
    deferred: Vec<Write>,
    pace: pace::Pace,
    /// While a client's write is being logged.
    spent: Option<Spent>,
    written: restoring::Written,
    owed: owed::OwedChoices,
    remnants: remnants::Remnants,
    runs: leases::Runs,
    unleased: BTreeMap<TableId, leases::Unleased>,
}

impl Recorder {
    pub fn has_room(&self) -> bool {
        self.halt.is_some() && !self.hurried
            || !self.writes.pace.is_resting()
                && !self.scribe.is_block_crowded()
                && !self.catch_up.is_waiting
                && self.is_turn_for_a_write()
                && self.scribe.owed() < MAX_TICK_RECORDS
    }

    pub fn write(&mut self, now: Moment, write: Write) -> Result<(), Refusal> {
        if write.tuples.len() > MAX_WRITE_TUPLES {
            return Err(Refusal::TooLarge);
        }
        self.keep_time(now);
        if let Some(awaited) = self.halted_for()
            && write.tuples.iter().any(|&(_, present)| present)
        {
            return Err(Refusal::Halted(awaited));
        }
        self.hurried |= self.halt.is_some();
        self.backlog.has_taken_write = true;
        match self.catch_up.is_waiting {
            true => self.writes.deferred.push(write),
            false => self.log_write(now, write),
        }
        Ok(())
    }

    pub(super) fn take_deferred_writes(&mut self, now: Moment) {
        for write in std::mem::take(&mut self.writes.deferred) {
            self.log_write(now, write);
        }
    }

    fn log_write(&mut self, now: Moment, Write { id, mut tuples, author, urgent, follows }: Write) {
        let (mut refused, start) = (Vec::new(), self.scribe.engine.stored_bytes());
        let logged_before = self.scribe.block_bytes();
        self.writes.spent = Some(Spent::default());
        let lease = self.lease_of(&mut tuples);
        let is_stamped = author.as_ref().is_some_and(|it| Stamp::split(&it.who).1.is_some());
        if lease.is_none() && follows.is_none() && !is_stamped {
            self.end_runs_for_outsider(&tuples);
        }
        let mut unleased = lease.as_ref().and_then(|lease| self.why_not_renew(lease, follows));
        let of_lease = author.clone().filter(|_| lease.is_some()).map(note_of);
        let note = author.map(|author| note_of(self.for_observations(author, &tuples)));
        let lease = lease.map(|lease| self.moved_on(lease, &mut tuples[0].0));
        for (index, (tuple, present)) in tuples.iter().enumerate() {
            let note = of_lease.as_ref().filter(|_| index == 0).or(note.as_ref());
            if let Some(reason) = &unleased {
                refused.push((index, reason.clone()));
            } else if let Err(reason) = self.give_for_client(tuple, *present, note.cloned()) {
                refused.push((index, reason.to_string()));
                unleased = (index == 0 && lease.is_some()).then(|| reason.to_string());
            }
            self.bar_offender(now);
        }
        self.writes.spent = None;
        if let Some(lease) = lease.filter(|_| unleased.is_none()) {
            self.settle_run(&lease, refused.is_empty().then_some(id));
        }
        if let Some(halt) = &mut self.halt {
            halt.is_worth_a_try |= self.scribe.engine.stored_bytes() < start;
        }
        let time = self.scribe.time;
        self.writes
            .unsynced
            .push(Output::Written { id, outcome: Outcome::Logged { time, refused } });
        self.writes.unconfirmed.push_back((id, time));
        self.writes.pace.took(now.steady, self.scribe.block_bytes().saturating_sub(logged_before));
        if urgent {
            self.writes.last_urgent = Some(time);
            self.next_close = self.next_close.min(self.last_close.plus_ms(EARLY_CLOSE_MS));
        }
        self.want(now.steady);
    }

    pub fn set_witnesses_lag(&mut self, lag: bool) {
        if std::mem::replace(&mut self.writes.pace.witnesses_lag, lag) && !lag {
            self.want(Time(0));
        }
    }

    /// Whether an urgent write waits for the seal of a head beyond the `sealed` one.
    pub fn is_urgent(&self, sealed: &Head) -> bool {
        self.writes.last_urgent.is_some_and(|time| sealed.closed < time)
    }

    /// Enough witnesses hold the log up to `head`.
    pub fn confirm(&mut self, head: &Head, out: &mut Vec<Output>) {
        let sealed = self.writes.unconfirmed.iter().take_while(|(_, time)| *time <= head.closed);
        self.writes.sealed = self.writes.sealed.max(sealed.count());
        self.give_confirmations(out);
    }

    /// A block can be closed, and sealed, while the node waits and reports nothing. No write is
    /// confirmed before it is reported as logged.
    fn give_confirmations(&mut self, out: &mut Vec<Output>) {
        let Writes { unsynced, unconfirmed, sealed, .. } = &mut self.writes;
        let count = (unconfirmed.len() - unsynced.len()).min(*sealed);
        *sealed -= count;
        let confirmed = |(id, time)| Output::Written { id, outcome: Outcome::Confirmed { time } };
        out.extend(unconfirmed.drain(..count).map(confirmed));
    }

    /// Every write whose fate is still open, for a recorder that is being dropped.
    pub fn unconfirmed(&self) -> impl Iterator<Item = u64> {
        let deferred = self.writes.deferred.iter().map(|write| write.id);
        self.writes.unconfirmed.iter().map(|&(id, _)| id).chain(deferred)
    }

    pub(super) fn give(
        &mut self,
        tuple: &Tuple,
        present: bool,
        note: Option<Box<Note>>,
    ) -> Result<(), Refused> {
        let step = match self.is_choice(tuple) {
            true => Step::Choice { tuple, present },
            false => Step::Input { tuple, present },
        };
        self.scribe.run(&step, note, self.writes.spent.as_mut())
    }

    /// Gives a write that was taken once before. A choice outlives its causes, so one that the rules no longer allow
    /// is logged without any, if the caller `may_keep` it and the roster lets it. Says whether it was.
    fn give_again(
        &mut self,
        tuple: &Tuple,
        present: bool,
        note: Option<Box<Note>>,
        may_keep: bool,
    ) -> Result<bool, Refused> {
        let outcome = self.give(tuple, present, note.clone());
        let LogWriter { cluster, signer, version, has_admitted_loss, .. } = &self.scribe;
        if matches!(outcome, Err(Refused::Unmet { .. }))
            && may_keep
            && cluster.rosters().lets_keep_choices(signer.node, *version, *has_admitted_loss)
        {
            return self.scribe.run(&Step::KeptChoice(tuple), note, None).map(|()| true);
        }
        outcome.map(|()| false)
    }

    /// A drop that names a value takes no other. It is refused, since that value may only have yet to come
    /// back late. A feed says that its row is gone, whatever the node has of it.
    fn key_to_drop(&self, tuple: &Tuple) -> Result<Tuple, Refused> {
        let (engine, roster) = (&self.scribe.engine, self.scribe.cluster.roster());
        let is_checked = !tuple.value().is_empty() && self.observed(tuple).is_none();
        match is_checked.then(|| engine.get(tuple.key())).flatten() {
            Some((_, held)) if held != *tuple => {
                Err(Refused::OtherValue { held: engine.program().show(&held, roster) })
            }
            _ => Ok(tuple.key_only()),
        }
    }

    fn is_choice(&self, tuple: &Tuple) -> bool {
        self.scribe.engine.program().table(tuple.table()).is_some_and(|it| it.kind == Kind::Choice)
    }

    /// Tells the application what has just become durable.
    pub(super) fn report(&mut self, now: Moment, out: &mut Vec<Output>) {
        if !self.scribe.changes.is_empty() {
            self.writes.watches.note(&self.scribe.changes);
            out.push(Output::Changed(std::mem::take(&mut self.scribe.changes)));
        }
        out.append(&mut self.writes.unsynced);
        self.give_confirmations(out);
        // In a long partition the node goes on recording, and gives up only the oldest confirmations.
        let excess = self.writes.unconfirmed.len().saturating_sub(self.limits.unconfirmed_writes);
        let forgotten = |(id, _)| Output::Written { id, outcome: Outcome::Forgotten };
        out.extend(self.writes.unconfirmed.drain(..excess).map(forgotten));
        self.serve_watches(now, out);

        let timing = self.timing();
        let count = |strain| {
            self.links
                .values()
                .filter(|link| link.sender.strain(now.steady, &timing) == strain)
                .count()
        };
        self.writes.pace.peers_lag = count(Strain::Lagging) >= count(Strain::KeepingUp).max(1);
        if let Some(rested) = self.writes.pace.review(now.steady) {
            self.want(rested);
        }
    }
}

/// The inputs and choices that stand, in the order in which they were given.
pub(super) fn given(engine: &mut Engine) -> Vec<Tuple> {
    let program = engine.program().clone();
    let tables = program.tables().iter().filter(|it| matches!(it.kind, Kind::Input | Kind::Choice));
    let mut given: Vec<_> = tables.flat_map(|table| standing(engine, table.id)).collect();
    given.sort_unstable_by_key(|(position, _)| *position);
    given.into_iter().map(|(_, tuple)| tuple).collect()
}

/// The live tuples of a table.
fn standing(engine: &mut Engine, table: TableId) -> Vec<(Position, Tuple)> {
    let columns = engine.program().table(table).map_or(0, |table| table.columns.len());
    let Ok(everything) = engine.program().pattern(table, &vec![None; columns]) else {
        return Vec::new();
    };
    let Ok(live) = engine.matching(&everything);
    live
}

fn note_of(Author { who, why }: Author) -> Box<Note> {
    Box::new(Note { who: clip(who), why: unmarked(clip(why)) })
}

fn clip(mut text: String) -> String {
    text.truncate(text.floor_char_boundary(MAX_NOTE_BYTES));
    text
}
