//! Complete answers to one question share one digest and one status for each vertex, and seals never
//! take anything back.

use std::collections::BTreeMap;

use inquest_check::Answer;
use inquest_check::answer::{Status, Vertex};

use super::answers::{Answers, Judged, outline};
use super::{Case, Finding};

pub(super) fn in_answer(answers: &Answers, Judged { asked, answer, .. }: &Judged) -> Vec<Finding> {
    let first = answers.complete_answer(asked.number).filter(|_| answer.complete);
    let differs = first.and_then(|first| {
        let finding = if first.digest == answer.digest {
            // Evidence can take a vertex's verification away, and never give it.
            let is_lowered =
                |it: &&Vertex| !asked.known.is_empty() && it.status != Status::Verified;
            let vertex = other_statuses(first, answer).find(|it| !is_lowered(it))?;
            Finding::new(&vertex.id, "has another status in an earlier complete answer")
        } else {
            Finding::new("it", "has another digest than an earlier complete answer")
        };
        tracing::debug!("the first answer: {}", outline(first));
        Some(finding)
    });
    Vec::from_iter(differs)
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
