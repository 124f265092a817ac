//! What filing saves, and what a signer can do with it.

use inquest_log::{
    Commitment, Cursor, Entry, IndexAudit, Log, Page, Probe, Record, ResetReason, Touched, Unread,
};
use inquest_roster::{NodeId, Signed};
use inquest_rules::{Cause, Event, Tuple};
use rand::Rng;

use crate::damage::{loose, mutate, rewritten};
use crate::model::Model;

const FILED: u8 = 9;
const SEQUENCE: u8 = 10;

fn input(key: &[u8]) -> Entry {
    let event = Event { tuple: Tuple::new(key, &[1]), present: true, cause: Cause::Input };
    Entry::Event { event, note: None }
}

fn flushes(log: &Log) -> Vec<u64> {
    let (mut all, mut next) = (Vec::new(), 0);
    while next < log.head().end {
        let (found, end) = log.flushes_around(next).unwrap();
        all.extend(found);
        next = end;
    }
    all
}

#[test]
fn the_history_of_a_topic_takes_one_leaf_and_one_of_the_sequence_for_each_record() {
    let mut model = Model::new(1, 1 << 20);
    for topic in (0..20).flat_map(|_| 0..250) {
        model.push(input(&[2, 1, topic]));
    }
    model.close();
    for topic in 0..250 {
        let touched = Touched::new(&model.pages);
        let log = Log::new(&model.head(), &touched);
        let versions = log.changes(&[2, 1, topic], 0..5_000, usize::MAX).unwrap();
        let count = |kind| touched.pages().iter().filter(|it| it.content()[0] == kind).count();
        assert_eq!((versions.len(), count(SEQUENCE)), (20, 0));
        for (version, read) in versions.iter().zip(1..) {
            let record = log.record_under(&version.key, version.position);
            assert_eq!(record.as_ref(), Ok(&model.records[version.position as usize]));
            assert!(count(SEQUENCE) <= read);
        }
        // The leaf before it shows that the topic does not start there.
        assert!(count(FILED) <= 2);
    }
}

#[test]
fn flushes_are_found_in_the_sequence_alone() {
    let mut model = Model::new(1, 1 << 20);
    for _ in 0..300 {
        model.push(input(&[2, 1, 1]));
        model.push(Entry::Flush);
    }
    model.close();
    let touched = Touched::new(&model.pages);
    assert_eq!(flushes(&Log::new(&model.head(), &touched)), Vec::from_iter((1..600).step_by(2)));
    let count = |kind| touched.pages().iter().filter(|it| it.content()[0] == kind).count();
    assert_eq!((count(FILED), count(SEQUENCE)), (0, 3));
}

/// Keys that share all but their last bytes take little in a page, and much once they are decoded.
#[test]
fn an_audit_holds_no_more_of_a_filed_block_than_its_limit() {
    let mut model = Model::new(1, 1 << 20);
    for turn in 0..20_000 {
        model.push(input(&[&[2; 250][..], &[(turn % 4) as u8]].concat()));
    }
    model.close();
    let log = model.log();
    let audit = |max_bytes| {
        let audit = IndexAudit::resume(&log, 0, max_bytes, |_| Ok(()));
        audit?.check(&log.open(0)?, |_| Ok(()))
    };
    assert!(model.blocks[0].packed_bytes() < 1 << 20);
    assert_eq!([4 << 20, 16 << 20].map(audit), [Err(Unread::TooLarge), Ok(Default::default())]);
    assert_eq!(
        [4 << 20, 16 << 20].map(|it| log.find_flaw(0, it)),
        [Err(Unread::TooLarge), Ok(None)]
    );
}

#[test]
fn open_sessions_are_found_without_the_commitments_in_between() {
    let (mut model, mut open) = (Model::new(6, 2_000), std::collections::BTreeSet::new());
    let mut expected = vec![Vec::new()];
    for _ in 0..20 {
        for _ in 0..300 {
            let peer = NodeId(model.rng.random_range(0..8));
            if open.contains(&peer) && model.rng.random_ratio(1, 300) {
                open.remove(&peer);
                model.push(Entry::Reset { peer, reason: ResetReason::Silent });
            } else {
                let cursor = Cursor { session: 1, until: if open.insert(peer) { 1 } else { 2 } };
                let body = Commitment::renewal(peer, model.now, cursor);
                let (incarnation, signature) = Default::default();
                let signed =
                    Signed { signer: peer, roster_version: 0, incarnation, body, signature };
                model.push(Entry::Batch(Box::new(signed)));
            }
            expected.push(Vec::from_iter(open.iter().copied()));
        }
        model.close();
    }
    let (log, mut leaves) = (model.log(), 0);
    (0..).zip(&expected).for_each(|(at, open)| assert_eq!(log.senders(at).as_ref(), Ok(open)));
    for before in (0..6_000).step_by(100) {
        let touched = Touched::new(&model.pages);
        Log::new(&model.head(), &touched).senders(before).unwrap();
        leaves += touched.pages().iter().filter(|it| it.content()[0] == FILED).count();
    }
    // Each block has 100.
    assert!(leaves < 60 * 15, "{leaves}");
}

#[test]
fn one_log_may_have_blocks_of_both_layouts() {
    let mut model = Model::new(2, 500);
    for number in 0..60 {
        model.packer.set_filed(number % 3 > 0);
        model.random_block();
    }
    let (log, mut audit) = (model.log(), model.audit(0));
    for number in 0..60 {
        let block = log.open(number).unwrap();
        assert_eq!(block.info.is_filed, number % 3 > 0 && !block.info.positions.is_empty());
        assert_eq!(audit.check(&block, |_| Ok(())), Ok(Default::default()));
    }
    assert!(log.records(0..log.head().end).map(Result::unwrap).eq(model.records.clone()));
    assert_eq!(log.state(&[], log.head().end), Ok(model.state(&[], log.head().end)));
}

#[test]
fn a_block_that_is_too_large_to_file_has_the_pages_that_it_would_have_had_anyway() {
    let [filed, plain] = [true, false].map(|is_filed| {
        let mut model = Model::new(3, u64::MAX);
        model.packer.set_filed(is_filed);
        (0..70_000).for_each(|_| model.push(Entry::Open { peer: NodeId(1) }));
        model.close();
        model.blocks
    });
    assert!(filed == plain);
}

#[test]
fn a_filed_block_under_an_older_roster_is_malformed() {
    let mut model = Model::new(3, 500);
    model.block_of(5);
    assert!(model.log().with_filed_from(3).block(0).is_ok());
    assert!(matches!(model.log().with_filed_from(4).block(0), Err(Unread::Malformed(_))));
}

/// Whatever a signer makes of a leaf, the sequence or the header, either both kinds of read give one log, or a
/// witness finds that out, with a probe that shows it.
#[test]
fn a_block_that_passes_its_audit_gives_the_same_records_by_key_and_by_position() {
    let mut model = Model::new(4, 1 << 20);
    for _ in 0..12 {
        for _ in 0..50 {
            let entry = model.entry();
            model.push(entry);
        }
        model.push(Entry::Flush);
    }
    model.close();
    let (victims, end) = (Vec::from_iter(loose(&model.blocks[0].pages)), model.head().end);
    let (mut rng, mut passed, mut probed) = (model.rng.clone(), 0, 0);
    for _ in 0..3_000 {
        let victim = &victims[rng.random_range(0..victims.len())];
        let content = mutate(victim.content(), &mut rng);
        if victim.id().index == 0 || content.first().is_none_or(|&kind| kind == 7) {
            continue;
        }
        let (head, pages) = rewritten(&model, victim.id(), content);
        let log = Log::new(&head, &pages);
        match log.open(0).and_then(|block| model.audit(0).check(&block, |_| Ok(()))) {
            Ok(found) if found == Default::default() => {
                let records: Vec<_> = log.records(0..end).map(Result::unwrap).collect();
                let mut by_key = log.changes(&[], 0..end, usize::MAX).unwrap().into_iter();
                for record in records.iter().filter(|it| it.entry.key().is_some()) {
                    let version = by_key.next().unwrap();
                    assert_eq!(&log.record_under(&version.key, version.position).unwrap(), record);
                }
                let logged = records.iter().filter(|it| it.entry == Entry::Flush);
                assert!(logged.map(|it| it.position).eq(flushes(&log)));
                passed += usize::from(by_key.next().is_none());
            }
            Err(Unread::Malformed(flaw)) => {
                let probe = log.find_flaw(0, usize::MAX).unwrap().unwrap();
                assert!(matches!(log.probe(&probe), Err(Unread::Malformed(_))), "{flaw}");
                assert_eq!(model.log().probe(&probe), Ok(()));
                probed += 1;
            }
            _ => {}
        }
    }
    assert!(passed > 50 && probed > 1_000, "{passed} {probed}");
}

#[test]
fn a_probe_shows_a_stray_record() {
    let mut model = Model::new(5, 1 << 20);
    [[2, 1, 1], [2, 1, 3]].into_iter().for_each(|key| model.push(input(&key)));
    model.close();
    let stray = Record { entry: input(&[2, 1, 4]), ..model.records[0].clone() };
    let leaf = loose(&model.blocks[0].pages).find(|it| it.content()[0] == FILED).unwrap();
    let leaf = Page::unpack(&leaf.rewritten(|all| all.push(stray.clone())).unwrap()).unwrap();
    let (head, pages) = rewritten(&model, leaf.id(), leaf.content().to_vec());
    let log = Log::new(&head, &pages);
    assert!(matches!(log.record_under(&[2, 1, 4], 0), Err(Unread::Malformed(_))));
    assert_eq!(log.record(0).as_ref(), Ok(&model.records[0]));
    let audited = model.audit(0).check(&log.open(0).unwrap(), |_| Ok(()));
    assert!(matches!(audited, Err(Unread::Malformed(_))));
    let probe = log.find_flaw(0, usize::MAX).unwrap().unwrap();
    assert_eq!(probe, Probe::of_filed(0, &[2, 1, 4], 0));
    assert!(matches!(log.probe(&probe), Err(Unread::Malformed(_))));
    assert_eq!(model.log().probe(&probe), Ok(()));
}

/// As for the earlier formats.
#[test]
fn the_filed_format_is_pinned() {
    assert_eq!(
        crate::honest::hashes(&Model::grown(10, 40, 1_500)),
        [
            "cafa512a1b2c58c2f8d4f8b2a0bbc61f8f707ad24b920e9b71a8eb4f40274985",
            "26c102af66f8680b6aa5542d24abe998534f7451f547347f17ea4769e977add4"
        ]
    );
}
