//! Offers the notaries the head of an owner that is gone, if a rollback may have taken its row back.
//!
//! Without a rollback nothing is offered: what was not sealed was never confirmed. Every keeper gives
//! the owner the same time to answer, so that one with an abandoned branch has no head start.
//! A spare lets the owner's witnesses speak first, and so waits for those that are down.
//! A row takes only one branch. So one that the owner has [abandoned](Parting) also waits for retired witnesses.
//! For an excluded owner, a keeper offers the [row that was sealed last](LastRow), if it has that.
//! Otherwise a quarantined owner gets no more than the head that the roster has noted.
//! A retired owner offers the last row that it saw sealed, and nothing on its own signature.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use inquest_check::{Certified, Row};
use inquest_log::Head;
use inquest_roster::{COPIES, NodeId, NotedHead, Rosters, Signed, Time};
use inquest_seal::{Message, Report, has_lapsed, rescuers};
use inquest_store::LogStore;

use super::last_row::{LastRow, excludes};
use super::lost_time::heads_by;
use super::parting::Parting;
use super::{Context, WitnessOutput};
use crate::NEVER;
use crate::copies::{CopyMessage, OnceSealed, extension, was_quarantined};

/// An owner that answers none of this many questions in a row is gone.
const QUESTIONS: u32 = 4;
/// The notaries may never take the head, so after this many rounds they become rare.
const PROMPT_ROUNDS: u32 = 60;
const LONG_PAUSE_MS: u64 = 20_000;
const SEAL_AGE_MS: u64 = 5_000;

pub(super) struct Rescue {
    /// The latest lost seal that is known.
    lost: Time,
    /// How many rounds have gone by since then without a word from the owner.
    rounds: u32,
    next_round: Time,
    pub last_row: LastRow,
    pub parting: Parting,
    /// When the copies end that overdue witnesses have, by their own word since that rollback.
    ends: BTreeMap<NodeId, Time>,
}

impl Rescue {
    pub fn new(store: &LogStore) -> Self {
        let (last_row, parting) = (LastRow::load(store), Parting::load(store));
        let ends = BTreeMap::new();
        Self { lost: Time(0), rounds: 0, next_round: Time(0), last_row, parting, ends }
    }

    pub fn witness_spoke(&mut self, witness: NodeId, tail: Option<Head>) {
        self.ends.entry(witness).and_modify(|end| *end = tail.map_or(Time(0), |it| it.closed));
    }

    /// Whether blocks of this copy beyond the row may have been sealed, or may yet be. A retired
    /// owner's tail is sealed whole, if its end is not known.
    pub fn may_lack_more(&self, store: &LogStore, context: &Context) -> bool {
        let (owner, rosters) = (store.owner(), context.cluster.rosters());
        rosters.latest().is_active(owner)
            || context.last_seal().zip(store.head()).is_some_and(|(seal, tail)| {
                excludes(seal, owner, context)
                    && is_barred(&tail, rosters)
                    && !self.last_row.is_final(seal, context)
            })
    }

    pub fn owner_spoke(&mut self) {
        self.rounds = 0;
    }

    /// Call it about once a second.
    pub fn tend(&mut self, store: &LogStore, context: &mut Context) {
        let Some(tail) = store.head() else { return };
        self.last_row.tend(store, context);
        self.parting.tend(store, context);
        let Some(lost) = context.lost_seal else { return };
        if self.lost != lost {
            (self.lost, self.rounds, self.next_round) = (lost, 0, context.now);
            self.ends.clear();
        }
        // A seal from before the rollback still has the row.
        let Some(seal) = context.last_seal().filter(|seal| seal.time() > lost) else {
            return context.wants_seal = true;
        };
        let (rosters, owner) = (context.cluster.rosters(), store.owner());
        let earlier = || self.last_row.lost_before_return(&tail, seal, context);
        let proof = self.last_row.lost(seal, context).or_else(earlier).cloned();
        let own = self.last_row.taken_back().filter(|_| owner == context.me).cloned();
        let sealed = proof.as_ref().or(own.as_ref()).and_then(|it| it.row.as_ref());
        let head = sealed.map(|row| row.head.clone());
        let head = head.or_else(|| noted_head(&tail, store, seal, context)).unwrap_or(tail);
        if owner == context.me {
            if own.is_none() {
                return;
            }
            // No active node may have these blocks, and none would ask a retired one for them.
            if seal.row(owner).is_some_and(|row| row.head == head) {
                let line = rosters.duties().witness_line(owner).take(COPIES);
                line.for_each(|keeper| context.send(keeper, CopyMessage::Adopt(owner)));
            }
        }
        let is_behind =
            |row: &Row| row.head.body.closed < lost && row.head.body.blocks < head.body.blocks;
        if context.now < self.next_round || !seal.row(owner).is_none_or(is_behind) {
            return;
        }
        let awaits_retired =
            self.parting.is_disowned(store) && has_retired_successor(&head, rosters, context.me);
        if proof.is_none() && (awaits_retired || self.awaits_witness(&head, seal, context)) {
            self.rounds = 0;
            context.recent_seal(LONG_PAUSE_MS);
            return;
        }
        self.rounds = self.rounds.saturating_add(1);
        if self.rounds > PROMPT_ROUNDS {
            self.next_round = context.now.plus_ms(LONG_PAUSE_MS);
        }
        context.recent_seal(SEAL_AGE_MS);
        context.send(owner, CopyMessage::Adopt(owner));
        if self.rounds <= QUESTIONS {
            return;
        }
        let row = seal.row(owner).map(|row| &row.head);
        let has_lapsed =
            row.is_some_and(|row| has_lapsed(row, seal.time(), rosters, rosters.latest().version));
        let sealed = row.map_or(0, |row| row.body.blocks);
        let Ok(extension) = extension(store, &head.body, sealed, has_lapsed) else { return };
        let report = match own {
            Some(excerpt) => Message::OwnRow(excerpt, Box::new(extension)),
            None => Message::Report(Arc::new(Report { head, extension, holding: None })),
        };
        for message in proof.map(Message::LastRow).into_iter().chain([report]) {
            let offer = |notary| WitnessOutput::Report(notary, message.clone());
            context.out.extend(rescuers(rosters, owner).map(offer));
        }
    }

    /// Whether an overdue witness may have a later copy than `head`. One that only waits for its own
    /// log can say that it has none.
    fn awaits_witness(
        &mut self,
        head: &Signed<Head>,
        seal: &Certified,
        context: &mut Context,
    ) -> bool {
        let mut awaited = overdue_witnesses(seal, head.signer, context);
        awaited.retain(|&node| *self.ends.entry(node).or_insert(NEVER) > head.body.closed);
        awaited.iter().for_each(|&node| context.send(node, CopyMessage::AskEnd(head.signer)));
        !awaited.is_empty()
    }
}

/// Whether notaries take the key that signed `tail` for a thief's.
fn is_barred(tail: &Signed<Head>, rosters: &Rosters) -> bool {
    was_quarantined(rosters, tail)
        || !rosters.later_keys(tail.signer, tail.roster_version).is_empty()
}

/// The head that the roster has noted, if the row lacks it and `tail` cannot be sealed. Later blocks may
/// have been confirmed too, and only a witness can [make a gap](super::lost_time) of those.
fn noted_head(
    tail: &Signed<Head>,
    store: &LogStore,
    seal: &Certified,
    context: &Context,
) -> Option<Signed<Head>> {
    let (owner, rosters) = (store.owner(), context.cluster.rosters());
    let (noted, closed) = rosters.noted_head(owner, seal.seal().header.next_roster_version)?;
    let is_short = seal.row(owner).is_none_or(|row| row.head.body.closed < closed);
    let is_witness = rosters.duties().witness_line(owner).take(COPIES).any(|it| it == context.me);
    (is_short && is_barred(tail, rosters) && (is_witness || tail.body.closed == closed))
        .then_some(())?;
    find_noted(store, (noted, closed))
}

fn find_noted(store: &LogStore, (noted, closed): (NotedHead, Time)) -> Option<Signed<Head>> {
    heads_by(store, closed).into_iter().find(|head| NotedHead::of(head) == noted)
}

/// The answer to [`CopyMessage::AskOnceSealed`].
pub(super) fn once_sealed(store: &LogStore, rosters: &Rosters) -> CopyMessage {
    let noted = rosters.last_noted_head(store.owner()).and_then(|note| find_noted(store, note));
    let row = LastRow::load(store).into_excerpt();
    CopyMessage::OnceSealed(Box::new(OnceSealed { row, noted }))
}

/// If this node is only a spare, the overdue witnesses that the roster or the row names.
fn overdue_witnesses(seal: &Certified, owner: NodeId, context: &Context) -> BTreeSet<NodeId> {
    let rosters = context.cluster.rosters();
    let named = seal.row(owner).into_iter().flat_map(|row| row.holders.iter().take(COPIES));
    let mut witnesses: BTreeSet<_> =
        rosters.duties().witness_line(owner).take(COPIES).chain(named.copied()).collect();
    let is_spare = !witnesses.contains(&context.me);
    witnesses.retain(|&node| is_spare && rosters.latest().is_active(node) && seal.is_overdue(node));
    witnesses
}

/// Whether another node that may have kept the log since `tail`, as a witness or a spare, is retired.
fn has_retired_successor(tail: &Signed<Head>, rosters: &Rosters, me: NodeId) -> bool {
    let duties = (tail.roster_version..).map_while(|version| rosters.duties_at(version));
    let is_retired = |node| node != me && rosters.latest().is_retired(node);
    { duties }.any(|it| it.witness_line(tail.signer).take(2 * COPIES).any(is_retired))
}
