//! Takes operators' calls off the queue, and passes each reply through one seam.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use inquest_net::{Call, Refusal, Request, Responder, Response};

use crate::Desk;
use crate::desk::Answer;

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
pub(crate) fn serve(desk: &Desk, seam: &Arc<dyn Serving>) {
    let calls = &desk.hub.inboxes.calls;
    while calls.wait(None) {
        if let Some(call) = calls.pop().filter(|call| !call.responder.is_abandoned()) {
            take(desk, seam, call);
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
