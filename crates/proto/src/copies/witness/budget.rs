//! Limits how fast one peer can make a node read or write.

use std::collections::BTreeMap;

use inquest_roster::{NodeId, Time};

/// A token bucket of bytes. It may go into debt, so that no block is too large to pass.
pub(super) struct Budget {
    bytes_per_ms: i64,
    burst_bytes: i64,
    bytes: i64,
    at: Time,
}

/// Paces all the old blocks that a node fetches, which nobody is waiting for.
pub(super) struct Backfill {
    /// A spare may fetch this much of a log without being told to.
    pub unbidden_bytes: usize,
    budget: Budget,
    /// How much each log that is being fetched still lacks, and when that was last said.
    claims: BTreeMap<NodeId, (u64, Time)>,
}

/// Four standard logs of 30 days in six hours. Slower disks and links set their own pace, since each
/// fetch is followed by a rest.
const BACKFILL_BYTES_PER_SECOND: usize = 128_000_000;
const UNBIDDEN_BYTES: usize = 8_000_000;
/// A claim is renewed with each fetch.
const CLAIM_LASTS_MS: u64 = 120_000;
/// Blocks that unpack to more than this many times their size count for more.
pub(super) const USUAL_COMPRESSION: usize = 4;
/// The least that an operation counts for, since small ones cost a seek or a sync all the same.
const MIN_COST_BYTES: usize = 256 << 10;

impl Budget {
    /// 32 MB a second: four times the log of a node at a million events a second.
    pub fn for_writing(now: Time) -> Self {
        Self { bytes_per_ms: 32_000, burst_bytes: 128 << 20, bytes: 128 << 20, at: now }
    }

    pub fn for_reading(now: Time) -> Self {
        Self { bytes_per_ms: 64_000, ..Self::for_writing(now) }
    }

    pub fn has_credit(&mut self, now: Time) -> bool {
        self.refill(now) > 0
    }

    /// Whether there is enough for work that can wait.
    pub fn has_spare(&mut self, now: Time) -> bool {
        self.refill(now) > self.burst_bytes / 2
    }

    pub fn spend(&mut self, bytes: usize) {
        self.bytes = self.bytes.saturating_sub_unsigned(bytes.max(MIN_COST_BYTES) as u64);
    }

    fn refill(&mut self, now: Time) -> i64 {
        let earned = now.ms_since(self.at).saturating_mul(self.bytes_per_ms.unsigned_abs());
        self.bytes = self.bytes.saturating_add_unsigned(earned).min(self.burst_bytes);
        self.at = self.at.max(now);
        self.bytes
    }
}

impl Backfill {
    pub fn new(now: Time) -> Self {
        Self::limited(BACKFILL_BYTES_PER_SECOND, now)
    }

    pub fn limited(second_bytes: usize, now: Time) -> Self {
        let bytes = second_bytes as i64;
        let budget = Budget { bytes_per_ms: bytes / 1_000, burst_bytes: bytes, bytes, at: now };
        Self { unbidden_bytes: second_bytes.min(UNBIDDEN_BYTES), budget, claims: BTreeMap::new() }
    }

    /// Sets room aside for the old blocks of a log.
    pub fn claim(&mut self, owner: NodeId, bytes: u64, now: Time) {
        self.claims.insert(owner, (bytes, now));
    }

    pub fn claimed_beside(&self, owner: NodeId, now: Time) -> u64 {
        let others = self.claims.iter().filter(|(log, _)| **log != owner).map(|(_, claim)| claim);
        let live = others.filter(|(_, at)| now.ms_since(*at) < CLAIM_LASTS_MS);
        live.fold(0, |sum, (bytes, _)| sum.saturating_add(*bytes))
    }

    pub fn has_credit(&mut self, now: Time) -> bool {
        self.budget.has_credit(now)
    }

    pub fn spend(&mut self, bytes: usize) {
        self.budget.bytes = self.budget.bytes.saturating_sub_unsigned(bytes as u64);
    }
}
