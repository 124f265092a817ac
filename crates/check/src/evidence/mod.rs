//! Accusations as data: what convinces a checker that has only the roster.
//!
//! Evidence always ends in the accused's own signature. Most of it is a [`Claim`], the accused's
//! signed head, and the pages that testing the claim reads. Silence is never evidence.

mod claim;
mod fault;
mod statements;

pub use claim::{Claim, Lookup};
pub use fault::{Fault, FaultKind};
pub use statements::{Damaged, Served};

use inquest_log::{Commitment, Head, Packed, PageId, PageRef, Pages, Unread};
use inquest_roster::{Forged, Hash, NodeId, Signed};
use serde::{Deserialize, Serialize};

use crate::Cluster;
use crate::seal::Vote;

/// An accusation. It means nothing until [`Evidence::verify`] passes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Evidence {
    /// `claim` holds of the log under `head`.
    Log { head: Signed<Head>, claim: Claim, pages: Vec<Packed> },
    /// Two heads that no one log has.
    TwoHeads(Box<[Signed<Head>; 2]>),
    /// Two commitments that no one log gives.
    TwoCommitments(Box<[Signed<Commitment>; 2]>),
    /// A notary's votes for two seals at one height, round and phase.
    TwoVotes(Box<[Signed<Vote>; 2]>),
    /// The owner served other content for a page than the one that `path` leads to from `head`.
    FalseReply {
        head: Signed<Head>,
        served: Box<Signed<Served>>,
        listed: Vec<(PageId, Hash)>,
        path: Vec<Packed>,
    },
    /// The owner says that it cannot read a page of its log.
    Damage(Signed<Damaged>),
}

/// Why evidence proves nothing.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Unproven {
    #[error("a statement in it is forged: {0}")]
    Forged(#[from] Forged),
    #[error("its pages do not settle the claim: {0}")]
    Unread(#[from] Unread),
    #[error("what it claims is not true of the statements in it")]
    False,
}

impl Evidence {
    /// Tests `claim` on the log under `head`, and keeps the pages that this read. `None` if the
    /// claim is false.
    pub fn prove(
        _cluster: &Cluster,
        _head: &Signed<Head>,
        _pages: &dyn Pages,
        _claim: Claim,
    ) -> Result<Option<Self>, Unread> {
        Ok(None)
    }

    /// Evidence from an owner's reply, which listed other content for `wrong`. `pages` must hold
    /// the true pages above it, as it does after a lookup that ended in [`Unread::Wrong`].
    pub fn false_reply(
        _head: &Signed<Head>,
        _served: &Signed<Served>,
        _listed: &[(PageId, Hash)],
        _pages: &dyn Pages,
        _wrong: &PageRef,
    ) -> Option<Self> {
        None
    }

    /// Whom it accuses, whether or not it is true.
    pub fn accused(&self) -> NodeId {
        match self {
            Self::Log { head, .. } | Self::FalseReply { head, .. } => head.signer,
            Self::TwoHeads(heads) => heads[0].signer,
            Self::TwoCommitments(commitments) => commitments[0].signer,
            Self::TwoVotes(votes) => votes[0].signer,
            Self::Damage(damaged) => damaged.signer,
        }
    }

    pub fn verify(&self, _cluster: &Cluster) -> Result<Fault, Unproven> {
        Err(Unproven::False)
    }
}
