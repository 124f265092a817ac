//! Why a part of an answer is missing, and whether asking again may fill it in.

use std::fmt;
use std::ops::Deref;

use inquest_lookups::{Cut, Loss};
use inquest_roster::{NodeId, Time};
use inquest_sealed::LostSpan;

use crate::prover::{Prover, Trust};

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Gap {
    pub node: NodeId,
    pub under: Option<usize>,
    pub reason: GapReason,
}

/// The gaps of an answer. A search can only add to them: see [`optional`](crate::optional).
pub struct Gaps(pub(crate) Vec<Gap>);

impl Deref for Gaps {
    type Target = [Gap];

    fn deref(&self) -> &[Gap] {
        &self.0
    }
}

impl Extend<Gap> for Gaps {
    fn extend<I: IntoIterator<Item = Gap>>(&mut self, gaps: I) {
        self.0.extend(gaps);
    }
}

/// Where a reason has a field `retry`, that says whether another log, or a later seal, may settle it.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum GapReason {
    /// Nobody served a page. The asker may have said why.
    Unserved(Option<String>),
    Cut(Cut),
    /// A search has met a fixed limit, which the sentence names.
    Limit(&'static str),
    TooLargeToCompare {
        retry: bool,
    },
    /// The sentence names the link.
    TooManyDisputes(String),
    /// The log is sealed only up to `end`, or not at all.
    Unsealed {
        end: Option<Time>,
        is_excluded: bool,
        is_silent: bool,
        retry: bool,
    },
    /// It only makes a search wary, and no answer lists it. See [`cut_offs`](super::cut_offs).
    CutOff,
    Malformed(&'static str),
    /// A loss that the log itself records.
    LoggedLoss(Loss),
    /// Writes that the log lacks, although it shows no loss.
    LostWrites(LostSpan),
    /// Old blocks that nobody has, as its node has admitted.
    LostPages(LostSpan),
    /// Blocks before this time were past a retention that has been raised since.
    Expired(Time),
    /// The notaries have lost seals, and no operator has recovered from that yet.
    RolledBack,
    LostSends {
        retry: bool,
    },
    LostMessage,
    /// Trials have run without the inputs that it lost.
    LostNotes,
    LostBlocks {
        retry: bool,
    },
    /// The roster notes that the log was once sealed up to this time.
    LostSeal(Time),
    TooManyLosses,
    LossesUnknown,
    /// The node was out at that time, and the roster does not say where its log ended.
    ExcludedWithoutEnd,
    ReadmittedWithoutEnd,
    /// A doubt about the question itself, which has no vertex to mark.
    Doubt {
        reason: String,
        retry: bool,
    },
}

impl Gap {
    /// Whether a sealed log has more to say than was read.
    pub fn is_undone_lookup(&self) -> bool {
        use GapReason::*;
        matches!(self.reason, Unserved(_) | Cut(_) | Limit(_) | LostPages(_) | Expired(_))
    }

    pub fn lacks_pages(&self) -> bool {
        matches!(self.reason, GapReason::Unserved(_) | GapReason::Cut(_))
    }

    /// Whether an answer at another time may have read what this one lacks.
    pub fn may_steer_a_search(&self) -> bool {
        use GapReason::*;
        self.retry() || matches!(self.reason, LoggedLoss(_) | LostPages(_) | LostNotes)
    }

    /// Whether asking again may fill it.
    pub fn retry(&self) -> bool {
        use GapReason::*;
        match self.reason {
            Unserved(_) | LostSeal(_) | LossesUnknown | RolledBack | CutOff => true,
            Cut(cut) => cut == inquest_lookups::Cut::OutOfTime,
            TooLargeToCompare { retry }
            | Unsealed { retry, .. }
            | LostSends { retry }
            | LostBlocks { retry }
            | Doubt { retry, .. } => retry,
            Limit(_) | TooManyDisputes(_) | Malformed(_) | LoggedLoss(_) | LostWrites(_)
            | LostPages(_) | Expired(_) | LostMessage | LostNotes | TooManyLosses
            | ExcludedWithoutEnd | ReadmittedWithoutEnd => false,
        }
    }
}

impl Prover<'_> {
    pub fn gap(&mut self, node: NodeId, under: Option<usize>, reason: GapReason) {
        let gap = Gap { node, under, reason };
        if gap.is_undone_lookup() {
            self.guessed_from.get_or_insert(self.vertices.len());
        }
        self.gaps.0.push(gap);
    }

    /// Whether a page was not served, or the asker had no time or memory for it.
    pub(crate) fn lacks_pages(&self) -> bool {
        self.gaps.iter().any(Gap::lacks_pages)
    }

    /// For a search that goes on by a default where it lacks a lookup. The complete answer may go another
    /// way there, so nothing that the search adds from then on is verified.
    pub fn doubt_guessed(&mut self) {
        for vertex in self.vertices.iter_mut().skip(self.guessed_from.unwrap_or(usize::MAX)) {
            vertex.trust.lower_to(Trust::listed("a lookup that led to it could not be made"));
        }
    }

    /// Runs a check. If any lookup in it was cut short or not served, it verifies nothing, whatever
    /// it has made of the rest: that lookup may be the one that proves a lie.
    pub(crate) fn in_full(&mut self, check: impl FnOnce(&mut Self) -> Trust) -> Trust {
        let earlier = self.gaps.len();
        let mut trust = check(self);
        if self.gaps[earlier..].iter().any(Gap::is_undone_lookup) {
            trust.lower_to(Trust::listed("one of its checks could not be made"));
        }
        trust
    }
}

impl fmt::Display for GapReason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Unserved(None) => "its log could not be fetched",
            Self::Unserved(Some(reason))
            | Self::TooManyDisputes(reason)
            | Self::Doubt { reason, .. } => reason,
            Self::Cut(Cut::OutOfTime) => {
                "the question ran out of time here, since it is too large or the asker is too busy"
            }
            Self::Cut(Cut::TooLarge) => "its part is too large to follow; narrow the question",
            Self::Limit(reason) => reason,
            Self::TooLargeToCompare { .. } => {
                "its part is too large to compare with its peers' logs; narrow the question"
            }
            Self::Unsealed { end: None, .. } => "it has sealed nothing",
            Self::Unsealed { end: Some(end), is_excluded: false, is_silent, .. } => {
                let since = if *is_silent { ", and has been silent since" } else { "" };
                return write!(f, "it has sealed its log only up to {end}{since}");
            }
            Self::CutOff => "it was cut off",
            Self::Unsealed { end: Some(end), .. } => {
                return write!(f, "the roster excludes it, and its log ends at {end}");
            }
            Self::Malformed(flaw) => return write!(f, "its sealed log is malformed: {flaw}"),
            Self::LoggedLoss(loss) => return loss.fmt(f),
            Self::LostWrites(LostSpan { from, until }) => {
                return write!(f, "it lacked writes from {from} to {until}");
            }
            Self::LostPages(LostSpan { from, until }) => {
                return write!(f, "no node has its blocks from {from} to {until}");
            }
            Self::Expired(time) => {
                return write!(
                    f,
                    "its log before {time} had expired when the retention was raised"
                );
            }
            Self::RolledBack => {
                "the notaries have lost seals, so it may lack writes; run `inquest recover`"
            }
            Self::LostSends { .. } => "it has lost sends that it had signed",
            Self::LostNotes => "it has lost a part of its log of that time",
            Self::LostMessage => "its log lacks a message that its peer has",
            Self::LostBlocks { .. } => {
                "its sealed log lacks blocks that it had signed before the notaries were restored"
            }
            Self::LostSeal(end) => {
                return write!(f, "the notaries have lost the seal of its log up to {end}");
            }
            Self::TooManyLosses => {
                "it has admitted more losses under one key than can be kept, so any time under \
                 that key may lack writes; `roster rotate` gives it a new one"
            }
            Self::LossesUnknown => "too few notaries said whether it has lost writes",
            Self::ExcludedWithoutEnd => {
                "the roster excludes it at that time, and its readmission notes no end of its log"
            }
            Self::ReadmittedWithoutEnd => {
                "its readmission does not note how much of its log was sealed before"
            }
        })
    }
}
