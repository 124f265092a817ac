//! An answer that lacks something says so, and lacks nothing without a cause.

use std::collections::BTreeSet;

use inquest_check::answer::Status;
use inquest_roster::{COPIES, NodeId};

use super::{Case, each_answer};
use crate::lies::Kind;

pub(super) fn check(case: &Case) -> Vec<String> {
    each_answer(case, |asked, answer, broken| {
        if answer.complete != answer.missing.is_empty() {
            broken.push("it is complete and lists gaps, or partial and lists none".into());
        }
        let ids: BTreeSet<_> = answer.vertices.iter().map(|vertex| &vertex.id).collect();
        let is_cut = |vertex: &&inquest_check::answer::Vertex| {
            vertex.causes.iter().any(|cause| !ids.contains(cause))
        };
        if let Some(vertex) = answer.vertices.iter().find(is_cut).filter(|_| answer.complete) {
            broken.push(format!("a cause of {} is left out, and no gap is listed", vertex.id));
        }
        if !asked.calm {
            return;
        }
        for gap in answer
            .missing
            .iter()
            .filter(|gap| !case.node(&gap.node).is_some_and(|node| may_be_missing(case, node)))
        {
            broken.push(format!("nothing justifies the gap at {}: {}", gap.node, gap.reason));
        }
        let doubted = answer.vertices.iter().find(|vertex| vertex.status != Status::Verified);
        if let Some(vertex) = doubted.filter(|_| answer.complete && answer.faults.is_empty()) {
            broken.push(format!(
                "nothing justifies the doubt about {}: {:?}",
                vertex.id, vertex.reason
            ));
        }
    })
}

/// A liar that only refuses to serve its log is answered for by any correct witness.
fn may_be_missing(case: &Case, node: NodeId) -> bool {
    let Some(liar) = &case.world.hosts[node.index()].liar else { return false };
    let mut witnesses = case.world.cluster.rosters().duties().witness_line(node).take(COPIES);
    let only_refuses =
        matches!(liar.kind, Kind::Stonewall | Kind::EraseLog | Kind::RewriteLog | Kind::Drip);
    !only_refuses || witnesses.all(|witness| case.world.is_liar(witness))
}
