//! Keeps a log's notes as its records pass, and writes their pages.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;

use inquest_roster::{NodeId, Roster, Time, encode};
use inquest_rules::{Cause, Event, Kind, Program, TableId, Tuple};

use super::{Body, Book, Dated, List, Note, NotesPage, Tables, pages_for, report_bytes};
use crate::filing::{space, unfiled};
use crate::index::Index;
use crate::rows::Row;
use crate::writer::PageWriter;
use crate::{Entry, Key, LinkKey, Log, PageRef, Read, Record};

/// A checkpoint is due once the pages since the last have as many bytes as it had, and at least these.
const MIN_BYTES_BETWEEN_CHECKPOINTS: usize = 2 << 10;
/// No plan lets a checkpoint and the pages since come near this.
const MAX_RESUMED_BYTES: usize = 16 << 20;
/// Removals are kept for this much longer than the lookback, which counts from a window's start.
const LONGEST_WINDOW_MS: u64 = 86_400_000;

/// What the roster has a log note.
#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub tables: Tables,
    /// For how long a removal or a reset stays in the checkpoints.
    pub keep_ms: u64,
    /// The most that a checkpoint or a block's changes may take. Readers turn to the log for more.
    pub max_bytes: usize,
    /// Whether each roster version brings a checkpoint, since it may begin a log of the fleet's notes. Only
    /// from roster format 5 on: compacted blocks are rebuilt with the pages that their release wrote.
    pub checkpoints_versions: bool,
    /// Changes each page before it is written. Only a liar has a use for this.
    #[doc(hidden)]
    pub edit: Option<fn(&mut Body)>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Writer {
    pub plan: Option<Plan>,
    last: Option<Arc<NotesPage>>,
    /// None while the notes are not known.
    pub(super) state: Option<State>,
    /// The bytes of the last checkpoint, and of the pages since.
    sizes: [usize; 2],
    /// By peer: the tables in which it has been sent anything since the last snapshot.
    recent: Vec<Tables>,
}

/// The notes up to the last record.
#[derive(Clone, Debug, Default)]
pub(super) struct State {
    tables: Tables,
    kept_after: BTreeMap<TableId, Time>,
    notes: BTreeMap<Key, Dated>,
    /// By peer.
    sent: Vec<Tables>,
    /// What the open block has changed.
    changes: Vec<Dated>,
    first_sent: BTreeMap<NodeId, Tables>,
    /// The last reset, until it has taken a belief that counts.
    reset: Option<Dated>,
}

impl Plan {
    pub fn of(program: &Program, roster: &Roster) -> Self {
        let is_given = |&id: &TableId| program.table(id).is_some_and(|it| it.kind != Kind::Derived);
        Self {
            tables: program.noted_tables().into_iter().filter(is_given).collect(),
            keep_ms: roster.timing.lookback_ms.saturating_add(LONGEST_WINDOW_MS),
            max_bytes: report_bytes(roster) / 4,
            checkpoints_versions: false,
            edit: None,
        }
    }
}

impl Writer {
    /// For a log that starts empty.
    pub fn new() -> Self {
        Self { state: Some(State::empty()), ..Self::default() }
    }

    /// Ready for the block `number`. If the notes before it cannot be read, a new chain begins.
    pub fn before(log: &Log, number: u64) -> Self {
        let Some(number) = number.checked_sub(1) else { return Self::new() };
        let read = || {
            let Some(last) = log.last_notes(number)? else { return Ok(Self::default()) };
            let get = |page: &PageRef| log.notes_page(page);
            let mut writer = Self { last: Some(get(&last)?), ..Self::default() };
            if let Some(period) = pages_for(last, [Time(u64::MAX); 2], MAX_RESUMED_BYTES, get)? {
                let (book, changes) = period.read()?;
                let mut state = State::of(book);
                changes.into_iter().for_each(|list| state.take_in(list));
                let mut sizes = period.pages().iter().map(|page| page.size());
                writer.sizes = [sizes.next().unwrap_or(0), sizes.sum()];
                writer.state = Some(state);
            }
            Read::Ok(writer)
        };
        read().unwrap_or_default()
    }

    pub fn last(&self) -> Option<PageRef> {
        self.last.as_ref().map(|page| page.reference())
    }

    /// Goes on as if the notes so far could not be read.
    pub fn disown(&mut self) {
        (self.last, self.state, self.sizes) = Default::default();
    }

    /// Takes a record since the last snapshot, of a block that is already closed.
    #[inline]
    pub fn recall(&mut self, record: &Record) {
        if let Some(Event { tuple, .. }) = record.entry.event().filter(|it| it.tuple.is_outgoing())
        {
            mark(&mut self.recent, tuple.peer(), tuple.table());
        }
    }

    #[inline]
    pub fn push(&mut self, record: &Record) {
        if matches!(record.entry, Entry::Lost) {
            (self.state, self.recent) = (Some(State::empty()), Vec::new());
        }
        self.recall(record);
        if let Some(state) = &mut self.state {
            state.push(record);
        }
    }

    /// Writes the page of a block that spans these times, if it needs one. `index` is as of its end.
    pub fn close(
        &mut self,
        (span, roster_version): ([Time; 2], u32),
        has_snapshot: bool,
        index: &Index,
        out: &mut PageWriter,
    ) {
        let recent = if has_snapshot { take(&mut self.recent) } else { Vec::new() };
        let Some(plan) = self.plan else { return (self.last, self.state) = (None, None) };
        let goes_on = self.state.as_ref().is_some_and(|state| state.tables == plan.tables);
        let last = self.last.as_ref().and_then(|page| page.body().ok());
        let is_owed = has_snapshot || last.is_none_or(|last| last.roster_version != roster_version);
        if self.state.is_none() && !is_owed {
            return;
        }
        let was_unknown = self.state.is_none();
        let state = self.state.get_or_insert_default();
        let fits = |bytes: Vec<u8>| bytes.len() <= plan.max_bytes;
        let is_within = |note: &Dated| span[0] < note.time && note.time <= span[1];
        let changes = Some(state.take_changes())
            .filter(|list| goes_on && list.notes.iter().all(is_within) && fits(encode(list)));
        if changes.as_ref().is_some_and(List::is_empty) && !is_owed {
            return;
        }
        if !goes_on {
            state.adopt(plan, span[1], index);
        }
        if has_snapshot || was_unknown {
            state.sent = recent;
            index.each_live(|row| {
                if let Some(send) = send_in(row) {
                    mark(&mut state.sent, send.peer(), send.table());
                }
            });
        }
        let [checkpoint, since] = self.sizes;
        let is_due = since >= checkpoint.max(MIN_BYTES_BETWEEN_CHECKPOINTS);
        let mut body = Body { roster_version, changes, book: None };
        if is_due || has_snapshot || is_owed && plan.checkpoints_versions || body.changes.is_none()
        {
            state.forget_until(span[1].minus_ms(plan.keep_ms));
            body.book = Some(state.book()).filter(|book| fits(encode(book)));
            if body.book.is_none() {
                (body.changes, self.state) = (None, None);
            }
        }
        plan.edit.inspect(|edit| edit(&mut body));
        let page = NotesPage::new(out.next, self.last.as_deref(), span, &body);
        out.keep(page.packed().clone());
        self.sizes =
            if page.is_checkpoint() { [page.size(), 0] } else { [checkpoint, since + page.size()] };
        self.last = Some(Arc::new(page));
    }
}

impl State {
    /// It takes every table until its first block is closed.
    fn empty() -> Self {
        Self { tables: Tables::ALL, ..Self::default() }
    }

    pub fn of(book: &Book) -> Self {
        let (tables, kept_after) = (book.tables.keys().copied().collect(), book.tables.clone());
        let mut state = Self { tables, kept_after, ..Self::default() };
        state.take_in(&book.list);
        state
    }

    pub fn take_in(&mut self, list: &List) {
        self.notes.extend(list.notes.iter().map(|note| (note.what.key(), note.clone())));
        for &(peer, tables) in &list.sent {
            tables.iter().for_each(|table| _ = mark(&mut self.sent, peer, table));
        }
    }

    /// Gives the receiver and table of a send that is the first such.
    #[inline]
    pub fn push(&mut self, record: &Record) -> Option<(NodeId, TableId)> {
        let &Record { position, time, ref entry, .. } = record;
        let dated = |what| Dated { position, time, what };
        match entry {
            Entry::Event { event: Event { tuple, present, cause }, .. } => match cause {
                _ if tuple.is_outgoing() => {
                    mark(&mut self.sent, tuple.peer(), tuple.table()).then_some(())?;
                    self.first_sent.entry(tuple.peer()).or_default().add(tuple.table());
                    return Some((tuple.peer(), tuple.table()));
                }
                Cause::Input if self.tables.has(tuple.table()) => {
                    let before = self.notes.get(tuple.key()).and_then(|last| match &last.what {
                        Note::Input { tuple, present: true, .. } => Some(tuple.clone()),
                        _ => None,
                    });
                    self.add(dated(Note::Input {
                        tuple: tuple.clone(),
                        present: *present,
                        before,
                    }));
                }
                &Cause::Reset { reset } if self.tables.has(tuple.table()) => {
                    if let Some(reset) = self.reset.take_if(|it| it.position == reset) {
                        self.add(reset);
                    }
                }
                _ => {}
            },
            &Entry::Reset { peer, reason } => {
                self.reset = Some(dated(Note::Reset { peer, reason }))
            }
            Entry::Batch(batch) => {
                let last = self.notes.get(&LinkKey::Incoming.of(batch.signer));
                if last.is_some_and(|last| matches!(last.what, Note::Reset { .. })) {
                    self.add(dated(Note::Opened { peer: batch.signer }));
                }
            }
            _ => {}
        }
        None
    }

    /// How many changes the open block has.
    pub fn changed(&self) -> usize {
        self.changes.len()
    }

    pub fn take_changes(&mut self) -> List {
        self.reset = None;
        let mut notes = take(&mut self.changes);
        notes.sort_by_key(|note| note.position);
        List { notes, sent: take(&mut self.first_sent).into_iter().collect() }
    }

    pub fn book(&self) -> Book {
        let mut notes = Vec::from_iter(self.notes.values().cloned());
        notes.sort_by_key(|note| note.position);
        let sent = (0..=u16::MAX).map(NodeId).zip(self.sent.iter().copied());
        let sent = sent.filter(|(_, tables)| *tables != Tables::default()).collect();
        Book { tables: self.kept_after.clone(), list: List { notes, sent } }
    }

    fn add(&mut self, note: Dated) {
        self.notes.insert(note.what.key(), note.clone());
        self.changes.push(note);
    }

    /// Notes the plan's tables from `now` on. Of one that is new, only what stands is known.
    fn adopt(&mut self, plan: Plan, now: Time, index: &Index) {
        let (had, kept_after) = (self.tables, take(&mut self.kept_after));
        let kept = |table| match had.has(table) {
            true => (table, kept_after.get(&table).copied().unwrap_or_default()),
            false => (table, now),
        };
        (self.tables, self.kept_after) = (plan.tables, plan.tables.iter().map(kept).collect());
        self.notes.retain(|_, note| match &note.what {
            Note::Input { tuple, .. } => plan.tables.has(tuple.table()),
            _ => true,
        });
        let added: Tables = plan.tables.iter().filter(|&table| !had.has(table)).collect();
        if added == Tables::default() {
            return;
        }
        // A few bytes each, so more than this never fit.
        let most = self.notes.len() + plan.max_bytes;
        index.each_live(|row| {
            if self.notes.len() < most && is_own_key_in(row, added) {
                self.push(&Row { key: &unfiled(row.key), ..row }.record());
            }
        });
        self.changes.clear();
    }

    fn forget_until(&mut self, time: Time) {
        let mut latest = Time(0);
        self.notes.retain(|_, note| {
            let is_kept = note.time > time || note.what.is_standing_input();
            latest = if is_kept { latest } else { latest.max(note.time) };
            is_kept
        });
        self.kept_after.values_mut().for_each(|kept_after| *kept_after = latest.max(*kept_after));
    }
}

impl Log<'_> {
    /// The latest page of notes as of the end of a block.
    pub fn last_notes(&self, number: u64) -> Read<Option<PageRef>> {
        Ok(self.numbered(number)?.1.last_notes())
    }

    pub fn notes_page(&self, reference: &PageRef) -> Read<Arc<NotesPage>> {
        NotesPage::read(self.pages, reference)
    }
}

/// The key of a row of the index, if that is a send.
pub(super) fn send_in(row: Row) -> Option<Tuple> {
    space(row.key).filter(|space| space % 2 == 1).map(|_| Tuple::new(&unfiled(row.key), &[]))
}

/// Whether a row of the index is in one of these tables, and is no send.
pub(super) fn is_own_key_in(row: Row, tables: Tables) -> bool {
    space(row.key).is_some_and(|space| space % 2 == 0 && tables.has(TableId(space / 2)))
}

/// True if the mark is new.
#[inline]
fn mark(sent: &mut Vec<Tables>, peer: NodeId, table: TableId) -> bool {
    if sent.len() <= peer.index() {
        sent.resize(peer.index() + 1, Tables::default());
    }
    let is_new = !sent[peer.index()].has(table);
    sent[peer.index()].add(table);
    is_new
}
