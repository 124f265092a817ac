//! Why a node keeps a log: for its owner, for a dead owner, or no longer.

use std::sync::Arc;

use inquest_log::Head;
use inquest_roster::{COPIES, NodeId, Time};
use inquest_store::SignedBlock;

use super::{QUIET_MS, Ward};
use crate::copies::Span;
use crate::copies::witness::Scene;
use crate::copies::witness::disposal::{self, Surplus};
use crate::copies::witness::orphan::{self, Orphan};

pub(super) enum Duty {
    /// The owner has not been heard from lately: it or a seal will tell.
    Unknown,
    Witnessing,
    Orphan(Orphan),
    /// The copy is served until it expires or others have vouched for it, and nothing more.
    Released(Surplus),
}

impl Ward {
    pub fn released(&mut self, now: Time) {
        if matches!(self.duty, Duty::Witnessing) {
            self.take_duty(Duty::Released(Surplus::new(now)));
        }
    }

    /// Another keeper says that the owner is gone, and the seal agrees.
    pub fn adopt(&mut self, keeper: NodeId, scene: &mut Scene) {
        if scene.now.ms_since(self.heard) >= QUIET_MS || !matches!(self.duty, Duty::Witnessing) {
            self.become_orphan(scene);
        }
        if let Duty::Orphan(orphan) = &mut self.duty {
            orphan.sponsor = Some(keeper);
        }
    }

    pub fn adopted_by(&mut self, keeper: NodeId, tail: Option<Head>, scene: &mut Scene) {
        if let Duty::Orphan(orphan) = &mut self.duty {
            orphan.answered(keeper, tail, &self.store, scene);
        }
    }

    pub fn bequeathed(&mut self, keeper: NodeId, block: &SignedBlock, scene: &mut Scene) {
        if let Duty::Orphan(orphan) = &mut self.duty
            && self.budget.has_credit(scene.now)
        {
            self.budget.spend(block.packed_bytes());
            orphan.inherit(keeper, block, &self.store, scene);
        }
    }

    /// Whether this node has `span`, and means to go on keeping it.
    pub fn keeps(&self, span: &Span) -> bool {
        matches!(self.duty, Duty::Witnessing | Duty::Orphan(_)) && span.is_in(&self.store)
    }

    pub fn vouched(&mut self, keeper: NodeId, span: &Span, scene: &mut Scene) {
        let surplus = match &mut self.duty {
            Duty::Released(surplus) => Some(surplus),
            Duty::Orphan(orphan) => orphan.surplus.as_mut(),
            Duty::Unknown | Duty::Witnessing => None,
        };
        if surplus.is_some_and(|surplus| surplus.vouched(keeper, span)) {
            let owner = scene.cluster.roster().name(span.owner);
            match self.store.expire(u64::MAX) {
                Ok(()) => tracing::info!("deleted a spare copy of {owner}'s log"),
                Err(error) => tracing::error!("{error}"),
            }
            *self = Self::new(self.store.clone(), scene.now);
            self.duty = Duty::Released(Surplus::new(scene.now));
        }
    }

    pub fn take_seal(&mut self, scene: &mut Scene) {
        let Some(seal) = scene.last_seal() else { return };
        let owner = self.store.owner();
        if self.is_appointed(scene) {
            (self.appointed, self.probation_bytes) = (true, 0);
        }
        let quiet = scene.now.ms_since(self.heard) >= QUIET_MS;
        if owner != scene.me && (quiet || matches!(self.duty, Duty::Orphan(_))) {
            let row = seal.row(owner);
            let named =
                row.is_some_and(|row| row.holders.iter().take(COPIES).any(|&n| n == scene.me));
            let keeps = named
                || matches!(self.duty, Duty::Orphan(_))
                || row.is_some_and(|row| self.store.has(&row.head.body));
            if keeps && orphan::is_gone(seal, owner) {
                self.become_orphan(scene);
            } else if named {
                // The seal may be old, so a named holder goes on looking.
                self.take_duty(Duty::Unknown);
            } else if !matches!(self.duty, Duty::Released(_)) {
                self.take_duty(Duty::Released(Surplus::new(scene.now)));
            }
        }
        if let Some(Err(error)) = seal.row(owner).map(|row| self.store.settle(&row.head.body)) {
            tracing::error!("{error}");
        }
        disposal::expire(&self.store, matches!(self.duty, Duty::Released(_)), seal.time(), scene);
    }

    pub(super) fn is_appointed(&self, scene: &Scene) -> bool {
        let row = scene.last_seal().and_then(|seal| seal.row(self.store.owner()));
        self.is_first_in_line(scene) || row.is_some_and(|row| row.holders.contains(&scene.me))
    }

    pub(super) fn is_first_in_line(&self, scene: &Scene) -> bool {
        let line = scene.cluster.rosters().duties().witness_line(self.store.owner());
        line.take(COPIES).any(|node| node == scene.me)
    }

    fn become_orphan(&mut self, scene: &mut Scene) {
        let Some(row) = scene.last_seal().and_then(|seal| seal.row(self.store.owner())) else {
            return;
        };
        if !matches!(self.duty, Duty::Orphan(_)) {
            let owner = scene.cluster.roster().name(self.store.owner());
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
