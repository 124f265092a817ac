//! Sockets, disks and timers around the state machines.
//!
//! | thread | job |
//! |---|---|
//! | `network` | every connection, and the metrics page |
//! | `owner`, `witness`, `notary` | one state machine each, and its disk writes |
//! | `auditor` | replays, at the lowest priority |
//! | `serving` | operators' requests; up to six while they are busy |
//! | `archive`, `anchor` | put old blocks and the last seal there, if the roster names an archive |
//! | `gossip` | evidence and roster versions |
//! | `stream` | the application's socket, once something connects to it |
//!
//! Threads hand each other work through bounded queues in which senders take turns. Each is given
//! only the handles that it uses; `start` shows who gets which.

mod app;
mod archive;
mod board;
mod bounded;
mod clock;
mod config;
mod driver;
mod faults;
mod gauges;
mod gossip;
mod handler;
mod identity;
mod inboxes;
mod loss;
mod metrics;
pub mod monitor;
mod notes;
mod part;
mod queue;
mod recovery;
mod respite;
mod roster;
mod serving;
mod shifts;
mod start;
mod stop;
mod stream;
mod subscription;
mod voters;
mod waking;

pub use app::{App, Applied, Ticket};
pub use archive::{OpenArchive, open_archive};
pub use config::Config;
pub use gauges::Footprint;
pub use handler::RequestHandler;
pub use inquest_proto::{Author, Change as Changed};
pub use recovery::mark_restored;
pub use serving::{Plainly, Reply, Serving};
pub use start::{Hooks, Node, memory_bytes, raise_open_file_limit, run, start};
pub use subscription::{Subscription, Update};
