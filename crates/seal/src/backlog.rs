//! What keeps a seal from growing with the stall before it.
//!
//! A head's proof grows only with the logarithm of its new blocks, but its notes grow with each. So once
//! the horizon is past its bound, heads with many notes go without them, and the nodes take turns to bring those later.

use inquest_check::seal::{Header, Row};
use inquest_log::Head;
use inquest_log::notes::NotesProof;
use inquest_roster::Roster;

/// The notes of this many blocks always go with their head. Those of more do if all nodes' would fit in these bytes.
const FEW_BLOCKS: usize = 8;
const FLEET_BYTES: usize = 2 << 20;
/// What it takes to show a block's header.
const HEADER_BYTES: usize = 76;

/// The notes that a stall has held back add this much to a seal for each node, counting from 200 to 1,000. A larger
/// fleet's seals cross more links, and would otherwise be late.
const NOTES_BYTES_PER_NODE: usize = 384;
const COUNTED_NODES: [usize; 2] = [200, 1_000];

/// When a node brings the notes that a stall has held back. It goes by seals and not by time, so that
/// slow seals do not grow.
pub(crate) struct Turn {
    lot: u16,
    /// The height of the last seal whose horizon this node has found to be past its bound.
    stalled_at: Option<u64>,
}

impl Turn {
    pub fn new(lot: u64) -> Self {
        Self { lot: lot as u16, stalled_at: None }
    }

    /// Whether the notes of `head` must wait. It takes all nodes' notes to be of their size.
    pub fn holds_back(
        &mut self,
        (head, notes): (&Head, &NotesProof),
        (seal, row): (&Header, &Row),
        roster: &Roster,
    ) -> bool {
        if head.closed.ms_since(seal.horizon) > Row::LATE_MS {
            self.stalled_at = Some(seal.height);
        }
        let nodes = roster.nodes.len();
        let is_large = notes.headers() > FEW_BLOCKS
            && (notes.bytes() + notes.headers() * HEADER_BYTES) * nodes > FLEET_BYTES;
        // Such notes speak only from the head's end on, whenever they come.
        let is_late = !NotesProof::can_bind((&row.head.body, row.notes.as_ref()), head);
        let seal_bytes = NOTES_BYTES_PER_NODE * nodes.clamp(COUNTED_NODES[0], COUNTED_NODES[1]);
        let turns = notes.bytes() * nodes / seal_bytes;
        let own = turns as u64 * u64::from(self.lot) / u64::from(u16::MAX);
        (is_large || is_late && turns > 0)
            && self.stalled_at.is_some_and(|stalled_at| seal.height.abs_diff(stalled_at) <= own)
    }
}
