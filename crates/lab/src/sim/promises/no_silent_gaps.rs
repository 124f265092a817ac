//! An answer that lacks something says so, and lacks nothing without a cause.

use std::collections::BTreeSet;

use inquest_check::Answer;
use inquest_check::answer::{Gap, Status, Vertex};
use inquest_roster::{COPIES, NodeId};

use super::{Case, each_answer};
use crate::sim::convergence::leaves_log_alone;

pub(super) fn check(case: &Case) -> Vec<String> {
    each_answer(case, |asked, answer, broken| {
        if answer.complete != answer.missing.is_empty() {
            broken.push("it is complete and lists gaps, or partial and lists none".into());
        }
        let ids: BTreeSet<_> = answer.vertices.iter().map(|vertex| &vertex.id).collect();
        let is_cut = |vertex: &&Vertex| vertex.causes.iter().any(|cause| !ids.contains(cause));
        if let Some(vertex) = answer.vertices.iter().find(is_cut).filter(|_| answer.complete) {
            broken.push(format!("a cause of {} is left out, and no gap is listed", vertex.id));
        }
        let whole = case.complete_answer(asked.number).filter(|_| !answer.complete);
        if let Some(extra) = whole.and_then(|whole| verified_beyond(answer, whole)) {
            broken.push(format!("it verifies {}, which the complete answer lacks", extra.id));
        }
        if !asked.calm {
            return;
        }
        let is_about_a_loss =
            |reason: &str| case.world.history.damaged.iter().any(|&node| mentions(reason, node));
        for gap in answer.missing.iter().filter(|gap| !is_justified(case, answer, gap)) {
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

/// Asking again may only fill an answer in.
fn verified_beyond<'a>(partial: &'a Answer, whole: &Answer) -> Option<&'a Vertex> {
    let kept: BTreeSet<_> = whole.vertices.iter().map(|vertex| &vertex.id).collect();
    partial.vertices.iter().find(|it| it.status == Status::Verified && !kept.contains(&it.id))
}

/// Whether the gap is at a node that explains it, or names one. Witnesses answer for a damaged
/// disk, so a gap there must be one that asking again cannot fill.
fn is_justified(case: &Case, answer: &Answer, gap: &Gap) -> bool {
    let Some(at) = case.node(&gap.node) else { return false };
    let is_damaged = |node| case.world.history.damaged.contains(&node);
    let explains =
        |node| is_damaged(node) || (case.names(answer, node) && !has_whole_log(case, node));
    let mut others = case.world.nodes().filter(|&node| node != at);
    !has_whole_log(case, at)
        || (is_damaged(at) && !gap.retry)
        || others.any(|node| mentions(&gap.reason, node) && explains(node))
}

fn mentions(reason: &str, node: NodeId) -> bool {
    reason.contains(&format!("r-{} ", node.0))
}

/// Whether the node's log is true and can be had, damage aside. Any correct witness answers for a
/// liar that only refuses to serve it.
fn has_whole_log(case: &Case, node: NodeId) -> bool {
    let Some(liar) = &case.world.hosts[node.index()].liar else { return true };
    let mut witnesses = case.world.cluster.rosters().duties().witness_line(node).take(COPIES);
    let is_sealed = !case.seal.is_overdue(node);
    leaves_log_alone(liar.kind)
        && is_sealed
        && witnesses.any(|witness| !case.world.is_liar(witness))
}
