//! What a check makes of a vertex or a claim.

use inquest_roster::NodeId;

/// Ordered so that each check can only lower what an earlier one left.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trust {
    /// How every vertex starts. An answer shows it as unverified.
    Unchecked,
    Verified,
    Unverified(Doubt),
    Faulty(String),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Doubt {
    pub(crate) reason: String,
    pub(crate) kind: DoubtKind,
    /// The node upstream at which it arose.
    pub(crate) upstream: Option<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DoubtKind {
    /// A gap or a proven lie of the answer stands for it.
    Listed,
    /// It comes from a proven loss, so no other log can settle it.
    Loss,
    Unlisted,
}

impl Trust {
    pub fn unverified(reason: impl Into<String>) -> Self {
        Self::doubt(DoubtKind::Unlisted, reason)
    }

    /// For a doubt that comes with its own gap or fault.
    pub fn listed(reason: impl Into<String>) -> Self {
        Self::doubt(DoubtKind::Listed, reason)
    }

    pub(crate) fn doubt(kind: DoubtKind, reason: impl Into<String>) -> Self {
        Self::Unverified(Doubt { reason: reason.into(), kind, upstream: None })
    }

    /// For a step that a proven lie on one of its links leaves in doubt, but does not show false.
    pub(crate) fn beside_a_lie(self) -> Self {
        match self {
            Self::Faulty(_) => Self::listed("its node lied about a link that it depends on"),
            other => other,
        }
    }

    pub fn lower_to(&mut self, other: Self) {
        if std::mem::discriminant(self) != std::mem::discriminant(&other) && other > *self {
            *self = other;
        }
    }
}
