//! When a walk prefetches along the [paths](crate::path) that it has met.
//!
//! A guess keeps its log busy for a round trip, and is wasted where the pages are at hand. So the paths that begin at a
//! node are kept until that node's log turns out to lack a page.

use foldhash::HashMap;
use inquest_check::Verifier;
use inquest_roster::{Hash, NodeId};

use crate::serve::MAX_HOPS;
use crate::{Cache, Hop};

/// Liars can name any path, so one walk prefetches no more than this.
const MAX_PREFETCHED_HOPS: usize = 8_192;

#[derive(Default)]
pub(crate) struct Ways {
    /// By their first senders, the latest last.
    named: HashMap<NodeId, Vec<Hop>>,
    /// The search in which each hop was last prefetched. A later one may mean another send with the same path.
    met: HashMap<Hash, usize>,
    searches: usize,
    prefetched: usize,
}

impl Ways {
    pub fn name(&mut self, hops: impl IntoIterator<Item = Hop>) {
        for hop in hops {
            let Some(sender) = hop.sender() else { continue };
            let named = self.named.entry(sender).or_default();
            if !named.contains(&hop) {
                named.drain(..named.len().saturating_sub(2 * MAX_HOPS));
                named.push(hop);
            }
        }
    }

    pub fn begin_at(&self, sender: NodeId) -> bool {
        self.named.contains_key(&sender)
    }

    /// Those that begin at a node.
    pub fn take(&mut self, sender: NodeId) -> Vec<Hop> {
        self.named.remove(&sender).unwrap_or_default()
    }

    /// Call it when the verdict has asked for further trails.
    pub fn begin_search(&mut self) {
        self.searches += 1;
    }

    /// What to ask of the nodes after the `first`. The pages that another walk has prefetched are at hand.
    pub fn guesses(
        &mut self,
        first: &Hop,
        verifier: &Verifier,
        cache: Option<&dyn Cache>,
    ) -> Vec<(NodeId, Hop)> {
        let mut guesses = Vec::new();
        for (index, (sender, hop)) in first.along().enumerate() {
            let row = verifier.seal().row(sender);
            let Some(row) = row.filter(|_| self.prefetched < MAX_PREFETCHED_HOPS) else { break };
            let scope = verifier.question().scope;
            let id = Hash::of_value("hop", &(row.head.body.root, scope, hop.identity()));
            let is_new = match self.met.insert(id, self.searches) {
                Some(search) if search == self.searches => continue,
                Some(_) => true,
                None => cache.is_none_or(|cache| cache.is_new(id)),
            };
            self.prefetched += 1;
            guesses.extend((is_new && index > 0).then_some((sender, hop)));
        }
        guesses
    }
}
