//! The kernel: a [`Draft`] goes in, and a [`Checked`] comes out. Nothing else can verify a vertex.
//!
//! A search proposes the vertices and their links. It may have a vertex checked early, to steer by the
//! result, and that check is then not made again. But it cannot choose what the check is, or leave one out.
//!
//! | the kernel vouches that                                               | where                         |
//! |-----------------------------------------------------------------------|-------------------------------|
//! | each page hangs from a head in a certified seal                       | `Verifier`, `LogCheck`        |
//! | the root and the lists are what the question asks for                 | [`question`]                  |
//! | each record passes its checks, and each absence is true               | [`records`], [`absences`]     |
//! | each link holds, and links tie each verified vertex to the question   | [`links`], [`connection`]     |
//! | whatever a step cites is shown, traced to inputs, or a gap            | [`links`], [`trace`]          |
//! | whatever decides an absence is traced to inputs, or a gap             | [`trace`]                     |
//! | each listed loss that touches the answer is a gap                     | `losses`                      |
//! | gaps and faults only grow, and only an answer with no gap is complete | `optional`                    |
//! | a node is named only with evidence that has been checked              | `prover::faults`              |
//!
//! It runs no trials. See [`links`] for what it demands of a link that only a trial shows.

mod absences;
mod connection;
mod links;
mod mark;
mod question;
mod records;
mod trace;

use foldhash::HashSet;
use inquest_roster::Time;
use inquest_sealed::answer::Status;
use inquest_sealed::cap::Limits;

pub use self::connection::under_circles;
pub(crate) use self::mark::Mark;
pub use self::question::{CHANGES_BESIDE, CHANGES_IN_HISTORY};
pub(crate) use self::records::{Compared, NO_EVIDENCE};
pub use self::trace::DeadEnds;
use crate::prover::{Body, Id, Prover, Trust};

/// From a vertex to one that is further from the question.
pub type Link = (usize, usize);

/// What a search says about the [`Prover`]'s vertices, beside their edges. Nothing here is trusted.
#[derive(Clone, Default)]
pub struct Draft {
    /// The root, and any other vertices that are what was asked about.
    pub starts: Vec<usize>,
    /// The links that are no edges.
    pub behind: Vec<Link>,
    /// The edges that are to tie nothing to the question.
    pub loose: HashSet<Link>,
    /// See [`Prover::check_absent`].
    pub stood: Option<Time>,
    pub dead_ends: DeadEnds,
}

/// What has been checked early. Only the kernel can read or write it.
#[derive(Default)]
pub struct Ledger<'w> {
    absences: absences::Ledger<'w>,
    links: links::Ledger,
    question: question::Ledger<'w>,
    records: records::Ledger,
    trace: trace::Ledger<'w>,
}

/// The parts of a draft that hold. The default verifies nothing.
#[derive(Default)]
pub struct Checked {
    starts: HashSet<usize>,
    behind: HashSet<Link>,
    /// The links that only a trial can show in full.
    tried: Vec<Link>,
    /// For each vertex, how many edges it had when those were checked.
    edges: Vec<usize>,
    /// Empty until [`Checked::connect`] has been called.
    connected: Vec<bool>,
    /// Whether every check has been made, and whether [`Checked::connect`] has taken in the evidence since.
    is_whole: bool,
    has_evidence: bool,
    limits: Limits,
}

impl Prover<'_> {
    /// Makes every check that has yet to be made. The result is of no use while findings are wanted.
    pub fn check(&mut self, draft: &Draft) -> Checked {
        let mut checked = Checked::default();
        // A search that lacks a finding has stopped half-way.
        if self.wanted.is_empty() && self.put_aside.is_empty() {
            self.check_facts(draft.stood);
            checked.starts = self.check_question(&draft.starts);
            self.check_links(draft, &mut checked);
            checked.is_whole = true;
        }
        checked.limits = self.finish_trace(&draft.dead_ends);
        self.check_directories_once();
        self.agree_on_sends();
        self.agree_on_cursors();
        self.note_losses();
        checked
    }

    /// Checks each vertex by itself.
    pub fn check_facts(&mut self, stood: Option<Time>) {
        let is_open = |it: &Self, at: usize| it.vertices[at].trust == Trust::Unchecked;
        for at in 0..self.vertices.len() {
            match (&self.vertices[at].id, &self.vertices[at].body) {
                _ if !is_open(self, at) => {}
                (_, Body::Step(_)) => self.check_records(at),
                (Id::InFlight(..), _) => self.check_in_flight(at),
                (_, Body::Absence) => self.check_any_absence(at, stood),
                (_, Body::Observed(_)) => self.check_observed(at),
                // No log has these.
                (_, Body::Message { .. } | Body::Noted(_)) => {}
            }
        }
        self.check_grounds_of_absences();
        self.replay_beside_losses();
    }
}

impl Checked {
    /// With the reason, unless it is verified.
    pub fn status(&self, prover: &Prover, at: usize) -> (Status, Option<String>) {
        let vertex = &prover.vertices[at];
        // A search holds the vertices between the checks, so this must still be the one that has passed them.
        let is_the_same = || {
            vertex.trust.is_of(at)
                && prover.index_of(&vertex.id) == Some(at)
                && vertex.is_as_named()
        };
        match &*vertex.trust {
            Trust::Verified if self.connected.get(at) == Some(&true) && is_the_same() => {
                (Status::Verified, None)
            }
            Trust::Verified | Trust::Unchecked => {
                (Status::Unverified, Some("it was not checked".to_owned()))
            }
            Trust::Unverified(doubt) => (Status::Unverified, Some(doubt.reason.clone())),
            Trust::Faulty(reason) => (Status::Faulty, Some(reason.clone())),
        }
    }

    /// Whether nothing is missing that any part of the work has needed.
    pub fn is_complete(&self, prover: &Prover) -> bool {
        let lacks_nothing = prover.wanted.is_empty() && prover.put_aside.is_empty();
        (self.is_whole && self.has_evidence && lacks_nothing)
            && (prover.gaps.is_empty() && !prover.deferred.has_gaps())
    }

    pub fn tried(&self) -> &[Link] {
        &self.tried
    }

    /// Where its own checks stopped early.
    pub fn limits(&self) -> &Limits {
        &self.limits
    }
}
