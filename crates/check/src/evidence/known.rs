//! Evidence that has been checked once, for use in many answers.

use crate::{Cluster, Evidence, Fault, FaultKind};

/// A proven lie, under a key that its node still had when this was checked.
#[derive(Debug)]
pub struct KnownLie {
    evidence: Evidence,
    fault: Fault,
}

impl KnownLie {
    pub fn check(evidence: Evidence, cluster: &Cluster) -> Option<Self> {
        let fault = evidence.verify(cluster).ok().filter(|fault| fault.kind == FaultKind::Lied)?;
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
