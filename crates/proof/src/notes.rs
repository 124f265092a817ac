//! Reads the nodes' notes: from the notaries' log or, for earlier times, from each node's chain.

mod filed;

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashSet;
use inquest_log::notes::NoteShelf;
use inquest_log::{PageRef, Unread};
use inquest_lookups::{Finding, LogQuery, Task};
use inquest_roster::{NodeId, Time};
use inquest_sealed::notes::{Chain, Chains, Span, Unknown};
use parking_lot::Mutex;

pub use self::filed::{Lookups, NOTES_WITHHELD, Unfiled};
use crate::prover::Prover;

/// What one question has read of the notes. It outlasts a try at the verdict.
#[derive(Default)]
pub struct NotesRead {
    /// The pages of a proof, which then stand in for the cluster's shelf.
    pub offered: Option<NoteShelf>,
    pub chains: Mutex<BTreeMap<Span, Arc<Chains>>>,
    pub lookups: Lookups,
    /// The logs that were asked whether they had sent anything, since the notaries lack their notes.
    pub(crate) unfiled: Mutex<HashSet<NodeId>>,
}

/// The roster version of each node's block that covers one time, as far as notes tell.
pub enum Versions {
    Filed(Vec<(NodeId, u32)>),
    Chained(Arc<Chains>, Time),
}

/// The nodes whose pages nobody has served, in order.
type Unserved = Vec<(NodeId, Unknown)>;

impl Prover<'_> {
    pub fn versions_at(&mut self, time: Time) -> Option<Versions> {
        let unfiled = match self.filed_versions(time)? {
            Ok(filed) => return Some(Versions::Filed(filed)),
            Err(unfiled) => unfiled,
        };
        let ended_by = self.question.scope.cutoff().min(time);
        let chains = self.chains(Span::under(self.seal, [time; 2], ended_by))?.0;
        self.stand_in(unfiled, &chains, true);
        Some(Versions::Chained(chains, time))
    }

    /// Every node's pages for a span. What is not at hand is asked of that node's log, and it is None
    /// until that has been done.
    pub fn chains(&mut self, span: Span) -> Option<(Arc<Chains>, Unserved)> {
        let (cluster, seal, notes) = (self.cluster, self.seal, &self.verifier.notes);
        let known = notes.chains.lock().get(&span).cloned();
        if let Some(whole) = known.as_ref().filter(|known| known.lacking() == 0) {
            return Some((whole.clone(), Vec::new()));
        }
        let shelf = notes.offered.as_ref().unwrap_or(cluster.notes());
        let walk = |known: &Option<Arc<Chains>>, fetched: &NoteShelf| {
            let get = |node, page: &PageRef| {
                let passed = known.as_ref().and_then(|known| known.page(node, page));
                passed
                    .map_or_else(|| shelf.get(node, page).or_else(|_| fetched.get(node, page)), Ok)
            };
            let chains = Chains::walk(cluster, seal, span, get);
            if notes.offered.is_some() { Arc::new(chains) } else { chains.share(cluster) }
        };
        let fetched = NoteShelf::new(usize::MAX);
        let mut chains = match (&known, &notes.offered) {
            (None, None) => Chains::on_shelf(cluster, seal, span),
            _ => walk(&known, &fetched),
        };
        let (wanted, read) = (self.wanted.len(), std::mem::take(&mut self.read));
        let (mut unserved, mut is_new) = (Vec::new(), false);
        for (node, lacking) in chains.wanted() {
            // The task starts at the row, so that it is the same whatever was at hand.
            let whole = seal.row(node).and_then(|row| span.of(row, cluster.roster()));
            let task = Task::Query(LogQuery::NotePages(Box::new(whole.unwrap_or(lacking))));
            let unknown = match self.find(node, &task) {
                Some(Ok(Finding::NotePages(pages))) => {
                    for page in pages.iter().rev() {
                        is_new |= fetched.insert(node, page.clone());
                        shelf.insert(node, page.clone());
                    }
                    Unknown::Unread(Unread::Malformed("a page of its notes does not decode"))
                }
                Some(Ok(_)) => Unknown::Lost,
                Some(Err(error)) => Unknown::Unread(error),
                None => continue,
            };
            unserved.push((node, unknown));
        }
        self.read = read;
        if is_new {
            chains = walk(&Some(chains), &fetched);
        }
        let is_lacking = |node| {
            chains
                .nodes
                .binary_search_by_key(&node, |it| it.0)
                .is_ok_and(|at| matches!(chains.nodes[at].1, Chain::Lacking(_)))
        };
        unserved.retain(|&(node, _)| is_lacking(node));
        notes.chains.lock().insert(span, chains.clone());
        (self.wanted.len() == wanted).then_some((chains, unserved))
    }
}

impl Versions {
    /// None if that may be its first block.
    pub fn of(&self, node: NodeId) -> Option<u32> {
        match self {
            Self::Filed(all) => all.binary_search_by_key(&node, |it| it.0).ok().map(|at| all[at].1),
            Self::Chained(chains, time) => chains.roster_version(node, *time),
        }
    }
}
