use std::sync::Arc;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use chacha20::ChaCha20Rng;
use chacha20::rand_core::SeedableRng;
use serde::{Deserialize, Serialize};

use crate::Hash;

/// An Ed25519 public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicKey(#[serde(with = "hex")] pub [u8; 32]);

impl PublicKey {
    /// Accepts the signatures that ZIP 215 does, so that a batch accepts the same ones as a single
    /// check. AWS-LC is quicker for one, and accepts all of them but some that a signer has bent.
    pub fn verifies(&self, message: &[u8], signature: &Signature) -> bool {
        UnparsedPublicKey::new(&ED25519, &self.0).verify(message, signature.as_bytes()).is_ok()
            || batch_verifies(&[(*self, *signature, message.to_vec())])
    }

    /// The same as [`Self::verifies`] on each, at half the cost.
    pub(crate) fn all_verify(signed: &[(Self, Signature, Vec<u8>)]) -> bool {
        if signed.len() < MIN_BATCH {
            return signed.iter().all(|(key, signature, message)| key.verifies(message, signature));
        }
        batch_verifies(signed)
    }
}

const MIN_BATCH: usize = 4;

fn batch_verifies(signed: &[(PublicKey, Signature, Vec<u8>)]) -> bool {
    let mut batch = ed25519_zebra::batch::Verifier::new();
    for (key, Signature([r, s]), message) in signed {
        let signature = ed25519_zebra::Signature::from_components(*r, *s);
        batch.queue((key.0.into(), signature, message));
    }
    // The weights follow from the whole batch, so no signer can foresee them.
    batch.verify(ChaCha20Rng::from_seed(Hash::of_value("batch", signed).0)).is_ok()
}

/// An Ed25519 signature, in two halves because serde's arrays stop at 32.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

impl Signature {
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        match bytes.as_chunks() {
            (&[r, s], []) => Some(Self([r, s])),
            _ => None,
        }
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_flattened()
    }
}

/// An Ed25519 private key.
#[derive(Clone)]
pub struct SecretKey {
    seed: [u8; 32],
    pair: Arc<Ed25519KeyPair>,
}

impl SecretKey {
    pub fn generate() -> Self {
        let mut seed = [0; 32];
        aws_lc_rs::rand::fill(&mut seed).expect("the system has a random source");
        Self::from_seed(seed)
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed");
        Self { seed, pair: Arc::new(pair) }
    }

    pub fn seed(&self) -> &[u8; 32] {
        &self.seed
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.pair.public_key().as_ref().try_into().expect("public keys are 32 bytes"))
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature::from_bytes(self.pair.sign(message).as_ref()).expect("signatures are 64 bytes")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn batch() -> Vec<(PublicKey, Signature, Vec<u8>)> {
        let keys = (0..8).map(|seed| SecretKey::from_seed([seed; 32]));
        keys.map(|key| (key.public(), key.sign(b"text"), b"text".to_vec())).collect()
    }

    #[test]
    fn one_bad_signature_fails_a_batch() {
        assert!(PublicKey::all_verify(&batch()));
        for index in 0..8 {
            let mut signed = batch();
            signed[index].2.push(0);
            assert!(!PublicKey::all_verify(&signed));
            assert!(!signed[index].0.verifies(&signed[index].2, &signed[index].1));
        }
    }

    #[test]
    fn a_bent_signature_passes_alone_as_it_does_in_a_batch() {
        // The key is the neutral point and R has order 4, so only a cofactored check accepts this.
        let mut neutral = [0; 32];
        neutral[0] = 1;
        let (key, bent) = (PublicKey(neutral), Signature([[0; 32]; 2]));
        assert!(UnparsedPublicKey::new(&ED25519, &key.0).verify(b"", bent.as_bytes()).is_err());
        assert!(key.verifies(b"", &bent));
        assert!(PublicKey::all_verify(&[batch(), vec![(key, bent, Vec::new())]].concat()));
    }
}
