//! A node's end of an operator's calls.
//!
//! Each request and reply starts with the call's number. A number alone cancels that call, or if it
//! is [`PING`], asks for a sign of life. A node that knows neither refuses them, which does as well.

use std::io;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;

use bytes::{Buf, Bytes};
use foldhash::HashMap;
use inquest_roster::Operator;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{Notify, watch};

use crate::directory::{Directory, Party};
use crate::outbox::Outbox;
use crate::wire::{Lane, MAX_MESSAGE_BYTES};
use crate::{Refusal, Response};

/// Longer messages go in the bulk lane, where they hold up no short ones.
const QUICK_BYTES: usize = 32 << 10;
/// No call has this number.
pub(crate) const PING: u32 = 0;

/// A request from a key that the roster lists as an operator.
pub struct Call {
    pub operator: Arc<Operator>,
    /// Tells the callers apart, so that they can take turns.
    pub connection: u64,
    /// An encoded [`Request`](crate::Request), if the caller is correct.
    pub request: Bytes,
    pub responder: Responder,
}

/// Dropping it leaves the call unanswered.
pub struct Responder {
    number: u32,
    caller: Arc<Caller>,
    is_cancelled: Arc<AtomicBool>,
    can_wait: bool,
}

/// One operator's connection.
pub(crate) struct Caller {
    pub outbox: Outbox,
    operator: Arc<Operator>,
    directory: watch::Receiver<Arc<Directory>>,
    /// Woken whenever a call is abandoned.
    leaving: Notify,
    /// The calls that have a responder.
    open: Mutex<HashMap<u32, Arc<AtomicBool>>>,
}

impl Caller {
    pub fn new(operator: Arc<Operator>, directory: watch::Receiver<Arc<Directory>>) -> Self {
        let (outbox, leaving, open) = Default::default();
        Self { outbox, operator, directory, leaving, open }
    }

    pub fn hang_up(&self) {
        self.outbox.close();
        self.leaving.notify_waiters();
    }

    fn is_listed(&self) -> bool {
        let directory = self.directory.borrow();
        matches!(directory.party(&self.operator.key), Some(Party::Operator(it)) if *it == self.operator)
    }

    /// The request in a message, unless that only cancels or pings.
    pub fn take(self: &Arc<Self>, message: Bytes) -> io::Result<Option<(Bytes, Responder)>> {
        let (number, request) = split_number(message)?;
        if request.is_empty() {
            if number == PING {
                self.outbox.push(Lane::Quick, bare(PING));
            }
            self.open.lock().get(&number).inspect(|is_cancelled| is_cancelled.store(true, Relaxed));
            self.leaving.notify_waiters();
            return Ok(None);
        }
        let is_cancelled = self.open.lock().entry(number).or_default().clone();
        Ok(Some((
            request,
            Responder { number, caller: self.clone(), is_cancelled, can_wait: false },
        )))
    }
}

impl Responder {
    /// Whether the caller has gone, has cancelled or has lost its rights. Nothing more is to be done
    /// for it then.
    pub fn is_abandoned(&self) -> bool {
        self.is_cancelled.load(Relaxed)
            || self.caller.outbox.is_closed()
            || !self.caller.is_listed()
    }

    /// Runs `work`, but no step of it once the call is [abandoned](Self::is_abandoned).
    pub async fn while_wanted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut work = std::pin::pin!(work);
        loop {
            let mut leaving = std::pin::pin!(self.caller.leaving.notified());
            let step = std::future::poll_fn(|context| match leaving.as_mut().poll(context) {
                _ if self.is_abandoned() => Poll::Ready(Break(None)),
                Poll::Ready(()) => Poll::Ready(Continue(())),
                Poll::Pending => work.as_mut().poll(context).map(|done| Break(Some(done))),
            });
            if let Break(outcome) = step.await {
                return outcome;
            }
        }
    }

    /// Sends the reply in a lane where it holds up no other but those that can wait too.
    pub fn give_way(&mut self) {
        self.can_wait = true;
    }

    pub fn send(self, response: &Response) {
        if self.is_abandoned() {
            return;
        }
        let (lane, message) = numbered(self.number, response, self.can_wait);
        let refusal = if message.len() > MAX_MESSAGE_BYTES {
            Refusal::Invalid("the reply would be over the length limit".into())
        } else if self.caller.outbox.push(lane, message) {
            return;
        } else {
            Refusal::Busy
        };
        let (lane, message) = numbered(self.number, &Response::Refused(refusal), false);
        self.caller.outbox.push(lane, message);
    }

    /// Sends `bytes` where an encoded response belongs.
    pub fn send_raw(self, bytes: &[u8]) {
        let message = [&self.number.to_le_bytes(), bytes].concat();
        self.caller.outbox.push(Lane::Bulk, message.into());
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        self.caller.open.lock().remove(&self.number);
    }
}

pub(crate) fn numbered(number: u32, body: &impl Serialize, can_wait: bool) -> (Lane, Bytes) {
    let mut message = Vec::with_capacity(256);
    message.extend(number.to_le_bytes());
    let message = postcard::to_io(body, message).expect("our types always serialize");
    (lane_for(message.len(), can_wait), message.into())
}

pub(crate) fn lane_for(bytes: usize, can_wait: bool) -> Lane {
    match bytes {
        _ if can_wait => Lane::Gossip,
        ..=QUICK_BYTES => Lane::Quick,
        _ => Lane::Bulk,
    }
}

pub(crate) fn bare(number: u32) -> Bytes {
    Bytes::copy_from_slice(&number.to_le_bytes())
}

pub(crate) fn split_number(mut message: Bytes) -> io::Result<(u32, Bytes)> {
    Ok((message.try_get_u32_le()?, message))
}
