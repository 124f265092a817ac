//! The routes under `/api`. docs/gateway.md describes them.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, RawQuery, State};
use axum::http::HeaderMap;
use axum::middleware::from_fn;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Router};
use inquest_check::notes::NotesRequest;
use inquest_check::{Question, save_evidence};
use inquest_query::{Fleet, Query, Source, Typed, Verb, ask_changes};
use inquest_roster::decode;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::access::Asked;
use crate::format::{self, Draft, Format, JSON};
use crate::gateway::Gateway;
use crate::outbox::{Collected, PARTS, RELEASE, TICKET};
use crate::source::Queued;
use crate::status::SharedStatus;
use crate::transfer::Room;
use crate::{Cause, Problem, deadline};

type Shared = State<Arc<Gateway>>;
type Status = Extension<Arc<SharedStatus>>;

pub(crate) fn routes(gateway: Arc<Gateway>) -> Router {
    Router::new()
        .route("/api/status", get(status))
        .route("/api/faults", get(faults))
        .route("/api/faults/{node}/{kind}", get(evidence))
        .route("/api/roster", get(roster))
        .route("/api/changes", get(changes))
        .route("/api/tables", get(tables))
        .route("/api/horizon", get(horizon))
        .route("/api/relay", get(crate::relay::upgrade))
        .route("/api/proof", post(proof))
        .route("/api/parts", post(parts))
        .route("/api/notes", post(notes))
        .route("/api/progress", post(progress))
        .route("/api/present", post(present))
        .route("/api/leads", post(leads))
        .route("/api/{verb}", get(ask))
        .route_layer(from_fn(deadline::enforce))
        // An upload has its own time limit.
        .route("/api/export", post(export))
        .method_not_allowed_fallback(unknown)
        .layer(Extension(Arc::<SharedStatus>::default()))
        .layer(Extension(Room::for_uploads()))
        .with_state(gateway)
}

pub(crate) async fn unknown() -> Problem {
    let fix = "GET /api/ and one of why, why-not, why-late, effects, history, changes, get, find, \
               status, faults, tables, horizon or roster";
    Problem::new(Cause::NotFound, "the gateway has no such route", fix)
}

async fn ask(
    State(gateway): Shared,
    verb: Result<Path<String>, PathRejection>,
    RawQuery(parameters): RawQuery,
) -> Result<Response, Problem> {
    let Ok(Ok(verb)) = verb.map(|Path(verb)| named::<Verb>(verb)) else {
        return Err(unknown().await);
    };
    let (query, format) = read_parameters(&parameters.unwrap_or_default())?;
    let now = Timestamp::now().to_zoned(TimeZone::UTC);
    let typed = Typed::read(&Queued(&gateway), verb, query, &now).await??;
    let (question, review) = (typed.question.clone(), typed.clone());
    let written = gateway.answer(question, None, move |gateway, inquiry| {
        let draft = Draft::new(format, gateway, inquiry);
        let notes = review.review_at_once(&inquiry.answer, &gateway.asker.cluster())?;
        Ok::<_, Problem>(match notes {
            Some(notes) => Ok(draft.finish(&notes, review.names_clock)),
            None => Err(Box::new(draft)),
        })
    });
    match written.await?? {
        Ok(response) => Ok(response),
        Err(draft) => {
            let notes = typed.review(&Queued(&gateway), draft.answer()).await?;
            Ok(draft.finish(&notes, typed.names_clock))
        }
    }
}

async fn changes(
    State(gateway): Shared,
    RawQuery(parameters): RawQuery,
) -> Result<Response, Problem> {
    let (query, format) = read_parameters(&parameters.unwrap_or_default())?;
    if !matches!(format, Format::Json | Format::Text) {
        return Err(Problem::new(
            Cause::Usage,
            "`changes` has no proof or graph",
            "use `json` or `text`",
        ));
    }
    let now = Timestamp::now().to_zoned(TimeZone::UTC);
    let changes = ask_changes(&Queued(&gateway), query, &now).await??;
    Ok(match format {
        Format::Text => changes.text(&TimeZone::UTC).into_response(),
        _ => format::json(&changes),
    })
}

async fn tables(State(gateway): Shared) -> Response {
    let cluster = gateway.asker.cluster();
    let tables = cluster.latest_program().tables().iter().map(|table| {
        let keys = table.columns.iter().filter(|column| column.is_key).count();
        json!({ "name": table.name, "kind": table.kind.keyword(), "key_columns": keys, "usage": table.usage() })
    });
    format::json(&json!({ "tables": tables.collect::<Vec<_>>() }))
}

/// Turns an answer that the client already has into another form, so that it is not asked again.
async fn export(
    State(gateway): Shared,
    Extension(room): Extension<Room>,
    RawQuery(parameters): RawQuery,
    body: Body,
) -> Result<Response, Problem> {
    let (_, format) = read_parameters(&parameters.unwrap_or_default())?;
    const FIX: &str = "save the answer, and run `inquest show FILE --format dot` or `prov`";
    let bad = |error: &dyn ToString| Problem::new(Cause::Usage, error.to_string(), FIX);
    let upload = room.read(body, FIX).await?;
    let convert = async {
        let written = tokio::task::spawn_blocking(move || {
            let upload = upload;
            let answer = serde_json::from_slice(&upload.bytes).map_err(|e| bad(&e))?;
            format::export(format, &answer).ok_or_else(|| bad(&"`format` is `dot` or `prov`"))
        });
        written.await.map_err(|e| bad(&e))?
    };
    gateway.in_turn(convert).await?
}

async fn horizon(State(gateway): Shared) -> Result<Response, Problem> {
    let horizon = gateway.asker.horizon().await?.to_string();
    let version = gateway.asker.cluster().roster().version;
    Ok(format::json(&json!({ "horizon": horizon, "roster_version": version })))
}

async fn proof(
    State(gateway): Shared,
    Extension(asked): Extension<Asked>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let ticket = headers.get(TICKET).and_then(|it| it.to_str().ok()?.parse().ok());
    let (question, seals): (Question, Vec<_>) = decoded(body, "question").await?;
    asked.set(&question, &gateway.asker.cluster());
    let knows_tasks = headers.get(RELEASE.0).is_some_and(|it| it == RELEASE.1);
    let client = Collected { knows_tasks, seals, ..<_>::default() };
    let open = ticket.and_then(|ticket| gateway.outboxes.open(ticket, client.clone()));
    let outlet = open.as_ref().map(|open| open.0.clone() as _);
    let reply = gateway.answer(question, outlet, move |gateway, inquiry| {
        let collected = open.map_or(client, |open| open.close());
        let proven = format::proven(inquiry, &collected, ticket.and(Some(&gateway.notes)));
        ([(PARTS, collected.parts)], proven).into_response()
    });
    reply.await
}

async fn parts(State(gateway): Shared, body: Body) -> Result<Vec<u8>, Problem> {
    let (ticket, is_first) = decoded(body, "ticket").await?;
    Ok(inquest_roster::encode(&gateway.outboxes.next_part(ticket, is_first).await))
}

async fn notes(
    State(gateway): Shared,
    Extension(uploads): Extension<Room>,
    body: Body,
) -> Result<Vec<u8>, Problem> {
    let fix = "use the same version of inquest as the gateway";
    let request: NotesRequest = decode(&uploads.read(body, fix).await?.bytes).map_err(|_| {
        Problem::new(Cause::Usage, "the body is not an encoded request for notes", fix)
    })?;
    let cluster = gateway.asker.cluster();
    let serve = move || inquest_roster::encode(&gateway.notes.serve(&cluster, &request));
    Ok(inquest_query::in_front(serve).await)
}

async fn progress(State(gateway): Shared, body: Body) -> Result<Vec<u8>, Problem> {
    Ok(inquest_roster::encode(&gateway.stage(&decoded(body, "question").await?)))
}

async fn present(State(gateway): Shared, body: Body) -> Result<Vec<u8>, Problem> {
    Ok(inquest_roster::encode(&gateway.present(decoded(body, "node").await?).await?))
}

async fn leads(
    State(gateway): Shared,
    uri: axum::http::Uri,
    body: Body,
) -> Result<Vec<u8>, Problem> {
    let leads = gateway.asker.leads(decoded(body, "window").await?).await;
    Ok(match uri.query() {
        Some("lags") => inquest_roster::encode(&(leads, leads.map(|it| it.lag_ms))),
        _ => inquest_roster::encode(&leads),
    })
}

async fn decoded<T: DeserializeOwned>(body: Body, what: &str) -> Result<T, Problem> {
    let fix = "use the same version of inquest as the gateway";
    decode(&Room::read_question(body, fix).await?.bytes)
        .map_err(|_| Problem::new(Cause::Usage, format!("the body is not an encoded {what}"), fix))
}

async fn status(State(gateway): Shared, Extension(status): Status) -> Result<Response, Problem> {
    Ok(format::json(&status.get(&gateway).await?))
}

async fn faults(State(gateway): Shared, Extension(status): Status) -> Result<Response, Problem> {
    let Fleet { faults, former_faults, faults_complete, .. } = &*status.get(&gateway).await?;
    let listed = json!({ "faults": faults, "former_faults": former_faults, "faults_complete": faults_complete });
    Ok(format::json(&listed))
}

async fn evidence(
    State(gateway): Shared,
    Extension(status): Status,
    path: Result<Path<(String, String)>, PathRejection>,
) -> Result<Response, Problem> {
    let Ok(Path((node, kind))) = path else { return Err(unknown().await) };
    let (fleet, name) = (status.get(&gateway).await?, format!("{node}.{kind}.json"));
    let (kind, mut proven) = match kind.strip_suffix(".former") {
        Some(kind) => (kind, fleet.former_faults.iter().zip(&fleet.former_evidence)),
        None => (&*kind, fleet.faults.iter().zip(&fleet.evidence)),
    };
    let kind = named(kind.to_owned()).ok();
    let found = proven.find(|(fault, _)| fault.node == node && Some(fault.kind) == kind);
    let text = found.and_then(|(_, proof)| save_evidence(proof, &gateway.asker.cluster()).ok());
    let fix = "take a node and a kind from /api/faults";
    let text = text.ok_or_else(|| Problem::new(Cause::NotFound, "no such fault is proven", fix))?;
    Ok(format::download(JSON, &name, text))
}

async fn roster(State(gateway): Shared) -> Response {
    format::download(JSON, "roster.json", gateway.asker.cluster().rosters().to_json())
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
