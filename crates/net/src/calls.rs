//! A node's end of an operator's calls. Each request and reply starts with the call's number.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use inquest_roster::Operator;
use serde::Serialize;

use crate::outbox::Outbox;
use crate::wire::{Lane, MAX_MESSAGE_BYTES};
use crate::{Refusal, Response};

/// Longer messages go in the bulk lane, where they hold up no short ones.
const QUICK_BYTES: usize = 32 << 10;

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
    pub(crate) number: u32,
    pub(crate) outbox: Arc<Outbox>,
}

impl Responder {
    /// Whether the caller has gone, so that an answer is not worth making.
    pub fn is_abandoned(&self) -> bool {
        self.outbox.is_closed()
    }

    pub fn send(self, response: &Response) {
        let (lane, message) = numbered(self.number, response);
        let refusal = if message.len() > MAX_MESSAGE_BYTES {
            Refusal::Invalid("the reply would be over the length limit".into())
        } else if self.outbox.push(lane, message) {
            return;
        } else {
            Refusal::Busy
        };
        let (lane, message) = numbered(self.number, &Response::Refused(refusal));
        self.outbox.push(lane, message);
    }

    /// Sends `bytes` where an encoded response belongs.
    pub fn send_raw(self, bytes: &[u8]) {
        let message = [&self.number.to_le_bytes(), bytes].concat();
        self.outbox.push(Lane::Bulk, message.into());
    }
}

pub(crate) fn numbered(number: u32, body: &impl Serialize) -> (Lane, Bytes) {
    let mut message = Vec::with_capacity(256);
    message.extend(number.to_le_bytes());
    let message = postcard::to_io(body, message).expect("our types always serialize");
    (if message.len() <= QUICK_BYTES { Lane::Quick } else { Lane::Bulk }, message.into())
}

pub(crate) fn split_number(mut message: Bytes) -> std::io::Result<(u32, Bytes)> {
    Ok((message.try_get_u32_le()?, message))
}
