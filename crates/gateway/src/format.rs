//! The forms in which an answer leaves the gateway.

use axum::http::header;
use axum::response::{IntoResponse, Response};
use inquest_check::answer::Stats;
use inquest_check::{Answer, Proof, Seal, save_evidence};
use inquest_query::screen::{self, Screen};
use inquest_query::{Inquiry, export};
use inquest_roster::{Hash, encode};
use itertools::Itertools;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};

use crate::gateway::Gateway;

pub(crate) const JSON: &str = "application/json";
/// How many of an answer's faults come to the page with their evidence.
const MAX_EVIDENCE_FILES: usize = 32;

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Format {
    #[default]
    Json,
    Text,
    Saved,
    Dot,
    Prov,
    Page,
}

/// The reply to a client that checks for itself.
#[derive(Serialize, Deserialize)]
pub(crate) struct Proven {
    pub proof: Proof,
    /// What the gateway's walk cost, on its own word.
    pub stats: Stats,
}

/// An answer with the command line's words for it, so that the page needs none of its own.
#[derive(Serialize)]
struct ForPage<'a> {
    answer: &'a Answer,
    /// One for each vertex.
    deeds: Vec<String>,
    outcome: Option<&'static str>,
    command: String,
    checked_by: &'a str,
    /// The text of a file for each fault. Asking again later might not catch the liar at it.
    evidence: Vec<Option<String>>,
}

impl Format {
    pub fn write(self, gateway: &Gateway, inquiry: &Inquiry) -> Response {
        let answer = &inquiry.answer;
        let file = |kind, suffix, text| {
            download(kind, &format!("answer-{:.8}.{suffix}", answer.digest), text)
        };
        match self {
            Self::Json => json(answer),
            Self::Text => Screen::new(answer, TimeZone::UTC).verdict().into_response(),
            Self::Saved => file(JSON, "json", gateway.asker.save(answer, &inquiry.proof())),
            Self::Dot => file("text/vnd.graphviz", "dot", export::dot(answer)),
            Self::Prov => file(JSON, "prov.json", export::prov(answer).to_string()),
            Self::Page => json(&for_page(gateway, inquiry)),
        }
    }
}

/// A large fleet's seal outweighs most proofs, so one that the client has is only named.
pub(crate) fn proven(inquiry: &Inquiry, known_seal: Option<Hash>) -> Vec<u8> {
    let mut proof = inquiry.proof();
    if known_seal == Some(proof.seal.header.hash()) {
        let (header, certificate, table) =
            (proof.seal.header.clone(), Default::default(), Default::default());
        proof.seal = Seal { header, certificate, table }.into();
    }
    encode(&Proven { proof, stats: inquiry.answer.stats })
}

pub(crate) fn json(value: &impl Serialize) -> Response {
    let bytes = serde_json::to_vec(value).expect("a reply always serializes");
    ([(header::CONTENT_TYPE, JSON)], bytes).into_response()
}

pub(crate) fn download(kind: &'static str, name: &str, text: String) -> Response {
    let name = name.replace(|c: char| !c.is_ascii_alphanumeric() && !".-".contains(c), "_");
    let disposition = format!("attachment; filename=\"{name}\"");
    ([(header::CONTENT_TYPE, kind), (header::CONTENT_DISPOSITION, &disposition)], text)
        .into_response()
}

fn for_page<'a>(gateway: &'a Gateway, inquiry: &'a Inquiry) -> ForPage<'a> {
    let (answer, cluster) = (&inquiry.answer, gateway.asker.cluster());
    let mut evidence = vec![None; inquiry.evidence.len()];
    let faults = answer.faults.iter().zip(&inquiry.evidence).zip(&mut evidence);
    let faults = faults.unique_by(|((fault, _), _)| (&fault.node, &fault.offence));
    for ((_, proof), file) in faults.take(MAX_EVIDENCE_FILES) {
        *file = save_evidence(proof, &cluster).ok();
    }
    ForPage {
        answer,
        deeds: answer.vertices.iter().map(screen::deed).collect(),
        outcome: answer.outcome.map(screen::outcome),
        command: screen::repeat_command(&answer.question),
        checked_by: &gateway.operator,
        evidence,
    }
}
