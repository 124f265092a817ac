//! A lead is authentic and never a verified cause, and a liar cannot point one at a correct node.

use std::collections::{BTreeMap, BTreeSet};

use inquest_check::Answer;
use inquest_check::answer::{Kind, Status, Vertex};
use inquest_log::Entry;
use inquest_roster::{NodeId, Position};
use inquest_rules::{Cause, Event, Value};

use super::Finding;
use super::answers::{Answers, Judged};
use super::falsehoods::{logged_trigger, record_of};
use super::no_false_green::{bursts, is_authentic};

pub(super) fn check(answers: &Answers, judged: &Judged) -> Vec<Finding> {
    let answer = judged.answer;
    let by_id: BTreeMap<_, _> = answer.vertices.iter().map(|vertex| (&vertex.id, vertex)).collect();
    let explained = bursts(answer).flat_map(|burst| &burst.causes);
    let causes: Vec<_> = answer.root_causes.iter().chain(explained).collect();
    let mut broken = Vec::new();
    for id in
        causes.iter().filter(|&id| by_id.get(id).is_none_or(|it| it.status != Status::Verified))
    {
        broken.push(Finding::new(*id, "is given as a cause, and is not verified"));
    }
    for id in answer.leads.iter().flatten() {
        let what = match by_id.get(id) {
            Some(_) if causes.contains(&id) => "is a lead, and is given as a cause",
            Some(lead) if lead.status == Status::Verified => "is a lead, and is verified",
            Some(lead) if lead.kind == Kind::Absent && !is_unmade_choice(answers, judged, lead) => {
                "is a lead, and no true absence of a choice"
            }
            Some(lead)
                if lead.kind != Kind::Absent
                    && (!lead.self_reported || !is_authentic(answers, lead)) =>
            {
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

fn is_unmade_choice(Answers { truth, .. }: &Answers, judged: &Judged, absence: &Vertex) -> bool {
    let name = absence.tuple.split('(').next().unwrap_or_default();
    let table = truth.cluster.latest_program().table_named(name);
    table.is_some_and(|table| table.kind == inquest_rules::Kind::Choice)
        && judged.falsehoods.iter().all(|it| it.subject != absence.id || it.is_behind_a_gap)
}

/// A correct node's lead must lie, by true steps alone, behind something that reached the break in the
/// trail, and that is about the prefix or the job that was asked about, or cuts a link that it needs.
fn is_framed(
    answers: &Answers,
    judged: &Judged,
    by_id: &BTreeMap<&String, &Vertex>,
    lead: &Vertex,
) -> bool {
    let (truth, answer) = (answers.truth, judged.answer);
    let event = |id: &str| record_of(truth, id).and_then(|(node, at)| truth.event(node, at));
    let is_sound =
        |id: &str| judged.falsehoods.iter().all(|it| it.subject != id || it.is_behind_a_gap);
    let program = truth.cluster.latest_program();
    let asked = match &judged.asked.question.subject.about().1 {
        Some(pattern) => topic(program.pattern_values(pattern)),
        None => {
            answer.root.as_deref().and_then(event).and_then(|it| topic(program.values(&it.tuple)))
        }
    };
    let is_relevant = |id: &&String| {
        let topic = event(id).and_then(|event| topic(program.values(&event.tuple)));
        match (&topic, &asked) {
            (Some(Value::Prefix(topic)), Some(Value::Prefix(asked))) => topic.contains(asked),
            (Some(topic), Some(asked)) => topic == asked,
            _ => true,
        }
    };
    // The rules say what an absence depends on, so a liar has no say in those edges.
    let behind = answer.vertices.iter().filter(|it| it.behind.is_some()).map(|it| &it.id);
    let absences = answer.vertices.iter().filter(|it| it.kind == Kind::Absent);
    let obstacles = absences.clone().flat_map(|it| &it.causes);
    let mut cuts = absences.flat_map(|absence| {
        absence.causes.iter().filter_map(|id| cut_shown_by(answers, judged, by_id, absence, id))
    });
    let reaches_lead = |first: &String| {
        let (mut open, mut seen) = (vec![first.clone()], BTreeSet::new());
        while let Some(id) = open.pop() {
            if let Some(vertex) =
                by_id.get(&id).filter(|_| is_sound(&id) && seen.insert(id.clone()))
            {
                open.extend(triggers(answers, answer, vertex));
            }
        }
        seen.contains(&lead.id)
    };
    let is_correct = answers.node(&lead.node).is_some_and(|node| !truth.liars.contains(&node));
    is_correct
        && !behind.chain(obstacles).filter(is_relevant).any(reaches_lead)
        && !cuts.any(|reset| Some(reset) == record_of(truth, &lead.id))
}

/// The reset in which a record drops a belief, if the absence waits on that link and it stayed down to
/// the end of the window. Such a link holds up every prefix and job, whatever the belief was.
fn cut_shown_by(
    answers: &Answers,
    judged: &Judged,
    by_id: &BTreeMap<&String, &Vertex>,
    absence: &Vertex,
    id: &str,
) -> Option<(NodeId, Position)> {
    let (truth, end) = (answers.truth, judged.asked.question.scope.to);
    let (node, position) = record_of(truth, id)?;
    let Event { tuple, cause: Cause::Reset { reset }, .. } = truth.event(node, position)? else {
        return None;
    };
    let is_at = |it: &Vertex, node| it.kind == Kind::Absent && answers.node(&it.node) == Some(node);
    let mut awaited = absence.causes.iter().filter_map(|id| by_id.get(id));
    let addressee = absence.tuple.split(['(', ',', ')']).nth(1).and_then(|it| answers.node(it));
    let is_on_link = is_at(absence, node) && awaited.any(|it| is_at(it, tuple.peer()))
        || is_at(absence, tuple.peer()) && addressee == Some(node);
    let later = (position..).map_while(|at| truth.record(node, at));
    let is_back = later
        .take_while(|record| record.time <= end)
        .any(|record| matches!(&record.entry, Entry::Batch(it) if it.signer == tuple.peer()));
    (is_on_link && !is_back).then_some((node, *reset))
}

/// A vertex under the digest gets no new edge, so a trail may go on in the log alone: by the logged
/// trigger, or by a fold to an earlier change of the same key.
fn triggers(Answers { truth, .. }: &Answers, answer: &Answer, vertex: &Vertex) -> Vec<String> {
    let mut found = Vec::from_iter(vertex.trigger.clone());
    let Some((node, position)) = record_of(truth, &vertex.id) else { return found };
    let Some(event) = truth.event(node, position) else { return found };
    if let Some(trigger) = logged_trigger(truth, vertex) {
        let is_earlier = |(at, earlier)| {
            let is_same_key = |it: &Event| it.tuple.key() == event.tuple.key();
            at == node && earlier < position && truth.event(at, earlier).is_some_and(is_same_key)
        };
        let ids = answer.vertices.iter().map(|it| &it.id);
        found.extend(ids.filter(|id| record_of(truth, id).is_some_and(is_earlier)).cloned());
        found.push(trigger);
    }
    found
}

/// The prefix or the job that a tuple is about.
fn topic(values: Vec<Option<Value>>) -> Option<Value> {
    values.into_iter().flatten().find(|value| matches!(value, Value::Prefix(_) | Value::Text(_)))
}
