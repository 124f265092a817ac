//! Keeping each log on three other nodes, and getting it back from them.
//!
//! An owner's [`Replicator`] offers each block to its witnesses. A [`Witness`] stores it and then
//! acknowledges. Everything else is pulled, newest block first, each checked against the one after
//! it: a new witness's backfill, a repair, a copy for a dead owner, and an owner's [`Recovery`].
//! [`Audits`] replays what the witness has stored, and the spans of other logs that it is drawn for.

mod audits;
pub(crate) mod branches;
mod extension;
mod fetch;
mod message;
mod recovery;
mod replicator;
mod wholeness;
mod witness;

pub use audits::{AuditMessage, AuditOutput, Audits, DRAW_EVERY, Grown, LIVE_REPLAYS, Replays};
pub use branches::partition_point;
pub(crate) use extension::{extension, leads_to, notes_proof};
pub(crate) use message::is_oversize;
pub use message::{CopyMessage, Fetch, Holding, MAX_COPIED_BYTES, Offer, Outbox, Span};
pub use recovery::{Loss, Recovery, Resume};
pub use replicator::{Copied, Replicator};
pub(crate) use wholeness::Hole;
pub(crate) use wholeness::first_hidden;
pub use wholeness::{Wholeness, owed_losses};
pub(crate) use witness::ageing::aged_until;
pub(crate) use witness::loose_pages::PageSearch;
pub(crate) use witness::{HeldRow, LastRow};
pub use witness::{Keeping, WHOLE_MS, Witness, WitnessOutput};
