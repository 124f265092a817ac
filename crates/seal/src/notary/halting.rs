//! Notaries stop voting once seals have been lost. Only an [era](crate::recovery) ends that.
//!
//! | a notary is shown | it stops because |
//! |---|---|
//! | two vouched seals of this era that conflict | Liars cannot have made either. |
//! | conflicts that are not vouched, by more nodes than may lie | One of them is correct, and shows only what it saw itself. |
//! | a vouched seal above its votes of this run, with its vote from another | That run came first, so this one is on an old disk. |
//!
//! A node with a conflict saves it and keeps telling the notaries, so a halt outlasts their restarts.

use std::collections::BTreeSet;
use std::sync::Arc;

use inquest_check::seal::{Certificate, Header, Phase};
use inquest_roster::{NodeId, Time};

use super::Notary;
use crate::saved::Entry;
use crate::{Conflict, Halt, Message};

/// A node with a conflict tells this many notaries, this often.
const TOLD_AT_ONCE: usize = 8;
const TELL_EVERY_MS: u64 = 2_000;
/// If this many seals follow one with the vote of another run, that was a second process with this key.
const SEALS_AFTER_A_TWIN: u64 = 3;

#[derive(Default)]
pub(super) struct Halting {
    /// The nodes that have shown a conflict that is not vouched.
    pub went_back: BTreeSet<NodeId>,
    /// The first height at which this run has voted.
    pub first_vote: Option<u64>,
    /// The height of a later seal that has the vote of another run.
    other_vote: Option<u64>,
    tell_at: Time,
}

impl Notary {
    pub(crate) fn halt(&self) -> Option<Halt> {
        self.rollback().or_else(|| self.lasting_obstacle())
    }

    pub(super) fn rollback(&self) -> Option<Halt> {
        let Halting { went_back, other_vote, .. } = &self.halting;
        let seen = self.seen().map_or(0, |seen| seen.header.height);
        if let Some(conflict) = self.proven_conflict() {
            Some(Halt::Conflict(conflict.clone()))
        } else if went_back.len() > self.rosters.duties().max_liars() {
            Some(Halt::WentBack(went_back.iter().copied().collect()))
        } else {
            let is_last = |height| seen.saturating_sub(height) < SEALS_AFTER_A_TWIN;
            other_vote.is_some_and(is_last).then(|| Halt::WentBack(vec![self.me()]))
        }
    }

    pub(super) fn on_conflict(&mut self, from: NodeId, conflict: Arc<Conflict>) {
        let is_vouched = conflict.is_vouched(&self.rosters);
        let counts =
            self.rosters.latest().is_active(from) && !self.halting.went_back.contains(&from);
        let is_news = self.proven_conflict().is_none() && (is_vouched || counts);
        if !is_news || !conflict.is_certified(&self.rosters) {
            return;
        }
        match is_vouched {
            true => self.keep_conflict(conflict),
            false => _ = self.halting.went_back.insert(from),
        }
    }

    /// Takes one between the tip and a seal from elsewhere. True if it is proven.
    pub(super) fn halts_on(&mut self, conflict: Option<Conflict>) -> bool {
        let proven = conflict.filter(|it| it.is_proven(&self.rosters));
        proven.map(|it| self.keep_conflict(Arc::new(it))).is_some()
    }

    /// Takes a seal from elsewhere. True if an earlier run of this notary had come further than this one.
    pub(super) fn halts_on_own_vote(&mut self, header: &Header, votes: &Certificate) -> bool {
        let (me, rosters) = (self.me(), &self.rosters);
        let went_back =
            self.halting.first_vote.is_some_and(|first| first.saturating_add(1) < header.height)
                && header.height > self.height.number
                && votes.signatures.iter().any(|it| it.0 == me && it.1 != self.signer.incarnation)
                && rosters.later_keys(me, header.roster_version).is_empty()
                && votes.has_correct_signer(header, rosters)
                && votes.verify(header, Phase::Precommit, rosters).is_ok();
        self.halting.other_vote = self.halting.other_vote.max(went_back.then_some(header.height));
        went_back
    }

    /// Takes one that is proven, or that this node has seen itself.
    pub(super) fn keep_conflict(&mut self, conflict: Arc<Conflict>) {
        let is_better = self.proven_conflict().is_none() && conflict.is_vouched(&self.rosters);
        if is_better || self.memory.conflict.is_none() {
            self.save(&Entry::Conflict(conflict.clone()));
            (self.memory.conflict, self.halting.tell_at) = (Some(conflict), self.now.steady);
        }
    }

    pub(super) fn halting_deadline(&self) -> Option<Time> {
        self.memory.conflict.as_ref().map(|_| self.halting.tell_at)
    }

    pub(super) fn tell_conflict(&mut self) {
        if self.halting_deadline().is_some_and(|at| at <= self.now.steady) {
            self.halting.tell_at = self.now.steady.plus_ms(TELL_EVERY_MS);
            for notary in self.lots.some(self.rosters.duties().notaries(), TOLD_AT_ONCE) {
                self.show_conflict(notary);
            }
        }
    }

    pub(super) fn show_conflict(&mut self, to: NodeId) {
        if let Some(conflict) = self.memory.conflict.clone() {
            self.send(to, Message::Conflict(conflict));
        }
    }

    fn proven_conflict(&self) -> Option<&Arc<Conflict>> {
        self.memory.conflict.as_ref().filter(|it| it.is_vouched(&self.rosters))
    }
}
