//! Pages of the fleet's notes in memory, found by hash.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use foldhash::HashMap;
use inquest_roster::{Hash, NodeId};
use parking_lot::RwLock;

use super::NotesPage;
use crate::{PageRef, Read, Unread};

/// What a page counts for beside its bytes.
const PAGE_OVERHEAD: usize = 512;

/// Each node has its own room, from which its earliest pages go first. So no node can push out
/// another's. What leaves a room stays in a common overflow for a while, which is what busy nodes need.
#[derive(Debug)]
pub struct NoteShelf {
    bytes_per_node: usize,
    overflow_bytes: usize,
    all: RwLock<All>,
}

#[derive(Debug, Default)]
struct All {
    rooms: Vec<Room>,
    overflow: Queue,
}

#[derive(Debug, Default)]
struct Room {
    /// Both maps have the node's pages in the overflow too.
    by_hash: HashMap<Hash, Arc<NotesPage>>,
    /// Each page's number in its chain, by block.
    numbers: BTreeMap<u64, u64>,
    own: Queue,
}

#[derive(Debug, Default)]
struct Queue {
    pages: VecDeque<(NodeId, Arc<NotesPage>)>,
    bytes: usize,
}

impl NoteShelf {
    pub fn new(bytes_per_node: usize) -> Self {
        Self { bytes_per_node, overflow_bytes: 0, all: RwLock::default() }
    }

    pub fn with_overflow(self, overflow_bytes: usize) -> Self {
        Self { overflow_bytes, ..self }
    }

    /// True if the page is new.
    pub fn insert(&self, node: NodeId, page: Arc<NotesPage>) -> bool {
        let All { rooms, overflow } = &mut *self.all.write();
        rooms.resize_with(rooms.len().max(node.index() + 1), Room::default);
        let (room, PageRef { id, hash }) = (&mut rooms[node.index()], page.reference());
        if room.by_hash.contains_key(&hash) {
            return false;
        }
        let left = self.bytes_per_node.saturating_sub(PAGE_OVERHEAD + page.size());
        while let Some((node, old)) = room.own.pop_over(left) {
            overflow.push(node, old);
        }
        room.by_hash.insert(hash, page.clone());
        room.numbers.insert(id.block, page.number());
        room.own.push(node, page);
        while let Some((node, old)) = overflow.pop_over(self.overflow_bytes) {
            let (room, PageRef { id, hash }) = (&mut rooms[node.index()], old.reference());
            room.by_hash.remove(&hash);
            room.numbers.remove(&id.block);
        }
        true
    }

    pub fn get(&self, node: NodeId, page: &PageRef) -> Read<Arc<NotesPage>> {
        let rooms = &self.all.read().rooms;
        let found = rooms.get(node.index()).and_then(|room| room.by_hash.get(&page.hash));
        found.cloned().ok_or(Unread::Missing(*page))
    }

    /// The latest spans of blocks before `block` of which it has all of a node's pages, unless that has two chains.
    pub fn held(&self, node: NodeId, block: u64, most: usize) -> Vec<RangeInclusive<u64>> {
        let (rooms, mut held, mut expected) = (&self.all.read().rooms, Vec::new(), None);
        let pages = rooms.get(node.index()).into_iter().flat_map(|it| it.numbers.range(..block));
        for (&block, &number) in pages.rev() {
            let run: Option<RangeInclusive<u64>> = held.pop_if(|_| expected == Some(number));
            if held.len() == most {
                break;
            }
            held.push(block..=run.map_or(block, |run| *run.end()));
            expected = number.checked_sub(1);
        }
        held
    }

    /// Each node's are in the order in which they came.
    pub fn pages(&self) -> Vec<(NodeId, Arc<NotesPage>)> {
        let All { rooms, overflow } = &*self.all.read();
        overflow
            .pages
            .iter()
            .chain(rooms.iter().flat_map(|room| &room.own.pages))
            .cloned()
            .collect()
    }
}

impl Queue {
    fn push(&mut self, node: NodeId, page: Arc<NotesPage>) {
        self.bytes += PAGE_OVERHEAD + page.size();
        self.pages.push_back((node, page));
    }

    fn pop_over(&mut self, bytes: usize) -> Option<(NodeId, Arc<NotesPage>)> {
        let first = self.pages.pop_front_if(|_| self.bytes > bytes)?;
        self.bytes -= PAGE_OVERHEAD + first.1.size();
        Some(first)
    }
}
