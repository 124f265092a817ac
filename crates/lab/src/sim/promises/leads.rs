//! A lead is authentic and never a verified cause, and a liar cannot point one at a correct node.

use std::collections::BTreeMap;

use inquest_check::answer::{Status, Vertex};
use inquest_rules::{Cause, Tuple, Value};

use super::Finding;
use super::answers::{Answers, Judged};
use super::falsehoods::record_of;
use super::no_false_green::is_authentic;

pub(super) fn check(answers: &Answers, judged: &Judged) -> Vec<Finding> {
    let answer = judged.answer;
    let by_id: BTreeMap<_, _> = answer.vertices.iter().map(|vertex| (&vertex.id, vertex)).collect();
    let explained = answer.bursts.iter().flatten().flat_map(|burst| &burst.causes);
    let causes: Vec<_> = answer.root_causes.iter().chain(explained).collect();
    let mut broken = Vec::new();
    for id in
        causes.iter().filter(|&id| by_id.get(id).is_none_or(|it| it.status != Status::Verified))
    {
        broken.push(Finding::new(*id, "is given as a cause, and is not verified"));
    }
    for id in answer.leads.iter().flatten() {
        let what = match by_id.get(id) {
            Some(lead) if lead.status == Status::Verified => "is a lead, and is verified",
            Some(lead) if !lead.self_reported || !is_authentic(answers, lead) => {
                "is a lead, and no authentic input, choice or reset"
            }
            Some(lead) if is_framed(answers, judged, &by_id, lead) => {
                "is a lead to a correct node, and has no true trail to a fault or a gap"
            }
            Some(_) => continue,
            None => "is a lead, and no vertex",
        };
        broken.push(Finding::new(id, what));
    }
    broken
}

/// A correct node's lead must have set off, by true steps alone, something that reached the break in the
/// trail, and that is about the prefix or the job that was asked about.
fn is_framed(
    answers: &Answers,
    judged: &Judged,
    by_id: &BTreeMap<&String, &Vertex>,
    lead: &Vertex,
) -> bool {
    let (truth, answer) = (answers.truth, judged.answer);
    let is_sound = |vertex: &&Vertex| {
        judged.falsehoods.iter().all(|it| it.subject != vertex.id || it.is_behind_a_gap)
    };
    // A vertex under the digest gets no new edge, so a lead's trail may go on in the log alone.
    let trigger_of = |vertex: &Vertex| {
        let logged = record_of(truth, &vertex.id).and_then(|(node, position)| {
            match truth.event(node, position)?.cause {
                Cause::Rule { trigger, .. } | Cause::Reset { reset: trigger } => Some(trigger),
                _ => None,
            }
        });
        let logged = logged.map(|trigger| format!("{}@{trigger}", vertex.node));
        by_id.get(&vertex.trigger.clone().or(logged)?).copied()
    };
    let reaches_lead = |first: &&Vertex| {
        let trail = std::iter::successors(Some(*first), |it| trigger_of(it));
        trail.take(by_id.len()).take_while(is_sound).any(|vertex| vertex.id == lead.id)
    };
    let asked = by_id
        .get(&answer.root.clone().unwrap_or_default())
        .and_then(|root| record_of(truth, &root.id));
    let asked =
        asked.and_then(|(node, position)| topic(answers, &truth.event(node, position)?.tuple));
    let is_relevant = |first: &Vertex| {
        let Some(event) = record_of(truth, &first.id).and_then(|(node, at)| truth.event(node, at))
        else {
            return true;
        };
        let topic = topic(answers, &event.tuple);
        asked.is_none() || topic.is_none() || topic == asked
    };
    let is_correct = answers.node(&lead.node).is_some_and(|node| !truth.liars.contains(&node));
    let firsts = answer.vertices.iter().filter(|vertex| vertex.behind.is_some());
    is_correct && !firsts.filter(reaches_lead).any(is_relevant)
}

/// The prefix or the job that a tuple is about.
fn topic(answers: &Answers, tuple: &Tuple) -> Option<Value> {
    let mut values = answers.truth.cluster.latest_program().values(tuple).into_iter().flatten();
    values.find(|value| matches!(value, Value::Prefix(_) | Value::Text(_)))
}
