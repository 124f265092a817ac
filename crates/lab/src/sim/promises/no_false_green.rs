//! A verified vertex is a real record, with real causes, that the question really leads to.

use std::collections::BTreeSet;

use inquest_check::answer::{Kind, Status, Vertex};
use inquest_check::{Answer, Subject};

use super::{Case, Falsehood, each_answer};

pub(super) fn check(case: &Case) -> Vec<String> {
    each_answer(case, |asked, answer, broken| {
        let looks_back = !matches!(asked.question.subject, Subject::Effects { .. });
        let connected = if looks_back { connected(answer) } else { BTreeSet::new() };
        for vertex in answer.vertices.iter().filter(|vertex| vertex.status == Status::Verified) {
            if !is_authentic(case, vertex) {
                broken.push(format!("{} is verified, but is not in the sealed log", vertex.id));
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
