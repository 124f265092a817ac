//! `/metrics` in Prometheus's text format, and `/ready`, for nodes and gateways alike.

use std::fmt::{Display, Write};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;

const BUCKETS_S: [f64; 10] = [0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 10.0];

pub trait Monitored: Send + Sync + 'static {
    /// What the process is doing, or why it cannot do its job.
    fn readiness(&self) -> Result<&'static str, String>;

    fn measure(&self, page: &mut Page);
}

#[derive(Default)]
pub struct Page(String);

#[derive(Clone, Default)]
pub struct Histogram {
    /// How many took at most each of `BUCKETS_S`.
    within: [u64; BUCKETS_S.len()],
    count: u64,
    sum: Duration,
}

pub fn routes<M: Monitored>(process: Arc<M>) -> Router {
    let routes = Router::new().route("/metrics", get(metrics::<M>));
    routes.route("/ready", get(ready::<M>)).with_state(process)
}

impl Page {
    /// A name that ends in `_total` is a counter, and any other a gauge.
    pub fn add(&mut self, name: &str, help: &str, value: impl Display) {
        self.declare(name, help, if name.ends_with("_total") { "counter" } else { "gauge" });
        let _ = writeln!(self.0, "inquest_{name} {value}");
    }

    pub fn add_histogram(&mut self, name: &str, help: &str, histogram: &Histogram) {
        let Histogram { within, count, sum } = histogram;
        self.declare(name, help, "histogram");
        for (bound, count) in BUCKETS_S.iter().zip(within) {
            let _ = writeln!(self.0, "inquest_{name}_bucket{{le=\"{bound}\"}} {count}");
        }
        let _ = writeln!(self.0, "inquest_{name}_bucket{{le=\"+Inf\"}} {count}");
        let _ = writeln!(self.0, "inquest_{name}_sum {}", sum.as_secs_f64());
        let _ = writeln!(self.0, "inquest_{name}_count {count}");
    }

    fn declare(&mut self, name: &str, help: &str, kind: &str) {
        let _ = writeln!(self.0, "# HELP inquest_{name} {help}.\n# TYPE inquest_{name} {kind}");
    }
}

impl Histogram {
    pub fn record(&mut self, took: Duration) {
        for (bound, count) in BUCKETS_S.iter().zip(&mut self.within) {
            *count += u64::from(took.as_secs_f64() <= *bound);
        }
        self.count += 1;
        self.sum += took;
    }
}

async fn ready<M: Monitored>(State(process): State<Arc<M>>) -> (StatusCode, String) {
    match process.readiness() {
        Ok(doing) => (StatusCode::OK, format!("{doing}\n")),
        Err(why) => (StatusCode::SERVICE_UNAVAILABLE, why + "\n"),
    }
}

async fn metrics<M: Monitored>(State(process): State<Arc<M>>) -> impl IntoResponse {
    let mut page = Page::default();
    process.measure(&mut page);
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], page.0)
}
