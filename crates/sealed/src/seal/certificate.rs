//! Votes, and a quorum of them.

use inquest_roster::{Hash, Incarnation, NodeId, Rosters, Signature, Signed, Statement};
use serde::{Deserialize, Serialize};

use super::{Header, Uncertified};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Phase {
    Prevote,
    Precommit,
}

/// A correct notary signs one header at most for each height, round and phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub height: u64,
    pub round: u32,
    pub phase: Phase,
    pub header: Hash,
}

impl Statement for Vote {
    const KIND: &'static str = "vote";
}

impl Vote {
    /// Whether signing both is voting twice.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.header != other.header && *self == Self { header: self.header, ..*other }
    }
}

/// Votes for one header in one round and phase.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    pub round: u32,
    /// By ascending signer.
    pub signatures: Vec<(NodeId, Incarnation, Signature)>,
}

impl Certificate {
    pub fn of(round: u32, votes: impl IntoIterator<Item = Signed<Vote>>) -> Self {
        let signature = |vote: Signed<Vote>| (vote.signer, vote.incarnation, vote.signature);
        let mut signatures: Vec<_> = votes.into_iter().map(signature).collect();
        signatures.sort_by_key(|&(signer, ..)| signer);
        Self { round, signatures }
    }

    pub fn signers(&self) -> impl Iterator<Item = NodeId> {
        self.signatures.iter().map(|&(signer, ..)| signer)
    }

    /// Whether liars, with the notaries that they can mislead after a lost disk, are too few to have
    /// signed it, by the latest roster. [`Self::verify`] does not say that: the liars of a fleet that
    /// has grown, or the thieves of replaced keys, can be a quorum of an early version's notaries.
    pub fn has_correct_signer(&self, header: &Header, rosters: &Rosters) -> bool {
        let (latest, duties) = (rosters.latest(), rosters.duties());
        let key_then = |node| Some(rosters.version(header.roster_version)?.member(node)?.key);
        let still_listed = |&node: &NodeId| {
            latest.is_active(node) && latest.member(node).map(|now| now.key) == key_then(node)
        };
        self.signers().filter(still_listed).count() > duties.max_misled()
    }

    /// Checks that a quorum of the header's notaries voted for it in `phase`. A seat is the node's,
    /// so it may vote with a key that it has been given since. Otherwise new keys for a third of the
    /// notaries could never be sealed.
    pub fn verify(
        &self,
        header: &Header,
        phase: Phase,
        rosters: &Rosters,
    ) -> Result<(), Uncertified> {
        let roster_version = header.roster_version;
        let duties =
            rosters.duties_at(roster_version).ok_or(Uncertified::UnknownVersion(roster_version))?;
        let (signed, quorum) = (self.signatures.len(), duties.quorum());
        if signed < quorum {
            return Err(Uncertified::NoQuorum { signed, quorum });
        }
        let distinct = self.signers().is_sorted_by(|a, b| a < b);
        if !distinct || !self.signers().all(|signer| duties.is_notary(signer)) {
            return Err(Uncertified::Signers);
        }
        let body = Vote { height: header.height, round: self.round, phase, header: header.hash() };
        let votes = self.signatures.iter().map(|&(signer, incarnation, signature)| Signed {
            signer,
            roster_version,
            incarnation,
            body,
            signature,
        });
        let by_listed_key = votes.clone().filter(|vote| !vote.is_by_later_key(rosters));
        Signed::verify_all(votes, rosters)
            .or_else(|_| Signed::verify_all(by_listed_key, rosters))
            .map_err(|_| Uncertified::Signature)
    }
}
