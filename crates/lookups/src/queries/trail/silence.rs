//! Whether a node had given a peer up, by its own log alone.

use std::ops::Range;

use inquest_log::{Entry, LinkKey, Reach, Read, Record, ResetReason};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Event};
use inquest_sealed::View;
use inquest_sealed::history::SNAPSHOTS_FOR_ONE;

use super::Period;
use crate::queries::changes::SNAPSHOTS_FOR_WHY;

/// How many records are searched for a message that was not answered.
const MAX_RECORDS: usize = 2_048;

/// The reset in which the node dropped a silent peer's messages, if it has not heard from that peer
/// between then and `time`. A session on which nothing stood runs out although its sender is well.
pub(super) fn given_up(view: &View, peer: NodeId, time: Time) -> Read<Option<Record>> {
    let end = view.position_after(time)?;
    let acknowledged = view.log.version(&LinkKey::Acks.of(peer), end)?;
    let start = acknowledged.map_or(0, |ack| ack.position).max(view.floor).min(end);
    let reset = ended_by_a_loss(view, peer, start..end, SNAPSHOTS_FOR_WHY)?;
    Ok(reset.filter(|it| {
        matches!(it.entry, Entry::Reset { reason: ResetReason::Silent | ResetReason::Away, .. })
    }))
}

/// The sessions at the end of a period from peers whose messages a reset had dropped before it.
pub(super) fn reopened(view: &View, period: Period) -> Read<Vec<(NodeId, Position)>> {
    let (Range { start, end }, mut found) = (period.positions(view)?, Vec::new());
    let (at_start, earlier) = (view.log.senders(start)?, view.floor.min(start)..start);
    for peer in view.log.senders(end)?.into_iter().filter(|it| at_start.binary_search(it).is_err())
    {
        if ended_by_a_loss(view, peer, earlier.clone(), SNAPSHOTS_FOR_ONE)?.is_some() {
            found.extend(view.link(peer, end)?.map(|link| (peer, link.cursor.session)));
        }
    }
    Ok(found)
}

/// A link's last record in a span, if that is a reset which dropped a message.
fn ended_by_a_loss(
    view: &View,
    peer: NodeId,
    span: Range<Position>,
    snapshots: usize,
) -> Read<Option<Record>> {
    let (reach, end) = (Reach { whole_key: true, only_last: true, snapshots }, span.end);
    let found = view.log.changes_within(&LinkKey::Incoming.of(peer), span, 1, reach)?;
    let Some(last) = found.versions.first().filter(|last| last.position + 1 < end) else {
        return Ok(None);
    };
    let (reset, next) = (view.log.record(last.position)?, view.log.record(last.position + 1)?);
    let is_loss =
        next.entry.event().is_some_and(|it| it.cause == Cause::Reset { reset: reset.position });
    Ok(is_loss.then_some(reset))
}

/// The first message that the node sent a peer after that peer's last acknowledgement and its last session.
pub(super) fn unanswered(view: &View, peer: NodeId, time: Time) -> Read<Option<Record>> {
    let end = view.position_after(time)?;
    let [ack, batch] =
        [LinkKey::Acks, LinkKey::Incoming].map(|it| view.log.version(&it.of(peer), end));
    let Some(heard) = ack?.into_iter().chain(batch?).map(|it| it.position).max() else {
        return Ok(None);
    };
    // A session may have gone on after that, and then been reset.
    let reach = Reach { whole_key: true, only_last: true, snapshots: SNAPSHOTS_FOR_WHY };
    let since = heard.max(view.floor).min(end);
    let later = view.log.changes_within(&LinkKey::Incoming.of(peer), since..end, 1, reach)?;
    let start = later.versions.first().map_or(since, |last| last.position);
    let is_unknown = later.versions.is_empty() && later.cut_at.is_some();
    if is_unknown
        || start >= end
        || time.ms_since(view.log.record(start)?.time) <= view.rules_at(start)?.1.hold_ms
    {
        return Ok(None);
    }
    let is_its = |it: &Event| it.present && it.tuple.is_outgoing() && it.tuple.peer() == peer;
    let mut records = view.log.records(start..end).take(MAX_RECORDS);
    records
        .find(|it| it.as_ref().ok().is_none_or(|it| it.entry.event().is_some_and(is_its)))
        .transpose()
}
