//! The nodes whose notes say nothing of a peer whose inputs name them.
//!
//! A link takes an input at each end. So this is a link that is half set up, or else notes that leave
//! it out, and only the log can tell which.

use foldhash::{HashMap, HashSet};
use inquest_roster::{NodeId, Time};
use inquest_rules::{Pattern, Program, TableId, Value};
use itertools::Itertools;

use super::{FleetNotes, Note, Noted, NotesQuery};

/// A table names nodes in one direction only, as a list of trusted ones does, if nobody names back
/// over a third of the fleet and more nodes than this.
const FEW: usize = 8;
const NEVER: Time = Time(u64::MAX);

#[derive(Debug, Default)]
pub(super) struct Unreturned(Vec<Naming>);

#[derive(Debug)]
struct Naming {
    table: TableId,
    by: NodeId,
    named: NodeId,
    time: Time,
    /// When the input was removed or replaced.
    ended: Time,
    /// Of the first note of the named node that names the other.
    returned: Time,
}

/// In order: the nodes that another names in the whole tables of a query, and that do not name it back.
pub(crate) fn unreturned(
    fleet: &FleetNotes,
    query: &NotesQuery,
    program: &Program,
    nodes: usize,
) -> Vec<NodeId> {
    let tables = whole_tables(query);
    let is_whole = |it: &&Noted| matches!(&it.what, Note::Input { tuple, .. } if tables.contains(&tuple.table()));
    let notes = fleet.earlier.iter().chain(&fleet.changes).filter(is_whole);
    Unreturned::of(notes.map(|it| (it, NEVER)), program, nodes).at(query)
}

pub(super) fn whole_tables(query: &NotesQuery) -> Vec<TableId> {
    let whole = query.keys.iter().filter(|keys| keys.is_whole_table());
    whole.map(Pattern::table).sorted().dedup().collect()
}

impl Unreturned {
    /// Each note of a fleet of so many `nodes` comes with the time of the next one of its key.
    pub fn of<'a>(
        notes: impl Iterator<Item = (&'a Noted, Time)>,
        program: &Program,
        nodes: usize,
    ) -> Self {
        let (mut namings, mut first) = (Vec::new(), HashMap::default());
        for (&Noted { node: by, time, ref what, .. }, superseded) in notes {
            let Note::Input { tuple, present, .. } = what else { continue };
            let (table, ended) = (tuple.table(), if *present { superseded } else { time });
            for value in program.values(tuple) {
                let Some(Value::Node(named)) = value else { continue };
                first.entry((by, named)).and_modify(|it| *it = time.min(*it)).or_insert(time);
                namings.push(Naming { table, by, named, time, ended, returned: NEVER });
            }
        }
        let mut mutual = HashSet::default();
        namings.retain_mut(|it| {
            it.returned = first.get(&(it.named, it.by)).copied().unwrap_or(NEVER);
            mutual.extend((it.returned < NEVER).then_some((it.table, it.by)));
            it.time < it.returned
        });
        let one_way = namings.iter().map(|it| (it.table, it.by)).filter(|it| !mutual.contains(it));
        let one_way = one_way.unique().counts_by(|(table, _)| table);
        namings.retain(|it| one_way.get(&it.table).is_none_or(|&it| it <= FEW.max(nodes / 3)));
        Self(namings)
    }

    /// In order: those that had not named a peer back by the end of a query's period.
    pub fn at(&self, &NotesQuery { since, to, .. }: &NotesQuery) -> Vec<NodeId> {
        let is_open = move |it: &&Naming| it.time <= to && to < it.returned && since < it.ended;
        self.0.iter().filter(is_open).map(|it| it.named).sorted_unstable().dedup().collect()
    }
}
