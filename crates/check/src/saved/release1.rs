//! The answers that checker 1 saved. Their pages still count. Their attestations were about single
//! instants, so they answer nothing that is asked now, and are read only to get past them.

use std::collections::BTreeSet;

use inquest_log::{Message, Packed};
use inquest_roster::{Hash, Position, Signed, Time, decode};
use inquest_rules::Pattern;
use serde::Deserialize;

use super::Excerpt;
use crate::answer::{Status, Vertex};
use crate::verdict::{NO_EVIDENCE, NOT_BY_THE_RULES};
use crate::{Answer, Evidence};

#[derive(Deserialize)]
struct OldExcerpt {
    #[serde(with = "inquest_log::parcel")]
    pages: Vec<Packed>,
    _attestations: Vec<Signed<Attestation>>,
    unheard: Option<String>,
    evidence: Option<Evidence>,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "only the encoding matters")]
enum Topic {
    Beliefs(Pattern, Position),
    Told(Pattern, Position, Time, Option<Position>),
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "only the encoding matters")]
enum Remark {
    Beliefs(Vec<(Position, Message)>),
    Told(Vec<Message>, Vec<Message>, bool),
}

type Attestation = (Hash, Vec<(Topic, Remark)>);

pub(super) fn excerpt(bytes: &[u8]) -> Option<Excerpt> {
    let OldExcerpt { pages, unheard, evidence, .. } = decode(bytes).ok()?;
    Some(Excerpt { pages, unheard, evidence, ..Excerpt::default() })
}

/// Whether the proof gives the file's records, edges and faults, and nothing against them.
pub(super) fn upholds(saved: &Answer, proven: &Answer) -> bool {
    let accused = |answer: &Answer| -> BTreeSet<_> {
        answer.faults.iter().map(|fault| (fault.node.clone(), fault.kind)).collect()
    };
    let is_contradiction = |reason: &str| [NOT_BY_THE_RULES, NO_EVIDENCE].contains(&reason);
    let stands = |(old, new): (&Vertex, &Vertex)| {
        let is_against =
            new.status == Status::Faulty || new.reason.as_deref().is_some_and(is_contradiction);
        (&old.node, old.self_reported) == (&new.node, new.self_reported)
            && !(old.status == Status::Verified && is_against)
    };
    // The digest has no root causes. One that is not proven can only be short of pages.
    let unproven = proven.vertices.iter().filter(|vertex| {
        vertex.status == Status::Unverified && (vertex.self_reported || vertex.trigger.is_none())
    });
    let causes: BTreeSet<_> = unproven.map(|it| &it.id).chain(&proven.root_causes).collect();
    saved.digest == proven.digest
        && saved.digest == saved.digest().to_string()
        && saved.vertices.len() == proven.vertices.len()
        && saved.root_causes.iter().all(|cause| causes.contains(cause))
        && accused(saved) == accused(proven)
        && saved.vertices.iter().zip(&proven.vertices).all(stands)
}
