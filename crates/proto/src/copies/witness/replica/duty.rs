//! Why a node keeps a log: for its owner, for a dead owner, or no longer.

use std::sync::Arc;

use inquest_check::Evidence;
use inquest_log::Head;
use inquest_roster::{COPIES, NodeId, Signed};
use inquest_store::SignedBlock;

use super::{QUIET_MS, Replica};
use crate::copies::wholeness::is_retained;
use crate::copies::witness::Context;
use crate::copies::witness::disposal::{self, Surplus};
use crate::copies::witness::orphan::{self, Orphan};
use crate::copies::{CopyMessage, Fetch, Span, Wholeness};

/// An owner that leaves this many questions in a row unanswered, a second apart, is down.
const DOWN_AFTER_QUESTIONS: u32 = 4;
/// An owner that answers and yet seals nothing for this long no longer sees to its copies.
const NEGLECT_MS: u64 = 600_000;

pub(super) enum Duty {
    /// The owner has not been heard from lately: it or a seal will tell.
    Unknown,
    Witnessing,
    Orphan(Orphan),
    /// The copy is served until it expires or others have vouched for it, and nothing more.
    Released(Surplus),
}

impl Replica {
    pub fn released(&mut self, context: &mut Context) {
        self.take_offers(context);
        if matches!(self.duty, Duty::Witnessing) {
            let surplus =
                if self.is_third_spare { Surplus::without_lingering } else { Surplus::new };
            self.take_duty(Duty::Released(surplus(context.now)));
        }
    }

    pub fn owner_spoke(&mut self) {
        self.unanswered = 0;
    }

    /// Asks an owner that makes no offers whether it is still there. One that is only slow, or has
    /// a full disk, stays in charge of its copies.
    pub(super) fn watch_owner(&mut self, context: &mut Context) {
        let owner = self.store.owner();
        let is_orphan = matches!(self.duty, Duty::Orphan(_));
        if is_orphan && self.unanswered == 0 && !self.is_neglected(context) {
            self.take_duty(Duty::Unknown);
        }
        if !matches!(self.duty, Duty::Released(_)) || self.keeps_for_late_owner(context) {
            self.unanswered = self.unanswered.saturating_add(1);
            context.send(owner, CopyMessage::Adopt(owner));
        }
        if self.is_abandoned(context) && !is_orphan {
            self.become_orphan(context);
        }
    }

    /// Another keeper says that the owner is gone, and the seal agrees.
    pub fn adopt(&mut self, keeper: NodeId, context: &mut Context) {
        if context.now.ms_since(self.heard) >= QUIET_MS || !matches!(self.duty, Duty::Witnessing) {
            self.unanswered = self.unanswered.max(1);
            self.become_orphan(context);
        }
        if let Duty::Orphan(orphan) = &mut self.duty {
            orphan.sponsor = Some(keeper);
        }
    }

    pub fn adopted_by(&mut self, keeper: NodeId, tail: Option<Head>, context: &mut Context) {
        if let Duty::Orphan(orphan) = &mut self.duty {
            orphan.answered(keeper, tail, &self.store, context);
        }
    }

    pub fn handed_over(&mut self, keeper: NodeId, block: &SignedBlock, context: &mut Context) {
        if self.store.owner() == context.me {
            self.admit_if_abandoned(&block.label.head, context);
        } else if let Duty::Orphan(orphan) = &mut self.duty
            && self.budget.has_credit(context.now)
        {
            self.budget.spend(block.packed_bytes());
            orphan.take_handover(keeper, block, &self.store, context);
        } else if keeper == self.store.owner()
            && self.appointed
            && self.store.head().is_some_and(|tail| tail.body == block.label.previous)
            && self.budget.has_credit(context.now)
        {
            let fetch = Fetch { owner: keeper, head: *block.head(), down_to: 0, recovering: false };
            self.take(fetch, vec![block.clone()], context);
        }
    }

    /// A former witness has shown this node where its copy ends.
    fn admit_if_abandoned(&self, shown: &Signed<Head>, context: &mut Context) {
        let own = shown.body.blocks.checked_sub(1).and_then(|number| self.store.label(number));
        if let Some(own) = own.map(|label| label.head)
            && own.incarnation != shown.incarnation
            && own.body.root != shown.body.root
            && shown.verify(context.cluster.rosters()).is_ok()
        {
            context.accuse(Evidence::TwoHeads(Box::new([shown.clone(), own])));
        }
    }

    /// A keeper deletes its copy on this word, so that takes a node which means to go on keeping `span`.
    pub fn asked_to_vouch(&mut self, asker: NodeId, span: Span, context: &mut Context) {
        let keeps = match span.is_whole() {
            true => self.has_all_up_to(&span.head, context),
            false => (self.is_on_duty() || span.owner == context.me) && span.is_in(&self.store),
        };
        if keeps {
            context.send(asker, CopyMessage::Vouched(span));
        } else if !span.is_whole() {
            self.volunteer = Some(asker);
        }
    }

    /// Of a log whose owner is gone: this copy unless it is whole, and each keeper that is not to be found.
    pub fn missing_adopted_copies(&self, context: &Context) -> usize {
        let (owner, rosters) = (self.store.owner(), context.cluster.rosters());
        let is_keeper = matches!(&self.duty, Duty::Orphan(orphan) if orphan.surplus.is_none());
        let Some(seal) = context.last_seal().filter(|_| is_keeper) else { return 0 };
        let Some(row) = seal.row(owner).filter(|row| is_retained(row, rosters, seal.time())) else {
            return 0;
        };
        match Wholeness::of(&self.store, &row.head.body, rosters, seal.time(), &row.lost) {
            Wholeness::Whole => rosters.duties().missing_copies(owner, &self.store.keepers()),
            Wholeness::HoleUntil(_) | Wholeness::Partial => 1,
        }
    }

    pub fn vouched(&mut self, keeper: NodeId, span: &Span, context: &mut Context) {
        self.shed_if_vouched(keeper, span, context);
        let surplus = match &mut self.duty {
            Duty::Released(surplus) => Some(surplus),
            Duty::Orphan(orphan) => orphan.surplus.as_mut(),
            Duty::Unknown | Duty::Witnessing => None,
        };
        if surplus.is_some_and(|surplus| surplus.vouched(keeper, span)) {
            let owner = context.cluster.roster().name(span.owner);
            let mut stores = self.store.branches().chain([self.store.clone()]);
            let deleted = stores.try_for_each(|it| it.expire(u64::MAX));
            drop(stores);
            match deleted {
                Ok(()) => tracing::info!("deleted a spare copy of {owner}'s log"),
                Err(error) => tracing::error!("{error}"),
            }
            *self = Self::new(self.store.clone(), context.now);
            self.duty = Duty::Released(Surplus::new(context.now));
        }
    }

    pub fn take_seal(&mut self, context: &mut Context) {
        let Some(seal) = context.last_seal() else { return };
        let owner = self.store.owner();
        if self.is_appointed(context) {
            (self.appointed, self.probation_bytes) = (true, 0);
        }
        let quiet = context.now.ms_since(self.heard) >= QUIET_MS;
        if owner != context.me && (quiet || matches!(self.duty, Duty::Orphan(_))) {
            let named = self.is_named(context);
            let is_orphan = matches!(self.duty, Duty::Orphan(_));
            if self.is_abandoned(context) || is_orphan && orphan::is_gone(seal, owner) {
                self.become_orphan(context);
            } else if named {
                // The seal may be old, so a named holder goes on looking.
                self.take_duty(Duty::Unknown);
            } else if !matches!(self.duty, Duty::Released(_)) {
                self.take_duty(Duty::Released(Surplus::new(context.now)));
            }
        }
        disposal::expire(&self.store, matches!(self.duty, Duty::Released(_)), seal, context);
    }

    pub(super) fn is_appointed(&self, context: &Context) -> bool {
        let row = context.last_seal().and_then(|seal| seal.row(self.store.owner()));
        self.is_first_in_line(context) || row.is_some_and(|row| row.holders.contains(&context.me))
    }

    pub(super) fn is_first_in_line(&self, context: &Context) -> bool {
        let line = context.cluster.rosters().duties().witness_line(self.store.owner());
        line.take(COPIES).any(|node| node == context.me)
    }

    fn is_named(&self, context: &Context) -> bool {
        let row = context.last_seal().and_then(|seal| seal.row(self.store.owner()));
        row.is_some_and(|row| row.holders.iter().take(COPIES).any(|&node| node == context.me))
    }

    /// Whether the owner's row has long stood still, at a head that this node should have or has.
    fn keeps_for_late_owner(&self, context: &Context) -> bool {
        let owner = self.store.owner();
        let seal = context.last_seal().filter(|seal| orphan::is_gone(seal, owner));
        let row = seal.and_then(|seal| seal.row(owner));
        row.is_some_and(|row| {
            self.is_awaited || self.is_named(context) || self.store.has(&row.head.body)
        })
    }

    fn is_neglected(&self, context: &Context) -> bool {
        context.last_seal().is_some_and(|seal| {
            let row = seal.row(self.store.owner());
            row.is_some_and(|row| seal.time().ms_since(row.head.body.closed) > NEGLECT_MS)
        })
    }

    fn is_abandoned(&self, context: &Context) -> bool {
        self.keeps_for_late_owner(context)
            && (self.unanswered > DOWN_AFTER_QUESTIONS || self.is_neglected(context))
    }

    fn become_orphan(&mut self, context: &mut Context) {
        let Some(row) = context.last_seal().and_then(|seal| seal.row(self.store.owner())) else {
            return;
        };
        if !matches!(self.duty, Duty::Orphan(_)) {
            let owner = context.cluster.roster().name(self.store.owner());
            tracing::info!("{owner} is gone; keeping three copies of its log");
            self.take_duty(Duty::Orphan(Orphan::default()));
            self.appointed = true;
        }
        self.target = Some(row.head.body).filter(|head| !self.holds(head));
    }

    fn take_duty(&mut self, duty: Duty) {
        (self.duty, self.target, self.unpacked) = (duty, None, Arc::default());
        self.backfilled = 0;
    }
}
