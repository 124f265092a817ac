//! Evidence that has been checked once, for use in many answers.

use crate::{Cluster, Evidence, Fault, FaultKind};

/// A proven lie or an admitted [`LostSpan`](crate::LostSpan), under a key that its node still had when this was checked.
#[derive(Debug)]
pub struct KnownLie {
    evidence: Evidence,
    fault: Fault,
}

impl KnownLie {
    pub fn check(evidence: Evidence, cluster: &Cluster) -> Option<Self> {
        let matters = |it: &Fault| it.kind == FaultKind::Lied || evidence.lost_span().is_some();
        let fault = evidence.verify(cluster).ok().filter(matters)?;
        let is_own = !evidence.is_under_former_key(cluster) && !evidence.is_inherited(cluster);
        is_own.then_some(Self { evidence, fault })
    }

    pub fn evidence(&self) -> &Evidence {
        &self.evidence
    }

    pub fn fault(&self) -> &Fault {
        &self.fault
    }
}
