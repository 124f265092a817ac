//! Whether a write in an abandoned branch is still the last of its key.

use std::collections::BTreeMap;
use std::ops::Range;

use inquest_log::{Entry, Head, Key, Log, Note, Read, Unchanged};
use inquest_roster::{Incarnation, Position, Time};
use inquest_rules::{Event, Tuple};

use super::Branch;
use super::unchanged::UnchangedWrites;

/// A restored write's reason ends with this, its first time, and a bracket.
const RESTORED: &str = "[restored; first given at ";

/// A write in an abandoned block.
pub(crate) struct Stranded {
    pub position: Position,
    /// When its client gave it.
    pub time: Time,
    pub tuple: Tuple,
    pub present: bool,
    note: Option<Box<Note>>,
    has_changed: bool,
}

/// The last write of each key, in blocks that are read newest first.
#[derive(Default)]
pub(super) struct LastWrites(BTreeMap<Key, Stranded>);

/// The log after the start of a branch.
pub(super) struct Since<'a> {
    log: Log<'a>,
    branch: &'a Branch,
    /// See [`between_losses`].
    stretches: Vec<Range<Position>>,
    /// Every record from here on was made after the branch had been left. The block before may
    /// have the branch's first records too, from the journal.
    left_at: Position,
}

impl Stranded {
    pub fn new(position: Position, time: Time, event: Event, note: Option<Box<Note>>) -> Self {
        let time = first_given(note.as_deref()).unwrap_or(time);
        Self { position, time, tuple: event.tuple, present: event.present, note, has_changed: true }
    }

    pub fn unchanged(position: Position, time: Time, write: Unchanged) -> Self {
        let Unchanged { tuple, present, first_given, owed: note } = write;
        let time = first_given.unwrap_or(time);
        Self { position, time, tuple, present, note, has_changed: false }
    }

    fn repeats(&self, earlier: &Self) -> bool {
        !self.has_changed
            && self.present == earlier.present
            && (!self.present || self.tuple == earlier.tuple)
    }

    pub fn new_note(&self) -> Box<Note> {
        let blank = || Box::new(Note { who: String::new(), why: String::new() });
        let mut note = self.note.clone().unwrap_or_else(blank);
        if marked_time(&note.why).is_some() {
            note.why.truncate(note.why.rfind(RESTORED).unwrap_or_default());
        }
        note.why = format!("{} {RESTORED}{}]", note.why.trim_end(), self.time).trim_start().into();
        note
    }
}

impl LastWrites {
    /// `writes` are in order, and before all that were added so far.
    pub fn add_earlier(&mut self, writes: Vec<Stranded>) {
        for write in writes.into_iter().rev() {
            match self.0.get_mut(write.tuple.key()) {
                None => drop(self.0.insert(Key::from_slice(write.tuple.key()), write)),
                // It keeps its reason, and its place before the choices that rest on it.
                Some(last) if last.repeats(&write) => *last = Stranded { time: last.time, ..write },
                Some(_) => {}
            }
        }
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn in_order(self) -> Vec<Stranded> {
        let mut writes: Vec<_> = self.0.into_values().collect();
        writes.sort_unstable_by_key(|write| write.position);
        writes
    }
}

impl<'a> Since<'a> {
    /// None if the whole log has been lost since, so that nothing tells which keys were written again.
    pub fn read(log: Log<'a>, branch: &'a Branch) -> Read<Option<Self>> {
        let head = *log.head();
        let whole_from = branch.start().plus_ms(u64::from(branch.left_at().is_some()));
        if log.loss_before(head.closed)? >= Some(whole_from) {
            return Ok(None);
        }
        let (start, left_at) = match branch.left_at() {
            Some(fork) => {
                let first = Self::restart_after(&log, branch, &fork).unwrap_or(fork.blocks);
                (fork.end, log.block(first)?.positions.end)
            }
            None => (log.position_after(branch.start().min(head.closed))?, Position::MAX),
        };
        let stretches = between_losses(&log, start)?;
        Ok(Some(Self { log, branch, stretches, left_at }))
    }

    /// The log's own branch is the later one, whatever the clocks said, unless it alone ran on through
    /// the fork, and has its node down for all of the other. Then that came from an older backup,
    /// and the log from a newer one. Gives the block with which the log goes on after it.
    fn restart_after(log: &Log, branch: &Branch, fork: &Head) -> Option<u64> {
        let writer = |number| log.block(number).ok().map(|it| it.incarnation);
        let at_fork = writer(fork.blocks.checked_sub(1)?)?;
        let came_first = writer(fork.blocks)? == at_fork && !branch.incarnations.contains(&at_fork);
        if !came_first || branch.is_lost_log || branch.end.closed > log.head().closed {
            return None;
        }
        let after = log.block_by_time(branch.earliest[1]).ok()?;
        let was_down = after.closed >= branch.end.closed
            && after.number > fork.blocks
            && after.incarnation != writer(after.number.saturating_sub(2).max(fork.blocks))?;
        was_down.then_some(after.number)
    }

    pub fn supersedes(&self, write: &Stranded, unchanged: &UnchangedWrites) -> Read<bool> {
        let key = write.tuple.key();
        let is_later = |position, time, first_given: Option<Time>| match first_given {
            Some(time) => time >= write.time,
            None => position >= self.left_at || (time, position) >= (write.time, write.position),
        };
        for it in unchanged.of(key) {
            let may_have_been_repeated = it.first_given.is_none()
                && !self.branch.incarnations.contains(&it.incarnation)
                && it.incarnation == self.rival(write)?;
            if may_have_been_repeated || is_later(it.position, it.time, it.first_given) {
                return Ok(true);
            }
        }
        let last_in = |it: &Range<_>| self.log.last_change(key, it.end, it.start).transpose();
        let last = self.stretches.iter().find_map(last_in).transpose()?;
        let Some(record) = last.map(|it| self.log.record(it.position)).transpose()? else {
            return Ok(false);
        };
        let note =
            if let Entry::Event { note, .. } = &record.entry { note.as_deref() } else { None };
        Ok(is_later(record.position, record.time, first_given(note)))
    }

    /// Who wrote the log's block of the time of `write`, and so ran until then at least.
    fn rival(&self, write: &Stranded) -> Read<Incarnation> {
        let logged = write.time.max(self.branch.start().plus_ms(1));
        Ok(self.log.block_by_time(logged.min(self.log.head().closed))?.incarnation)
    }
}

/// The log from `start` on, the latest stretch first. It leaves out the block of each accepted loss,
/// which logs the inputs again although no client has written them. No lookup goes past such a block.
pub(super) fn between_losses(log: &Log, start: Position) -> Read<Vec<Range<Position>>> {
    let (mut stretches, mut end) = (Vec::new(), log.head().end);
    while start < end {
        let origin = log.block_at(end - 1)?.origin;
        let is_loss = origin > 0 && origin >= start;
        stretches.push(if is_loss { log.block_at(origin)?.positions.end } else { start }..end);
        end = origin;
    }
    Ok(stretches)
}

/// A client's reason, which must not date its write, even if it was copied from a restored one.
pub(crate) fn unmarked(mut why: String) -> String {
    why.extend(marked_time(&why).map(|_| '.'));
    why
}

fn first_given(note: Option<&Note>) -> Option<Time> {
    marked_time(&note?.why)
}

fn marked_time(why: &str) -> Option<Time> {
    Time::parse(why.strip_suffix(']')?.rsplit_once(RESTORED)?.1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reason_that_is_copied_from_a_restored_write_dates_nothing() {
        let copied = format!("maintenance {RESTORED}{}]", Time(1_000));
        assert_eq!(marked_time(&copied), Some(Time(1_000)));
        assert_eq!(marked_time(&unmarked(copied)), None);
        assert_eq!(unmarked("see [1]".into()), "see [1]");
    }
}
