use std::sync::Arc;
use std::time::{Duration, Instant};

use inquest_check::answer::Stats;
use inquest_check::seal::Header;
use inquest_check::{
    Answer, BadProgram, Certified, Cluster, Evidence, Proof, Question, Refused, Subject,
    Unconfirmed,
};
use inquest_find::Outlet;
use inquest_net::{
    CallError, Change, Client, Dir, DirError, Lead, Refusal, Request, Response, Written,
};
use inquest_roster::{NodeId, Rosters, SecretKey, Time};
use rand::seq::IndexedRandom;
use tokio::sync::mpsc;
use tracing::{Instrument, debug, debug_span};

use crate::lane::{Lane, cores};
use crate::leads::Leads;
use crate::pinned::Pinned;
use crate::seals::Seals;
use crate::sources::Sources;
use crate::stopwatch::{Phase, Stopwatch};
use crate::walking::{Inquiry, Stage, Walker};

/// How long a question about the recent past waits for its seal.
pub(crate) const SEAL_WAIT: Duration = Duration::from_secs(12);
const WRITE_WAIT: Duration = Duration::from_secs(30);
/// How long a write waits for a node that is starting or busy.
const START_WAIT: Duration = Duration::from_secs(15);
const RETRY: Duration = Duration::from_millis(100);
const PUBLISH_WAIT: Duration = Duration::from_millis(500);
const PUBLISH_TO: usize = 4;
const PROGRESS_EVERY: Duration = Duration::from_millis(100);

/// An operator's way to a cluster. Cheap to clone; clones share connections, pages and the seal.
#[derive(Clone)]
pub struct Asker(Arc<Inner>);

struct Inner {
    client: Client,
    key: SecretKey,
    seals: Seals,
    pinned: Pinned,
    leads: Leads,
    walker: Walker,
}

#[derive(Debug, thiserror::Error)]
pub enum AskError {
    #[error(transparent)]
    Dir(#[from] DirError),
    #[error(transparent)]
    Program(#[from] BadProgram),
    #[error("no notary gave a seal; is the cluster running, and is this its roster?")]
    NoSeal,
    #[error("no notary is in reach, and no other node has a seal that covers {0}")]
    Unsealed(Time),
    #[error("{refused}{}", if *.stalled { "; sealing has stopped, so too few notaries are connected, or else this machine's clock is ahead of the cluster's; see `inquest status`" } else { "" })]
    Refused { refused: Refused, stalled: bool },
    #[error("other large questions have held the memory that this one needs for too long")]
    Crowded,
    #[error("{node}: {error}{}", if matches!(.error, CallError::Unreachable(_)) { "; is that node running?" } else { "" })]
    Call { node: String, error: CallError },
    #[error("{0} did not confirm in time; the change may or may not be saved")]
    Unconfirmed(String),
}

impl Asker {
    /// Roster versions that it learns are saved to `dir`.
    pub fn open(dir: &Dir) -> Result<Self, AskError> {
        let (rosters, key) = (dir.rosters()?, dir.operator_key()?);
        Self::new(Client::new(rosters, key.clone()), key, Some(dir.clone()))
    }

    /// `key` is the client's, and signs saved answers.
    pub fn with_client(client: Client, key: SecretKey) -> Result<Self, AskError> {
        Self::new(client, key, None)
    }

    /// The same, for a caller that has parsed the client's rosters, and shares what `cluster` remembers.
    pub fn sharing(client: Client, key: SecretKey, cluster: &Cluster) -> Self {
        Self::of(client, key, Seals::new(cluster.clone(), None))
    }

    fn new(client: Client, key: SecretKey, dir: Option<Dir>) -> Result<Self, AskError> {
        let seals = Seals::new(Cluster::new(client.rosters())?, dir);
        Ok(Self::of(client, key, seals))
    }

    fn of(client: Client, key: SecretKey, seals: Seals) -> Self {
        let (pinned, walker) = (Pinned::default(), Walker::new(client.clone()));
        let leads = Leads::default();
        Self(Arc::new(Inner { client, key, seals, pinned, leads, walker }))
    }

    /// Lets as many large questions run at once as a machine with this much memory has room and cores for.
    pub fn fitted_to(self, memory_bytes: usize) -> Self {
        self.walker().budgets.grow_to_fit(memory_bytes as u64, cores());
        self
    }

    pub fn client(&self) -> &Client {
        &self.0.client
    }

    pub(crate) fn walker(&self) -> &Walker {
        &self.0.walker
    }

    pub(crate) fn sources(&self) -> &Sources {
        self.0.walker.sources()
    }

    pub fn cluster(&self) -> Arc<Cluster> {
        self.0.seals.cluster()
    }

    /// Begins to fetch what every question needs, while the first is still being read.
    pub fn prepare(&self) {
        let asker = self.clone();
        self.walker().prepare(&self.cluster());
        tokio::spawn(async move { asker.seal().await });
    }

    /// The newest seal to be had. Getting it also brings [`Asker::cluster`] up to date.
    pub async fn seal(&self) -> Result<Certified, AskError> {
        self.0.seals.latest(self.client()).await.ok_or(AskError::NoSeal)
    }

    /// As [`Asker::seal`], once a node has proven that this seal exists. An earlier one is refused.
    pub(crate) async fn seal_from(&self, seen: Header) -> Result<Certified, AskError> {
        self.0.seals.note_seen(seen.clone());
        let (seal, cluster) = (self.seal().await?, self.cluster());
        if seal.seal().header.rank(cluster.rosters()) < seen.rank(cluster.rosters()) {
            let refused = Refused::TooNew { asked: seen.time, horizon: seal.horizon() };
            return Err(AskError::Refused { refused, stalled: true });
        }
        Ok(seal)
    }

    /// Takes up roster versions that were learned elsewhere.
    pub async fn adopt(&self, rosters: &Rosters) {
        if rosters.supersedes(self.cluster().rosters()) {
            self.client().adopt(rosters);
            self.0.seals.catch_up(self.client()).await;
        }
    }

    /// The seal at hand, if no notary would have a much newer one.
    pub fn fresh_seal(&self) -> Option<Certified> {
        self.0.seals.at_hand().filter(|_| self.has_fresh_seal())
    }

    /// The nodes that it would not ask first, each with how long it has left a ping unanswered.
    pub fn avoided(&self) -> Vec<(NodeId, Duration)> {
        let (cluster, sources) = (self.cluster(), self.sources());
        let is_avoided =
            |&it: &NodeId| sources.comes_last(it, false) || sources.is_suspect(it, false);
        let avoided = cluster.roster().active().filter(is_avoided);
        avoided.map(|node| (node, self.client().silence(node))).collect()
    }

    pub(crate) fn has_fresh_seal(&self) -> bool {
        self.0.seals.is_fresh()
    }

    /// A seal whose horizon covers `time`, if one comes soon, and otherwise the newest.
    pub async fn seal_for(&self, time: Time) -> Result<Certified, AskError> {
        if self.0.seals.take_refresh() {
            let asker = self.clone();
            tokio::spawn(async move { asker.seal().await });
        }
        self.0.seals.covering(self.client(), time, SEAL_WAIT).await
    }

    /// Fetches the fleet's notes up to this seal, so that questions find them at hand.
    pub async fn follow_notes(&self, seal: &Certified) {
        self.walker().notes.follow(&self.cluster(), seal).await;
    }

    /// Feeds are read a little past the window. Without such a seal, that is a gap.
    async fn seal_to_answer(&self, question: &Question) -> Result<Certified, AskError> {
        let seal = self.seal_for(question.scope.to).await?;
        let needed = question.needs_horizon(self.cluster().latest_program());
        let waits = (question.scope.to..needed).contains(&seal.horizon());
        Ok(if waits { self.seal_for(needed).await.unwrap_or(seal) } else { seal })
    }

    /// How far the cluster's time was ahead at each of these real times.
    pub async fn leads(&self, times: [Time; 2]) -> [Lead; 2] {
        self.0.leads.at(self.client(), times).await
    }

    pub(crate) fn check_retention(&self, from: Time, seal: &Certified) -> Result<(), AskError> {
        Refused::unless_retained(from, Time::now(), seal, &self.cluster())
            .map_err(|refused| AskError::Refused { refused, stalled: false })
    }

    pub async fn ask(&self, question: Question) -> Result<Inquiry, AskError> {
        self.ask_watched(question, |_| {}).await
    }

    /// Like [`Asker::ask`], telling `watch` now and then how far it has got.
    pub async fn ask_watched(
        &self,
        question: Question,
        watch: impl FnMut(Stage),
    ) -> Result<Inquiry, AskError> {
        self.ask_through(question, watch, None).await
    }

    /// The same, telling `outlet` what it reads.
    pub async fn ask_through(
        &self,
        question: Question,
        watch: impl FnMut(Stage),
        outlet: Option<Arc<dyn Outlet>>,
    ) -> Result<Inquiry, AskError> {
        let span = debug_span!("question", id = rand::random::<u32>());
        self.walk_under_seal(question, watch, outlet, None).instrument(span).await
    }

    /// Proves a saved answer's own graph from the cluster's logs, with no search.
    pub async fn ask_again(&self, file: &Unconfirmed) -> Result<Inquiry, AskError> {
        self.walk_under_seal(file.question.clone(), |_| {}, None, Some(file)).await
    }

    async fn walk_under_seal(
        &self,
        question: Question,
        mut watch: impl FnMut(Stage),
        outlet: Option<Arc<dyn Outlet>>,
        file: Option<&Unconfirmed>,
    ) -> Result<Inquiry, AskError> {
        debug!(verb = question.subject.verb(), "began");
        let is_dated = !matches!(question.subject, Subject::Event { .. });
        let stopwatch = Stopwatch::default();
        let sealing = stopwatch.during(Phase::Seal);
        let newest =
            if is_dated { self.seal_to_answer(&question).await? } else { self.seal().await? };
        let cluster = file.map_or(self.cluster(), |it| Arc::new(it.drawn_in(&self.cluster())));
        let chosen = if is_dated {
            self.check_retention(question.scope.from, &newest)?;
            self.0.pinned.choose(&newest, &cluster, &question)
        } else {
            newest.clone().into()
        };
        debug!(height = chosen.seal.height(), "sealed");
        drop(sealing);
        let (asker, lane) = (self.clone(), Lane::starting_now(stopwatch));
        let (mut tell, mut stages) = seldom_told();
        let mut walking = lane.clone().spawn(async move {
            let Inner { pinned, walker, .. } = &*asker.0;
            let budget = &mut walker.budgets.open(&question, lane);
            let mut inquiry = walker
                .walk(cluster.clone(), chosen, &question, budget, &mut tell, outlet.clone())
                .await;
            // Notaries forget the pages that only an earlier seal leads to.
            if let Some(slow) = inquiry.as_ref().ok().filter(|it| it.walk().has_lacked_notes()) {
                pinned.release(slow.seal());
            }
            let may_improve =
                |it: &Inquiry| pinned.release_for(&it.answer, it.seal(), &newest, &cluster);
            if inquiry.as_ref().is_ok_and(may_improve) && budget.allows_another_attempt() {
                drop(inquiry);
                inquiry =
                    walker.walk(cluster, newest.into(), &question, budget, &mut tell, outlet).await;
            }
            inquiry
        });
        loop {
            tokio::select! {
                biased;
                Some(stage) = stages.recv() => watch(stage),
                inquiry = &mut walking => return inquiry,
            }
        }
    }

    /// Learns the present key and address of a node. [`Asker::write`] cannot do that after a failure,
    /// because the node may have taken the changes.
    pub async fn locate(&self, node: NodeId) {
        self.0.seals.locate(self.client(), node).await;
    }

    /// Gives inputs or takes them back. Returns once witnesses hold them.
    pub async fn write(
        &self,
        node: NodeId,
        changes: Vec<Change>,
        why: String,
    ) -> Result<Written, AskError> {
        let name = || self.cluster().roster().name(node);
        let request = Request::Write { changes, why };
        let patient_until = Instant::now() + START_WAIT;
        let call = async {
            loop {
                match self.client().call(node, &request).await {
                    // Nothing was logged, so trying again cannot write twice.
                    Err(CallError::Refused(Refusal::Busy | Refusal::NotRecording(_)))
                        if Instant::now() < patient_until =>
                    {
                        tokio::time::sleep(RETRY).await
                    }
                    outcome => return outcome,
                }
            }
        };
        match tokio::time::timeout(WRITE_WAIT, call).await {
            Ok(Ok(Response::Written(written))) => Ok(written),
            Ok(Ok(_)) => Err(AskError::Call { node: name(), error: CallError::Garbled }),
            Ok(Err(error)) => Err(AskError::Call { node: name(), error }),
            Err(_) => Err(AskError::Unconfirmed(name())),
        }
    }

    /// Hands evidence to a few notaries, so that `status` shows it to everyone.
    pub async fn publish(&self, evidence: &[Evidence]) {
        let cluster = self.cluster();
        let notaries = cluster.rosters().duties().notaries();
        let chosen: Vec<_> = notaries.choose_multiple(&mut rand::rng(), PUBLISH_TO).collect();
        // Notaries would hold these against the new key.
        let evidence = evidence.iter().filter(|evidence| !evidence.is_inherited(&cluster));
        let calls = itertools::iproduct!(evidence, chosen).map(|(evidence, &notary)| async move {
            self.client().call(notary, &Request::Accuse(Box::new(evidence.clone()))).await
        });
        let calls = futures_util::future::join_all(calls.collect::<Vec<_>>());
        let _best_effort = tokio::time::timeout(PUBLISH_WAIT, calls).await;
    }

    /// The text of a saved answer, under this operator's signature.
    pub fn save(&self, answer: &Answer, proof: &Proof) -> String {
        save_answer(answer, proof, &self.cluster(), &self.0.key)
    }
}

/// Passes on each change of a question's standing, and now and then its progress. Each wakes a thread.
fn seldom_told() -> (impl FnMut(Stage), mpsc::UnboundedReceiver<Stage>) {
    let ((sender, stages), mut last) = (mpsc::unbounded_channel(), None);
    let tell = move |stage: Stage| {
        let standing = (stage.is_large, stage.is_waiting);
        let is_known = |(told, at): (_, Instant)| told == standing && at.elapsed() < PROGRESS_EVERY;
        if !last.is_some_and(is_known) {
            last = Some((standing, Instant::now()));
            let _may_have_left = sender.send(stage);
        }
    };
    (tell, stages)
}

/// The text of a saved answer, under the signature of `key`.
pub fn save_answer(answer: &Answer, proof: &Proof, cluster: &Cluster, key: &SecretKey) -> String {
    // Pages that came after a log was given up may fill a gap, and the file must match its proof.
    let may_differ = !answer.complete && !proof.was_only_cut();
    let fuller = may_differ.then(|| proof.check(cluster).ok()).flatten();
    let fuller = fuller.map(|mut fuller| {
        fuller.answer.stats = Stats { nodes: fuller.answer.stats.nodes, ..answer.stats };
        fuller.answer
    });
    let answer = fuller.as_ref().unwrap_or(answer);
    let trimmed = proof.trimmed(answer, cluster);
    inquest_check::save_answer(answer, trimmed.as_ref().unwrap_or(proof), cluster.rosters(), key)
}
