//! The signatures that have passed, since a checker meets the same ones again and again.

use std::collections::HashSet;
use std::fmt;

use parking_lot::RwLock;

use crate::{Hash, PublicKey, Signature};

/// So many are remembered at least, and twice as many at most.
const GENERATION: usize = 14_000;

/// The hashes of the latest ones, and of those before.
#[derive(Default)]
pub(crate) struct Genuine(RwLock<[HashSet<Hash>; 2]>);

impl Genuine {
    /// The same as [`PublicKey::verifies`].
    pub fn verifies(&self, key: PublicKey, message: &[u8], signature: &Signature) -> bool {
        let name = Hash::of_parts("genuine", &[&key.0, signature.as_bytes(), message]);
        if self.0.read().iter().any(|generation| generation.contains(&name)) {
            return true;
        } else if !key.verifies(message, signature) {
            return false;
        }
        let [latest, earlier] = &mut *self.0.write();
        if latest.len() >= GENERATION {
            *earlier = std::mem::take(latest);
        }
        latest.insert(name);
        true
    }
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
}
