//! A contradiction that an answer touches names a liar, with evidence that checks offline, and a
//! correct node is never called a liar.

use inquest_check::answer::Status;
use inquest_check::{Fault, FaultKind};
use inquest_roster::{COPIES, NodeId};

use super::answers::{Answers, Judged};
use super::{Case, Finding};
use crate::lies::Told;

/// How long a lie that replay can see may go unproven.
pub const EXPOSURE_LIMIT_MS: u64 = 10_000;

pub(super) fn check(case: &Case) -> Vec<String> {
    let unjust = case.proven.iter().filter(|(_, fault)| is_unjust(&case.answers, fault));
    let mut broken: Vec<_> =
        unjust.map(|(_, fault)| format!("a correct node is accused: {}", fault.summary)).collect();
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

pub(super) fn in_answer(answers: &Answers, judged: &Judged) -> Vec<Finding> {
    let (Judged { asked, answer, falsehoods }, truth) = (judged, answers.truth);
    let evidence = asked.verdict.evidence.iter();
    let faults: Vec<_> = evidence.filter_map(|it| it.verify(truth.cluster).ok()).collect();
    let unjust = faults.iter().filter(|fault| is_unjust(answers, fault));
    let mut broken: Vec<_> = unjust
        .map(|it| Finding::new(format!("\"{}\"", it.summary), "accuses a correct node"))
        .collect();
    if faults.len() != answer.faults.len() {
        broken.push(Finding::new("a fault", "comes without evidence that checks"));
    }
    if asked.checks_offline == Some(false) {
        broken.push(Finding::new("its proof", "gives another answer offline"));
    }
    if asked.depends_on_cells {
        broken.push(Finding::new("the answer", "depends on which steps share a cell"));
    }
    for vertex in answer.vertices.iter().filter(|vertex| vertex.status == Status::Faulty) {
        if answers.node(&vertex.node).is_none_or(|node| !answers.names(answer, node)) {
            broken.push(Finding::new(&vertex.id, "is faulty, and its node is not named"));
        }
    }
    let listed: Vec<_> =
        answer.known_liars.iter().flatten().filter_map(|it| answers.node(&it.node)).collect();
    if listed.iter().any(|node| !asked.known.contains(node)) {
        broken.push(Finding::new("`known_liars`", "accuses a node with no evidence"));
    }
    let is_left_out = |node| {
        asked.known.contains(&node) && !listed.contains(&node) && !answers.names(answer, node)
    };
    if let Some(vertex) =
        answer.vertices.iter().find(|it| answers.node(&it.node).is_some_and(is_left_out))
    {
        broken.push(Finding::new(&vertex.id, "is a proven liar's, and the answer does not say so"));
    }
    let unnamed = falsehoods
        .iter()
        .filter(|it| !(it.is_vouched || it.is_behind_a_gap || answers.names(answer, it.node)));
    broken.extend(
        unnamed.map(|it| Finding::new(&it.subject, format!("{}, and names nobody", it.what))),
    );
    broken
}

fn is_unjust(answers: &Answers, fault: &Fault) -> bool {
    let lost_data = fault.kind == FaultKind::LostData && answers.damaged.contains(&fault.node);
    !answers.truth.liars.contains(&fault.node) && !lost_data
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
