//! Sealing while a whole site is cut off.

mod fleet;

use fleet::{Fleet, Lie};
use inquest_roster::NodeId;
use rand::Rng;
use rand::seq::SliceRandom;

fn healthy(sites: u16, nodes: u16, seed: u64) -> Fleet {
    let mut fleet = Fleet::in_sites(sites, nodes, seed);
    fleet.start_all();
    fleet.run_until(5_000, Fleet::is_healthy);
    fleet.run(2_000);
    fleet
}

/// Every liar is a notary of the other two.
#[test]
fn two_of_three_sites_seal_beside_every_liar() {
    for (nodes, lie) in [(15, Lie::Silent), (48, Lie::HoldsBack), (96, Lie::Silent)] {
        let mut fleet = healthy(3, nodes, 1);
        let site = fleet.leader().0 % 3;
        let liars = fleet.notaries().into_iter().filter(|it| it.0 % 3 != site);
        for liar in liars.take(fleet.rosters.duties().max_liars()) {
            fleet.machine(liar).lie = Some(lie);
        }
        fleet.machines.iter_mut().for_each(|it| it.side = u8::from(it.node.0 % 3 == site));
        assert!(fleet.run(20_000) < 10_000, "{nodes} nodes");
        fleet.machines.iter_mut().for_each(|it| it.side = 0);
        fleet.run_until(10_000, Fleet::is_healthy);
    }
}

/// Their quorum is under two thirds. Every liar runs on both sides of each cut.
#[test]
fn three_sites_never_fork() {
    for seed in fleet::seeds(4) {
        let mut fleet = Fleet::in_sites(3, 40, seed);
        let mut notaries = fleet.notaries();
        notaries.shuffle(&mut fleet.rng);
        let liars = notaries.split_off(notaries.len() - fleet.rosters.duties().max_liars());
        liars.iter().for_each(|&liar| fleet.add_twin(liar));
        fleet.start_all();
        fleet.run_until(10_000, Fleet::is_healthy);
        for _ in 0..8 {
            notaries.shuffle(&mut fleet.rng);
            let cut = notaries.len() / 2 + fleet.rng.random_range(0..3);
            for (at, &notary) in notaries.iter().enumerate() {
                fleet.machine(notary).side = u8::from(at < cut);
            }
            fleet.machines[40..].iter_mut().for_each(|twin| twin.side = 1);
            let ms = fleet.rng.random_range(500..6_000);
            fleet.run(ms);
        }
        fleet.machines.iter_mut().for_each(|it| it.side = 0);
        fleet.run_until(30_000, Fleet::is_healthy);
    }
}

/// The leader is among them, and so are a quarter of its successors and of their relays.
#[test]
fn the_horizon_holds_when_a_quarter_falls_silent() {
    for seed in fleet::seeds(2) {
        let mut fleet = healthy(4, 200, seed);
        let site = fleet.leader().0 % 4;
        (0..200).filter(|it| it % 4 == site).for_each(|it| fleet.machine(NodeId(it)).crash());
        assert!(fleet.run(12_000) < 10_000, "seed {seed}");
    }
}
