//! What a node keeps while cold blocks are being read: a few rebuilders, and the blocks that they wrote.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use inquest_check::Cluster;
use inquest_log::{Head, Packed};
use inquest_roster::{Hash, NodeId};
use parking_lot::{Mutex, MutexGuard};

use super::Rebuilder;

/// Each holds a log's whole state.
const MAX_REBUILDERS: usize = 4;
const MAX_REBUILT_BYTES: usize = 128 << 20;
/// How many calls of [`Workshop::age`] they outlast without a reader.
const MAX_AGE: u32 = 30;
const LOOK_AGAIN: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Workshop {
    pub cluster: Mutex<Option<Arc<Cluster>>>,
    rebuilders: [Mutex<Option<Box<Rebuilder>>>; MAX_REBUILDERS],
    kept: Mutex<Kept>,
}

#[derive(Default)]
struct Kept {
    /// The span that each rebuilder was last lent for, and on which turn.
    lent: [(Option<(NodeId, u64)>, u64); MAX_REBUILDERS],
    turn: u64,
    /// By the root of their head.
    blocks: HashMap<Hash, Arc<[Packed]>>,
    /// The oldest first.
    order: VecDeque<Hash>,
    bytes: usize,
    age: u32,
}

impl Workshop {
    /// The pages of the block that ends in `head`, if it was rebuilt lately.
    pub fn rebuilt(&self, head: &Head) -> Option<Arc<[Packed]>> {
        let mut kept = self.kept.lock();
        kept.age = 0;
        kept.blocks.get(&head.root).cloned()
    }

    pub fn keep(&self, head: &Head, pages: Arc<[Packed]>) {
        let size = |pages: &[Packed]| pages.iter().map(|it| it.bytes.len()).sum::<usize>();
        let Kept { blocks, order, bytes, age, .. } = &mut *self.kept.lock();
        *age = 0;
        if blocks.insert(head.root, pages.clone()).is_none() {
            *bytes += size(&pages);
            order.push_back(head.root);
        }
        while let Some(oldest) = order.pop_front_if(|_| *bytes > MAX_REBUILT_BYTES) {
            *bytes -= blocks.remove(&oldest).map_or(0, |pages| size(&pages));
        }
    }

    /// Waits for the rebuilder of the span of a log that begins at a block, so that its readers share
    /// the work. It may have been at another span meanwhile.
    pub fn rebuilder(
        &self,
        span: (NodeId, u64),
        is_wanted: &dyn Fn() -> bool,
    ) -> Option<MutexGuard<'_, Option<Box<Rebuilder>>>> {
        let place = {
            let Kept { lent, turn, .. } = &mut *self.kept.lock();
            let rank = |&it: &usize| {
                (lent[it].0 != Some(span), self.rebuilders[it].is_locked(), lent[it].1)
            };
            let place = (0..MAX_REBUILDERS).min_by_key(rank)?;
            *turn += 1;
            lent[place] = (Some(span), *turn);
            place
        };
        let tries = std::iter::from_fn(|| {
            is_wanted().then(|| self.rebuilders[place].try_lock_for(LOOK_AGAIN))
        });
        tries.flatten().next()
    }

    pub fn age(&self) {
        let mut kept = self.kept.lock();
        kept.age += 1;
        if kept.age > MAX_AGE {
            *kept = Kept::default();
            self.rebuilders.iter().filter_map(Mutex::try_lock).for_each(|mut it| *it = None);
        }
    }

    pub fn rebuilt_bytes(&self) -> usize {
        self.kept.lock().bytes
    }
}
