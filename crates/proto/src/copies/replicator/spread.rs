//! Keeps the last of the three places for a witness *apart*, which does not fail with the owner's rack.
//!
//! The owner does without one only if its own rack keeps up, every node apart has been asked in vain,
//! and sealing has gone on since. It then goes on asking, and takes the first that is back.

use inquest_roster::{COPIES, NodeId, Time};

use super::{Candidate, MAX_WIDENING, Replicator};
use crate::copies::{CopyMessage, Outbox};

/// Nodes apart that answer, and yet take no copy, hold up writes for at most this long.
const MAX_SEARCH_MS: u64 = 30_000;
/// How often a few nodes apart are asked, while the owner does without.
const ASK_AGAIN_MS: u64 = 1_000;

#[derive(Clone, Copy, Default)]
pub(super) enum Spread {
    #[default]
    Required,
    /// Only a witness apart is lacking.
    Sought {
        since: Time,
        /// How many nodes apart have been asked, and when that last grew.
        asked: (usize, Time),
    },
    Waived {
        next_asking: Time,
        turn: usize,
    },
}

impl Replicator {
    /// How many of the places the candidates that are `fit` can fill.
    pub(super) fn tally(&self, fit: impl Fn(&Candidate) -> bool) -> usize {
        let mut tally = self.empty_tally();
        self.candidates.iter().filter(|it| fit(it)).for_each(|it| tally.add(it));
        tally.count
    }

    pub(super) fn empty_tally(&self) -> Tally {
        let near_places = match self.spread {
            Spread::Waived { .. } => usize::MAX,
            _ => self.wanted().saturating_sub(1),
        };
        Tally { count: 0, near_places }
    }

    /// The most blocks that may be sealed, as far as the spread goes.
    pub(super) fn spread_blocks(&self, holders: &[&Candidate]) -> u64 {
        let apart = holders.iter().filter(|it| it.is_apart).map(|it| it.held());
        match self.spread {
            Spread::Waived { .. } => u64::MAX,
            _ => apart.max().unwrap_or(0),
        }
    }

    pub(super) fn review_spread(&mut self, now: Time, out: &mut Outbox) {
        let keeping_up = || self.candidates.iter().filter(|it| it.keeps_up());
        let lacks_one = keeping_up().count() + 1 >= self.wanted() && self.wanted() > 0;
        self.spread = match self.spread {
            _ if keeping_up().any(|it| it.is_apart) => Spread::Required,
            Spread::Waived { next_asking, .. } if now < next_asking => self.spread,
            Spread::Waived { turn, .. } => {
                let apart = self.nodes_apart();
                let others = apart.iter().skip(1).cycle().skip(turn % apart.len().max(1));
                let others = others.take(MAX_WIDENING.min(apart.len().saturating_sub(1)));
                self.ask_apart(apart.first().into_iter().chain(others), out);
                Spread::Waived { next_asking: now.plus_ms(ASK_AGAIN_MS), turn: turn + MAX_WIDENING }
            }
            _ if !lacks_one || !self.brake.sealing_goes_on(now) => Spread::Required,
            Spread::Required => Spread::Sought { since: now, asked: (0, now) },
            Spread::Sought { since, asked } => self.seek(now, since, asked, out),
        };
    }

    /// Those that were tried in vain must not use up the spares that the owner's rack can give.
    pub(super) fn does_without(&self, candidate: &Candidate) -> bool {
        matches!(self.spread, Spread::Waived { .. }) && candidate.is_apart && !candidate.counts()
    }

    /// Whether to enlist this node although three witnesses keep up.
    pub(super) fn would_spread(&self, candidate: &Candidate, now: Time) -> bool {
        self.does_without(candidate)
            && candidate.is_ready(now)
            && !candidate.was_shed(now)
            && (candidate.has_copy(now) || self.has_room_for_a_keeper(now))
            && !self.candidates.iter().any(|it| it.is_apart && it.counts())
    }

    fn seek(&mut self, now: Time, since: Time, asked: (usize, Time), out: &mut Outbox) -> Spread {
        let any_apart = |is: &dyn Fn(&Candidate) -> bool| {
            self.candidates.iter().any(|it| it.is_apart && !it.was_full() && is(it))
        };
        let has_found = any_apart(&|it| it.counts() || it.is_ready(now));
        let may_catch_up = any_apart(&|it| it.lags() && !it.is_far_behind(now));
        let apart = self.nodes_apart();
        let count = if has_found { asked.0 } else { (2 * asked.0).max(COPIES).min(apart.len()) };
        let asked = if count > asked.0 { (count, now) } else { asked };
        self.ask_apart(apart.iter().take(count), out);
        let is_in_vain = !has_found
            && !may_catch_up
            && !self.awaits_reunion(now)
            && now.ms_since(asked.1) >= self.brake.patience_ms()
            && self.brake.has_sealed_since(asked.1, now);
        if !is_in_vain && now.ms_since(since) < MAX_SEARCH_MS {
            return Spread::Sought { since, asked };
        }
        tracing::warn!("no node in another rack takes a copy of this node's log; going on without");
        Spread::Waived { next_asking: now, turn: 0 }
    }

    /// Each with its rank in the line.
    fn nodes_apart(&self) -> Vec<(usize, NodeId)> {
        let (owner, duties) = (self.store.owner(), self.rosters.duties());
        let line = duties.witness_line(owner).enumerate();
        line.filter(|&(_, node)| !duties.fail_together(owner, node)).collect()
    }

    fn ask_apart<'a>(
        &mut self,
        nodes: impl Iterator<Item = &'a (usize, NodeId)>,
        out: &mut Outbox,
    ) {
        for &(rank, node) in nodes {
            if rank >= self.candidates.len() {
                self.consider_up_to(rank + 1);
            }
            out.push((node, CopyMessage::AskTail));
        }
    }
}

/// Counts witnesses, but no more of the owner's rack than have a place.
pub(super) struct Tally {
    pub count: usize,
    near_places: usize,
}

impl Tally {
    pub fn has_place_for(&self, candidate: &Candidate) -> bool {
        candidate.is_apart || self.near_places > 0
    }

    pub fn add(&mut self, candidate: &Candidate) {
        if self.has_place_for(candidate) {
            self.count += 1;
            self.near_places -= usize::from(!candidate.is_apart);
        }
    }
}
