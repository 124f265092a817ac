//! Notices best paths that reach the tap with another attribute than the daemon selected.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use foldhash::HashMap;
use inquest_rules::IpNet;

use super::is_local;
use crate::sighting::{Family, Mask, Rib, Sighting};

#[derive(Default)]
pub struct Masks {
    /// A daemon passes on no link-local next hop, and gives an address of its own.
    pub has_link_local_peer: bool,
    /// None until the configuration has been read.
    max_meds: Option<BTreeSet<u32>>,
    /// The best paths that have a MED, and how many have each.
    meds: HashMap<IpNet, u32>,
    counts: BTreeMap<u32, usize>,
    /// The best paths from other routers whose next hop is this machine.
    own_hops: BTreeSet<IpNet>,
    told: BTreeMap<Mask, bool>,
}

impl Masks {
    pub fn configure(&mut self, max_meds: BTreeSet<u32>) {
        self.max_meds = Some(max_meds);
    }

    pub fn note(&mut self, sighting: &Sighting, addresses: &BTreeSet<IpAddr>) {
        match sighting {
            Sighting::Cut(all) => all.iter().for_each(|it| self.note(it, addresses)),
            Sighting::Announced(Rib::Best, destinations, it) => {
                let is_own = !it.path.is_empty() && is_local(addresses, it.next_hop.to_canonical());
                destinations.iter().for_each(|&(prefix, _)| self.set(prefix, it.med, is_own));
            }
            Sighting::Withdrawn(Rib::Best, destinations) => {
                destinations.iter().for_each(|&(prefix, _)| self.set(prefix, 0, false));
            }
            Sighting::StartOfTable(Rib::Best, _) => {
                (self.meds, self.counts, self.own_hops, self.told) = Default::default();
            }
            _ => {}
        }
    }

    fn set(&mut self, prefix: IpNet, med: u32, is_own: bool) {
        if let Some(old) = self.meds.remove(&prefix) {
            let count = self.counts.remove(&old).unwrap_or(1) - 1;
            self.counts.extend((count > 0).then_some((old, count)));
        }
        if med > 0 {
            self.meds.insert(prefix, med);
            *self.counts.entry(med).or_default() += 1;
        }
        match is_own {
            true => self.own_hops.insert(prefix),
            false => self.own_hops.remove(&prefix),
        };
    }

    /// Gives what has changed since the last call.
    pub fn review(&mut self, out: &mut Vec<Sighting>) {
        let is_sent = |meds: &BTreeSet<u32>| meds.iter().any(|it| self.counts.contains_key(it));
        let med = self.max_meds.as_ref().map(|it| (Mask::Med, is_sent(it)));
        let hops = Family::ALL.map(|family| {
            // IPv4 sorts first.
            let mut ends = self.own_hops.first().into_iter().chain(self.own_hops.last());
            (Mask::NextHop(family), self.has_link_local_peer && ends.any(|it| family.has(it)))
        });
        for (mask, is_masked) in hops.into_iter().chain(med) {
            if self.told.insert(mask, is_masked) != Some(is_masked) {
                out.push(Sighting::Masked(mask, is_masked));
            }
        }
    }
}
