//! Asking through a gateway without trusting it. It passes on the nodes' replies, or else sends a
//! proof, and the answer is worked out here. A false gateway can refuse, or leave pages out, which
//! shows as a gap.

mod asking;
mod notes;
mod parts;
mod relayed;

use std::error::Error;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use axum::http::{Method, Request, Response, StatusCode, Uri, header};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper_rustls::{ConfigBuilderExt, HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use inquest_check::{Answer, Certified, Cluster, Proof, Question, Rejected};
use inquest_net::Lead;
use inquest_query::{AskError, Inquiry, Stage, save_answer};
use inquest_roster::{NodeId, Rosters, SecretKey, Time, decode, encode};
use itertools::Itertools;
use parking_lot::Mutex;
use rustls::crypto::aws_lc_rs;
use rustls::{ClientConfig, RootCertStore};
use tokio::time::error::Elapsed;
use tokio::time::timeout;
use tower_http::timeout::TimeoutBody;

use crate::deadline::MAX_REQUEST_TIME;
use crate::server::{MAX_IDLE, MAX_STALL};
use crate::{Cause, Problem, Token};

const MAX_REPLY_BYTES: usize = 1 << 30;
const CONNECT_WAIT: Duration = Duration::from_secs(5);
/// For all of a reply that keeps coming.
const REPLY_WAIT: Duration = Duration::from_secs(300);
const PROGRESS_EVERY: Duration = Duration::from_millis(500);

/// A gateway as its client sees it. Clones share connections.
#[derive(Clone)]
pub struct Remote {
    http: Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
    url: String,
    token: Option<Token>,
    cluster: Arc<Mutex<Arc<Cluster>>>,
    /// The last few that proofs came with, latest first.
    seals: Arc<Mutex<Vec<Certified>>>,
    /// How many questions it has been asked. An only one need give way to nothing.
    asked: Arc<AtomicUsize>,
    /// Held during a fetch of notes, so that many questions share one.
    notes_turn: Arc<tokio::sync::Mutex<()>>,
    relay: Arc<Mutex<Option<relayed::Attempt>>>,
}

/// An answer that has been checked here.
pub struct Answered {
    pub answer: Answer,
    basis: Basis,
}

enum Basis {
    /// Its proof is written only if it is wanted.
    Walked(Box<Inquiry>),
    Sent(Box<Proof>),
}

#[derive(Debug, thiserror::Error)]
pub enum RemoteError {
    #[error("`{0}` is not a gateway's URL; write it like http://127.0.0.1:7878")]
    Url(String),
    #[error("no reply from {url}: {reason}; is `inquest serve` running there?")]
    Unreachable { url: String, reason: String },
    #[error("no reply from {url}: {reason}; is `inquest serve` still running there?")]
    CutShort { url: String, reason: String },
    #[error("the gateway says: {}", .0.to_string().replace(char::is_control, " "))]
    Refused(Problem),
    #[error(
        "no secure connection to {url}: {reason}; the proxy there must speak TLS 1.3, with a certificate that this machine trusts"
    )]
    Insecure { url: String, reason: String },
    #[error("{url} replied {status}, and not as a gateway does; {}", proxy_advice(*.status))]
    Foreign { url: String, status: StatusCode },
    #[error("{0} does not reply like a gateway of this version")]
    Garbled(String),
    #[error("the gateway sent a reply to another question; do not use it")]
    OtherQuestion,
    #[error(
        "the gateway says that {0} is the newest sealed instant, which is over 10 s ago; sealing has stopped, this machine's clock is ahead, or the gateway is hiding newer seals. Give that time to ask about it"
    )]
    Stale(Time),
    #[error("the gateway's proof does not check: {0}")]
    Rejected(Rejected),
    /// From a question that ran here.
    #[error(transparent)]
    Ask(AskError),
}

impl Answered {
    /// Where the wait went, if the question ran here.
    pub fn spent(&self) -> Option<inquest_query::Spent> {
        if let Basis::Walked(inquiry) = &self.basis { Some(inquiry.spent) } else { None }
    }

    pub fn proof(&self) -> Proof {
        match &self.basis {
            Basis::Walked(inquiry) => inquiry.proof(),
            Basis::Sent(proof) => Proof::clone(proof),
        }
    }

    /// The text of a saved answer.
    pub fn save(&self, cluster: &Cluster, key: &SecretKey) -> String {
        save_answer(&self.answer, &self.proof(), cluster, key)
    }

    fn walked(inquiry: Result<Inquiry, AskError>) -> Result<Self, RemoteError> {
        let mut inquiry = inquiry.map_err(RemoteError::Ask)?;
        Ok(Self {
            answer: std::mem::take(&mut inquiry.answer),
            basis: Basis::Walked(inquiry.into()),
        })
    }
}

impl Remote {
    /// `cluster` is all that is trusted.
    pub fn new(url: &str, token: Option<Token>, cluster: Cluster) -> Result<Self, RemoteError> {
        let url = url.trim().trim_end_matches('/').to_owned();
        let tls = match url.parse::<Uri>().as_ref().ok().and_then(Uri::scheme_str) {
            Some(scheme @ ("http" | "https")) => tls_config(scheme == "https"),
            _ => return Err(RemoteError::Url(url)),
        };
        let tls =
            HttpsConnectorBuilder::new().with_tls_config(tls.map_err(|e| unreachable(&url, &e))?);
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(CONNECT_WAIT));
        let connector = tls.https_or_http().enable_http1().wrap_connector(tcp);
        // A request that is sent as the gateway closes an idle connection would be lost.
        let http =
            Client::builder(TokioExecutor::new()).pool_idle_timeout(MAX_IDLE / 2).build(connector);
        Ok(Self {
            http,
            url,
            token,
            seals: Arc::default(),
            asked: Arc::default(),
            notes_turn: Arc::default(),
            relay: Arc::default(),
            cluster: Arc::new(Mutex::new(Arc::new(cluster.remembering()))),
        })
    }

    pub fn cluster(&self) -> Arc<Cluster> {
        self.cluster.lock().clone()
    }

    /// Adopts the gateway's roster versions if they continue the trusted ones.
    pub(crate) async fn refresh_roster(&self) -> Result<(), RemoteError> {
        let text = self.call(Method::GET, "/api/roster", Vec::new()).await?;
        let offered = Rosters::from_json(&String::from_utf8_lossy(&text)).ok();
        let newer = offered.filter(|offered| offered.extends(self.cluster().rosters()));
        if let Some(Ok(cluster)) = newer.map(Cluster::new) {
            self.adopt(Arc::new(cluster.remembering()));
        }
        Ok(())
    }

    /// Takes `cluster` if it has newer roster versions.
    fn adopt(&self, cluster: Arc<Cluster>) {
        let known = &mut *self.cluster.lock();
        if cluster.rosters().supersedes(known.rosters()) {
            *known = cluster;
        }
    }

    pub async fn is_ready(&self) -> bool {
        self.call(Method::GET, "/ready", Vec::new()).await.is_ok()
    }

    /// The value of one of the gateway's metrics.
    pub async fn metric(&self, name: &str) -> Option<f64> {
        let page = self.call(Method::GET, "/metrics", Vec::new()).await.ok()?;
        let mut samples = str::from_utf8(&page).ok()?.lines().filter_map(|it| it.split_once(' '));
        samples.find(|(other, _)| *other == name)?.1.parse().ok()
    }

    /// The gateway's word for [`Asker::present`](inquest_query::Asker::present). It can only make a
    /// question later. A gateway that has no such route leaves the asker's clock to decide.
    pub(crate) async fn present(&self, node: Option<NodeId>) -> Result<Time, RemoteError> {
        self.post_if_routed("/api/present", encode(&node), |reply| decode(reply).ok()).await
    }

    /// The gateway's word for [`Asker::leads`](inquest_query::Asker::leads).
    pub(crate) async fn leads(&self, times: [Time; 2]) -> Result<[Lead; 2], RemoteError> {
        let read = |reply: &[u8]| match decode::<([Lead; 2], [[u64; 2]; 2])>(reply) {
            Ok((leads, lags)) => Some([0, 1].map(|end| Lead { lag_ms: lags[end], ..leads[end] })),
            // Gateways up to 0.6.0 know of no lags.
            Err(_) => decode(reply).ok(),
        };
        self.post_if_routed("/api/leads?lags", encode(&times), read).await
    }

    async fn post_if_routed<T: Default>(
        &self,
        path: &str,
        body: Vec<u8>,
        read: impl FnOnce(&[u8]) -> Option<T>,
    ) -> Result<T, RemoteError> {
        match self.call(Method::POST, path, body).await {
            Err(RemoteError::Refused(problem)) if problem.cause == Cause::NotFound => {
                Ok(T::default())
            }
            reply => read(&reply?).ok_or_else(|| self.garbled()),
        }
    }

    pub async fn ask(&self, question: &Question) -> Result<Answered, RemoteError> {
        match self.ask_relayed(question, |_| {}).await {
            Some(inquiry) => Answered::walked(inquiry),
            None => self.ask_for_proof(question).await,
        }
    }

    /// Like [`Remote::ask`], telling `watch` now and then how far the question has got. None means that
    /// the gateway has done its part of a proof.
    pub async fn ask_watched(
        &self,
        question: &Question,
        watch: impl Fn(Option<Stage>),
    ) -> Result<Answered, RemoteError> {
        if let Some(inquiry) = self.ask_relayed(question, |stage| watch(Some(stage))).await {
            return Answered::walked(inquiry);
        }
        let mut answer = std::pin::pin!(self.ask_for_proof(question));
        loop {
            let stage = async {
                tokio::time::sleep(PROGRESS_EVERY).await;
                self.post_if_routed("/api/progress", encode(question), |it| decode(it).ok()).await
            };
            tokio::select! {
                answer = &mut answer => return answer,
                stage = stage => stage.into_iter().for_each(&watch),
            }
        }
    }

    pub(crate) async fn get<T: serde::de::DeserializeOwned>(
        &self,
        path: &str,
    ) -> Result<T, RemoteError> {
        let reply = self.call(Method::GET, path, Vec::new()).await?;
        serde_json::from_slice(&reply).map_err(|_| self.garbled())
    }

    /// No request changes anything, and the gateway cuts off a client that is paused for long. So a reply that is
    /// cut short is asked for once more.
    async fn call(&self, method: Method, path: &str, body: Vec<u8>) -> Result<Bytes, RemoteError> {
        let request = self.request(method, path, body)?;
        let reply = match self.send(request.clone()).await {
            Err(RemoteError::CutShort { .. }) => self.send(request).await,
            reply => reply,
        };
        Ok(reply?.into_body())
    }

    fn request(
        &self,
        method: Method,
        path: &str,
        body: Vec<u8>,
    ) -> Result<Request<Full<Bytes>>, RemoteError> {
        let mut request = Request::builder().method(method).uri(format!("{}{path}", self.url));
        if let Some(token) = &self.token {
            request = request.header(header::AUTHORIZATION, token.header());
        }
        request.body(body.into()).map_err(|_| RemoteError::Url(self.url.clone()))
    }

    async fn send(&self, request: Request<Full<Bytes>>) -> Result<Response<Bytes>, RemoteError> {
        let reply = timeout(REPLY_WAIT, self.exchange(request)).await;
        match reply.map_err(|late| unreachable(&self.url, &late))? {
            Ok(reply) if reply.status().is_success() => Ok(reply),
            Ok(reply) => Err(match serde_json::from_slice(reply.body()) {
                Ok(problem) => RemoteError::Refused(problem),
                Err(_) => RemoteError::Foreign { url: self.url.clone(), status: reply.status() },
            }),
            Err(error) if is_about_connecting(&*error) || error.is::<Elapsed>() => {
                Err(unreachable(&self.url, &*error))
            }
            Err(error) => {
                Err(RemoteError::CutShort { url: self.url.clone(), reason: root_cause(&*error) })
            }
        }
    }

    async fn exchange(
        &self,
        request: Request<Full<Bytes>>,
    ) -> Result<Response<Bytes>, Box<dyn Error + Send + Sync>> {
        let (head, body) = timeout(MAX_REQUEST_TIME + CONNECT_WAIT, self.http.request(request))
            .await??
            .into_parts();
        Ok(Response::from_parts(
            head,
            Limited::new(TimeoutBody::new(MAX_STALL, body), MAX_REPLY_BYTES)
                .collect()
                .await?
                .to_bytes(),
        ))
    }

    pub(crate) fn garbled(&self) -> RemoteError {
        RemoteError::Garbled(self.url.clone())
    }
}

/// Reading the system's certificates takes longer than most questions, so plain HTTP skips it.
fn tls_config(with_roots: bool) -> io::Result<ClientConfig> {
    let config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().map_err(io::Error::other)?;
    let config = match with_roots {
        true => config.with_native_roots()?,
        false => config.with_root_certificates(RootCertStore::empty()),
    };
    Ok(config.with_no_client_auth())
}

fn is_about_connecting(error: &(dyn Error + 'static)) -> bool {
    error.downcast_ref().is_some_and(hyper_util::client::legacy::Error::is_connect)
}

fn unreachable(url: &str, error: &(dyn Error + 'static)) -> RemoteError {
    let (url, reason) = (url.to_owned(), root_cause(error));
    // `source` passes over the error that an I/O error wraps.
    let mut causes = std::iter::successors(Some(error), |&error| match error.downcast_ref() {
        Some(wrapper) => io::Error::get_ref(wrapper).map(|inner| inner as _),
        None => error.source(),
    });
    match causes.any(|cause| cause.is::<rustls::Error>()) {
        true => RemoteError::Insecure { url, reason },
        false => RemoteError::Unreachable { url, reason },
    }
}

fn proxy_advice(status: StatusCode) -> &'static str {
    match status {
        StatusCode::GATEWAY_TIMEOUT => "a proxy in front of it gave up waiting; let it wait 120 s",
        StatusCode::PAYLOAD_TOO_LARGE => "let the proxy in front of it take bodies of 32 MiB",
        _ if status.is_server_error() => "a proxy in front of it cannot reach `inquest serve`",
        _ => "check the URL, and any proxy in front of it",
    }
}

fn root_cause(error: &(dyn Error + 'static)) -> String {
    std::iter::successors(Some(error), |&error| error.source()).tail(1).join("")
}

#[cfg(test)]
mod tests {
    use inquest_roster::{Member, Roster, SecretKey, Standing, Timing};

    use super::*;

    #[tokio::test]
    async fn a_frozen_gateway_is_given_up_soon_after_it_should_have_refused() {
        let (name, address, standing) = ("r-0".into(), "host:1".into(), Standing::Active);
        let nodes =
            [Member { name, key: SecretKey::generate().public(), address, standing }].into();
        let (program, timing) = (inquest_rules::STANDARD.to_owned(), Timing::default());
        let roster = Roster { version: 0, nodes, operators: Vec::new(), program, timing };
        let cluster =
            Cluster::new(Rosters::found(&SecretKey::generate(), roster).unwrap()).unwrap();
        let frozen = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let remote =
            Remote::new(&format!("http://{}", frozen.local_addr().unwrap()), None, cluster)
                .unwrap();
        let asking = tokio::spawn(async move { remote.refresh_roster().await });
        let connection = frozen.accept().await.unwrap();
        connection.0.readable().await.unwrap();
        tokio::time::pause();
        let outcome = timeout(MAX_REQUEST_TIME + 2 * CONNECT_WAIT, asking).await;
        assert!(matches!(outcome, Ok(Ok(Err(RemoteError::Unreachable { .. })))));
    }
}
