//! How the notes that a proof leaves out get from a gateway to its client.
//!
//! Neither side can rely on its shelf. A busy node's pages for one span may outgrow their room there.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use foldhash::HashMap;
use inquest_log::notes::{NoteShelf, NotesPage};
use inquest_log::{PageRef, Read};
use inquest_roster::NodeId;
use parking_lot::Mutex;

use super::{Chains, NotesReply, NotesRequest, Span};
use crate::{Certified, Cluster};

const MAX_SPANS: usize = 64;

/// The notes of a gateway's latest proofs, for as long as its questions share them.
#[derive(Default)]
pub struct LeftOut(Mutex<VecDeque<Weak<Chains>>>);

/// The pages that a client has fetched for one proof.
pub struct Received(NoteShelf);

impl LeftOut {
    pub fn add(&self, notes: &[Arc<Chains>]) {
        let all = &mut *self.0.lock();
        for chains in notes.iter().map(Arc::downgrade) {
            all.retain(|other| other.strong_count() > 0 && !other.ptr_eq(&chains));
            all.push_front(chains);
        }
        all.truncate(MAX_SPANS);
    }

    pub fn serve(&self, cluster: &Cluster, request: &NotesRequest) -> NotesReply {
        let all = Vec::from_iter(self.0.lock().iter().filter_map(Weak::upgrade));
        let mut by_node = HashMap::<_, HashMap<_, _>>::default();
        request.serve(|node, page| {
            cluster.notes().get(node, page).or_else(|lack| {
                let own = by_node.entry(node).or_insert_with(|| {
                    let own = all.iter().flat_map(|chains| chains.pages_of(node));
                    own.map(|page| (page.reference().hash, page)).collect()
                });
                own.get(&page.hash).map(|&page| page.clone()).ok_or(lack)
            })
        })
    }
}

impl Default for Received {
    fn default() -> Self {
        Self(NoteShelf::new(usize::MAX))
    }
}

impl Received {
    /// Gives how many pages were new. They also go on the cluster's shelf, for later proofs.
    pub fn accept(&self, cluster: &Cluster, request: &NotesRequest, reply: &NotesReply) -> usize {
        let mut new = request.reached(reply, |node, page| self.get(cluster, node, page));
        new.retain(|(node, page)| self.0.insert(*node, page.clone()));
        new.iter().for_each(|(node, page)| _ = cluster.notes().insert(*node, page.clone()));
        new.len()
    }

    pub fn chains(&self, cluster: &Cluster, seal: &Certified, span: Span) -> Arc<Chains> {
        Chains::shared(cluster, seal, span, |node, page| self.get(cluster, node, page))
    }

    fn get(&self, cluster: &Cluster, node: NodeId, page: &PageRef) -> Read<Arc<NotesPage>> {
        cluster.notes().get(node, page).or_else(|_| self.0.get(node, page))
    }
}
