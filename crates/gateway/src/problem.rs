//! Every refusal, as JSON with its cause and a likely fix.

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use inquest_check::Refused;
use inquest_query::{AskError, BadQuery};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{error}; {fix}")]
pub struct Problem {
    pub cause: Cause,
    pub error: String,
    pub fix: String,
    /// The tuple that was probably meant.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub meant: Option<String>,
    /// The parameter that has to be added.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lacks: Option<String>,
}

/// Stable, for scripts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Usage,
    Token,
    Foreign,
    NotFound,
    TooNew,
    TooOld,
    Busy,
    Cluster,
}

impl Problem {
    pub(crate) fn new(cause: Cause, error: impl ToString, fix: &str) -> Self {
        Self { cause, error: error.to_string(), fix: fix.to_owned(), meant: None, lacks: None }
    }
}

impl From<BadQuery> for Problem {
    fn from(error: BadQuery) -> Self {
        let fix = match error {
            BadQuery::Node(_) => "correct the node's name",
            BadQuery::Tuple { .. } => {
                "correct the tuple; its key is enough, and _ matches anything"
            }
            BadQuery::Time(_) => "correct the time; without a zone it is UTC",
            _ => "correct the question",
        };
        let meant = match &error {
            BadQuery::Mistaken { meant, .. } => meant.clone(),
            _ => None,
        };
        let lacks = matches!(error, BadQuery::NoNode(_)).then(|| "node".to_owned());
        Self { meant, lacks, ..Self::new(Cause::Usage, error, fix) }
    }
}

impl From<AskError> for Problem {
    fn from(error: AskError) -> Self {
        let (cause, fix) = match error {
            AskError::Refused { refused: Refused::TooNew { .. }, .. } | AskError::Unsealed(_) => {
                (Cause::TooNew, "ask about an earlier time, or ask again later")
            }
            AskError::Refused { refused: Refused::TooOld { .. }, .. } => {
                (Cause::TooOld, "ask about a later time")
            }
            AskError::Crowded => (Cause::Busy, "ask again later, or run another gateway"),
            _ => (Cause::Cluster, "check that the gateway's machine reaches the nodes"),
        };
        Self::new(cause, error, fix)
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let (status, advice) = match self.cause {
            Cause::Usage => (StatusCode::BAD_REQUEST, None),
            Cause::Token => (StatusCode::UNAUTHORIZED, Some((header::WWW_AUTHENTICATE, "Bearer"))),
            Cause::Foreign => (StatusCode::FORBIDDEN, None),
            Cause::NotFound => (StatusCode::NOT_FOUND, None),
            Cause::TooNew => (StatusCode::CONFLICT, None),
            Cause::TooOld => (StatusCode::GONE, None),
            Cause::Busy => (StatusCode::SERVICE_UNAVAILABLE, Some((header::RETRY_AFTER, "1"))),
            Cause::Cluster => (StatusCode::BAD_GATEWAY, None),
        };
        let mut response = (status, crate::format::json(&self)).into_response();
        let advice = advice.map(|(name, value)| (name, HeaderValue::from_static(value)));
        response.headers_mut().extend(advice);
        response
    }
}
