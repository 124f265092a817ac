//! Finds the records that a log's notes may be wrong about. [`Log::misnoted`] then tests each.

use inquest_roster::{NodeId, Position};
use inquest_rules::{Kind, Program, TableId};

use super::book::at;
use super::writer::{State, is_own_key_in, send_in};
use super::{Book, Dated, List, NotesPage, Tables, Writer};
use crate::{Entry, IndexAudit, Log, Opened, PageRef, Record};

/// No block's notes are longer than this, and no more records than this are suspected.
const MAX_NOTES: usize = 1 << 16;

/// Follows a log block by block. Whatever it finds, it goes on from the notes as they are.
#[derive(Clone, Debug, Default)]
pub struct NotesAudit {
    last: Option<PageRef>,
    /// That of the last block, if it has seen that.
    roster_version: Option<u32>,
    /// What the notes so far and the open block's records give. None while the notes are not known.
    expected: Option<State>,
    /// The sends of the open block that the notes before it do not cover.
    first_sends: Vec<(Position, NodeId, TableId)>,
}

impl NotesAudit {
    /// Ready for the block `number`.
    pub fn before(log: &Log, number: u64) -> Self {
        let writer = Writer::before(log, number);
        Self { last: writer.last(), expected: writer.state, ..Self::default() }
    }

    pub fn take(&mut self, records: &[Record]) {
        if records.first().is_some_and(|first| first.entry == Entry::Lost) {
            self.expected = None;
        }
        let Some(state) = self.expected.as_mut().filter(|it| it.changed() < MAX_NOTES) else {
            return;
        };
        for record in records {
            if let Some((peer, table)) = state.push(record) {
                self.first_sends.push((record.position, peer, table));
            }
        }
    }

    /// The suspects of a block whose records it has taken, as `index` has.
    pub fn end_block(
        &mut self,
        block: &Opened,
        index: &IndexAudit,
        program: &Program,
    ) -> Vec<Position> {
        let (earlier, last) = (self.last, block.located.last_notes());
        let (mut expected, first_sends) =
            (self.expected.take(), std::mem::take(&mut self.first_sends));
        self.last = last;
        let version = Some(block.info.roster_version);
        let has_same_version = std::mem::replace(&mut self.roster_version, version) == version;
        let Some(last) = last else { return Vec::new() };
        let start = block.info.positions.start;
        let is_own = last.id.block == block.info.number;
        let page = is_own.then(|| NotesPage::read(block.pages(), &last).ok()).flatten();
        let body = page.as_ref().and_then(|page| page.body().ok());
        let (changes, is_in_place) = match page.as_ref().zip(body) {
            Some((page, body)) => (body.changes.as_ref(), page.fits(&block.info, earlier)),
            None => (Some(&List::default()), !is_own && earlier == Some(last) && has_same_version),
        };
        let mut suspects = Vec::from_iter((!is_in_place).then_some(start));
        let made = expected.as_mut().map(State::take_changes);
        if let Some((listed, made)) = changes.zip(made) {
            suspects.extend(differing(&listed.notes, &made.notes));
            let unmarked = first_sends.iter().filter(|it| !listed.has_sent(it.1, it.2));
            suspects.extend(unmarked.map(|it| it.0));
        }
        let book = body.and_then(|body| body.book.as_ref());
        if let Some(book) = book {
            suspect_book(book, expected.as_ref(), index, program, &mut suspects);
        }
        self.expected = book.map(State::of).or(expected.filter(|_| changes.is_some()));
        suspects.truncate(MAX_NOTES);
        suspects
    }
}

fn suspect_book(
    book: &Book,
    state: Option<&State>,
    index: &IndexAudit,
    program: &Program,
    out: &mut Vec<Position>,
) {
    let expected = state.map(State::book).unwrap_or_default();
    out.extend(differing(&book.list.notes, &expected.list.notes));
    let new_tables = book.tables.keys().filter(|table| !expected.tables.contains_key(table));
    let is_input = |&id: &TableId| program.table(id).is_some_and(|it| it.kind == Kind::Input);
    let new_tables: Tables = new_tables.copied().filter(is_input).collect();
    let is_marked =
        |&(peer, tables): &(NodeId, Tables)| tables.iter().all(|it| book.list.has_sent(peer, it));
    if state.is_some()
        && new_tables == Tables::default()
        && expected.list.sent.iter().all(is_marked)
    {
        return;
    }
    index.index.each_live(|row| {
        let is_lacking = match send_in(row) {
            Some(send) => !book.list.has_sent(send.peer(), send.table()),
            None => is_own_key_in(row, new_tables) && at(&book.list.notes, row.position).is_none(),
        };
        out.extend((is_lacking && out.len() < MAX_NOTES).then_some(row.position));
    });
}

/// The positions of the notes that are in only one of the lists.
fn differing<'a>(one: &'a [Dated], other: &'a [Dated]) -> impl Iterator<Item = Position> + 'a {
    let lacked = |notes: &'a [Dated], by: &'a [Dated]| {
        notes.iter().filter(|note| at(by, note.position) != Some(note))
    };
    lacked(one, other).chain(lacked(other, one)).map(|note| note.position)
}
