//! Rows of excluded nodes that a rollback has taken back, and that a keeper has the certificate for.
//!
//! Such a node gets that row again, and no other. Every voter must know of it, so the proof goes
//! ahead of the head: to the leader, and from the leader to all. Notaries that lack it could insist on
//! a head that the others refuse. So each passes it on once, and shows it to a leader that lacks it.
//! A row from before a readmission is given back too, once the node is out again, but its log may go on.
//! So is the last row under a key that was replaced.

use std::sync::Arc;

use inquest_check::seal::Excerpt;
use inquest_log::Extension;
use inquest_roster::{Hash, NodeId, Rosters, Time};

use super::Notary;
use crate::ledger::sealed_blocks;
use crate::rollback::{ends_a_key, is_vouched};
use crate::saved::Entry;
use crate::{Message, Report};

impl Notary {
    pub(super) fn on_last_row(&mut self, from: NodeId, excerpt: Arc<Excerpt>) {
        let (node, version) = (excerpt.node, excerpt.header.next_roster_version);
        let Some(head) = excerpt.row.as_ref().map(|row| &row.head) else { return };
        let known = self.tip.last_rows.get(&node);
        let is_news = (head.body.blocks > sealed_blocks(self.tip.table(), node)
            || self.has_returned(&excerpt))
            && known.is_none_or(|it| rank(it) < rank(&excerpt))
            && (self.rosters.excludes(node, version) || ends_a_key(&excerpt, &self.rosters))
            && !self.rosters.latest().is_active(node)
            && is_believed(&excerpt, &self.rosters);
        if !is_news || !self.takes_part() {
            return;
        }
        if excerpt.verify(&self.rosters).is_err() {
            return self.shun(from);
        }
        self.save(&Entry::LastRow(excerpt.clone()));
        self.tip.last_rows.insert(node, excerpt.clone());
        self.offers.sealed(&self.tip);
        if self.is_seated() {
            self.broadcast(&Message::LastRow(excerpt));
        }
    }

    /// Whether it has the sealed row, and is from before the rollbacks. A later seal has a cut row too.
    fn has_returned(&self, excerpt: &Excerpt) -> bool {
        let lost = self.tip.rollbacks_since_row(excerpt.node).map(|it| it.lost.header.time);
        let sealed = self.tip.table().row(excerpt.node).map(|row| &row.head);
        sealed == excerpt.row.as_ref().map(|row| &row.head)
            && lost.min().is_some_and(|lost| excerpt.header.time <= lost)
    }

    /// After new keys, a notary that lacks a proof may refuse it. Then none may go by it.
    pub(super) fn review_last_rows(&mut self) {
        let count = self.tip.last_rows.len();
        self.tip.last_rows.retain(|_, excerpt| is_believed(excerpt, &self.rosters));
        if self.tip.last_rows.len() < count {
            self.offers.sealed(&self.tip);
        }
    }

    /// Shows one proof to one notary at each seal, for those that have a new seat or an empty disk.
    pub(super) fn retell_last_row(&mut self) {
        let nodes: Vec<_> = self.tip.last_rows.keys().copied().collect();
        if !nodes.is_empty()
            && let Some(notary) = self.lots.pick(&self.height.committee.notaries)
        {
            let node = self.lots.pick(&nodes);
            for proof in self.last_rows_of(node.into_iter()) {
                self.send(notary, proof);
            }
        }
    }

    /// For the proposal that has been checked.
    pub(super) fn correct_the_leader(&mut self) {
        let Some((_, draft)) = &self.height.checked else { return };
        let is_other = |&node: &NodeId| {
            let drafted = draft.table.row(node).map(|row| &row.head);
            drafted != self.tip.table().row(node).map(|row| &row.head)
                && self.tip.proven_head(node).is_some_and(|last| Some(last) != drafted)
        };
        for proof in self.last_rows_of(self.tip.last_rows.keys().copied().filter(is_other)) {
            self.send(self.height.round.leader, proof);
        }
    }

    /// Whoever has a retired machine can sign any head, but cannot have it certified.
    pub(super) fn on_own_row(&mut self, excerpt: &Excerpt, extension: Extension) {
        let Some(head) = excerpt.row.as_ref().map(|row| row.head.clone()) else { return };
        if self.is_seated()
            && self.tip.admits(&head, &extension)
            && is_vouched(excerpt, &self.rosters)
        {
            self.on_rescue(Arc::new(Report { head, extension, holding: None }));
        }
    }

    /// The proofs for those of `nodes` that need one.
    pub(super) fn last_rows_of(&self, nodes: impl Iterator<Item = NodeId>) -> Vec<Message> {
        let excerpts = nodes.filter_map(|node| self.tip.last_rows.get(&node));
        excerpts.cloned().map(Message::LastRow).collect()
    }
}

fn is_believed(excerpt: &Excerpt, rosters: &Rosters) -> bool {
    excerpt.certificate.has_correct_signer(&excerpt.header, rosters)
}

/// Two histories can have ended a log at one time, and every notary must prefer the same head.
/// Of two proofs for one head, only the later may show that no readmission followed.
fn rank(excerpt: &Excerpt) -> Option<(Time, u64, Hash, u32)> {
    let (head, version) = (&excerpt.row.as_ref()?.head, excerpt.header.next_roster_version);
    Some((head.body.closed, head.body.blocks, Hash::of_value("last head", head), version))
}
