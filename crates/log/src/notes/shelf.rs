//! Pages of the fleet's notes in memory, found by hash.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use inquest_roster::{Hash, NodeId};
use parking_lot::RwLock;

use super::NotesPage;
use crate::{PageRef, Read, Unread};

/// What a page counts for beside its bytes.
const PAGE_OVERHEAD: usize = 512;

/// Each node has its own room, from which its earliest pages go first. So no node can push out
/// another's.
#[derive(Debug)]
pub struct NoteShelf {
    bytes_per_node: usize,
    nodes: RwLock<Vec<Room>>,
}

#[derive(Debug, Default)]
struct Room {
    by_hash: HashMap<Hash, Arc<NotesPage>>,
    order: VecDeque<Arc<NotesPage>>,
    bytes: usize,
}

impl NoteShelf {
    pub fn new(bytes_per_node: usize) -> Self {
        Self { bytes_per_node, nodes: RwLock::default() }
    }

    /// True if the page is new.
    pub fn insert(&self, node: NodeId, page: Arc<NotesPage>) -> bool {
        let mut nodes = self.nodes.write();
        let len = nodes.len().max(node.index() + 1);
        nodes.resize_with(len, Room::default);
        let Room { by_hash, order, bytes } = &mut nodes[node.index()];
        if by_hash.contains_key(&page.reference().hash) {
            return false;
        }
        *bytes += PAGE_OVERHEAD + page.size();
        while let Some(old) = order.pop_front_if(|_| *bytes > self.bytes_per_node) {
            *bytes -= PAGE_OVERHEAD + old.size();
            by_hash.remove(&old.reference().hash);
        }
        by_hash.insert(page.reference().hash, page.clone());
        order.push_back(page);
        true
    }

    pub fn get(&self, node: NodeId, page: &PageRef) -> Read<Arc<NotesPage>> {
        let nodes = self.nodes.read();
        let found = nodes.get(node.index()).and_then(|room| room.by_hash.get(&page.hash));
        found.cloned().ok_or(Unread::Missing(*page))
    }

    /// By node, and then in the order in which they came.
    pub fn pages(&self) -> Vec<(NodeId, Arc<NotesPage>)> {
        let nodes = self.nodes.read();
        let rooms = (0..=u16::MAX).map(NodeId).zip(nodes.iter());
        rooms.flat_map(|(node, room)| room.order.iter().map(move |it| (node, it.clone()))).collect()
    }
}
