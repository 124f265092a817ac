//! What a seal and a sealed log say. No I/O.
//!
//! A [`Certified`] seal names each log's head. A [`View`] reads one log from pages that hang from that head,
//! [`rule`] replays it, and [`evidence`] shows where it contradicts itself.

pub mod answer;
mod attestation;
pub mod cap;
pub mod citers;
pub mod cluster;
mod conflict;
pub mod evidence;
pub mod history;
mod lookup;
pub mod losses;
mod lost_seal;
mod memo;
pub mod meter;
pub mod notes;
pub mod observed;
mod question;
pub mod rule;
pub mod seal;
pub mod view;

pub use self::answer::Answer;
pub use self::attestation::Attestation;
pub use self::cluster::{BadProgram, Cluster};
pub use self::conflict::{Conflict, Conflicts};
pub use self::evidence::{
    Claim, Damaged, Evidence, Fault, FaultKind, Kept, KeptHeads, KnownLie, LostSpan, Served,
    Unproven,
};
pub use self::lookup::{Lookup, Reader};
pub use self::losses::lost_spans;
pub use self::lost_seal::LostSeal;
pub use self::memo::Memo;
pub use self::meter::Meter;
pub use self::question::{ChangeKind, Follow, Question, Scope, Subject};
pub use self::rule::{InSession, Sends, Window};
pub use self::seal::{Certified, Row, Seal};
pub use self::view::{FactsAt, Link, View};
