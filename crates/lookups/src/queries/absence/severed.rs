//! A link that was reset, and that no session has reopened, and a node that stood still.

use foldhash::HashSet;
use inquest_log::{LinkKey, Reach, Read, Record};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Pattern};
use inquest_sealed::cap::{Cap, Limits};
use inquest_sealed::history::SNAPSHOTS_FOR_ONE;
use inquest_sealed::{Scope, View};

use super::roster_at;
use crate::queries::trail::stalled_until;

/// How many of the beliefs that went in the reset are listed.
const DROPPED: Cap = Cap::new(
    1_024,
    "only the first {} messages that a reset dropped were looked at, so it may be a cause too",
);

/// A record that dropped a belief in a reset.
#[derive(Debug)]
pub struct Dropped {
    pub position: Position,
    pub time: Time,
    /// The send, as the peer has it.
    pub sent: Pattern,
}

/// A node was paused or down at the end of a window.
#[derive(Debug)]
pub struct Standstill {
    /// It began no sooner.
    pub since: Time,
    /// The peers that it had a session to, which are those that can have missed it.
    pub peers: Vec<NodeId>,
}

impl Standstill {
    pub(super) fn read(view: &View, scope: &Scope) -> Read<Option<Self>> {
        if stalled_until(view, scope.to)? <= scope.to {
            return Ok(None);
        }
        let sessions =
            view.log.state(&LinkKey::Outgoing.prefix(), view.position_after(scope.to)?)?;
        let keys: HashSet<_> = sessions.iter().map(|it| &it.key).collect();
        let fleet = roster_at(view, scope.to)?.active();
        let peers = fleet.filter(|&peer| keys.contains(&LinkKey::Outgoing.of(peer))).collect();
        Ok(Some(Self { since: view.log.block_by_time(scope.to)?.opened, peers }))
    }
}

/// The first records that dropped a belief in the reset. None if a session from the peer stood at the
/// end of the window, or there was no reset.
pub(super) fn dropped(
    view: &View,
    scope: &Scope,
    peer: NodeId,
) -> Read<Option<(Vec<Dropped>, Limits)>> {
    let (key, end) = (LinkKey::Incoming.of(peer), view.position_after(scope.to)?);
    let (mut dropped, mut limits) = (Vec::new(), Limits::new());
    if end <= view.floor || view.log.version(&key, end)?.is_some() {
        return Ok(None);
    }
    let reach = Reach { only_last: true, whole_key: true, snapshots: SNAPSHOTS_FOR_ONE };
    let Some(reset) = view.log.changes_within(&key, view.floor..end, 1, reach)?.versions.pop()
    else {
        return Ok(None);
    };
    for position in reset.position + 1..end {
        let Record { entry, time, .. } = view.log.record(position)?;
        if entry.opens_step()
            || DROPPED.is_exceeded_by(dropped.len() + 1, view.cluster, &mut limits)
        {
            break;
        }
        let went = entry.event().filter(|it| it.cause == Cause::Reset { reset: reset.position });
        let keys = went.and_then(|it| view.cluster.latest_program().pattern_of_key(it.tuple.key()));
        let keys = keys.filter(|it| it.is_message() && it.peer() == Some(peer));
        dropped.extend(keys.map(|it| Dropped { position, time, sent: it.mirrored(view.node()) }));
    }
    Ok(Some((dropped, limits)))
}
