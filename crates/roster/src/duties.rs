//! Who is a notary, and who witnesses whom: pure functions of a roster.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Format, NodeId, Roster};

/// How many witnesses keep a copy of each log.
pub const COPIES: usize = 3;

#[derive(Clone, Debug)]
pub struct Duties {
    notaries: Vec<NodeId>,
    /// Every node, dealt out host by host, so that neighbours in the ring fail apart.
    ring: Vec<NodeId>,
    seats: Vec<Seat>,
    /// How many active nodes each host has, and how many hosts have any.
    host_sizes: Vec<usize>,
    active_hosts: usize,
    active: usize,
    max_liars: usize,
    format: Format,
}

#[derive(Clone, Copy, Debug, Default)]
struct Seat {
    ring_index: u16,
    host: u16,
    active: bool,
}

impl Duties {
    pub(crate) fn of(roster: &Roster, format: Format) -> Self {
        let mut seats = vec![Seat::default(); roster.nodes.len()];
        let mut hosts = BTreeMap::new();
        let mut dealt = Vec::new();
        for (node, member) in roster.members() {
            let next_host = hosts.len() as u16;
            let (host, rank) = hosts.entry(member.host()).or_insert((next_host, 0));
            dealt.push((*rank, *host, node));
            *rank += 1;
        }
        dealt.sort_unstable();
        for (&(_, host, node), ring_index) in dealt.iter().zip(0..=u16::MAX) {
            seats[node.index()] = Seat { ring_index, host, active: roster.is_active(node) };
        }

        let mut by_host: Vec<_> = roster.active().collect();
        by_host.sort_by_key(|node| seats[node.index()].host);
        let max_liars = (by_host.len() / 20).max(1);
        let crash_slack = (max_liars / 10).max(1);
        let count = (3 * (max_liars + crash_slack) + 1).min(by_host.len());
        let mut notaries: Vec<_> = (0..count).map(|i| by_host[i * by_host.len() / count]).collect();
        notaries.sort_unstable();
        let ring = dealt.into_iter().map(|(_, _, node)| node).collect();
        let mut host_sizes = vec![0; hosts.len()];
        by_host.iter().for_each(|node| host_sizes[usize::from(seats[node.index()].host)] += 1);
        let (active_hosts, active) =
            (host_sizes.iter().filter(|&&it| it > 0).count(), by_host.len());
        Self { notaries, ring, seats, host_sizes, active_hosts, active, max_liars, format }
    }

    /// `f`: 5% of the active nodes, and at least one.
    pub fn max_liars(&self) -> usize {
        self.max_liars
    }

    /// In ascending order.
    pub fn notaries(&self) -> &[NodeId] {
        &self.notaries
    }

    pub fn is_notary(&self, node: NodeId) -> bool {
        self.notaries.binary_search(&node).is_ok()
    }

    /// How many notaries must sign a seal: more than two thirds.
    pub fn quorum(&self) -> usize {
        self.notaries.len() * 2 / 3 + 1
    }

    /// The node and its first witnesses. Beside the notaries, they keep the evidence of its losses.
    pub fn keepers(&self, owner: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        std::iter::once(owner).chain(self.witness_line(owner).take(COPIES))
    }

    /// Every other active node, in the order in which `owner` takes them as witnesses: the first
    /// [`COPIES`] that respond hold its log. One node of each other host comes first, and nodes on
    /// the owner's own host come last.
    pub fn witness_line(&self, owner: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        self.seats.get(owner.index()).into_iter().flat_map(move |own| {
            let (before, after) = self.ring.split_at(own.ring_index.into());
            let others = after[1..].iter().chain(before).copied();
            let active = others.filter(move |node| self.seats[node.index()].active);
            let at_home = move |node: &NodeId| self.seats[node.index()].host == own.host;
            let away = active.clone().filter(move |node| !at_home(node));
            let part = |is_first_of_host: bool| {
                let mut hosts = BTreeSet::new();
                away.clone().filter(move |node| {
                    let host = self.seats[node.index()].host;
                    (self.format == Format::First || hosts.insert(host)) == is_first_of_host
                })
            };
            // The counts spare each part a search of the whole ring for more.
            let home = self.host_sizes[usize::from(own.host)];
            let firsts = match self.format {
                Format::First => self.active - home,
                _ => self.active_hosts - usize::from(home > 0),
            };
            let others = part(false).take(self.active - home - firsts);
            part(true).take(firsts).chain(others).chain(active.filter(at_home))
        })
    }
}
