//! The last step of coming back: the node tells its witnesses where it will go on from.
//!
//! Another process with this key may still be running. A witness stores the claim before it answers,
//! and repeats it in each acknowledgement. So whatever that process has promised its clients is in
//! the answers, and it promises nothing more until a seal has decided between the two.

use std::collections::BTreeSet;

use inquest_roster::{NodeId, Time};

use super::{LAST_WITNESS_MS, Resume};
use crate::copies::{CopyMessage, Outbox};

pub(super) struct Claim {
    pub resume: Resume,
    pub since: Time,
    /// Those that have shown a tail, or are named by the seal, and have not yet answered.
    unanswered: BTreeSet<NodeId>,
    /// Those that had answered before the claim was made.
    awake: BTreeSet<NodeId>,
}

impl Claim {
    pub fn new(resume: Resume, now: Time, named: &[NodeId], awake: BTreeSet<NodeId>) -> Self {
        let unanswered = named.iter().chain(&awake).copied().collect();
        Self { resume, since: now, unanswered, awake }
    }

    pub fn ask(&self, out: &mut Outbox) {
        let claim = CopyMessage::Claim(self.resume.head.blocks);
        out.extend(self.unanswered.iter().map(|&node| (node, claim.clone())));
    }

    pub fn answered(&mut self, from: NodeId) {
        self.unanswered.remove(&from);
    }

    pub fn awaits(&self, node: NodeId) -> bool {
        self.unanswered.contains(&node)
    }

    /// Whether all who were awake have answered, so that there is nobody new to wait for.
    pub fn is_answered(&self) -> bool {
        self.awake.is_disjoint(&self.unanswered)
    }

    pub fn is_overdue(&self, now: Time) -> bool {
        now.ms_since(self.since) >= LAST_WITNESS_MS
    }
}
