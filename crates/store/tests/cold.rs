//! Compaction under power loss, damage and other writes, on a log with routes, jobs, resets and new rules.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use inquest_check::Cluster;
use inquest_log::{Log, Page, Pages, Unread};
use inquest_roster::{NodeId, Rosters};
use inquest_store::{Disk, DiskFault, LogStore, MemoryDisk, Shelf, SignedBlock};

const MAX_BYTES: usize = 1 << 28;

struct Golden {
    cluster: Arc<Cluster>,
    disk: MemoryDisk,
    blocks: Vec<SignedBlock>,
}

static LOG: LazyLock<Golden> = LazyLock::new(|| Golden::read(&releases().join("0.4.0")));

/// If this fails, the engine or the packer writes other bytes than it did, and witnesses cannot read
/// their old blocks.
#[test]
fn the_golden_cold_blocks_of_every_release_rebuild_to_their_signed_heads() {
    for release in std::fs::read_dir(releases()).unwrap() {
        let Golden { cluster, disk, blocks } = Golden::read(&release.unwrap().path());
        let (_, store) = open_under(&cluster, &disk);
        assert!(blocks.iter().filter(|it| store.is_cold(it.head())).count() > 100);
        for block in blocks {
            assert!(block.outline().is_some() && block.is_signed_by(cluster.rosters(), NodeId(0)));
        }
    }
}

#[test]
fn a_fault_at_any_write_keeps_every_block_and_those_that_come_after() {
    let (blocks, next) = (&LOG.blocks[..6], &LOG.blocks[6]);
    for seed in 0..200 {
        let (disk, store) = whole(seed, blocks);
        let fault = [DiskFault::PowerLoss, DiskFault::FailedSync][seed as usize / 100];
        disk.fail_after(seed % 33, fault);
        let _may_fail = compact(&store, 6);
        let is_appended = store.append(next).is_ok();
        disk.lose_power();
        let store = open(&disk);
        assert_holds(&store, &LOG.blocks[..6 + usize::from(is_appended)]);
        compact(&store, 6).unwrap();
        assert!(store.is_cold(blocks[5].head()), "seed {seed}");
        assert_holds(&open(&disk), blocks);
    }
}

#[test]
fn blocks_that_are_stored_during_a_compaction_are_in_the_new_file() {
    let (disk, store) = whole(0, &LOG.blocks[..10]);
    let later = Cell::new(10);
    store.set_cold_before(8);
    let meanwhile = || {
        if later.get() < 16 {
            store.append(&LOG.blocks[later.replace(later.get() + 1)]).unwrap();
            store.fill(&LOG.blocks[2..3]).unwrap();
        }
        true
    };
    store.compact(MAX_BYTES, meanwhile).unwrap();
    store.append(&LOG.blocks[16]).unwrap();
    disk.lose_power();
    let store = open(&disk);
    assert_eq!([2, 7, 8].map(|it| store.is_cold(LOG.blocks[it].head())), [false, true, false]);
    assert_holds(&store, &LOG.blocks[..17]);
}

#[test]
fn a_full_disk_or_too_little_memory_leaves_the_blocks_whole() {
    let (disk, store) = whole(0, &LOG.blocks[..10]);
    let before = disk.bytes();
    disk.set_full(true);
    assert!(compact(&store, 10).is_err() && disk.bytes() == before);
    disk.set_full(false);
    store.compact(1 << 10, || true).unwrap();
    assert!(!store.is_cold(LOG.blocks[9].head()) && !store.may_compact());
    assert_holds(&store, &LOG.blocks[..10]);
}

#[test]
fn a_damaged_file_is_compacted_only_after_its_repair() {
    let (disk, store) = whole(0, &LOG.blocks[..10]);
    assert!(disk.flip_in(LOG.blocks[4].label.head.signature.as_bytes()));
    assert!(compact(&store, 10).is_err() && !store.may_compact());
    assert_eq!(store.take_damage(), [4]);
    store.fill(&LOG.blocks[4..5]).unwrap();
    store.survey();
    compact(&store, 10).unwrap();
    assert!(store.is_cold(LOG.blocks[9].head()));
}

#[test]
fn a_damaged_cold_block_hides_the_rest_of_its_span_until_it_is_fetched_again() {
    let disk = LOG.disk.backup();
    assert!(disk.flip_in(LOG.blocks[5].label.head.signature.as_bytes()));
    let store = open(&disk);
    assert_eq!((store.block(8), store.take_damage()), (None, vec![5]));
    assert!(store.check(8).is_some() && store.try_block(8).is_err());
    store.fill(&LOG.blocks[5..6]).unwrap();
    assert_holds(&store, &LOG.blocks[..12]);
}

/// The file was compacted by a release that made no parity.
#[test]
fn each_block_that_a_cold_one_needs_is_mended_without_another_copy() {
    let disk = LOG.disk.backup();
    let store = open(&disk);
    compact(&store, 1).unwrap();
    let needed = LOG.blocks.windows(2).filter(|pair| store.is_cold(pair[1].head()));
    let needed: Vec<_> = needed.map(|pair| &pair[0]).collect();
    assert!(needed.iter().any(|block| block.outline().unwrap().has_snapshot));
    for block in needed {
        assert!(disk.flip_in(block.label.head.signature.as_bytes()));
        assert_eq!(
            (store.check(block.number()), store.take_damage()),
            (None, vec![block.number()])
        );
        assert!(store.mend(block.number()), "block {}", block.number());
    }
    disk.lose_power();
    assert_holds(&open(&disk), &LOG.blocks);
}

#[test]
fn a_blank_sector_or_slot_in_a_compacted_file_is_mended_and_the_parity_expires_with_the_file() {
    for (offset, size) in [(8 * 5, 16), (36 << 10, 4 << 10), (60 << 10, 4 << 10)] {
        let (disk, store) = whole(0, &LOG.blocks[..60]);
        compact(&store, 60).unwrap();
        let path = disk.folder().path().join("logs/0/00000000.blocks");
        disk.open(&path, false).unwrap().write(offset, &vec![0; size]).unwrap();
        let store = open(&disk);
        let lost: Vec<_> = (0..60).rev().filter(|&number| store.check(number).is_none()).collect();
        assert!(!lost.is_empty() && lost.iter().all(|&number| store.mend(number)), "{lost:?}");
        assert_holds(&open(&disk), &LOG.blocks[..60]);
        store.expire(u64::MAX).unwrap();
        assert!(disk.open(&path.with_extension("parity"), false).is_err());
    }
}

#[test]
fn a_block_that_rebuilds_to_another_head_is_never_given_out_and_counts_as_damaged() {
    let mut roster = LOG.cluster.rosters().version(0).unwrap().clone();
    roster.program += "derived other(prefix: prefix).\nrule see: other(P) :- route(P, _, _, _).\n";
    let rosters = Rosters::found(&inquest_roster::SecretKey::from_seed([0; 32]), roster).unwrap();
    let (_, store) = open_under(&Arc::new(Cluster::new(rosters).unwrap()), &LOG.disk.backup());
    assert_eq!((store.block(8), store.take_damage()), (None, vec![8]));
}

#[test]
fn cold_blocks_that_are_set_aside_can_still_be_read() {
    let disk = LOG.disk.backup();
    let store = open(&disk);
    store.set_aside(6..12).unwrap();
    store.append(&LOG.blocks[5]).unwrap();
    let (store, block) = (open(&disk), &LOG.blocks[11]);
    let page = Page::unpack(&block.pages[4]).unwrap().reference();
    assert!(store.page(&page).is_ok());
    assert_eq!((store.block(11), store.block_of(block.head()).as_ref()), (None, Some(block)));
}

#[test]
fn nothing_is_rebuilt_for_scrubbing_expiry_or_a_reader_that_has_left() {
    let (shelf, store) = open_under(&LOG.cluster, &LOG.disk.backup());
    let (tail, pages) = (store.head().unwrap().body, store.uncached());
    for block in &LOG.blocks {
        assert!(store.check(block.number()).is_some());
        assert!(Log::new(&tail, &pages).oldest_needed(block.head().closed).is_ok());
    }
    let page = Page::unpack(&LOG.blocks[10].pages[2]).unwrap().reference();
    assert_eq!(store.page_while(&page, &|| false).err(), Some(Unread::Missing(page)));
    assert_eq!((shelf.cached_bytes(), store.take_damage()), (0, vec![]));

    assert!(pages.page(&page).is_ok() && shelf.cached_bytes() > 0);
    (0..60).for_each(|_| shelf.age_caches());
    assert_eq!(shelf.cached_bytes(), 0);
}

#[test]
fn many_readers_get_the_same_blocks_in_any_order() {
    let store = &open(&LOG.disk.backup());
    std::thread::scope(|scope| {
        for stride in [1, 7, 13, 29, 53, 71, 97, 101] {
            let order = (0..LOG.blocks.len()).rev().map(move |it| it * stride % LOG.blocks.len());
            scope.spawn(|| order.for_each(|it| assert_holds(store, &LOG.blocks[it..=it])));
        }
    });
}

impl Golden {
    fn read(folder: &Path) -> Self {
        let rosters =
            Rosters::from_json(&std::fs::read_to_string(folder.join("roster.json")).unwrap());
        let (cluster, disk) =
            (Arc::new(Cluster::new(rosters.unwrap()).unwrap()), MemoryDisk::new(0));
        let file = disk.open(&disk.folder().path().join("logs/0/00000000.blocks"), true).unwrap();
        file.write(0, &std::fs::read(folder.join("cold.blocks")).unwrap()).unwrap();
        file.sync().and(disk.sync_directory(&disk.folder().path().join("logs/0"))).unwrap();
        let (_, store) = open_under(&cluster, &disk);
        let rebuilt =
            |number| store.block(number).unwrap_or_else(|| panic!("block {number} differs"));
        let blocks = (0..store.head().unwrap().body.blocks).map(rebuilt).collect();
        Self { cluster, disk, blocks }
    }
}

fn releases() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden")
}

fn open_under(cluster: &Arc<Cluster>, disk: &MemoryDisk) -> (Shelf, LogStore) {
    let shelf = Shelf::open(&disk.folder()).unwrap();
    shelf.set_cluster(cluster.clone());
    let store = shelf.log(NodeId(0)).unwrap();
    while store.survey() {}
    (shelf, store)
}

fn open(disk: &MemoryDisk) -> LogStore {
    open_under(&LOG.cluster, disk).1
}

fn whole(seed: u64, blocks: &[SignedBlock]) -> (MemoryDisk, LogStore) {
    let disk = MemoryDisk::new(seed);
    let store = open(&disk);
    blocks.iter().for_each(|block| store.append(block).unwrap());
    (disk, store)
}

fn compact(store: &LogStore, until: u64) -> std::io::Result<()> {
    store.set_cold_before(until);
    store.compact(MAX_BYTES, || true)
}

fn assert_holds(store: &LogStore, blocks: &[SignedBlock]) {
    for block in blocks {
        assert!(store.block(block.number()).as_ref() == Some(block), "block {}", block.number());
    }
    assert!(store.take_damage().is_empty());
}
