//! A notary's pages of the log of the fleet's notes.
//!
//! Those of recent seals are in memory. Each [`Volume`] is one file, named by its height, time and hash,
//! and is in memory until that is written. Other notaries have the same.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use inquest_log::notes::fleet::{Builder, Volume, VolumeHeader, VolumeRef};
use inquest_log::{Packed, Page, PageId, PageRef, Pages, Read, Unread};
use inquest_roster::{Hash, Time};
use parking_lot::{Mutex, RwLock};

use crate::{DiskFile, Folder, Purpose};

const FOLDER: &str = "fleet-notes";
/// For pages that only earlier seals lead to.
const EARLIER_BYTES: usize = 32 << 20;
const EARLIER_SEALS: u64 = 1 << 12;
const UNWRITTEN_BYTES: usize = 64 << 20;
/// Of a volume, in a large fleet.
const USUAL_BYTES: u64 = 1 << 20;
/// A later round may bring another proposal before the seal of an earlier one comes.
const PROPOSALS: usize = 4;

/// Cheap to clone, and for any thread.
#[derive(Clone)]
pub struct FleetShelf(Arc<Shared>);

struct Shared {
    data: Folder,
    /// Whoever changes a file holds it.
    writing: Mutex<()>,
    /// That of the volumes, once it could be made.
    folder: RwLock<Option<Folder>>,
    contents: RwLock<Contents>,
}

#[derive(Default)]
struct Contents {
    /// By the last page of each tree.
    recent: BTreeMap<PageRef, Recent>,
    seals: u64,
    /// The last few. They are kept apart, so that they displace no seal's pages.
    proposed: VecDeque<Proposed>,
    unwritten: BTreeMap<VolumeRef, Volume>,
    written: BTreeSet<VolumeRef>,
    has_failed: bool,
}

struct Proposed {
    trees: Vec<(PageRef, Arc<[Packed]>)>,
    volume: Option<Volume>,
}

struct Recent {
    pages: Arc<[Packed]>,
    bytes: usize,
    /// The count of seals when the last had it.
    used: u64,
}

/// Keeps the file open that it read last.
struct Reader<'a> {
    shelf: &'a FleetShelf,
    open: Mutex<Option<(VolumeRef, Arc<dyn DiskFile>)>>,
}

impl FleetShelf {
    /// What it cannot read counts as absent.
    pub fn open(data: &Folder) -> Self {
        let folder = data.subfolder(FOLDER).ok();
        let names = folder.as_ref().and_then(|folder| folder.list().ok()).unwrap_or_default();
        for draft in names.iter().filter(|name| name.ends_with(".new")) {
            folder.iter().for_each(|folder| _ = folder.remove(draft));
        }
        let written = names.iter().filter_map(|name| reference_in(name)).collect();
        let contents = Contents { written, ..Contents::default() }.into();
        let (data, writing) = (data.clone(), Mutex::default());
        Self(Arc::new(Shared { data, writing, folder: folder.into(), contents }))
    }

    /// Serves the head of a seal from now on. It does no I/O.
    pub fn publish(&self, builder: &Builder) {
        let Contents { recent, seals, .. } = &mut *self.0.contents.write();
        *seals += 1;
        for (top, pages) in builder.pages() {
            let bytes = || pages.iter().map(|page| page.bytes.len()).sum();
            let new = || Recent { pages: pages.clone(), bytes: bytes(), used: 0 };
            recent.entry(top).or_insert_with(new).used = *seals;
        }
        let mut earlier = Vec::from_iter(recent.values().map(|it| (it.used, it.bytes)));
        earlier.retain(|&(used, _)| used < *seals);
        earlier.sort_unstable();
        let mut left = EARLIER_BYTES;
        let overflows =
            |it: &&(u64, usize)| left.checked_sub(it.1).map(|rest| left = rest).is_none();
        let dropped = earlier.iter().rfind(overflows).map_or(0, |it| it.0);
        recent.retain(|_, it| it.used > dropped.max(seals.saturating_sub(EARLIER_SEALS)));
    }

    /// Serves the pages of a proposal for a while: its seal may reach a reader before this notary.
    pub fn propose(&self, builder: &Builder, volume: Option<Volume>) {
        let trees = builder.pages().map(|(top, pages)| (top, pages.clone())).collect();
        let proposed = &mut self.0.contents.write().proposed;
        proposed.push_front(Proposed { trees, volume });
        proposed.truncate(PROPOSALS);
    }

    /// Serves it from now on, and leaves it for [`Self::write`].
    pub fn add(&self, volume: Volume) {
        let unwritten = &mut self.0.contents.write().unwritten;
        unwritten.insert(volume.reference, volume);
        while unwritten.values().map(|it| it.bytes.len()).sum::<usize>() > UNWRITTEN_BYTES {
            unwritten.pop_first();
        }
    }

    /// Makes the volumes durable that were added. They may take the reserve, as votes do: no other copy may be durable.
    pub fn write(&self) -> io::Result<()> {
        let _writing = self.0.writing.lock();
        let outcome = self.write_all();
        self.0.contents.write().has_failed = outcome.is_err();
        outcome
    }

    fn write_all(&self) -> io::Result<()> {
        let next = || self.0.contents.read().unwritten.values().next().cloned();
        while let Some(Volume { reference, bytes }) = next() {
            let folder = self.folder().map_or_else(|| self.0.data.subfolder(FOLDER), Ok)?;
            folder.save(&name_of(&reference), &bytes)?;
            *self.0.folder.write() = Some(folder);
            let Contents { unwritten, written, .. } = &mut *self.0.contents.write();
            unwritten.remove(&reference);
            written.insert(reference);
        }
        Ok(())
    }

    /// Whether there is room for what only fills a gap.
    pub fn has_room(&self) -> bool {
        self.0.data.space().fits(Purpose::Refill, 0, USUAL_BYTES)
    }

    /// Whether the last [write](Self::write) has failed.
    pub fn has_unwritten(&self) -> bool {
        self.0.contents.read().has_failed
    }

    /// The last that is written before this one.
    pub fn last_before(&self, volume: &VolumeRef) -> Option<VolumeRef> {
        self.0.contents.read().written.range(..volume).next_back().copied()
    }

    pub fn has(&self, volume: &VolumeRef) -> bool {
        let contents = self.0.contents.read();
        contents.written.contains(volume) || contents.unwritten.contains_key(volume)
    }

    /// Those that are written, the oldest first.
    pub fn volumes(&self) -> Vec<VolumeRef> {
        self.0.contents.read().written.iter().copied().collect()
    }

    /// None unless all of it is sound.
    pub fn volume(&self, reference: &VolumeRef) -> Option<Volume> {
        let unwritten = self.0.contents.read().unwritten.get(reference).cloned();
        unwritten.or_else(|| {
            let bytes = self.folder()?.load(&name_of(reference)).ok()??;
            Volume::checked(*reference, bytes.into())
        })
    }

    /// Of a volume that is written. It is not checked.
    pub fn header(&self, reference: &VolumeRef) -> Option<VolumeHeader> {
        let mut bytes = [0; VolumeHeader::BYTES];
        self.file(reference)?.read(0, &mut bytes).ok()?;
        VolumeHeader::of(&bytes)
    }

    /// Removes the oldest volume, if no time from `cutoff` on needs it. True if it has.
    pub fn expire_one(&self, cutoff: Time) -> io::Result<bool> {
        let _writing = self.0.writing.lock();
        let oldest = Vec::from_iter(self.0.contents.read().written.iter().take(2).copied());
        let (&[oldest, next], Some(folder)) = (&oldest[..], self.folder()) else {
            return Ok(false);
        };
        if oldest.time.max(next.time) > cutoff {
            return Ok(false);
        }
        folder.remove(&name_of(&oldest))?;
        Ok(self.0.contents.write().written.remove(&oldest))
    }

    pub fn reader(&self) -> impl Pages {
        Reader { shelf: self, open: Mutex::default() }
    }

    fn folder(&self) -> Option<Folder> {
        self.0.folder.read().clone()
    }

    fn file(&self, reference: &VolumeRef) -> Option<Arc<dyn DiskFile>> {
        self.folder()?.existing(&name_of(reference)).ok()?
    }
}

impl Reader<'_> {
    fn in_file(&self, volume: VolumeRef, id: PageId) -> Option<Packed> {
        let mut open = self.open.lock();
        if open.as_ref().is_none_or(|it| it.0 != volume) {
            *open = Some((volume, self.shelf.file(&volume)?));
        }
        let file = &open.as_ref()?.1;
        Volume::page(id, |offset, buffer| file.read(offset, buffer).ok())
    }
}

impl Pages for Reader<'_> {
    /// Two histories may have used one height.
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        let (id, contents) = (reference.id, self.shelf.0.contents.read());
        let is_it =
            |packed: Packed| Page::unpack(&packed).ok().filter(|it| it.hash() == reference.hash);
        let later = contents.recent.range(PageRef { id, hash: Hash::default() }..);
        let trees = later.take_while(|(top, _)| top.id.block == id.block).map(|(_, it)| &it.pages);
        let proposed = contents.proposed.iter().flat_map(|it| &it.trees);
        let proposed = proposed.filter(|(top, _)| top.id.block == id.block);
        let trees = trees.chain(proposed.map(|(_, pages)| pages));
        let recent =
            trees.filter_map(|all| all.get(id.index.checked_sub(all[0].id.index)? as usize));
        let first = VolumeRef { height: id.block, time: Time(0), hash: Hash::default() };
        let unwritten = contents.unwritten.range(first..).take_while(|it| it.0.height == id.block);
        let proposed = contents.proposed.iter().flat_map(|it| &it.volume);
        let volumes = unwritten.map(|it| it.1).chain(proposed);
        let unwritten = volumes.filter_map(|volume| volume.page_in_memory(id));
        let in_memory = recent.cloned().chain(unwritten).find_map(is_it);
        let written = contents.written.range(first..).take_while(|it| it.height == id.block);
        let written = Vec::from_iter(written.copied());
        drop(contents);
        let on_disk = || written.into_iter().filter_map(|it| self.in_file(it, id)).find_map(is_it);
        in_memory.or_else(on_disk).map(Arc::new).ok_or(Unread::Missing(*reference))
    }
}

fn name_of(VolumeRef { height, time, hash }: &VolumeRef) -> String {
    format!("{height}-{}-{}", time.0, hex::encode(hash.0))
}

fn reference_in(name: &str) -> Option<VolumeRef> {
    let ((height, rest), mut hash) = (name.split_once('-')?, Hash::default());
    let (time, digits) = rest.split_once('-')?;
    hex::decode_to_slice(digits, &mut hash.0).ok()?;
    Some(VolumeRef { height: height.parse().ok()?, time: Time(time.parse().ok()?), hash })
}
