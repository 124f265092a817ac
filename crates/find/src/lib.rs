//! The finder: gets the verifier the pages and statements that it asks for. No I/O.
//!
//! None of this is trusted. It decides how long an answer takes, and never what the answer says.
//!
//! A [`Walk`] hands out one [`Job`] for each log that a question needs. The caller sends the job's
//! [`Request`] to a node, which picks the pages with [`serve`].

mod cache;
mod chains;
mod chase;
mod count;
mod dense;
mod family;
mod fetched;
mod have;
mod job;
mod needed;
mod order;
mod outlet;
mod path;
mod reading;
mod sample;
mod serve;
mod sharing;
mod walk;
mod ways;

pub use cache::{Cache, Kept, Lent, PageList};
pub use count::{CountRequest, Counted, Counts, KEYS_PER_TABLE, KeyCount, count, reset_peer};
pub use dense::Call;
pub use family::{Family, Wanted};
pub use job::{Job, Progress, keepers};
pub use needed::{Place, Places};
pub use outlet::Outlet;
pub use path::Hop;
pub use serve::{MAX_REPLY_BYTES, QUERIES, Reply, Request, serve, serve_until};
pub use sharing::Fetch;
pub use walk::{LookedLater, Walk};
