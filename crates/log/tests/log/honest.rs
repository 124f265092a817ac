//! An honest log answers as the model does.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use inquest_log::{
    Count, Entry, Findings, Head, IndexAudit, LinkKey, Log, Opened, Packer, Page, PageRef, PageSet,
    Pages, Read, Record, Touched, Unread, decode_records, encode_records,
};
use inquest_roster::{Incarnation, NodeId, Time};
use inquest_rules::{Cause, Event, RuleId, Tuple};
use rand::Rng;

use crate::model::Model;

/// Asks one question of each kind about the log from `oldest` on.
fn compare(model: &mut Model, head: &Head, pages: &PageSet, oldest: u64) {
    let log = Log::new(head, pages);
    let (key, prefix) = (model.key(), model.prefix());
    let before = model.position().clamp(oldest, head.end);
    let from = model.position().max(oldest);
    let state = model.state(&prefix, before);
    assert_eq!(log.state(&prefix, before), Ok(state.clone()));
    assert_eq!(log.version(&key, before), Ok(model.state(&key, before).pop()));
    let last = model.last_changes(&prefix, from..before);
    assert_eq!(log.last_changes(&prefix, before, from), Ok(last));
    assert_eq!(log.last_change(&key, before, from), Ok(model.changes(&key, from..before).pop()));
    let (all, limit) = (model.changes(&prefix, from..before), model.rng.random_range(0..60));
    let newest = all[all.len().saturating_sub(limit)..].to_vec();
    assert_eq!(log.changes(&prefix, from..before, limit), Ok(newest));
    let mut counts = BTreeMap::<_, Count>::new();
    for version in all.iter().filter(|version| !version.key.is_empty()) {
        let count = counts.entry(version.key.clone()).or_default();
        *count = Count { changes: count.changes + 1, last: version.position };
    }
    // Lookups end at a loss. A count leaves that to its caller.
    let origin = before.checked_sub(1).map_or(0, |last| log.block_at(last).unwrap().origin);
    let counted = log.count_changes(&[&prefix], from.max(origin)..before, u64::MAX).unwrap();
    assert_eq!(BTreeMap::from_iter(counted), counts);
    let whole = inquest_log::Reach { whole_key: true, ..inquest_log::Reach::ALL };
    let all = model.changes(&key, from..before);
    assert_eq!(log.changes_within(&key, from..before, usize::MAX, whole).unwrap().versions, all);
    let recent = inquest_log::Reach { snapshots: 2, ..whole };
    let recent = log.changes_within(&key, from..before, usize::MAX, recent).unwrap();
    assert_eq!(recent.versions, model.changes(&key, recent.cut_at.unwrap_or(from)..before));
    let lasts = inquest_log::Reach { only_last: true, snapshots: 2, ..inquest_log::Reach::ALL };
    let lasts = log.changes_within(&prefix, from..before, usize::MAX, lasts).unwrap();
    let expected = model.last_changes(&prefix, lasts.cut_at.unwrap_or(from)..before);
    let by_key: BTreeMap<_, _> = lasts.versions.into_iter().map(|v| (v.key.clone(), v)).collect();
    assert_eq!(Vec::from_iter(by_key.into_values()), expected);
    let peer = model.rng.random::<bool>().then(|| NodeId(model.rng.random_range(0..5)));
    let links = peer.map_or(LinkKey::Incoming.prefix(), |peer| LinkKey::Incoming.of(peer));
    let mut resets = model.changes(&links, from..before);
    resets.retain(|version| !version.live);
    resets.drain(..resets.len().saturating_sub(limit));
    assert_eq!(log.resets(peer, from..before, limit), Ok(resets));
    let link = [LinkKey::Incoming, LinkKey::Acks, LinkKey::Outgoing][limit % 3];
    let link = link.of(peer.unwrap_or(NodeId(0)));
    assert_eq!(log.version(&link, before), Ok(model.state(&link, before).pop()));
    assert_eq!(
        log.changes(&link, from..before, usize::MAX),
        Ok(model.changes(&link, from..before))
    );
    for version in state.iter().take(3) {
        let record = &model.records[version.position as usize];
        assert_eq!(log.standing(version.position, before).as_ref(), Ok(record));
    }
    let span = from.min(before)..before.min(from + 700);
    let records: Read<Vec<_>> = log.records(span.clone()).collect();
    assert_eq!(records.unwrap(), model.records[span.start as usize..span.end as usize]);
}

#[test]
fn lookups_match_the_model_under_any_head() {
    for seed in 0..12 {
        let mut model = Model::grown(seed, 150, [50, 2_000, 1 << 20][seed as usize % 3]);
        let pages = model.pages.clone();
        for _ in 0..40 {
            let head = model.blocks[model.rng.random_range(100..150)].head;
            compare(&mut model, &head, &pages, 0);
        }
    }
}

/// In small blocks most keys and some tables are quiet, so directories have much to skip.
#[test]
fn lookups_match_the_model_in_quiet_logs_of_either_format_or_both() {
    for seed in 0..12 {
        let mut model = Model::new(seed, [100, 700, 1 << 20][seed as usize % 3]);
        let (mut audit, switch) = (model.audit(0), [0, 0, 77, 700][seed as usize % 4]);
        for number in 0..700 {
            model.packer.set_supplemented(number >= switch);
            let records = model.rng.random_range(0..5);
            model.block_of(records);
            audited(&mut audit, &model.log().open(number).unwrap());
        }
        let (head, pages) = (model.head(), model.pages.clone());
        (0..150).for_each(|_| compare(&mut model, &head, &pages, 0));
    }
}

#[test]
fn what_has_not_changed_costs_the_same_at_any_age() {
    let mut model = Model::new(1, 200);
    let input = |key: &[u8]| {
        let event = Event { tuple: Tuple::new(key, &[]), present: true, cause: Cause::Input };
        Entry::Event { event, note: None }
    };
    let (rare, quiet, peer) = ([8, 0, 1], [2, 3, b'o', b'l', b'd'], NodeId(1));
    let reset = Entry::Reset { peer, reason: inquest_log::ResetReason::Silent };
    [input(&rare), input(&quiet), reset].into_iter().for_each(|entry| model.push(entry));
    model.close();
    for number in 0..3_000_u32 {
        model.push(input(&[2, 1, number as u8 % 16]));
        model.close();
    }
    let (head, end) = (model.head(), model.head().end);
    let headers = |read: &dyn Fn(&Log) -> usize| {
        let touched = Touched::new(&model.pages);
        assert_eq!(read(&Log::new(&head, &touched)), 1);
        touched.pages().iter().filter(|page| page.id().index == 1).count()
    };
    assert_eq!(headers(&|log| log.resets(Some(peer), 0..end, 9).unwrap().len()), 2);
    assert_eq!(headers(&|log| log.changes(&rare[..1], 0..end, 9).unwrap().len()), 2);
    assert_eq!(headers(&|log| log.state(&rare[..1], end).unwrap().len()), 2);
    assert!(headers(&|log| log.version(&quiet, end).unwrap().iter().count()) <= 4);
}

#[test]
fn a_second_block_nearby_costs_few_pages_in_a_long_log() {
    let mut model = Model::new(1, u64::MAX);
    (0..4_096).for_each(|_| model.block_of(1));
    let visits = Visits(&model.pages, 0.into());
    let log = Log::new(&model.head(), &visits);
    for (position, pages) in [(1_001, 14), (1_000, 2), (1_003, 3), (3_000, 13)] {
        assert_eq!(log.block_at(position).unwrap(), model.log().block(position).unwrap());
        assert_eq!(visits.1.swap(0, Relaxed), pages);
    }
}

struct Visits<'a>(&'a PageSet, AtomicUsize);

impl Pages for Visits<'_> {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        self.1.fetch_add(1, Relaxed);
        self.0.page(reference)
    }
}

/// The block's records, once the audit has found nothing wrong with it.
fn audited(audit: &mut IndexAudit, block: &Opened) -> Vec<Record> {
    let mut all = Vec::new();
    let findings = audit.check(block, |records| {
        all.extend_from_slice(records);
        Ok(())
    });
    assert_eq!(findings, Ok(Findings::default()));
    all
}

#[test]
fn the_end_of_a_flush_is_dated_without_a_page_of_records() {
    let (mut model, mut ticks) = (Model::new(1, 1 << 20), Vec::new());
    for _ in 0..20 {
        for _ in 0..200 {
            let entry = model.entry();
            model.push(entry);
        }
        model.push(inquest_log::Entry::Flush);
        ticks.push((model.records.len() as u64, model.now));
    }
    model.close();
    let touched = Touched::new(&model.pages);
    let log = Log::new(&model.head(), &touched);
    assert!(ticks.into_iter().all(|(end, time)| log.had_reached(end, time) == Ok(true)));
    assert_eq!(touched.pages().len(), 2, "the root and the header");
}

#[test]
fn a_large_block_may_change_its_format_while_it_is_open() {
    for was_supplemented in [false, true] {
        let mut model = Model::new(1, 1 << 20);
        model.push(inquest_log::Entry::Flush);
        for is_supplemented in [was_supplemented, !was_supplemented] {
            model.packer.set_supplemented(is_supplemented);
            for _ in 0..5_000 {
                let entry = model.entry();
                model.push(entry);
            }
        }
        model.close();
        let log = model.log();
        assert_eq!(model.audit(0).check(&log.open(0).unwrap(), |_| Ok(())), Ok(Default::default()));
        assert!(log.records(0..log.head().end).map(Result::unwrap).eq(model.records.clone()));
    }
}

#[test]
fn times_blocks_and_heads_are_found() {
    let model = Model::grown(1, 100, 500);
    let log = model.log();
    for time in (990..=model.now.0).map(Time) {
        let expected = model.records.partition_point(|record| record.time <= time);
        assert_eq!(log.position_after(time), Ok(expected as u64));
        for end in [0, expected.saturating_sub(1), expected, expected + 1, expected + 70] {
            assert_eq!(log.had_reached(end as u64, time), Ok(end <= expected));
        }
    }
    assert_eq!(log.position_after(model.now.plus_ms(1)), Err(Unread::Unsealed));
    assert_eq!(log.record(model.head().end), Err(Unread::Unsealed));
    let (mut previous, mut audit) = (Head::EMPTY, model.audit(0));
    for block in &model.blocks {
        let (info, opened) = (log.block(block.number).unwrap(), log.open(block.number).unwrap());
        assert_eq!(log.head_at(block.number), Ok(previous));
        assert_eq!(block.outline().unwrap().previous, previous);
        assert_eq!((info.opened, info.closed), (previous.closed, block.head.closed));
        assert_eq!(
            audited(&mut audit, &opened),
            model.records[previous.end as usize..block.head.end as usize]
        );
        assert!(opened.info == info && opened.follows(&previous) && !opened.follows(&block.head));
        previous = block.head;
    }
}

#[test]
fn a_long_epoch_of_small_blocks_stays_within_the_limits() {
    let mut model = Model::new(2, u64::MAX);
    model.block_of(300);
    (0..8_300).for_each(|_| model.block_of(2));
    let log = model.log();
    for block in model.blocks.iter().skip(4_090).step_by(4_096) {
        for before in block.head.end..block.head.end + 20 {
            assert_eq!(log.state(&[], before), Ok(model.state(&[], before)));
        }
    }
    assert!(log.block(4_095).unwrap().has_snapshot && log.block(8_191).unwrap().has_snapshot);
}

#[test]
fn retained_time_needs_no_expired_block() {
    for seed in 0..6 {
        let mut model = Model::grown(seed, 200, 1_000);
        let time = model.blocks[150].head.closed;
        let (head, oldest) = (model.head(), model.log().oldest_needed(time).unwrap());
        assert!(oldest > 0);
        let kept = model.blocks[oldest as usize..].iter().flat_map(|block| block.pages.clone());
        let kept: PageSet = kept.collect();
        let log = Log::new(&head, &kept);
        let position = log.position_after(time).unwrap();
        assert_eq!(log.oldest_needed(time), Ok(oldest));
        assert!(Packer::resume(&log).is_ok());
        (0..40).for_each(|_| compare(&mut model, &head, &kept, position));
    }
}

#[test]
fn a_resumed_packer_and_audit_go_on_identically() {
    let mut model = Model::grown(3, 1, 3_000);
    let mut audit = model.audit(1);
    for round in 0..150 {
        let mut resumed = Packer::resume(&model.log()).unwrap().with_snapshot_floor(3_000);
        resumed.set_filed(crate::IS_FILED);
        if round % 37 == 0 {
            audit = model.audit(model.head().blocks);
        }
        model.random_block();
        model.records[resumed.next_position() as usize..].iter().for_each(|r| resumed.push(r));
        let block = resumed.close(model.now, Incarnation([7; 8]), 3);
        assert_eq!(Some(&block), model.blocks.last());
        audited(&mut audit, &model.log().open(block.number).unwrap());
    }
}

#[test]
fn a_snapshot_holds_exactly_the_live_records() {
    let model = Model::grown(4, 100, 500);
    let log = model.log();
    let snapshot = log.snapshot_before(model.head().end).unwrap();
    let mut live: Vec<_> = model.state(&[], snapshot.end).iter().map(|v| v.position).collect();
    live.sort_unstable();
    let expected: Vec<_> = live.iter().map(|&at| model.records[at as usize].clone()).collect();
    assert_eq!(model.blocks[snapshot.next_block as usize - 1].head.end, snapshot.end);
    assert_eq!(snapshot.records.collect::<Read<Vec<_>>>(), Ok(expected));
}

#[test]
fn a_log_goes_on_from_its_head_alone_after_a_loss() {
    let mut model = Model::grown(5, 21, 500);
    let (lost, old_pages) = (model.head(), std::mem::take(&mut model.pages));
    model.packer = Packer::after_loss(&lost).with_snapshot_floor(500);
    model.packer.set_filed(crate::IS_FILED);
    model.now.0 += 1;
    model.push(Entry::Lost);
    (0..50).for_each(|_| model.random_block());
    let (head, mut pages) = (model.head(), model.pages.clone());
    assert!(model.log().open(21).unwrap().follows(&lost));
    assert!(model.blocks[21].outline().unwrap().info.is_self_contained());
    assert!(model.log().extension(21).unwrap().proves(Some(&lost), &head));
    assert!(matches!(model.log().record(0), Err(Unread::Missing(_))));
    (0..40).for_each(|_| compare(&mut model, &head, &pages, lost.end + 1));
    pages.extend(old_pages.packed());
    (0..40).for_each(|_| compare(&mut model, &head, &pages, 0));
}

#[test]
fn extensions_prove_recent_heads_and_no_others() {
    let (model, other) = (Model::grown(6, 150, 500), Model::grown(7, 150, 500));
    for base in [0, 1, 5, 64, 77] {
        let mut pushed =
            Log::new(&model.log().head_at(base).unwrap(), &model.pages).extension(base).unwrap();
        for block in &model.blocks[base as usize..] {
            pushed.push(block);
            let (new, log) = (&block.head, Log::new(&block.head, &model.pages));
            assert_eq!(log.extension(base).as_ref(), Ok(&pushed));
            let recent = new.blocks.saturating_sub(32).max(base);
            for old in [base, recent, block.number] {
                let old = log.head_at(old).unwrap();
                assert!(pushed.proves(Some(&old), new) && !pushed.proves(Some(new), new));
                assert!(pushed.narrowed(Some(&old)).proves(Some(&old), new));
            }
            let fork = &other.blocks[block.number as usize].head;
            assert!(!pushed.proves(Some(fork), new) && !pushed.proves(None, fork));
            assert!(!pushed.proves(None, &Head { end: new.end + 1, ..*new }));
        }
        assert!(pushed.rebase(140) && !pushed.rebase(139));
        assert_eq!(model.log().extension(140), Ok(pushed));
    }
}

#[test]
fn the_touched_pages_prove_a_lookup() {
    let mut model = Model::grown(8, 100, 5_000);
    let (key, head) = (model.key(), model.head());
    let touched = Touched::new(&model.pages);
    let found = Log::new(&head, &touched).state(&key, head.end);
    let proof: PageSet =
        inquest_roster::decode(&inquest_roster::encode(&touched.to_set())).unwrap();
    assert!(found.is_ok() && proof.len() < model.pages.len() / 5);
    assert_eq!(Log::new(&head, &proof).state(&key, head.end), found);
}

#[test]
fn large_records_and_blocks_come_back() {
    let mut model = Model::new(9, 1);
    model.push(Entry::Flush);
    for (support, value) in [(200_000, 0), (0, 4_000), (3, 4_000)].repeat(12) {
        let support = (0..support).map(|index| index * 7).collect();
        let cause = Cause::Rule { rule: RuleId(1), trigger: 0, support, replaces: None };
        let tuple = Tuple::new(&[model.key(), vec![1; 1_000]].concat(), &vec![2; value]);
        model.push(Entry::Event { event: Event { tuple, present: true, cause }, note: None });
    }
    model.block_of(150_000);
    assert!(audited(&mut model.audit(0), &model.log().open(0).unwrap()) == model.records);
    let mut cramped = IndexAudit::resume(&model.log(), 0, 20_000, |_| Ok(())).unwrap();
    assert_eq!(cramped.check(&model.log().open(0).unwrap(), |_| Ok(())), Err(Unread::TooLarge));
    assert!(decode_records(&encode_records(&model.records)).unwrap() == model.records);
    let (head, pages) = (model.head(), model.pages.clone());
    (0..3).for_each(|_| compare(&mut model, &head, &pages, 0));
    assert_eq!(model.log().with_limit(1_000).state(&[], 100_000), Err(Unread::TooLarge));
}

/// Saved answers and evidence hold these pages. If this fails, old logs must still open.
#[test]
fn the_format_is_pinned() {
    let mut model = Model::new(10, 1_500);
    model.packer.set_supplemented(false);
    (0..40).for_each(|_| model.random_block());
    let root = model.head().root;
    assert_eq!(
        root.to_string(),
        "a9f4d4f4969542ce79c4350abf96098459715dcc4d3d1951c9c1901fd24222df"
    );
}

/// The same for blocks under roster format 3. The stored bytes include how bundles are packed.
#[test]
fn the_supplemented_format_is_pinned() {
    let mut model = Model::new(10, 1_500);
    model.packer.set_filed(false);
    (0..40).for_each(|_| model.random_block());
    assert_eq!(
        hashes(&model),
        [
            "2dacfcecb55d70cc4c88228c4a466d470e47927c59242617c8dc0e27c988af81",
            "ba4f478209828374a30d809788f6edb09c801d4f483d374334069bb005cc1ea3"
        ]
    );
}

/// Of the root, and of all that is stored before it is compressed.
pub fn hashes(model: &Model) -> [String; 2] {
    let stored = model.pages.packed().into_iter().map(|page| match page.bytes[0] {
        0 => page.bytes[1..].to_vec(),
        _ => {
            let frames = page.bytes.iter().position(|&byte| byte < 0x80).unwrap() + 1;
            zstd::bulk::decompress(&page.bytes[frames..], 1 << 20).unwrap()
        }
    });
    let stored = inquest_roster::Hash::of_value("stored", &Vec::from_iter(stored));
    [model.head().root, stored].map(|hash| hash.to_string())
}
