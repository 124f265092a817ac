//! A contradiction that an answer touches names a liar, with evidence that checks offline, and a
//! correct node is never called a liar.

use inquest_check::{Fault, FaultKind, Subject};
use inquest_roster::{COPIES, NodeId, Time};

use super::{Case, Falsehood, each_answer};
use crate::lies::Told;

/// How long a lie that replay can see may go unproven.
pub const EXPOSURE_LIMIT_MS: u64 = 10_000;

pub(super) fn check(case: &Case) -> Vec<String> {
    let mut broken = in_answers(case);
    broken.extend(case.proven.iter().filter_map(|(_, fault)| unjust(case, fault)));
    for (_, node, evidence) in
        case.world.history.published.iter().filter(|(_, node, _)| !case.world.is_liar(*node))
    {
        if let Err(error) = evidence.verify(&case.world.cluster) {
            broken.push(format!("r-{} published evidence that does not check: {error}", node.0));
        }
    }
    broken.extend(case.world.nodes().filter_map(|node| unexposed(case, node)));
    broken
}

fn in_answers(case: &Case) -> Vec<String> {
    each_answer(case, |asked, answer, broken| {
        let evidence = asked.verdict.evidence.iter();
        let faults: Vec<_> =
            evidence.filter_map(|evidence| evidence.verify(&case.world.cluster).ok()).collect();
        broken.extend(faults.iter().filter_map(|fault| unjust(case, fault)));
        if faults.len() != answer.faults.len() {
            broken.push("a fault comes without evidence that checks".into());
        }
        if asked.checks_offline == Some(false) {
            broken.push("its proof gives another answer offline".into());
        }
        if !answer.complete || !faults.is_empty() {
            return;
        }
        let false_vertices =
            answer.vertices.iter().filter(|vertex| case.falsehood(vertex) != Falsehood::None);
        broken.extend(
            false_vertices.map(|vertex| format!("{} is false, and nobody is named", vertex.id)),
        );
        if let Subject::Get { node, pattern } = &asked.question.subject
            && !case.hid_own_word(*node)
            && !is_lost(case, *node, asked.question.scope.to)
            // How a node dates its own records is its own word, until a record is shown.
            && case.truth.logs[node.index()].is_sorted_by_key(|record| record.time)
        {
            let (program, roster) =
                (case.world.cluster.latest_program(), case.world.cluster.roster());
            let held = case.truth.state_at(*node, asked.question.scope.to).select(pattern);
            let held: Vec<_> = held.iter().map(|(_, tuple)| program.show(tuple, roster)).collect();
            if held != answer.tuples {
                broken.push(format!(
                    "it gives {:?} for {held:?}, and nobody is named",
                    answer.tuples
                ));
            }
        }
    })
}

/// Whether a liar has since lost the only copy of its log up to `time`, and the truth with it.
fn is_lost(case: &Case, node: NodeId, time: Time) -> bool {
    let log = &case.truth.logs[node.index()];
    case.world.is_liar(node)
        && case.world.history.damaged.contains(&node)
        && case.seal.row(node).is_some_and(|row| (log.len() as u64) < row.head.body.end)
        && log.last().is_none_or(|last| last.time <= time)
}

fn unjust(case: &Case, fault: &Fault) -> Option<String> {
    let lost_data =
        fault.kind == FaultKind::LostData && case.world.history.damaged.contains(&fault.node);
    (!case.world.is_liar(fault.node) && !lost_data)
        .then(|| format!("a correct node is accused: {}", fault.summary))
}

/// A sealed lie that replay can see is proven soon, unless the liar's witnesses are liars too.
fn unexposed(case: &Case, node: NodeId) -> Option<String> {
    let (world, row) = (case.world, case.seal.row(node)?);
    let is_watched = world
        .cluster
        .rosters()
        .duties()
        .witness_line(node)
        .take(COPIES)
        .any(|witness| !world.is_liar(witness));
    // A failed disk may take a lie with it, and a later record then gets its position.
    let is_sealed = |told: &Told| {
        let record = told.position.and_then(|position| case.truth.record(node, position));
        record.is_some_and(|record| record.time <= told.time) && told.time <= row.head.body.closed
    };
    let told =
        case.told(node).into_iter().find(|told| told.kind.shows_in_replay() && is_sealed(told))?;
    let in_time = case
        .exposed_at(node)
        .is_some_and(|time| time.ms_since(told.time.max(case.healed)) <= EXPOSURE_LIMIT_MS);
    let is_excused = !is_watched || world.history.damaged.contains(&node);
    (!in_time && !is_excused).then(|| {
        format!("no witness proved the {} of r-{} at {:?}", told.kind, node.0, told.position)
    })
}
