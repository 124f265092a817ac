//! Whose key is whose, under the latest roster.

use std::sync::Arc;

use foldhash::HashMap;
use inquest_roster::{NodeId, Operator, PublicKey, Rosters};

/// The keys that may connect to a node.
#[derive(Debug)]
pub(crate) struct Directory {
    pub rosters: Rosters,
    /// The nodes that are out, and connect only to seal that. In ascending order.
    outgoing: Vec<NodeId>,
    parties: HashMap<PublicKey, Party>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Party {
    Node(NodeId),
    Operator(Arc<Operator>),
}

impl Directory {
    /// `sealed` is the version whose notaries sign the next seal, as far as is known.
    pub fn new(rosters: Rosters, sealed: u32) -> Self {
        let (roster, outgoing) = (rosters.latest(), rosters.outgoing_notaries(sealed));
        let listed =
            roster.members().filter(|(it, _)| roster.is_active(*it) || outgoing.contains(it));
        let nodes = listed.map(|(node, member)| (member.key, Party::Node(node)));
        let operators = roster.operators.iter();
        let operators = operators.map(|one| (one.key, Party::Operator(Arc::new(one.clone()))));
        Self { parties: nodes.chain(operators).collect(), outgoing, rosters }
    }

    pub fn is_outgoing(&self, node: NodeId) -> bool {
        self.outgoing.binary_search(&node).is_ok()
    }

    pub fn party(&self, key: &PublicKey) -> Option<&Party> {
        self.parties.get(key)
    }
}
