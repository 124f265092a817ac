//! Asking a running cluster, and presenting its answers.
//!
//! An [`Asker`] fetches what `inquest_check` requests, from many nodes at once. Nothing here
//! decides what is true.

mod archive;
mod asker;
mod audit;
mod budget;
mod cache;
mod changes;
mod conflicts;
mod copies;
mod cpu;
mod dating;
mod early;
pub mod export;
mod feeds;
mod fetch;
mod fleet;
mod hedge;
mod histories;
mod lane;
mod last_seen;
mod latency;
mod leads;
mod liveness;
mod notes;
mod own_reports;
mod pinned;
mod present;
mod query;
mod read;
mod rollbacks;
pub mod screen;
#[cfg(test)]
mod scripted;
mod seals;
mod source;
mod sources;
mod spelling;
#[cfg(test)]
#[allow(dead_code, reason = "the checker's tests use the rest")]
#[path = "../../check/tests/lies/stage.rs"]
mod stage;
mod starved;
mod stopwatch;
mod typed;
mod unserved;
mod walking;
mod when;

pub use archive::ArchiveStatus;
pub use asker::{AskError, Asker, save_answer};
pub use audit::Audit;
pub use cache::Shared as SharedCache;
pub use changes::{ChangedKey, ChangedTuple, Changes, ChangesQuestion, ask_changes};
pub use conflicts::{KeyConflict, NodeConflicts};
pub use dating::{Dated, date_to_type, read_in_cluster_time};
pub use early::with_early_cause;
pub use feeds::LapsedFeed;
pub use fleet::{Fleet, HorizonState, Lost, NodeStatus, STALE_MS};
pub use histories::{OtherHistory, on_other_branches};
pub use lane::{Size, behind, in_front, in_lane, wanting_cores};
pub use query::{BadQuery, Query, Verb, default_start};
pub use source::{Source, resolve, resolve_at_node};
pub use starved::{Starved, unless_starved};
pub use stopwatch::{Phase, Spent};
pub use typed::{Noted, Review, Typed};
pub use walking::{Inquiry, Stage};
pub use when::{BadTime, When, parse_span_ms};
