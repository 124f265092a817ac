//! Takes operators' calls off the queue, and passes each reply through one seam.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use bytes::Bytes;
use inquest_net::{Call, Handler, Refusal, Request, Responder, Response};

use crate::RequestHandler;
use crate::handler::Answer;
use crate::inboxes::Inboxes;
use crate::queue::FairQueue;

/// The most threads for calls that are in a hurry, and for those that can wait.
const MAX_THREADS: usize = 5;
const MAX_PATIENT_THREADS: usize = 2;
/// How long a helper stays without work.
const LINGER: Duration = Duration::from_secs(30);
/// All but so many threads give way to the recorder when cores are short, though not so far as to starve.
const PROMPT_THREADS: usize = 2;
const NICENESS: i32 = 5;
const LOOK_AGAIN: Duration = Duration::from_millis(50);

pub trait Serving: Send + Sync {
    /// Decides what becomes of the response that a correct node gives. Must not block for long.
    fn reply(&self, handler: &RequestHandler, request: &Request, response: Response) -> Reply;
}

/// Sends every response as it is.
pub struct Plainly;

impl Serving for Plainly {
    fn reply(&self, _: &RequestHandler, _: &Request, response: Response) -> Reply {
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
pub(crate) fn serve(handler: RequestHandler, seam: Arc<dyn Serving>) {
    let (Inboxes { calls, patient_calls, .. }, handler, seam) =
        (&*handler.inboxes, &handler, &seam);
    let patient = WorkerPool::new(handler, seam, patient_calls, None);
    let prompt = WorkerPool::new(handler, seam, calls, Some(&patient));
    thread::scope(|scope| {
        patient.hire(scope, None);
        prompt.hire(scope, None);
    });
}

/// One thread waits for calls. Whoever takes a call leaves another waiting, so that a short request
/// runs beside a long one and not after it. A call goes to the oldest thread that is free, whose memory is warm
/// and whose priority is not lowered.
struct WorkerPool<'a> {
    handler: &'a RequestHandler,
    seam: &'a Arc<dyn Serving>,
    calls: &'a FairQueue<Call>,
    /// Who takes the calls that can wait, unless it is this crew.
    patient: Option<&'a WorkerPool<'a>>,
    idle: AtomicUsize,
    threads: AtomicUsize,
}

impl<'a> WorkerPool<'a> {
    fn new(
        handler: &'a RequestHandler,
        seam: &'a Arc<dyn Serving>,
        calls: &'a FairQueue<Call>,
        patient: Option<&'a Self>,
    ) -> Self {
        Self { handler, seam, calls, patient, idle: 0.into(), threads: 0.into() }
    }

    /// A thread without `linger` stays until the node stops.
    fn hire<'s>(&'s self, scope: &'s Scope<'s, '_>, linger: Option<Duration>) {
        let most = if self.patient.is_some() { MAX_THREADS } else { MAX_PATIENT_THREADS };
        let one_more = |threads| (threads < most).then_some(threads + 1);
        let Ok(others) = self.threads.fetch_update(Relaxed, Relaxed, one_more) else { return };
        self.idle.fetch_add(1, Relaxed);
        let dismiss = || (self.idle.fetch_sub(1, Relaxed), self.threads.fetch_sub(1, Relaxed));
        let niceness = (self.patient.is_none() || others >= PROMPT_THREADS).then_some(NICENESS);
        let hired = thread::Builder::new().name("serving".into()).spawn_scoped(scope, move || {
            // On Linux a priority belongs to one thread.
            if let Some(niceness) = niceness.filter(|_| cfg!(target_os = "linux")) {
                let _ = rustix::process::setpriority_process(None, niceness);
            }
            // To start one again would delay a call.
            self.work(scope, others, linger.filter(|_| niceness.is_some()));
            dismiss();
        });
        if let Err(error) = hired {
            dismiss();
            assert!(linger.is_some(), "cannot start a thread for serving: {error}");
        }
    }

    fn work<'s>(&'s self, scope: &'s Scope<'s, '_>, rank: usize, linger: Option<Duration>) {
        // The checker's parallel loops run right here, so that a request takes one core.
        let _alone = rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build();
        let mut leave = linger.map(|linger| Instant::now() + linger);
        while self.calls.wait_in_rank(rank, leave) {
            match self.calls.pop() {
                Some(call) if call.responder.is_abandoned() => {}
                Some(call) => {
                    if self.idle.fetch_sub(1, Relaxed) == 1 {
                        self.hire(scope, Some(LINGER));
                    }
                    // A bug that one request trips must not stop the recording.
                    let _ = catch_unwind(AssertUnwindSafe(|| self.take(call)));
                    self.idle.fetch_add(1, Relaxed);
                    leave = linger.map(|linger| Instant::now() + linger);
                }
                None if leave.is_some_and(|leave| leave <= Instant::now()) => return,
                None => {}
            }
        }
    }

    fn take(&self, mut call: Call) {
        let Self { handler, seam, .. } = *self;
        let refuse = |call: Call, refusal| call.responder.send(&Response::Refused(refusal));
        let Ok(request) = inquest_roster::decode(&call.request) else {
            return refuse(call, Refusal::unreadable());
        };
        match (&request, self.patient) {
            (Request::Write { .. } | Request::Custom(_) | Request::AcceptLoss { .. }, _)
            | (Request::AcceptLossTrusting { .. } | Request::Retrieve(_), _)
                if !call.operator.may_write =>
            {
                return refuse(call, Refusal::ReadOnly);
            }
            (Request::Read(_) | Request::Blocks { .. } | Request::Count(_), _)
            | (Request::Notes(_) | Request::Losses { .. } | Request::BlockOf { .. }, _)
            | (Request::Write { .. } | Request::AcceptLoss { .. } | Request::Liars, _)
            | (Request::AcceptLossTrusting { .. } | Request::FleetNotes(_), _)
                if may_be_behind(handler) =>
            {
                return put_off(handler.clone(), call);
            }
            (_, Some(patient)) if request.can_wait() => {
                call.responder.give_way();
                let queued = patient.calls.push(call.connection, call.request.len(), call);
                return queued.unwrap_or_else(|call| refuse(call, Refusal::Busy));
            }
            _ => {}
        }
        let (local, need) = handler.noting_need();
        let answer = local.answer(&call.operator, &request, &call.responder);
        let Some(reaching) = handler.meeting(&need) else {
            return deliver(handler, seam, call.responder, request, answer);
        };
        let Ok(permit) = handler.waiting.clone().try_acquire_owned() else {
            return refuse(call, Refusal::Busy);
        };
        let seam = seam.clone();
        reaching.aside(move |handler| {
            if !call.responder.is_abandoned() {
                let answer = handler.answer(&call.operator, &request, &call.responder);
                deliver(handler, &seam, call.responder, request, answer);
            }
            drop(permit);
        });
    }
}

fn deliver(
    handler: &RequestHandler,
    seam: &Arc<dyn Serving>,
    responder: Responder,
    request: Request,
    answer: Answer,
) {
    match answer {
        Answer::Ready(response) => {
            send(handler, responder, seam.reply(handler, &request, response))
        }
        Answer::Later(response) => {
            let (runtime, handler, seam) = (&handler.runtime, handler.clone(), seam.clone());
            runtime.spawn(async move {
                if let Some(response) = responder.while_wanted(response).await {
                    send(&handler, responder, seam.reply(&handler, &request, response));
                }
            });
        }
    }
}

fn may_be_behind(handler: &RequestHandler) -> bool {
    let has_peers = || !handler.gossip.mesh.connected_peers().is_empty();
    handler.board.waking.lock().may_be_behind(Instant::now(), has_peers)
}

/// Queues the call again later. If its operator has been revoked by then, it counts as abandoned.
fn put_off(handler: RequestHandler, call: Call) {
    let Ok(permit) = handler.waiting.clone().try_acquire_owned() else {
        return call.responder.send(&Response::Refused(Refusal::Busy));
    };
    handler.runtime.clone().spawn(async move {
        while may_be_behind(&handler) {
            tokio::time::sleep(LOOK_AGAIN).await;
        }
        handler.inboxes.call(call);
        drop(permit);
    });
}

fn send(handler: &RequestHandler, responder: Responder, reply: Reply) {
    match reply {
        Reply::Now(response) => responder.send(&response),
        Reply::After(delay, response) => drop(handler.runtime.spawn(async move {
            tokio::time::sleep(delay).await;
            responder.send(&response);
        })),
        Reply::Raw(bytes) => responder.send_raw(&bytes),
        Reply::Never => {}
    }
}
