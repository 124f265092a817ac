//! The HTTP API and the web page, and the client that uses a gateway without trusting it.
//!
//! A request passes `guard`, waits its turn in `admission`, is asked in `api` and written out by
//! `format`. A near client runs its questions itself, through the `relay`. A gateway only reads: it gives no inputs, whatever its key may do.

mod access;
mod admission;
mod api;
mod deadline;
mod format;
mod gateway;
mod guard;
mod outbox;
mod page;
mod problem;
mod proxies;
mod relay;
mod remote;
mod replies;
mod server;
mod sharing;
mod sockets;
mod source;
mod status;
mod transfer;

pub use admission::Limits;
pub use guard::{ShortToken, Token};
pub use problem::{Cause, Problem};
pub use remote::{Answered, Remote, RemoteError};
pub use server::{ListenError, Server};
