//! All the notes of a span by node and table, from which each query picks its own in one pass.
//!
//! Few nodes have new pages under a new seal, and those seldom change a table such as the links. So parts are
//! taken over from the list before, and a query is named by the tables that it picks from.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash, Hasher, RandomState};
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use foldhash::HashMap;
use inquest_log::notes::{Dated, NotesPage, Period};
use inquest_roster::{NodeId, Time};
use inquest_rules::{Program, TableId};
use itertools::Itertools;
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::selection::Selection;
use super::{FleetNotes, Note, Noted, NotesQuery};

/// Its key is secret, so nobody can make two lists of notes share a fingerprint.
static KEYED: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// The notes of the sessions are under none.
type Table = Option<TableId>;
/// The noted tables, each with the time after which its removals are kept.
type Book = Arc<BTreeMap<TableId, Time>>;

#[derive(Debug, Default)]
pub struct Flat {
    /// By node.
    parts: Vec<Arc<Part>>,
    summaries: Mutex<BTreeMap<Table, Summary>>,
}

/// One node's notes.
#[derive(Debug)]
struct Part {
    node: NodeId,
    pages: SmallVec<[Arc<NotesPage>; 4]>,
    book: Book,
    /// By table, and then in the order of its pages.
    entries: Vec<Entry>,
    /// Each with its entries, and their fingerprint.
    tables: SmallVec<[(Table, Range<usize>, u64); 3]>,
}

#[derive(Debug)]
struct Entry {
    noted: Noted,
    /// When the next note of its key came.
    superseded: Time,
    /// When the note before it came, or 0.
    previous: Time,
}

/// Of all nodes' notes in one table.
#[derive(Debug)]
struct Summary {
    fingerprint: u64,
    /// In order.
    times: Vec<Time>,
}

impl Flat {
    /// `periods` are by node. An `earlier` list only saves time.
    pub fn of<'a>(
        periods: impl Iterator<Item = (NodeId, &'a Period<Arc<NotesPage>>)>,
        earlier: Option<&Self>,
    ) -> Self {
        let (mut known, mut book) =
            (earlier.iter().flat_map(|it| &it.parts).peekable(), Book::default());
        let parts = periods.map(|(node, period)| {
            let same = known.peeking_take_while(|it| it.node <= node).find(|it| {
                it.node == node
                    && it.pages.iter().map(Arc::as_ptr).eq(period.pages().iter().map(Arc::as_ptr))
            });
            let part = same.cloned().unwrap_or_else(|| Arc::new(Part::of(node, period, &book)));
            if !Arc::ptr_eq(&book, &part.book) {
                book = part.book.clone();
            }
            part
        });
        Self { parts: parts.collect(), summaries: Mutex::default() }
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.parts.iter().map(|it| size_of::<Part>() + size_of_val(&it.entries[..])).sum()
    }

    /// In order: the nodes that do not note all that the query asks for, or not as far back.
    pub fn falling_short(&self, query: &NotesQuery, program: &Program) -> Vec<NodeId> {
        let is_short = query.is_beyond(program);
        let alike = self.parts.chunk_by(|one, other| Arc::ptr_eq(&one.book, &other.book));
        alike.filter(|parts| is_short(&parts[0].book)).flatten().map(|it| it.node).collect()
    }

    pub(crate) fn by(&self, node: NodeId) -> impl Iterator<Item = &Noted> {
        let at = self.parts.binary_search_by_key(&node, |it| it.node);
        at.into_iter().flat_map(|at| &self.parts[at].entries).map(|it| &it.noted)
    }

    /// With a query's keys, this tells what it picks from any list in this process: the fingerprints of its
    /// tables, and the earliest times for its `since`, `from` and `to` that pick the same.
    pub fn name_of(&self, query: &NotesQuery) -> (Vec<u64>, [Time; 3]) {
        let (mut known, mut least) = (self.summaries.lock(), [Time(0); 3]);
        let fingerprints = tables_of(query).into_iter().map(|table| {
            let Summary { fingerprint, times } =
                known.entry(table).or_insert_with(|| self.sum_up(table));
            for (least, time) in least.iter_mut().zip([query.since, query.from, query.to]) {
                let last = times[..times.partition_point(|&it| it <= time)].last();
                *least = last.map_or(*least, |&it| it.max(*least));
            }
            *fingerprint
        });
        (fingerprints.collect(), least)
    }

    /// What a query asks for, of all nodes but those in `apart`, which are in order. The changes are by node.
    pub fn pick(&self, query: &NotesQuery, apart: &[NodeId]) -> FleetNotes {
        let (selection, from) = (Selection::new(query), query.from);
        let is_asked = |it: &&Entry| selection.has(&it.noted.what, it.noted.time, it.previous);
        let (tables, mut picked) = (tables_of(query), Vec::new());
        for part in self.parts.iter().filter(|it| apart.binary_search(&it.node).is_err()) {
            let (known, entries) = (picked.len(), tables.iter().flat_map(|&it| part.table(it).0));
            picked.extend(entries.filter(|it| it.superseded > from).filter(is_asked));
            picked[known..].sort_by_key(|it| it.noted.position);
        }
        let mut lists = Default::default();
        picked.into_iter().for_each(|it| selection.add(it.noted.clone(), &mut lists));
        let [earlier, changes] = lists;
        FleetNotes { earlier: earlier.into(), changes, ..FleetNotes::default() }
    }

    fn sum_up(&self, table: Table) -> Summary {
        let parts = || self.parts.iter().map(|it| it.table(table));
        let times = parts().flat_map(|it| it.0).map(|it| it.noted.time);
        Summary {
            fingerprint: parts().fold(0, |all, it| all ^ it.1),
            times: times.dedup().sorted_unstable().dedup().collect(),
        }
    }
}

impl Part {
    /// It shares the `usual` book if it has the same.
    fn of(node: NodeId, period: &Period<Arc<NotesPage>>, usual: &Book) -> Self {
        let (book, entries, tables) = Default::default();
        let mut part = Self { node, pages: period.pages().into(), book, entries, tables };
        let Ok((book, changes)) = period.read() else { return part };
        part.book = if **usual == book.tables { usual.clone() } else { book.tables.clone().into() };
        let has_changes = changes.iter().any(|list| !list.notes.is_empty());
        let notes = [&book.list].into_iter().chain(changes).flat_map(|list| &list.notes);
        let mut notes = notes.map(|it| (table_of(it), it)).collect_vec();
        notes.sort_by_key(|&(table, _)| table);
        let (entries, mut last) = (&mut part.entries, HashMap::default());
        entries.reserve_exact(notes.len());
        for notes in notes.chunk_by(|one, other| one.0 == other.0) {
            let (first, mut hasher) = (entries.len(), KEYED.build_hasher());
            node.hash(&mut hasher);
            last.clear();
            for &(_, &Dated { position, time, ref what }) in notes {
                (position, time, what).hash(&mut hasher);
                let earlier = has_changes.then(|| last.insert(what.key(), entries.len())).flatten();
                let previous = earlier.map_or(Time(0), |earlier: usize| {
                    entries[earlier].superseded = time;
                    entries[earlier].noted.time
                });
                let noted = Noted { node, position, time, what: what.clone() };
                entries.push(Entry { noted, superseded: Time(u64::MAX), previous });
            }
            part.tables.push((notes[0].0, first..entries.len(), hasher.finish()));
        }
        part
    }

    /// Its entries, and their fingerprint.
    fn table(&self, table: Table) -> (&[Entry], u64) {
        let found = self.tables.iter().find(|it| it.0 == table);
        found.map_or((&[], 0), |(_, places, fingerprint)| {
            (&self.entries[places.clone()], *fingerprint)
        })
    }
}

fn table_of(note: &Dated) -> Table {
    if let Note::Input { tuple, .. } = &note.what { Some(tuple.table()) } else { None }
}

fn tables_of(query: &NotesQuery) -> Vec<Table> {
    query.keys.iter().map(|keys| Some(keys.table())).chain([None]).unique().collect()
}
