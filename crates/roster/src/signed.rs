use std::borrow::Borrow;

use serde::{Deserialize, Serialize};

use crate::{Hash, Incarnation, NodeId, PublicKey, Rosters, SecretKey, Signature};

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
        let genuine =
            self.key(rosters)?.verifies(&self.message(rosters.cluster()), &self.signature);
        genuine.then_some(()).ok_or(Forged::Signature)
    }

    /// The same as [`Self::verify`] on each, but quicker.
    pub fn verify_all(
        all: impl IntoIterator<Item = impl Borrow<Self>>,
        rosters: &Rosters,
    ) -> Result<(), Forged> {
        let parts =
            |one: &Self| Ok((one.key(rosters)?, one.signature, one.message(rosters.cluster())));
        let all = all.into_iter().map(|one| parts(one.borrow())).collect::<Result<Vec<_>, _>>()?;
        PublicKey::all_verify(&all).then_some(()).ok_or(Forged::Signature)
    }

    fn key(&self, rosters: &Rosters) -> Result<PublicKey, Forged> {
        let version = self.roster_version;
        let roster = rosters.version(version).ok_or(Forged::UnknownVersion(version))?;
        Ok(roster.member(self.signer).ok_or(Forged::UnknownSigner)?.key)
    }

    fn message(&self, cluster: Hash) -> Vec<u8> {
        let Self { signer, roster_version, incarnation, body, signature: _ } = self;
        crate::encode(&(T::KIND, cluster, roster_version, signer, incarnation, body))
    }
}

/// A node's key, with the context that each of its signatures covers.
#[derive(Clone)]
pub struct Signer {
    pub key: SecretKey,
    pub cluster: Hash,
    pub roster_version: u32,
    pub node: NodeId,
    pub incarnation: Incarnation,
}

impl Signer {
    /// Signs as `node` under the latest roster.
    pub fn new(key: SecretKey, rosters: &Rosters, node: NodeId, incarnation: Incarnation) -> Self {
        let (cluster, roster_version) = (rosters.cluster(), rosters.latest().version);
        Self { key, cluster, roster_version, node, incarnation }
    }

    pub fn sign<T: Statement>(&self, body: T) -> Signed<T> {
        let mut signed = Signed {
            signer: self.node,
            roster_version: self.roster_version,
            incarnation: self.incarnation,
            body,
            signature: Signature::default(),
        };
        signed.signature = self.key.sign(&signed.message(self.cluster));
        signed
    }
}
