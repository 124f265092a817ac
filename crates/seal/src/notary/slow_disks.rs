//! A leader is not blamed for the time that votes spend waiting for disks.
//!
//! A notary with a slow disk tells the others. Each then allows for the slowest disk that a quorum
//! cannot do without, so liars alone cannot stretch a timeout.

use std::collections::BTreeMap;

use inquest_roster::{NodeId, Time};

use super::Notary;
use crate::Message;

/// The timeouts have room for writes that take this long.
const SLOW_WRITE_MS: u64 = 150;
const MAX_WRITE_MS: u64 = 8_000;
/// How often a notary repeats that its disk is slow, and how long that is believed.
const REPEAT_MS: u64 = 10_000;
const BELIEVED_MS: u64 = 25_000;
/// A seal takes two writes, and the first may find the disk busy with an earlier one.
const WRITES_PER_SEAL: u64 = 3;

#[derive(Default)]
pub(super) struct SlowDisks {
    /// How long each notary's writes take, and when it said so.
    said: BTreeMap<NodeId, (u64, Time)>,
    /// What this notary last said, and when.
    told: (u64, Time),
    /// How much longer a seal may take.
    pub allowance_ms: u64,
}

impl Notary {
    pub(super) fn on_slow_disk(&mut self, from: NodeId, write_ms: u64) {
        self.slow_disks.said.insert(from, (write_ms.min(MAX_WRITE_MS), self.now.steady));
        self.review_slow_disks();
    }

    pub(super) fn review_slow_disks(&mut self) {
        let (said, committee) = (&mut self.slow_disks.said, &self.height.committee);
        said.retain(|&notary, (_, at)| {
            self.now.steady.ms_since(*at) < BELIEVED_MS && committee.seats(notary)
        });
        let mut delays: Vec<_> = said.values().map(|&(write_ms, _)| write_ms).collect();
        delays.sort_unstable_by(|a, b| b.cmp(a));
        let needed_ms = delays.get(committee.blocking() - 1).copied().unwrap_or(0);
        self.slow_disks.allowance_ms = WRITES_PER_SEAL * needed_ms;
    }

    pub(super) fn tell_if_disk_is_slow(&mut self) {
        let now = self.now.steady;
        let write_ms = self.write_behind.delay_ms(now).min(MAX_WRITE_MS);
        let (told_ms, told_at) = self.slow_disks.told;
        let is_news = write_ms > told_ms * 3 / 2 || now.ms_since(told_at) >= REPEAT_MS;
        if write_ms > SLOW_WRITE_MS && is_news && self.is_seated() {
            self.slow_disks.told = (write_ms, now);
            self.broadcast(&Message::SlowDisk { write_ms });
        }
    }
}
