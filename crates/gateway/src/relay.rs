//! `GET /api/relay`: a near client runs its own questions, and the gateway only passes its reads on.
//!
//! So an answer is checked once, and not twice. The request passes the guard as any other does. Its
//! connection is then upgraded to the protocol of [`Relay`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::extract::{Request as HttpRequest, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response as HttpResponse};
use bytes::Bytes;
use foldhash::HashMap;
use hyper_util::rt::TokioIo;
use inquest_check::seal::Header;
use inquest_check::{Evidence, Question};
use inquest_net::{Host, Outcome, RELAY_PROTOCOL, Relay, Request, Response};
use inquest_node::monitor::Page;
use inquest_query::{Asker, behind};
use inquest_roster::{NodeId, encode};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};

use crate::access::{Caller, Relayed, describe};
use crate::gateway::Gateway;
use crate::{Cause, Problem};

/// Further clients have the gateway run their questions.
const MAX_CLIENTS: usize = 256;
/// A client with more questions open at once is cut off.
const MAX_QUESTIONS: usize = 8_192;
/// More of one client's evidence is dropped while so much waits for its check.
const MAX_UNCHECKED: usize = 16;
/// Reads get a line of their own if no question has ended for this long.
const LOG_READS_AFTER: Duration = Duration::from_secs(10);
/// How long all clients share one list of the nodes to avoid.
const ADVICE_LASTS: Duration = Duration::from_millis(100);

type Advice = Vec<(NodeId, Duration)>;

/// What all relayed clients share.
pub(crate) struct Relaying {
    relay: Relay,
    places: Arc<Semaphore>,
    /// The reply to a request for the seal with this header.
    seal: Mutex<Option<(Header, Bytes)>>,
    advice: Mutex<Option<(Instant, Advice)>>,
    questions: AtomicU64,
    replies: AtomicU64,
    bytes: AtomicU64,
}

/// One client.
struct Session {
    gateway: Arc<Gateway>,
    caller: Caller,
    /// The questions that it says it is asking.
    open: Mutex<HashMap<u32, (String, Instant)>>,
    unlogged: Mutex<Reads>,
    evidence: mpsc::Sender<Evidence>,
}

/// What a client has been sent since its last line in the log.
#[derive(Default)]
struct Reads {
    since: Option<Instant>,
    logs: BTreeSet<NodeId>,
    bytes: u64,
}

pub(crate) async fn upgrade(
    State(gateway): State<Arc<Gateway>>,
    Extension(caller): Extension<Caller>,
    mut request: HttpRequest,
) -> Result<HttpResponse, Problem> {
    if request.headers().get(header::UPGRADE).is_none_or(|it| it != RELAY_PROTOCOL) {
        let error = format!("this route needs the header `Upgrade: {RELAY_PROTOCOL}`");
        return Err(Problem::new(Cause::Usage, error, "have any proxy pass that header on"));
    }
    let place = gateway.relaying.places.clone().try_acquire_owned().map_err(|_| {
        let error = "the gateway relays for as many clients as it takes";
        Problem::new(Cause::Busy, error, "ask for a proof, or run another gateway")
    })?;
    let upgraded = hyper::upgrade::on(&mut request);
    tokio::spawn(async move {
        let Ok(stream) = upgraded.await else { return };
        let (evidence, unchecked) = mpsc::channel(MAX_UNCHECKED);
        let (open, unlogged) = Default::default();
        let session = Session { gateway: gateway.clone(), caller, open, unlogged, evidence };
        let serving = gateway.relaying.relay.serve(TokioIo::new(stream), session);
        tokio::join!(serving, publish(&gateway.asker, unchecked));
        drop(place);
    });
    let headers = [(header::CONNECTION, "upgrade"), (header::UPGRADE, RELAY_PROTOCOL)];
    Ok((StatusCode::SWITCHING_PROTOCOLS, headers).into_response())
}

/// Publishes what proves a fault, until the client has gone.
async fn publish(asker: &Asker, mut unchecked: mpsc::Receiver<Evidence>) {
    while let Some(evidence) = unchecked.recv().await {
        let cluster = asker.cluster();
        let proven = behind(move || evidence.verify(&cluster).is_ok().then_some(evidence)).await;
        asker.publish(proven.as_slice()).await;
    }
}

impl Relaying {
    pub fn new(asker: &Asker) -> Self {
        let (seal, advice, questions, replies, bytes) = Default::default();
        let (relay, places) = (Relay::new(asker.client().clone()), Semaphore::new(MAX_CLIENTS));
        Self { relay, places: places.into(), seal, advice, questions, replies, bytes }
    }

    pub fn measure(&self, page: &mut Page) {
        let clients = MAX_CLIENTS - self.places.available_permits();
        page.add("gateway_relayed_clients", "Clients that run their own questions", clients);
        for (name, help, count) in [
            ("gateway_relayed_questions_total", "Questions that those have ended", &self.questions),
            ("gateway_relayed_replies_total", "Replies that were passed on to them", &self.replies),
            ("gateway_relayed_bytes_total", "The size of those replies", &self.bytes),
        ] {
            page.add(name, help, count.load(Relaxed));
        }
    }
}

impl Session {
    fn log(&self, question: Option<(String, Instant)>, outcome: Option<Outcome>) {
        let Reads { since, logs, bytes } = std::mem::take(&mut *self.unlogged.lock());
        let Some(began) = question.as_ref().map(|it| it.1).or(since) else { return };
        let cluster = self.gateway.asker.cluster();
        let names = || logs.iter().map(|&log| cluster.roster().name(log)).join(" ");
        let question = question.as_ref().map(|it| it.0.as_str());
        self.caller.log_relayed(&Relayed { question, outcome, began, logs: &names, bytes });
    }
}

impl Host for Session {
    /// Its own seal, if that is fresh and new to the client. So notaries do not send one for each command.
    fn at_hand(&self, request: &Request) -> Option<Bytes> {
        let Request::Seal { after } = request else { return None };
        let seal = self.gateway.asker.fresh_seal().filter(|it| *after < Some(it.height()))?;
        let (seal, encoded) = (seal.seal(), &mut *self.gateway.relaying.seal.lock());
        encoded.take_if(|(header, _)| *header != seal.header);
        let reply = || encode(&Response::Seal(Some(seal.as_ref().clone().into()))).into();
        Some(encoded.get_or_insert_with(|| (seal.header.clone(), reply())).1.clone())
    }

    fn tick(&self) {
        if self.unlogged.lock().since.is_some_and(|it| it.elapsed() > LOG_READS_AFTER) {
            self.log(None, None);
        }
    }

    fn avoided(&self) -> Advice {
        let advice = &mut *self.gateway.relaying.advice.lock();
        advice.take_if(|(made, _)| made.elapsed() > ADVICE_LASTS);
        advice.get_or_insert_with(|| (Instant::now(), self.gateway.asker.avoided())).1.clone()
    }

    fn note_reply(&self, log: Option<NodeId>, bytes: usize) {
        self.gateway.relaying.replies.fetch_add(1, Relaxed);
        self.gateway.relaying.bytes.fetch_add(bytes as u64, Relaxed);
        let reads = &mut *self.unlogged.lock();
        reads.bytes += bytes as u64;
        if let Some(log) = log {
            reads.since.get_or_insert_with(Instant::now);
            reads.logs.insert(log);
        }
    }

    fn began(&self, number: u32, question: &Question) -> bool {
        let (text, open) =
            (describe(question, &self.gateway.asker.cluster()), &mut self.open.lock());
        open.len() < MAX_QUESTIONS && open.insert(number, (text, Instant::now())).is_none()
    }

    fn ended(&self, number: u32, outcome: Outcome) {
        let Some(question) = self.open.lock().remove(&number) else { return };
        self.gateway.relaying.questions.fetch_add(1, Relaxed);
        self.gateway.count_relayed(outcome);
        self.log(Some(question), Some(outcome));
    }

    fn found(&self, evidence: Evidence) {
        let _dropped_if_full = self.evidence.try_send(evidence);
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        let open = self.open.get_mut().keys().copied().collect_vec();
        open.into_iter().for_each(|number| self.ended(number, Outcome::Abandoned));
        self.log(None, None);
    }
}
