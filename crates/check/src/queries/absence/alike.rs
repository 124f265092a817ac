//! Like absences as one.
//!
//! A stuck job lacks thousands of tuples of one table, and most lack the same thing: a message of
//! one kind from one peer. Each of them is enough to hold the job up, so one of a sort is
//! followed, and the rest are counted.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use inquest_log::Read;
use inquest_roster::{NodeId, Position};
use inquest_rules::{Obstacle, Pattern, TableId};
use itertools::Itertools;

use super::sweep::Instant;
use crate::{Scope, View};

/// Up to this many missing tuples of one table are all followed.
const FEW: usize = 16;
/// The most sorts that are followed, the commonest first: a failed worker lacks all of its tasks.
/// A message is followed to every peer.
const MAX_SORTS: usize = 8;

/// What stands in a tuple's way, one level down and without the details.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Lack {
    Of(TableId, Option<NodeId>),
    BlockedBy(Option<TableId>),
    Other,
}

/// Keeps the first of each sort among `missing`, as they are before `end`. Returns how many it
/// left out.
pub(super) fn leave_out(
    view: &View,
    scope: &Scope,
    end: Position,
    missing: &mut BTreeMap<Pattern, bool>,
) -> Read<usize> {
    if missing.len() <= FEW {
        return Ok(0);
    }
    let (all, sizes) = (missing.len(), missing.keys().counts_by(Pattern::table));
    for (&table, _) in sizes.iter().filter(|&(_, &size)| size > FEW) {
        // By sort: how many there are, and the first.
        let mut sorts = BTreeMap::new();
        for first in missing.extract_if(.., |pattern, _| pattern.table() == table) {
            sorts.entry(sort(view, scope, end, &first.0)?).or_insert((0, first)).0 += 1;
        }
        let commonest =
            sorts.into_values().sorted_by_key(|(count, first)| (Reverse(*count), first.clone()));
        let is_followed = |(rank, (_, (first, _))): &(usize, (usize, (Pattern, bool)))| {
            *rank < MAX_SORTS || first.is_message()
        };
        missing.extend(commonest.enumerate().filter(is_followed).map(|(_, (_, first))| first));
    }
    Ok(all - missing.len())
}

fn sort(view: &View, scope: &Scope, end: Position, pattern: &Pattern) -> Read<BTreeSet<Lack>> {
    let lack_of = |pattern: &Pattern| Lack::Of(pattern.table(), pattern.peer());
    if pattern.is_message() {
        return Ok([lack_of(pattern)].into());
    }
    let mut instant = Instant::new(view, scope, end)?;
    let obstacles = instant.program.furthest_obstacles(view.node(), pattern, &mut instant)?;
    let lack = |obstacle| match obstacle {
        Obstacle::Missing(pattern) | Obstacle::Unmet(pattern) => Ok(lack_of(&pattern)),
        Obstacle::Blocked { by, .. } => {
            let blocker = view.log.standing(by, end)?;
            Ok(Lack::BlockedBy(blocker.entry.event().map(|event| event.tuple.table())))
        }
        _ => Ok(Lack::Other),
    };
    obstacles.into_iter().map(lack).collect()
}
