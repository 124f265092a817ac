//! What a third party or the log's own signer can do with its pages.

use std::collections::BTreeMap;

use inquest_log::{
    Block, Damaged, Entry, Findings, Head, Log, Packed, Page, PageId, PageSet, Read, Touched,
    Unread, decode_records, encode_records,
};
use inquest_roster::Hash;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::model::Model;

/// The kind of a directory's leaves.
const BUCKETS: u8 = 8;

pub fn mutate(bytes: &[u8], rng: &mut ChaCha8Rng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    let reach = if rng.random() { bytes.len() } else { bytes.len().min(24) };
    let at = rng.random_range(0..reach);
    match rng.random_range(0..8) {
        0 => bytes.truncate(at),
        1 => drop(bytes.splice(at..at, [0xff; 9])),
        2 => bytes[at] = rng.random(),
        3 | 4 => bytes[at] = bytes[at].wrapping_add(1),
        5 => bytes[at] = bytes[at].wrapping_sub(1),
        _ => bytes[at] ^= 1 << rng.random_range(0..8),
    }
    bytes
}

/// One read of each kind, with its result in print.
fn ask_everything(log: &Log, key: &[u8], at: u64) -> Vec<Read<String>> {
    fn print<T: std::fmt::Debug>(read: Read<T>) -> Read<String> {
        read.map(|value| format!("{value:?}"))
    }
    let head = log.head();
    vec![
        print(log.record(at)),
        print(log.records(at..at + 3).collect::<Read<Vec<_>>>()),
        print(log.standing(at / 2, at)),
        print(log.version(key, at)),
        print(log.state(&key[..2], at)),
        print(log.last_changes(&key[..2], at, at / 3)),
        print(log.changes(key, 0..at, 5)),
        print(log.position_after(head.closed.minus_ms(at % 50))),
        print(log.head_at(at % head.blocks)),
        print(log.extension(at % head.blocks)),
        print(log.snapshot_before(at).and_then(|mut snapshot| snapshot.records.next().transpose())),
    ]
}

#[test]
fn a_third_party_cannot_change_an_answer_or_make_a_log_malformed() {
    let mut model = Model::grown(1, 60, 1_500);
    let (head, mut refused) = (model.head(), 0);
    for _ in 0..400 {
        let (key, at) = (model.key(), model.position());
        let touched = Touched::new(&model.pages);
        let expected = ask_everything(&Log::new(&head, &touched), &key, at);
        let mut pages = touched.packed();
        let [victim, other] = [(); 2].map(|()| model.rng.random_range(0..pages.len()));
        pages[victim].bytes = match model.rng.random_range(0..3) {
            0 => pages[other].bytes.clone(),
            _ => mutate(&pages[victim].bytes, &mut model.rng).into(),
        };
        pages.remove(other);
        let mut pages: PageSet = pages.into_iter().collect();
        for (got, expected) in
            ask_everything(&Log::new(&head, &pages), &key, at).iter().zip(&expected)
        {
            assert!(got == expected || matches!(got, Err(Unread::Missing(_) | Unread::Wrong(_))));
            refused += usize::from(got != expected);
        }
        pages.extend(touched.packed());
        assert_eq!(ask_everything(&Log::new(&head, &pages), &key, at), expected);
    }
    assert!(refused > 400);
}

#[test]
fn a_block_with_a_page_changed_missing_or_stray_is_refused() {
    let mut model = Model::grown(2, 7, 100);
    model.block_of(1_200);
    let block = model.blocks.pop().unwrap();
    let refused =
        |block: Block| matches!(block.outline(), Err(Unread::Missing(_) | Unread::Wrong(_)));
    for index in 0..block.pages.len() {
        let (mut short, mut changed) = (block.clone(), block.clone());
        short.pages.remove(index);
        changed.pages[index] = Packed::new(block.pages[index].id, b"\x04other");
        assert!(refused(short) && refused(changed));
    }
    let mut long = block.clone();
    long.pages.push(Packed::new(PageId::new(7, block.pages.len() as u32), b"stray"));
    assert!(refused(long));
}

/// Every page, with the pieces of each bundle.
pub fn loose(stored: &[Packed]) -> impl Iterator<Item = Page> {
    stored.iter().map(|packed| Page::unpack(packed).unwrap()).flat_map(|top| {
        let pieces: Vec<_> = (1..).map_while(|piece| top.piece(piece)).collect();
        pieces.into_iter().chain([top])
    })
}

/// The log with one page's content replaced, and every hash above it made to fit.
pub fn rewritten(model: &Model, id: PageId, content: Vec<u8>) -> (Head, PageSet) {
    let mut pages: BTreeMap<_, _> = loose(&model.pages.packed()).map(|p| (p.id(), p)).collect();
    let mut pending = vec![(id, content)];
    while let Some((id, content)) = pending.pop() {
        let page = Page::unpack(&Packed::new(id, &content)).unwrap();
        let (old, Hash(new)) = (pages[&id].reference(), page.hash());
        pages.insert(id, page);
        for parent in pages.values().filter(|parent| parent.refs().contains(&old)) {
            let mut content = parent.content().to_vec();
            let at = content.windows(32).position(|bytes| bytes == old.hash.0).unwrap();
            content[at..at + 32].copy_from_slice(&new);
            pending.push((parent.id(), content));
        }
    }
    let root = pages[&model.head().root_page().unwrap().id].hash();
    (Head { root, ..model.head() }, pages.values().map(|page| page.packed().clone()).collect())
}

#[test]
fn a_signer_that_mutates_a_page_is_caught_or_changes_no_lookup() {
    let (mut malformed, mut misindexed, mut probed) = (0, 0, 0);
    for seed in 0..4 {
        let mut model = Model::new(seed, [150, 9_000][seed as usize % 2]);
        (0..15).for_each(|_| model.block_of(12));
        let audit = model.audit(15);
        model.block_of(1_100);
        let victims: Vec<_> = loose(&model.blocks[15].pages).collect();
        let directory = victims.iter().filter(|page| page.content()[0] == BUCKETS);
        let directory: Vec<_> = directory.map(|page| page.id().index).collect();
        for _ in 0..500 {
            let victim = &victims[model.rng.random_range(0..victims.len())];
            let content = mutate(victim.content(), &mut model.rng);
            // What starts like a bundle and is none has no hash to sign.
            if Page::unpack(&Packed::new(victim.id(), &content)).is_err() {
                continue;
            }
            let (head, pages) = rewritten(&model, victim.id(), content);
            let (log, key, at) = (Log::new(&head, &pages), model.key(), model.position());
            ask_everything(&log, &key, at);
            let audited = log.open(15).and_then(|block| audit.clone().check(&block, |_| Ok(())));
            // A scan reads no directory's table, so a false one may hide a key from a lookup alone.
            let is_unlisted = matches!(audited, Ok(Findings { flaw: Some(_), .. }) | Err(_))
                && (victim.id().index == 1 || directory.contains(&victim.id().index));
            if let (Ok(state), Ok(version)) = (log.state(&key[..2], at), log.version(&key, at)) {
                assert!(is_unlisted || state.into_iter().find(|it| *it.key == key) == version);
            }
            match audited {
                Err(flaw @ Unread::Malformed(_)) => {
                    malformed += 1;
                    let probed = log.probe(&log.find_flaw(15, usize::MAX).unwrap().unwrap());
                    assert!(matches!(probed, Err(Unread::Malformed(_))), "{flaw}");
                }
                Ok(Findings { flaw: Some(probe), .. }) => {
                    assert!(matches!(log.probe(&probe), Err(Unread::Malformed(_))));
                    assert_eq!(model.log().probe(&probe), Ok(()));
                    probed += 1;
                }
                Ok(Findings { discrepancy: Some(_), .. }) => misindexed += 1,
                Ok(_) => {
                    // A filed key is written once, so to change it makes another true log.
                    let own = crate::IS_FILED.then(|| Model {
                        records: (model.records[..180].iter().cloned())
                            .chain(
                                log.records(log.block(15).unwrap().positions).map(Result::unwrap),
                            )
                            .collect(),
                        ..Model::new(0, 1)
                    });
                    let (state, model) =
                        (log.state(&[], at.max(180)), own.as_ref().unwrap_or(&model));
                    assert!(state.is_err() || state == Ok(model.state(&[], at.max(180))));
                }
                Err(_) => {}
            }
        }
    }
    assert!(
        malformed > 300 && misindexed > 50 && probed > 0,
        "{malformed}, {misindexed}, {probed}"
    );
}

/// Whatever a signer makes of a directory, either each lookup from its block is true, or a witness
/// has a probe that the true log passes.
#[test]
fn a_mutated_directory_hides_nothing_or_is_shown_to_be_malformed() {
    let (mut hid, mut probed) = (0, 0);
    for (seed, last) in [(0, 5), (1, 15), (2, 63), (3, 40)] {
        let mut model = Model::new(seed, if last == 40 { 163 } else { 1 << 20 });
        model.keys = 39;
        (0..last).for_each(|_| model.block_of(4));
        let audit = model.audit(last);
        model.block_of(4);
        let is_victim = |page: &Page| page.id().index == 1 || page.content()[0] == BUCKETS;
        let victims = Vec::from_iter(loose(&model.blocks[last as usize].pages).filter(is_victim));
        let keys = Vec::from_iter(model.records.iter().filter_map(|it| Some(it.entry.key()?.0)));
        let ask = |log: &Log| -> Read<Vec<_>> {
            let end = log.head().end;
            let ask = |key| Ok((log.version(key, end - 1)?, log.changes(key, 0..end, 99)?));
            keys.iter().map(|key| ask(key)).collect()
        };
        let truth = ask(&model.log());
        for _ in 0..250 {
            let victim = &victims[model.rng.random_range(0..victims.len())];
            let content = mutate(victim.content(), &mut model.rng);
            if Page::unpack(&Packed::new(victim.id(), &content)).is_err() {
                continue;
            }
            let (head, pages) = rewritten(&model, victim.id(), content);
            let log = Log::new(&head, &pages);
            let is_true = ask(&log) == truth;
            match log.open(last).and_then(|block| audit.clone().check(&block, |_| Ok(()))) {
                Ok(Findings { flaw: Some(probe), .. }) => {
                    assert!(matches!(log.probe(&probe), Err(Unread::Malformed(_))));
                    assert_eq!(model.log().probe(&probe), Ok(()));
                    (hid, probed) = (hid + usize::from(!is_true), probed + 1);
                }
                Ok(Findings { discrepancy: None, .. }) => assert!(is_true),
                Ok(_) | Err(_) => {}
            }
        }
    }
    assert!(hid > 100 && probed > hid, "{hid} {probed}");
}

/// Whatever a signer makes of its ticks, either they vouch for nothing false, or a witness has a probe
/// that the true log passes, and the record that belies them cannot be read.
#[test]
fn mutated_ticks_vouch_for_nothing_false_or_are_shown_to_be_malformed() {
    let mut model = Model::new(1, 1 << 20);
    model.block_of(500);
    let header = Page::unpack(&model.blocks[0].pages[1]).unwrap();
    let rises = Vec::from_iter(model.records.chunk_by(|a, b| a.time == b.time).map(|it| &it[0]));
    let (mut rng, mut lied) = (model.rng.clone(), 0);
    for _ in 0..1_500 {
        let content = mutate(header.content(), &mut rng);
        if Page::unpack(&Packed::new(header.id(), &content)).is_err() {
            continue;
        }
        let (head, pages) = rewritten(&model, header.id(), content);
        let log = Log::new(&head, &pages);
        let mut early = rises
            .iter()
            .filter(|it| log.had_reached(it.position + 1, it.time.minus_ms(1)) == Ok(true));
        let Some(belied) = early.next() else { continue };
        assert!(matches!(log.record(belied.position), Err(Unread::Malformed(_))));
        let probe = log.find_flaw(0, usize::MAX).unwrap().unwrap();
        assert!(matches!(log.probe(&probe), Err(Unread::Malformed(_))));
        assert_eq!(model.log().probe(&probe), Ok(()));
        assert!(model.audit(0).check(&log.open(0).unwrap(), |_| Ok(())).is_err());
        lied += 1;
    }
    assert!(lied > 20, "{lied}");
}

#[test]
fn a_newer_header_under_an_older_roster_is_malformed() {
    let model = Model::grown(3, 4, 500);
    assert!(model.log().with_supplements_from(3).block(2).is_ok());
    assert!(matches!(model.log().with_supplements_from(4).block(2), Err(Unread::Malformed(_))));
}

#[test]
fn the_audit_names_a_record_that_the_index_hides() {
    let mut model = Model::grown(3, 20, 500);
    let mut audit = model.audit(20);
    let hidden = model.stamp(Entry::Open { peer: inquest_roster::NodeId(9) });
    model.packer.push_unindexed(&hidden);
    model.block_of(30);
    let wrong =
        audit.check(&model.log().open(20).unwrap(), |_| Ok(())).unwrap().discrepancy.unwrap();
    assert_eq!((wrong.expected, wrong.found), (Some(hidden.position), None));
    assert_eq!(model.log().version(&wrong.key, wrong.before), Ok(None));
}

#[test]
fn the_audit_names_a_live_record_that_the_snapshot_has_as_dead() {
    let mut model = Model::new(5, 1);
    model.push(Entry::Open { peer: inquest_roster::NodeId(9) });
    model.close();
    let run = Page::unpack(model.blocks[0].pages.last().unwrap()).unwrap();
    let mut content = run.content().to_vec();
    // After the kind, the count, the column's length and the bytes to drop comes the live flag.
    content[4] ^= 1;
    let (head, pages) = rewritten(&model, run.id(), content);
    let log = Log::new(&head, &pages);
    let found = model.audit(0).check(&log.open(0).unwrap(), |_| Ok(())).unwrap();
    let wrong = found.discrepancy.unwrap();
    assert_eq!((wrong.expected, log.version(&wrong.key, wrong.before)), (Some(0), Ok(None)));
}

#[test]
fn a_probe_shows_a_copy_of_a_record_that_does_not_stand() {
    let mut model = Model::new(5, 1);
    (0..2).for_each(|_| model.push(Entry::Open { peer: inquest_roster::NodeId(9) }));
    model.close();
    let with_both = |packed| {
        let page = Page::unpack(packed).unwrap();
        page.rewritten(|copies| copies.clone_from(&model.records))
    };
    let copies = Page::unpack(&model.blocks[0].pages.iter().find_map(with_both).unwrap()).unwrap();
    let (head, pages) = rewritten(&model, copies.id(), copies.content().to_vec());
    let log = Log::new(&head, &pages);
    let probe = model.audit(0).check(&log.open(0).unwrap(), |_| Ok(())).unwrap().flaw.unwrap();
    assert!(matches!(log.probe(&probe), Err(Unread::Malformed(_))));
    assert_eq!(model.log().probe(&probe), Ok(()));
}

#[test]
fn a_mutated_bundle_has_another_hash_or_the_same_pages() {
    [false, true].into_iter().for_each(mutate_a_bundle);
}

fn mutate_a_bundle(by_column: bool) {
    let mut model = Model::new(6, 1 << 20);
    model.packer.set_supplemented(by_column);
    model.block_of(600);
    let stored =
        model.blocks[0].pages.iter().find(|page| page.bytes.len() > 1_000).unwrap().clone();
    let frame = stored.bytes.iter().position(|&byte| byte < 0x80).unwrap() + 1;
    let content = zstd::bulk::decompress(&stored.bytes[frame..], 1 << 20).unwrap();
    let pages = |packed| loose(&[packed]).map(|page| page.packed().clone()).collect::<Vec<_>>();
    let (true_hash, true_pages) = (Page::unpack(&stored).unwrap().hash(), pages(stored.clone()));
    assert!(true_pages.len() > 10 && content.starts_with(&[7, 0, 0]) == by_column);
    let mut refused = 0;
    for _ in 0..1_000 {
        let mutated = Packed::new(stored.id, &mutate(&content, &mut model.rng));
        match Page::unpack(&mutated) {
            Ok(top) => assert_eq!(top.hash() == true_hash, pages(mutated) == true_pages),
            Err(Damaged) => refused += 1,
        }
    }
    assert!(refused > 100);
}

#[test]
fn a_block_whose_bundle_is_only_its_top_is_refused() {
    let mut model = Model::new(6, 1 << 20);
    model.block_of(600);
    let mut block = model.blocks.pop().unwrap();
    for page in &mut block.pages {
        *page = Page::unpack(page).unwrap().packed().clone();
    }
    assert!(matches!(block.outline(), Err(Unread::Missing(page)) if page.id.piece > 0));
}

#[test]
fn a_decompression_bomb_is_refused() {
    let (id, zeros) = (PageId::new(0, 0), vec![4; 1 << 21]);
    let frame = zstd::bulk::compress(&zeros, 1).unwrap();
    for stated_length in [&[0x80, 0x80, 0x80, 0x01][..], &[0x7f]] {
        let bomb = Packed { id, bytes: [stated_length, &frame].concat().into() };
        assert_eq!(Page::unpack(&bomb).err(), Some(Damaged));
    }
    assert_eq!(Page::unpack(&Packed::new(id, &zeros)).unwrap().content(), zeros);
}

#[test]
fn a_block_of_many_small_bombs_is_refused_unread() {
    let mut block = Model::grown(2, 1, 100).blocks.pop().unwrap();
    let bomb = Packed::new(PageId::new(0, 9), &[4; 32 << 10]);
    assert!(bomb.bytes.len() < 64);
    block.pages.extend(vec![bomb; 20_000]);
    assert_eq!(block.outline(), Err(Unread::TooLarge));
}

#[test]
fn damaged_journal_bytes_decode_to_stable_records_or_fail() {
    let mut model = Model::new(4, 1);
    model.block_of(40);
    let (bytes, mut failed) = (encode_records(&model.records), 0);
    for _ in 0..3_000 {
        match decode_records(&mutate(&bytes, &mut model.rng)) {
            Ok(records) => assert_eq!(decode_records(&encode_records(&records)), Ok(records)),
            Err(Damaged) => failed += 1,
        }
    }
    assert!(failed > 300);
}
