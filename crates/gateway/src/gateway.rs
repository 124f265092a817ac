//! What all requests share: warm connections, a fresh seal, the queue and the counts.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use inquest_check::notes::LeftOut;
use inquest_check::{Question, Subject};
use inquest_find::Outlet;
use inquest_net::Outcome;
use inquest_node::monitor::{Histogram, Monitored, Page};
use inquest_query::{Asker, Inquiry, Size, Stage, in_lane};
use inquest_roster::{NodeId, Time, encode};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::SetOnce;

use crate::admission::{Admission, Kind, Place};
use crate::outbox::Outboxes;
use crate::relay::Relaying;
use crate::server::TurnedAway;
use crate::sharing::{Progress, Sharing};
use crate::{Limits, Problem};

/// Well within the time for which an asker reuses a seal, so that no question has to fetch one.
const SEAL_EVERY: Duration = Duration::from_millis(250);
const NOTES_EVERY: Duration = Duration::from_secs(5);
/// The promised bound on the horizon's lag.
const MAX_LAG_MS: u64 = 10_000;
/// To write a vertex, a tuple or a log of an answer is about as much work as so many findings.
const FINDINGS_PER_ITEM: usize = 4;

pub(crate) struct Gateway {
    pub asker: Asker,
    /// The name of the operator whose key this gateway holds.
    pub operator: String,
    pub dropped_lines: OnceLock<Box<dyn Fn() -> usize + Send + Sync>>,
    pub notes: LeftOut,
    pub outboxes: Outboxes,
    pub relaying: Relaying,
    admission: Admission,
    walks: Sharing<Result<Arc<Inquiry>, Problem>>,
    counts: Mutex<Counts>,
    pub turned_away: TurnedAway,
}

#[derive(Clone, Default)]
struct Counts {
    horizon: Option<Time>,
    walks: Histogram,
    partial: u64,
    naming_liars: u64,
    abandoned: u64,
}

/// Counts a question as abandoned if it is dropped before it ends.
struct Unfinished<'a>(&'a Mutex<Counts>);

impl Gateway {
    pub fn new(asker: Asker, operator: String, limits: Limits) -> Self {
        let (dropped_lines, notes, walks, counts) = Default::default();
        Self {
            turned_away: Arc::default(),
            relaying: Relaying::new(&asker),
            asker,
            operator,
            dropped_lines,
            notes,
            outboxes: Outboxes::default(),
            admission: Admission::new(limits),
            walks,
            counts,
        }
    }

    pub async fn keep_fresh(self: Arc<Self>) {
        tokio::join!(self.follow_seals(), self.follow_notes());
    }

    async fn follow_notes(&self) {
        loop {
            if let Ok(seal) = self.asker.seal().await {
                self.asker.follow_notes(&seal).await;
            }
            tokio::time::sleep(NOTES_EVERY).await;
        }
    }

    async fn follow_seals(&self) {
        loop {
            if let Ok(seal) = self.asker.seal().await {
                self.counts.lock().horizon = Some(seal.horizon());
            }
            tokio::time::sleep(SEAL_EVERY).await;
        }
    }

    /// Asks, and has `write` turn the result into a reply. Dropping the future stops the walk,
    /// unless others are waiting for the same answer. Only the question that starts a walk gets its `outlet` filled.
    pub async fn answer<T: Send + 'static>(
        self: &Arc<Self>,
        question: Question,
        outlet: Option<Arc<dyn Outlet>>,
        write: impl FnOnce(&Self, &Arc<Inquiry>) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let unfinished = Unfinished(&self.counts);
        let reply = self.answer_shared(question, outlet, write).await;
        std::mem::forget(unfinished);
        reply
    }

    /// How far a question has got, if somebody is waiting for its answer.
    pub fn stage(&self, question: &Question) -> Option<Stage> {
        self.walks.stage(&encode(question))
    }

    /// [`Asker::present`], which waits in the queue and takes no turn.
    pub async fn present(&self, node: Option<NodeId>) -> Result<Time, Problem> {
        let _place = self.admission.enter()?;
        Ok(self.asker.present(node).await?)
    }

    /// Runs other work for a client under the same limits as a question.
    pub async fn in_turn<T>(&self, work: impl Future<Output = T>) -> Result<T, Problem> {
        let _place = self.admit(Kind::Pointed, async {}).await?;
        Ok(work.await)
    }

    async fn answer_shared<T: Send + 'static>(
        self: &Arc<Self>,
        question: Question,
        outlet: Option<Arc<dyn Outlet>>,
        write: impl FnOnce(&Self, &Arc<Inquiry>) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let key = encode(&question);
        let inquiry =
            self.walks.join(key, |progress| self.clone().walk(question, progress, outlet)).await?;
        let (answer, gateway) = (&inquiry.answer, self.clone());
        let items = answer.vertices.len() + answer.tuples.len() + answer.stats.nodes;
        let size = Size::Findings(FINDINGS_PER_ITEM * items);
        Ok(in_lane(size, move || write(&gateway, &inquiry)).await)
    }

    /// A question that turns out large leaves the queue of small ones, for one of its own kind.
    async fn walk(
        self: Arc<Self>,
        question: Question,
        progress: Progress,
        outlet: Option<Arc<dyn Outlet>>,
    ) -> Result<Arc<Inquiry>, Problem> {
        progress.lock().is_waiting = true;
        let place = self.admit(Kind::of(&question.subject), self.await_seal(&question)).await?;
        let (started, grown) = (Instant::now(), SetOnce::new());
        let watch = |stage: Stage| {
            *progress.lock() = stage;
            _ = stage.is_large.then(|| grown.set(()));
        };
        let moving = async {
            grown.wait().await;
            drop(place);
            let _place = self.admission.enter_large()?;
            std::future::pending::<Result<Infallible, _>>().await
        };
        let inquiry = tokio::select! {
            inquiry = self.asker.ask_through(question, watch, outlet) => inquiry?,
            Err(busy) = moving => return Err(busy),
        };
        self.count(&inquiry, started.elapsed());
        if !inquiry.evidence.is_empty() {
            let (asker, evidence) = (self.asker.clone(), inquiry.evidence.clone());
            tokio::spawn(async move { asker.publish(&evidence).await });
        }
        Ok(Arc::new(inquiry))
    }

    /// `first` runs in the queue, so that waiting for a seal keeps no other question from walking.
    async fn admit(&self, kind: Kind, first: impl Future<Output = ()>) -> Result<Place, Problem> {
        let place = self.admission.enter()?;
        first.await;
        self.admission.take_turn(place, kind).await
    }

    async fn await_seal(&self, question: &Question) {
        // While sealing has stopped, the asker's own wait is the only one.
        if !matches!(question.subject, Subject::Event { .. }) && self.readiness().is_ok() {
            let _the_asker_reports_it = self.asker.seal_for(question.scope.to).await;
        }
    }

    fn count(&self, inquiry: &Inquiry, took: Duration) {
        let mut counts = self.counts.lock();
        counts.walks.record(took);
        counts.partial += u64::from(!inquiry.answer.complete);
        counts.naming_liars += u64::from(inquiry.answer.names_a_liar());
    }

    /// On the word of the client that ran the question.
    pub fn count_relayed(&self, outcome: Outcome) {
        let mut counts = self.counts.lock();
        match outcome {
            Outcome::Answered { is_complete, names_a_liar } => {
                counts.partial += u64::from(!is_complete);
                counts.naming_liars += u64::from(names_a_liar);
            }
            Outcome::Abandoned => counts.abandoned += 1,
            Outcome::Refused => {}
        }
    }

    fn lag_ms(&self) -> Option<u64> {
        self.counts.lock().horizon.map(|horizon| Time::now().ms_since(horizon))
    }
}

impl Monitored for Gateway {
    fn readiness(&self) -> Result<&'static str, String> {
        match self.lag_ms() {
            Some(..=MAX_LAG_MS) => Ok("answering"),
            Some(lag_ms) => Err(format!("the newest seal's horizon is {} s old", lag_ms / 1000)),
            None => Err("no notary has given a seal".to_owned()),
        }
    }

    fn measure(&self, page: &mut Page) {
        let (counts, admission) = (self.counts.lock().clone(), &self.admission);
        page.add("gateway_ready", "1 if the seal is fresh", u8::from(self.readiness().is_ok()));
        if let Some(lag_ms) = self.lag_ms() {
            let help = "How far the newest seal's horizon is behind now";
            page.add("gateway_horizon_lag_seconds", help, lag_ms as f64 / 1e3);
        }
        page.add("gateway_running", "Questions that are walking", admission.running());
        page.add("gateway_waiting", "Questions that await a seal or a turn", admission.waiting());
        page.add("gateway_large", "Large questions that walk or wait", admission.large());
        page.add_histogram("gateway_walk_seconds", "From its turn to an answer", &counts.walks);
        page.add("gateway_partial_answers_total", "Answers with a gap", counts.partial);
        page.add("gateway_liar_answers_total", "Answers that name a liar", counts.naming_liars);
        page.add(
            "gateway_turned_away_total",
            "Requests refused as busy",
            self.turned_away.load(Relaxed),
        );
        page.add("gateway_abandoned_total", "Questions whose client left", counts.abandoned);
        self.relaying.measure(page);
        let parts = self.outboxes.parts.load(Relaxed);
        page.add("gateway_parts_total", "Parts of proofs that were sent during their walk", parts);
        let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        page.add("gateway_cpu_seconds_total", "User and system time", cpu.as_secs_f64());
        let dropped = self.dropped_lines.get().map_or(0, |count| count());
        page.add(
            "gateway_dropped_log_lines_total",
            "Lines lost while the log was not read",
            dropped,
        );
    }
}

impl Drop for Unfinished<'_> {
    fn drop(&mut self) {
        self.0.lock().abandoned += 1;
    }
}
