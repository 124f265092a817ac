//! Evidence that has been checked once, for use in many answers.

use std::sync::Arc;

use inquest_roster::{Hash, PublicKey, encode};
use parking_lot::Mutex;

use crate::{Cluster, Evidence, Fault, FaultKind};

/// A proven lie, under a key that its node still had when this was checked. Or an admitted [`LostSpan`](crate::LostSpan), under any key.
/// Or genuine [`Kept`](crate::Kept) heads, whose fault names their owner and is never shown.
#[derive(Debug)]
pub struct KnownLie {
    evidence: Evidence,
    fault: Fault,
    key: PublicKey,
    is_under_former_key: bool,
    /// The roster version that it was checked under.
    version: u32,
    /// What the last check under another version gave.
    rechecked: Mutex<Option<(u32, Option<Arc<Self>>)>>,
}

impl KnownLie {
    pub fn check(evidence: Evidence, cluster: &Cluster) -> Option<Self> {
        let matters = |it: &Fault| it.kind == FaultKind::Lied || evidence.lost_span().is_some();
        let fault = match evidence.kept() {
            Some(kept) => kept.check(cluster).ok()?,
            None => evidence.verify(cluster).ok().filter(matters)?,
        };
        let signer = evidence.kept().map_or(fault.node, |kept| kept.heads.signer);
        let key = cluster.rosters().version(evidence.roster_version())?.member(signer)?.key;
        let is_own = !evidence.has_lapsed(cluster) && !evidence.is_inherited(cluster);
        is_own.then_some(Self {
            is_under_former_key: evidence.is_under_former_key(cluster),
            evidence,
            fault,
            key,
            version: cluster.roster().version,
            rechecked: None.into(),
        })
    }

    /// The same, from the cluster's [`Memo`](crate::Memo) if it has passed before.
    pub fn check_once(evidence: Evidence, cluster: &Cluster) -> Option<Arc<Self>> {
        let bytes = encode(&(cluster.rosters().fingerprint(), &evidence));
        let (name, memo) = (Hash::of("known lie", &bytes), cluster.memo());
        memo.get(name)
            .or_else(|| Some(memo.keep(name, Self::check(evidence, cluster)?, bytes.len())))
    }

    /// As a check under `cluster` finds it. The words for a fault depend on the roster, and whoever
    /// has a replaced key can make evidence against that key at will.
    pub fn under(self: Arc<Self>, cluster: &Cluster) -> Option<Arc<Self>> {
        let version = cluster.roster().version;
        if version == self.version {
            return Some(self);
        }
        let mut rechecked = self.rechecked.lock();
        rechecked.take_if(|(other, _)| *other != version);
        let check = || (version, Self::check(self.evidence.clone(), cluster).map(Arc::new));
        rechecked.get_or_insert_with(check).1.clone()
    }

    pub fn evidence(&self) -> &Evidence {
        &self.evidence
    }

    pub fn fault(&self) -> &Fault {
        &self.fault
    }

    /// The key of the accused that it is signed with. For kept heads, that of the witness.
    pub fn key(&self) -> PublicKey {
        self.key
    }

    /// Only a lost span can be. It still makes a gap, but its fault is not shown.
    pub fn is_under_former_key(&self) -> bool {
        self.is_under_former_key
    }
}
