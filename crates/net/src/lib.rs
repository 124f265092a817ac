//! Connections authenticated by roster keys.
//!
//! A node's [`Mesh`] carries its messages to other nodes and takes calls from operators, who make
//! them through a [`Client`] with the keys in a [`Dir`]. Every connection is mutual TLS 1.3.
//! A client without a key can read through a gateway's [`Relay`].

mod calls;
mod client;
mod cuts;
mod dir;
mod directory;
mod handshakes;
mod mesh;
mod offers;
mod outbox;
mod partials;
mod relay;
mod request;
mod resolver;
mod shifts;
mod tls;
mod wire;

pub use calls::{Call, Responder};
pub use client::{CallError, Client, ClientOptions, Exchange};
pub use dir::{
    Dir, DirError, PRIVATE, read_key, read_rosters, read_text, replace_file, special_space,
    write_key, write_rosters,
};
pub use directory::Former;
pub use mesh::{Handler, LONGEST_BACKOFF, Mesh};
pub use offers::SHORT_OFFER_BYTES;
pub use relay::{Announced, Host, Outcome, RELAY_PROTOCOL, Relay, Tunnel};
pub use request::{ArchiveReport, Change, Holdings, Refusal, Request, Response, Status, Written};
pub use shifts::{Lead, Shift, ShiftKind, Shifts};
pub use tls::keep_little_unsent;
pub use wire::{Lane, MAX_MESSAGE_BYTES, Traffic};
