//! A log's store under power loss, failed syncs, a full disk and flipped bits.

use std::time::{Duration, Instant};

use inquest_log::{Entry, Log, Packer, Pages, Record, Unread};
use inquest_roster::{Hash, Incarnation, NodeId, SecretKey, Signed, Time};
use inquest_store::{
    DiskFault, Folder, Journal, Label, LogStore, MemoryDisk, SEGMENT_BLOCKS, Shelf, SignedBlock,
};

const OWNER: NodeId = NodeId(3);

/// Blocks of `records` records each. Those from `fork` on belong to another incarnation.
fn blocks(count: u64, records: u64, fork: u64) -> Vec<SignedBlock> {
    let (mut packer, key) = (Packer::new(), SecretKey::from_seed([1; 32]));
    let block = |number: u64| {
        let (previous, time) = (packer.head(), Time(1_000 * (number + 1)));
        for index in 0..records {
            let entry = Entry::Open { peer: NodeId((number * 31 + index * index) as u16) };
            packer.push(&Record { position: 0, time, step: 0, entry });
        }
        let incarnation = Incarnation([u8::from(number >= fork); 8]);
        let block = packer.close(time, incarnation, 0);
        let (signature, body) = (key.sign(&block.head.root.0), block.head);
        let head = Signed { signer: OWNER, roster_version: 0, incarnation, body, signature };
        SignedBlock { label: Label { head, previous }, pages: block.pages }
    };
    (0..count).map(block).collect()
}

fn open(folder: &Folder) -> LogStore {
    let store = Shelf::open(folder).unwrap().log(OWNER).unwrap();
    while store.survey() {}
    store
}

fn filled(folder: &Folder, blocks: &[SignedBlock]) -> LogStore {
    let store = open(folder);
    blocks.iter().for_each(|block| store.append(block).unwrap());
    store
}

fn length(store: &LogStore) -> usize {
    store.head().map_or(0, |head| head.body.blocks as usize)
}

fn newest_first(blocks: &[SignedBlock]) -> Vec<SignedBlock> {
    blocks.iter().rev().cloned().collect()
}

fn assert_holds(store: &LogStore, blocks: &[SignedBlock]) {
    for block in blocks {
        assert_eq!(store.block(block.number()).as_ref(), Some(block));
    }
    assert!(store.take_damage().is_empty());
}

#[test]
fn an_append_costs_one_sync_and_reads_back_as_a_log() {
    let (disk, blocks) = (MemoryDisk::new(0), blocks(20, 50, 99));
    let store = filled(&disk.folder(), &blocks[..1]);
    let syncs = disk.syncs();
    blocks[1..].iter().for_each(|block| store.append(block).unwrap());
    assert_eq!(disk.syncs() - syncs, 19);
    let log = Log::new(blocks[19].head(), &store);
    assert_eq!(log.records(0..1_000).map(Result::unwrap).count(), 1_000);
}

#[test]
fn power_loss_at_any_write_keeps_every_appended_block_and_looks_like_no_damage() {
    let blocks = blocks(12, 300, 99);
    for seed in 0..400 {
        let disk = MemoryDisk::new(seed);
        let store = open(&disk.folder());
        disk.fail_after(seed % 40, DiskFault::PowerLoss);
        let appended = blocks.iter().take_while(|block| store.append(block).is_ok()).count();
        disk.lose_power();
        let store = open(&disk.folder());
        assert!((appended..=appended + 1).contains(&length(&store)), "seed {seed}");
        blocks[length(&store)..].iter().for_each(|block| store.append(block).unwrap());
        assert_holds(&open(&disk.folder()), &blocks);
    }
}

#[test]
fn an_append_that_failed_can_be_repeated_and_is_then_durable() {
    let blocks = blocks(4, 300, 99);
    for seed in 0..100 {
        let disk = MemoryDisk::new(seed);
        let mut store = filled(&disk.folder(), &blocks[..2]);
        match seed % 2 {
            0 => disk.fail_after(0, DiskFault::FailedSync),
            _ => disk.set_full(true),
        }
        let error = store.append(&blocks[2]).unwrap_err().to_string();
        assert!(error.starts_with("cannot write /logs/3/00000000.blocks: "), "{error}");
        disk.set_full(false);
        if seed % 3 == 0 {
            store = open(&disk.folder());
        }
        assert_eq!(length(&store), 2);
        blocks[2..].iter().for_each(|block| store.append(block).unwrap());
        disk.lose_power();
        assert_holds(&open(&disk.folder()), &blocks);
    }
}

#[test]
fn a_flipped_bit_is_never_served_and_its_block_can_be_replaced() {
    let blocks = blocks(6, 20, 99);
    let (head, mut admitted) = (blocks[5].head(), 0);
    let read = |pages: &dyn Pages| {
        Log::new(head, pages).records(0..head.end).collect::<Result<Vec<_>, _>>()
    };
    let truth = read(&filled(&MemoryDisk::new(0).folder(), &blocks));
    for seed in 0..500 {
        let disk = MemoryDisk::new(seed);
        let store = filled(&disk.folder(), &blocks);
        assert!(disk.flip_bit(".blocks"));
        match read(&store) {
            Err(Unread::Wrong(_)) => admitted += 1,
            other => assert_eq!(other, truth, "seed {seed}"),
        }
        let lost: Vec<_> =
            blocks.iter().filter(|block| store.block(block.number()).is_none()).collect();
        assert_eq!(store.take_damage(), [lost[0].number()], "seed {seed}");
        store.fill(std::slice::from_ref(lost[0])).unwrap();
        assert_eq!(store.last_damaged(), None);
        assert_holds(&open(&disk.folder()), &blocks);
    }
    assert!(admitted > 50, "{admitted}");
}

#[test]
fn a_page_of_another_history_is_missing_rather_than_damaged() {
    let store = filled(&MemoryDisk::new(0).folder(), &blocks(4, 5, 99));
    let other = blocks(4, 5, 2)[3].head().root_page().unwrap();
    assert_eq!(store.page(&other).err(), Some(Unread::Missing(other)));
    assert!(store.take_damage().is_empty());
}

#[test]
fn blocks_aside_outlast_a_power_loss_until_others_are_sealed_in_their_place() {
    let (disk, old, new) = (MemoryDisk::new(0), blocks(6, 5, 99), blocks(5, 5, 3));
    let store = filled(&disk.folder(), &old);
    store.set_aside(3..6).unwrap();
    new[3..].iter().for_each(|block| store.append(block).unwrap());
    disk.lose_power();
    let store = open(&disk.folder());
    let kept = || old.iter().filter(|it| store.block_of(it.head()).as_ref() == Some(it)).count();
    store.settle(old[5].head()).unwrap();
    assert_eq!(kept(), 6);
    store.settle(new[4].head()).unwrap();
    assert_eq!((kept(), store.block_of(old[4].head())), (4, None));

    let rewrite = |_| store.set_aside([4]).and_then(|()| store.append(&new[4]));
    assert_eq!((0..20).map(rewrite).take_while(Result::is_ok).count(), 8);
}

#[test]
fn neighbours_agree_after_power_loss_in_a_change_of_history() {
    let (old, new) = (blocks(10, 100, 99), blocks(14, 100, 4));
    for seed in 0..600 {
        let disk = MemoryDisk::new(seed);
        let store = filled(&disk.folder(), &old);
        let tail = [4, 7, 10, 13][seed as usize % 4];
        disk.fail_after(seed / 4 % 30, DiskFault::PowerLoss);
        let done = store.append(&new[tail]).and_then(|()| store.fill(&newest_first(&new[4..tail])));
        disk.lose_power();
        let store = open(&disk.folder());
        let stored: Vec<_> = (0..14).map(|number| store.block(number)).collect();
        for pair in stored.windows(2) {
            if let [Some(before), Some(after)] = pair {
                assert_eq!(after.label.previous, *before.head(), "seed {seed}");
            }
        }
        assert_holds(&store, if done.is_ok() { &new[..=tail] } else { &new[..4] });
    }
}

#[test]
fn a_copy_fills_backwards_across_files_and_expires_by_the_file() {
    let (disk, blocks) = (MemoryDisk::new(0), blocks(2 * SEGMENT_BLOCKS + 10, 0, u64::MAX));
    let (last, earlier) = blocks.split_last().unwrap();
    let store = filled(&disk.folder(), std::slice::from_ref(last));
    assert!(store.fill(&earlier[..1]).is_err(), "nothing vouches for this block yet");
    store.fill(&newest_first(earlier)).unwrap();
    while store.survey() {}
    assert_eq!(store.whole_from(), 0);

    let bytes = disk.bytes();
    store.expire(SEGMENT_BLOCKS + 5).unwrap();
    assert!(disk.bytes() < bytes * 2 / 3);
    assert_eq!(store.block(5), None);
    assert_holds(&store, &blocks[SEGMENT_BLOCKS as usize..]);
    assert_eq!(open(&disk.folder()).whole_from(), SEGMENT_BLOCKS);
    store.expire(u64::MAX).unwrap();
    assert_eq!((disk.bytes(), store.tail()), (0, None));
}

/// Prints the times of appends and reads. Run it with `--release`.
#[test]
#[ignore = "a measurement on the real disk"]
fn measure() {
    for count in [1_000, 10_000, 100_000] {
        let (directory, blocks) = (tempfile::tempdir().unwrap(), blocks(count, 0, u64::MAX));
        let folder = Folder::open(directory.path()).unwrap();
        let (store, first) = (open(&folder), blocks.len() - 500);
        let append = median(500, |turn| store.append(&blocks[first + turn]).unwrap());
        store.fill(&newest_first(&blocks[..first])).unwrap();
        let opening = median(21, |_| drop(Shelf::open(&folder).unwrap()));
        let root = |turn: usize| blocks[turn * blocks.len() / 1_000].head().root_page().unwrap();
        let page = median(1_000, |turn| drop(store.page(&root(turn)).unwrap()));
        println!("{count} blocks: append {append:?}, open {opening:?}, page {page:?}");
    }

    let block = blocks(1, 20_000, 1).remove(0);
    let outline = median(21, |_| assert!(block.outline().is_some()));
    let whole = median(21, |_| {
        Log::new(block.head(), &block.page_set()).open(0).unwrap().verify().unwrap()
    });
    println!("20,000 records: outline {outline:?}, open {whole:?}");

    for (name, ticks_a_block) in [("a growing file", usize::MAX), ("space used before", 20)] {
        let directory = tempfile::tempdir().unwrap();
        let mut journal = Journal::open(&Folder::open(directory.path()).unwrap(), "j").unwrap();
        let tick = median(2_000, |turn| {
            if turn % ticks_a_block == 0 {
                journal.reset(Hash::of_value("base", &turn));
            }
            journal.append(&[7; 16 << 10]);
            journal.sync().unwrap();
        });
        println!("journal, 16 KiB a tick into {name}: {tick:?}");
    }
}

fn median(turns: usize, mut work: impl FnMut(usize)) -> Duration {
    let timed = |turn| {
        let start = Instant::now();
        work(turn);
        start.elapsed()
    };
    let mut times: Vec<_> = (0..turns).map(timed).collect();
    times.sort_unstable();
    times[turns / 2]
}

#[test]
fn a_failed_read_on_opening_drops_no_block() {
    let blocks = blocks(5, 20, 99);
    for (first, count) in (0..12).flat_map(|first| [(first, 1), (first, 100)]) {
        let disk = MemoryDisk::new(0);
        filled(&disk.folder(), &blocks);
        disk.fail_reads(first..first + count);
        match Shelf::open(&disk.folder()) {
            Ok(shelf) => assert_eq!(length(&shelf.log(OWNER).unwrap()), 5, "read {first}"),
            Err(error) => assert!(error.to_string().starts_with("cannot read"), "{error}"),
        }
        disk.fail_reads(0..0);
        assert_holds(&open(&disk.folder()), &blocks);
    }
}

#[test]
fn a_block_that_could_not_be_read_for_a_while_is_not_lost() {
    let (disk, blocks) = (MemoryDisk::new(0), blocks(5, 20, 99));
    let store = filled(&disk.folder(), &blocks);
    disk.fail_reads(0..u64::MAX);
    assert_eq!((store.block(3), store.first()), (None, Some(0)));
    assert!(store.reach_from(2).is_err() && store.set_aside([4]).is_err());
    disk.fail_reads(0..0);
    assert_eq!(store.reach_from(2).unwrap(), store.head());
    assert!(!store.has_lost_from(0));
}

/// A node signs for what the store calls wrong, and is then named for lost data.
#[test]
fn a_page_that_could_not_be_read_is_missing_and_not_wrong() {
    let (disk, blocks) = (MemoryDisk::new(0), blocks(5, 20, 99));
    let (store, head) = (filled(&disk.folder(), &blocks), &blocks[4].label.head.body);
    let read = || Log::new(head, &store.uncached()).record(0);
    disk.fail_reads(0..u64::MAX);
    for attempt in 0..2 {
        assert!(matches!(read(), Err(Unread::Missing(_))), "attempt {attempt}");
    }
    disk.fail_reads(0..0);
    assert!(read().is_ok());
}

#[test]
fn a_long_read_ends_once_it_is_not_wanted() {
    let (disk, blocks) = (MemoryDisk::new(0), blocks(2, 20, 99));
    let (store, head) = (filled(&disk.folder(), &blocks), &blocks[1].label.head.body);
    for is_wanted in [true, false] {
        let read = Log::new(head, &store.in_passing_while(|| is_wanted)).record(0);
        assert_eq!(read.is_ok(), is_wanted);
    }
}
