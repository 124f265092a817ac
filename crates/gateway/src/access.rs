//! The log of who asked what: one line for each request, when it ends.

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use axum::Extension;
use axum::body::Body;
use axum::extract::Request;
use axum::http::header::CONTENT_LENGTH;
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use http_body_util::BodyExt;
use inquest_check::answer::event_id;
use inquest_check::{Cluster, Question, Subject};
use inquest_net::Outcome;

use crate::guard::Client;

/// Probes, and the small steps that go with a question, would bury the questions.
const ROUTINE: [&str; 10] = [
    "/ready",
    "/metrics",
    "/api/status",
    "/api/tables",
    "/api/horizon",
    "/api/present",
    "/api/progress",
    "/api/leads",
    "/api/parts",
    "/api/relay",
];
/// How much of any text that a client chooses is logged.
const MAX_CHARS: usize = 1_000;

/// Where a handler puts a question that came in the request's body.
#[derive(Clone, Default)]
pub(crate) struct Asked(Arc<OnceLock<String>>);

/// Who sent a request.
#[derive(Clone)]
pub(crate) struct Caller {
    client: Client,
    /// What a proxy, or anybody else, says of the client's address.
    forwarded_for: Option<String>,
}

/// What a client has done through the relay. The question and its outcome are the client's word.
pub(crate) struct Relayed<'a> {
    pub question: Option<&'a str>,
    pub outcome: Option<Outcome>,
    pub began: Instant,
    /// The names of the logs that it has read since its last line, and the size of all replies.
    pub logs: &'a dyn Fn() -> String,
    pub bytes: u64,
}

/// Logged when it is dropped, so also if the client hangs up.
struct Line {
    caller: Caller,
    request: String,
    is_routine: bool,
    asked: Asked,
    began: Instant,
    status: Option<u16>,
    /// Of the reply.
    unsent_bytes: usize,
}

pub(crate) async fn log(
    Extension(client): Extension<Client>,
    mut request: Request,
    next: Next,
) -> Response {
    let forwarded_for = request.headers().get("x-forwarded-for");
    let forwarded_for = forwarded_for.map(|it| brief(&String::from_utf8_lossy(it.as_bytes())));
    let mut line = Line {
        caller: Caller { client, forwarded_for },
        request: brief(&format!("{} {}", request.method(), request.uri())),
        is_routine: ROUTINE.contains(&request.uri().path()),
        asked: Asked::default(),
        began: Instant::now(),
        status: None,
        unsent_bytes: 0,
    };
    request.extensions_mut().insert(line.asked.clone());
    request.extensions_mut().insert(line.caller.clone());
    let response = next.run(request).await;
    line.status = Some(response.status().as_u16());
    let length =
        response.headers().get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
    line.unsent_bytes = length.unwrap_or(0);
    response.map(|body| {
        Body::new(
            body.inspect_frame(move |frame| line.sent(frame.data_ref().map_or(0, Bytes::len))),
        )
    })
}

impl Line {
    fn sent(&mut self, bytes: usize) {
        self.unsent_bytes = self.unsent_bytes.saturating_sub(bytes);
    }
}

impl Asked {
    pub fn set(&self, question: &Question, cluster: &Cluster) {
        self.0.get_or_init(|| describe(question, cluster));
    }
}

pub(crate) fn describe(Question { subject, scope }: &Question, cluster: &Cluster) -> String {
    let (roster, (node, pattern)) = (cluster.roster(), subject.about());
    let node = match *subject {
        Subject::Event { node, position } => {
            Some(event_id(cluster.rosters(), roster.version, node, position))
        }
        _ => node.map(|node| roster.name(node)),
    };
    let tuple = pattern.map(|it| cluster.latest_program().show_pattern(it, roster));
    let about: String = node.into_iter().chain(tuple).map(|word| format!(" {word}")).collect();
    brief(&format!("{}{about} --from {} --to {}", subject.verb(), scope.from, scope.to))
}

impl Caller {
    pub fn log_relayed(&self, relayed: &Relayed) {
        tracing::info!(
            client = self.client.address.map(tracing::field::display),
            user = self.client.user,
            forwarded_for = self.forwarded_for.as_deref(),
            request = "GET /api/relay",
            question = relayed.question,
            logs = (relayed.logs)(),
            bytes = relayed.bytes,
            ms = relayed.began.elapsed().as_millis(),
            "{}",
            match relayed.outcome {
                Some(Outcome::Answered { .. }) => "served",
                Some(Outcome::Refused) => "refused",
                Some(Outcome::Abandoned) => "abandoned",
                None => "relayed",
            },
        );
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        let is_turned_away = matches!(self.status, Some(401 | 403));
        if self.is_routine && !is_turned_away {
            return;
        }
        // Texts are logged in quotes and with escapes, so no client can make up a line.
        tracing::info!(
            client = self.caller.client.address.map(tracing::field::display),
            user = self.caller.client.user,
            forwarded_for = self.caller.forwarded_for.as_deref(),
            request = self.request.as_str(),
            question = self.asked.0.get().map(String::as_str),
            status = self.status,
            ms = self.began.elapsed().as_millis(),
            "{}",
            if self.status.is_some() && self.unsent_bytes == 0 { "served" } else { "abandoned" },
        );
    }
}

fn brief(text: &str) -> String {
    text.chars().take(MAX_CHARS).collect()
}

#[cfg(test)]
mod tests {
    use std::io::{pipe, read_to_string};
    use std::sync::Mutex;

    use axum::Router;
    use axum::middleware::{from_fn, map_response_with_state};
    use hyper::service::Service;
    use hyper_util::service::TowerToHyperService;

    use super::*;
    use crate::replies::{Replies, charge};

    #[tokio::test]
    async fn a_reply_is_served_only_once_all_of_it_has_gone_out() {
        for (pieces, word) in [(1, "abandoned"), (16, "served")] {
            let (written, writer) = pipe().unwrap();
            let lines = tracing_subscriber::fmt().with_writer(Mutex::new(writer)).finish();
            let logging = tracing::subscriber::set_default(lines);
            let routes = Router::new()
                .fallback(async || vec![0_u8; 1 << 20])
                .layer(map_response_with_state(Replies::default(), charge))
                .layer(from_fn(log))
                .layer(Extension(Client::default()));
            let reply = TowerToHyperService::new(routes).call(Request::new(Body::empty())).await;
            let mut body = reply.unwrap().into_body();
            for _ in 0..pieces {
                body.frame().await.unwrap().unwrap();
            }
            drop((body, logging));
            assert!(read_to_string(written).unwrap().contains(word));
        }
    }
}
