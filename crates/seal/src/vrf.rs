//! A leader's lot, from which its successors are drawn.
//!
//! It is the output of a verifiable random function (RFC 9381) under the leader's key. So there is
//! one for each leader and roster: a liar cannot try others, and nobody can work it out from the
//! roster. Only the choice of leaders rests on it, and no verdict.
//!
//! Its nonce is Ed25519's for a message of 32 bytes. A node's key must never sign one so short.

use inquest_roster::{Hash, NodeId, Rosters, SecretKey};
use vrf_rfc9381::ec::edwards25519::tai::{
    EdVrfEdwards25519Tai as Vrf, EdVrfEdwards25519TaiPublicKey as Public,
    EdVrfEdwards25519TaiSecretKey as Secret,
};
use vrf_rfc9381::{Prover, VRF, Verifier};

pub(crate) fn prove(key: &SecretKey, rosters: &Rosters, version: u32) -> Option<Vec<u8>> {
    Vrf.prove(&Secret::from_slice(key.seed()).ok()?, &input(rosters, version).0).ok()
}

/// The lot, if the proof is `leader`'s. Like its votes, it may be under a later key.
pub(crate) fn open(proof: &[u8], leader: NodeId, rosters: &Rosters, version: u32) -> Option<Hash> {
    let (listed, input) = (rosters.version(version)?.member(leader)?.key, input(rosters, version));
    let mut keys = [listed].into_iter().chain(rosters.later_keys(leader, version));
    let output =
        keys.find_map(|key| Vrf.verify(&Public::from_slice(&key.0).ok()?, &input.0, proof).ok())?;
    Some(Hash::of("lot", &output))
}

/// A node that joins or changes its key may know the whole of the next roster, and try keys until
/// one gives a lot that suits it. It cannot know the root's signature.
fn input(rosters: &Rosters, version: u32) -> Hash {
    Hash::of_value("lot input", &rosters.signature(version))
}

#[cfg(test)]
mod tests {
    use inquest_roster::{Member, Roster, Standing, Timing};

    use super::*;

    #[test]
    fn only_the_leaders_own_proof_under_this_roster_opens() {
        let key = |seed| SecretKey::from_seed([seed; 32]);
        let nodes = [1, 2].map(|seed| Member {
            name: format!("r-{seed}"),
            key: key(seed).public(),
            address: String::new(),
            standing: Standing::Active,
        });
        let roster = |version| Roster {
            version,
            nodes: nodes.clone().into(),
            operators: Vec::new(),
            program: String::new(),
            timing: Timing::default(),
        };
        let rosters = Rosters::found(&key(0), roster(0)).unwrap();
        let rosters = rosters.extended(&key(0), roster(1)).unwrap();
        let opens = |proof: &[u8], node, version| open(proof, NodeId(node), &rosters, version);

        let proof = prove(&key(1), &rosters, 0).unwrap();
        let next = opens(&prove(&key(1), &rosters, 1).unwrap(), 0, 1).unwrap();
        assert_ne!(opens(&proof, 0, 0).unwrap(), next);
        assert_eq!([opens(&proof, 1, 0), opens(&proof, 0, 1), opens(&proof, 2, 0)], [None; 3]);
        for index in 0..proof.len() {
            let mut changed = proof.clone();
            changed[index] ^= 0x80;
            assert_eq!([opens(&changed, 0, 0), opens(&proof[..index], 0, 0)], [None; 2]);
        }
    }
}
