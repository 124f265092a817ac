//! No claim holds against a correct node, whatever an accuser picks.

use std::collections::BTreeSet;

use inquest_check::{Claim, Evidence, FaultKind, Lookup, View};
use inquest_log::{Batch, Entry, Key, Reach, Record};
use inquest_roster::{Position, Standing, Time};
use inquest_rules::Cause;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::wire::Wire;

const NODES: usize = 4;

#[test]
fn no_claim_holds_after_a_storm() {
    let seeds = std::env::var("INQUEST_SEEDS").map_or(4, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let wire = storm(seed, rng);
        wire.audit();
        let told: Vec<Batch> = (0..NODES).flat_map(|index| batches(&wire, index)).collect();
        for index in 0..NODES {
            let tested = wire.view(index, |view| accuse(view, &told, rng));
            assert!(tested > 1_000, "seed {seed}: only {tested} claims could be tested");
        }
    }
}

#[test]
fn damaged_pages_prove_nothing() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    storm(0, rng).view(1, |view| {
        for _ in 0..2_000 {
            let position = rng.random_range(0..view.head.body.end);
            let (touched, claim) =
                (inquest_log::Touched::new(view.pages), Claim::DoesNotFollow { position });
            claim.holds(&View::new(view.cluster, view.head, &touched)).unwrap();
            let mut pages = touched.packed();
            let victim = rng.random_range(0..pages.len());
            let mut bytes = pages[victim].bytes.to_vec();
            let place = rng.random_range(0..bytes.len());
            bytes[place] ^= 1 << rng.random_range(0..8);
            pages[victim].bytes = bytes.into();
            let evidence = Evidence::Log { head: view.head.clone(), claim, floor: 0, pages };
            assert!(evidence.verify(view.cluster).is_err());
        }
    });
}

/// Both programs under loss, cuts, pauses, restarts, lost logs and changes of the roster.
pub fn storm(seed: u64, rng: &mut ChaCha8Rng) -> Wire {
    let mut wire = Wire::line(NODES, seed);
    wire.amend(|roster| roster.program = inquest_rules::STANDARD.to_owned());
    (wire.loss, wire.duplication, wire.max_delay_ms) = (0.05, 0.05, 30);
    wire.run(10);
    for round in 0..200 {
        let [node, other] = [(); 2].map(|()| rng.random_range(0..NODES));
        match rng.random_range(0..60) {
            0 => wire.restart(node),
            1 if round % 3 == 0 => wire.lose_log(node),
            2 => wire.ends[node].paused_until = wire.now.plus_ms(rng.random_range(0..9_000)),
            3 => drop(wire.cuts.insert((node, other))),
            4 | 5 => wire.cuts.clear(),
            6 => wire.run(7_000),
            7 => wire.amend(|roster| {
                roster.program += &format!("derived k{round}(p: prefix).\nrule k{round}: k{round}(P) :- route(P, _, _, _).\n");
                roster.timing.hold_ms = rng.random_range(3_000..8_000);
                roster.nodes[0].standing = *[Standing::Active, Standing::Quarantined].choose(rng).unwrap();
            }),
            _ => (0..3).for_each(|_| wire.write(node, [input(rng, node, other)], rng.random_ratio(3, 4))),
        }
        wire.run(rng.random_range(1..120));
    }
    wire.run(10_000);
    wire
}

fn input(rng: &mut ChaCha8Rng, node: usize, other: usize) -> String {
    let (prefix, task) = (rng.random_range(0..4), rng.random_range(0..3));
    match rng.random_range(0..12) {
        0..3 if other != node => format!("link(r-{other}, {})", rng.random_range(1..4)),
        0..5 => format!("originate(10.{prefix}.0.0/16)"),
        5 => format!("deny(r-{other}, 10.{prefix}.0.0/16)"),
        6 => "job(j)".to_owned(),
        7 => format!("task(j, t{task})"),
        8 => format!("needs(j, t{}, t{})", task + 1, task),
        9 => format!("place(j, t{task}, r-{other}, 1)"),
        10 => format!("finish(j, t{task}, 1)"),
        _ => format!("evict(j, t{task})"),
    }
}

/// Every batch in a node's log, as its sender signed it.
fn batches(wire: &Wire, index: usize) -> Vec<Batch> {
    wire.view(index, |view| {
        let found = (0..view.head.body.end).filter_map(|position| view.batch(position).unwrap());
        found.map(|(batch, _)| Batch::clone(&batch)).collect()
    })
}

/// Tries claims at every position, with fitting and with absurd arguments. Returns how many the
/// log could settle.
fn accuse(view: &View, told: &[Batch], rng: &mut ChaCha8Rng) -> usize {
    let end = view.head.body.end;
    let records: Vec<Record> = view.log.records(0..end).map(Result::unwrap).collect();
    let keys: BTreeSet<Key> = records.iter().filter_map(|r| Some(r.entry.key()?.0)).collect();
    let keys = Vec::from_iter(keys);
    let mut claims = Vec::new();
    for position in (0..end + 2).chain([u64::MAX]) {
        let near = records.get((position as usize).saturating_sub(rng.random_range(0..4)));
        let near = near.and_then(|record| Some(record.entry.key()?.0));
        let mut mangled = keys.choose(rng).unwrap().clone();
        mangled.truncate(rng.random_range(0..12));
        mangled.extend(rng.random::<bool>().then(|| rng.random()));
        for key in near.into_iter().chain(keys.choose_multiple(rng, 2).cloned()).chain([mangled]) {
            let among = keys.choose_multiple(rng, keys.len() / 2).cloned().collect();
            claims.push(Claim::Outdone { key: key.clone(), before: position, among });
            claims.extend(about_key(key, position, rng.random_range(0..end + 2)));
        }
        let anywhere =
            [rng.random_range(0..end + 2), position.saturating_add(rng.random_range(0..9))];
        let cited =
            match records.get(position as usize).and_then(|r| r.entry.event()).map(|e| &e.cause) {
                Some(Cause::Rule { support, .. } | Cause::Choice { support, .. }) => &support[..],
                _ => &[],
            };
        let flushes =
            records.iter().take(position as usize).rev().filter(|r| r.entry == Entry::Flush);
        let others =
            anywhere.iter().chain(cited).copied().chain(flushes.take(2).map(|r| r.position));
        claims.extend(about_record(position, others));
    }
    claims.extend(told.iter().flat_map(|batch| about_batch(batch, rng)));
    let floor = rng.random_range(0..=end);
    let view = View { floor, ..View::new(view.cluster, view.head, view.pages) };
    let lost = records.iter().any(|record| record.entry == Entry::Lost);
    let settled = |claim: &&Claim| match Evidence::prove_in(&view, (*claim).clone()) {
        Ok(Some(evidence)) => {
            let fault = evidence.verify(view.cluster).unwrap();
            assert!(lost && fault.kind == FaultKind::LostData, "{fault:#?}");
            true
        }
        outcome => outcome.is_ok(),
    };
    claims.iter().filter(settled).count()
}

fn about_record(position: Position, others: impl Iterator<Item = Position>) -> Vec<Claim> {
    let alone = [
        Claim::Misdated { position },
        Claim::DoesNotFollow { position },
        Claim::Misreplaced { position },
        Claim::Disallowed { position },
        Claim::BadBatch { position },
        Claim::Unbatched { position },
        Claim::BrokenChain { position },
        Claim::Malformed(Lookup::Rules { position }),
        Claim::Malformed(Lookup::Block { number: position }),
        Claim::Malformed(Lookup::PositionAfter { time: Time(position.wrapping_mul(1 << 31)) }),
    ];
    let with = |other| {
        [
            Claim::Superseded { position, cause: other },
            Claim::StaleTrigger { position, flush: other },
            Claim::Unindexed { position, before: other },
            Claim::Malformed(Lookup::Standing { position, as_of: other }),
        ]
    };
    alone.into_iter().chain(others.flat_map(with)).collect()
}

fn about_key(key: Key, before: Position, other: Position) -> [Claim; 11] {
    let prefix = || key.clone();
    [
        Claim::Inconsistent { key: prefix(), before },
        Claim::Misindexed { key: prefix(), before },
        Claim::Overheld { key: prefix(), before },
        Claim::KeptAfterReset { key: prefix(), before },
        Claim::Malformed(Lookup::State { prefix: prefix(), before }),
        Claim::Malformed(Lookup::LastChanges { prefix: prefix(), before, not_before: other }),
        Claim::Malformed(Lookup::Changes {
            prefix: prefix(),
            positions: other..before,
            limit: other as usize % 3,
            reach: Reach { whole_key: other % 4 < 2, only_last: other % 5 < 2, snapshots: 3 },
        }),
        Claim::Malformed(Lookup::LastChange { key: prefix(), before, not_before: other }),
        Claim::Malformed(Lookup::BlockAt { position: before }),
        Claim::Malformed(Lookup::BlockByTime { time: Time(other.wrapping_mul(1 << 31)) }),
        Claim::Malformed(Lookup::LossBefore { time: Time(other.wrapping_mul(1 << 31)) }),
    ]
}

/// Real batches of any signer, as they are and with a message left out.
fn about_batch(batch: &Batch, rng: &mut ChaCha8Rng) -> Vec<Claim> {
    let commitment = || Box::new(batch.commitment.clone());
    let span = batch.commitment.body.sent.unwrap();
    let cut = Batch { messages: batch.messages.iter().skip(1).cloned().collect(), ..batch.clone() };
    let sent = batch.messages.iter().map(|message| message.sent_at).take(2);
    let positions =
        sent.chain([span.session, span.until, rng.random_range(span.from..=span.until)]);
    let otherwise = positions.flat_map(|position| {
        [batch, &cut].map(|batch| Claim::SentOtherwise { batch: Box::new(batch.clone()), position })
    });
    let own = [
        Claim::FalseAck { commitment: commitment() },
        Claim::Unreached { commitment: commitment() },
    ];
    otherwise.chain(own).collect()
}
