use inquest_roster::{Hash, NodeId, Position, Time};
use inquest_rules::Pattern;
use serde::{Deserialize, Serialize};

/// An explanation is a pure function of this and the sealed logs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub subject: Subject,
    pub scope: Scope,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    /// The last change in the window or, for an instant, at or before it.
    Why {
        node: NodeId,
        pattern: Pattern,
        change: Option<ChangeKind>,
    },
    /// One record. The window becomes the instant of that record.
    Event {
        node: NodeId,
        position: Position,
    },
    WhyNot {
        node: NodeId,
        pattern: Pattern,
    },
    /// Why the tuple never went away.
    WhyStill {
        node: NodeId,
        pattern: Pattern,
    },
    /// What the last change caused or, with no pattern, what all of the node's messages did.
    Effects {
        node: NodeId,
        pattern: Option<Pattern>,
    },
    History {
        node: NodeId,
        pattern: Pattern,
    },
    Get {
        node: NodeId,
        pattern: Pattern,
    },
    Find {
        pattern: Pattern,
    },
    /// The window's last burst of changes: why the old value ended, and why the new one holds.
    Burst {
        node: NodeId,
        pattern: Pattern,
    },
    /// Where the time went between the last change and its cause.
    WhyLate {
        node: NodeId,
        pattern: Pattern,
    },
    /// Which nodes were active at some time in the window.
    Members,
    /// Only gaps: what the feeds of these observed keys may have missed in the window, at one node or all.
    Unseen {
        node: Option<NodeId>,
        patterns: Vec<Pattern>,
    },
    /// `Get`, or else `History`, on one branch of a log that has had several histories.
    OnBranch {
        node: NodeId,
        pattern: Pattern,
        lists_changes: bool,
        /// The root of a branch that a recovery has left. None for the sealed log.
        branch: Option<Hash>,
    },
}

/// The time that a question is about. Both ends are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scope {
    pub from: Time,
    pub to: Time,
    /// Causes this much older than `from` are standing leaves.
    pub lookback_ms: u64,
}

/// Where a walk goes from each record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Follow {
    /// To its trigger and its supports.
    Causes,
    Effects,
    /// To its supports. Triggers are followed only along trails.
    Conditions,
    /// To its trigger alone.
    Triggers,
    /// As `Conditions`, but under a loop only as far as the value that is asked about still rests on them.
    Standing,
}

impl Question {
    /// What is asked of the log, once its branch is chosen.
    pub fn without_branch(&self) -> Self {
        let subject = match self.subject.clone() {
            Subject::OnBranch { node, pattern, lists_changes: true, .. } => {
                Subject::History { node, pattern }
            }
            Subject::OnBranch { node, pattern, .. } => Subject::Get { node, pattern },
            other => other,
        };
        Self { subject, ..*self }
    }

    pub fn follow(&self) -> Follow {
        match self.subject {
            Subject::Effects { .. } => Follow::Effects,
            Subject::Burst { .. } => Follow::Standing,
            Subject::WhyNot { .. } | Subject::WhyStill { .. } => Follow::Conditions,
            Subject::WhyLate { .. } => Follow::Triggers,
            _ => Follow::Causes,
        }
    }
}

impl Scope {
    pub fn is_instant(&self) -> bool {
        self.from >= self.to
    }

    /// The part of the window up to a time, or else that instant.
    pub fn until(&self, end: Time) -> Self {
        Self { from: self.from.min(end), to: self.to.min(end), ..*self }
    }

    /// Its last instant, with the same cutoff.
    pub fn end(&self) -> Self {
        Self { from: self.to, to: self.to, lookback_ms: self.to.ms_since(self.cutoff()) }
    }

    /// An instant with the millisecond before it. Unlike that of an instant, its check is not followed upstream.
    pub fn as_span(&self) -> Self {
        Self { from: self.from.min(self.to.minus_ms(1)), ..*self }
    }

    pub fn cutoff(&self) -> Time {
        self.from.minus_ms(self.lookback_ms)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    Appear,
    Flip,
    Disappear,
}

impl Subject {
    pub fn verb(&self) -> &'static str {
        match self {
            Self::Why { .. } | Self::Event { .. } | Self::Burst { .. } => "why",
            Self::WhyLate { .. } => "why-late",
            Self::WhyNot { .. } | Self::WhyStill { .. } => "why-not",
            Self::Effects { .. } => "effects",
            Self::History { .. } | Self::OnBranch { lists_changes: true, .. } => "history",
            Self::Get { .. } | Self::OnBranch { .. } => "get",
            Self::Find { .. } => "find",
            Self::Members => "members",
            Self::Unseen { .. } => "changes",
        }
    }

    /// The node that is asked, and what about.
    pub fn about(&self) -> (Option<NodeId>, Option<&Pattern>) {
        match self {
            Self::Why { node, pattern, .. }
            | Self::Burst { node, pattern }
            | Self::WhyLate { node, pattern }
            | Self::WhyNot { node, pattern }
            | Self::WhyStill { node, pattern }
            | Self::History { node, pattern }
            | Self::OnBranch { node, pattern, .. }
            | Self::Get { node, pattern } => (Some(*node), Some(pattern)),
            Self::Effects { node, pattern } => (Some(*node), pattern.as_ref()),
            Self::Event { node, .. } => (Some(*node), None),
            Self::Find { pattern } => (None, Some(pattern)),
            Self::Members => (None, None),
            Self::Unseen { node, patterns } => (*node, patterns.first()),
        }
    }
}
