//! Connections authenticated by roster keys.
//!
//! Operators call nodes through a [`Client`], with the keys in a [`Dir`].

mod client;
mod dir;
mod request;

pub use client::{CallError, Client, ClientOptions};
pub use dir::{Dir, DirError, read_key, read_rosters, write_key, write_rosters};
pub use request::{Change, Refusal, Request, Response, Status, Written};
