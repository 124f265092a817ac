//! The search for one volume, and for the one before it if nobody has it.

use std::collections::BTreeMap;

use inquest_log::notes::fleet::VolumeRef;
use inquest_roster::{Duties, NodeId, Time};
use itertools::Itertools;

use super::REPLY_MS;

/// After so many tries, and one for each other notary, each further one waits longer. One notary may be
/// the only correct one that has it.
const QUICK_TRIES: u32 = 8;
const MAX_PAUSE_MS: u64 = 60_000;

pub(super) struct Lacking {
    /// Only times before this need it.
    pub needed_until: Time,
    pub due: Time,
    tries: u32,
    /// Who has said that it lacks the volume too, and the last that it has before that.
    denials: BTreeMap<NodeId, Option<VolumeRef>>,
    /// The try at which each node was last asked.
    asked: BTreeMap<NodeId, u32>,
    /// Whether the search has gone on below it.
    pub is_passed: bool,
}

impl Lacking {
    pub fn new(needed_until: Time) -> Self {
        let (denials, asked) = Default::default();
        Self { needed_until, due: Time(0), tries: 0, denials, asked, is_passed: false }
    }

    /// Counts a try. Says whether it is time to ask former notaries too.
    pub fn try_again(&mut self, now: Time, notaries: usize) -> bool {
        let quick = QUICK_TRIES + notaries as u32;
        self.tries = self.tries.saturating_add(1);
        let pause_ms = (1_u64 << self.tries.saturating_sub(quick).min(20)) * REPLY_MS / 2;
        // Until a quorum has denied it, the notary is not ready.
        let longest_ms = if self.is_passed { MAX_PAUSE_MS } else { REPLY_MS / 2 };
        self.due = now.plus_ms(if self.tries < quick { 0 } else { pause_ms.min(longest_ms) });
        self.tries > QUICK_TRIES / 2
    }

    /// Those of the `sources` whose turn it is.
    pub fn least_asked(&self, sources: &[NodeId]) -> Vec<NodeId> {
        sources.iter().copied().min_set_by_key(|it| self.asked.get(it))
    }

    pub fn note_asked(&mut self, node: NodeId) {
        self.asked.insert(node, self.tries);
    }

    pub fn denied(&mut self, node: NodeId, before: Option<VolumeRef>) {
        let known = self.denials.entry(node).or_default();
        *known = before.or(*known);
    }

    /// Whether all `sources` have been asked, and a quorum lacks it, with this node. A liar may be silent for ever.
    pub fn is_denied(&self, sources: &[NodeId], duties: &Duties) -> bool {
        let denying = self.denials.keys().filter(|&&it| duties.is_notary(it)).count();
        sources.iter().all(|it| self.asked.contains_key(it)) && denying + 1 >= duties.quorum()
    }

    /// The earlier volumes that so many name that one of them is correct.
    pub fn earlier(&self, duties: &Duties) -> impl Iterator<Item = VolumeRef> {
        let named = self.denials.iter().filter(|it| duties.is_notary(*it.0));
        let counts = named.filter_map(|it| *it.1).sorted().dedup_with_count();
        counts.filter(|it| it.0 > duties.max_liars()).map(|it| it.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tries_slow_down_only_once_a_quorum_has_denied_the_volume() {
        let (mut lacking, now) = (Lacking::new(Time(1)), Time(0));
        (0..100).for_each(|_| _ = lacking.try_again(now, 7));
        assert!(lacking.due <= now.plus_ms(REPLY_MS));
        lacking.is_passed = true;
        lacking.try_again(now, 7);
        assert_eq!(lacking.due, now.plus_ms(MAX_PAUSE_MS));
    }
}
