//! Whom to ask for a missing block, and who must lack it before it is given up.

use inquest_log::Log;
use inquest_roster::{COPIES, NodeId};
use inquest_store::LogStore;

use super::{Context, orphan};
use crate::copies::wholeness::kept_since;

/// How far down the line the log of a gone owner is looked for. No seal says where it has moved.
/// A keeper further down offers it if it runs, so as many more are asked of those that are down.
const ORPHAN_REACH: usize = 3 * COPIES;

pub(super) struct Sources {
    /// The likeliest first.
    pub asked: Vec<NodeId>,
    /// Also those that are not worth a timeout while the owner waits.
    all: Vec<NodeId>,
}

impl Sources {
    /// The `volunteer` has said that it holds blocks which this copy lacks. It is asked, and not waited for.
    pub fn of(
        store: &LogStore,
        (first, volunteer): (Option<NodeId>, Option<NodeId>),
        is_urgent: bool,
        context: &Context,
    ) -> Self {
        let (owner, seal) = (store.owner(), context.last_seal());
        let holders = seal.and_then(|seal| seal.row(owner)).into_iter().flat_map(|it| &it.holders);
        let mut all = Vec::new();
        let mut add = |nodes: &mut dyn Iterator<Item = NodeId>| {
            for node in nodes {
                if node != context.me && !all.contains(&node) {
                    all.push(node);
                }
            }
            all.len()
        };
        let named = add(&mut first.into_iter().chain(store.keepers()).chain(holders.copied()));
        // Keepers that are out of reach are soon replaced, and no longer named.
        let is_gone = seal.is_some_and(|seal| orphan::is_gone(seal, owner));
        let line = context.cluster.rosters().duties().witness_line(owner);
        let active = Some(owner).filter(|&owner| context.cluster.roster().is_active(owner));
        add(&mut line.take(if is_gone { ORPHAN_REACH } else { COPIES }).chain(active));
        if is_gone {
            let rest = context.cluster.rosters().duties().witness_line(owner).skip(ORPHAN_REACH);
            add(&mut rest.filter(|&node| context.absences.has(node)).take(ORPHAN_REACH));
        }
        let former = context.cluster.rosters().former_duties();
        let former = former.flat_map(|duties| duties.witness_line(owner).take(COPIES));
        add(&mut former.filter(|&node| context.cluster.roster().is_active(node)));
        let mut asked = all[..if is_urgent { named } else { all.len() }].to_vec();
        asked.extend(volunteer.filter(|node| !is_urgent && !all.contains(node)));
        // After a restore, a former spare may have the only copy of a block, and gives it only to the owner.
        if owner == context.me {
            let line = context.cluster.rosters().duties().witness_line(owner);
            asked.extend(line.take(ORPHAN_REACH).filter(|node| !all.contains(node)));
        }
        Self { asked, all }
    }

    /// With these `keepers` first. This node may be one, and then it asks itself.
    pub fn after(self, keepers: &[NodeId]) -> Self {
        let [asked, all] = [self.asked, self.all].map(|mut others| {
            others.retain(|node| !keepers.contains(node));
            [keepers, &others].concat()
        });
        Self { asked, all }
    }

    /// Whether the gap before block `end`, which the `deniers` lack, is to be had nowhere. A silent node may have it, until
    /// the roster takes that node out. For blocks that are past their time, being gone is enough.
    pub fn are_exhausted(
        &self,
        deniers: &[NodeId],
        end: u64,
        store: &LogStore,
        context: &Context,
    ) -> bool {
        // A node that has just started may not know yet whom to ask.
        let Some(seal) = context.last_seal() else { return false };
        let roster = context.cluster.roster();
        let mut silent =
            self.all.iter().filter(|&node| roster.is_active(*node) && !deniers.contains(node));
        let lacks_only_expired = || {
            let cutoff =
                kept_since(store.owner(), Some(store), context.cluster.rosters(), seal.time());
            let sealed = seal.row(store.owner()).map(|row| row.head.body);
            let needed = sealed
                .filter(|head| store.has(head))
                .and_then(|head| Log::new(&head, store).oldest_needed(cutoff).ok());
            !deniers.is_empty() && needed.is_some_and(|needed| end <= needed)
        };
        silent.all(|&node| orphan::is_gone(seal, node) && lacks_only_expired())
    }
}
