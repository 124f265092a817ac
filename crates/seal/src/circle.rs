//! The few notaries that one node turns to.
//!
//! Each further notary costs both ends a connection. When seals are late because the fleet is busy, to
//! keep trying others only makes it busier. So a node draws its circle once, by a lot that nobody else
//! knows, and changes it slowly while it is in trouble.

use std::collections::VecDeque;

use inquest_roster::{NodeId, Time};

use crate::lots::Lots;

/// Liars are under a third of the notaries, so they are all of these once in 60,000 draws at most.
pub(crate) const CIRCLE: usize = 10;
/// How long trouble lasts before a member makes way for another notary.
const TURN_MS: u64 = 3_000;

pub(crate) struct Circle {
    lots: Lots,
    /// The earliest drawn comes first.
    members: VecDeque<NodeId>,
    turn_at: Option<Time>,
}

impl Circle {
    pub fn new(lots: Lots, notaries: &[NodeId]) -> Self {
        let mut circle = Self { lots, members: VecDeque::new(), turn_at: None };
        circle.set_notaries(notaries);
        circle
    }

    pub fn set_notaries(&mut self, notaries: &[NodeId]) {
        self.members.retain(|member| notaries.contains(member));
        self.fill(notaries);
    }

    /// That many different members, or all, in the order of a new draw.
    pub fn some(&mut self, count: usize) -> Vec<NodeId> {
        self.lots.some(self.members.make_contiguous(), count)
    }

    pub fn nonce(&mut self) -> u64 {
        self.lots.draw()
    }

    /// The members have not given what the node waits for.
    pub fn failed(&mut self, now: Time, notaries: &[NodeId]) {
        if *self.turn_at.get_or_insert(now.plus_ms(TURN_MS)) <= now {
            self.turn_at = Some(now.plus_ms(TURN_MS));
            self.members.pop_front();
            self.fill(notaries);
        }
    }

    pub fn served(&mut self) {
        self.turn_at = None;
    }

    fn fill(&mut self, notaries: &[NodeId]) {
        while self.members.len() < CIRCLE.min(notaries.len()) {
            let drawn = self.lots.pick(notaries).filter(|it| !self.members.contains(it));
            self.members.extend(drawn);
        }
    }
}
