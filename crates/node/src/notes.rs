//! The fleet's recent notes, as a notary has seen them sealed before roster format 5.
//!
//! An asker gets them all from here in one request, even those of a node that hides its log. They are
//! only copies: each is also in its node's log, and the seal has their hashes. So they are saved
//! now and then, and a failure to save them stops nothing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use inquest_check::notes::{NotesReply, NotesRequest};
use inquest_log::Packed;
use inquest_log::notes::{NoteShelf, NotesPage};
use inquest_roster::{NodeId, decode, encode};
use inquest_seal::NewNotes;
use inquest_store::Folder;
use parking_lot::Mutex;

const FILE: &str = "notes";
/// For all nodes, in equal shares. A quarter as much again is common to them.
const BYTES: usize = 64 << 20;
const MAX_BYTES_PER_NODE: usize = 512 << 10;
/// A save takes at most a byte for each of so many microseconds since the last, and at least so long.
const MICROS_PER_BYTE: u64 = 20;
const SAVE_EVERY: Duration = Duration::from_secs(10);

pub(crate) struct KeptNotes {
    shelf: NoteShelf,
    folder: Folder,
    /// When a save is next allowed, and whether there is anything new to save.
    unsaved: Mutex<(Instant, bool)>,
}

impl KeptNotes {
    pub fn open(folder: Folder, nodes: usize) -> Self {
        let each = (BYTES / nodes.max(1)).min(MAX_BYTES_PER_NODE);
        let shelf = NoteShelf::new(each).with_overflow(each * nodes / 4);
        let saved = folder.load(FILE).ok().flatten();
        let saved = saved.and_then(|bytes| decode::<Vec<(NodeId, Packed)>>(&bytes).ok());
        for (node, page) in saved.unwrap_or_default() {
            NotesPage::unpack(&page)
                .into_iter()
                .for_each(|page| _ = shelf.insert(node, Arc::new(page)));
        }
        Self { shelf, folder, unsaved: Mutex::new((Instant::now(), false)) }
    }

    /// For a node whose notaries have a log of the fleet's notes.
    pub fn discard(folder: &Folder) {
        if folder.list().is_ok_and(|names| names.iter().any(|name| name == FILE)) {
            let _ = folder.remove(FILE);
        }
    }

    pub fn keep(&self, pages: NewNotes) {
        let new = pages.into_iter().filter(|(node, page)| self.shelf.insert(*node, page.clone()));
        self.unsaved.lock().1 |= new.count() > 0;
    }

    pub fn serve(&self, request: &NotesRequest) -> NotesReply {
        request.serve(|node, page| self.shelf.get(node, page))
    }

    pub fn save_if_due(&self) {
        if self.unsaved.lock().0 <= Instant::now() {
            self.save();
        }
    }

    /// Unless nothing is new.
    pub fn save(&self) {
        if !std::mem::take(&mut self.unsaved.lock().1) {
            return;
        }
        let pages = self.shelf.pages();
        let bytes = encode(&Vec::from_iter(pages.iter().map(|(node, page)| (node, page.packed()))));
        if let Err(error) = self.folder.save(FILE, &bytes) {
            tracing::debug!("cannot save the fleet's notes: {error}");
        }
        let pause = Duration::from_micros(bytes.len() as u64 * MICROS_PER_BYTE).max(SAVE_EVERY);
        self.unsaved.lock().0 = Instant::now() + pause;
    }
}

#[cfg(test)]
mod tests {
    use inquest_log::notes::Plan;
    use inquest_log::{Log, Packer, PageSet};
    use inquest_roster::{Incarnation, Time};
    use inquest_store::MemoryDisk;

    use super::*;

    #[test]
    fn saved_pages_outlast_a_restart_and_a_damaged_file_stops_nothing() {
        let (folder, mut packer) = (MemoryDisk::new(0).folder(), Packer::new());
        packer.plan_notes(Some(Plan {
            tables: <_>::default(),
            keep_ms: 0,
            max_bytes: 99,
            checkpoints_versions: false,
            edit: None,
        }));
        let pages: PageSet =
            packer.close(Time(1), Incarnation::default(), 0).pages.into_iter().collect();
        let last = Log::new(&packer.head(), &pages).last_notes(0).unwrap().unwrap();
        let kept = KeptNotes::open(folder.clone(), 4);
        kept.keep(vec![(NodeId(2), NotesPage::read(&pages, &last).unwrap())]);
        kept.save_if_due();
        let has = |node| KeptNotes::open(folder.clone(), 4).shelf.get(NodeId(node), &last).is_ok();
        assert_eq!([has(1), has(2)], [false, true]);
        folder.save(FILE, &[0xff; 9]).unwrap();
        assert!(!has(2));
    }
}
