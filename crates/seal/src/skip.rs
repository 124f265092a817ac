//! Going on from a seal whose table no notary has.
//!
//! Nodes keep a seal's header and their own row, so after a quorum has lost its disks, that is all
//! that is left of the last seal. The next one follows its height, time and horizon, and takes its
//! rows from the latest whole seal that the notaries still have, the *base*. The leader sends the
//! base along with its changes, so that every notary can work out the table. That seal takes no
//! new head, so its rows [prove](crate::Rollback) to every node that later ones were lost.

use std::sync::Arc;

use bytes::Bytes;
use inquest_check::seal::{Excerpt, Seal};
use inquest_roster::{NodeId, Rosters, Time, decode, encode};

use crate::ledger::{Changes, Draft, Ledger, Tip};

#[derive(Clone)]
pub(crate) struct Skip {
    pub base: Arc<Ledger>,
    pub to: Arc<Excerpt>,
}

/// A leader's changes, and the base that they are to be made to, if that is not the last seal.
pub(crate) struct Proposed {
    pub changes: Changes,
    pub base: Option<Arc<Ledger>>,
}

impl Tip {
    /// As [`Tip::checked`], but also takes the ledger from before the first seal.
    pub fn checked_or_genesis(ledger: Arc<Ledger>, rosters: &Rosters) -> Option<Self> {
        let genesis = Self::genesis(rosters);
        if ledger == genesis.ledger { Some(genesis) } else { Self::checked(ledger, rosters) }
    }

    /// These rows under the header of a later seal. That is no certified seal, and never leaves.
    pub fn skipped_to(&self, later: &Excerpt, rosters: &Rosters) -> Self {
        let (header, certificate) = (later.header.clone(), later.certificate.clone());
        let seal = Arc::new(Seal { header, certificate, table: self.table().clone() });
        let ledger = Arc::new(Ledger { seal, peaks: self.ledger.peaks.clone() });
        Self {
            ledger,
            tree: self.tree.clone(),
            rosters: rosters.clone(),
            rollbacks: Vec::new(),
            last_rows: self.last_rows.clone(),
            disputed: self.disputed.clone(),
        }
    }

    pub fn excerpt(&self, node: NodeId) -> Arc<Excerpt> {
        Arc::new(self.seal().excerpt_from(&self.tree, node))
    }
}

impl Proposed {
    pub fn encode(changes: &Changes, skip: Option<&Skip>) -> Bytes {
        skip.map_or_else(|| encode(changes), |skip| encode(&(changes, &skip.base))).into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        match decode(bytes) {
            Ok(changes) => Some(Self { changes, base: None }),
            Err(_) => decode(bytes).ok().map(|(changes, base)| Self { changes, base: Some(base) }),
        }
    }

    /// The table of the seal after `tip`. A notary that skips cannot work it out without a base.
    pub fn draft(
        &self,
        (tip, skip): (&Tip, Option<&Skip>),
        time: Time,
        rosters: &Rosters,
    ) -> Option<Draft> {
        match &self.base {
            None => skip.is_none().then(|| tip.draft(&self.changes, time))?,
            Some(_) if !self.changes.heads.is_empty() => None,
            Some(base) => Tip::checked_or_genesis(base.clone(), rosters)?
                .skipped_to(&tip.excerpt(NodeId(0)), rosters)
                .draft(&self.changes, time),
        }
    }
}
