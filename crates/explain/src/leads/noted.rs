//! Leads at nodes whose logs nobody serves. The notaries still have their notes.

use std::collections::BTreeSet;
use std::mem::take;

use fixedbitset::FixedBitSet;
use inquest_proof::{Body, GapReason, Id, Trust};
use inquest_roster::NodeId;
use inquest_sealed::answer::ONLY_NOTED;

use crate::differences::HonestRun;
use crate::graph::Graph;

impl Graph<'_> {
    pub(super) fn unserved_nodes(&self) -> BTreeSet<NodeId> {
        let unserved = self.gaps.iter().filter(|gap| matches!(gap.reason, GapReason::Unserved(_)));
        // In an outage, thousands of gaps are at a few nodes.
        let nodes = FixedBitSet::from_iter(unserved.map(|gap| gap.node.index()));
        nodes.ones().map(|at| NodeId(at as u16)).collect()
    }

    pub(super) fn find_noted_leads(&mut self, runs: &mut [HonestRun]) {
        let unserved = self.unserved_nodes();
        if !unserved.is_empty() && self.wanted.is_empty() {
            self.trails.noted = runs.iter_mut().flat_map(|it| it.noted_causes(&unserved)).collect();
        }
    }

    /// Call this once all records have been added, so that no search takes one of these for a record.
    pub fn add_noted_leads(&mut self) -> Option<()> {
        let root = self.root?;
        for noted in take(&mut self.trails.noted) {
            let id = Id::Record(noted.node, noted.position);
            if !self.has(&id) {
                let lead = self.add(id, Body::Noted(Box::new(noted)), Some(root));
                self.vertices[lead].trust.lower_to(Trust::listed(ONLY_NOTED));
                self.vertices[lead].add_note(ONLY_NOTED.to_owned());
                self.trails.behind.insert(lead, root);
                self.trails.leads.push(lead);
            }
        }
        Some(())
    }
}
