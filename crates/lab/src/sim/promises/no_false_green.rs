//! A verified vertex is a real record, with real causes, that the question really leads to.

use std::collections::{BTreeMap, BTreeSet};

use inquest_check::answer::{Kind, Status, Vertex};
use inquest_check::{Answer, Scope, Subject};
use inquest_log::Entry;

use super::{Case, Falsehood, each_answer};

pub(super) fn check(case: &Case) -> Vec<String> {
    each_answer(case, |asked, answer, broken| {
        let looks_back = !matches!(asked.question.subject, Subject::Effects { .. });
        let connected = if looks_back { connected(answer) } else { BTreeSet::new() };
        for vertex in answer.vertices.iter().filter(|vertex| vertex.status == Status::Verified) {
            if !is_authentic(case, vertex) {
                broken.push(format!("{} is verified, but is not in the sealed log", vertex.id));
            } else if !is_absent_as_shown(case, asked.question.scope, vertex) {
                broken.push(format!("{} is verified as absent, but the log differs", vertex.id));
            } else if case.falsehood(vertex) == Falsehood::Fabricated {
                broken.push(format!("{} is verified, but is fabricated", vertex.id));
            } else if looks_back && !matches_its_send(case, answer, vertex) {
                broken.push(format!("{} has a verified cause that is not its send", vertex.id));
            } else if looks_back && !connected.contains(vertex.id.as_str()) {
                broken
                    .push(format!("{} is verified, but only a false step leads to it", vertex.id));
            }
        }
    })
}

fn is_authentic(case: &Case, vertex: &Vertex) -> bool {
    let Some((node, position)) = case.record_of(vertex) else { return true };
    let Some(record) = case.truth.record(node, position) else {
        // A bit may have flipped in the only copy that a liar allowed.
        let is_sealed = case.seal.row(node).is_some_and(|row| position < row.head.body.end);
        return is_sealed && case.world.is_liar(node);
    };
    let (program, roster) = (case.world.cluster.latest_program(), case.world.cluster.roster());
    let present = record.entry.event().filter(|event| event.present);
    record.time.to_string() == vertex.time
        && present.is_none_or(|event| program.show(&event.tuple, roster) == vertex.tuple)
}

/// Whether a correct node held no match during the window, or else the vertex says that it did.
fn is_absent_as_shown(case: &Case, scope: Scope, vertex: &Vertex) -> bool {
    let is_absence = vertex.kind == Kind::Absent && !vertex.withdrawal;
    let Some(node) = case.node(&vertex.node).filter(|&at| is_absence && !case.world.is_liar(at))
    else {
        return true;
    };
    let (program, roster) = (case.world.cluster.latest_program(), case.world.cluster.roster());
    // A liar can make a correct node's peer, and so its patterns, name a node that does not exist.
    let Ok(pattern) = program.parse_pattern(&vertex.tuple, roster) else {
        return vertex.tuple.contains('#');
    };
    let (mut at_start, mut appeared) = (BTreeMap::new(), false);
    for record in case.truth.logs[node.index()].iter().take_while(|it| it.time <= scope.to) {
        if record.entry == Entry::Lost && record.time <= scope.from {
            at_start.clear();
        }
        let Some(event) = record.entry.event() else { continue };
        let matches = event.present && pattern.matches(&event.tuple);
        if record.time <= scope.from {
            at_start.insert(event.tuple.key(), matches);
        } else {
            appeared |= matches;
        }
    }
    let was_held = appeared || at_start.into_values().any(|matches| matches);
    was_held == vertex.note.as_ref().is_some_and(|note| note.contains("for part of the window"))
}

fn matches_its_send(case: &Case, answer: &Answer, vertex: &Vertex) -> bool {
    let Some((node, position)) = case.record_of(vertex).filter(|_| vertex.kind == Kind::Receive)
    else {
        return true;
    };
    let causes = answer.vertices.iter().filter(|cause| vertex.causes.contains(&cause.id));
    let mut verified = causes
        .filter(|cause| cause.status == Status::Verified)
        .filter_map(|cause| case.record_of(cause));
    !verified.any(|(peer, sent_at)| case.truth.record(peer, sent_at).is_some())
        || case.truth.event(node, position).is_none_or(|receive| case.truth.was_sent(node, receive))
}

/// The vertices that nothing cites, and all that verified ones among them lead to.
fn connected(answer: &Answer) -> BTreeSet<&str> {
    let cited: BTreeSet<_> = answer.vertices.iter().flat_map(|vertex| &vertex.causes).collect();
    let roots = answer.vertices.iter().filter(|vertex| !cited.contains(&vertex.id));
    let mut reached: BTreeSet<_> =
        roots.map(|vertex| vertex.id.as_str()).chain(answer.root.as_deref()).collect();
    loop {
        let before = reached.len();
        for vertex in answer.vertices.iter().filter(|vertex| vertex.status == Status::Verified) {
            if reached.contains(vertex.id.as_str()) {
                reached.extend(vertex.causes.iter().map(String::as_str));
            }
        }
        if reached.len() == before {
            return reached;
        }
    }
}
