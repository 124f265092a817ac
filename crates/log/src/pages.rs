//! Where a reader gets pages from, and why a read can fail.

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::{Packed, Page, PageId, PageRef};

pub type Read<T> = Result<T, Unread>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unread {
    #[error("{} is missing", .0.id)]
    Missing(PageRef),
    /// There is other content under that id. Whoever supplied it may be at fault.
    #[error("{} does not match its hash", .0.id)]
    Wrong(PageRef),
    #[error("the log's head does not reach that far")]
    Unsealed,
    /// The committed tree itself is invalid. Only the head's signer can be at fault.
    #[error("the log is malformed: {0}")]
    Malformed(&'static str),
    #[error("the read is over a limit")]
    TooLarge,
}

/// The pages of one log.
pub trait Pages: Sync {
    /// The reader checks the hash of what it is given again.
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>>;

    /// Is told of work on pages that the reader has already, counted in index entries. A source
    /// that bounds the work ends the read with [`Unread::TooLarge`].
    fn spend(&self, _work: usize) -> Read<()> {
        Ok(())
    }

    /// May wait for a page that it lacks, for a reader that has much to lose. True if it has the page now.
    fn wait_for(&self, _reference: &PageRef) -> bool {
        false
    }
}

impl<P: Pages + ?Sized> Pages for &P {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        (**self).page(reference)
    }

    fn spend(&self, work: usize) -> Read<()> {
        (**self).spend(work)
    }

    fn wait_for(&self, reference: &PageRef) -> bool {
        (**self).wait_for(reference)
    }
}

impl<P: Pages + Send + ?Sized> Pages for Arc<P> {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        (**self).page(reference)
    }

    fn spend(&self, work: usize) -> Read<()> {
        (**self).spend(work)
    }
}

/// Pages of one log in memory, each unpacked on first use. The pieces of a bundle are cut out
/// anew each time.
///
/// Several pages may share an id, so junk never hides a good page. The set has no limit of its
/// own: whoever fills it from the network watches [`packed_bytes`](Self::packed_bytes).
#[derive(Debug, Default)]
pub struct PageSet(RwLock<Shelved>);

#[derive(Clone, Debug, Default)]
struct Shelved {
    by_id: HashMap<PageId, SmallVec<[Arc<Lazy>; 1]>>,
    count: usize,
    bytes: usize,
}

#[derive(Debug)]
struct Lazy {
    packed: Packed,
    page: OnceLock<Option<Arc<Page>>>,
}

impl PageSet {
    pub fn new() -> Self {
        Self::default()
    }

    /// Whether it was new. Readers may be running meanwhile.
    pub fn insert(&self, packed: Packed) -> bool {
        self.add(Lazy { packed, page: OnceLock::new() })
    }

    pub(crate) fn insert_page(&self, page: Arc<Page>) -> bool {
        self.add(Lazy { packed: page.packed().clone(), page: Some(page).into() })
    }

    /// In order of id.
    pub fn packed(&self) -> Vec<Packed> {
        let shelved = self.0.read();
        let mut all: Vec<_> =
            shelved.by_id.values().flatten().map(|lazy| lazy.packed.clone()).collect();
        all.sort_by_key(|packed| packed.id);
        all
    }

    pub fn len(&self) -> usize {
        self.0.read().count
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn packed_bytes(&self) -> usize {
        self.0.read().bytes
    }

    fn add(&self, lazy: Lazy) -> bool {
        let Shelved { by_id, count, bytes } = &mut *self.0.write();
        let rivals = by_id.entry(lazy.packed.id).or_default();
        let new = rivals.iter().all(|rival| rival.packed != lazy.packed);
        if new {
            *count += 1;
            *bytes += lazy.packed.bytes.len();
            rivals.push(Arc::new(lazy));
        }
        new
    }
}

impl Pages for PageSet {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        let PageRef { id, hash } = *reference;
        let rivals = |id| self.0.read().by_id.get(&id).cloned().unwrap_or_default();
        let (loose, mut has_any) = (rivals(id), false);
        let bundles = if id.piece > 0 { rivals(id.stored()) } else { SmallVec::new() };
        let pieces = bundles.iter().filter_map(|lazy| lazy.page()?.piece(id.piece).map(Arc::new));
        let mut pages = loose.iter().filter_map(|lazy| lazy.page().cloned()).chain(pieces);
        let found = pages.by_ref().inspect(|_| has_any = true).find(|page| page.hash() == hash);
        let unread = if has_any || !loose.is_empty() { Unread::Wrong } else { Unread::Missing };
        found.ok_or(unread(*reference))
    }
}

impl Lazy {
    fn page(&self) -> Option<&Arc<Page>> {
        self.page.get_or_init(|| Page::unpack(&self.packed).ok().map(Arc::new)).as_ref()
    }
}

impl Clone for PageSet {
    fn clone(&self) -> Self {
        Self(RwLock::new(self.0.read().clone()))
    }
}

impl PartialEq for PageSet {
    fn eq(&self, other: &Self) -> bool {
        self.packed() == other.packed()
    }
}

impl Eq for PageSet {}

impl Extend<Packed> for PageSet {
    fn extend<I: IntoIterator<Item = Packed>>(&mut self, pages: I) {
        for packed in pages {
            self.insert(packed);
        }
    }
}

impl FromIterator<Packed> for PageSet {
    fn from_iter<I: IntoIterator<Item = Packed>>(pages: I) -> Self {
        let mut set = Self::new();
        set.extend(pages);
        set
    }
}

impl Serialize for PageSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.packed().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for PageSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Vec::<Packed>::deserialize(deserializer)?.into_iter().collect())
    }
}

/// Remembers the pages that were read through it: the proof of those reads.
pub struct Touched<P> {
    source: P,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    pages: HashMap<PageRef, Arc<Page>>,
    bytes: usize,
}

impl<P: Pages> Touched<P> {
    pub fn new(source: P) -> Self {
        Self { source, seen: Mutex::default() }
    }

    /// The pages read so far, in order of id.
    pub fn pages(&self) -> Vec<Arc<Page>> {
        let mut pages: Vec<_> = self.seen.lock().pages.values().cloned().collect();
        pages.sort_unstable_by_key(|page| page.reference());
        pages
    }

    pub fn packed(&self) -> Vec<Packed> {
        self.pages().iter().map(|page| page.packed().clone()).collect()
    }

    pub fn to_set(&self) -> PageSet {
        let set = PageSet::new();
        for page in self.pages() {
            set.insert_page(page);
        }
        set
    }

    pub fn packed_bytes(&self) -> usize {
        self.seen.lock().bytes
    }
}

impl<P: Pages> Pages for Touched<P> {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        if let Some(page) = self.seen.lock().pages.get(reference) {
            return Ok(page.clone());
        }
        let page = fetch(&self.source, reference)?;
        let mut seen = self.seen.lock();
        if seen.pages.insert(*reference, page.clone()).is_none() {
            seen.bytes += page.packed().bytes.len();
        }
        Ok(page)
    }

    fn spend(&self, work: usize) -> Read<()> {
        self.source.spend(work)
    }

    fn wait_for(&self, reference: &PageRef) -> bool {
        self.source.wait_for(reference)
    }
}

/// The one way in which the reader gets a page, so that no source can make a log look malformed.
pub(crate) fn fetch(pages: &dyn Pages, reference: &PageRef) -> Read<Arc<Page>> {
    match pages.page(reference) {
        Ok(page) if page.reference() == *reference => Ok(page),
        Ok(_) | Err(Unread::Malformed(_)) => Err(Unread::Wrong(*reference)),
        Err(unread) => Err(unread),
    }
}

/// `Malformed` unless the condition holds.
pub(crate) fn require(holds: bool, otherwise: &'static str) -> Read<()> {
    holds.then_some(()).ok_or(Unread::Malformed(otherwise))
}
