//! The end of every request, whatever it waits for.
//!
//! Each wait of a question has its own limit, but on an overloaded machine they add up, and work that
//! has had much time gives way to newer work for as long as that comes.

use std::time::Duration;

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;

use crate::{Cause, Problem};

/// Longer than an asker gives to a question's checks, so that a large one still gets its answer.
pub(crate) const MAX_REQUEST_TIME: Duration = Duration::from_secs(110);

/// Dropping the handler frees its place in the queue, and stops a walk that nobody else awaits.
pub(crate) async fn enforce(request: Request, next: Next) -> Result<Response, Problem> {
    tokio::time::timeout(MAX_REQUEST_TIME, next.run(request)).await.map_err(|_| {
        let seconds = MAX_REQUEST_TIME.as_secs();
        let error = format!("the gateway is busy, and has not finished this in {seconds} s");
        Problem::new(Cause::Busy, error, "narrow the question, or run another gateway")
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use axum::Router;
    use axum::body::Body;
    use axum::http::StatusCode;
    use axum::middleware::from_fn;
    use axum::routing::get;
    use hyper::service::Service;
    use hyper_util::service::TowerToHyperService;
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::Limits;
    use crate::admission::{Admission, Kind};

    #[tokio::test(start_paused = true)]
    async fn a_request_is_answered_just_under_the_deadline_and_refused_just_over_it() {
        let moment = Duration::from_millis(10);
        for (work, status) in [
            (MAX_REQUEST_TIME - moment, StatusCode::OK),
            (MAX_REQUEST_TIME + moment, StatusCode::SERVICE_UNAVAILABLE),
        ] {
            let admission = Arc::new(Admission::new(Limits { running: 1, waiting: 0 }));
            let (shared, started) = (admission.clone(), Instant::now());
            let handler = move || async move {
                let _turn = shared.take_turn(shared.enter().unwrap(), Kind::Pointed).await.unwrap();
                sleep(work).await;
            };
            let routes = Router::new().route("/", get(handler)).route_layer(from_fn(enforce));
            let reply = TowerToHyperService::new(routes).call(Request::new(Body::empty())).await;
            assert_eq!(reply.unwrap().status(), status);
            assert_eq!(started.elapsed(), work.min(MAX_REQUEST_TIME));
            assert_eq!(admission.running(), 0);
        }
    }
}
