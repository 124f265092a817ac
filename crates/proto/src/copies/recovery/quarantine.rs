//! Blocks under a quarantined key that had been sealed, until the notaries went back.
//!
//! That key vouches for nothing. So the keepers of such blocks are asked for a certified row, and for the
//! head that the roster has noted. If later blocks may have been confirmed too, an operator must decide.

use std::collections::BTreeMap;

use inquest_check::seal::Excerpt;
use inquest_log::Head;
use inquest_roster::{NodeId, Signed};

use super::{Recovery, rank, was_quarantined};
use crate::copies::{CopyMessage, OnceSealed, Outbox};

/// What each keeper that has answered could prove.
pub(super) type Proofs = BTreeMap<NodeId, OnceSealed>;

impl Recovery {
    pub(super) fn ask_for_proofs(&self, sealed: &Head, out: &mut Outbox) {
        let keepers = self.quarantined_beyond(sealed).map(|(node, _)| node);
        let asked = keepers.filter(|node| !self.proofs.contains_key(node));
        out.extend(asked.map(|node| (node, CopyMessage::AskOnceSealed)));
    }

    /// A head that is news sends the node back to choose again.
    pub(super) fn take_proofs(&mut self, from: NodeId, proof: OnceSealed) {
        if self.proofs.contains_key(&from) {
            return;
        }
        let known = self.proven_heads().len();
        self.proofs.insert(from, proof.checked(self.store.owner(), &self.rosters));
        if self.proven_heads().len() > known {
            (self.descent, self.claim) = (None, None);
        }
    }

    /// The heads beyond the row that are proven to have been sealed.
    pub(super) fn proven_heads(&self) -> Vec<Head> {
        let Some(sealed) = &self.sealed else { return Vec::new() };
        let heads = self.proofs.values().flat_map(OnceSealed::heads);
        let heads = heads.filter(|it| it.roster_version >= sealed.roster_version);
        let mut heads: Vec<_> = heads.map(|it| it.body).collect();
        heads.retain(|it| it.blocks > sealed.head.blocks && !self.abandoned.contains(&it.root));
        heads.sort_by_key(|it| it.root);
        heads.dedup();
        heads
    }

    pub(super) fn lacks_proven_head(&self, head: &Head) -> bool {
        self.proven_heads().iter().any(|it| rank(it) > rank(head))
    }

    /// Whether blocks beyond `head` were sealed, or a keeper has some that a lost seal may have had.
    pub(super) fn may_cut_confirmed(&self, head: &Head) -> bool {
        let me = self.store.owner();
        let known = self.lost_seal_time().max(self.rosters.once_sealed(me));
        self.rosters.last_noted_head(me).is_some_and(|(_, closed)| closed > head.closed)
            || self.lacks_proven_head(head)
            || known > Some(head.closed) && self.has_open_tail(head)
    }

    /// Whether a tail goes beyond `head`, and no row shows where the log ended under its key.
    pub(super) fn has_open_tail(&self, head: &Head) -> bool {
        let rows = || self.proofs.values().filter_map(|it| it.row.as_ref());
        self.quarantined_beyond(head).any(|(_, tail)| !rows().any(|row| self.ends(row, tail)))
    }

    /// Whether the seal had excluded the key of `tail` before the rollback. A later one has a cut row.
    fn ends(&self, excerpt: &Excerpt, tail: &Signed<Head>) -> bool {
        let (header, version) = (&excerpt.header, excerpt.header.next_roster_version);
        let is_lost = (excerpt.row.as_ref().zip(self.sealed.as_ref()))
            .is_some_and(|(row, sealed)| row.head.body.blocks > sealed.head.blocks);
        self.rosters.version(version).is_some_and(|it| !it.is_active(excerpt.node))
            && !self.is_replaced(tail, version)
            && (is_lost || Some(header.time) <= self.lost_seal_time())
    }

    fn quarantined_beyond(&self, head: &Head) -> impl Iterator<Item = (NodeId, &Signed<Head>)> {
        let sealed = self.sealed.as_ref().map_or(0, |sealed| sealed.head.blocks);
        let tails = self.tails.iter().filter_map(|(&node, tail)| Some((node, tail.as_ref()?)));
        tails.filter(move |(_, tail)| {
            tail.body.blocks > sealed
                && rank(&tail.body) > rank(head)
                && self.is_suspect(tail)
                && was_quarantined(&self.rosters, tail)
        })
    }
}
