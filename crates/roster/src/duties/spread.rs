//! Which keepers a log needs, so that no one rack or host has all its copies.
//!
//! The owner's own copy counts while the roster lists it as active.

use super::{COPIES, Duties};
use crate::NodeId;

impl Duties {
    /// Whether the two are in one rack, in a fleet that has another. With one rack, hosts take its place.
    pub fn fail_together(&self, one: NodeId, other: NodeId) -> bool {
        self.places.domain(one).is_some_and(|domain| Some(domain) == self.places.domain(other))
    }

    /// Whether a copy outlives the loss of any one rack.
    pub(crate) fn is_spread(&self, owner: NodeId, keepers: &[NodeId]) -> bool {
        let owner = Some(owner)
            .filter(|&it| it.index() < self.places.len() && self.places.of_node(it).is_active);
        let mut all = owner.iter().chain(keepers);
        all.next().is_none_or(|&first| {
            !self.fail_together(first, first) || all.any(|&it| !self.fail_together(first, it))
        })
    }

    /// The first [`COPIES`] of the `able` nodes. If those are not spread, the last gives way to the
    /// first with which they are.
    pub fn choose_keepers(
        &self,
        owner: NodeId,
        mut able: impl Iterator<Item = NodeId>,
    ) -> Vec<NodeId> {
        let mut keepers: Vec<_> = able.by_ref().take(COPIES).collect();
        if keepers.len() == COPIES
            && !self.is_spread(owner, &keepers)
            && let Some(apart) = able.find(|&it| !self.fail_together(keepers[0], it))
        {
            keepers[COPIES - 1] = apart;
        }
        keepers
    }

    /// How many more whole copies the log needs than those at the `keepers`.
    pub fn missing_copies(&self, owner: NodeId, keepers: &[NodeId]) -> usize {
        let wanted = self.witness_line(owner).take(COPIES).count();
        wanted.saturating_sub(keepers.len()).max(usize::from(!self.is_spread(owner, keepers)))
    }
}
