//! Whatever a liar changes in its log, a replay that notices it can prove it, short of three
//! liberties that no claim covers.

use std::collections::BTreeMap;

use inquest_check::{FaultKind, View};
use inquest_log::{BlockInfo, Entry, Packer, PageSet, Record, Unlisted};
use inquest_roster::{Incarnation, Signer, Time, decode, encode};
use inquest_rules::{Cause, Event};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::accuser::storm;
use super::wire::{SNAPSHOT_FLOOR, Wire, key};
use crate::Auditor;

const FORGERIES_PER_SEED: usize = 400;

struct Opened {
    info: BlockInfo,
    records: Vec<Record>,
}

#[test]
fn every_departure_from_the_replay_is_proven() {
    let seeds = std::env::var("INQUEST_SEEDS").map_or(3, |seeds| seeds.parse().unwrap());
    let mut outcomes = BTreeMap::<&str, usize>::new();
    for seed in 0..seeds {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        storm(seed, rng).view(1 + seed as usize % 3, |view| {
            let blocks = (0..view.head.body.blocks).map(|number| {
                let info = view.log.block(number).unwrap();
                let records =
                    view.log.records(info.positions.clone()).map(Result::unwrap).collect();
                Opened { info, records }
            });
            let unbroken: Vec<_> = blocks.take_while(|block| block.info.origin == 0).collect();
            for _ in 0..FORGERIES_PER_SEED {
                *outcomes.entry(audit_forgery(view, &unbroken, rng)).or_default() += 1;
            }
        });
    }
    println!("{outcomes:#?}");
    assert!(!outcomes.contains_key("unexplained"), "{outcomes:#?}");
    for offence in ["misdated", "does-not-follow", "inconsistent", "bad-batch", "unindexed"] {
        assert!(outcomes.contains_key(offence), "{offence} never came up: {outcomes:#?}");
    }
}

#[test]
fn a_made_up_roster_version_is_no_hiding_place() {
    Wire::line(2, 0).view(0, |honest| {
        let (mut packer, time) = (Packer::new(), Time(1));
        packer.push(&Record { position: 0, time, step: 0, entry: Entry::Flush });
        let pages = PageSet::from_iter(packer.close(time, Incarnation::default(), 7).pages);
        let (cluster, node) = (honest.cluster, honest.node());
        let signer = Signer::new(key(0), cluster.rosters(), node, Incarnation::default());
        let found = Auditor::new(node).read_block(cluster, &signer.sign(packer.head()), &pages, 0);
        assert_eq!(found.unwrap()[0].verify(cluster).unwrap().offence, "malformed");
    });
}

#[test]
fn a_directory_that_leaves_a_record_out_is_proven_false_by_a_replay() {
    Wire::line(2, 0).view(0, |honest| {
        for lie in Unlisted::ALL.map(Some).into_iter().chain([None]) {
            let (mut packer, mut pages) = (Packer::new(), PageSet::new());
            for position in 0..12 {
                let (time, peer) = (Time(1 + position), inquest_roster::NodeId(1));
                let record = Record { position, time, step: position, entry: Entry::Open { peer } };
                match lie.filter(|&it| position == 11 - u64::from(it == Unlisted::Later)) {
                    Some(how) => packer.push_unlisted(&record, how),
                    None => packer.push(&record),
                }
                pages.extend(packer.close(time, Incarnation::default(), 0).pages);
            }
            let offences = Vec::from_iter(lie.map(|_| "malformed"));
            let (cluster, node) = (honest.cluster, honest.node());
            let signer = Signer::new(key(0), cluster.rosters(), node, Incarnation::default());
            let found =
                Auditor::new(node).read_block(cluster, &signer.sign(packer.head()), &pages, 11);
            let proven = found.unwrap().into_iter().map(|it| it.verify(cluster).unwrap().offence);
            assert_eq!(Vec::from_iter(proven), offences);
        }
    });
}

#[test]
fn a_log_that_goes_back_to_an_older_roster_is_proven_false() {
    let mut wire = Wire::line(2, 0);
    wire.amend(|_| {});
    wire.amend(|_| {});
    wire.view(0, |honest| {
        for (versions, offences) in [([1, 2], &[][..]), ([2, 1], &["downgraded"])] {
            let (mut packer, mut pages) = (Packer::new(), PageSet::new());
            for (position, roster_version) in (0..).zip(versions) {
                let (time, entry) = (Time(1 + position), Entry::Upgrade { roster_version });
                packer.push(&Record { position, time, step: position, entry });
                pages.extend(packer.close(time, Incarnation::default(), roster_version).pages);
            }
            let (cluster, node) = (honest.cluster, honest.node());
            let signer = Signer::new(key(0), cluster.rosters(), node, Incarnation::default());
            let found =
                Auditor::new(node).read_block(cluster, &signer.sign(packer.head()), &pages, 1);
            let proven = found.unwrap().into_iter().map(|it| it.verify(cluster).unwrap().offence);
            assert_eq!(Vec::from_iter(proven), offences);
        }
    });
}

/// Packs and signs the log up to one block, which it alters. Gives the offence that is proven.
fn audit_forgery(honest: &View, blocks: &[Opened], rng: &mut ChaCha8Rng) -> &'static str {
    let places = blocks.iter().flat_map(|block| (0..block.records.len()).map(move |i| (block, i)));
    let Some((last, index)) = places.choose(rng) else { return "allowed" };
    let mut forged = last.records.clone();
    let hidden = alter(&mut forged, index, rng).then_some(last.records[index].position);

    let (mut packer, mut pages) =
        (Packer::new().with_snapshot_floor(SNAPSHOT_FLOOR), PageSet::new());
    for Opened { info, records } in &blocks[..=last.info.number as usize] {
        for record in if info.number == last.info.number { &forged } else { records } {
            match Some(record.position) == hidden {
                true => packer.push_unindexed(record),
                false => packer.push(record),
            }
        }
        pages.extend(packer.close(info.closed, info.incarnation, info.roster_version).pages);
    }
    let (cluster, node) = (honest.cluster, honest.node());
    let signer = Signer::new(key(node.index()), cluster.rosters(), node, Incarnation::default());
    let (head, mut auditor) = (signer.sign(packer.head()), Auditor::new(node));
    let mut found = auditor.read_block(cluster, &head, &pages, last.info.number).unwrap();
    let admits_loss = forged.get(index).is_some_and(|record| record.entry == Entry::Lost);
    found.retain(|it| admits_loss || it.verify(cluster).unwrap().offence != "lost-log");
    match found.first().map(|evidence| evidence.verify(cluster).unwrap()) {
        Some(fault) if admits_loss && fault.node == node => fault.offence,
        Some(fault) => {
            assert_eq!((fault.node, fault.kind), (node, FaultKind::Lied));
            assert!(encode(&found[0]).len() < 1 << 20);
            fault.offence
        }
        None if auditor.unexplained() == 0 => "allowed",
        None if takes_a_liberty(&last.records, &forged, index) => "liberty",
        None => {
            let differs = |(a, b): &(&Record, &Record)| a != b;
            println!("unexplained: {:?}", last.records.iter().zip(&forged).find(differs));
            "unexplained"
        }
    }
}

/// The same records in another order, an input or choice that changes nothing, or another trigger
/// that also bears on the event.
fn takes_a_liberty(honest: &[Record], forged: &[Record], index: usize) -> bool {
    let cause = |record: &Record| record.entry.event().map(|event| event.cause.clone());
    let without_trigger = |record: &Record| match record.entry.event() {
        Some(Event { tuple, present, cause: Cause::Rule { rule, support, replaces, .. } }) => {
            Some((tuple.clone(), *present, *rule, support.clone(), *replaces))
        }
        _ => None,
    };
    let (was, is) = (&honest[index], forged.get(index));
    let reordered = honest.len() == forged.len() && honest.iter().all(|it| forged.contains(it));
    reordered
        || matches!(was.entry, Entry::Open { .. })
        || matches!(cause(was), Some(Cause::Input | Cause::Choice { .. }))
        || without_trigger(was).is_some()
            && without_trigger(was) == is.and_then(without_trigger)
            && honest.len() == forged.len()
}

/// Returns whether the record is to be kept out of the index instead.
fn alter(records: &mut Vec<Record>, index: usize, rng: &mut ChaCha8Rng) -> bool {
    let next = (index + 1).min(records.len() - 1);
    match (rng.random_range(0..10), &mut records[index].entry) {
        (0, _) => return true,
        (1, _) => drop(records.remove(index)),
        (2, _) => records.insert(index, records[index].clone()),
        (3, _) => records.swap(index, next),
        (4, _) => records.truncate(index),
        (5 | 6, Entry::Event { event: Event { cause: Cause::Rule { trigger, .. }, .. }, .. }) => {
            *trigger = trigger.saturating_sub(4) + rng.random_range(0..8);
        }
        _ => loop {
            let mut bytes = encode(&records[index]);
            let place = rng.random_range(0..bytes.len());
            bytes[place] ^= 1 << rng.random_range(0..8);
            if let Ok(record) = decode(&bytes) {
                break records[index] = record;
            }
        },
    }
    false
}
