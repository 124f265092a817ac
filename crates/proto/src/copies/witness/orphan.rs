//! Keeps three copies of a log whose owner is gone.
//!
//! Each keeper asks the first three that answer, among the sealed holders and then the owner's
//! line, to keep it. They all go through the same order, so they settle on the same three.

use std::collections::BTreeMap;

use inquest_check::Certified;
use inquest_roster::{COPIES, NodeId, Time};
use inquest_store::LogStore;

use super::Scene;
use crate::copies::CopyMessage;

pub(super) const ROUND_MS: u64 = 2_000;
/// An owner whose sealed log ends this long before the seal is taken to be gone.
const GONE_MS: u64 = 20_000;
/// A keeper that misses this many rounds in a row is passed over until it answers again.
const SILENT_ROUNDS: u32 = 4;

#[derive(Default)]
pub(super) struct Orphan {
    /// The keeper that last asked this node.
    pub sponsor: Option<NodeId>,
    unanswered: BTreeMap<NodeId, u32>,
    next_round: Time,
}

pub(super) fn is_gone(seal: &Certified, owner: NodeId) -> bool {
    seal.row(owner).is_some_and(|row| row.head.body.closed.plus_ms(GONE_MS) < seal.time())
}

impl Orphan {
    pub fn tend(&mut self, store: &LogStore, scene: &mut Scene) {
        let (owner, rosters) = (store.owner(), scene.cluster.rosters());
        let row = scene.last_seal().and_then(|seal| seal.row(owner));
        let Some(row) = row.filter(|row| scene.now >= self.next_round && store.has(&row.head.body))
        else {
            return;
        };
        self.next_round = scene.now.plus_ms(ROUND_MS);
        let holders = &row.holders[..row.holders.len().min(COPIES)];
        let line = rosters.duties().witness_line(owner).filter(|node| !holders.contains(node));
        let active = holders.iter().copied().filter(|&node| rosters.latest().is_active(node));
        let mut keepers = Vec::new();
        for node in active.chain(line) {
            let unanswered = self.unanswered.entry(node).or_default();
            if *unanswered < SILENT_ROUNDS {
                keepers.push(node);
            }
            if node != scene.me {
                *unanswered = unanswered.saturating_add(1);
                scene.send(node, CopyMessage::Adopt(owner));
            }
            if keepers.len() == COPIES {
                break;
            }
        }
        store.set_keepers(keepers);
    }

    pub fn answered(&mut self, keeper: NodeId) {
        self.unanswered.entry(keeper).and_modify(|unanswered| *unanswered = 0);
    }
}
