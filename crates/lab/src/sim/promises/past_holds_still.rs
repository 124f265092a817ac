//! Complete answers to one question share one digest and one status for each vertex, and seals never
//! take anything back.

use std::collections::BTreeMap;

use inquest_check::answer::{Accusation, Status, Vertex};
use inquest_check::{Answer, FaultKind};

use super::answers::{Answers, Judged, outline};
use super::falsehoods::window_end;
use super::{Case, Finding};
use crate::sim::asking::Asked;

pub(super) fn in_answer(answers: &Answers, Judged { asked, answer, .. }: &Judged) -> Vec<Finding> {
    let first = answers.complete_answer(asked.number).filter(|_| answer.complete);
    let differs = first.and_then(|Judged { asked: earlier, answer: first, .. }| {
        let finding = if first.digest == answer.digest {
            // Evidence can take a vertex's verification away, and never give it.
            let has_news = !asked.known.is_empty() || has_new_evidence(answers, earlier, asked);
            let is_lowered = |it: &&Vertex| has_news && it.status != Status::Verified;
            match other_statuses(first, answer).find(|it| !is_lowered(it)) {
                Some(it) => {
                    Finding::new(&it.id, "has another status in an earlier complete answer")
                }
                None => {
                    let causes = first.root_causes.iter().chain(&answer.root_causes);
                    let mut changed = causes.filter(|it| {
                        first.root_causes.contains(it) != answer.root_causes.contains(it)
                    });
                    let changed = changed.next().filter(|_| !has_news)?;
                    Finding::new(changed, "is a cause in only one of two complete answers")
                }
            }
        } else {
            Finding::new("it", "has another digest than an earlier complete answer")
        };
        tracing::debug!("the first answer: {}", outline(first));
        Some(finding)
    });
    Vec::from_iter(differs)
}

/// Whether the later answer proves a lie for which the earlier seal lacked a peer's side.
fn has_new_evidence(answers: &Answers, earlier: &Asked, later: &Asked) -> bool {
    let (first, answer) = (&earlier.verdict.answer, &later.verdict.answer);
    let is_new = |fault: &&Accusation| {
        let is_same = |old: &Accusation| (&old.node, &old.offence) == (&fault.node, &fault.offence);
        fault.kind == FaultKind::Lied && !first.faults.iter().any(is_same)
    };
    let mut liars = answer.faults.iter().filter(is_new).filter_map(|it| answers.node(&it.node));
    let end = window_end(&later.question, answer);
    earlier.sealed != later.sealed
        && liars.any(|liar| answers.truth.was_unsettled(liar, end, &earlier.sealed))
}

/// The vertices of `answer` that have another status in `first`.
pub(crate) fn other_statuses<'a>(
    first: &'a Answer,
    answer: &'a Answer,
) -> impl Iterator<Item = &'a Vertex> {
    let statuses: BTreeMap<_, _> = first.vertices.iter().map(|it| (&it.id, it.status)).collect();
    answer
        .vertices
        .iter()
        .filter(move |it| statuses.get(&it.id).is_some_and(|&status| status != it.status))
}

pub(super) fn check(case: &Case) -> Vec<String> {
    let (history, mut broken) = (&case.world.history, Vec::new());
    broken.extend(
        history.forks.iter().map(|height| format!("there are two seals at height {height}")),
    );
    let seals: Vec<_> = history.seals.values().collect();
    for [(_, earlier), (seen, later)] in seals.array_windows().copied() {
        let blocks = |node| later.row(node).map_or(0, |row| row.head.body.blocks);
        if later.horizon() < earlier.horizon()
            || earlier.rows().any(|row| row.head.body.blocks > blocks(row.head.signer))
        {
            broken.push(format!("seal {} takes something back", later.height()));
        }
        if later.time() > seen.plus_ms(CLOCK_ERROR_MS) {
            broken.push(format!("seal {} is dated {}, at {seen}", later.height(), later.time()));
        }
    }
    broken
}

/// How far ahead of the true time a seal may be dated.
const CLOCK_ERROR_MS: u64 = 1_000;
