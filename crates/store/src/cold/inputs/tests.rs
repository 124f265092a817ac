use inquest_log::{Note, ResetReason};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

#[test]
fn random_steps_decode_as_they_were_encoded() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let (mut writer, mut reader) = (Model::default(), Model::default());
    for _ in 0..200 {
        let (openers, mut bytes) = (openers(rng), Vec::new());
        writer.encode(&openers, &mut bytes).unwrap();
        assert_eq!(reader.decode(&bytes), Some(openers));
        assert_eq!(reader.weight(), writer.weight());
    }
}

#[test]
fn damaged_columns_decode_to_stable_steps_or_fail() {
    let (rng, mut decoded) = (&mut ChaCha8Rng::seed_from_u64(2), 0);
    let encoded = |openers: &[Opener]| {
        let mut bytes = Vec::new();
        Model::default().encode(openers, &mut bytes).unwrap();
        bytes
    };
    for _ in 0..2_000 {
        let mut bytes = encoded(&openers(rng));
        let at = rng.random_range(0..bytes.len());
        match rng.random_range(0..6) {
            0 => bytes.truncate(at),
            1 => drop(bytes.splice(at..at, [0xff; 9])),
            2 => bytes[at] = rng.random(),
            _ => bytes[at] ^= 1 << rng.random_range(0..8),
        }
        if let Some(openers) = Model::default().decode(&bytes) {
            assert_eq!(Model::default().decode(&encoded(&openers)), Some(openers));
            decoded += 1;
        }
    }
    assert!((500..1_500).contains(&decoded), "{decoded}");
}

/// Steps of every kind, with the numbers that a lying peer could sign.
fn openers(rng: &mut ChaCha8Rng) -> Vec<Opener> {
    let mut entries = Vec::new();
    for _ in 0..rng.random_range(1..30) {
        let peer = NodeId([0, 1, u16::MAX][rng.random_range(0..3)]);
        let choice = Cause::Choice { rule: RuleId(0), support: Support::new() };
        match rng.random_range(0..6) {
            0 => entries.push(event(Cause::Input, &[], rng)),
            1 => entries.push(event(choice, &[], rng)),
            2 => entries.extend([Entry::Flush, Entry::Reset { peer, reason: ResetReason::Silent }]),
            3 => entries.push(Entry::Ack(commitment(peer, rng))),
            _ => {
                entries.push(Entry::Batch(commitment(peer, rng)));
                for _ in 0..rng.random_range(0..4) {
                    let cause = Cause::Receive { sent_at: number(rng) };
                    entries.push(event(cause, &peer.0.to_be_bytes(), rng));
                }
            }
        }
    }
    let mut openers = Vec::from_iter(entries.into_iter().map(|it| (Time(number(rng)), it)));
    hash_batches(&mut openers);
    openers
}

fn event(cause: Cause, peer: &[u8], rng: &mut ChaCha8Rng) -> Entry {
    let mut bytes = |least| vec![rng.random_range(0..3); rng.random_range(least..3)];
    let tuple = Tuple::new(&[&bytes(1), peer].concat(), &bytes(0));
    let note = rng.random_ratio(1, 4).then(|| Note { who: "a".into(), why: "b".into() }.into());
    Entry::Event { event: Event { tuple, present: rng.random(), cause }, note }
}

fn commitment(signer: NodeId, rng: &mut ChaCha8Rng) -> Box<Signed<Commitment>> {
    let [time, position, session, from, until, count, acked, version] =
        [(); 8].map(|()| number(rng));
    let span = Span { session, from, until, count: count as u32, hash: Hash([1; 32]) };
    let sent = rng.random_bool(0.7).then_some(span);
    let received = rng.random_bool(0.7).then_some(Cursor { session: acked, until: from });
    Box::new(Signed {
        signer,
        roster_version: version as u32,
        incarnation: Incarnation(number(rng).to_le_bytes()),
        body: Commitment { to: NodeId(rng.random()), time: Time(time), position, sent, received },
        signature: Signature::from_bytes(&[rng.random(); size_of::<Signature>()]).unwrap(),
    })
}

fn number(rng: &mut ChaCha8Rng) -> u64 {
    [0, 1, 2, 1 << 63, u64::MAX, rng.random()][rng.random_range(0..6)]
}
