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
/// A guess that is late is not waited for. It is made again when the walk comes nearer, but at most so often.
const MAX_LOSSES: usize = 2;

#[derive(Default)]
pub(crate) struct Ways {
    /// By their first senders, the latest last.
    named: HashMap<NodeId, Vec<Hop>>,
    met: HashMap<Hash, Met>,
    /// How often each log's guesses have gone without a reply.
    losses: HashMap<NodeId, usize>,
    searches: usize,
    prefetched: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Met {
    /// Another walk had prefetched it. That one may still be waiting, or may have had no use for the pages.
    Elsewhere,
    /// In this search, and after so many losses at its log. A later search may mean another send with the same path.
    Prefetched(usize, usize),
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

    pub fn note_loss(&mut self, log: NodeId) {
        let losses = self.losses.entry(log).or_default();
        *losses = MAX_LOSSES.min(*losses + 1);
    }

    /// What to ask of the nodes after the `first`, whose log lacks a page.
    pub fn guesses(
        &mut self,
        first: &Hop,
        verifier: &Verifier,
        cache: Option<&dyn Cache>,
    ) -> Vec<(NodeId, Hop)> {
        let (mut guesses, mut relies_on_others) = (Vec::new(), true);
        for (index, (sender, hop)) in first.along().enumerate() {
            let row = verifier.seal().row(sender);
            let Some(row) = row.filter(|_| self.prefetched < MAX_PREFETCHED_HOPS) else { break };
            let scope = verifier.question().scope;
            let id = Hash::of_value("hop", &(row.head.body.root, scope, hop.identity()));
            let now =
                Met::Prefetched(self.searches, self.losses.get(&sender).copied().unwrap_or(0));
            let is_elsewhere = match self.met.get(&id) {
                Some(&met) if met == now => continue,
                Some(&met) => met == Met::Elsewhere,
                None => cache.is_some_and(|cache| !cache.is_new(id)),
            };
            relies_on_others &= index > 0 || !is_elsewhere;
            let is_left = is_elsewhere && relies_on_others;
            self.met.insert(id, if is_left { Met::Elsewhere } else { now });
            self.prefetched += usize::from(!is_left);
            guesses.extend((!is_left && index > 0).then_some((sender, hop)));
        }
        guesses
    }
}
