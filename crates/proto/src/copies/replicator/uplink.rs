//! Tells witnesses that fail from a link of the owner's that is too slow for what it has to send.
//!
//! Such a link makes witnesses lag, and even seem silent. A spare would start from nothing, and take a share of the
//! same link. So an owner with a backlog first *probes*: it sends the spare ballast and then a challenge, with more
//! ballast each time. It enlists the spare once that comes at a rate at which its witnesses would long be done.

use inquest_log::PageId;
use inquest_roster::{NodeId, Time};

use super::{Candidate, Replicator};
use crate::copies::{CopyMessage, Outbox};

/// Each challenge must be answered within this long.
const PROBE_MS: u64 = 1_200;
/// No link is too slow for this much in that time.
const TRIFLING_BYTES: u64 = 32 << 10;
/// A link that takes this much makes no witness seem silent for long. The first probe has no more.
const UNCLOGGED_BYTES: u64 = 64 << 10;
/// More than a question can wait behind on a connection. That is enough for a copy within the budget.
const ENOUGH_BYTES: u64 = 512 << 10;
const ENOUGH_FOR_A_TRIAL_BYTES: u64 = 4 << 20;
/// Blocks may be sent twice, and the ballast shares the link with them.
const HEADROOM: u64 = 3;
const MAX_GROWTH: u64 = 8;
const PASS_LASTS_MS: u64 = 3_000;
/// The pause after a probe that has failed. It doubles with each.
const PAUSE_MS: u64 = 1_000;
const MAX_PAUSE_DOUBLINGS: usize = 5;

#[derive(Default)]
pub(super) struct Uplink {
    /// Since when enough witnesses have been enlisted and too few have kept up, and how much had been copied by then.
    lag: Option<(Time, u64)>,
    probe: Option<Probe>,
    /// The ballast of the last probe that was answered in time, and when.
    passed: (u64, Time),
    /// A node may lie, so each probe goes to another. Gives the rank after the last, and how many have failed.
    failed: (usize, usize),
    next_probe: Time,
    next_bytes: u64,
}

struct Probe {
    node: NodeId,
    rank: usize,
    bytes: u64,
    sent: Time,
}

impl Replicator {
    /// Whether a new copy may be made at this rank. If that is not known, it probes.
    pub(super) fn may_load_uplink(&mut self, now: Time, rank: usize, out: &mut Outbox) -> bool {
        let (needed, node) = (self.ballast_needed(now), self.candidates[rank].node);
        let uplink = &mut self.brake.uplink;
        let (passed, at) = uplink.passed;
        let passed = if now.ms_since(at) < PASS_LASTS_MS { passed } else { 0 };
        // The need may grow while the probe is on its way.
        if needed <= TRIFLING_BYTES.max(passed + passed / 4) {
            return true;
        }
        let has_turn = rank >= uplink.failed.0 || now.ms_since(uplink.next_probe) > PASS_LASTS_MS;
        if uplink.probe.is_none() && now >= uplink.next_probe && has_turn {
            let bytes = needed.min(if passed > 0 { uplink.next_bytes } else { UNCLOGGED_BYTES });
            uplink.probe = Some(Probe { node, rank, bytes, sent: now });
            out.push((node, CopyMessage::Ballast(vec![0; bytes as usize].into())));
            out.push((node, CopyMessage::Challenge(PageId::new(0, 0))));
        }
        false
    }

    /// Call it with each review.
    pub(super) fn review_uplink(&mut self, now: Time) {
        if self.tally(Candidate::keeps_up) >= self.wanted() {
            return self.brake.uplink = Uplink::default();
        }
        let has_enough = self.has_enough_enlisted();
        let uplink = &mut self.brake.uplink;
        uplink.lag = uplink.lag.filter(|_| has_enough).or(Some((now, self.backlog.copied_bytes())));
        if let Some(probe) = uplink.probe.take_if(|it| now.ms_since(it.sent) > PROBE_MS) {
            uplink.next_probe = now.plus_ms(PAUSE_MS << uplink.failed.1.min(MAX_PAUSE_DOUBLINGS));
            uplink.failed = (probe.rank + 1, uplink.failed.1 + 1);
        }
    }

    /// False once one is full, or has long been silent.
    fn has_enough_enlisted(&self) -> bool {
        self.tally(Candidate::is_enlisted) >= self.wanted()
    }

    fn ballast_needed(&self, now: Time) -> u64 {
        let Some((since, copied)) = self.brake.uplink.lag else { return 0 };
        let most = match self.is_within_budget(now) {
            true if self.brake.has_long_been_short(now) && self.any_keeps_up() => 0,
            _ if !self.has_enough_enlisted() => UNCLOGGED_BYTES,
            true => ENOUGH_BYTES,
            false => ENOUGH_FOR_A_TRIAL_BYTES,
        };
        // They were late already when that was noticed.
        let lag_ms = now.ms_since(since) + PROBE_MS;
        (HEADROOM * PROBE_MS * (self.backlog.added_bytes() - copied) / lag_ms).min(most)
    }
}

impl Uplink {
    /// A node has answered a challenge. Whether that ends a probe.
    pub fn sampled(&mut self, now: Time, from: NodeId) -> bool {
        let probe = self.probe.take_if(|it| it.node == from && now.ms_since(it.sent) <= PROBE_MS);
        let Some(Probe { bytes, sent, .. }) = probe else { return false };
        let growth = (PROBE_MS / now.ms_since(sent).max(1)).clamp(2, MAX_GROWTH);
        (self.passed, self.next_bytes) = ((bytes, now), growth * bytes);
        true
    }

    /// A new spare has all the backlog before it.
    pub fn enlisted_spare(&mut self, now: Time) {
        self.lag.iter_mut().for_each(|(since, _)| *since = now);
    }
}
