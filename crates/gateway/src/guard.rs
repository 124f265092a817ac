//! Who may ask.
//!
//! With a token, whoever shows it. There are no cookies, so a browser never shows it unasked.
//! Without one, the gateway is on loopback, and answers its own user, who can read its key anyway.
//! Two dangers are left. A proxy asks on behalf of anybody. And a web page in the operator's own browser
//! can send requests here, and can read the replies by pointing its own name here.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, Version, header};
use axum::middleware::Next;
use axum::response::Response;
use inquest_roster::Hash;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;

use crate::proxies::{Servers, serves_a_stranger};
use crate::{Cause, Problem, sockets};

const MIN_TOKEN_CHARS: usize = 16;
/// The names of the headers that proxies add begin with one of these.
const PROXY_HEADERS: [&str; 5] = ["forwarded", "via", "x-forwarded-", "x-real-ip", "x-envoy-"];

/// A shared secret, sent as `Authorization: Bearer TOKEN`.
#[derive(Clone)]
pub struct Token(String);

#[derive(Debug, thiserror::Error)]
#[error(
    "a token is at least {MIN_TOKEN_CHARS} printable ASCII characters without spaces; \
     make one with `openssl rand -hex 32`"
)]
pub struct ShortToken;

impl Token {
    pub fn new(text: &str) -> Result<Self, ShortToken> {
        let text = text.trim();
        let fits = text.len() >= MIN_TOKEN_CHARS && text.bytes().all(|b| b.is_ascii_graphic());
        fits.then(|| Self(text.to_owned())).ok_or(ShortToken)
    }

    pub(crate) fn header(&self) -> String {
        format!("Bearer {}", self.0)
    }

    /// Compares hashes, so that the time taken does not even tell the token's length.
    fn is(&self, shown: &str) -> bool {
        let [ours, theirs] = [&self.0, shown].map(|text| Hash::of("token", text.as_bytes()));
        aws_lc_rs::constant_time::verify_slices_are_equal(&ours.0, &theirs.0).is_ok()
    }
}

#[derive(Clone)]
pub(crate) struct Guard {
    token: Option<Token>,
    servers: Arc<Mutex<Servers>>,
}

impl Guard {
    pub fn new(token: Option<Token>) -> Self {
        Self { token, servers: Arc::default() }
    }
}

/// The other end of a connection.
#[derive(Clone, Default)]
pub(crate) struct Client {
    pub address: Option<SocketAddr>,
    /// None unless it is on this machine.
    pub user: Option<u32>,
    inode: u32,
    /// Its process, if that is a server too.
    server: Arc<OnceCell<Option<u32>>>,
}

impl Client {
    pub fn of(stream: &TcpStream) -> Self {
        let socket = || sockets::of_connection(stream.peer_addr()?, stream.local_addr()?);
        let (user, inode) = socket().map_or((None, 0), |it| (Some(it.user), it.inode));
        Self { address: stream.peer_addr().ok(), user, inode, server: Arc::default() }
    }

    /// For each request, since a proxy keeps its connections.
    async fn relays(&self, servers: Arc<Mutex<Servers>>, own_user: u32) -> io::Result<bool> {
        let inode = self.inode;
        let find = async || spawn_blocking(move || servers.lock().holding(inode)).await?;
        let Some(server) = *self.server.get_or_try_init(find).await? else { return Ok(false) };
        spawn_blocking(move || serves_a_stranger(server, own_user)).await?
    }

    /// Root is no exception, since proxies run as root.
    fn admit_without_token(&self, own_user: u32) -> Result<(), Problem> {
        if self.user == Some(own_user) {
            return Ok(());
        }
        let error = "a gateway without a token answers only its own user";
        Err(Problem::new(Cause::Foreign, error, "ask as that user, or start it with a token"))
    }
}

pub(crate) async fn guard(
    State(Guard { token, servers }): State<Guard>,
    Extension(client): Extension<Client>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    // Load balancers hold no token, and readiness tells nothing about any log.
    if request.uri().path() != "/ready" {
        admit(token.as_ref(), request.headers())?;
        // Nor do metrics, and a scraper usually has a user of its own.
        if token.is_none() && request.uri().path() != "/metrics" {
            let own_user = rustix::process::geteuid().as_raw();
            client.admit_without_token(own_user)?;
            let refusal = |error| Problem::new(Cause::Foreign, error, "start it with a token");
            let is_proxied = looks_forwarded(&request)
                || client.relays(servers, own_user).await.map_err(|error| {
                    refusal(format!("a gateway without a token cannot tell who asks: {error}"))
                })?;
            if is_proxied {
                let error =
                    "a gateway without a token does not answer through a proxy, or in HTTP/1.0";
                return Err(refusal(error.into()));
            }
        }
    }
    Ok(next.run(request).await)
}

/// By default nginx adds no header, but speaks HTTP/1.0, as no browser or library does.
fn looks_forwarded(request: &Request) -> bool {
    let is_added = |name: &str| PROXY_HEADERS.iter().any(|start| name.starts_with(start));
    request.version() <= Version::HTTP_10
        || request.headers().keys().any(|it| is_added(it.as_str()))
}

fn admit(token: Option<&Token>, headers: &HeaderMap) -> Result<(), Problem> {
    let text = |name: &str| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    if let Some(token) = token {
        let shown = text(header::AUTHORIZATION.as_str()).and_then(|value| value.split_once(' '));
        let error = match shown.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")) {
            Some((_, shown)) if token.is(shown.trim()) => return Ok(()),
            Some(_) => "the token is wrong",
            None => "this gateway needs a token",
        };
        let fix = "set INQUEST_TOKEN, or send `Authorization: Bearer TOKEN`";
        return Err(Problem::new(Cause::Token, error, fix));
    }
    let host = text("host").unwrap_or_default();
    let is_own = |origin: &str| origin.strip_prefix("http://") == Some(host);
    let error = if !is_loopback(host) {
        "a gateway without a token answers only under a loopback name"
    } else if !matches!(text("sec-fetch-site"), None | Some("same-origin" | "none"))
        || !text("origin").is_none_or(is_own)
    {
        "a gateway without a token does not answer other sites' pages"
    } else {
        return Ok(());
    };
    Err(Problem::new(Cause::Foreign, error, "open it as localhost, or start it with a token"))
}

fn is_loopback(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost")
            || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECRET: &str = "0123456789abcdef";

    fn refusal(token: Option<&str>, headers: &[(&'static str, &str)]) -> Option<Cause> {
        let headers = headers.iter().map(|(n, v)| (n.parse().unwrap(), v.parse().unwrap()));
        let token = token.map(|text| Token::new(text).unwrap());
        admit(token.as_ref(), &headers.collect()).err().map(|problem| problem.cause)
    }

    #[test]
    fn without_a_token_only_loopback_names_and_the_own_page_pass() {
        for host in ["localhost:7878", "LOCALHOST", "127.0.0.1:1", "[::1]:7878"] {
            assert_eq!(refusal(None, &[("host", host)]), None, "{host}");
        }
        for host in ["", "a.example:7878", "localhost.a.example", "127.0.0.1.a.example"] {
            assert_eq!(refusal(None, &[("host", host)]), Some(Cause::Foreign), "{host}");
        }
        let from = |header| refusal(None, &[("host", "localhost:7878"), header]);
        assert_eq!(from(("origin", "http://localhost:7878")), None);
        assert_eq!(from(("sec-fetch-site", "same-origin")), None);
        assert_eq!(from(("origin", "http://localhost:3000")), Some(Cause::Foreign));
        assert_eq!(from(("origin", "null")), Some(Cause::Foreign));
        assert_eq!(from(("sec-fetch-site", "same-site")), Some(Cause::Foreign));
    }

    #[test]
    fn without_a_token_only_the_own_user_passes() {
        let passes = |user| Client { user, ..Client::default() }.admit_without_token(7).is_ok();
        assert_eq!([Some(7), Some(0), Some(8), None].map(passes), [true, false, false, false]);
    }

    #[test]
    fn with_a_token_nothing_else_passes() {
        let showing = |value| refusal(Some(SECRET), &[("authorization", value)]);
        assert_eq!(showing("Bearer 0123456789abcdef"), None);
        for wrong in ["Bearer ", "Bearer 0123456789abcde", "Basic 0123456789abcdef", SECRET] {
            assert_eq!(showing(wrong), Some(Cause::Token), "{wrong}");
        }
        assert_eq!(refusal(Some(SECRET), &[("host", "localhost")]), Some(Cause::Token));
        assert!(Token::new("short").is_err());
    }
}
