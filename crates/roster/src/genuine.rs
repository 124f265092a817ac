//! The signatures that have passed, since a checker meets the same ones again and again.

use std::collections::HashSet;
use std::fmt;

use parking_lot::RwLock;

use crate::{Hash, PublicKey, Signature};

/// So many are remembered at least, and four times as many at most.
const GENERATION: usize = 14_000;

/// The hashes of the latest ones, and of those before.
#[derive(Default)]
pub(crate) struct Genuine(RwLock<[HashSet<Hash>; 2]>);

impl Genuine {
    /// The same as [`PublicKey::verifies`].
    pub fn verifies(&self, key: PublicKey, message: &[u8], signature: &Signature) -> bool {
        let name = name(key, message, signature);
        self.knows(&name) || self.keep_if(key.verifies(message, signature), [name])
    }

    /// The same as [`PublicKey::all_verify`].
    pub fn all_verify(&self, mut signed: Vec<(PublicKey, Signature, Vec<u8>)>) -> bool {
        let mut names = HashSet::new();
        signed.retain(|(key, signature, message)| {
            let name = name(*key, message, signature);
            !self.knows(&name) && names.insert(name)
        });
        signed.is_empty() || self.keep_if(PublicKey::all_verify(&signed), names)
    }

    fn knows(&self, name: &Hash) -> bool {
        self.0.read().iter().any(|generation| generation.contains(name))
    }

    fn keep_if(&self, has_passed: bool, names: impl IntoIterator<Item = Hash>) -> bool {
        if has_passed {
            let [latest, earlier] = &mut *self.0.write();
            if latest.len() >= GENERATION {
                *earlier = std::mem::take(latest);
            }
            latest.extend(names.into_iter().take(GENERATION));
        }
        has_passed
    }
}

fn name(key: PublicKey, message: &[u8], signature: &Signature) -> Hash {
    Hash::of_parts("genuine", &[&key.0, signature.as_bytes(), message])
}

impl fmt::Debug for Genuine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Genuine")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SecretKey;

    #[test]
    fn a_remembered_signature_passes_for_no_other_key_or_message() {
        let [key, other] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
        let (genuine, signature) = (Genuine::default(), key.sign(b"text"));
        for _ in 0..2 {
            assert!(genuine.verifies(key.public(), b"text", &signature));
            assert!(!genuine.verifies(other.public(), b"text", &signature));
            assert!(!genuine.verifies(key.public(), b"test", &signature));
            assert!(!genuine.verifies(key.public(), b"text", &other.sign(b"text")));
        }
        assert_eq!(genuine.0.read()[0].len(), 1);
    }

    #[test]
    fn a_batch_that_fails_leaves_nothing_remembered() {
        let (genuine, key) = (Genuine::default(), SecretKey::from_seed([1; 32]));
        let mut batch = Vec::from_iter((0..8).map(|it| (key.public(), key.sign(&[it]), vec![it])));
        batch[3].2.push(0);
        assert!(!genuine.all_verify(batch.clone()) && genuine.0.read()[0].is_empty());
        let forged = batch.remove(3);
        assert!(genuine.all_verify(batch.clone()) && genuine.0.read()[0].len() == 7);
        assert!(!genuine.all_verify([batch, vec![forged]].concat()));
    }
}
