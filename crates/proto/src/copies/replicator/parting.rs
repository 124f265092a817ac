//! Gives a witness that is being replaced the proof that its copy is sealed.
//!
//! The notaries give a row only to the witnesses that it names. Without one, a copy proves nothing once its
//! owner's key has ended, and it may be the only one to survive a restore.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_check::seal::Excerpt;
use inquest_roster::{COPIES, NodeId};

use super::Replicator;
use crate::copies::{CopyMessage, Outbox};

const MAX_FURTHER_BLOCKS: usize = 4;

/// For each witness that was released, the length of the log at that time.
pub(super) type Parting = BTreeMap<NodeId, u64>;

impl Replicator {
    /// Call it with this node's row in each new seal.
    pub(crate) fn prove_to_unnamed(&mut self, excerpt: &Arc<Excerpt>, out: &mut Outbox) {
        let Some(row) = &excerpt.row else { return };
        let head = row.head.body;
        if std::mem::replace(&mut self.proven, head.blocks) == head.blocks {
            return;
        }
        let enlisted = self.candidates.iter().filter(|it| it.is_enlisted() && !it.is_long_silent());
        let mut lengths = self.parting.clone();
        lengths.extend(enlisted.map(|it| (it.node, head.blocks)));
        row.holders.iter().take(COPIES).for_each(|named| _ = lengths.remove(named));
        for (witness, down_to) in lengths {
            // No seal may have the very block with which the copy ends.
            let rest = (down_to..head.blocks).take(MAX_FURTHER_BLOCKS);
            let rest = rest.map_while(|number| self.store.block(number));
            out.extend(rest.map(|block| (witness, CopyMessage::Handover(Box::new(block)))));
            out.push((witness, CopyMessage::Sealed(excerpt.clone())));
        }
        self.parting.retain(|_, blocks| head.blocks < *blocks);
    }
}
