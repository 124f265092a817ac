//! Keeps three copies of a log whose owner is gone.
//!
//! Each keeper asks the first three that answer, among the sealed holders and then the owner's
//! line, to keep it. They all go through the same order, so they settle on the same three.
//! If all copies would share a rack, the third is the first that runs in another.
//! A new keeper pulls the sealed log. Blocks beyond that are handed to it one by one, oldest first,
//! so that they displace nothing and leave no gap.

use std::collections::BTreeMap;

use inquest_check::{Certified, Row};
use inquest_log::Head;
use inquest_roster::{COPIES, HEIRS, NodeId, Rosters, Time};
use inquest_store::{LogStore, SignedBlock};

use super::Context;
use super::absences::runs;
use super::disposal::Surplus;
use crate::copies::CopyMessage;

pub(super) const ROUND_MS: u64 = 2_000;
/// While most of the fleet is late, silence says little, and each further keeper adds to the load.
const LATE_ROUND_MS: u64 = 60_000;
/// An owner whose sealed log ends this long before the seal is taken to be gone.
const GONE_MS: u64 = 20_000;
/// A keeper that misses this many rounds in a row is passed over until it answers again.
const SILENT_ROUNDS: u32 = 4;
/// A keeper takes no more unsealed blocks once it has taken this much.
const MAX_HANDOVER_BYTES: usize = 256 << 20;

#[derive(Default)]
pub(super) struct Orphan {
    /// The keeper that last asked this node.
    pub sponsor: Option<NodeId>,
    /// While this node is not among the three.
    pub surplus: Option<Surplus>,
    unanswered: BTreeMap<NodeId, u32>,
    /// The last block that each keeper has been sent in this round.
    handed_over: BTreeMap<NodeId, u64>,
    handover_bytes: usize,
    last_round: Time,
}

pub(super) fn is_gone(seal: &Certified, owner: NodeId) -> bool {
    seal.row(owner).is_some_and(|row| row.head.body.closed.plus_ms(GONE_MS) < seal.time())
}

/// Who is to keep the log, of the nodes that are able to.
pub(super) fn keepers(
    row: &Row,
    seal: &Certified,
    rosters: &Rosters,
    is_able: impl Fn(NodeId) -> bool,
) -> Vec<NodeId> {
    // To try each node of a rack that is down would leave two keepers for a long time.
    let mut passed = 0;
    let in_reach = candidates(row, rosters).take_while(|&node| {
        passed += usize::from(runs(seal, node) && !is_able(node));
        passed + 2 * COPIES <= HEIRS
    });
    let able = in_reach.filter(|&node| is_able(node)).enumerate();
    let able = able.filter(|&(rank, node)| rank < COPIES || runs(seal, node));
    rosters.duties().choose_keepers(row.head.signer, able.map(|(_, node)| node))
}

/// The order in which nodes are asked to keep the log.
fn candidates(row: &Row, rosters: &Rosters) -> impl Iterator<Item = NodeId> {
    let holders = &row.holders[..row.holders.len().min(COPIES)];
    let line = rosters.duties().witness_line(row.head.signer);
    let active = holders.iter().copied().filter(|&node| rosters.latest().is_active(node));
    active.chain(line.filter(|node| !holders.contains(node)))
}

/// A recovery may have sealed blocks that only their retired owner has, and nobody would ask it for them.
pub(super) fn give_up_own_log(store: &LogStore, context: &mut Context) {
    let (owner, rosters) = (store.owner(), context.cluster.rosters());
    let row = context.last_seal().and_then(|seal| seal.row(owner));
    if let Some(row) = row.filter(|row| rosters.era().is_some() && store.has(&row.head.body)) {
        let keepers = candidates(row, rosters).take(COPIES);
        keepers.for_each(|keeper| context.send(keeper, CopyMessage::Adopt(owner)));
    }
}

impl Orphan {
    pub fn tend(&mut self, store: &LogStore, context: &mut Context) {
        let (owner, rosters) = (store.owner(), context.cluster.rosters());
        let Some(seal) = context.last_seal() else { return };
        let row = seal.row(owner);
        let round_ms = if context.absences.is_fleet_late { LATE_ROUND_MS } else { ROUND_MS };
        let is_due = context.now.ms_since(self.last_round) >= round_ms;
        let has_end = |head| store.has(head) || store.has_given_up_end(head);
        let Some(row) = row.filter(|row| is_due && has_end(&row.head.body)) else { return };
        self.last_round = context.now;
        self.handed_over.clear();
        let is_silent = |node| self.unanswered.get(&node).is_some_and(|&it| it >= SILENT_ROUNDS);
        let keepers = keepers(row, seal, rosters, |node| !is_silent(node));
        let would_keep = |&node: &NodeId| {
            self::keepers(row, seal, rosters, |it| it == node || !is_silent(it)).contains(&node)
        };
        let silent = self.unanswered.keys().copied().filter(|&node| is_silent(node));
        let asked: Vec<_> = silent.filter(would_keep).chain(keepers.iter().copied()).collect();
        for node in asked {
            if node != context.me {
                let unanswered = self.unanswered.entry(node).or_default();
                *unanswered = unanswered.saturating_add(1);
                context.send(node, CopyMessage::Adopt(owner));
            }
        }
        if keepers.contains(&context.me) {
            self.surplus = None;
        } else {
            let surplus = self.surplus.get_or_insert_with(|| Surplus::new(context.now));
            surplus.inquire(store, Some(keepers.clone()), context);
        }
        store.set_keepers(keepers);
    }

    /// Sends the keeper the block after its `tail`, if that is beyond the seal.
    pub fn answered(
        &mut self,
        keeper: NodeId,
        tail: Option<Head>,
        store: &LogStore,
        context: &mut Context,
    ) {
        self.unanswered.entry(keeper).and_modify(|unanswered| *unanswered = 0);
        let row = context.last_seal().and_then(|seal| seal.row(store.owner()));
        let Some((tail, row)) = tail.zip(row) else { return };
        if tail.blocks >= row.head.body.blocks
            && store.keepers().contains(&keeper)
            && self.handed_over.get(&keeper).is_none_or(|&sent| sent < tail.blocks)
            && store.label(tail.blocks).is_some_and(|next| next.previous == tail)
            && let Some(block) = store.block(tail.blocks)
        {
            self.handed_over.insert(keeper, tail.blocks);
            context.send(keeper, CopyMessage::Handover(Box::new(block)));
        }
    }

    /// Stores a block that the next seal could have taken, and asks for the one after it.
    pub fn take_handover(
        &mut self,
        keeper: NodeId,
        block: &SignedBlock,
        store: &LogStore,
        context: &mut Context,
    ) {
        let (owner, label) = (store.owner(), &block.label);
        let row = context.last_seal().and_then(|seal| seal.row(owner));
        let follows_seal = |row: &Row| {
            store.has(&row.head.body) && label.head.roster_version >= row.head.roster_version
        };
        let rosters = context.cluster.rosters();
        let is_listed = rosters.latest().is_active(owner)
            && rosters.later_keys(owner, label.head.roster_version).is_empty();
        if self.handover_bytes < MAX_HANDOVER_BYTES
            && is_listed
            && store.head().is_some_and(|tail| tail.body == label.previous)
            && row.is_some_and(follows_seal)
            && block.is_signed_by(rosters, owner)
            && block.outline().is_some()
            && store.append(block).inspect_err(|error| tracing::error!("{error}")).is_ok()
        {
            self.handover_bytes += block.packed_bytes();
            context.send(keeper, CopyMessage::Adopted(owner, Some(*block.head())));
        }
    }
}
