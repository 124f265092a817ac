//! The log of who asked what: one line for each request, when it ends.

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use axum::Extension;
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use inquest_check::answer::event_id;
use inquest_check::{Cluster, Question, Subject};

use crate::guard::Client;

/// Probes, and the small steps that go with a question, would bury the questions.
const ROUTINE: [&str; 9] = [
    "/ready",
    "/metrics",
    "/api/status",
    "/api/tables",
    "/api/horizon",
    "/api/present",
    "/api/progress",
    "/api/leads",
    "/api/parts",
];
/// How much of any text that a client chooses is logged.
const MAX_CHARS: usize = 1_000;

/// Where a handler puts a question that came in the request's body.
#[derive(Clone, Default)]
pub(crate) struct Asked(Arc<OnceLock<String>>);

/// Logged when it is dropped, so also if the client hangs up.
struct Line {
    client: Client,
    /// What a proxy, or anybody else, says of the client's address.
    forwarded_for: Option<String>,
    request: String,
    is_routine: bool,
    asked: Asked,
    began: Instant,
    status: Option<u16>,
}

pub(crate) async fn log(
    Extension(client): Extension<Client>,
    mut request: Request,
    next: Next,
) -> Response {
    let forwarded_for = request.headers().get("x-forwarded-for");
    let mut line = Line {
        client,
        forwarded_for: forwarded_for.map(|it| brief(&String::from_utf8_lossy(it.as_bytes()))),
        request: brief(&format!("{} {}", request.method(), request.uri())),
        is_routine: ROUTINE.contains(&request.uri().path()),
        asked: Asked::default(),
        began: Instant::now(),
        status: None,
    };
    request.extensions_mut().insert(line.asked.clone());
    let response = next.run(request).await;
    line.status = Some(response.status().as_u16());
    response
}

impl Asked {
    pub fn set(&self, Question { subject, scope }: &Question, cluster: &Cluster) {
        let (roster, (node, pattern)) = (cluster.roster(), subject.about());
        let node = match *subject {
            Subject::Event { node, position } => Some(event_id(roster, node, position)),
            _ => node.map(|node| roster.name(node)),
        };
        let tuple = pattern.map(|it| cluster.latest_program().show_pattern(it, roster));
        let about: String = node.into_iter().chain(tuple).map(|word| format!(" {word}")).collect();
        let text = format!("{}{about} --from {} --to {}", subject.verb(), scope.from, scope.to);
        self.0.get_or_init(|| brief(&text));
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
            client = self.client.address.map(tracing::field::display),
            user = self.client.user,
            forwarded_for = self.forwarded_for.as_deref(),
            request = self.request.as_str(),
            question = self.asked.0.get().map(String::as_str),
            status = self.status,
            ms = self.began.elapsed().as_millis(),
            "{}",
            if self.status.is_some() { "served" } else { "abandoned" },
        );
    }
}

fn brief(text: &str) -> String {
    text.chars().take(MAX_CHARS).collect()
}
