//! Runs one question's walk: its jobs over the network, and its checks within the asker's budgets.

mod lies;

use std::iter;
use std::panic::resume_unwind;
use std::sync::{Arc, OnceLock};

use inquest_check::{
    Answer, Certified, Cluster, Evidence, Proof, Question, Refused, Subject, Task, Verdict,
};
use inquest_find::{Job, Walk};
use inquest_net::Client;
use inquest_roster::NodeId;
use tokio::task::JoinSet;

use self::lies::Lies;
use crate::cache;
use crate::fetch::Fetcher;
use crate::lane::{Lane, Size, discard};
use crate::memory::{Budget, Slot};

/// The most that one question may move.
const MAX_BYTES: u64 = 1 << 30;
/// A walk with more findings than this takes long enough to free to do it in the background.
const FREED_INLINE: usize = 200;

/// What an asker's questions share.
pub(crate) struct Walker {
    fetcher: Fetcher,
    cache: Arc<cache::Shared>,
    budget: Budget,
    lies: Arc<Lies>,
}

/// How far a question has got.
#[derive(Clone, Copy, Debug)]
pub struct Stage {
    pub checks: usize,
    /// Whether it has outgrown the memory that any question may use, and so takes turns with others.
    pub is_large: bool,
}

/// A finished question, which can still give its proof. It counts against its asker's memory until
/// it is dropped.
pub struct Inquiry {
    pub answer: Answer,
    /// The evidence for each of the answer's faults.
    pub evidence: Vec<Evidence>,
    proof: OnceLock<Proof>,
    held: Held,
}

struct Held(Option<(Walk, Slot)>);

enum Ended {
    Answered(Box<Inquiry>),
    /// It needs a slot of this class, and none is free.
    Outgrown(usize),
}

impl Walker {
    pub fn new(client: Client) -> Self {
        Self {
            lies: Lies::new(client.clone()),
            fetcher: Fetcher::new(client),
            cache: Arc::default(),
            budget: Budget::default(),
        }
    }

    pub async fn walk(
        &self,
        cluster: Arc<Cluster>,
        seal: &Certified,
        question: &Question,
        watch: &mut impl FnMut(Stage),
    ) -> Result<Inquiry, Refused> {
        let (lane, mut slot) = (Lane::default(), Slot::default());
        if matches!(question.subject, Subject::Find { .. }) {
            lane.set_large();
        }
        self.lies.prepare(&cluster);
        loop {
            let walk = Walk::new(cluster.clone(), seal.clone(), question.clone())?;
            let walk = walk.with_cache(self.cache.clone());
            match self.attempt(walk, &question.subject, slot, &lane, watch).await? {
                Ended::Answered(inquiry) => return Ok(*inquiry),
                Ended::Outgrown(class) => slot = self.budget.take(class).await,
            }
        }
    }

    async fn attempt(
        &self,
        mut walk: Walk,
        subject: &Subject,
        mut slot: Slot,
        lane: &Lane,
        watch: &mut impl FnMut(Stage),
    ) -> Result<Ended, Refused> {
        let (mut out, mut back) = (JoinSet::new(), Vec::new());
        loop {
            let (size, jobs);
            size = Size::Findings(back.iter().map(Job::news).sum());
            (walk, jobs) = lane
                .run(size, walk, move |walk| {
                    back.into_iter().for_each(|job| walk.finish(job));
                    walk.jobs()
                })
                .await;
            if let Some(refused) = walk.refused() {
                return Err(refused);
            }
            let outgrown = slot.outgrown_by(&walk);
            watch(Stage {
                checks: walk.progress(),
                is_large: outgrown.is_some() || slot.is_taken(),
            });
            if let Some(class) = outgrown {
                if class > 0 {
                    lane.set_large();
                }
                match self.budget.try_take(class) {
                    Some(larger) => slot = larger,
                    None => {
                        discard((walk, jobs, slot));
                        return Ok(Ended::Outgrown(class));
                    }
                }
            }
            for mut job in jobs {
                if walk.bytes() > MAX_BYTES {
                    job.give_up("the question has moved 1 GiB; narrow it".to_owned());
                }
                out.spawn(self.fetcher.clone().complete(job, lane.clone()));
            }
            let ended =
                out.join_next().await.into_iter().chain(iter::from_fn(|| out.try_join_next()));
            back = ended.map(|job| job.unwrap_or_else(|e| resume_unwind(e.into_panic()))).collect();
            if back.is_empty() {
                // To learn of the node's lies from the verdict would mean reaching that twice.
                if let Subject::Effects { node, .. } = subject {
                    let lies = self.lies.among(walk.cluster(), |liar| liar == *node).await;
                    lies.into_iter().for_each(|lie| _ = walk.know(lie));
                }
                let verdict;
                (walk, verdict) =
                    lane.run(Size::Findings(walk.progress()), walk, Walk::conclude).await;
                if let Some(Verdict { answer, evidence }) = verdict {
                    let lies = self.lies.of(walk.cluster(), &answer, &evidence).await;
                    if lies.into_iter().filter(|lie| walk.know(lie.clone())).count() > 0 {
                        continue;
                    }
                    let (proof, held) = (OnceLock::new(), Held(Some((walk, slot))));
                    return Ok(Ended::Answered(Box::new(Inquiry {
                        answer,
                        evidence,
                        proof,
                        held,
                    })));
                }
            }
        }
    }
}

impl Inquiry {
    pub fn proof(&self) -> Proof {
        self.proof.get_or_init(|| self.walk().proof()).clone()
    }

    /// What speeds up the check of its proof.
    pub fn hints(&self) -> Vec<(NodeId, Task)> {
        self.walk().hints()
    }

    fn walk(&self) -> &Walk {
        &self.held.0.as_ref().expect("only dropping takes the walk").0
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        if let Some(held) = self.0.take().filter(|(walk, _)| walk.progress() > FREED_INLINE) {
            discard(held);
        }
    }
}
