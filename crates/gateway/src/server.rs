//! The socket, and the order in which a request meets the rest.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::middleware::{from_fn_with_state, map_response, map_response_with_state};
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use inquest_net::{Dir, DirError};
use inquest_node::monitor;
use inquest_query::{AskError, Asker};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio_io_timeout::TimeoutStream;
use tower_http::timeout::RequestBodyTimeout;

use crate::gateway::Gateway;
use crate::transfer::{Room, charge_reply};
use crate::{Limits, Token, api, guard, page};

/// Further clients wait in the kernel's backlog.
const MAX_CONNECTIONS: usize = 8192;
/// How long a connection may be idle, or take over its request's headers.
pub(crate) const MAX_IDLE: Duration = Duration::from_secs(60);
/// How long a client may pause in the middle of its request's body, or stop reading its reply.
const MAX_STALL: Duration = Duration::from_secs(10);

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
        if token.is_none() && !choices.iter().all(|choice| choice.ip().is_loopback()) {
            return Err(ListenError::NeedsToken(address.to_owned()));
        }
        let (asker, key) = (Asker::open(dir)?, dir.operator_key()?.public());
        let cluster = asker.cluster();
        let operator = cluster.roster().operators.iter().find(|operator| operator.key == key);
        let operator = operator.ok_or(ListenError::Unlisted)?.name.clone();
        let listener = TcpListener::bind(&choices[..]).await.map_err(failed)?;
        Ok(Self { listener, gateway: Arc::new(Gateway::new(asker, operator, limits)), token })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Never returns.
    pub async fn run(mut self) {
        tokio::spawn(self.gateway.clone().keep_seal_fresh());
        tokio::spawn(self.gateway.asker.clone().survey());
        let (routes, room) = (self.routes(), Arc::new(Semaphore::new(MAX_CONNECTIONS)));
        while let Ok(place) = room.clone().acquire_owned().await {
            let (stream, _) = Listener::accept(&mut self.listener).await;
            let _ = stream.set_nodelay(true);
            let routes = routes.clone();
            tokio::spawn(async move {
                converse(stream, routes).await;
                drop(place);
            });
        }
    }

    fn routes(&self) -> Router {
        api::routes(self.gateway.clone())
            .layer(map_response_with_state(Room::for_replies(), charge_reply))
            .merge(monitor::routes(self.gateway.clone()))
            .route_layer(from_fn_with_state(self.token.clone(), guard::guard))
            .merge(page::routes())
            .fallback(api::unknown)
            .layer(map_response(page::harden))
    }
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
        .serve_connection(TokioIo::new(Box::pin(stream)), service)
        .await;
}

#[cfg(test)]
mod tests {
    use axum::routing::post;
    use bytes::Bytes;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
    use tokio::task::JoinHandle;
    use tokio::time::{Instant, sleep};

    use super::*;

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
}
