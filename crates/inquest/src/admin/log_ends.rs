//! What a roster change notes of the sealed logs, so that a rollback of the notaries cannot hide it.

use inquest_check::seal::Excerpt;
use inquest_net::{Request, Response};
use inquest_roster::{LogEnds, NodeId, NotedHead, Roster, Time};
use inquest_seal::Rollback;

use super::survey::Survey;

impl Survey {
    /// For the `next` version. The row of a node that it lets back in counts only if it is final.
    pub async fn log_ends(&self, next: &Roster) -> LogEnds {
        let (Some(seal), last) = (&self.seal, self.rosters.latest()) else { return Vec::new() };
        // Former notaries must not choose a head.
        let is_vouched = seal.seal().has_correct_signer(&self.rosters);
        let mut ends = LogEnds::new();
        for (node, member) in last.members() {
            let head = seal.row(node).map(|row| &row.head);
            let closed = head.map_or(Time(0), |head| head.body.closed);
            let ends_key = last.is_active(node) != next.is_active(node)
                || next.member(node).is_some_and(|it| it.key != member.key);
            let is_noted = match last.is_active(node) {
                true => ends_key || next.timing.retention_ms > last.timing.retention_ms,
                false => {
                    next.is_active(node)
                        && self.rosters.is_excluded_since(node, self.in_office())
                        && self.is_whole(node, closed).await
                }
            };
            if is_noted {
                let end = closed.max(self.rosters.once_sealed(node).unwrap_or_default());
                let head = head.filter(|_| ends_key && is_vouched && closed == end);
                ends.push((node, end, head.map(NotedHead::of)));
            }
        }
        ends
    }

    /// Whether the notaries have sealed a row after the last recovery's survey, which the era still lacks.
    pub async fn has_missed_a_row(&self) -> bool {
        let (Some((_, era)), duties) = (self.rosters.era(), self.rosters.duties()) else {
            return false;
        };
        let heard = duties.notaries().iter().filter(|it| !era.unheard.contains(it));
        let mut replies = self.call_each(heard.map(|&it| (it, Request::Sealing))).await;
        replies.retain(|it| matches!(&it.2, Ok(Response::Sealing(it)) if it.late.is_some()));
        replies.len() > duties.max_liars()
    }

    /// Whether no restore of the notaries is known that may have cut a row which is `closed` then.
    async fn is_whole(&self, node: NodeId, closed: Time) -> bool {
        let rosters = &self.rosters;
        let has_cut = |[lost, later]: [Excerpt; 2]| {
            let rollback = Rollback { lost: lost.into(), later: later.into() };
            rollback.may_have_cut(node, closed, rosters) && rollback.is_certified(rosters)
        };
        let (mut lists, mut is_cut) =
            (0, rosters.doubts().iter().any(|it| it.node == node && closed < it.until));
        let calls =
            self.running.keys().flat_map(|&it| [(it, Request::Rollbacks), (it, Request::Sealing)]);
        for (.., reply) in self.call_each(calls).await {
            match reply {
                Ok(Response::Rollbacks(pairs)) if pairs.len() <= Rollback::MAX_KEPT => {
                    lists += 1;
                    is_cut = is_cut || pairs.into_iter().any(has_cut);
                }
                Ok(Response::Sealing(sealing)) => {
                    is_cut = is_cut || sealing.conflict.is_some_and(|it| it.is_proven(rosters));
                }
                _ => {}
            }
        }
        lists > rosters.duties().max_liars() && !is_cut
    }
}
