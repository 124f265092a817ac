//! A link that was reset, and that no session has reopened.

use inquest_log::{LinkKey, Reach, Read};
use inquest_roster::{NodeId, Position};
use inquest_rules::{Cause, Pattern};

use crate::queries::changes::SNAPSHOTS_FOR_ONE;
use crate::{Scope, View};

/// How many of the beliefs that went in the reset are listed.
const MAX_DROPPED: usize = 8;

/// The first records that dropped a belief in the reset, each with the send as the peer has it. None
/// if a session from the peer stood at the end of the window.
pub(super) fn dropped(view: &View, scope: &Scope, peer: NodeId) -> Read<Vec<(Position, Pattern)>> {
    let (key, end) = (LinkKey::Incoming.of(peer), view.position_after(scope.to)?);
    let mut dropped = Vec::new();
    if end <= view.floor || view.log.version(&key, end)?.is_some() {
        return Ok(dropped);
    }
    let reach = Reach { only_last: true, whole_key: true, snapshots: SNAPSHOTS_FOR_ONE };
    let Some(reset) = view.log.changes_within(&key, view.floor..end, 1, reach)?.versions.pop()
    else {
        return Ok(dropped);
    };
    for position in reset.position + 1..end {
        let entry = view.log.record(position)?.entry;
        if entry.opens_step() || dropped.len() == MAX_DROPPED {
            break;
        }
        let went = entry.event().filter(|it| it.cause == Cause::Reset { reset: reset.position });
        let keys = went.and_then(|it| view.cluster.latest_program().pattern_of_key(it.tuple.key()));
        let keys = keys.filter(|it| it.is_message() && it.peer() == Some(peer));
        dropped.extend(keys.map(|it| (position, it.mirrored(view.node()))));
    }
    Ok(dropped)
}
