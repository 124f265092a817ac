//! Whether a node had given a peer up, by its own log alone.

use inquest_log::{Entry, LinkKey, Reach, Read, Record, ResetReason};
use inquest_roster::{NodeId, Time};
use inquest_rules::Cause;

use crate::View;
use crate::queries::changes::SNAPSHOTS_FOR_WHY;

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
