//! Sealing through changes of the roster, however they are paced.

mod fleet;

use std::sync::Arc;

use fleet::changes::{add, assert_settles, change_at_random, rotate, set_standing, spread};
use fleet::{Fleet, Lie};
use inquest_log::Packer;
use inquest_roster::{Incarnation, NodeId, Roster, SecretKey, Signer, Standing};
use inquest_seal::{Message, Report, Saved};
use rand::seq::IndexedRandom;

#[test]
fn every_notary_can_be_thrown_out_at_once_with_two_of_them_down() {
    for seed in 0..3 {
        let mut fleet = Fleet::healthy(16, seed);
        let notaries = fleet.notaries();
        notaries[..2].iter().for_each(|&node| fleet.machine(node).crash());
        notaries.iter().for_each(|&node| set_standing(&mut fleet, node, Standing::Quarantined));
        assert_settles(&mut fleet);
    }
}

#[test]
fn every_key_can_be_replaced_while_the_fleet_is_down() {
    for nodes in [1, 4, 9] {
        let mut fleet = Fleet::healthy(nodes, 1);
        (0..nodes).for_each(|node| rotate(&mut fleet, NodeId(node)));
        spread(&mut fleet, 1.0);
        fleet.start_all();
        assert_settles(&mut fleet);
    }
}

/// Three founders are retired. Then this many notaries get new keys, and all of them start on empty
/// disks or on a marked backup from before. They wait for an era, and no row goes back.
fn assert_seals_after_a_rebuild(new_keys: usize, has_backup: bool) {
    let mut fleet = Fleet::healthy(16, 1);
    let disks = fleet.machines.iter().map(|it| has_backup.then(|| it.disk.clone()));
    let disks: Vec<Saved> = disks.map(Option::unwrap_or_default).collect();
    for founder in fleet.notaries().into_iter().step_by(3) {
        set_standing(&mut fleet, founder, Standing::Retired);
        assert_settles(&mut fleet);
        fleet.machine(founder).last_row = Some(fleet.promises.latest().excerpt(founder).into());
    }
    let notaries = fleet.notaries();
    notaries.iter().for_each(|&node| fleet.machine(node).crash());
    fleet.run(2_000);
    notaries.iter().take(new_keys).for_each(|&node| rotate(&mut fleet, node));
    spread(&mut fleet, 1.0);
    for &node in &notaries {
        fleet.machine(node).disk = disks[node.index()].clone();
        fleet.machine(node).disk.appended.extend(has_backup.then(Saved::restore_mark));
        fleet.start(node);
    }
    fleet.run_until(10_000, Fleet::is_halted);
    assert_eq!(fleet.recover_at_the_end(&notaries).doubts, []);
    assert!(fleet.run(15_000) < 5_000, "the sealing has stopped");
}

#[test]
fn sealing_goes_on_when_every_notary_is_rebuilt_and_enough_keep_their_keys() {
    [0, 2].into_iter().for_each(|new_keys| assert_seals_after_a_rebuild(new_keys, false));
}

#[test]
fn sealing_goes_on_when_every_notary_is_rebuilt_with_a_new_key() {
    assert_seals_after_a_rebuild(7, false);
}

#[test]
fn sealing_goes_on_when_notaries_with_new_keys_start_on_a_backup_from_before_retirements() {
    assert_seals_after_a_rebuild(7, true);
}

#[test]
fn a_row_binds_its_node_however_old_it_is_and_whatever_the_retention_was() {
    let (mut fleet, node) = (Fleet::healthy(7, 1), NodeId(6));
    fleet.change_roster(|it| (it.timing.retention_ms, it.timing.lookback_ms) = (1_000, 1_000));
    fleet.machine(node).crash();
    fleet.change_roster(|it| it.timing = Default::default());
    fleet.run(70_000);
    let closed = fleet.promises.closed(node);
    *fleet.machine(node) = fleet::Machine::new(node, &fleet.rosters, &fleet::log_of(500));
    fleet.start(node);
    assert!(fleet.run(10_000) < 5_000);
    assert_eq!(fleet.promises.closed(node), closed, "another log has replaced the row");
}

#[test]
fn notaries_do_not_hand_over_to_nodes_that_never_started() {
    let mut fleet = Fleet::healthy(4, 1);
    let added = [add(&mut fleet), add(&mut fleet)];
    spread(&mut fleet, 1.0);
    let height = fleet.promises.height();
    fleet.run(15_000);
    assert_eq!(fleet.promises.latest().header.next_roster_version, 0);
    assert!(fleet.promises.height() > height + 10);
    added.iter().for_each(|&node| set_standing(&mut fleet, node, Standing::Retired));
    assert_settles(&mut fleet);
}

#[test]
fn a_stream_of_versions_does_not_put_off_the_handover() {
    let mut fleet = Fleet::healthy(7, 1);
    for _ in 0..40 {
        fleet.sign_roster(|roster| roster.timing.retention_ms += 1);
        spread(&mut fleet, 1.0);
        fleet.run(100);
    }
    assert!(fleet.promises.latest().header.roster_version > 10);
}

/// Two nodes are down or lie throughout, which is as many as seven notaries tolerate.
#[test]
fn random_changes_with_no_pause_between_them_never_stop_the_sealing() {
    for seed in 0..12 {
        println!("seed {seed}");
        let mut fleet = Fleet::healthy(12, seed);
        let mut dead: Vec<_> =
            fleet.notaries().choose_multiple(&mut fleet.rng, 2).copied().collect();
        if seed % 2 == 1 {
            let lies = [
                Lie::NeverProposes,
                Lie::VotesTwice,
                Lie::HoldsBack,
                Lie::NeverFinishes,
                Lie::Forges,
                Lie::LeavesOutHeads,
            ];
            fleet.machine(dead.pop().unwrap()).lie = Some(lies[seed as usize / 2 % lies.len()]);
        }
        dead.iter().for_each(|&node| fleet.machine(node).crash());
        for _ in 0..40 {
            let changed = change_at_random(&mut fleet);
            if !fleet.machine(changed).is_up() && !dead.contains(&changed) {
                let rosters = fleet.rosters.clone();
                fleet.machine(changed).set_rosters(&rosters);
                fleet.start(changed);
            }
            spread(&mut fleet, 0.7);
            let pause_ms = *[0, 0, 0, 50, 400, 1_500].choose(&mut fleet.rng).unwrap();
            fleet.run(pause_ms);
        }
        assert_settles(&mut fleet);
    }
}

/// One lying notary has the key, and passes on heads that it signs with that. A rebuilt node would
/// wait for blocks that nobody has.
#[test]
fn a_replaced_or_quarantined_key_adds_nothing_to_its_nodes_row() {
    let changes: [fn(&mut Roster, usize); 2] = [
        |roster, node| roster.nodes[node].key = SecretKey::from_seed([7; 32]).public(),
        |roster, node| roster.nodes[node].standing = Standing::Quarantined,
    ];
    for change in changes {
        let mut fleet = Fleet::healthy(12, 1);
        let node = (0..12).map(NodeId).find(|node| !fleet.notaries().contains(node)).unwrap();
        let thief = Signer::new(fleet::key(node), &fleet.rosters, node, Incarnation([7; 8]));
        fleet.machine(node).crash();
        fleet.change_roster(|roster| change(roster, node.index()));
        fleet.run_until(10_000, |fleet| fleet.promises.latest().header.roster_version == 1);
        let sealed = |fleet: &Fleet| fleet.promises.latest().table.row(node).unwrap().head.body;
        let (before, height) = (sealed(&fleet), fleet.promises.height());

        let liar = fleet.notaries().into_iter().find(|&it| it != fleet.leader()).unwrap();
        let mut log = Packer::after_loss(&before);
        for _ in 0..5 {
            let mut extension = log.extension();
            let block = log.close(fleet.now(), thief.incarnation, thief.roster_version);
            extension.push(&block);
            let report =
                Report { head: thief.sign(block.head), extension, holding: None, notes: None };
            let (leader, now_us) = (fleet.leader(), fleet.now().0 * 1_000);
            fleet.machine(leader).deliver(now_us, liar, Message::Forward(vec![Arc::new(report)]));
            fleet.run(2_000);
        }
        assert_eq!(sealed(&fleet), before);
        assert!(fleet.promises.height() >= height + 8);
    }
}
