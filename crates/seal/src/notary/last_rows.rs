//! Rows of excluded nodes that a rollback has taken back, and that a keeper has the certificate for.
//!
//! Such a node gets that row again, and no other. Every voter must know of it, so the proof goes
//! ahead of the head: to the leader, and from the leader to all.

use std::sync::Arc;

use inquest_check::seal::Excerpt;
use inquest_roster::NodeId;

use super::Notary;
use crate::Message;
use crate::ledger::sealed_blocks;
use crate::rollback::is_vouched;

impl Notary {
    pub(super) fn on_last_row(&mut self, from: NodeId, excerpt: Arc<Excerpt>) {
        let (node, version) = (excerpt.node, excerpt.header.next_roster_version);
        let Some(head) = excerpt.row.as_ref().map(|row| &row.head) else { return };
        let is_news = head.body.blocks > sealed_blocks(self.tip.table(), node)
            && self.tip.last_head(node).is_none_or(|it| it.body.closed < head.body.closed)
            && self.rosters.is_excluded_since(node, version);
        if !is_news || !self.takes_part() {
            return;
        }
        if !is_vouched(&excerpt, &self.rosters) {
            return self.shun(from);
        }
        self.tip.last_rows.insert(node, excerpt);
    }

    /// The proofs for those of `nodes` that need one.
    pub(super) fn last_rows_of(&self, nodes: impl Iterator<Item = NodeId>) -> Vec<Message> {
        let excerpts = nodes.filter_map(|node| self.tip.last_rows.get(&node));
        excerpts.cloned().map(Message::LastRow).collect()
    }
}
