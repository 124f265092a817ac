use std::borrow::Borrow;

use serde::{Deserialize, Serialize};

use crate::{Incarnation, NodeId, PublicKey, Rosters, SecretKey, Signature};

/// Something that a node can sign.
pub trait Statement: Serialize {
    /// Unique among statements, so that a signature on one kind never passes for another.
    const KIND: &'static str;
}

/// A statement under a node's signature. It means nothing until [`Signed::verify`] passes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    pub signer: NodeId,
    pub roster_version: u32,
    pub incarnation: Incarnation,
    pub body: T,
    pub signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Forged {
    #[error("signed under roster version {0}, which this roster lacks")]
    UnknownVersion(u32),
    #[error("signed by a node that is not in the roster")]
    UnknownSigner,
    #[error("the signature does not match the roster's key")]
    Signature,
}

impl<T: Statement> Signed<T> {
    pub fn verify(&self, rosters: &Rosters) -> Result<(), Forged> {
        self.is_by(self.key(rosters)?, rosters).then_some(()).ok_or(Forged::Signature)
    }

    /// Whether it is signed with a key that a version after its own gives the signer.
    pub fn is_by_later_key(&self, rosters: &Rosters) -> bool {
        let keys = rosters.later_keys(self.signer, self.roster_version);
        keys.into_iter().any(|key| self.is_by(key, rosters))
    }

    /// The same as [`Self::verify`] on each, but quicker.
    pub fn verify_all(
        all: impl IntoIterator<Item = impl Borrow<Self>>,
        rosters: &Rosters,
    ) -> Result<(), Forged> {
        let parts = |one: &Self| Ok((one.key(rosters)?, one.signature, one.message(rosters)));
        let all = all.into_iter().map(|one| parts(one.borrow())).collect::<Result<Vec<_>, _>>()?;
        rosters.all_verify(all).then_some(()).ok_or(Forged::Signature)
    }

    fn key(&self, rosters: &Rosters) -> Result<PublicKey, Forged> {
        let version = self.roster_version;
        let roster = rosters.version(version).ok_or(Forged::UnknownVersion(version))?;
        Ok(roster.member(self.signer).ok_or(Forged::UnknownSigner)?.key)
    }

    fn is_by(&self, key: PublicKey, rosters: &Rosters) -> bool {
        rosters.verifies(key, &self.message(rosters), &self.signature)
    }

    fn message(&self, rosters: &Rosters) -> Vec<u8> {
        let Self { signer, roster_version, incarnation, body, signature: _ } = self;
        let context = rosters.context(*roster_version);
        crate::encode(&(T::KIND, context, roster_version, signer, incarnation, body))
    }
}

/// A node's key, with the context that each of its signatures covers.
#[derive(Clone)]
pub struct Signer {
    pub key: SecretKey,
    /// Must have `roster_version`.
    pub rosters: Rosters,
    pub roster_version: u32,
    pub node: NodeId,
    pub incarnation: Incarnation,
}

impl Signer {
    /// Signs as `node` under the latest roster.
    pub fn new(key: SecretKey, rosters: &Rosters, node: NodeId, incarnation: Incarnation) -> Self {
        let (rosters, roster_version) = (rosters.clone(), rosters.latest().version);
        Self { key, rosters, roster_version, node, incarnation }
    }

    /// Signs under the latest of `rosters` from now on.
    pub fn follow(&mut self, rosters: &Rosters) {
        (self.rosters, self.roster_version) = (rosters.clone(), rosters.latest().version);
    }

    pub fn sign<T: Statement>(&self, body: T) -> Signed<T> {
        let mut signed = Signed {
            signer: self.node,
            roster_version: self.roster_version,
            incarnation: self.incarnation,
            body,
            signature: Signature::default(),
        };
        signed.signature = self.key.sign(&signed.message(&self.rosters));
        signed
    }
}
