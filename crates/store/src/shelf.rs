//! Every log that a node has, with the caches that they share.

use std::collections::btree_map::{BTreeMap, Entry};
use std::io;
use std::sync::Arc;

use foldhash::fast::FixedState;
use inquest_check::Cluster;
use inquest_log::{Page, PageId};
use inquest_roster::{NodeId, decode, encode};
use parking_lot::{Mutex, RwLock};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, UnitWeighter, Weighter};

use crate::cold::Workshop;
use crate::segment::Segment;
use crate::{Archived, Folder, LogStore, Space};

const INHERITED_FILE: &str = "inherited";
const MAX_OPEN_SEGMENTS: usize = 64;
const PAGE_CACHE_BYTES: usize = 24 << 20;
const TYPICAL_PAGE_BYTES: usize = 4 << 10;

/// The node's own log and its copies of others. Clones share one shelf.
#[derive(Clone)]
pub struct Shelf {
    folder: Folder,
    caches: Arc<Caches>,
    logs: Arc<RwLock<BTreeMap<NodeId, LogStore>>>,
    archive: Option<Arc<dyn Archived>>,
}

impl Shelf {
    /// Opens every log in the node's data folder.
    pub fn open(data: &Folder) -> io::Result<Self> {
        let folder = data.subfolder("logs")?;
        let shelf =
            Self { folder, caches: Arc::new(Caches::new()), logs: Arc::default(), archive: None };
        for owner in shelf.folder.list()?.iter().filter_map(|name| name.parse().ok()) {
            shelf.log(NodeId(owner))?;
        }
        Ok(shelf)
    }

    /// Tells each store how many blocks its log had when a release after 0.4.0 first ran on this disk.
    pub fn find_inherited(&self) -> io::Result<()> {
        let length = |log: &LogStore| Some((log.owner(), log.head()?.body.blocks));
        let mut lengths = BTreeMap::from_iter(self.logs().iter().filter_map(length));
        let saved = self.folder.load(INHERITED_FILE)?;
        if let Some(bytes) = &saved {
            let mut first: BTreeMap<NodeId, u64> = decode(bytes).unwrap_or_default();
            first.retain(|owner, _| lengths.contains_key(owner));
            lengths = first;
        }
        // A node starts on a full disk too.
        if saved != Some(encode(&lengths))
            && let Err(error) = self.folder.save(INHERITED_FILE, &encode(&lengths))
        {
            tracing::debug!("{error}");
        }
        lengths
            .into_iter()
            .try_for_each(|(owner, blocks)| self.log(owner).map(|it| it.set_inherited(blocks)))
    }

    /// The store for `owner`'s log, made if need be.
    pub fn log(&self, owner: NodeId) -> io::Result<LogStore> {
        if let Some(log) = self.pages(owner) {
            return Ok(log);
        }
        let folder = self.folder.subfolder(&owner.0.to_string())?;
        Ok(match self.logs.write().entry(owner) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => {
                entry.insert(LogStore::open((owner, None), folder, self.caches.clone())?).clone()
            }
        })
    }

    /// The store for `owner`'s log, if there is one. It implements [`inquest_log::Pages`].
    pub fn pages(&self, owner: NodeId) -> Option<LogStore> {
        self.logs.read().get(&owner).map(|log| log.reaching(self.archive.clone()))
    }

    /// In order of owner.
    pub fn logs(&self) -> Vec<LogStore> {
        self.logs.read().values().map(|log| log.reaching(self.archive.clone())).collect()
    }

    /// The same shelf, whose stores are [reaching](LogStore::reaching).
    pub fn reaching(&self, archive: Arc<dyn Archived>) -> Self {
        Self { archive: Some(archive), ..self.clone() }
    }

    /// For the jobs that take a store [that may wait](LogStore::waiting).
    pub fn set_archive(&self, archive: Arc<dyn Archived>) {
        *self.caches.archive.lock() = Some(archive);
    }

    /// Cold blocks are made and read with its rules.
    pub fn set_cluster(&self, cluster: Arc<Cluster>) {
        *self.caches.workshop.cluster.lock() = Some(cluster);
    }

    /// Call it about once a second. It frees the memory that reading cold blocks took, once nobody does.
    pub fn age_caches(&self) {
        self.caches.workshop.age();
    }

    /// The memory that decoded pages and rebuilt blocks take.
    pub fn cached_bytes(&self) -> u64 {
        self.caches.pages.weight() + self.caches.workshop.rebuilt_bytes() as u64
    }

    /// Whether the disk has space for copies, beyond what is held back for the node's own log.
    pub fn has_room(&self) -> bool {
        self.folder.space().has_room()
    }

    pub fn space(&self) -> Space {
        self.folder.space()
    }
}

/// The owner of a log, and which of its left branches this is, if any.
pub(crate) type StoreId = (NodeId, Option<u64>);

/// Bounds open files and decoded pages. The hasher is fixed, so that simulations repeat.
pub(crate) struct Caches {
    segments: Cache<(StoreId, u64), Segment, UnitWeighter, FixedState>,
    pages: Cache<(NodeId, PageId), Arc<Page>, PageWeight, FixedState>,
    pub workshop: Workshop,
    /// See [`Shelf::set_archive`].
    pub archive: Mutex<Option<Arc<dyn Archived>>>,
}

#[derive(Clone)]
struct PageWeight;

impl<K> Weighter<K, Arc<Page>> for PageWeight {
    fn weight(&self, _: &K, page: &Arc<Page>) -> u64 {
        page.weight().max(1) as u64
    }
}

impl Caches {
    fn new() -> Self {
        let options = |shards, items, weight: usize| {
            let mut options = OptionsBuilder::new();
            options.shards(shards).estimated_items_capacity(items).weight_capacity(weight as u64);
            options.build().expect("the options are complete")
        };
        let segments = options(1, MAX_OPEN_SEGMENTS, MAX_OPEN_SEGMENTS);
        let pages = options(4, PAGE_CACHE_BYTES / TYPICAL_PAGE_BYTES, PAGE_CACHE_BYTES);
        let hasher = FixedState::default;
        Self {
            segments: Cache::with_options(
                segments,
                UnitWeighter,
                hasher(),
                DefaultLifecycle::default(),
            ),
            workshop: Workshop::default(),
            archive: Mutex::default(),
            pages: Cache::with_options(pages, PageWeight, hasher(), DefaultLifecycle::default()),
        }
    }

    /// The page that was last read under this id, whatever its hash.
    pub fn page(&self, owner: NodeId, id: PageId) -> Option<Arc<Page>> {
        self.pages.get(&(owner, id))
    }

    pub fn keep(&self, owner: NodeId, page: &Arc<Page>) {
        self.pages.insert((owner, page.id()), page.clone());
    }

    pub fn segment(
        &self,
        store: StoreId,
        index: u64,
        open: impl FnOnce() -> io::Result<Option<Segment>>,
    ) -> io::Result<Option<Segment>> {
        if let Some(segment) = self.segments.get(&(store, index)) {
            return Ok(Some(segment));
        }
        Ok(open()?.inspect(|file| self.segments.insert((store, index), file.clone())))
    }

    pub fn close(&self, store: StoreId, index: u64) {
        self.segments.remove(&(store, index));
    }
}
