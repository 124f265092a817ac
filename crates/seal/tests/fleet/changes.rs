//! The roster commands.

use inquest_roster::{NodeId, SecretKey, Standing};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::Fleet;

pub fn rotate(fleet: &mut Fleet, node: NodeId) {
    let key = SecretKey::from_seed(fleet.rng.random());
    fleet.sign_roster(|roster| roster.nodes[node.index()].key = key.public());
    let rosters = fleet.rosters.clone();
    fleet.machine(node).set_rosters(&rosters);
    fleet.machine(node).key = key;
}

pub fn set_standing(fleet: &mut Fleet, node: NodeId, standing: Standing) {
    fleet.sign_roster(|roster| roster.nodes[node.index()].standing = standing);
}

pub fn add(fleet: &mut Fleet) -> NodeId {
    let node = NodeId(fleet.rosters.latest().nodes.len() as u16);
    fleet.sign_roster(|roster| roster.nodes.push(super::member(node)));
    node
}

/// Gives the latest roster to each machine with this chance.
pub fn spread(fleet: &mut Fleet, chance: f64) {
    for machine in &mut fleet.machines {
        if fleet.rng.random_bool(chance) {
            machine.set_rosters(&fleet.rosters);
        }
    }
}

/// The latest roster is sealed, and sealing goes on once the nodes that it leaves out are stopped.
pub fn assert_settles(fleet: &mut Fleet) {
    spread(fleet, 1.0);
    let roster = fleet.rosters.latest().clone();
    fleet.run_until(30_000, |it| it.promises.latest().header.roster_version == roster.version);
    fleet.machines.iter_mut().filter(|it| !roster.is_active(it.node)).for_each(|it| it.crash());
    fleet.run(6_000);
    fleet.run_until(20_000, Fleet::is_healthy);
}

/// Returns the node that it is about.
pub fn change_at_random(fleet: &mut Fleet) -> NodeId {
    let roster = fleet.rosters.latest().clone();
    let listed = roster.members().filter(|(_, member)| member.standing != Standing::Retired);
    let (node, _) = listed.choose(&mut fleet.rng).unwrap();
    let can_shrink = roster.active().count() > 7;
    match fleet.rng.random_range(0..6) {
        _ if !roster.is_active(node) => {
            rotate(fleet, node);
            set_standing(fleet, node, Standing::Active);
        }
        0 if can_shrink => set_standing(fleet, node, Standing::Retired),
        1 if can_shrink => set_standing(fleet, node, Standing::Quarantined),
        2 => return add(fleet),
        3 => fleet.sign_roster(|it| it.nodes[node.index()].address = format!("{}:1", it.version)),
        _ => rotate(fleet, node),
    }
    node
}
