//! One node's pages of notes, found through its log and not through its row of the seal.

use std::sync::Arc;

use inquest_log::notes::{NotesPage, Period, pages_for};
use inquest_log::{Read, Unread};
use inquest_roster::{Position, Time};

use super::chains::{MAX_CHAIN_BYTES, on_grid};
use super::flat::Flat;
use super::{FleetNotes, NotesQuery};
use crate::evidence::first_that_holds;
use crate::{Claim, View, Window};

/// None if the pages do not tell all that is asked.
pub fn in_own_pages(view: &View, query: &NotesQuery) -> Read<Option<FleetNotes>> {
    let program = view.program_at_time(query.to)?;
    from_header(view, [query.from, query.to], |period| {
        let flat = Flat::of([(view.node(), period)].into_iter(), None);
        let tells = flat.falling_short(query, program).is_empty();
        tells.then(|| flat.pick(query, &[]))
    })
}

/// Whether the pages say that the node sent a window's peer nothing in its table.
pub fn omits_receiver(view: &View, window: &Window) -> Read<bool> {
    let Some(peer) = window.keys.peer() else { return Ok(false) };
    let times = [window.from, window.to].map(|it| it.min(view.head.body.closed));
    let has_sent = from_header(view, times, |period| {
        let (book, changes) = period.read().ok()?;
        let mut marks = changes.into_iter().chain([&book.list]).flat_map(|list| &list.sent);
        Some(marks.any(|it| it.0 == peer && it.1.has(window.keys.table())))
    });
    Ok(has_sent? == Some(false))
}

/// A claim that holds against the pages of a period, or against the block of the position itself.
pub fn misnoted(view: &View, position: Position, period: [Time; 2]) -> Read<Option<Claim>> {
    let blocks = from_header(view, period.map(|it| it.min(view.head.body.closed)), |period| {
        Some(Vec::from_iter(period.pages().iter().map(|page| page.reference().id.block)))
    })?;
    let is_kept = (view.floor..view.head.body.end).contains(&position);
    let own = is_kept.then(|| view.log.block_at(position)).transpose()?.map(|it| it.number);
    let blocks = own.into_iter().chain(blocks.into_iter().flatten());
    first_that_holds(view, blocks.map(|block| Claim::Misnoted { block, position }))
}

/// Reads what a walk from a row would give, but from the header of the block in which the period ends.
fn from_header<T>(
    view: &View,
    [from, to]: [Time; 2],
    read: impl Fn(&Period<Arc<NotesPage>>) -> Option<T>,
) -> Read<Option<T>> {
    let log = &view.log;
    let Some(last) = log.last_notes(log.block_by_time(to)?.number)? else { return Ok(None) };
    // A row's walk starts on the grid, unless its chain starts later.
    for from in [on_grid(from), from] {
        let period = match pages_for(last, [from, to], MAX_CHAIN_BYTES, |it| log.notes_page(it)) {
            Ok(Some(period)) if period.cut_at.is_none() => period,
            Err(lack @ (Unread::Missing(_) | Unread::Wrong(_))) => return Err(lack),
            _ => continue,
        };
        if let Some(found) = read(&period) {
            return Ok(Some(found));
        }
    }
    Ok(None)
}
