//! Saved answers and evidence: JSON files that a third party checks with only the roster.
//!
//! A saved answer is the answer's JSON with three more fields. `proof` holds the seal and the pages
//! that the walk read; checking repeats the walk on those, and must give the same answer. The
//! asker's `signature` covers what no page can show: that nothing was left out of the file.

use std::collections::BTreeMap;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use inquest_log::Packed;
use inquest_roster::{Hash, NodeId, SecretKey, Signature, Signed, decode, encode};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::answer::{ANSWER_VERSION, Accusation};
use crate::seal::Uncertified;
use crate::{
    Answer, Certified, Cluster, Evidence, Job, Question, Seal, Unproven, Verdict, Walk, Word,
};

/// A smaller proof is checked on the caller's thread. Each round waits for its slowest thread, so
/// in a pool many small checks hold one another up.
const PARALLEL_BYTES: usize = 1 << 20;

/// The inputs of a walk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proof {
    cluster: Hash,
    roster_version: u32,
    question: Question,
    seal: Seal,
    logs: BTreeMap<NodeId, Excerpt>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Excerpt {
    pages: Vec<Packed>,
    words: Vec<Signed<Word>>,
    unheard: Option<String>,
    evidence: Option<Evidence>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EvidenceFile {
    version: u32,
    cluster: String,
    fault: Accusation,
    evidence: String,
}

/// What a file turned out to be.
#[derive(Debug)]
pub enum Checked {
    Answer(Box<Answer>),
    Evidence(Accusation),
}

#[derive(Debug, thiserror::Error)]
pub enum Rejected {
    #[error("the file is empty")]
    Empty,
    #[error("the file is cut short")]
    Cut,
    #[error("the file is not a saved answer or evidence: {0}")]
    Syntax(serde_json::Error),
    #[error("the file has format version {0}; upgrade inquest")]
    Version(u32),
    #[error("the answer has no proof; write it with --save, not --json")]
    NoProof,
    #[error("the answer is not signed")]
    Unsigned,
    #[error("the proof in the file is damaged")]
    DamagedProof,
    #[error("the file is from another cluster than this roster's")]
    OtherCluster,
    #[error("the file needs roster version {0}, which this roster lacks")]
    OldRoster(u32),
    #[error("the seal in the file does not check: {0}")]
    Seal(#[from] Uncertified),
    #[error(transparent)]
    Refused(#[from] crate::Refused),
    #[error("the answer is not what its proof gives: {0}")]
    Differs(&'static str),
    #[error("the file was changed after it was signed, or not signed by an operator in the roster")]
    Signature,
    #[error("the evidence proves nothing: {0}")]
    Unproven(#[from] Unproven),
}

impl Proof {
    pub(crate) fn of<'a>(
        cluster: &Cluster,
        seal: &Certified,
        question: &Question,
        jobs: impl Iterator<Item = &'a Job>,
    ) -> Self {
        let excerpt = |job: &Job| Excerpt {
            pages: job.pages.used(),
            words: job.heard.words.clone(),
            unheard: job.unheard.clone(),
            evidence: job.evidence.clone(),
        };
        Self {
            cluster: cluster.rosters().cluster(),
            roster_version: cluster.roster().version,
            question: question.clone(),
            seal: seal.seal().clone(),
            logs: jobs.map(|job| (job.node(), excerpt(job))).collect(),
        }
    }

    pub fn question(&self) -> &Question {
        &self.question
    }

    /// Repeats the walk on the pages in the proof, trusting nothing but `cluster`.
    pub fn check(&self, cluster: &Cluster) -> Result<Verdict, Rejected> {
        if self.cluster != cluster.rosters().cluster() {
            return Err(Rejected::OtherCluster);
        }
        let version = self.roster_version;
        let then = cluster.up_to(version).ok_or(Rejected::OldRoster(version))?;
        let seal = self.seal.clone().certify(then.rosters())?;
        let mut walk = Walk::new(Arc::new(then), seal, self.question.clone())?;
        let pages = self.logs.values().flat_map(|excerpt| &excerpt.pages);
        if pages.map(|page| page.bytes.len()).sum::<usize>() < PARALLEL_BYTES {
            return Ok(walk.drive(|jobs| jobs.iter_mut().for_each(|job| self.supply(job))));
        }
        let verdict = walk.drive(|jobs| jobs.par_iter_mut().for_each(|job| self.supply(job)));
        // Freeing a large walk takes a while, and nobody need wait for that.
        rayon::spawn(move || drop(walk));
        Ok(verdict)
    }

    fn supply(&self, job: &mut Job) {
        if job.unheard.is_none() {
            let excerpt = self.logs.get(&job.node());
            job.pages.restore(excerpt.map_or(&[], |excerpt| &excerpt.pages));
            excerpt.iter().flat_map(|excerpt| &excerpt.words).for_each(|word| _ = job.hear(word));
            job.evidence = excerpt.and_then(|excerpt| excerpt.evidence.clone());
            let unheard = excerpt.and_then(|excerpt| excerpt.unheard.clone());
            job.unheard = Some(unheard.unwrap_or_else(|| "the proof lacks its pages".to_owned()));
        }
        // Counted so that a deep walk prefetches here too, and has work for every core.
        job.round_trips += 1;
        job.work();
    }
}

/// The text of a saved answer, signed with the asker's key.
pub fn save_answer(answer: &Answer, proof: &Proof, key: &SecretKey) -> String {
    let mut saved = answer.clone();
    saved.proof = Some(BASE64.encode(encode(proof)));
    saved.signed_by = Some(hex::encode(key.public().0));
    saved.signature = Some(hex::encode(key.sign(&signed_hash(&saved).0).as_bytes()));
    serde_json::to_string(&saved).expect("an answer always serializes")
}

/// The text of a file of evidence. It needs no signature but the accused's own.
pub fn save_evidence(evidence: &Evidence, cluster: &Cluster) -> Result<String, Unproven> {
    let file = EvidenceFile {
        version: ANSWER_VERSION,
        cluster: cluster.rosters().cluster().to_string(),
        fault: Accusation::of(&evidence.verify(cluster)?, cluster.roster()),
        evidence: BASE64.encode(encode(evidence)),
    };
    Ok(serde_json::to_string(&file).expect("evidence always serializes"))
}

/// Checks a saved answer or a file of evidence.
pub fn check_file(bytes: &[u8], cluster: &Cluster) -> Result<Checked, Rejected> {
    #[derive(Deserialize)]
    struct Outline {
        version: u32,
        evidence: Option<serde::de::IgnoredAny>,
    }
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes).trim_ascii();
    if bytes.is_empty() {
        return Err(Rejected::Empty);
    }
    match parse(bytes)? {
        Outline { version: ANSWER_VERSION, evidence: Some(_) } => {
            check_evidence(&parse(bytes)?, cluster).map(Checked::Evidence)
        }
        Outline { version: ANSWER_VERSION, evidence: None } => {
            check_answer(parse(bytes)?, cluster).map(|answer| Checked::Answer(Box::new(answer)))
        }
        Outline { version, .. } => Err(Rejected::Version(version)),
    }
}

fn check_evidence(file: &EvidenceFile, cluster: &Cluster) -> Result<Accusation, Rejected> {
    if file.cluster != cluster.rosters().cluster().to_string() {
        return Err(Rejected::OtherCluster);
    }
    let fault = unpack::<Evidence>(&file.evidence)?.verify(cluster)?;
    let proven = Accusation::of(&fault, cluster.roster());
    if proven != file.fault {
        return Err(Rejected::Differs("its fault is not the one that is proven"));
    }
    Ok(proven)
}

fn check_answer(mut saved: Answer, cluster: &Cluster) -> Result<Answer, Rejected> {
    let proof: Proof = unpack(saved.proof.as_ref().ok_or(Rejected::NoProof)?)?;
    let signature = saved.signature.take().ok_or(Rejected::Unsigned)?;
    let (hash, verdict) = rayon::join(|| signed_hash(&saved), || proof.check(cluster));
    let signed_by = saved.signed_by.take().ok_or(Rejected::Unsigned)?;
    saved.proof = None;
    let mut proven = verdict?.answer;
    (proven.stats.bytes, proven.stats.round_trips) = (saved.stats.bytes, saved.stats.round_trips);
    if let Some(difference) = difference(&saved, &proven) {
        return Err(Rejected::Differs(difference));
    }
    let mut operators = cluster.rosters().versions().flat_map(|roster| &roster.operators);
    let operator = operators.find(|operator| hex::encode(operator.key.0) == signed_by);
    let bytes = hex::decode(&signature).ok().filter(|bytes| hex::encode(bytes) == signature);
    match (operator, bytes.as_deref().and_then(Signature::from_bytes)) {
        (Some(operator), Some(signature)) if operator.key.verifies(&hash.0, &signature) => {
            Ok(Answer { signed_by: Some(operator.name.clone()), ..proven })
        }
        _ => Err(Rejected::Signature),
    }
}

fn difference(saved: &Answer, proven: &Answer) -> Option<&'static str> {
    if saved.question != proven.question {
        Some("the proof is for another question")
    } else if saved.vertices.len() != proven.vertices.len() {
        Some("a vertex was removed or added")
    } else if saved.vertices != proven.vertices {
        Some("a vertex was changed")
    } else if saved.missing != proven.missing {
        Some("a gap was removed or changed")
    } else if saved.faults != proven.faults {
        Some("a fault was removed or changed")
    } else {
        (saved != proven).then_some("its summary was changed")
    }
}

/// Covers everything in the file but the signature.
fn signed_hash(saved: &Answer) -> Hash {
    Hash::of("saved answer", &serde_json::to_vec(saved).expect("an answer always serializes"))
}

fn parse<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Rejected> {
    let rejected =
        |e: serde_json::Error| if e.is_eof() { Rejected::Cut } else { Rejected::Syntax(e) };
    serde_json::from_slice(bytes).map_err(rejected)
}

fn unpack<T: serde::de::DeserializeOwned>(text: &str) -> Result<T, Rejected> {
    let bytes = BASE64.decode(text).map_err(|_| Rejected::DamagedProof)?;
    decode(&bytes).map_err(|_| Rejected::DamagedProof)
}
