//! The writes in blocks that the log has gone on without, and how they are marked once they are restored.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::mem::take;

use inquest_log::{Entry, Key, Log, Note, Origin, Record, Unchanged, UnchangedReader};
use inquest_roster::{Position, Time};
use inquest_rules::{Cause, Tuple};
use inquest_store::SignedBlock;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::runs::{Runs, Stream, Workspace};

/// A restored write's reason ends with this, its first time, and a bracket.
const RESTORED: &str = "[restored; first given at ";

/// A write in an abandoned block.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Stranded {
    /// Of the record that gave its key this value.
    pub position: Position,
    /// Of the write itself, which may only have repeated that.
    pub logged_at: Position,
    /// When its client gave it.
    pub time: Time,
    pub tuple: Tuple,
    pub present: bool,
    /// None until its block is [placed](Self::place), and if release 0.5.0 has restored it.
    pub origin: Option<Origin>,
    pub kind: Kind,
    note: Option<Box<Note>>,
    has_changed: bool,
    /// Whether the write of its key before it, which is yet to be read, may be the one that it repeats.
    may_repeat: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    /// A client gave it to the incarnation that logged it.
    Given,
    /// It was first logged on another branch.
    Restored,
    /// A snapshot or an accepted loss shows only that it stood.
    Standing,
    /// A snapshot lacks its key, which may never have stood on that branch.
    Absent,
}

/// The last write of each key, in blocks that are read newest first.
#[derive(Default)]
pub(super) struct LastWrites(BTreeMap<Key, Stranded>);

/// The same for any number of keys.
pub(super) struct ManyLastWrites {
    /// Those of the earliest blocks so far. The others are in the `runs`, the latest first.
    earliest: LastWrites,
    runs: Runs<Stranded>,
    workspace: Workspace,
}

impl Stranded {
    /// None unless the record is that of an input or a choice.
    pub fn of(Record { position, time, entry, .. }: Record) -> Option<Self> {
        let Entry::Event { event, note } = entry else { return None };
        let first_given = note.as_ref().and_then(|it| marked_time(&it.why));
        matches!(event.cause, Cause::Input | Cause::Choice { .. }).then(|| Self {
            position,
            logged_at: position,
            time: first_given.unwrap_or(time),
            tuple: event.tuple,
            present: event.present,
            origin: None,
            kind: if first_given.is_some() { Kind::Restored } else { Kind::Given },
            note,
            has_changed: true,
            may_repeat: false,
        })
    }

    pub fn unchanged(position: Position, time: Time, write: Unchanged) -> Self {
        let Unchanged { tuple, present, first_given, owed: note, origin } = write;
        let kind = if first_given.is_some() { Kind::Restored } else { Kind::Given };
        let time = first_given.unwrap_or(time);
        let (logged_at, has_changed, may_repeat) = (position, false, true);
        Self {
            position,
            logged_at,
            time,
            tuple,
            present,
            origin,
            kind,
            note,
            has_changed,
            may_repeat,
        }
    }

    /// The drop of a key that a snapshot lacks, at some point after `time`.
    pub fn absent(tuple: Tuple, time: Time, snapshot: Origin) -> Self {
        let drop = Unchanged::by_client(tuple, false);
        Self { kind: Kind::Absent, origin: Some(snapshot), ..Self::unchanged(0, time, drop) }
    }

    pub fn of_kind(self, kind: Kind) -> Self {
        Self { kind, ..self }
    }

    /// Whether an event has put its tuple in the index, unlike that of a choice which waits.
    pub fn is_logged_put(&self) -> bool {
        self.present && self.has_changed
    }

    /// `writer` is the end of what its incarnation has logged in the block.
    pub fn place(&mut self, writer: Origin) {
        self.origin = match self.kind {
            Kind::Given => Some(Origin { position: self.position, is_exact: true, ..writer }),
            Kind::Restored => self.origin,
            Kind::Standing | Kind::Absent => Some(writer),
        };
    }

    /// Whether the key holds just what this write leaves there.
    pub fn leaves(&self, value: Option<&Tuple>) -> bool {
        value == self.present.then_some(&self.tuple)
    }

    /// Takes in the write of its key before it. A repeat keeps the reason of what it repeats, and its place
    /// before the choices that rest on that. It makes no difference how a key's writes are grouped for this.
    fn follow(&mut self, earlier: Self) {
        if !take(&mut self.may_repeat) || !self.leaves(earlier.present.then_some(&earlier.tuple)) {
            return;
        }
        let Self { logged_at, time, origin, kind, .. } = *self;
        *self = match kind {
            Kind::Given | Kind::Restored => Self { logged_at, time, origin, kind, ..earlier },
            Kind::Standing | Kind::Absent => earlier,
        };
    }

    /// How the log notes that it has been restored.
    pub fn mark(&self) -> Unchanged {
        let (first_given, origin) = (Some(self.time), self.origin);
        Unchanged { first_given, origin, ..Unchanged::by_client(self.tuple.clone(), self.present) }
    }

    pub fn new_note(&self) -> Box<Note> {
        let mut note = self.note.clone().unwrap_or_default();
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
        writes.into_iter().rev().for_each(|write| self.add(write));
    }

    fn add(&mut self, earlier: Stranded) {
        match self.0.get_mut(earlier.tuple.key()) {
            Some(last) => last.follow(earlier),
            None => drop(self.0.insert(Key::from_slice(earlier.tuple.key()), earlier)),
        }
    }

    fn take_by_key(&mut self) -> Vec<Stranded> {
        take(&mut self.0).into_values().collect()
    }

    pub fn in_order(self) -> Vec<Stranded> {
        let mut writes: Vec<_> = self.0.into_values().collect();
        writes.sort_unstable_by_key(|write| write.position);
        writes
    }
}

impl ManyLastWrites {
    pub fn new(workspace: Workspace) -> Self {
        Self {
            earliest: LastWrites::default(),
            runs: Runs::new(workspace.folder.clone()),
            workspace,
        }
    }

    /// See [`LastWrites::add_earlier`].
    pub fn add_earlier(&mut self, writes: Vec<Stranded>) {
        for write in writes.into_iter().rev() {
            self.earliest.add(write);
            if self.earliest.0.len() > self.workspace.max_writes {
                self.runs.push(&self.earliest.take_by_key());
            }
        }
    }

    /// In the order of their keys. It does no work before the first is asked for.
    pub fn take(&mut self) -> Stream<Stranded> {
        let Self { mut earliest, runs, .. } =
            std::mem::replace(self, Self::new(self.workspace.clone()));
        let all = std::iter::once_with(move || runs.merge(earliest.take_by_key(), by_key));
        Box::new(all.flatten_ok().map(|write| write?).peekable().batching(|all| {
            let mut last = all.next()?;
            while let Ok(last) = &mut last
                && let Some(Ok(earlier)) =
                    all.next_if(|next| next.as_ref().is_ok_and(|it| by_key(it, last).is_eq()))
            {
                last.follow(earlier);
            }
            Some(last)
        }))
    }
}

fn by_key(one: &Stranded, other: &Stranded) -> Ordering {
    one.tuple.key().cmp(other.tuple.key())
}

/// The writes in a block, in order. None unless the pages are those of its head.
pub(super) fn writes_in(block: &SignedBlock) -> Option<Vec<Stranded>> {
    let pages = block.page_set();
    // An outline would refuse a block that is too large to copy, whose writes count all the same.
    let log = Log::new(block.head(), &pages);
    let positions = log.block(block.number()).ok()?.positions;
    let mut is_whole = true;
    let writes = writes_among(log.records(positions).map_while(|record| {
        is_whole = record.is_ok();
        record.ok()
    }));
    is_whole.then_some(writes)
}

/// `records` are of one block, in order.
pub(super) fn writes_among(records: impl Iterator<Item = Record>) -> Vec<Stranded> {
    let (mut writes, mut reader, mut is_loss) = (Vec::new(), UnchangedReader::default(), false);
    for record in records {
        is_loss |= record.entry == Entry::Lost;
        let write = match reader.read(&record.entry) {
            Some(write) if write.as_read_until().is_some() => None,
            Some(write) => Some(Stranded::unchanged(record.position, record.time, write)),
            None => Stranded::of(record),
        };
        writes.extend(write.map(|write| match is_loss {
            true => {
                Stranded { kind: Kind::Standing, has_changed: false, may_repeat: true, ..write }
            }
            false => write,
        }));
    }
    writes
}

/// A client's reason, which must not mark its write, even if it was copied from a restored one.
pub(crate) fn unmarked(mut why: String) -> String {
    why.extend(marked_time(&why).map(|_| '.'));
    why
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
