//! Pages whose own blocks are missing or damaged in every copy.
//!
//! Answers about later times read the index of such a block, and the way to earlier blocks leads through
//! it. Each batch of them is a file `HASH.pages`. They are served by hash like any others.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};

use inquest_log::{Head, Packed, PageId, PageSet, history_pages};
use inquest_roster::{Hash, decode, encode};

use super::{LogStore, short_hash};
use crate::Folder;

const SUFFIX: &str = ".pages";
const MAX_PAGES: usize = 1 << 20;

/// The id of each page, and the number in the name of its file.
pub(super) type Loose = BTreeSet<(PageId, u64)>;

pub(super) fn load(folder: &Folder, names: &[String]) -> io::Result<Loose> {
    let mut loose = Loose::new();
    for file in names.iter().filter_map(|name| name.strip_suffix(SUFFIX)?.parse().ok()) {
        loose.extend(pages_in(folder, file)?.iter().map(|page| (page.id, file)));
    }
    Ok(loose)
}

impl LogStore {
    /// Durably keeps `pages`, until their blocks are stored or expire.
    pub fn keep_pages(&self, pages: &[Packed]) -> io::Result<()> {
        if pages.is_empty() {
            return Ok(());
        }
        if self.0.state.lock().loose.len() + pages.len() > MAX_PAGES {
            return Err(io::Error::new(ErrorKind::QuotaExceeded, "a log has too many holes"));
        }
        let file = short_hash(&Hash::of_value("loose pages", &pages));
        self.0.folder.save(&format!("{file}{SUFFIX}"), &encode(&pages))?;
        self.0.state.lock().loose.extend(pages.iter().map(|page| (page.id, file)));
        Ok(())
    }

    pub fn count_loose(&self) -> usize {
        self.0.state.lock().loose.len()
    }

    /// Works out the pages of the history tree that the disk has damaged in a block.
    pub fn rebuild_history(&self, number: u64) -> io::Result<()> {
        let Some(label) = self.stored_label(number) else { return Ok(()) };
        self.rebuild_history_from(self, &label.previous, &label.head.body)
    }

    /// The same for the block between two heads, from whatever `source` has of it and of the one before.
    pub fn rebuild_history_from(
        &self,
        source: &Self,
        previous: &Head,
        head: &Head,
    ) -> io::Result<()> {
        let root = previous.root_page().map(|it| it.id);
        let ids = root.into_iter().chain((0..3).map(|index| PageId::new(previous.blocks, index)));
        let known: PageSet = ids.flat_map(|id| source.rivals(id, &|| false)).collect();
        let kept = |id| self.packed(id).into_iter().chain(self.loose_pages(id));
        let mut pages = history_pages(previous, head, &known);
        pages.retain(|page| kept(page.id).all(|it| it != *page));
        self.keep_pages(&pages)
    }

    /// Keeps what may be sound of a damaged block that is to be dropped.
    pub(super) fn keep_pages_of(&self, number: u64) -> io::Result<()> {
        self.rebuild_history(number)?;
        self.keep_pages(&self.try_read(number, |it| it.pages(number))?.unwrap_or_default())
    }

    /// Unchecked.
    pub(super) fn loose_pages(&self, id: PageId) -> impl Iterator<Item = Packed> {
        let files = move |id| {
            Vec::from_iter(self.0.state.lock().loose.range((id, 0)..=(id, u64::MAX)).copied())
        };
        let files = std::iter::once(id).flat_map(files);
        let pages = files.flat_map(|(_, file)| pages_in(&self.0.folder, file).unwrap_or_default());
        pages.filter(move |page| page.id == id)
    }

    pub(super) fn retain_loose(&self, keep: impl Fn(u64) -> bool) -> io::Result<()> {
        let mut state = self.0.state.lock();
        let dropped = state.loose.extract_if(.., |(id, _)| !keep(id.block));
        let mut unused: BTreeSet<_> = dropped.map(|(_, file)| file).collect();
        state.loose.iter().for_each(|(_, file)| _ = unused.remove(file));
        drop(state);
        unused.iter().try_for_each(|file| self.0.folder.remove(&format!("{file}{SUFFIX}")))
    }
}

fn pages_in(folder: &Folder, file: u64) -> io::Result<Vec<Packed>> {
    let saved = folder.load(&format!("{file}{SUFFIX}"))?;
    Ok(saved.and_then(|bytes| decode(&bytes).ok()).unwrap_or_default())
}
