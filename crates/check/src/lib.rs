//! All that a third party must trust: evidence, verdicts and answers. No I/O.
//!
//! A [`Question`] is answered by a [`Walk`]. The walk hands out one [`Job`] for each log that it
//! needs; the caller fetches the pages that the job requests, and the node at the other end picks
//! them with [`serve`]. Both ends run the same [`Look`]s. The `verdict` module joins what the looks
//! found across logs, and alone decides what is verified. [`check_file`] repeats a walk offline.

pub mod answer;
mod cluster;
pub mod evidence;
mod fetched;
mod job;
mod look;
mod lookup;
mod pace;
mod question;
mod saved;
pub mod seal;
mod serve;
mod verdict;
mod view;
mod walk;
mod word;

pub use answer::Answer;
pub use cluster::{BadProgram, Cluster};
pub use evidence::{Claim, Damaged, Evidence, Fault, FaultKind, Served, Unproven};
pub use fetched::PageCache;
pub use job::{Job, MAX_TASKS_PER_LOG, Progress};
pub use look::{Family, Frame, Look, Received, Rigour, Task, Told, Window};
pub use lookup::{Lookup, Reader};
pub use question::{ChangeKind, Question, Scope, Subject};
pub use saved::{
    CHECKER, Checked, Content, Match, Proof, Rejected, check_file, save_answer, save_evidence,
};
pub use seal::{Certified, Row, Seal};
pub use serve::{MAX_REPLY_BYTES, Reply, Request, serve};
pub use view::{FactsAt, Link, View};
pub use walk::{Refused, Verdict, Walk};
pub use word::{Hearsay, Remark, Topic, Word};
