//! Whose key is whose, under the latest roster.

use std::sync::Arc;

use foldhash::HashMap;
use inquest_roster::{NodeId, Operator, PublicKey, Rosters};

/// The keys that may connect to a node.
#[derive(Debug)]
pub(crate) struct Directory {
    pub rosters: Rosters,
    parties: HashMap<PublicKey, Party>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Party {
    Node(NodeId),
    Operator(Arc<Operator>),
}

impl Directory {
    pub fn new(rosters: Rosters) -> Self {
        let roster = rosters.latest();
        let active = roster.members().filter(|&(node, _)| roster.is_active(node));
        let nodes = active.map(|(node, member)| (member.key, Party::Node(node)));
        let operators = roster.operators.iter();
        let operators = operators.map(|one| (one.key, Party::Operator(Arc::new(one.clone()))));
        Self { parties: nodes.chain(operators).collect(), rosters }
    }

    pub fn party(&self, key: &PublicKey) -> Option<&Party> {
        self.parties.get(key)
    }
}
