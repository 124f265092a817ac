//! What a witness held of a log when the notaries lost their seals.
//!
//! The owner can then get another branch sealed, and need show it to no witness. Only a reader of the
//! sealed log can tell. So these heads accuse nobody: an answer has a gap if the log lacks them.

use std::iter::successors;
use std::sync::Arc;

use inquest_log::Head;
use inquest_roster::{COPIES, NodeId, Rosters, Signed, Statement, Time};
use serde::{Deserialize, Serialize};

use super::fault::Finding;
use super::{Fault, Unproven};
use crate::seal::Excerpt;
use crate::{Cluster, LostSpan, Scope};

/// Enough for 2^26 blocks.
const MAX_HEADS: usize = 80;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Kept {
    /// A lost seal, and a later one that [rules it out](Excerpt::rules_out).
    pub rollback: [Arc<Excerpt>; 2],
    /// Signed by the witness.
    pub heads: Signed<KeptHeads>,
}

/// "My copy of `owner`'s log had these heads."
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptHeads {
    pub owner: NodeId,
    /// The last one, and then earlier ones at the [set lengths](Self::lengths).
    pub heads: Vec<Signed<Head>>,
}

impl KeptHeads {
    /// Each step back is a quarter of the way so far. So a lying witness, which may hold blocks that a
    /// correct owner has abandoned, cannot make the gap much longer than those.
    pub fn lengths(blocks: u64) -> impl Iterator<Item = u64> {
        let distances = successors(Some(0), |distance| Some(distance + distance / 4 + 1));
        let lengths = distances.take(MAX_HEADS).map(move |it| blocks.saturating_sub(it).max(1));
        let mut is_done = false;
        lengths.take_while(move |&length| !std::mem::replace(&mut is_done, length == 1))
    }
}

impl Statement for KeptHeads {
    const KIND: &'static str = "kept heads";
}

impl Kept {
    /// Tells it from others about the same log: the witness, the last head's root, and the span.
    pub fn name(&self) -> (NodeId, Option<[u8; 32]>, LostSpan) {
        (self.heads.signer, self.heads.body.heads.first().map(|it| it.body.root.0), self.span())
    }

    /// The part of the lost time that the heads cover.
    pub fn span(&self) -> LostSpan {
        let heads = &self.heads.body.heads;
        let first = heads.last().filter(|head| head.body.blocks > 1);
        let closed = |head: Option<&Signed<Head>>| head.map_or(Time(0), |head| head.body.closed);
        LostSpan {
            from: closed(first),
            until: closed(heads.first()).min(self.rollback[0].header.time),
        }
    }

    /// The first head to cover the window, and then the later ones. If the sealed log has any of them,
    /// the window is as it was before the rollback, or else these heads are not of one branch.
    pub fn heads_for(&self, scope: &Scope) -> impl Iterator<Item = Head> + use<'_> {
        let LostSpan { from, until } = self.span();
        let (end, is_covered) = (scope.to.min(until), from < scope.to && scope.from <= until);
        let heads = self.heads.body.heads.iter().rev().map(|head| head.body);
        heads.skip_while(move |head| !is_covered || head.closed < end)
    }

    /// Whether a thief may have signed the last head. A key that the owner had in the lost seal counts
    /// after it is replaced, unless former notaries may have made up that seal too.
    pub(super) fn is_under_former_key(&self, cluster: &Cluster) -> bool {
        let is_vouched =
            |it: &Arc<Excerpt>| it.certificate.has_correct_signer(&it.header, cluster.rosters());
        let version = match self.rollback.iter().all(is_vouched) {
            true => self.rollback[0].header.roster_version,
            false => cluster.roster().version,
        };
        let last = self.heads.body.heads.first();
        last.is_some_and(|it| cluster.key_changed(it.signer, it.roster_version, version))
    }

    /// Only the first in the owner's line count, since the owner names all other keepers itself.
    pub(crate) fn is_from_a_witness(&self, rosters: &Rosters) -> bool {
        let duties = rosters.duties_at(self.rollback[0].header.next_roster_version);
        let line = duties.into_iter().flat_map(|it| it.witness_line(self.heads.body.owner));
        line.take(COPIES).any(|witness| witness == self.heads.signer)
    }

    /// What follows if the sealed log lacks the heads.
    pub fn check(&self, cluster: &Cluster) -> Result<Fault, Unproven> {
        let (rosters, [lost, later]) = (cluster.rosters(), &self.rollback);
        let KeptHeads { owner, heads } = &self.heads.body;
        let last = heads.first().ok_or(Unproven::False)?.body;
        let lengths = KeptHeads::lengths(last.blocks).take(heads.len());
        Unproven::unless(
            later.rules_out(lost)
                && heads.iter().map(|head| head.body.blocks).eq(lengths)
                && heads.iter().all(|head| head.signer == *owner),
        )?;
        Signed::verify_all(heads, rosters)?;
        self.heads.verify(rosters)?;
        Unproven::unless(
            self.is_from_a_witness(rosters)
                && self.rollback.iter().all(|seal| seal.verify(rosters).is_ok()),
        )?;
        let finding = Finding::loss("may have gone on without blocks that were sealed", []);
        Ok(finding.against(cluster, *owner, "kept-heads"))
    }
}
