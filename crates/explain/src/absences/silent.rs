//! Why-not beside nodes that are [cut off](crate::verdict::cut_offs), in a fleet that is small enough for
//! every peer to be followed. The notes then say whether such a peer is worth following, as they
//! do for all peers in a large fleet.

use inquest_lookups::spreads;
use inquest_roster::{NodeId, Roster};
use inquest_rules::Pattern;

use crate::graph::Graph;

impl<'w> Graph<'w> {
    /// The roster of a node, if a node is cut off and the fleet's notes have what some keys rest on.
    pub(super) fn fleet_with_cut_offs(
        &mut self,
        node: NodeId,
        keys: &Pattern,
    ) -> Option<&'w Roster> {
        let mut cut_off = self.seal.cut_off_at(self.question.scope.to);
        cut_off.find(|&(node, _)| self.cut_off_since(node).is_some())?;
        let roster = self.roster_of(node)?;
        spreads(self.cluster.program(roster.version)?, keys).then_some(roster)
    }

    /// Whether a sender is cut off, and the asked tuple would be absent even if all such nodes were heard
    /// again. True also while a finding is wanted.
    pub(super) fn does_without(&mut self, sender: NodeId, under: usize) -> bool {
        let wanted = self.wanted.len();
        self.cut_off_since(sender).is_some()
            && (self.is_absent_with_all_heard() == Some(true) || self.wanted.len() > wanted)
            && self.spares(sender, Some(under))
    }

    fn is_absent_with_all_heard(&mut self) -> Option<bool> {
        let root = self.root.filter(|_| !self.floods() && !self.is_about_staying())?;
        let (node, asked) = (self.vertices[root].id.node(), self.pattern_of(root)?.clone());
        let roster = self.fleet_with_cut_offs(node, &asked)?;
        let (fleet, mut model) = self.load_fleet(roster, &asked)?;
        for (receiver, sender) in fleet.severed().filter(|it| self.cut_off_since(it.1).is_some()) {
            model.set_session(receiver, sender, true);
        }
        model.settle(&mut (self.verifier.max_tried as u64)).ok()?;
        let is_known = fleet.unknown().all(|it| self.cut_off_since(it.0).is_some());
        Some(is_known && model.select(node, &asked).next().is_none())
    }
}
