//! The blocks that a copy lacks between its floor and its tail.
//!
//! The way from a head to a block leads through later blocks, so a hole can hide sound blocks below
//! it. A *bridge* is a page of that way whose own block is missing. The file `bridges` keeps them.

use std::io::{self, ErrorKind};
use std::ops::Range;

use inquest_log::{Packed, PageId};

use super::{LogStore, State};
use crate::Folder;

const BRIDGES_FILE: &str = "bridges";
const MAX_BRIDGES: usize = 4096;
/// How many unreadable blocks one search passes, since a peer chooses where it starts.
const MAX_BLOCKS_PASSED: usize = 64;

pub(super) fn load_bridges(folder: &Folder) -> io::Result<Vec<Packed>> {
    let saved = folder.load(BRIDGES_FILE)?;
    Ok(saved.and_then(|bytes| inquest_roster::decode(&bytes).ok()).unwrap_or_default())
}

impl LogStore {
    /// The runs of unexpired blocks that are missing or known to be damaged, the newest first. It reads
    /// the table of every file below [`LogStore::whole_from`].
    pub fn holes(&self) -> Vec<Range<u64>> {
        let (floor, mut end, mut holes) = (self.floor(), self.whole_from(), Vec::new());
        while end > floor {
            let stored = self.last_before(end).map_or(0, |last| last + 1).max(floor);
            holes.extend((stored < end).then_some(stored..end));
            end = self.run_start(stored).min(stored.saturating_sub(1));
        }
        holes
    }

    /// Notes that nobody can fill these [holes](LogStore::holes). Kept in memory only, until they change.
    pub fn give_up(&self, holes: Vec<Range<u64>>) {
        self.0.state.lock().given_up = holes;
    }

    /// The unexpired holes that are given up, the newest first.
    pub fn given_up(&self) -> Vec<Range<u64>> {
        let state = self.0.state.lock();
        state.given_up.iter().filter(|hole| hole.end > state.floor).cloned().collect()
    }

    /// Whether every block before the tail is stored, has expired or is given up.
    pub fn is_complete(&self) -> bool {
        self.0.state.lock().is_complete()
    }

    /// How often old blocks have turned out to need fetching.
    pub fn setbacks(&self) -> u64 {
        self.0.state.lock().setbacks
    }

    /// Durably keeps `pages`, which the caller has checked. They are served by hash like any others.
    pub fn keep_bridges(&self, pages: Vec<Packed>) -> io::Result<()> {
        self.change_bridges(|bridges| bridges.extend(pages))
    }

    /// The last block before `number` that can be read or rebuilt, as far as a short search tells.
    pub fn last_sound_before(&self, mut number: u64) -> Option<u64> {
        for _ in 0..MAX_BLOCKS_PASSED {
            let last = self.last_before(number)?;
            number = match self.check(last) {
                None => last,
                Some(_) if self.is_stranded(last) => self.run_start(last),
                Some(_) => break,
            };
        }
        self.last_before(number)
    }

    /// Whether the block is cold, and one that it is rebuilt from is missing.
    pub fn is_stranded(&self, number: u64) -> bool {
        let first = self.stored(number).and_then(|stored| Some(stored.recipe()?.0));
        first.is_some_and(|first| self.run_start(number) > first.saturating_sub(1))
    }

    pub(super) fn bridges(&self, id: PageId) -> Vec<Packed> {
        self.0.state.lock().bridges.iter().filter(|page| page.id == id).cloned().collect()
    }

    pub(super) fn change_bridges(&self, change: impl FnOnce(&mut Vec<Packed>)) -> io::Result<()> {
        let _writing = self.0.writing.lock();
        let mut bridges = self.0.state.lock().bridges.clone();
        let before = bridges.len();
        change(&mut bridges);
        match bridges.len() {
            count if count == before => {}
            0 => self.0.folder.remove(BRIDGES_FILE)?,
            1..=MAX_BRIDGES => {
                self.0.folder.save(BRIDGES_FILE, &inquest_roster::encode(&bridges))?
            }
            _ => return Err(io::Error::new(ErrorKind::QuotaExceeded, "a log has too many holes")),
        }
        self.0.state.lock().bridges = bridges;
        Ok(())
    }
}

impl State {
    pub(super) fn is_complete(&self) -> bool {
        self.whole_from <= self.floor
            || self.given_up.first().is_some_and(|hole| hole.end == self.whole_from)
    }

    /// The block `number` is to be fetched after all.
    pub(super) fn set_back(&mut self, number: u64) {
        if number >= self.floor {
            self.setbacks += 1;
            if self.is_among_given_up(number) {
                self.given_up.clear();
            }
        }
    }

    /// Whether the block is in or below a hole that is given up.
    pub(super) fn is_among_given_up(&self, number: u64) -> bool {
        self.given_up.first().is_some_and(|hole| number < hole.end)
    }
}
