//! When a notary that has just started may vote again.
//!
//! It cannot know that its disk is current, so it asks the others how far they have come. To have
//! voted in some round, it must have seen a quorum wish for that round or, for round 0, precommit
//! the height before. So if more notaries deny having come that far than a quorum leaves out, plus
//! the liars, it never voted there. A fleet that starts cold loses a round or two this way.
//!
//! A denial from an old or empty disk proves nothing, and a whole quorum may be on such disks. So
//! at the height that it finds the fleet at, a notary that has too few denials from that very height
//! also leaves out every round that any other notary has come to.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_roster::NodeId;

use crate::committee::Committee;
use crate::{Quorum, Standing};

/// A liar can claim any round, so no later one than this is left out on one notary's word.
const MAX_CLAIMED_ROUND: u32 = 3;

pub(crate) struct Waking {
    /// The height and the last wish on this notary's own disk.
    saved: (u64, u32),
    /// The height after the latest seal that it knew of before it was free to vote.
    pub found: u64,
    /// Each notary's first reply, which says the least, unless it has left its history since.
    replies: BTreeMap<NodeId, Reach>,
    /// The latest lock that a reply has shown. It may be one that this notary has forgotten.
    pub lock: Option<Arc<Quorum>>,
}

struct Reach {
    height: u64,
    round: u32,
    locked: bool,
}

impl Waking {
    pub fn new(height: u64, wished: u32) -> Self {
        Self { saved: (height, wished), found: height, replies: BTreeMap::new(), lock: None }
    }

    pub fn has_heard(&self, notary: NodeId) -> bool {
        self.replies.contains_key(&notary)
    }

    pub fn has_come_to(&self, notary: NodeId, height: u64) -> bool {
        self.replies.get(&notary).is_some_and(|reach| reach.height >= height)
    }

    /// One that has claimed to be beyond `height` may have been on another history.
    pub fn wants_to_hear(&self, notary: NodeId, height: u64) -> bool {
        self.replies.get(&notary).is_none_or(|reach| reach.height > height)
    }

    pub fn hear(&mut self, notary: NodeId, standing: &Standing) {
        let &Standing { height, round, locked, .. } = standing;
        if self.replies.get(&notary).is_none_or(|first| height < first.height) {
            self.replies.insert(notary, Reach { height, round, locked });
        }
    }

    /// Whether this notary cannot have voted in this round, or in any later one.
    pub fn clears(&self, committee: &Committee, height: u64, round: u32) -> bool {
        // A committee of four or fewer has no notary to spare for both a liar and a crash.
        let needed = (committee.blocking() + committee.max_liars).min(committee.quorum - 1);
        let replies = committee.notaries.iter().filter_map(|notary| self.replies.get(notary));
        let denials = replies.clone().filter(|reach| reach.falls_short_of(height, round));
        let are_current = denials.clone().filter(|reach| reach.height == height).count() >= needed;
        let claimed = replies.filter(|reach| reach.height == height).map(|reach| reach.round).max();
        let is_unclaimed = round > claimed.unwrap_or(0).min(MAX_CLAIMED_ROUND);
        (height, round) > self.saved
            && self.lock.as_ref().is_none_or(|lock| lock.header.height <= height)
            && denials.count() >= needed
            && (height != self.found || are_current || is_unclaimed)
    }
}

impl Reach {
    fn falls_short_of(&self, height: u64, round: u32) -> bool {
        let next_height = (self.height.saturating_add(1), 0);
        let furthest = if self.locked { next_height } else { (self.height, self.round) };
        // A lock opens the next height, and says nothing about later rounds of this one.
        if self.height == height { self.round < round } else { furthest < (height, round) }
    }
}
