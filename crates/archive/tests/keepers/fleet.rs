//! One log of two full files and a short one, and its keepers, on disks in memory.

use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use inquest_archive::{Archive, Archivist, Duty, Objects, Reader, SEGMENT_BLOCKS, cluster_folder};
use inquest_check::Cluster;
use inquest_log::{Entry, Head, Log, Packer, Record};
use inquest_roster::{
    Incarnation, Member, NodeId, Roster, Rosters, SecretKey, Signer, Standing, Time, Timing,
};
use inquest_store::{CatalogWriter, Label, LogStore, MemoryDisk, Receipt, Shelf, SignedBlock};

use inquest_archive::memory::Store;

pub const OWNER: NodeId = NodeId(0);
pub const FILE: u64 = SEGMENT_BLOCKS;
pub const LENGTH: u64 = 2 * FILE + 300;
const HOT_MS: u64 = 100_000;

pub static BLOCKS: LazyLock<Vec<SignedBlock>> = LazyLock::new(|| blocks(LENGTH));
static DISK: LazyLock<MemoryDisk> = LazyLock::new(|| disk_with(&BLOCKS));
pub static ROSTERS: LazyLock<Rosters> = LazyLock::new(|| {
    let member = |node: u8| Member {
        name: format!("r-{node}"),
        key: SecretKey::from_seed([node + 1; 32]).public(),
        address: format!("host:{node}"),
        standing: Standing::Active,
    };
    let (nodes, program) = ((0..4).map(member).collect(), "input a(b: int).".into());
    let first =
        Roster { version: 0, nodes, operators: Vec::new(), program, timing: Timing::default() };
    let (root, url) = (SecretKey::from_seed([0; 32]), "s3://logs".into());
    let archive = inquest_roster::Archive { url, hot_ms: HOT_MS };
    Rosters::found(&root, first).unwrap().archiving(&root, archive).unwrap()
});

/// One a second. Those from `fork` on are of another history.
pub fn blocks(fork: u64) -> Vec<SignedBlock> {
    let mut packer = Packer::new().with_snapshot_floor(4);
    let key = SecretKey::from_seed([1; 32]);
    let block = |number: u64| {
        let (previous, time) = (packer.head(), Time(1_000 * (number + 1)));
        if number.is_multiple_of(16) {
            let entry = Entry::Open { peer: NodeId(1) };
            packer.push(&Record { position: 0, time, step: 0, entry });
        }
        let incarnation = Incarnation([u8::from(number >= fork); 8]);
        let block = packer.close(time, incarnation, 0);
        let head = Signer::new(key.clone(), &ROSTERS, OWNER, incarnation).sign(block.head);
        SignedBlock { label: Label { head, previous }, pages: block.pages }
    };
    (0..LENGTH).map(block).collect()
}

pub fn disk_with(blocks: &[SignedBlock]) -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    let store = Shelf::open(&disk.folder()).unwrap().log(OWNER).unwrap();
    blocks.iter().for_each(|block| store.append(block).unwrap());
    disk
}

pub struct Keeper {
    me: NodeId,
    pub disk: MemoryDisk,
    pub log: LogStore,
    pub archivist: Archivist,
    /// It shares its cache with the archivist.
    pub reader: Reader,
    objects: Arc<Store>,
    pub sealed: Head,
}

impl Keeper {
    /// With all of the log. Node 0 is its owner, and the others wait in order.
    pub fn new(me: u16, objects: &Arc<Store>) -> Self {
        Self::on(DISK.backup(), me, objects)
    }

    pub fn on(disk: MemoryDisk, me: u16, objects: &Arc<Store>) -> Self {
        let shelf = Shelf::open(&disk.folder()).unwrap();
        shelf.set_cluster(Arc::new(Cluster::new(ROSTERS.clone()).unwrap()));
        let (log, me, sealed) =
            (shelf.log(OWNER).unwrap(), NodeId(me), *BLOCKS[LENGTH as usize - 1].head());
        let reader = reader(objects);
        let archivist = Archivist::new(me, reader.clone());
        Self { me, disk, log, archivist, reader, objects: objects.clone(), sealed }
    }

    pub fn lose_power(self) -> Self {
        self.disk.lose_power();
        Self::on(self.disk, self.me.0, &self.objects)
    }

    pub fn tend(&mut self, now: Instant) {
        let is_whole = &|head: &Head| self.log.is_complete_up_to(head);
        let duty = Duty {
            rosters: &ROSTERS,
            sealed: Some(self.sealed),
            seal: None,
            rank: self.me.0.into(),
            is_whole,
        };
        self.archivist.tend(&self.log, &duty, now);
    }

    /// As a question reads it, with nothing cached.
    pub fn reaching(&self) -> LogStore {
        self.log.reaching(Some(Arc::new(reader(&self.objects))))
    }

    pub fn retrieve(&self) -> std::io::Result<()> {
        Archivist::new(self.me, reader(&self.objects))
            .retrieve(std::slice::from_ref(&self.log), &ROSTERS)
    }

    pub fn has_moved_all(&self) -> bool {
        self.log.files() == [2]
    }

    /// Reads every page of those blocks, by hash from the sealed head.
    #[track_caller]
    pub fn assert_reads(&self, numbers: impl IntoIterator<Item = u64>) {
        let reaching = self.reaching();
        let pages = reaching.in_passing();
        let log = Log::new(&self.sealed, &pages);
        for number in numbers {
            assert_eq!(log.visit_block(number), Ok(()), "block {number}");
        }
    }
}

fn reader(objects: &Arc<Store>) -> Reader {
    let objects = objects.clone();
    Reader::new(
        Arc::new(Archive::new(move || Ok(objects.clone() as Arc<dyn Objects>))),
        ROSTERS.clone(),
    )
}

/// A clock that only the test moves.
pub struct Clock(pub Instant);

impl Clock {
    pub fn new() -> Self {
        Self(Instant::now())
    }

    /// Lets each keeper work once in each 5 s, until `is_done` or for so many `seconds`. Whether it is done.
    pub fn run(
        &mut self,
        keepers: &mut [Keeper],
        seconds: u64,
        is_done: impl Fn(&Keeper) -> bool,
    ) -> bool {
        for _ in 0..seconds / 5 {
            if keepers.iter().all(&is_done) {
                break;
            }
            self.0 += Duration::from_secs(5);
            keepers.iter_mut().for_each(|keeper| keeper.tend(self.0));
        }
        keepers.iter().all(is_done)
    }

    #[track_caller]
    pub fn move_all(&mut self, keepers: &mut [Keeper]) {
        assert!(
            self.run(keepers, 3_600, Keeper::has_moved_all),
            "{:?}",
            keepers[0].archivist.outlook()
        );
    }
}

pub fn slice(numbers: Range<u64>) -> Vec<SignedBlock> {
    BLOCKS[numbers.start as usize..numbers.end as usize].to_vec()
}

/// Uploads `blocks` as a copy of their file by `r-0`, as a liar could. Gives the names of its catalog and piece.
pub fn upload(objects: &Store, nonce: &str, blocks: &[SignedBlock]) -> [String; 2] {
    let file = blocks.first().map_or(0, |it| it.number() / FILE);
    let (mut catalog, mut frames) = (CatalogWriter::new(FILE), Vec::new());
    blocks.iter().for_each(|block| catalog.push(block, &mut frames).unwrap());
    let name = |part| format!("{}/r-0/{part}/{file:08}/r-0/{nonce}", cluster_folder(&ROSTERS));
    let names = [name("catalogs"), name("blocks") + ".0"];
    let last = blocks.last().map_or(Head::EMPTY, |it| *it.head());
    let receipt = Receipt { copy: format!("r-0/{nonce}"), versions: Default::default(), last };
    objects.create(&names[0], receipt.before(&catalog.finish())).unwrap();
    objects.create(&names[1], frames.into()).unwrap();
    names
}
