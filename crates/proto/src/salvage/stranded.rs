//! The writes in blocks that the log has gone on without, and how they are marked once they are restored.

use std::collections::BTreeMap;

use inquest_log::{Entry, Key, Log, Note, Origin, Record, Unchanged, UnchangedReader};
use inquest_roster::{Position, Time};
use inquest_rules::{Cause, Tuple};
use inquest_store::SignedBlock;

/// A restored write's reason ends with this, its first time, and a bracket.
const RESTORED: &str = "[restored; first given at ";

/// A write in an abandoned block.
#[derive(Clone)]
pub(crate) struct Stranded {
    pub position: Position,
    /// When its client gave it.
    pub time: Time,
    pub tuple: Tuple,
    pub present: bool,
    /// None until its block is [placed](Self::place), and if release 0.5.0 has restored it.
    pub origin: Option<Origin>,
    pub kind: Kind,
    note: Option<Box<Note>>,
    has_changed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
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

impl Stranded {
    /// None unless the record is that of an input or a choice.
    pub fn of(Record { position, time, entry, .. }: Record) -> Option<Self> {
        let Entry::Event { event, note } = entry else { return None };
        let first_given = note.as_ref().and_then(|it| marked_time(&it.why));
        matches!(event.cause, Cause::Input | Cause::Choice { .. }).then(|| Self {
            position,
            time: first_given.unwrap_or(time),
            tuple: event.tuple,
            present: event.present,
            origin: None,
            kind: if first_given.is_some() { Kind::Restored } else { Kind::Given },
            note,
            has_changed: true,
        })
    }

    pub fn unchanged(position: Position, time: Time, write: Unchanged) -> Self {
        let Unchanged { tuple, present, first_given, owed: note, origin } = write;
        let kind = if first_given.is_some() { Kind::Restored } else { Kind::Given };
        let time = first_given.unwrap_or(time);
        Self { position, time, tuple, present, origin, kind, note, has_changed: false }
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

    /// How the log notes that it has been restored.
    pub fn mark(&self) -> Unchanged {
        let (first_given, origin) = (Some(self.time), self.origin);
        Unchanged { first_given, origin, ..Unchanged::by_client(self.tuple.clone(), self.present) }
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
            let Some(last) = self.0.get_mut(write.tuple.key()) else {
                self.0.insert(Key::from_slice(write.tuple.key()), write);
                continue;
            };
            // It keeps its reason, and its place before the choices that rest on it.
            if !last.has_changed && last.leaves(write.present.then_some(&write.tuple)) {
                let Stranded { time, origin, kind, .. } = *last;
                *last = match kind {
                    Kind::Given | Kind::Restored => Stranded { time, origin, kind, ..write },
                    Kind::Standing | Kind::Absent => write,
                };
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
            Some(write) => Some(Stranded::unchanged(record.position, record.time, write)),
            None => Stranded::of(record),
        };
        writes.extend(write.map(|write| match is_loss {
            true => Stranded { kind: Kind::Standing, has_changed: false, ..write },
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
