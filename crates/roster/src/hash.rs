use std::fmt;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// A SHA-256 digest.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Hash(pub [u8; 32]);

/// Makes a [`Hash`](struct@Hash) of bytes that come piece by piece, with their kind and a zero in front.
#[derive(Default)]
pub struct Hasher(Sha256);

impl Hash {
    /// Hashes `bytes` under a `kind`, so that no two kinds of content share a digest.
    pub fn of(kind: &str, bytes: &[u8]) -> Self {
        Self::of_parts(kind, &[bytes])
    }

    /// As [`Hash::of`] the parts end to end.
    pub fn of_parts(kind: &str, parts: &[&[u8]]) -> Self {
        let mut hasher = Hasher::default();
        [kind.as_bytes(), &[0]].iter().chain(parts).for_each(|part| hasher.update(part));
        hasher.finish()
    }

    pub fn of_value<T: Serialize + ?Sized>(kind: &str, value: &T) -> Self {
        Self::of(kind, &crate::encode(value))
    }
}

impl Hasher {
    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    pub fn finish(self) -> Hash {
        Hash(self.0.finalize().into())
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..6]))
    }
}
