//! "Connected": a true event that only a false step cites is authentic, but not a cause.

use itertools::Itertools;

use super::{Checked, Draft};
use crate::prover::{Prover, Trust};

const DISCONNECTED: &str =
    "authentic, but only steps that are not verified link it to the question";

impl Checked {
    /// For each vertex, whether verified ones link it to the question. Call it again if the draft has
    /// since given up a link, or a vertex has been doubted.
    pub fn connect(&mut self, prover: &mut Prover, draft: &Draft) -> &[bool] {
        prover.list_deferred();
        if !std::mem::replace(&mut self.has_evidence, true) {
            prover.take_in_evidence();
            prover.doubt_circles();
        }
        prover.pass_doubts_up();
        let behind = draft.behind.iter().copied().filter(|it| self.behind.contains(it));
        let behind = behind.into_group_map();
        let mut queue =
            draft.starts.iter().copied().filter(|it| self.starts.contains(it)).collect_vec();
        self.connected = vec![false; prover.vertices.len()];
        while let Some(at) = queue.pop() {
            let vertex = &prover.vertices[at];
            if std::mem::replace(&mut self.connected[at], true) {
                continue;
            } else if self.edges.get(at) != Some(&vertex.next.len()) {
                self.connected[at] = false;
            } else if vertex.trust == Trust::Verified {
                queue
                    .extend(vertex.next.iter().filter(|&&next| !draft.loose.contains(&(at, next))));
                queue.extend(behind.get(&at).into_iter().flatten());
            }
        }
        &self.connected
    }

    /// Has the vertices that are not connected say so.
    pub fn doubt_unconnected(&self, prover: &mut Prover) {
        for (vertex, _) in prover.vertices.iter_mut().zip(&self.connected).filter(|it| !it.1) {
            vertex.trust.lower_to(Trust::unverified(DISCONNECTED));
        }
    }
}

impl Prover<'_> {
    fn take_in_evidence(&mut self) {
        self.note_unknown_losses();
        // A log that was only prefetched is left out, because an offline check may never get to it.
        let read = self.read.iter().sorted().filter_map(|node| self.logs.get(node)).collect_vec();
        for evidence in read.iter().filter_map(|log| log.evidence_against_owner()) {
            self.admit_from_reply(evidence);
        }
        self.mark_disproved();
    }

    /// A liar can sign a message first, and later log the reaction to it as its cause.
    fn doubt_circles(&mut self) {
        let below = under_circles(self.vertices.len(), |at| &self.vertices[at].next);
        if !below.contains(&true) {
            return;
        }
        let mut cited_by = vec![Vec::new(); below.len()];
        for (at, vertex) in self.vertices.iter().enumerate() {
            vertex.next.iter().for_each(|&next| cited_by[next].push(at));
        }
        let above = under_circles(below.len(), |at| &cited_by[at]);
        for at in (0..below.len()).filter(|&at| below[at] && above[at]) {
            self.vertices[at].trust.lower_to(Trust::unverified("its causes lead back to itself"));
        }
    }
}

/// For each vertex, whether it is on a circle of `edges` or can be reached from one.
pub fn under_circles<'a>(count: usize, edges: impl Fn(usize) -> &'a [usize]) -> Vec<bool> {
    let mut incoming = vec![0_usize; count];
    (0..count).flat_map(&edges).for_each(|&to| incoming[to] += 1);
    let mut free: Vec<_> = (0..count).filter(|&at| incoming[at] == 0).collect();
    while let Some(at) = free.pop() {
        for &to in edges(at) {
            incoming[to] -= 1;
            free.extend((incoming[to] == 0).then_some(to));
        }
    }
    incoming.iter().map(|&left| left > 0).collect()
}
