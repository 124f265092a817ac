//! Sockets, disks and timers around the state machines.
//!
//! | thread | job |
//! |---|---|
//! | `network` | every connection, and the metrics page |
//! | `owner`, `witness`, `notary` | one state machine each, and its disk writes |
//! | `auditor` | replays, at the lowest priority |
//! | `serving` | operators' requests; up to six while they are busy |
//! | `gossip` | evidence and roster versions |
//! | `stream` | the application's socket, once something connects to it |
//!
//! Threads hand each other work through bounded queues in which senders take turns.

mod app;
mod bounded;
mod clock;
mod config;
mod driver;
mod faults;
mod gossip;
mod handler;
mod hub;
mod inboxes;
mod loss;
mod metrics;
pub mod monitor;
mod queue;
mod roster;
mod serving;
mod start;
mod stream;
mod subscription;

pub use app::{App, Applied, Ticket};
pub use config::Config;
pub use handler::RequestHandler;
pub use hub::Footprint;
pub use inquest_proto::{Author, Change as Changed};
pub use serving::{Plainly, Reply, Serving};
pub use start::{Hooks, Node, raise_open_file_limit, run, start};
pub use subscription::{Subscription, Update};
