//! Takes operators' calls off the queue, and passes each reply through one seam.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use bytes::Bytes;
use inquest_net::{Call, Refusal, Request, Responder, Response};

use crate::Desk;
use crate::desk::Answer;

const MAX_HELPERS: usize = 5;
/// How long a helper stays without work.
const LINGER: Duration = Duration::from_secs(30);
/// Helpers after the first give way to the recorder when cores are short.
const HELPER_NICENESS: i32 = 5;

pub trait Serving: Send + Sync {
    /// Decides what becomes of the response that a correct node gives. Must not block for long.
    fn reply(&self, desk: &Desk, request: &Request, response: Response) -> Reply;
}

/// Sends every response as it is.
pub struct Plainly;

impl Serving for Plainly {
    fn reply(&self, _: &Desk, _: &Request, response: Response) -> Reply {
        Reply::Now(response)
    }
}

pub enum Reply {
    Now(Response),
    After(Duration, Response),
    /// These bytes in place of an encoded response, whatever their length.
    Raw(Bytes),
    Never,
}

/// Returns when the node stops.
pub(crate) fn serve(desk: Desk, seam: Arc<dyn Serving>) {
    let crew = Crew { desk, seam, idle: AtomicUsize::new(1), helpers: AtomicUsize::new(0) };
    thread::scope(|scope| crew.work(scope, None));
}

/// One thread waits for calls. Whoever takes a call leaves another waiting, so that a short request
/// runs beside a long one and not after it.
struct Crew {
    desk: Desk,
    seam: Arc<dyn Serving>,
    idle: AtomicUsize,
    helpers: AtomicUsize,
}

impl Crew {
    fn work<'a>(&'a self, scope: &'a Scope<'a, '_>, linger: Option<Duration>) {
        // The checker's parallel loops run right here, so that a request takes one core.
        let _alone = rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build();
        let calls = &self.desk.hub.inboxes.calls;
        let mut leave = linger.map(|linger| Instant::now() + linger);
        while calls.wait(leave) {
            match calls.pop() {
                Some(call) if call.responder.is_abandoned() => {}
                Some(call) => {
                    if self.idle.fetch_sub(1, Relaxed) == 1 {
                        self.hire(scope);
                    }
                    // A bug that one request trips must not stop the recording.
                    let _ = catch_unwind(AssertUnwindSafe(|| take(&self.desk, &self.seam, call)));
                    self.idle.fetch_add(1, Relaxed);
                    leave = linger.map(|linger| Instant::now() + linger);
                }
                None if leave.is_some_and(|leave| leave <= Instant::now()) => return,
                None => {}
            }
        }
    }

    fn hire<'a>(&'a self, scope: &'a Scope<'a, '_>) {
        let one_more = |helpers| (helpers < MAX_HELPERS).then_some(helpers + 1);
        let Ok(others) = self.helpers.fetch_update(Relaxed, Relaxed, one_more) else { return };
        self.idle.fetch_add(1, Relaxed);
        let dismiss = || (self.idle.fetch_sub(1, Relaxed), self.helpers.fetch_sub(1, Relaxed));
        let hired = thread::Builder::new().name("serving".into()).spawn_scoped(scope, move || {
            // On Linux a priority belongs to one thread.
            if others > 0 && cfg!(target_os = "linux") {
                let _ = rustix::process::setpriority_process(None, HELPER_NICENESS);
            }
            self.work(scope, Some(LINGER));
            dismiss();
        });
        if hired.is_err() {
            dismiss();
        }
    }
}

fn take(desk: &Desk, seam: &Arc<dyn Serving>, call: Call) {
    let Call { operator, request, responder, .. } = call;
    let Ok(request) = inquest_roster::decode(&request) else {
        let reason = "the node cannot read this request; it may run another version of inquest";
        return responder.send(&Response::Refused(Refusal::Invalid(reason.into())));
    };
    if matches!(request, Request::Write { .. } | Request::Custom(_)) && !operator.may_write {
        return responder.send(&Response::Refused(Refusal::ReadOnly));
    }
    match desk.answer(&operator, &request) {
        Answer::Ready(response) => send(desk, responder, seam.reply(desk, &request, response)),
        Answer::Later(response) => {
            let (runtime, desk, seam) = (&desk.hub.runtime, desk.clone(), seam.clone());
            runtime.spawn(async move {
                let response = response.await;
                send(&desk, responder, seam.reply(&desk, &request, response));
            });
        }
    }
}

fn send(desk: &Desk, responder: Responder, reply: Reply) {
    match reply {
        Reply::Now(response) => responder.send(&response),
        Reply::After(delay, response) => drop(desk.hub.runtime.spawn(async move {
            tokio::time::sleep(delay).await;
            responder.send(&response);
        })),
        Reply::Raw(bytes) => responder.send_raw(&bytes),
        Reply::Never => {}
    }
}
