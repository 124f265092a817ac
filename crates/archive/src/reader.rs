//! Reads archived pages for questions.
//!
//! A request to the store takes little longer for a few megabytes than for a page, and the pages of one question lie
//! close together. So it reads whole *windows*, and keeps them for a few seconds.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use inquest_log::{Packed, PageId};
use inquest_roster::{NodeId, Rosters};
use inquest_store::{
    Archived, Catalog, Frame, LogStore, MAX_CATALOG_BYTES, Ranges, Receipt, SignedBlock,
};
use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};

use crate::archive::LogFolder;
use crate::copy::{FileCopy, is_proven, part_of};
use crate::{Archive, Version};

/// See journal/decisions/an-archive-of-whole-blocks.md for other sizes.
const WINDOW_BYTES: u64 = 4 << 20;
/// For upkeep, which reads single blocks.
pub(crate) const NARROW_WINDOW_BYTES: u64 = 256 << 10;
const CACHE_BYTES: u64 = 128 << 20;
const KEPT: Duration = Duration::from_secs(10);
/// A request that has failed is not made again for each page.
const FAILURE_KEPT: Duration = Duration::from_secs(1);
const MAX_LISTINGS: usize = 256;
/// How many copies of a file a question tries.
const MAX_COPIES: usize = 16;

/// Clones share their cache.
#[derive(Clone)]
pub struct Reader {
    archive: Arc<Archive>,
    rosters: Rosters,
    width: u64,
    windows: Arc<Cache<WindowId, Kept<Bytes>, WindowWeight>>,
    listings: Arc<Cache<String, Kept<Vec<FileCopy>>>>,
    /// Of each log, the last block of which no copy had a page.
    missed: Arc<Mutex<BTreeMap<NodeId, u64>>>,
}

type WindowId = (String, Version, Range<u64>);
/// What the store gave, and until when that holds.
type Kept<T> = (Option<T>, Instant);

#[derive(Clone)]
struct WindowWeight;

impl Weighter<WindowId, Kept<Bytes>> for WindowWeight {
    fn weight(&self, _: &WindowId, (bytes, _): &Kept<Bytes>) -> u64 {
        (1 << 10) + bytes.as_ref().map_or(0, |it| it.len() as u64)
    }
}

impl Reader {
    pub fn new(archive: Arc<Archive>, rosters: Rosters) -> Self {
        let mut options = OptionsBuilder::new();
        options.shards(1).estimated_items_capacity(256).weight_capacity(CACHE_BYTES);
        // The window that was read last is the likeliest to be needed next.
        let options = options.hot_allocation(0.5).build().expect("the options are complete");
        let (hasher, lifecycle) = (DefaultHashBuilder::default(), DefaultLifecycle::default());
        let windows = Arc::new(Cache::with_options(options, WindowWeight, hasher, lifecycle));
        Self {
            archive,
            rosters,
            width: WINDOW_BYTES,
            windows,
            listings: Arc::new(Cache::new(MAX_LISTINGS)),
            missed: Arc::default(),
        }
    }

    /// The same, for logs that later versions of the roster have added too.
    pub fn under(&self, rosters: Rosters) -> Self {
        Self { rosters, ..self.clone() }
    }

    pub(crate) fn narrow(self) -> Self {
        Self { width: NARROW_WINDOW_BYTES, ..self }
    }

    pub fn archive(&self) -> &Arc<Archive> {
        &self.archive
    }

    pub(crate) fn rosters(&self) -> &Rosters {
        &self.rosters
    }

    pub(crate) fn take_missed(&self, owner: NodeId) -> Option<u64> {
        self.missed.lock().remove(&owner)
    }

    /// Frees what is no longer kept.
    pub fn age(&self) {
        let now = self.archive.now();
        self.windows.retain(|_, (_, until)| now < *until);
        self.listings.retain(|_, (_, until)| now < *until);
    }

    /// Tries the block's frame in the copy that this keeper has checked, and then in the others.
    pub(crate) fn find<T>(
        &self,
        store: &LogStore,
        number: u64,
        mut read: impl FnMut(Frame, Ranges) -> Option<T>,
    ) -> Option<T> {
        let (folder, file) =
            (LogFolder::of(store.owner(), &self.rosters), number / store.file_blocks());
        let mut read_in = |(Receipt { copy, versions, .. }, frame)| {
            let copy = FileCopy { folder: folder.clone(), file, name: copy };
            let version = |piece| versions.get(&piece).cloned();
            let window = |piece, range| self.window(copy.piece(piece), version(piece), range);
            read(frame, &|range| copy.frames(range, self.width, window))
        };
        let checked = store.read_stub(file, |catalog| catalog.frame(number));
        checked.and_then(&mut read_in).or_else(|| {
            let list = || {
                let copies = FileCopy::listed(&self.archive, &folder, file).ok()?;
                Some(Vec::from_iter(copies.into_iter().take(MAX_COPIES)))
            };
            self.cached(&self.listings, &folder.catalogs(file), list)?.iter().find_map(|copy| {
                let stub = self.window(copy.catalog(), None, 0..MAX_CATALOG_BYTES)?;
                let (receipt, catalog) = Receipt::split(&stub)?;
                read_in((
                    receipt,
                    Catalog(&|range| part_of(&catalog, range), store.file_blocks())
                        .frame(number)?,
                ))
            })
        })
    }

    fn window(&self, name: String, version: Version, range: Range<u64>) -> Option<Bytes> {
        let id = (name, version, range.clone());
        let read = || Some(self.archive.read(&id.0, &id.1, range).ok()?.there()?.0);
        self.cached(&self.windows, &id, read)
    }

    /// Threads that want the same wait for one request.
    fn cached<K, T, W>(
        &self,
        cache: &Cache<K, Kept<T>, W>,
        key: &K,
        request: impl FnOnce() -> Option<T>,
    ) -> Option<T>
    where
        K: std::hash::Hash + Eq + Clone,
        T: Clone,
        W: Weighter<K, Kept<T>> + Clone,
    {
        if cache.peek(key).is_some_and(|(_, until)| until <= self.archive.now()) {
            cache.remove(key);
        }
        let fill = || {
            if self.archive.hangs() {
                return Err(());
            }
            let found = request();
            let until = self.archive.now() + if found.is_some() { KEPT } else { FAILURE_KEPT };
            Ok((found, until))
        };
        cache.get_or_insert_with(key, fill).ok()?.0
    }
}

impl Archived for Reader {
    fn page(
        &self,
        store: &LogStore,
        id: PageId,
        is_wanted: &dyn Fn() -> bool,
        is_it: &mut dyn FnMut(Packed) -> bool,
    ) {
        let read =
            |frame: Frame, frames: Ranges| is_it(frame.page(id.index, frames)?).then_some(());
        if is_wanted() && self.find(store, id.block, read).is_none() {
            self.missed.lock().insert(store.owner(), id.block);
        }
    }

    fn block(&self, store: &LogStore, number: u64) -> Option<SignedBlock> {
        let (tail, reaching) = (store.head()?.body, store.reaching(Some(Arc::new(self.clone()))));
        self.find(store, number, |frame, frames| {
            let signed =
                frame.block(frames).filter(|it| it.is_signed_by(&self.rosters, store.owner()));
            signed.filter(|block| is_proven(block, &tail, &reaching))
        })
    }
}
