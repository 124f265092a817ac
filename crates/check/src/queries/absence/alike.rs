//! Like absences as one.
//!
//! A stuck job lacks thousands of tuples of one table, and most lack the same thing: a message of
//! one kind from one peer. Each of them is enough to hold the job up, so one of each sort is
//! followed, and the rest are counted.

use std::collections::{BTreeMap, BTreeSet};

use inquest_log::Read;
use inquest_roster::{NodeId, Position};
use inquest_rules::{Obstacle, Pattern, TableId};
use itertools::Itertools;

use super::sweep::Instant;
use crate::{Scope, View};

/// Up to this many missing tuples of one table are all followed.
const FEW: usize = 16;
/// The most sorts that are followed, unless they are messages, of which each peer's are one sort.
const MAX_SORTS: usize = 64;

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
    let mut sorts: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for (pattern, is_unmet) in std::mem::take(missing) {
        let seen = sorts.entry(pattern.table()).or_default();
        let has_room = seen.len() < MAX_SORTS || pattern.is_message();
        if sizes[&pattern.table()] <= FEW
            || (has_room && seen.insert(sort(view, scope, end, &pattern)?))
        {
            missing.insert(pattern, is_unmet);
        }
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
