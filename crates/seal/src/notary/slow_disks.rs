//! A leader is not blamed for the time that votes spend waiting for disks.
//!
//! A notary with a slow disk tells the others. Each then allows for the slowest disk that a quorum
//! cannot do without, so liars alone cannot stretch a timeout.
//!
//! That depends on who is down. So while any disk is very slow, every notary keeps telling how fast its own
//! is, and one that has said nothing lately is taken to be down.

use std::collections::BTreeMap;

use inquest_roster::{NodeId, Time};

use super::Notary;
use crate::Message;

/// The timeouts have room for writes that take this long.
const SLOW_WRITE_MS: u64 = 150;
/// From this on, a single disk would cost a seal several rounds.
const VERY_SLOW_WRITE_MS: u64 = 400;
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
    /// When each notary last told of its disk, or gave up on a round.
    heard: BTreeMap<NodeId, Time>,
    /// What this notary last said of a slow disk, and when.
    told: (u64, Time),
    /// When it next shows that it is up.
    show_at: Time,
    /// How much longer a seal may take.
    pub allowance_ms: u64,
}

impl Notary {
    pub(super) fn on_slow_disk(&mut self, from: NodeId, write_ms: u64) {
        match write_ms {
            0 => self.slow_disks.said.remove(&from),
            _ => self.slow_disks.said.insert(from, (write_ms.min(MAX_WRITE_MS), self.now.steady)),
        };
        self.note_up(from);
        self.review_slow_disks();
    }

    pub(super) fn note_up(&mut self, notary: NodeId) {
        self.slow_disks.heard.insert(notary, self.now.steady);
    }

    pub(super) fn review_slow_disks(&mut self) {
        let lately = self.now.steady.minus_ms(self.show_period_ms() * 5 / 2);
        let is_down = |it: &&NodeId| self.slow_disks.heard.get(it).is_none_or(|&at| at < lately);
        let down = self.height.committee.notaries.iter().filter(is_down).count();
        let (said, committee) = (&mut self.slow_disks.said, &self.height.committee);
        said.retain(|&notary, (_, at)| {
            self.now.steady.ms_since(*at) < BELIEVED_MS && committee.seats(notary)
        });
        let mut delays: Vec<_> = said.values().map(|&(write_ms, _)| write_ms).collect();
        delays.sort_unstable_by(|a, b| b.cmp(a));
        // If no quorum has spoken, the others have not heard of a very slow disk.
        let spare = committee.blocking() - 1;
        let needed_ms = delays.get(spare.checked_sub(down).unwrap_or(spare)).copied().unwrap_or(0);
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
        if self.show_deadline().is_some_and(|at| at <= now) {
            self.slow_disks.show_at = now.plus_ms(self.show_period_ms());
            self.broadcast(&Message::SlowDisk { write_ms: self.last_told_ms() });
        }
    }

    pub(super) fn show_deadline(&self) -> Option<Time> {
        let SlowDisks { said, show_at, .. } = &self.slow_disks;
        let is_wanted = said.values().any(|&(write_ms, _)| write_ms > VERY_SLOW_WRITE_MS);
        (is_wanted && self.is_seated()).then_some(*show_at)
    }

    /// What the others believe of this notary's disk.
    fn last_told_ms(&self) -> u64 {
        let (told_ms, at) = self.slow_disks.told;
        if self.now.steady.ms_since(at) < BELIEVED_MS { told_ms } else { 0 }
    }

    /// In a small committee, a death is noticed before the round times out. A large one has more to spare.
    fn show_period_ms(&self) -> u64 {
        200 + 10 * self.height.committee.notaries.len() as u64
    }
}
