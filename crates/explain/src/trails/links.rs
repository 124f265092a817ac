//! The links that tie a vertex to the question, and are no edges.
//!
//! An answer can have several trails, of which some are false or cut short. Each link counts only
//! while its own trail stands, and a verified vertex shows one that does.

use std::collections::BTreeMap;

use inquest_proof::Id;
use inquest_roster::{NodeId, Position};
use itertools::Itertools;

use crate::graph::Graph;

/// A link that only trials show, from a burst's last change to a change or a send at any node. The
/// way that it skips may pass any step of that change's trail.
pub(crate) struct Leap {
    from: usize,
    to: usize,
    is_root_cause: bool,
}

impl Graph<'_> {
    pub fn note_leap(&mut self, from: usize, (node, at): (NodeId, Position), is_root_cause: bool) {
        let to = self.index_of(&Id::Record(node, at));
        let to = to.filter(|&to| self.can_change(to) && self.first_doubt(&[to]).is_none());
        self.trails.leaps.extend(to.map(|to| Leap { from, to, is_root_cause }));
    }

    /// Takes away the links whose trails are no longer verified. False if there were none.
    pub fn cut_doubted_links(&mut self) -> bool {
        let is_stray = |&&(belief, send): &&(usize, usize)| {
            self.first_doubt(&[belief, self.trails.behind[&send]]).is_some()
                || self.may_be_disproved(belief, send)
        };
        let stray = self.trails.undelivered.iter().filter(is_stray).map(|it| it.1).collect_vec();
        let mut is_cut = self.starts.extract_if(.., |start| stray.contains(start)).count() > 0;
        for leap in std::mem::take(&mut self.trails.leaps) {
            if self.trails.from.get(&leap.from).is_some_and(|it| self.first_doubt(it).is_none()) {
                self.trails.leaps.push(leap);
            } else {
                self.trails.unshown.entry(leap.from).or_default().retain(|&at| at != leap.to);
                self.trails.leads.extend(leap.is_root_cause.then_some(leap.to));
                is_cut = true;
            }
        }
        is_cut
    }

    /// What an unread third log holds may yet disprove the trail that led to a reset.
    fn may_be_disproved(&self, belief: usize, send: usize) -> bool {
        let node_of = |at: usize| self.vertices[at].id.node();
        let mut gaps = self.gaps.iter().filter(|gap| gap.retry() && gap.node != node_of(send));
        gaps.any(|gap| gap.under.map(node_of) == Some(node_of(belief)))
    }

    /// What each vertex is shown behind: where it was first found, unless it is verified only
    /// through another link.
    pub fn shown_behind(&self) -> BTreeMap<usize, usize> {
        let (trails, mut behind) = (&self.trails, self.trails.behind.clone());
        if trails.bursts.is_none() {
            return behind;
        }
        let mut links = trails.unshown.clone();
        for (_, send) in trails.undelivered.iter().filter(|(_, send)| self.starts.contains(send)) {
            let trail = trails.behind.get(send).into_iter().chain(&trails.from[send]);
            for (&at, &next) in trail.tuple_windows() {
                links.entry(at).or_default().push(next);
            }
        }
        let mut due = self.root.iter().chain(trails.burst_ends.iter().flatten()).collect_vec();
        let (mut is_reached, mut spare) = (vec![false; self.vertices.len()], Vec::new());
        let is_verified = |at| self.first_doubt(&[at]).is_none();
        loop {
            while let Some(&at) = due.pop() {
                if std::mem::replace(&mut is_reached[at], true) || !is_verified(at) {
                    continue;
                }
                due.extend(&self.vertices[at].next);
                for next in links.get(&at).into_iter().flatten() {
                    match behind.get(next) == Some(&at) {
                        true => due.push(next),
                        false => spare.push((at, next)),
                    }
                }
            }
            let Some((at, next)) = spare.pop() else { return behind };
            if !is_reached[*next] && is_verified(*next) {
                behind.insert(*next, at);
                due.push(next);
            }
        }
    }
}
