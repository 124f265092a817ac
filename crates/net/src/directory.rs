//! Whose key is whose, under the latest roster.

use std::sync::Arc;

use foldhash::HashMap;
use inquest_roster::{NodeId, Operator, PublicKey, Rosters, Standing};

/// The keys that may connect to a node.
#[derive(Debug)]
pub(crate) struct Directory {
    pub rosters: Rosters,
    /// The nodes that are out, and connect only to seal that. In ascending order.
    outgoing: Vec<NodeId>,
    parties: HashMap<PublicKey, Party>,
}

/// Why a node that is out may still connect.
#[derive(Clone, Copy, Debug)]
pub struct Former {
    /// It is a notary, and its own removal has yet to be sealed.
    pub is_outgoing: bool,
    /// It may have the only copy of a log.
    pub is_retired: bool,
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
        let listed = roster.members().filter(|(node, member)| {
            member.standing != Standing::Quarantined || outgoing.contains(node)
        });
        let nodes = listed.map(|(node, member)| (member.key, Party::Node(node)));
        let operators = roster.operators.iter();
        let operators = operators.map(|one| (one.key, Party::Operator(Arc::new(one.clone()))));
        Self { parties: nodes.chain(operators).collect(), outgoing, rosters }
    }

    /// None for an active node.
    pub fn former(&self, node: NodeId) -> Option<Former> {
        let standing = self.rosters.latest().member(node)?.standing;
        (standing != Standing::Active).then(|| Former {
            is_outgoing: self.outgoing.binary_search(&node).is_ok(),
            is_retired: standing == Standing::Retired,
        })
    }

    pub fn party(&self, key: &PublicKey) -> Option<&Party> {
        self.parties.get(key)
    }
}
