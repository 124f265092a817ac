//! Calls to nodes that go through a gateway, over one connection.
//!
//! The gateway passes each request and reply on unopened, so only the client checks an answer. Nothing
//! proves that a reply is the node's own, so a client must take only what is signed or hashed.
//!
//! The connection carries the messages of [`wire`](crate::wire). Each starts with an [`Up`] or a [`Down`].

mod lists;
mod room;
mod serve;
mod tunnel;

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use inquest_check::{Evidence, Question};
use inquest_roster::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};

pub use self::serve::{Host, Relay};
pub use self::tunnel::{Announced, Tunnel};
use crate::outbox::Outbox;
use crate::wire::{Lane, MAX_MESSAGE_BYTES, Wire};

/// The name of this protocol in HTTP's `Upgrade` header. Give it a new one when a message changes.
pub const RELAY_PROTOCOL: &str = "inquest-relay/1";

/// How often the gateway sends its advice, which also shows that it is running.
const ADVICE_EVERY: Duration = Duration::from_millis(250);
/// The lane of the short messages beside calls and replies, so that they keep their order.
const CONTROL: Lane = Lane::Seal;
/// For what goes before a request or a reply of the greatest length.
const HEADER_BYTES: usize = 16;
const READ_BUFFER_BYTES: usize = 64 << 10;

/// From the client.
#[derive(Serialize, Deserialize)]
enum Up {
    /// The encoded request follows.
    Call {
        number: u32,
        node: NodeId,
    },
    Cancel(u32),
    /// Gives [`Down::Alive`] once something comes from the node.
    Ping(NodeId),
    /// Gives [`Down::Reply`].
    Echo(u32),
    /// For the gateway's log.
    Began(u32, Box<Question>),
    Ended(u32, Outcome),
    /// For the gateway to check and publish.
    Found(Box<Evidence>),
}

/// From the gateway.
#[derive(Serialize, Deserialize)]
enum Down {
    /// The encoded response follows.
    Reply(u32),
    Unreachable(u32),
    Alive(NodeId),
    /// The nodes to ask last, each with how long it has left a ping unanswered.
    Avoid(Vec<(NodeId, Duration)>),
}

/// How a question ended, on the client's word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Answered { is_complete: bool, names_a_liar: bool },
    Refused,
    Abandoned,
}

fn message(header: &impl Serialize, rest: &[u8]) -> Vec<u8> {
    let message = Vec::with_capacity(HEADER_BYTES + rest.len());
    let mut message = postcard::to_io(header, message).expect("our types always serialize");
    message.extend_from_slice(rest);
    message
}

fn split<T: DeserializeOwned>(message: &Bytes) -> io::Result<(T, Bytes)> {
    let (header, rest) = postcard::take_from_bytes(message).map_err(io::Error::other)?;
    Ok((header, message.slice_ref(rest)))
}

/// Carries messages both ways, until the stream or `take` fails.
async fn converse(
    wire: &Wire,
    stream: impl AsyncRead + AsyncWrite,
    outbox: &Outbox,
    mut take: impl FnMut(Lane, Bytes) -> io::Result<()>,
) -> io::Result<Infallible> {
    let (reader, writer) = tokio::io::split(stream);
    let reader = BufReader::with_capacity(READ_BUFFER_BYTES, reader);
    let deliver = |lane, message| take(lane, message).map(|()| true);
    tokio::select! {
        failed = wire.read(reader, |_| MAX_MESSAGE_BYTES + HEADER_BYTES, deliver) => failed,
        failed = wire.write(writer, outbox) => failed,
    }
}
