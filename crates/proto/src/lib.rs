//! A node as state machines without I/O.
//!
//! [`Node::start`] gives four [`Machine`]s, which take messages and the time and put out
//! messages. The same machines run on real sockets and disks, and in the seeded simulator.

mod app;
mod auditor;
mod clock;
mod conduct;
pub mod copies;
mod link;
mod machine;
mod message;
mod node;
mod recorder;
mod salvage;
pub mod survey;
mod volumes;

pub use app::{Author, Change, Counters, MAX_WRITE_TUPLES, Outcome, Phase, Refusal, Status, Write};
pub use auditor::Auditor;
pub use conduct::{Conduct, Honest, Invention, Scene, Step};
pub use inquest_seal::{Now, Rollback};
pub use link::{Envelope, LinkMessage};
pub use machine::{Input, Machine, NEVER, Output, Role};
pub use message::Message;
pub use node::{Boot, Config, Node, mark_restored};
pub use recorder::{Aside, Tuning};
pub use salvage::FormerKeys;
pub use volumes::{LastVolume, VolumeMessage};
