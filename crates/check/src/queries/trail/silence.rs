//! Whether a node had given a peer up, by its own log alone.

use inquest_log::{Entry, LinkKey, Reach, Read, Record, ResetReason};
use inquest_roster::{NodeId, Time};
use inquest_rules::{Cause, Event};

use crate::View;
use crate::queries::changes::SNAPSHOTS_FOR_WHY;

/// How many records are searched for a message that was not answered.
const MAX_RECORDS: usize = 2_048;

/// The reset in which the node dropped a silent peer's messages, if it has not heard from that peer
/// between then and `time`. A session on which nothing stood runs out although its sender is well.
pub(super) fn given_up(view: &View, peer: NodeId, time: Time) -> Read<Option<Record>> {
    let end = view.position_after(time)?;
    let acknowledged = view.log.version(&LinkKey::Acks.of(peer), end)?;
    let start = acknowledged.map_or(0, |ack| ack.position).max(view.floor).min(end);
    let reach = Reach { whole_key: true, only_last: true, snapshots: SNAPSHOTS_FOR_WHY };
    let found = view.log.changes_within(&LinkKey::Incoming.of(peer), start..end, 1, reach)?;
    let Some(last) = found.versions.first().filter(|last| last.position + 1 < end) else {
        return Ok(None);
    };
    let (reset, next) = (view.log.record(last.position)?, view.log.record(last.position + 1)?);
    let is_silence =
        matches!(reset.entry, Entry::Reset { reason: ResetReason::Silent | ResetReason::Away, .. })
            && next
                .entry
                .event()
                .is_some_and(|it| it.cause == Cause::Reset { reset: reset.position });
    Ok(is_silence.then_some(reset))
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
