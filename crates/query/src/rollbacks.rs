//! What nodes tell an asker of rollbacks that no operator has recovered from.

use inquest_check::Cluster;
use inquest_net::{CallError, Client, Refusal, Request, Response};
use inquest_roster::{NodeId, Rosters};
use inquest_seal::{Halt, Rollback, Sealing};

/// One node's word on whether the notaries have lost seals of this era.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Testimony {
    Nothing,
    Claimed,
    Proven,
}

impl Testimony {
    pub fn of(sealing: &Sealing, rosters: &Rosters) -> Self {
        let halting = match &sealing.halt {
            Some(Halt::Conflict(conflict)) => Some(conflict),
            _ => None,
        };
        if halting.into_iter().chain(&sealing.conflict).any(|it| it.is_proven(rosters)) {
            Self::Proven
        } else if sealing.halt.as_ref().is_some_and(|it| *it != Halt::AwaitsEra) {
            Self::Claimed
        } else {
            Self::Nothing
        }
    }

    /// It takes one proof, or the word of more nodes than may lie.
    pub fn shows_a_rollback(all: impl Iterator<Item = Self> + Clone, rosters: &Rosters) -> bool {
        all.clone().any(|it| it == Self::Proven)
            || all.filter(|&it| it == Self::Claimed).count() > rosters.duties().max_liars()
    }
}

/// See [`Request::BriefSealing`]. A node of release 0.5.0 or earlier gives the whole.
pub(crate) async fn brief_sealing_at(client: &Client, node: NodeId) -> Option<Sealing> {
    match client.call(node, &Request::BriefSealing).await {
        Ok(Response::Sealing(sealing)) => Some(*sealing),
        Err(CallError::Refused(why)) if why == Refusal::unreadable() => {
            sealing_at(client, node).await
        }
        _ => None,
    }
}

/// None if the node does not say. Release 0.3.0 cannot read the request, and never halts.
pub(crate) async fn sealing_at(client: &Client, node: NodeId) -> Option<Sealing> {
    match client.call(node, &Request::Sealing).await {
        Ok(Response::Sealing(sealing)) => Some(*sealing),
        Err(CallError::Refused(why)) if why == Refusal::unreadable() => Some(Sealing::default()),
        _ => None,
    }
}

/// The proven rollbacks that release 0.3.0 went on after. From format 3 on, the roster has them as doubts.
pub(crate) async fn skipped_at(
    client: &Client,
    cluster: &Cluster,
    node: NodeId,
) -> Option<Vec<Rollback>> {
    if cluster.seals_losses() {
        return Some(Vec::new());
    }
    let Ok(Response::Rollbacks(pairs)) = client.call(node, &Request::Rollbacks).await else {
        return None;
    };
    let pairs = pairs.into_iter().take(Rollback::MAX_KEPT);
    let claimed = pairs.map(|[lost, later]| Rollback { lost: lost.into(), later: later.into() });
    Some(claimed.filter(|it| it.is_genuine(cluster.rosters())).collect())
}
