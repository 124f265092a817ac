//! The last few seals as they were made, for notaries that are behind.
//!
//! A large fleet's ledger takes seconds to send and to check, and by then it is old. A notary that
//! could only jump would never arrive, while to follow one seal takes a tenth of a second.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use inquest_check::seal::Phase;

use crate::{Item, Message, Quorum};

/// The latest is kept whatever its size.
const MAX_BYTES: usize = 32 << 20;

/// Each seal's precommits and changes, the latest first.
#[derive(Default)]
pub(crate) struct Recent(VecDeque<(Arc<Quorum>, Bytes)>);

impl Recent {
    pub fn push(&mut self, decision: Arc<Quorum>, changes: Bytes, most: u64) {
        self.0.push_front((decision, changes));
        let mut bytes = 0;
        let fit = self.0.iter().take(most as usize).take_while(|(_, changes)| {
            bytes += changes.len();
            bytes <= MAX_BYTES
        });
        self.0.truncate(fit.count().max(1));
    }

    pub fn find(&self, height: u64, item: Item) -> Option<Message> {
        let (decision, changes) = self.0.iter().find(|(it, _)| it.header.height == height)?;
        match item {
            Item::Quorum(_) => Some(Message::Quorum(Phase::Precommit, decision.clone())),
            Item::Changes(hash) => {
                (hash == decision.header.changes).then(|| Message::Changes(changes.clone()))
            }
        }
    }
}
