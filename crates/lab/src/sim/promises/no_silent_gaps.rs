//! An answer that lacks something says so, and lacks nothing without a cause.

use std::collections::BTreeSet;

use inquest_check::answer::Status;
use inquest_roster::COPIES;

use super::{Case, each_answer};
use crate::sim::convergence::leaves_log_alone;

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
        if !asked.calm || !answer.faults.iter().all(|fault| has_whole_log(case, &fault.node)) {
            return;
        }
        let is_about_a_loss = |reason: &str| {
            case.world.history.damaged.iter().any(|node| reason.contains(&format!("r-{} ", node.0)))
        };
        for gap in answer
            .missing
            .iter()
            .filter(|gap| has_whole_log(case, &gap.node) && !is_about_a_loss(&gap.reason))
        {
            broken.push(format!("nothing justifies the gap at {}: {}", gap.node, gap.reason));
        }
        let doubted = answer
            .vertices
            .iter()
            .find(|vertex| vertex.status != Status::Verified)
            .filter(|vertex| !case.node(&vertex.node).is_some_and(|node| case.hid_own_word(node)))
            .filter(|vertex| !vertex.reason.as_deref().is_some_and(is_about_a_loss));
        if let Some(vertex) = doubted.filter(|_| answer.complete && answer.faults.is_empty()) {
            broken.push(format!(
                "nothing justifies the doubt about {}: {:?}",
                vertex.id, vertex.reason
            ));
        }
    })
}

/// Whether the node's log is true and can be had. Any correct witness answers for a liar that only
/// refuses to serve it.
fn has_whole_log(case: &Case, name: &str) -> bool {
    let Some(node) = case.node(name).filter(|node| !case.world.history.damaged.contains(node))
    else {
        return false;
    };
    let Some(liar) = &case.world.hosts[node.index()].liar else { return true };
    let mut witnesses = case.world.cluster.rosters().duties().witness_line(node).take(COPIES);
    let is_sealed = !case.seal.is_overdue(node);
    leaves_log_alone(liar.kind)
        && is_sealed
        && witnesses.any(|witness| !case.world.is_liar(witness))
}
