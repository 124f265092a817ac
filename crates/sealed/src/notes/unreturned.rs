//! The nodes whose notes say nothing of a peer whose inputs name them.
//!
//! A link takes an input at each end. So this is a link that is half set up, or else notes that leave
//! it out, and only the log can tell which.

use foldhash::HashSet;
use inquest_roster::NodeId;
use inquest_rules::{Pattern, Program};
use itertools::Itertools;

use super::{Flat, FleetNotes, Note, NotesQuery};

/// A table names nodes in one direction only, as a list of trusted ones does, if nobody names back
/// over a third of the fleet and more nodes than this.
const FEW: usize = 8;

/// In order: the nodes that another names in the whole tables of a query, and that do not
/// name it back.
pub(super) fn unreturned(
    fleet: &FleetNotes,
    query: &NotesQuery,
    program: &Program,
    flat: &Flat,
    rows: usize,
) -> Vec<NodeId> {
    let tables =
        query.keys.iter().filter(|it| it.is_whole_table()).map(Pattern::table).collect_vec();
    let mut namings = Vec::new();
    for noted in fleet.earlier.iter().chain(&fleet.changes) {
        if let Note::Input { tuple, .. } = &noted.what
            && tables.contains(&tuple.table())
        {
            namings.extend(program.nodes_named(tuple).map(|it| (tuple.table(), noted.node, it)));
        }
    }
    let pairs: HashSet<_> = namings.iter().map(|&(_, by, named)| (by, named)).collect();
    let (mutual, mut open): (Vec<_>, _) =
        namings.into_iter().partition(|&(_, by, named)| pairs.contains(&(named, by)));
    if open.is_empty() {
        return Vec::new();
    }
    let mutual: HashSet<_> = mutual.iter().map(|it| (it.0, it.1)).dedup().collect();
    let one_way = open.iter().map(|it| (it.0, it.1)).filter(|it| !mutual.contains(it));
    let one_way = one_way.unique().counts_by(|(table, _)| table);
    open.retain(|it| one_way.get(&it.0).is_none_or(|&it| it <= FEW.max(rows / 3)));
    // A removal may be too old for the query.
    open.retain(|&(_, by, named)| {
        !flat.by(named).any(|it| {
            let Note::Input { tuple, .. } = &it.what else { return false };
            tables.contains(&tuple.table())
                && program.nodes_named(tuple).contains(&by)
                && it.time <= query.since
                && !it.what.is_standing_input()
        })
    });
    open.into_iter().map(|it| it.2).sorted_unstable().dedup().collect()
}
