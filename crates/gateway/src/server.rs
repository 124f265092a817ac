//! The socket, and the order in which a request meets the rest.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONNECTION;
use axum::middleware::{from_fn, from_fn_with_state, map_response, map_response_with_state};
use axum::response::{IntoResponse, Response};
use axum::serve::Listener;
use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use inquest_net::{Dir, DirError, keep_little_unsent};
use inquest_node::monitor;
use inquest_query::{AskError, Asker};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_io_timeout::TimeoutStream;
use tower_http::timeout::RequestBodyTimeout;

use crate::gateway::Gateway;
use crate::replies::{self, Replies};
use crate::{Cause, Limits, Problem, Token, access, api, guard, page};

/// Further clients are told that the gateway is busy.
const MAX_CONNECTIONS: usize = 8192;
/// How many are told so at a time, and how long each may take to ask. The rest wait in the
/// kernel's backlog.
const MAX_REFUSING: usize = 1024;
const MAX_REFUSAL_TIME: Duration = Duration::from_secs(2);
/// For a request's address and headers, which any connection may hold without a token.
const MAX_HEAD_BYTES: usize = 128 << 10;
/// How long a connection may be idle, or take over its request's headers.
pub(crate) const MAX_IDLE: Duration = Duration::from_secs(60);
/// How long a client may pause in the middle of its request's body, or stop reading its reply.
pub(crate) const MAX_STALL: Duration = Duration::from_secs(10);

/// How many requests were refused as busy.
pub(crate) type TurnedAway = Arc<AtomicU64>;

/// A gateway that has its socket, and answers once it is run.
pub struct Server {
    listener: TcpListener,
    gateway: Arc<Gateway>,
    token: Option<Token>,
}

#[derive(Debug, thiserror::Error)]
pub enum ListenError {
    #[error(transparent)]
    Dir(#[from] DirError),
    #[error(transparent)]
    Ask(#[from] AskError),
    #[error(
        "the roster does not list this operator.key; add it with `inquest roster allow`, or copy a newer roster.json"
    )]
    Unlisted,
    #[error(
        "{0} is not a loopback address, so it needs a token; give --token-file or INQUEST_TOKEN"
    )]
    NeedsToken(String),
    #[error("cannot listen on {0}: {1}; give --listen a free address, such as 127.0.0.1:0")]
    Socket(String, io::Error),
}

impl Server {
    pub async fn bind(
        dir: &Dir,
        address: &str,
        token: Option<Token>,
        limits: Limits,
    ) -> Result<Self, ListenError> {
        let failed = |error| ListenError::Socket(address.to_owned(), error);
        let choices: Vec<_> = tokio::net::lookup_host(address).await.map_err(failed)?.collect();
        let is_local = choices.iter().all(|choice| choice.ip().is_loopback());
        if token.is_none() && !is_local {
            return Err(ListenError::NeedsToken(address.to_owned()));
        }
        let (asker, key) = (Asker::open(dir)?, dir.operator_key()?.public());
        let asker = asker.fitted_to(inquest_node::memory_bytes().unwrap_or(0));
        let cluster = asker.cluster();
        let operator = cluster.roster().operators.iter().find(|operator| operator.key == key);
        let operator = operator.ok_or(ListenError::Unlisted)?;
        if operator.may_write && token.is_some() {
            tracing::warn!(
                "this operator.key may give inputs, which a gateway never does; give it a key of its \
                 own, with `inquest keygen` and `inquest roster allow`"
            );
        }
        if !is_local {
            tracing::warn!(
                "the token and all answers cross the network in plain HTTP; put a TLS proxy in front, \
                 as deploy/nginx.conf does"
            );
        }
        let operator = operator.name.clone();
        let none = Err(io::ErrorKind::AddrNotAvailable.into());
        let listener = choices.into_iter().fold(none, |bound, it| bound.or_else(|_| listen(it)));
        let listener = listener.map_err(failed)?;
        Ok(Self { listener, gateway: Arc::new(Gateway::new(asker, operator, limits)), token })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Never returns. `dropped_lines` says how many lines its log has lost.
    pub async fn run(self, dropped_lines: impl Fn() -> usize + Send + Sync + 'static) {
        self.gateway.dropped_lines.get_or_init(|| Box::new(dropped_lines));
        tokio::spawn(self.gateway.clone().keep_fresh());
        tokio::spawn(self.gateway.asker.clone().survey());
        let routes = self.routes();
        accept(self.listener, routes, MAX_CONNECTIONS, self.gateway.turned_away.clone()).await;
    }

    fn routes(&self) -> Router {
        api::routes(self.gateway.clone())
            .layer(map_response_with_state(Replies::default(), replies::charge))
            .layer(map_response_with_state(self.gateway.turned_away.clone(), count_busy))
            .merge(monitor::routes(self.gateway.clone()))
            .route_layer(from_fn_with_state(guard::Guard::new(self.token.clone()), guard::guard))
            .merge(page::routes())
            .fallback(api::unknown)
            .layer(from_fn(access::log))
            .layer(map_response(page::harden))
    }
}

/// The usual backlog is 128, and a client past it would wait a second to connect again.
fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(MAX_CONNECTIONS as u32)
}

async fn accept(mut listener: TcpListener, routes: Router, places: usize, turned_away: TurnedAway) {
    let refusal = Router::new()
        .fallback(refuse)
        .layer(map_response_with_state(turned_away, count_busy))
        .layer(map_response(page::harden));
    let room = Arc::new(Semaphore::new(places + MAX_REFUSING));
    let places = Arc::new(Semaphore::new(places));
    while let Ok(open) = room.clone().acquire_owned().await {
        let (stream, _) = Listener::accept(&mut listener).await;
        let _ = stream.set_nodelay(true);
        keep_little_unsent(&stream);
        let (place, routes, refusal) =
            (places.clone().try_acquire_owned(), routes.clone(), refusal.clone());
        tokio::spawn(async move {
            match place {
                Ok(_held) => {
                    let client = Extension(guard::Client::of(&stream));
                    converse(stream, Router::new().fallback_service(routes).layer(client)).await;
                }
                Err(_) => drop(timeout(MAX_REFUSAL_TIME, converse(stream, refusal)).await),
            }
            drop(open);
        });
    }
}

async fn count_busy(State(turned_away): State<TurnedAway>, response: Response) -> Response {
    turned_away.fetch_add((response.status() == StatusCode::SERVICE_UNAVAILABLE).into(), Relaxed);
    response
}

async fn refuse() -> impl IntoResponse {
    let error = "the gateway is busy, and has all the connections that it takes";
    let fix = "close idle connections, or run another gateway";
    ([(CONNECTION, "close")], Problem::new(Cause::Busy, error, fix))
}

/// Serves one connection, until its client hangs up or stalls. Then hyper drops the handler, and with
/// it the walk.
async fn converse(stream: impl AsyncRead + AsyncWrite + Send + 'static, routes: Router) {
    let mut stream = TimeoutStream::new(stream);
    stream.set_write_timeout(Some(MAX_STALL));
    let service = TowerToHyperService::new(RequestBodyTimeout::new(routes, MAX_STALL));
    let _ = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(MAX_IDLE)
        .max_buf_size(MAX_HEAD_BYTES)
        .max_header_size(MAX_HEAD_BYTES)
        .serve_connection(TokioIo::new(Box::pin(stream)), service)
        .with_upgrades()
        .await;
}

#[cfg(test)]
mod tests {
    use axum::routing::post;
    use bytes::Bytes;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
    use tokio::net::TcpStream;
    use tokio::task::JoinHandle;
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::transfer::Room;

    const REPLY_BYTES: usize = 64 << 10;
    const WHOLE: &str = "POST / HTTP/1.1\r\nConnection: close\r\nContent-Length: 4\r\n\r\nbody";

    /// The client's end, and how long the connection lasts. The reply takes `thought`.
    async fn send(request: &str, thought: Duration) -> (DuplexStream, JoinHandle<Duration>) {
        let reply = async move |_: Bytes| {
            sleep(thought).await;
            vec![b'.'; REPLY_BYTES]
        };
        let ((mut client, server), started) = (duplex(4 << 10), Instant::now());
        client.write_all(request.as_bytes()).await.unwrap();
        let served = converse(server, Router::new().route("/", post(reply)));
        (client, tokio::spawn(async move { (served.await, started.elapsed()).1 }))
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_stalls_anywhere_is_cut_off() {
        let (in_head, in_body, in_reply) = (&WHOLE[..20], &WHOLE[..WHOLE.len() - 1], WHOLE);
        for (sent, limit) in
            [("", MAX_IDLE), (in_head, MAX_IDLE), (in_body, MAX_STALL), (in_reply, MAX_STALL)]
        {
            let (_client, lasted) = send(sent, Duration::ZERO).await;
            assert_eq!(lasted.await.unwrap().as_secs(), limit.as_secs(), "{sent:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_answer_reaches_a_slow_reader() {
        let (mut client, _) = send(WHOLE, 2 * MAX_IDLE).await;
        let mut reply = Vec::new();
        while (&mut client).take(4 << 10).read_to_end(&mut reply).await.unwrap() > 0 {
            sleep(MAX_STALL / 2).await;
        }
        assert!(reply.starts_with(b"HTTP/1.1 200") && reply.ends_with(&[b'.'; REPLY_BYTES]));
    }

    #[tokio::test]
    async fn a_client_past_the_last_place_is_told_so_while_the_others_are_served() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let mut first = TcpStream::connect(address).await.unwrap();
        let mut second = TcpStream::connect(address).await.unwrap();
        second.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        let turned_away = TurnedAway::default();
        tokio::spawn(accept(
            listener,
            Router::new().route("/", post(async |_: Bytes| ())),
            1,
            turned_away.clone(),
        ));

        let (mut refused, mut served) = (String::new(), String::new());
        second.read_to_string(&mut refused).await.unwrap();
        assert!(
            refused.starts_with("HTTP/1.1 503") && refused.contains("connections"),
            "{refused}"
        );
        first.write_all(WHOLE.as_bytes()).await.unwrap();
        first.read_to_string(&mut served).await.unwrap();
        assert!(served.starts_with("HTTP/1.1 200"), "{served}");
        assert_eq!(turned_away.load(Relaxed), 1);
    }

    #[tokio::test]
    async fn a_burst_of_clients_connects_before_any_is_accepted() {
        let listener = listen("127.0.0.1:0".parse().unwrap()).unwrap();
        let connect = |_| TcpStream::connect(listener.local_addr().unwrap());
        let all = futures_util::future::try_join_all((0..500).map(connect));
        timeout(MAX_IDLE, all).await.expect("some are past the backlog").unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn headers_are_taken_up_to_their_limit() {
        let sizes = [(127 << 10, "HTTP/1.1 404"), (128 << 10, "HTTP/1.1 431")];
        for (pipe, (bytes, status)) in itertools::iproduct!([4 << 10, 1 << 20], sizes) {
            let (mut client, server) = duplex(pipe);
            tokio::spawn(converse(server, Router::new()));
            let head = format!("GET / HTTP/1.1\r\nX: {}\r\n\r\n", "x".repeat(bytes));
            let (_, mut reply) = (client.write_all(head.as_bytes()).await, String::new());
            client.read_to_string(&mut reply).await.unwrap();
            assert!(reply.starts_with(status), "{reply}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_reads_only_after_too_long_an_upload_learns_why() {
        let upload = async |body| Room::for_uploads().read(body, "").await.map(drop);
        let ((mut client, server), body) = (duplex(64 << 10), vec![b' '; 40 << 20]);
        tokio::spawn(converse(server, Router::new().route("/", post(upload))));
        let head = format!("POST / HTTP/1.1\r\nContent-Length: {}\r\n\r\n", body.len());
        client.write_all(&[head.as_bytes(), &body].concat()).await.unwrap();
        let mut reply = String::new();
        client.read_to_string(&mut reply).await.unwrap();
        assert!(reply.starts_with("HTTP/1.1 400") && reply.contains("over 32 MiB"), "{reply}");
    }
}
