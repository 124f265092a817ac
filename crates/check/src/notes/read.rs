//! Picks what a query asks for out of one node's pages of notes.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use inquest_log::Key;
use inquest_log::notes::{Dated, NotesPage, Period, Tables};
use inquest_roster::NodeId;
use inquest_rules::{Kind, Pattern, Program, TableId};

use super::{FleetNotes, Note, Noted, NotesQuery};

/// A query, made ready for many nodes.
pub(crate) struct Filter<'a> {
    query: &'a NotesQuery,
    tables: Tables,
    /// Those, and the message tables whose resets matter.
    needed: Vec<TableId>,
    exact: HashSet<Key>,
    others: Vec<Pattern>,
}

impl NotesQuery {
    pub(crate) fn filter(&self, program: &Program) -> Filter<'_> {
        let own = || self.keys.iter().map(Pattern::table);
        let is_message =
            |&id: &TableId| program.table(id).is_some_and(|it| it.kind == Kind::Message);
        let needed =
            program.joined_with(own()).into_iter().filter(is_message).chain(own()).collect();
        let (exact, others): (Vec<_>, _) = self.plain_keys().partition(Pattern::is_exact);
        let exact = exact.iter().filter_map(Pattern::exact_key).map(Key::from_slice).collect();
        Filter { query: self, tables: own().collect(), needed, exact, others }
    }
}

impl Filter<'_> {
    /// Adds a node's notes to the fleet's. False, with nothing added, if its pages do not have them all.
    pub fn add(
        &self,
        node: NodeId,
        period: &Period<Arc<NotesPage>>,
        fleet: &mut FleetNotes,
    ) -> bool {
        let &NotesQuery { since, from, to, .. } = self.query;
        let Ok((book, changes)) = period.read() else { return false };
        if !self.needed.iter().all(|&table| book.reaches(table, since)) {
            return false;
        }
        let noted = |&Dated { position, time, ref what }: &Dated| {
            let mut what = what.clone();
            if let Note::Input { before, .. } = &mut what {
                before.take_if(|_| time <= since);
            }
            Noted { node, position, time, what }
        };
        let changes = changes.iter().flat_map(|list| &list.notes).filter(|it| self.has(it));
        let (earlier, later): (Vec<_>, Vec<_>) = changes.partition(|it| it.time <= from);
        let last: HashMap<_, _> = earlier.iter().map(|it| (it.what.key(), it.position)).collect();
        let is_last = |it: &&Dated| {
            last.is_empty() || last.get(&it.what.key()).is_none_or(|&last| last == it.position)
        };
        let is_listed = |it: &&Dated| {
            it.what.is_standing_input()
                || (it.time > since && !matches!(it.what, Note::Opened { .. }))
        };
        let earlier = book.list.notes.iter().filter(|it| self.has(it)).chain(earlier);
        let first = fleet.earlier.len();
        fleet.earlier.extend(earlier.filter(is_last).filter(is_listed).map(noted));
        if !later.is_empty() {
            // The end of a reset is listed only if that is.
            let mut down = HashSet::default();
            let mut is_listed = |note: &Note| match *note {
                Note::Reset { peer, .. } => {
                    down.insert(peer);
                    true
                }
                Note::Opened { peer } => down.remove(&peer),
                Note::Input { .. } => true,
            };
            fleet.earlier[first..].iter().for_each(|it| _ = is_listed(&it.what));
            let later = later.into_iter().filter(|it| it.time <= to && is_listed(&it.what));
            fleet.changes.extend(later.map(noted));
        }
        true
    }

    fn has(&self, note: &Dated) -> bool {
        let Note::Input { tuple, .. } = &note.what else { return true };
        self.tables.has(tuple.table())
            && (self.others.iter().any(|keys| keys.matches_key(tuple.key()))
                || self.exact.contains(tuple.key()))
    }
}
