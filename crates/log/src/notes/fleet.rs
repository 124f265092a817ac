//! One log of the whole fleet's notes, which the notaries build and seal.
//!
//! It has *entries*: what one node said about one topic, and from when that holds. They are sorted
//! by topic in Merkle trees, so a question reads only its own. Time is cut into segments. Each has a
//! snapshot of all that stood at its start, and its changes.
//!
//! ```text
//! seal ─▶ head ─┬▶ snapshot, and runs of changes         the open segment
//!               └▶ contents ─▶ … ─▶ snapshot, changes    each closed one
//! ```
//!
//! A node's notes enter in the seal that takes the head which has them, or never. For any other time
//! the node has a [`Lag`]. So what the log says about a sealed time never changes.
//!
//! The next head follows from the open segment and the seal's changes alone. The open segment travels
//! with the seal, so a notary that has a seal can always make the next. Closed segments are only served.

mod account;
mod builder;
mod contents;
mod entry;
mod lookup;
#[cfg(test)]
mod tests;
mod tree;
mod volume;

pub use self::account::{Arrival, Limits};
pub use self::builder::{Builder, Carried, Round, of_logs};
pub use self::entry::{Fact, Filed, Topic};
pub use self::lookup::{FleetRequest, Found, Lag, Lookup, Trees, input_keys};
pub use self::volume::{Volume, VolumeHeader, VolumeRef};
