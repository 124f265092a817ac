//! Makes the cluster of a run, and compromises some of its nodes.

use std::ops::Range;
use std::sync::Arc;

use inquest_check::Cluster;
use inquest_roster::{
    COPIES, Format, Member, NodeId, PublicKey, Roster, Rosters, SecretKey, Standing, Time, Timing,
};
use inquest_rules::STANDARD;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::host::{Compromise, Host};
use super::network::Network;
use super::plan::Plan;
use super::world::World;
use crate::cluster::node_id;
use crate::lies::{Kind, Placement};
use crate::seeded;

/// 2027-01-01, at midnight UTC.
pub(super) const START: Time = Time(1_798_761_600_000);
/// The share of runs in which nobody lies.
const HONEST_SHARE: f64 = 0.15;
/// These run a cluster that still has the roster format of release 0.3.0.
const SECOND_FORMAT_SEEDS: Range<u64> = 4_400_000_000..4_500_000_000;
const SNAPSHOT_FLOOR: u64 = 16;

pub(super) fn root_key() -> SecretKey {
    SecretKey::from_seed([0; 32])
}

/// These nodes, with the standard rules and some more.
pub(super) fn cluster(
    format: Format,
    nodes: impl Iterator<Item = (String, PublicKey)>,
    rules: &str,
) -> Arc<Cluster> {
    let member = |(name, key)| Member {
        address: format!("{name}:1"),
        name,
        key,
        standing: Standing::Active,
    };
    let roster = Roster {
        version: 0,
        nodes: nodes.map(member).collect(),
        operators: Vec::new(),
        program: format!("{STANDARD}{rules}"),
        timing: Timing::default(),
    };
    let rosters = Rosters::found_in(format, &root_key(), roster).expect("the roster is valid");
    // All nodes and questions check the same signatures.
    Arc::new(Cluster::new(rosters).expect("the program parses").remembering())
}

pub(super) fn world(seed: u64, plan: &Plan) -> World {
    let format = if SECOND_FORMAT_SEEDS.contains(&seed) { Format::Second } else { Format::LATEST };
    world_in(format, seed, plan)
}

pub(super) fn world_in(format: Format, seed: u64, plan: &Plan) -> World {
    let mut rng = seeded(seed, "world", 0);
    let keys: Vec<_> =
        plan.topology.names.iter().map(|_| SecretKey::from_seed(rng.random())).collect();
    let cluster = cluster(
        format,
        plan.topology.names.iter().cloned().zip(keys.iter().map(SecretKey::public)),
        "",
    );
    // At the default, a run would end long before its first snapshot.
    let snapshot_floor = (!seed.is_multiple_of(3)).then_some(SNAPSHOT_FLOOR);
    let host = |(index, key)| {
        let host = Host::new(node_id(index), key, &cluster, rng.random());
        Host { skew_ms: rng.random_range(-3..=3), snapshot_floor, ..host }
    };
    let mut hosts: Vec<_> = keys.into_iter().enumerate().map(host).collect();
    for &(node, skew_ms) in &plan.skews {
        hosts[node.index()].skew_ms = skew_ms;
    }
    World::new(START, cluster, hosts, Network::new(seeded(seed, "network", 0)), rng)
}

/// Draws one kind of lie, and who tells it.
///
/// A cluster this small has f = 1, which leaves no room for collusion. So lies that do not touch
/// copies or seals get as many liars as their placement needs: no verdict may depend on their number.
pub(super) fn compromise(
    world: &mut World,
    plan: &Plan,
    only: Option<Kind>,
    rng: &mut ChaCha8Rng,
) -> Option<(Kind, Placement)> {
    let drawn = (!rng.random_bool(HONEST_SHARE)).then(|| Kind::ALL.choose(rng).copied()).flatten();
    let kind = only.or(drawn)?;
    let rosters = world.cluster.rosters();
    let (most, mut placement) = (rosters.duties().max_liars(), *Placement::ALL.choose(rng)?);
    let count = match (kind, placement) {
        (Kind::BadNotary, _) => {
            placement = Placement::Notaries;
            most
        }
        (Kind::BadWitness | Kind::Flood | Kind::Random, _) => most,
        (_, Placement::Pairs) => 2,
        (_, Placement::Ring) => 3,
        (_, Placement::Witnesses) => 1 + COPIES,
        _ => most,
    };
    let peers = plan.topology.neighbours();
    let neighbours =
        |node: NodeId| peers[node.index()].iter().map(|&(peer, _)| node_id(peer)).collect();
    for node in placement.draw(rosters, neighbours, count, rng) {
        world.host(node).liar = Some(Compromise { kind, has_begun: false, lives: Vec::new() });
    }
    Some((kind, placement))
}

#[cfg(test)]
mod tests {
    use crate::sim::simulate;

    #[test]
    fn every_promise_holds_from_seed_one_billion() {
        assert_promises_hold(1_000_000_000);
    }

    #[test]
    fn every_promise_holds_in_the_second_roster_format() {
        assert_promises_hold(super::SECOND_FORMAT_SEEDS.start);
    }

    fn assert_promises_hold(first_seed: u64) {
        let summary = simulate(first_seed, 24, None, |_| {});
        assert!(summary.broken.is_empty(), "{summary}");
        assert!(summary.total.complete > 200 && summary.total.confirmed_writes > 500, "{summary}");
    }
}
