//! The forms in which an answer leaves the gateway.

use std::borrow::Cow;

use axum::http::header;
use axum::response::{IntoResponse, Response};
use inquest_check::answer::Stats;
use inquest_check::{Answer, Proof, Seal, save_evidence};
use inquest_query::{Inquiry, Noted, export, screen};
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

/// An answer with all that its format needs from the walk, so that the walk can be let go.
pub(crate) struct Draft<'a> {
    pub answer: Cow<'a, Answer>,
    format: Format,
    saved: String,
    evidence: Vec<EvidenceFile>,
    checked_by: String,
}

#[derive(Serialize)]
struct EvidenceFile {
    node: String,
    offence: String,
    text: String,
}

/// An answer with the command line's words for it, so that the page needs none of its own.
#[derive(Serialize)]
struct ForPage<'a> {
    /// The text of the saved answer. The page shows what it says, and downloads it as it is.
    saved: &'a str,
    /// One for each vertex.
    deeds: Vec<String>,
    outcome: Option<&'static str>,
    notes: &'a [String],
    command: String,
    checked_by: &'a str,
    /// Asking again later might not catch the liar at it.
    evidence: &'a [EvidenceFile],
}

impl<'a> Draft<'a> {
    pub fn new(format: Format, gateway: &Gateway, inquiry: &'a Inquiry) -> Self {
        let (mut answer, mut saved, mut evidence) =
            (Cow::Borrowed(&inquiry.answer), String::new(), Vec::new());
        if matches!(format, Format::Saved | Format::Page) {
            saved = gateway.asker.save(&answer, &inquiry.proof());
        }
        if matches!(format, Format::Page) {
            evidence = evidence_files(gateway, inquiry);
            // Pages that came late may have filled a gap in the saved answer.
            if !answer.complete {
                answer = Cow::Owned(serde_json::from_str(&saved).expect("it was just written"));
            }
        }
        Self { answer, format, saved, evidence, checked_by: gateway.operator.clone() }
    }

    pub fn into_owned(self) -> Draft<'static> {
        let Self { answer, format, saved, evidence, checked_by } = self;
        Draft { answer: Cow::Owned(answer.into_owned()), format, saved, evidence, checked_by }
    }

    pub fn finish(self, notes: &[String]) -> Response {
        let answer = &*self.answer;
        match self.format {
            Format::Json => json(&Noted { answer, notes }),
            Format::Text => Noted { answer, notes }.text(TimeZone::UTC).into_response(),
            Format::Saved => file(answer, JSON, "json", self.saved),
            Format::Dot | Format::Prov => export(self.format, answer).unwrap_or_default(),
            Format::Page => json(&ForPage {
                saved: &self.saved,
                deeds: answer.vertices.iter().map(screen::deed).collect(),
                outcome: answer.outcome.map(screen::outcome),
                notes,
                command: screen::repeat_command(&answer.question),
                checked_by: &self.checked_by,
                evidence: &self.evidence,
            }),
        }
    }
}

/// None unless the format is one for other tools.
pub(crate) fn export(format: Format, answer: &Answer) -> Option<Response> {
    match format {
        Format::Dot => Some(file(answer, "text/vnd.graphviz", "dot", export::dot(answer))),
        Format::Prov => Some(file(answer, JSON, "prov.json", export::prov(answer).to_string())),
        _ => None,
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

fn file(answer: &Answer, kind: &'static str, suffix: &str, text: String) -> Response {
    download(kind, &format!("answer-{:.8}.{suffix}", answer.digest), text)
}

fn evidence_files(gateway: &Gateway, inquiry: &Inquiry) -> Vec<EvidenceFile> {
    let cluster = gateway.asker.cluster();
    let faults = inquiry.answer.faults.iter().zip(&inquiry.evidence);
    let faults = faults.unique_by(|(fault, _)| (&fault.node, &fault.offence));
    let files = faults.take(MAX_EVIDENCE_FILES).filter_map(|(fault, proof)| {
        let text = save_evidence(proof, &cluster).ok()?;
        Some(EvidenceFile { node: fault.node.clone(), offence: fault.offence.clone(), text })
    });
    files.collect()
}
