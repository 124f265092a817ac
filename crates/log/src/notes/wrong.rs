//! The test of whether a block's notes are wrong about one record. It is false of every log that
//! [`Writer`] has written, whatever the plan.

use inquest_roster::{Position, Time};
use inquest_rules::{Cause, TableId};

use super::book::at;
use super::{Book, Dated, Note, Writer};
use crate::{BlockInfo, Entry, LinkKey, Log, Read, Record};

/// How notes differ from their log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Misnoted {
    /// They are not for this block, or do not go on from those of the block before.
    Detached,
    /// They list something at that position that the record there is not.
    False,
    /// They leave the record out.
    Omitted,
}

impl Log<'_> {
    /// What the notes as of the end of the block `number` have wrong about a position.
    pub fn misnoted(&self, number: u64, position: Position) -> Read<Option<Misnoted>> {
        let (_, block) = self.numbered(number)?;
        let (Some(last), info) = (block.last_notes(), &block.info) else { return Ok(None) };
        let page = (last.id.block == number).then(|| self.notes_page(&last)).transpose()?;
        let body = page.as_ref().map(|page| page.body()).transpose()?;
        let goes_on = body.is_none_or(|body| body.changes.is_some());
        let previous = number.checked_sub(1).filter(|_| goes_on);
        let earlier = previous.map(|previous| self.last_notes(previous)).transpose()?.flatten();
        let fits = match &page {
            Some(page) => page.fits(info, earlier),
            None => {
                earlier == Some(last)
                    && self.block(number - 1)?.roster_version == info.roster_version
            }
        };
        if !fits {
            return Ok(Some(Misnoted::Detached));
        }
        let before = previous.and_then(|_| Writer::before(self, number).state);
        let before = before.map(|state| state.book());
        let (changes, book) =
            body.map_or((None, None), |it| (it.changes.as_ref(), it.book.as_ref()));
        for list in changes.into_iter().chain(book.map(|book| &book.list)) {
            if let Some(note) = at(&list.notes, position)
                && !self.is_true(note, info, book.or(before.as_ref()))?
            {
                return Ok(Some(Misnoted::False));
            }
        }
        if !(info.origin..info.positions.end).contains(&position) {
            return Ok(None);
        }
        let record = self.standing(position, info.positions.end)?;
        if let Some(mut before) = before.filter(|_| info.positions.contains(&position)) {
            let earlier =
                changes.iter().flat_map(|it| &it.notes).filter(|it| it.position <= position);
            before.list.notes.extend(earlier.cloned());
            let is_marked = sent_by(&record).is_some_and(|(peer, table)| {
                changes.is_some_and(|changes| changes.has_sent(peer, table))
            });
            if !is_marked && self.is_lacked(&record, &before, true)? {
                return Ok(Some(Misnoted::Omitted));
            }
        }
        let Some(book) = book else { return Ok(None) };
        let key = record.entry.key().map(|(key, _)| key).unwrap_or_default();
        let stands =
            self.version(&key, info.positions.end)?.is_some_and(|it| it.position == position);
        Ok(self.is_lacked(&record, book, stands)?.then_some(Misnoted::Omitted))
    }

    fn is_true(&self, note: &Dated, block: &BlockInfo, book: Option<&Book>) -> Read<bool> {
        if note.position >= block.positions.end {
            return Ok(false);
        }
        let record = self.standing(note.position, block.positions.end)?;
        let is_such = match (&note.what, &record.entry) {
            (Note::Input { tuple, present, before }, Entry::Event { event, .. }) => {
                // What a standing input replaced is not known if its table was noted only later.
                let is_known = before.is_some()
                    || book.is_some_and(|it| it.has_all_at(tuple.table(), note.time));
                let replaced = || {
                    let Some(old) = self.version(tuple.key(), note.position)? else {
                        return Ok(None);
                    };
                    let old = self.standing(old.position, note.position)?;
                    Read::Ok(old.entry.event().map(|event| event.tuple.clone()))
                };
                (tuple, *present, &Cause::Input) == (&event.tuple, event.present, &event.cause)
                    && (!is_known || *before == replaced()?)
            }
            (&Note::Reset { peer, reason }, entry) => *entry == Entry::Reset { peer, reason },
            (Note::Opened { peer }, Entry::Batch(batch)) => batch.signer == *peer,
            _ => false,
        };
        Ok(is_such && record.time == note.time)
    }

    /// Whether `book` must have this record or a later one of its key, and does not. A removal or a
    /// reset counts if the book reaches back to it, and anything else if it is `current`.
    fn is_lacked(&self, record: &Record, book: &Book, is_current: bool) -> Read<bool> {
        if let Some((peer, table)) = sent_by(record) {
            return Ok(is_current && !book.list.has_sent(peer, table));
        }
        let Some((key, _)) = record.entry.key() else { return Ok(false) };
        let last = book.last(&key);
        if last.is_some_and(|last| last.position >= record.position) {
            return Ok(false);
        }
        let reaches = |table| book.has_all_at(table, record.time);
        Ok(match &record.entry {
            Entry::Event { event, .. } => {
                let table = event.tuple.table();
                event.cause == Cause::Input
                    && book.tables.contains_key(&table)
                    && (is_current || last.is_some() || reaches(table))
            }
            Entry::Reset { .. } => self.reset_takes(record.position, reaches)?,
            Entry::Batch(batch) => {
                let last = book.last(&LinkKey::Incoming.of(batch.signer));
                last.is_some_and(|last| matches!(last.what, Note::Reset { .. }))
            }
            _ => false,
        })
    }

    /// Whether the reset at a position takes away a belief in a table that `counts`.
    pub fn reset_takes(&self, reset: Position, counts: impl Fn(TableId) -> bool) -> Read<bool> {
        for record in self.records(reset + 1..self.block_at(reset)?.positions.end) {
            match record?.entry.event().filter(|it| it.cause == Cause::Reset { reset }) {
                Some(event) if counts(event.tuple.table()) => return Ok(true),
                Some(_) => {}
                None => break,
            }
        }
        Ok(false)
    }
}

impl Book {
    /// Whether it has a table's removals and resets of that date.
    fn has_all_at(&self, table: TableId, time: Time) -> bool {
        self.tables.get(&table).is_some_and(|&kept_after| kept_after < time)
    }
}

fn sent_by(record: &Record) -> Option<(inquest_roster::NodeId, TableId)> {
    let tuple = &record.entry.event()?.tuple;
    tuple.is_outgoing().then(|| (tuple.peer(), tuple.table()))
}
