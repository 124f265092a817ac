//! The web page: the files of web/, as they are, built into the binary.

use axum::Router;
use axum::http::{HeaderValue, header};
use axum::response::Response;
use axum::routing::get;

/// Liars choose some of what the page shows. Nothing inline runs, nothing is loaded from
/// elsewhere, and the browser refuses to parse any string as HTML.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

macro_rules! files {
    ($($name:literal),* $(,)?) => {
        [$(($name, include_str!(concat!("../../../web/src/", $name)))),*]
    };
}

const FILES: &[(&str, &str)] = &files![
    "address.js",
    "answer.js",
    "api.js",
    "changes.js",
    "detail.js",
    "dom.js",
    "early.js",
    "fleet.js",
    "form.js",
    "graph.js",
    "headline.js",
    "icon.svg",
    "index.html",
    "lanes.js",
    "lines.js",
    "main.js",
    "problem.js",
    "rows.js",
    "spans.js",
    "style.css",
    "timeline.js",
    "verdict.js",
    "words.js"
];

pub(crate) fn routes() -> Router {
    FILES.iter().fold(Router::new(), |routes, &(name, text)| {
        let (path, kind) = match name.rsplit('.').next() {
            Some("html") => ("", "text/html; charset=utf-8"),
            Some("css") => (name, "text/css; charset=utf-8"),
            Some("svg") => (name, "image/svg+xml"),
            _ => (name, "text/javascript; charset=utf-8"),
        };
        routes.route(&format!("/{path}"), get(([(header::CONTENT_TYPE, kind)], text)))
    })
}

/// For every reply, since a browser can be sent to any of them.
pub(crate) async fn harden(mut response: Response) -> Response {
    let headers = [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    let headers = headers.map(|(name, value)| (name, HeaderValue::from_static(value)));
    response.headers_mut().extend(headers);
    response
}
