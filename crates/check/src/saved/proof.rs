//! The inputs of a walk, with which anyone can repeat it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use inquest_log::Packed;
use inquest_roster::{Hash, NodeId, Rosters, Signed, decode, encode};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::Rejected;
use crate::seal::Uncertified;
use crate::{Certified, Cluster, Evidence, Job, Question, Seal, Verdict, Walk, Word};

/// A smaller proof is checked on the caller's thread, but for its rounds with this many logs.
const PARALLEL_JOBS: usize = 8;
const PARALLEL_BYTES: usize = 1 << 19;

/// The inputs of a walk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proof {
    pub(super) cluster: Hash,
    roster_version: u32,
    question: Question,
    /// A sender may empty it but for its header, if the receiver has it already.
    pub seal: Arc<Seal>,
    /// Each is an [`Excerpt`], encoded apart so that cores can share the work of compression.
    logs: BTreeMap<NodeId, Bytes>,
}

#[derive(Default, Serialize, Deserialize)]
struct Excerpt {
    #[serde(with = "inquest_log::parcel")]
    pages: Vec<Packed>,
    words: Vec<Signed<Word>>,
    unheard: Option<String>,
    evidence: Option<Evidence>,
}

impl Proof {
    pub(crate) fn of<'a>(
        cluster: &Cluster,
        seal: &Certified,
        question: &Question,
        jobs: impl Iterator<Item = &'a Job>,
    ) -> Self {
        let excerpt = |job: &&Job| {
            let excerpt = Excerpt {
                pages: job.pages.used(),
                words: job.heard.words.clone(),
                unheard: job.unheard.clone(),
                evidence: job.evidence.clone(),
            };
            (job.node(), encode(&excerpt).into())
        };
        let jobs: Vec<_> = jobs.collect();
        let logs = match jobs.iter().map(|job| job.pages.used_bytes()).sum() {
            ..PARALLEL_BYTES => jobs.iter().map(excerpt).collect(),
            _ => jobs.par_iter().map(excerpt).collect(),
        };
        Self {
            cluster: cluster.rosters().cluster(),
            roster_version: cluster.roster().version,
            question: question.clone(),
            seal: seal.seal().clone(),
            logs,
        }
    }

    pub fn question(&self) -> &Question {
        &self.question
    }

    /// Whether its notaries have since handed over, and too few of them are left in `rosters` to
    /// outnumber the liars. A true old proof can be like that, but not a new one.
    pub fn has_former_notaries(&self, rosters: &Rosters) -> bool {
        self.seal.header.roster_version < rosters.latest().version
            && !self.seal.has_correct_signer(rosters)
    }

    /// Repeats the walk on the pages in the proof, trusting nothing but `cluster`.
    pub fn check(&self, cluster: &Cluster) -> Result<Verdict, Rejected> {
        Ok(self.check_knowing(cluster, None)?.0)
    }

    /// The same, without certifying its seal again if that is `known`. Also returns the seal.
    pub fn check_knowing(
        &self,
        cluster: &Cluster,
        known: Option<Certified>,
    ) -> Result<(Verdict, Certified), Rejected> {
        if self.cluster != cluster.rosters().cluster() {
            return Err(Rejected::OtherCluster);
        }
        let version = self.roster_version;
        let then = cluster.up_to(version).ok_or(Rejected::OldRoster(version))?;
        let known = known.filter(|known| Arc::ptr_eq(known.seal(), &self.seal));
        let seal = known.map_or_else(|| Seal::clone(&self.seal).certify(then.rosters()), Ok)?;
        if self.has_former_notaries(then.rosters()) {
            return Err(Uncertified::Former.into());
        }
        let rosters = then.rosters().clone();
        let mut walk = Walk::new(Arc::new(then), seal.clone(), self.question.clone())?.at_hand();
        let is_small = self.logs.values().map(Bytes::len).sum::<usize>() < PARALLEL_BYTES;
        let mut read = BTreeSet::new();
        let verdict = walk.drive(|jobs| {
            read.extend(jobs.iter().map(Job::node));
            match is_small && jobs.len() < PARALLEL_JOBS {
                true => jobs.iter_mut().for_each(|job| self.supply(job)),
                false => jobs.par_iter_mut().for_each(|job| self.supply(job)),
            }
        });
        if !is_small {
            // Freeing a large walk takes a while, and nobody need wait for that.
            rayon::spawn(move || drop(walk));
        }
        seal.check_heads(read.into_iter(), &rosters)?;
        Ok((verdict, seal))
    }

    fn supply(&self, job: &mut Job) {
        if job.unheard.is_none() {
            let excerpt = self.logs.get(&job.node()).and_then(|bytes| decode(bytes).ok());
            let Excerpt { pages, words, unheard, evidence } = excerpt.unwrap_or_default();
            job.pages.restore(&pages);
            words.iter().for_each(|word| _ = job.hear(word));
            job.evidence = evidence;
            job.unheard = Some(unheard.unwrap_or_else(|| "the proof lacks its pages".to_owned()));
        }
        // Counted so that a deep walk prefetches here too, and has work for every core.
        job.round_trips += 1;
        job.work();
    }
}
