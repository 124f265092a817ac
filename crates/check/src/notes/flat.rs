//! All the notes of a span in one list, from which each query picks its own in one pass.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use inquest_log::notes::{Dated, NotesPage, Period};
use inquest_roster::{NodeId, Time};
use inquest_rules::{Kind, Pattern, Program, TableId};
use itertools::Itertools;
use parking_lot::Mutex;

use super::{FleetNotes, Note, Noted, NotesQuery};

#[derive(Debug, Default)]
pub(crate) struct Flat {
    /// By node, and then in the order of its log.
    notes: Vec<Noted>,
    /// Those of the sessions are under no table.
    by_table: BTreeMap<Option<TableId>, Vec<Entry>>,
    /// Each different list of noted tables, with the nodes whose checkpoints have it.
    books: BTreeMap<BTreeMap<TableId, Time>, Vec<NodeId>>,
    /// The dates of each table's notes, in order.
    times: Mutex<BTreeMap<Option<TableId>, Vec<Time>>>,
}

#[derive(Debug)]
struct Entry {
    at: usize,
    /// When the next note of its key came.
    superseded: Time,
    /// When the note before it came, or 0.
    previous: Time,
}

impl Flat {
    pub fn of<'a>(periods: impl Iterator<Item = (NodeId, &'a Period<Arc<NotesPage>>)>) -> Self {
        let (mut flat, mut last) = (Self::default(), HashMap::default());
        for (node, period) in periods {
            let Ok((book, changes)) = period.read() else {
                flat.books.entry(BTreeMap::new()).or_default().push(node);
                continue;
            };
            match flat.books.get_mut(&book.tables) {
                Some(nodes) => nodes.push(node),
                None => _ = flat.books.insert(book.tables.clone(), vec![node]),
            }
            last.clear();
            let has_changes = changes.iter().any(|list| !list.notes.is_empty());
            let notes = [&book.list].into_iter().chain(changes).flat_map(|list| &list.notes);
            for &Dated { position, time, ref what } in notes {
                let table =
                    if let Note::Input { tuple, .. } = what { Some(tuple.table()) } else { None };
                let entries = flat.by_table.entry(table).or_default();
                let earlier =
                    has_changes.then(|| last.insert((table, what.key()), entries.len())).flatten();
                let previous = earlier.map_or(Time(0), |earlier: usize| {
                    entries[earlier].superseded = time;
                    flat.notes[entries[earlier].at].time
                });
                entries.push(Entry { at: flat.notes.len(), superseded: Time(u64::MAX), previous });
                flat.notes.push(Noted { node, position, time, what: what.clone() });
            }
        }
        flat
    }

    /// In order: the nodes that do not note all that the query asks for, or not as far back.
    pub fn falling_short(&self, query: &NotesQuery, program: &Program) -> Vec<NodeId> {
        let own = || query.keys.iter().map(Pattern::table);
        let is_message =
            |&id: &TableId| program.table(id).is_some_and(|it| it.kind == Kind::Message);
        let needed =
            program.joined_with(own()).into_iter().filter(is_message).chain(own()).collect_vec();
        let is_short = |tables: &BTreeMap<TableId, Time>| {
            needed
                .iter()
                .any(|table| tables.get(table).is_none_or(|&kept_after| kept_after > query.since))
        };
        let short = self.books.iter().filter(|(tables, _)| is_short(tables));
        short.flat_map(|(_, nodes)| nodes).copied().sorted_unstable().collect()
    }

    pub fn by(&self, node: NodeId) -> impl Iterator<Item = &Noted> {
        let rest = &self.notes[self.notes.partition_point(|it| it.node < node)..];
        rest.iter().take_while(move |it| it.node == node)
    }

    /// The earliest times for a query's `since`, `from` and `to` that pick the same notes.
    pub fn least_times(&self, query: &NotesQuery) -> [Time; 3] {
        let (mut known, mut least) = (self.times.lock(), [Time(0); 3]);
        for table in query.keys.iter().map(|keys| Some(keys.table())).chain([None]) {
            let times = known.entry(table).or_insert_with(|| {
                let entries = self.by_table.get(&table).into_iter().flatten();
                entries.map(|it| self.notes[it.at].time).dedup().sorted_unstable().dedup().collect()
            });
            for (least, time) in least.iter_mut().zip([query.since, query.from, query.to]) {
                let last = times[..times.partition_point(|&it| it <= time)].last();
                *least = last.map_or(*least, |&it| it.max(*least));
            }
        }
        least
    }

    /// What a query asks for, of all nodes but those in `apart`, which are in order. The changes are by node.
    pub fn pick(&self, query: &NotesQuery, apart: &[NodeId]) -> FleetNotes {
        let &NotesQuery { since, from, to, .. } = query;
        let (exact, others): (Vec<_>, Vec<_>) = query.plain_keys().partition(Pattern::is_exact);
        let exact: HashSet<_> = exact.iter().filter_map(Pattern::exact_key).collect();
        let others = BTreeMap::from_iter(others.into_iter().into_group_map_by(Pattern::table));
        let is_asked = |entry: &&Entry| {
            let Noted { node, time, ref what, .. } = self.notes[entry.at];
            let is_listed = match what {
                Note::Input { tuple, present, .. } => {
                    (*present || time > since)
                        && (others
                            .get(&tuple.table())
                            .into_iter()
                            .flatten()
                            .any(|keys| keys.matches_key(tuple.key()))
                            || exact.contains(tuple.key()))
                }
                Note::Reset { .. } => time > since,
                // The end of a reset is listed only if that is.
                Note::Opened { .. } => time > from && entry.previous > since,
            };
            is_listed && time <= to && apart.binary_search(&node).is_err()
        };
        let tables = query.keys.iter().map(|keys| Some(keys.table())).chain([None]).unique();
        let entries = tables.filter_map(|table| self.by_table.get(&table)).flatten();
        let picked =
            entries.filter(|it| it.superseded > from).filter(is_asked).map(|it| it.at).sorted();
        let mut fleet =
            FleetNotes { earlier: Vec::with_capacity(picked.len()), ..FleetNotes::default() };
        for at in picked {
            let mut noted = self.notes[at].clone();
            if let Note::Input { before, .. } = &mut noted.what {
                before.take_if(|_| noted.time <= since);
            }
            if noted.time <= from { &mut fleet.earlier } else { &mut fleet.changes }.push(noted);
        }
        fleet
    }
}
