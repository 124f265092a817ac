//! One node's pages of notes, found through its log and not through its row of the seal.

use inquest_log::notes::pages_for;
use inquest_log::{Read, Unread};

use super::chains::{MAX_CHAIN_BYTES, on_grid};
use super::flat::Flat;
use super::{FleetNotes, NotesQuery};
use crate::View;

/// What a walk from a row would give, but from the header of the block in which the period ends.
/// None if the pages do not tell all that is asked.
pub(crate) fn in_own_pages(view: &View, query: &NotesQuery) -> Read<Option<FleetNotes>> {
    let log = &view.log;
    let Some(last) = log.last_notes(log.block_by_time(query.to)?.number)? else { return Ok(None) };
    // A row's walk starts on the grid, unless its chain starts later.
    for from in [on_grid(query.from), query.from] {
        let period =
            match pages_for(last, [from, query.to], MAX_CHAIN_BYTES, |it| log.notes_page(it)) {
                Ok(Some(period)) if period.cut_at.is_none() => period,
                Err(lack @ (Unread::Missing(_) | Unread::Wrong(_))) => return Err(lack),
                _ => continue,
            };
        let flat = Flat::of([(view.node(), &period)].into_iter());
        if flat.falling_short(query, view.cluster.latest_program()).is_empty() {
            return Ok(Some(flat.pick(query, &[])));
        }
    }
    Ok(None)
}
