//! The answers that checker 1 saved. Their pages still count. Their attestations were about single
//! instants, so they answer nothing that is asked now, and are read only to get past them.

use inquest_log::{Message, Parcel};
use inquest_roster::{Hash, Position, Signed, Time, decode};
use inquest_rules::Pattern;
use inquest_sealed::Evidence;
use serde::Deserialize;

use super::Excerpt;

#[derive(Deserialize)]
struct OldExcerpt {
    pages: Parcel,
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
