//! Checks Ed25519 signatures by the rules of ZIP 215, under which a batch accepts just what single checks do.
//!
//! A signature `(R, s)` of the key `A` holds if `s` is below the group's order, `A` and `R` are points, and
//! `8 (sB - kA - R) = 0`, where `k` is the hash of `R`, `A` and the message. The arithmetic is
//! curve25519-dalek's. Signature libraries unpack the key for each check, and a cluster meets the same keys
//! again and again. The tests compare all outcomes with ed25519-zebra's and with Wycheproof's vectors, and
//! `.ci/run` repeats them on each back end of the arithmetic.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, OnceLock};

use chacha20::ChaCha20Rng;
use chacha20::rand_core::{Rng, SeedableRng};
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::scalar::HalfWidthScalar;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use parking_lot::RwLock;
use sha2::{Digest, Sha512};

use crate::{Hasher, PublicKey, Signature};

/// Fewer signatures are quicker to check one by one.
const MIN_BATCH: usize = 3;
/// They take about 400 bytes each.
const MAX_UNPACKED_KEYS: usize = 1 << 14;

static UNPACKED: LazyLock<RwLock<HashMap<PublicKey, Arc<Unpacked>>>> =
    LazyLock::new(RwLock::default);

struct Unpacked {
    /// `-A`
    point: EdwardsPoint,
    /// That times 2^128, which halves the doublings of a single check.
    shifted: OnceLock<EdwardsPoint>,
}

/// The terms of one signature's equation.
struct Terms {
    r: EdwardsPoint,
    s: Scalar,
    k: Scalar,
}

pub(crate) fn verifies(key: &PublicKey, signature: &Signature, message: &[u8]) -> bool {
    remainder(key, signature, message).is_some_and(|point| point.is_small_order())
}

pub(crate) fn all_verify(signed: &[(PublicKey, Signature, Vec<u8>)]) -> bool {
    if signed.len() < MIN_BATCH {
        return signed.iter().all(|(key, signature, message)| verifies(key, signature, message));
    }
    weighted_remainders(signed).is_some_and(|point| point.is_small_order())
}

/// `sB - kA - R`
fn remainder(key: &PublicKey, signature: &Signature, message: &[u8]) -> Option<EdwardsPoint> {
    let (Terms { r, s, k }, key) = (Terms::of(key, signature, message)?, Unpacked::of(key)?);
    let (halves, _) = k.as_bytes().as_chunks();
    let [low, high] = [0, 1].map(|half| HalfWidthScalar::from(u128::from_le_bytes(halves[half])));
    let (point, shifted) = (&key.point, key.shifted());
    Some(EdwardsPoint::vartime_triple_scalar_mul_basepoint(&low, point, &high, shifted, &s) - r)
}

/// The sum of each [`remainder`] times a weight of 128 bits.
fn weighted_remainders(signed: &[(PublicKey, Signature, Vec<u8>)]) -> Option<EdwardsPoint> {
    // The weights follow from the whole batch, so no signer can foresee them. `k` covers all but `s`.
    let (mut all, mut seed) = (Vec::with_capacity(signed.len()), Hasher::default());
    seed.update(b"batch\0");
    for (key, signature, message) in signed {
        let terms = all.push_mut(Terms::of(key, signature, message)?);
        seed.update(terms.k.as_bytes());
        seed.update(terms.s.as_bytes());
    }
    let mut weights = ChaCha20Rng::from_seed(seed.finish().0);

    let (mut of_base, mut of_keys) = (Scalar::ZERO, HashMap::with_capacity(signed.len()));
    let mut products = Vec::with_capacity(2 * signed.len() + 1);
    for ((key, ..), Terms { r, s, k }) in signed.iter().zip(&all) {
        let mut weight = [0; 16];
        weights.fill_bytes(&mut weight);
        let weight = Scalar::from(u128::from_le_bytes(weight));
        of_base += weight * s;
        *of_keys.entry(key).or_insert(Scalar::ZERO) += weight * k;
        products.push((weight, -r));
    }
    for (key, scalar) in of_keys {
        products.push((scalar, Unpacked::of(key)?.point));
    }
    products.push((of_base, ED25519_BASEPOINT_POINT));
    let (scalars, points) = (products.iter().map(|it| &it.0), products.iter().map(|it| &it.1));
    Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points))
}

impl Terms {
    fn of(key: &PublicKey, &Signature([r, s]): &Signature, message: &[u8]) -> Option<Self> {
        let hash = Sha512::new().chain_update(r).chain_update(key.0).chain_update(message);
        Some(Self {
            s: Scalar::from_canonical_bytes(s).into_option()?,
            r: CompressedEdwardsY(r).decompress()?,
            k: Scalar::from_bytes_mod_order_wide(&hash.finalize().into()),
        })
    }
}

impl Unpacked {
    fn of(key: &PublicKey) -> Option<Arc<Self>> {
        if let Some(known) = UNPACKED.read().get(key) {
            return Some(known.clone());
        }
        let point = -CompressedEdwardsY(key.0).decompress()?;
        let mut all = UNPACKED.write();
        if all.len() >= MAX_UNPACKED_KEYS {
            all.clear();
        }
        Some(all.entry(*key).or_insert(Arc::new(Self { point, shifted: OnceLock::new() })).clone())
    }

    fn shifted(&self) -> &EdwardsPoint {
        self.shifted.get_or_init(|| {
            let shift = Scalar::from(u128::MAX) + Scalar::ONE;
            EdwardsPoint::vartime_double_scalar_mul_basepoint(&shift, &self.point, &Scalar::ZERO)
        })
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::SecretKey;

    type Case = (PublicKey, Signature, Vec<u8>);

    fn genuine(seed: u8) -> Case {
        let (key, message) = (SecretKey::from_seed([seed / 2; 32]), vec![seed; seed.into()]);
        (key.public(), key.sign(&message), message)
    }

    /// The outcome, which must be the same alone, in a batch, and by ed25519-zebra.
    fn agreed(case: Case) -> bool {
        let (key, Signature([r, s]), message) = &case;
        let signature = ed25519_zebra::Signature::from_components(*r, *s);
        let expected = ed25519_zebra::VerificationKey::try_from(key.0)
            .is_ok_and(|key| key.verify(&signature, message).is_ok());
        assert_eq!(verifies(key, &case.1, message), expected, "{case:?}");
        let batch: Vec<_> = (0..MIN_BATCH as u8).map(genuine).chain([case.clone()]).collect();
        assert_eq!(all_verify(&batch), expected, "{case:?}");
        expected
    }

    /// They include those of RFC 8032. In a large batch, another algorithm adds up the points.
    #[test]
    fn the_wycheproof_vectors_fare_as_published_alone_and_in_batches() {
        use wycheproof::eddsa::{TestName, TestSet};
        let crowd: Vec<_> = (0..250).map(genuine).collect();
        let mut outcomes = [0; 2];
        for group in TestSet::load(TestName::Ed25519).unwrap().test_groups {
            let key = PublicKey(group.key.pk[..].try_into().unwrap());
            for test in group.tests {
                let holds = Signature::from_bytes(&test.sig).is_some_and(|signature| {
                    let case = (key, signature, test.msg.to_vec());
                    let holds = agreed(case.clone());
                    assert_eq!(all_verify(&[&crowd[..], &[case]].concat()), holds);
                    holds
                });
                // Unlike RFC 8032, ZIP 215 takes any encoding of a point. Case 151 has such an `R`.
                let is_valid = test.result == wycheproof::TestResult::Valid || test.tc_id == 151;
                assert_eq!(holds, is_valid, "{}: {}", test.tc_id, test.comment);
                outcomes[usize::from(holds)] += 1;
            }
        }
        assert!(outcomes.iter().all(|&count| count > 50), "{outcomes:?}");
    }

    #[test]
    fn a_genuine_signature_passes_and_none_with_a_flipped_bit() {
        for bit in 0..=u8::MAX {
            assert!(agreed(genuine(bit)));
            for part in 0..4 {
                let (mut key, Signature([mut r, mut s]), mut message) = genuine(bit | 32);
                let bytes = [&mut key.0[..], &mut r, &mut s, &mut message];
                bytes[part][usize::from(bit / 8)] ^= 1 << (bit % 8);
                assert!(!agreed((key, Signature([r, s]), message)));
            }
        }
    }

    #[test]
    fn a_part_of_small_order_in_the_key_or_in_r_changes_nothing() {
        let (secret, nonce) = (Scalar::from(7_u8).invert(), Scalar::from(9_u8).invert());
        let bent =
            |scalar, part: EdwardsPoint| (EdwardsPoint::mul_base(&scalar) + part).compress().0;
        for (in_key, in_r) in EIGHT_TORSION.iter().flat_map(|&a| EIGHT_TORSION.map(|b| (a, b))) {
            let (key, r) = (PublicKey(bent(secret, in_key)), bent(nonce, in_r));
            let k = Terms::of(&key, &Signature([r, [0; 32]]), b"text").unwrap().k;
            for (s, holds) in [(nonce + k * secret, true), (k * secret, false)] {
                assert_eq!(agreed((key, Signature([r, s.to_bytes()]), b"text".to_vec())), holds);
            }
        }
    }

    #[test]
    fn errors_that_cancel_out_fail_a_batch_of_any_size() {
        for count in [2, MIN_BATCH as u8, 60, 250] {
            let mut batch: Vec<_> = (0..count).map(genuine).collect();
            assert!(all_verify(&batch));
            for (index, error) in [(0, Scalar::ONE), (1, -Scalar::ONE)] {
                let s = &mut batch[index].1.0[1];
                *s = (Scalar::from_bytes_mod_order(*s) + error).to_bytes();
            }
            assert!(!all_verify(&batch));
        }
    }
}
