//! One node's part of the routing load: its prefixes, their churn, and link flaps.

use std::collections::{BTreeSet, HashSet};
use std::net::{Ipv4Addr, Ipv6Addr};

use inquest_roster::Time;
use ipnet::IpNet;
use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand_chacha::ChaCha8Rng;

use crate::cluster::Plan;
use crate::topology::Link;

const ZIPF_EXPONENT: f64 = 1.1;
/// How long a withdrawn prefix stays away, unless it is drawn again.
const AWAY_MS: std::ops::Range<u64> = 200..2_000;
const FLAP_EVERY_MS: u64 = 15_000;
const FLAP_MS: u64 = 2_000;
const MAX_FLAPPING_LINKS: usize = 8;

/// First guesses at the events that each node records for a new prefix, and for a draw from the
/// popularity curve. The pace corrects the second.
const EVENTS_PER_ORIGINATION: f64 = 22.0;
const EVENTS_PER_DRAW: f64 = 80.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Input {
    Originate(IpNet),
    Withdraw(IpNet),
    LinkUp(usize, u32),
    LinkDown(usize),
}

pub struct Routes {
    me: usize,
    /// In proportion to this node's prefixes, so that all nodes are full at about the same time.
    fill_per_event: f64,
    rng: ChaCha8Rng,
    /// This node's prefixes, most popular first, each with the time it returns if it is away.
    prefixes: Vec<(IpNet, Option<Time>)>,
    originated: usize,
    popularity: Option<WeightedIndex<f64>>,
    /// This node's share of the fleet's draws.
    share: f64,
    returns: BTreeSet<(Time, usize)>,
    /// Fractions of a change carried over to the next step.
    owed: f64,
    flapping: Vec<Link>,
    link_down: Option<(usize, u32)>,
}

impl Routes {
    pub fn new(plan: &Plan, me: usize, prefixes: u32) -> Self {
        let nodes = plan.topology.names.len();
        let weight = |rank: usize| (rank as f64 + 1.0).powf(-ZIPF_EXPONENT);
        let all = all_prefixes(plan.seed, prefixes as usize, nodes);
        let own: Vec<_> = all.iter().enumerate().filter(|(_, (_, owner))| *owner == me).collect();
        let weights: Vec<_> = own.iter().map(|&(rank, _)| weight(rank)).collect();
        let mut rng = crate::seeded(plan.seed, "churn", me);
        // In a large fleet a new route flips several times before the best one arrives.
        let events_per_origination = EVENTS_PER_ORIGINATION / super::pace::first(nodes).sqrt();
        Self {
            me,
            fill_per_event: own.len() as f64 / all.len() as f64 / events_per_origination,
            prefixes: own.iter().map(|(_, (prefix, _))| (*prefix, None)).collect(),
            originated: 0,
            share: weights.iter().sum::<f64>() / (0..all.len()).map(weight).sum::<f64>(),
            popularity: WeightedIndex::new(weights).ok(),
            returns: BTreeSet::new(),
            owed: rng.random(),
            flapping: flapping_links(plan),
            link_down: None,
            rng,
        }
    }

    pub(crate) fn is_filling(&self) -> bool {
        self.originated < self.prefixes.len()
    }

    /// This node's inputs, if each node of the fleet is to record about `events` more.
    pub(crate) fn step(&mut self, now: Time, events: f64, pace: f64) -> Vec<Input> {
        let mut inputs = Vec::new();
        if self.is_filling() {
            self.owed += events * self.fill_per_event;
            while self.owed >= 1.0 && self.is_filling() {
                inputs.push(Input::Originate(self.prefixes[self.originated].0));
                self.originated += 1;
                self.owed -= 1.0;
            }
            return inputs;
        }
        self.owed += events / EVENTS_PER_DRAW * pace * self.share;
        while self.owed >= 1.0 {
            inputs.extend(self.draw(now));
            self.owed -= 1.0;
        }
        self.bring_back(now, &mut inputs);
        self.set_link_down(self.flap_at(now), &mut inputs);
        inputs
    }

    /// The inputs that put back whatever is away.
    pub(crate) fn settle(&mut self) -> Vec<Input> {
        let mut inputs = Vec::new();
        self.bring_back(Time(u64::MAX), &mut inputs);
        self.set_link_down(None, &mut inputs);
        inputs
    }

    fn draw(&mut self, now: Time) -> Option<Input> {
        let index = self.popularity.as_ref()?.sample(&mut self.rng);
        let (prefix, away) = &mut self.prefixes[index];
        if let Some(until) = away.take() {
            self.returns.remove(&(until, index));
            return Some(Input::Originate(*prefix));
        }
        let until = *away.insert(now.plus_ms(self.rng.random_range(AWAY_MS)));
        self.returns.insert((until, index));
        Some(Input::Withdraw(*prefix))
    }

    fn bring_back(&mut self, now: Time, inputs: &mut Vec<Input>) {
        while let Some(&(_, index)) = self.returns.first().filter(|(until, _)| *until <= now) {
            self.returns.pop_first();
            self.prefixes[index].1 = None;
            inputs.push(Input::Originate(self.prefixes[index].0));
        }
    }

    /// The clock says which link is down, so its two ends agree without talking.
    fn flap_at(&self, now: Time) -> Option<(usize, u32)> {
        let turn = ((now.0 / FLAP_EVERY_MS) as usize).checked_rem(self.flapping.len())?;
        let Link { a, b, cost } = self.flapping[turn];
        let is_down = now.0 % FLAP_EVERY_MS < FLAP_MS && [a, b].contains(&self.me);
        is_down.then(|| (a + b - self.me, cost))
    }

    fn set_link_down(&mut self, link: Option<(usize, u32)>, inputs: &mut Vec<Input>) {
        if link != self.link_down {
            inputs.extend(self.link_down.map(|(peer, cost)| Input::LinkUp(peer, cost)));
            inputs.extend(link.map(|(peer, _)| Input::LinkDown(peer)));
            self.link_down = link;
        }
    }
}

/// The few links that the load takes down in turn. Without them the graph is still connected.
pub fn flapping_links(plan: &Plan) -> Vec<Link> {
    let mut links = plan.topology.links.clone();
    rand::seq::SliceRandom::shuffle(&mut links[..], &mut crate::seeded(plan.seed, "flaps", 0));
    let mut islands: Vec<_> = (0..plan.topology.names.len()).collect();
    let count = (islands.len() / 8).clamp(1, MAX_FLAPPING_LINKS);
    let closes_a_cycle = |link: &Link| {
        let (kept, merged) = (islands[link.a], islands[link.b]);
        islands.iter_mut().filter(|island| **island == merged).for_each(|island| *island = kept);
        kept == merged
    };
    links.into_iter().filter(closes_a_cycle).take(count).collect()
}

/// Random prefixes with their origins, most popular first; one in eight is IPv6. They keep out of
/// the private and documentation ranges, which are left for people and planted causes.
pub fn all_prefixes(seed: u64, count: usize, nodes: usize) -> Vec<(IpNet, usize)> {
    let mut rng = crate::seeded(seed, "prefixes", 0);
    let mut seen = HashSet::new();
    let drawn = std::iter::repeat_with(|| {
        let prefix = if rng.random_ratio(1, 8) {
            let address = 0x24 << 120 | rng.random::<u128>() >> 8;
            IpNet::new_assert(Ipv6Addr::from(address).into(), rng.random_range(32..=48))
        } else {
            let address = rng.random_range(11 << 24..100 << 24);
            IpNet::new_assert(Ipv4Addr::from_bits(address).into(), rng.random_range(18..=24))
        };
        (prefix.trunc(), rng.random_range(0..nodes))
    });
    drawn.filter(|(prefix, _)| seen.insert(*prefix)).take(count).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::Site;
    use crate::topology::Topology;

    #[test]
    fn churn_is_skewed_and_settles_with_everything_back() {
        let (topology, liars) = (Topology::scale_free(8, 5), Default::default());
        let plan = Plan {
            seed: 5,
            topology,
            rate: 0,
            prefixes: None,
            liars,
            site: Site::All,
            archive_delay_ms: 0,
        };
        let (mut live, mut withdrawn, mut links) = (HashSet::new(), Vec::new(), [0, 0]);
        for node in 0..8 {
            let mut routes = Routes::new(&plan, node, 1_000);
            let steps = (0..2_000).flat_map(|step| routes.step(Time(step * 20), 100.0, 1.0));
            for input in [steps.collect(), routes.settle()].concat() {
                match input {
                    Input::Originate(prefix) => assert!(live.insert(prefix)),
                    Input::Withdraw(prefix) => withdrawn.extend(live.take(&prefix)),
                    Input::LinkDown(_) => links[0] += 1,
                    Input::LinkUp(..) => links[1] += 1,
                }
            }
        }
        assert_eq!((live.len(), links), (1_000, [4, 4]));
        let most_popular = all_prefixes(5, 1, 8)[0].0;
        let its_turns = withdrawn.iter().filter(|&&prefix| prefix == most_popular).count();
        assert!(its_turns > withdrawn.len() / 20, "{its_turns} of {}", withdrawn.len());
    }
}
