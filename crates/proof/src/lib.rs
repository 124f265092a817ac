//! What is verified, and who is named. No I/O.
//!
//! A [`Verifier`] holds one question under one seal. A search adds vertices to a [`Prover`] and hands over a
//! [`Draft`]. Start reading at `kernel.rs`.

mod accounts;
mod addresses;
mod away;
mod cells;
mod confront;
mod cut_offs;
mod directories;
mod findings;
mod gaps;
mod kernel;
mod known;
mod losses;
mod members;
mod notes;
mod optional;
mod parallel;
mod prover;
mod receives;
mod retry;
mod screen;
mod sends;
mod strangers;
mod verifier;
mod work;

pub use self::cells::MANY_VERTICES;
pub use self::cut_offs::CutOffs;
pub use self::findings::{AtHand, Findings, Taken};
pub use self::gaps::{Gap, GapReason};
pub use self::kernel::{
    CHANGES_BESIDE, CHANGES_IN_HISTORY, Checked, DeadEnds, Draft, Link, under_circles,
};
pub use self::notes::{Lookups, NOTES_WITHHELD, Unfiled};
pub use self::parallel::map;
pub use self::prover::{Body, Id, Prover, Trust, Vertex};
pub use self::receives::{Named, is_prompt};
pub use self::retry::{Retries, Retry};
pub use self::strangers::asked_of_strangers;
pub use self::verifier::{Refused, Verifier};
pub use self::work::MAX_TRIED;
