//! The routes under `/api`. docs/gateway.md describes them.

use std::sync::Arc;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Path, RawQuery, State};
use axum::response::Response;
use axum::routing::{get, post};
use bytes::Bytes;
use inquest_check::{Question, save_evidence};
use inquest_query::{Fleet, Query, Verb};
use inquest_roster::decode;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::format::{self, Format, JSON};
use crate::gateway::Gateway;
use crate::{Cause, Problem};

const MAX_QUESTION_BYTES: usize = 64 << 10;

type Shared = State<Arc<Gateway>>;

pub(crate) fn routes(gateway: Arc<Gateway>) -> Router {
    Router::new()
        .route("/api/status", get(status))
        .route("/api/faults", get(faults))
        .route("/api/faults/{node}/{kind}", get(evidence))
        .route("/api/roster", get(roster))
        .route("/api/proof", post(proof))
        .route("/api/present", post(present))
        .route("/api/{verb}", get(ask))
        .method_not_allowed_fallback(unknown)
        .layer(DefaultBodyLimit::max(MAX_QUESTION_BYTES))
        .with_state(gateway)
}

pub(crate) async fn unknown() -> Problem {
    let fix = "GET /api/ and one of why, why-not, effects, history, get, find, status, faults or \
               roster, or POST /api/proof";
    Problem::new(Cause::NotFound, "the gateway has no such route", fix)
}

async fn ask(
    State(gateway): Shared,
    Path(verb): Path<String>,
    RawQuery(parameters): RawQuery,
) -> Result<Response, Problem> {
    let Ok(verb) = named::<Verb>(verb) else { return Err(unknown().await) };
    let (query, format) = read_parameters(&parameters.unwrap_or_default())?;
    let now = Timestamp::now().to_zoned(TimeZone::UTC);
    let mut question = query.question(verb, &gateway.asker.cluster(), &now)?;
    if Query::ends_now(&question, &now) {
        let present = gateway.present(question.subject.about().0).await?;
        question = query.question_at(verb, &gateway.asker.cluster(), &now, present)?;
    }
    gateway.answer(question, move |gateway, inquiry| format.write(gateway, inquiry)).await
}

async fn proof(State(gateway): Shared, body: Bytes) -> Result<Vec<u8>, Problem> {
    let (question, known_seal): (Question, _) = decode(&body).map_err(|_| {
        let fix = "use the same version of inquest as the gateway";
        Problem::new(Cause::Usage, "the body is not an encoded question", fix)
    })?;
    gateway.answer(question, move |_, inquiry| format::proven(inquiry, known_seal)).await
}

async fn present(State(gateway): Shared, body: Bytes) -> Result<Vec<u8>, Problem> {
    let node = decode(&body).map_err(|_| {
        let fix = "use the same version of inquest as the gateway";
        Problem::new(Cause::Usage, "the body is not an encoded node", fix)
    })?;
    Ok(inquest_roster::encode(&gateway.present(node).await?))
}

async fn status(State(gateway): Shared) -> Result<Response, Problem> {
    Ok(format::json(&fleet(&gateway).await?))
}

async fn faults(State(gateway): Shared) -> Result<Response, Problem> {
    Ok(format::json(&json!({ "faults": fleet(&gateway).await?.faults })))
}

async fn evidence(
    State(gateway): Shared,
    Path((node, kind)): Path<(String, String)>,
) -> Result<Response, Problem> {
    let (fleet, name) = (fleet(&gateway).await?, format!("{node}.{kind}.json"));
    let kind = named(kind).ok();
    let mut proven = fleet.faults.iter().zip(&fleet.evidence);
    let found = proven.find(|(fault, _)| fault.node == node && Some(fault.kind) == kind);
    let text = found.and_then(|(_, proof)| save_evidence(proof, &gateway.asker.cluster()).ok());
    let fix = "take a node and a kind from /api/faults";
    let text = text.ok_or_else(|| Problem::new(Cause::NotFound, "no such fault is proven", fix))?;
    Ok(format::download(JSON, &name, text))
}

async fn roster(State(gateway): Shared) -> Response {
    format::download(JSON, "roster.json", gateway.asker.cluster().rosters().to_json())
}

async fn fleet(gateway: &Gateway) -> Result<Fleet, Problem> {
    Ok(gateway.in_turn(gateway.asker.status()).await??)
}

/// An empty parameter counts as not given, as a form sends it.
fn read_parameters(text: &str) -> Result<(Query, Format), Problem> {
    let bad = |error: &dyn ToString| {
        let fix = "the parameters are the command's arguments and options, and `format`";
        Problem::new(Cause::Usage, error.to_string(), fix)
    };
    let mut pairs: Vec<(String, String)> = serde_urlencoded::from_str(text).map_err(|e| bad(&e))?;
    pairs.retain(|(_, value)| !value.is_empty());
    let format = pairs.extract_if(.., |(name, _)| name == "format").last();
    let format = format.map(|(_, name)| named(name)).transpose().map_err(|e| bad(&e))?;
    let rest = serde_urlencoded::to_string(pairs).map_err(|e| bad(&e))?;
    Ok((serde_urlencoded::from_str(&rest).map_err(|e| bad(&e))?, format.unwrap_or_default()))
}

fn named<T: DeserializeOwned>(name: String) -> serde_json::Result<T> {
    serde_json::from_value(name.into())
}
