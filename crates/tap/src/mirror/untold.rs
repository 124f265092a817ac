//! Notices a daemon that announces prefixes to its peers, and keeps them from the tap.

use std::collections::BTreeMap;

use inquest_roster::Time;
use inquest_rules::IpNet;

use crate::sighting::{Destination, Export, Rib};

/// The tap's session may be this far behind the others.
const LAG_MS: u64 = 5_000;
/// A daemon may hold a withdrawal back from its peers for this long, as by its advertisement interval.
const SLOW_WITHDRAWAL_MS: u64 = 120_000;
const REVIEW_MS: u64 = 1_000;

#[derive(Default)]
pub struct Untold {
    /// What is sent, and has had no best path since then.
    sent: BTreeMap<(Destination, Rib), Time>,
    blind_at: Time,
    reviewed_at: Time,
}

impl Untold {
    /// A default route may be sent without a best path.
    pub fn add(&mut self, rib: Rib, destination: Destination, now: Time) {
        if destination.0.prefix_len() > 0 {
            self.sent.entry((destination, rib)).or_insert(now);
        }
    }

    /// For what is still sent when its best path goes. Unless the tap's session is known to have no
    /// filter, a slow withdrawal cannot be told from a new one.
    pub fn add_withdrawn(&mut self, rib: Rib, destination: Destination, now: Time, export: Export) {
        let grace_ms = if export == Export::All { SLOW_WITHDRAWAL_MS } else { 0 };
        self.add(rib, destination, now.plus_ms(grace_ms));
    }

    pub fn remove(&mut self, rib: Rib, destination: Destination) {
        self.sent.remove(&(destination, rib));
    }

    pub fn forget(&mut self, ribs: &[Rib]) {
        self.sent.retain(|(_, rib), _| !ribs.contains(rib));
    }

    pub fn tell(&mut self, prefix: IpNet) {
        while let Some((&key, _)) = self.sent.range(((prefix, 0), Rib::Best)..).next()
            && key.0.0 == prefix
        {
            self.sent.remove(&key);
        }
    }

    /// Whether the daemon keeps a best path back. None if it is too soon to look again.
    pub fn review(&mut self, now: Time, is_blind: bool) -> Option<bool> {
        if is_blind || self.reviewed_at == Time(0) {
            self.blind_at = now;
        }
        (now.ms_since(self.reviewed_at) >= REVIEW_MS).then(|| self.reviewed_at = now)?;
        let is_old = |since: &Time| now.ms_since(*since) >= LAG_MS;
        (self.sent.is_empty() || is_old(&self.blind_at)).then(|| self.sent.values().any(is_old))
    }
}
