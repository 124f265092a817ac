//! Shows the records at which the kernel's trace of an unshown value has failed.

use inquest_proof::Id;
use inquest_roster::{NodeId, Position};

use crate::graph::Graph;

impl Graph<'_> {
    /// Call it once all other vertices are there. The kernel checks whichever flaws this leaves out.
    pub fn show_flaws(&mut self) {
        for flaw in self.prover.trace(&self.trails.dead_ends) {
            let Some(under) = flaw.under.filter(|_| self.trails.digested.is_some()) else {
                continue;
            };
            if flaw.is_folded && under < self.trails.before_leads || !self.has_lied(flaw.place.0) {
                self.add_flawed(flaw.place.0, flaw.place.1, under);
            }
        }
    }

    /// Whether the root rests on a send only because its receiver's log is false. That names the liar,
    /// and the dead path behind it can be as long as the hunt was. None if that state was not read.
    pub fn is_kept_by_a_liar(&self, at: usize) -> Option<bool> {
        self.prover.is_kept_falsely(at, &self.trails.dead_ends)
    }

    /// Adds a record whose own checks will name a node, or list a gap.
    pub fn add_flawed(&mut self, node: NodeId, position: Position, under: usize) {
        if !self.has(&Id::Record(node, position))
            && let Some(flawed) = self.expanded(node, position, under)
        {
            self.trails.behind.insert(flawed, under);
        }
    }
}
