//! A receiver's side of what one peer sent.

use std::ops::Range;

use inquest_log::{Entry, LinkKey, Message, Read, Version};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::Kind;
use inquest_sealed::history::all_versions;
use inquest_sealed::view::message_in;
use inquest_sealed::{Scope, View};

use super::Receipt;

/// Most sends arrive within this time. Each further stretch that is searched is eight times as long.
const FIRST_STRETCH_MS: u64 = 250;

/// The signed batch that covers the position `sent_at` of a peer's log, which is dated `time`.
/// Unsettled if the sealed log has none.
pub(super) fn batch_covering(
    view: &View,
    peer: NodeId,
    sent_at: Position,
    time: Time,
) -> Read<Receipt> {
    let closed = view.head.body.closed;
    let (mut searched, mut stretch_ms) = (time.minus_ms(1), FIRST_STRETCH_MS);
    // The hold time may be raised while the batch is on its way.
    while let last = closed.min(time.plus_ms(view.longest_transit_at(searched)?))
        && searched < last
    {
        let end = last.min(time.plus_ms(stretch_ms));
        let span = view.position_after(searched)?..view.position_after(end)?;
        for Version { position, .. } in
            link_changes(view, peer, span)?.into_iter().filter(|it| it.live)
        {
            let link = view.link(peer, position + 1)?.filter(|link| link.position == position);
            let Some(sent) = link.and_then(|link| link.commitment.body.sent) else { continue };
            if (sent.from..sent.until).contains(&sent_at)
                && let Some((batch, _)) = view.batch(position)?
            {
                return Ok(Receipt::Signed {
                    batch,
                    sent_at,
                    time: view.log.record(position)?.time,
                });
            } else if sent.from > sent_at && sent.session <= sent_at {
                return Ok(Receipt::Unsettled);
            }
        }
        (searched, stretch_ms) = (end, stretch_ms.saturating_mul(8));
    }
    Ok(Receipt::Unsettled)
}

/// The messages from `peer` that stood at some time in the window, by the position of their receive.
pub(super) fn heard_from(
    view: &View,
    scope: &Scope,
    peer: NodeId,
) -> Read<Vec<(Position, Message)>> {
    let span = view.position_after(scope.from)?..view.position_after(scope.to)?;
    let link = LinkKey::Incoming.of(peer);
    if view.log.version(&link, span.start)?.is_none()
        && view.log.last_in(&link, span.clone())?.is_none()
    {
        return Ok(Vec::new());
    }
    let (program, mut records) = (view.program_at_time(scope.to)?, Vec::new());
    let tables = program.tables().iter().filter(|table| table.kind == Kind::Message);
    for all in tables.filter_map(|table| program.pattern(table.id, &[]).ok()) {
        let keys = all.with_peer(peer);
        records.extend(view.live(&keys, span.start)?.into_iter().map(|(_, record)| record));
        for version in all_versions(view, &keys, span.clone())? {
            records.push(view.log.record(version.position)?);
        }
    }
    Ok(records.iter().filter_map(|it| Some((it.position, message_in(it)?))).collect())
}

/// The last batch in `span` with which a session from `peer` starts.
pub(super) fn last_start(
    view: &View,
    peer: NodeId,
    span: Range<Position>,
) -> Read<Option<Position>> {
    for change in link_changes(view, peer, span)?.iter().rev() {
        if let Entry::Batch(commitment) = view.log.record(change.position)?.entry
            && commitment.body.sent.is_some_and(|it| it.from == it.session)
        {
            return Ok(Some(change.position));
        }
    }
    Ok(None)
}

/// The batches from `peer` and the resets of its link, in order.
fn link_changes(view: &View, peer: NodeId, span: Range<Position>) -> Read<Vec<Version>> {
    view.log.all_changes(&LinkKey::Incoming.of(peer), span)
}
