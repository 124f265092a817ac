//! A leader's lot, from which its successors are drawn.
//!
//! It is the output of a verifiable random function (RFC 9381) under the leader's key. So there is
//! one for each leader and roster: a liar cannot try others, and nobody can work it out from the
//! roster. Only the choice of leaders rests on it, and no verdict.

use inquest_roster::{Hash, NodeId, Rosters, SecretKey};
use vrf_rfc9381::ec::edwards25519::tai::{
    EdVrfEdwards25519Tai as Vrf, EdVrfEdwards25519TaiPublicKey as Public,
    EdVrfEdwards25519TaiSecretKey as Secret,
};
use vrf_rfc9381::{Prover, VRF, Verifier};

pub(crate) fn prove(key: &SecretKey, rosters: &Rosters, version: u32) -> Option<Vec<u8>> {
    Vrf.prove(&Secret::from_slice(key.seed()).ok()?, &input(rosters, version).0).ok()
}

/// The lot, if the proof is `leader`'s.
pub(crate) fn open(proof: &[u8], leader: NodeId, rosters: &Rosters, version: u32) -> Option<Hash> {
    let key = Public::from_slice(&rosters.version(version)?.member(leader)?.key.0).ok()?;
    let output = Vrf.verify(&key, &input(rosters, version).0, proof).ok()?;
    Some(Hash::of("lot", &output))
}

/// Covers the keys, so that nobody can make a key to suit it.
fn input(rosters: &Rosters, version: u32) -> Hash {
    Hash::of_value("lot input", &(rosters.cluster(), rosters.version(version)))
}
