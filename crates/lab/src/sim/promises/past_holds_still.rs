//! Complete answers to one question agree on all but newly proven evidence, and seals never take
//! anything back.

use std::collections::{BTreeMap, BTreeSet};

use inquest_check::answer::{Accusation, Status, Vertex};
use inquest_check::{Answer, Subject};
use inquest_roster::NodeId;

use super::answers::{Answers, Judged, outline};
use super::falsehoods::{record_of, window_end};
use super::no_false_green::is_authentic;
use super::{Case, Finding};
use crate::sim::asking::Asked;

/// Only the node that served a page can be caught at these.
const OFFENCES_IN_SERVING: [&str; 2] = ["false-reply", "damage"];

pub(super) fn in_answer(answers: &Answers, Judged { asked, answer, .. }: &Judged) -> Vec<Finding> {
    let first = answers.complete_answer(asked.number).filter(|_| answer.complete);
    let differs = first.and_then(|first| {
        let finding = difference(answers, first.asked, asked)?;
        tracing::debug!("the first answer: {}", outline(first.answer));
        Some(finding)
    });
    Vec::from_iter(differs)
}

/// A rollback may turn a complete answer into a partial one, and never into another complete one.
/// The id of a lost record is used again, so a question by that id is no longer the same.
pub(super) fn across_a_rollback(
    answers: &Answers,
    before: &[Asked],
    Judged { asked, answer, .. }: &Judged,
) -> Vec<Finding> {
    let earlier = before.iter().filter(|it| it.number == asked.number).map(|it| &it.verdict.answer);
    let is_by_id = matches!(asked.question.subject, Subject::Event { .. });
    let earlier = earlier.filter(|earlier| {
        let root = earlier.vertices.iter().find(|it| earlier.root.as_ref() == Some(&it.id));
        !is_by_id || root.is_none_or(|root| is_authentic(answers, root))
    });
    let other = earlier.filter(|it| it.complete && answer.complete && it.digest != answer.digest);
    let other = other.inspect(|it| tracing::debug!("the first answer: {}", outline(it)));
    other.map(|_| Finding::new("it", "has another digest than before a rollback")).collect()
}

fn difference(answers: &Answers, earlier: &Asked, later: &Asked) -> Option<Finding> {
    let (first, answer) = (&earlier.verdict.answer, &later.verdict.answer);
    if first.digest != answer.digest {
        return Some(Finding::new("it", "has another digest than an earlier complete answer"));
    }
    if let Some(liar) = accused(first).difference(&accused(answer)).next() {
        return Some(Finding::new(*liar, "is named only in an earlier complete answer"));
    }
    // Evidence can take a vertex's verification away, and never give it.
    let has_news = has_new_evidence(answers, earlier, later);
    let is_lowered = |it: &&Vertex| has_news && it.status != Status::Verified;
    if let Some(vertex) = other_statuses(first, answer).find(|it| !is_lowered(it)) {
        return Some(Finding::new(&vertex.id, "has another status in an earlier complete answer"));
    }
    let ids = |it: &Answer| it.vertices.iter().map(|it| it.id.clone()).collect::<BTreeSet<_>>();
    let leads = |it: &Answer| it.leads.iter().flatten().cloned().collect::<BTreeSet<_>>();
    let fields = [
        ("`root_causes`", first.root_causes != answer.root_causes),
        ("`leads`", leads(first) != leads(answer)),
        ("`vertices`", ids(first) != ids(answer)),
        ("`outcome`", first.outcome != answer.outcome),
        ("`faults`", accused(first) != accused(answer)),
    ];
    let (field, _) = fields.into_iter().find(|&(_, differs)| differs && !has_news)?;
    Some(Finding::new("it", format!("has other {field} than an earlier complete answer")))
}

/// The nodes whose sealed logs an answer shows to be false.
fn accused(answer: &Answer) -> BTreeSet<&str> {
    let in_logs = answer.faults.iter().filter(|it| !OFFENCES_IN_SERVING.contains(&&*it.offence));
    in_logs.map(|fault| &*fault.node).collect()
}

/// Whether the later answer names a lie that its asker had been told of, or for which the earlier
/// seal lacked a peer's side.
fn has_new_evidence(answers: &Answers, earlier: &Asked, later: &Asked) -> bool {
    let (first, answer) = (&earlier.verdict.answer, &later.verdict.answer);
    let named = |it: &Accusation| answers.node(&it.node);
    if answer.faults.iter().filter_map(named).any(|node| later.known.contains(&node)) {
        return true;
    }
    let end = window_end(&later.question, answer);
    let is_new = |fault: &Accusation| {
        let Some(liar) = named(fault).filter(|it| answers.truth.liars.contains(it)) else {
            return false;
        };
        let mut alike = first
            .faults
            .iter()
            .filter(|it| (&it.node, &it.offence) == (&fault.node, &fault.offence));
        alike.clone().next().is_none() && answers.truth.was_unsettled(liar, end, &earlier.sealed)
            || alike.all(|it| it.statements != fault.statements)
                && has_newly_disproved_send(answers, liar, earlier, later)
    };
    earlier.sealed != later.sealed && answer.faults.iter().any(is_new)
}

/// Whether the later answer marks a send of the liar as faulty, and the batch that disproves it is
/// sealed at its receiver only under the later seal.
fn has_newly_disproved_send(
    answers: &Answers,
    liar: NodeId,
    earlier: &Asked,
    later: &Asked,
) -> bool {
    let faulty = later.verdict.answer.vertices.iter().filter(|it| it.status == Status::Faulty);
    faulty.filter_map(|it| record_of(answers.truth, &it.id)).any(|(node, position)| {
        let told_otherwise =
            |it: &Asked| answers.truth.was_told_otherwise(node, position, &it.sealed);
        node == liar && told_otherwise(earlier).is_none() && told_otherwise(later) == Some(true)
    })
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
pub(super) const CLOCK_ERROR_MS: u64 = 1_000;
