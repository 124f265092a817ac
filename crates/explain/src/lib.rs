//! The searches that propose an explanation, and its rendering as an answer. No I/O.
//!
//! Nothing here can verify a vertex: statuses come from `inquest_proof`. Start reading at `verdict.rs`.

mod absences;
mod bursts;
mod claims;
mod deadlines;
mod differences;
mod draft;
mod edges;
mod effects;
mod fallbacks;
mod former;
mod graph;
mod leads;
mod needed_ends;
mod notes;
mod observed;
mod programs;
mod render;
mod start;
mod taint;
mod trails;
mod verdict;
mod waits;

pub use self::verdict::{Conclude, Verdict};
