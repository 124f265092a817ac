//! Notes on their way into the seal, and to the notaries.

mod fleet;

use fleet::{Fleet, Lie, seeds};
use inquest_check::seal::Row;
use inquest_roster::{Format, NodeId};

const OWNER: NodeId = NodeId(1);
const FORMATS: [Format; 2] = [Format::Third, Format::LATEST];

#[test]
fn each_row_has_the_notes_of_its_head_and_in_the_third_format_each_notary_their_pages() {
    for (format, seed) in FORMATS.into_iter().flat_map(|it| seeds(4).map(move |seed| (it, seed))) {
        let mut fleet = noting_in(format, 20, seed);
        fleet.run_until(10_000, all_are_in_step);
        let (since, leader) = (row(&fleet).notes.unwrap().since, fleet.leader());
        fleet.machine(leader).crash();
        for _ in 0..20 {
            fleet.run(1_000);
            assert!(all_are_in_step(&fleet), "seed {seed}");
        }
        let rows = Vec::from_iter(fleet.promises.latest().table.rows().cloned());
        fleet.run(2_000);
        for notary in fleet.notaries().into_iter().filter(|&it| it != leader) {
            let kept = &fleet.machine(notary).notes_kept;
            let has_page = |it: &Row| kept.contains(&(it.head.signer, it.notes.unwrap().last));
            assert!(rows.iter().all(|it| has_page(it) == (format == Format::Third)));
        }

        fleet.machines.iter_mut().for_each(|machine| machine.crash());
        let height = fleet.promises.height();
        fleet.start_all();
        fleet.run_until(15_000, |it| it.promises.height() > height + 3);
        assert!(
            all_are_in_step(&fleet) && row(&fleet).notes.unwrap().since == since,
            "seed {seed}"
        );
    }
}

#[test]
fn notes_that_do_not_go_on_hold_up_no_head_and_start_again_after_a_minute() {
    let mut fleet = noting(Fleet::healthy(7, 1));
    fleet.run_until(10_000, all_are_in_step);
    fleet.machine(OWNER).stuck = true;
    fleet.run(4_000);
    let before = row(&fleet);
    fleet.machine(OWNER).lose_log(&before);
    fleet.machine(OWNER).stuck = false;
    fleet.run(30_000);
    assert!(fleet.is_healthy() && row(&fleet).notes == before.notes);
    fleet.run_until(40_000, all_are_in_step);
    assert!(row(&fleet).notes.unwrap().since > before.head.body.closed);
}

#[test]
fn a_leader_that_leaves_out_the_notes_is_replaced_before_any_are_lost() {
    let sizes = [7, 20, 60].into_iter().flat_map(|it| seeds(2).map(move |seed| (it, seed)));
    for ((nodes, seed), format) in sizes.flat_map(|it| FORMATS.map(|format| (it, format))) {
        let mut fleet = noting_in(format, nodes, seed);
        fleet.run_until(10_000, all_are_in_step);
        let (since, liar) = (row(&fleet).notes.unwrap().since, fleet.leader());
        fleet.machine(liar).lie = Some(Lie::LeavesOutNotes);
        assert!(fleet.run(20_000) < 5_000);
        assert!(fleet.leader() != liar && all_are_in_step(&fleet), "{nodes} nodes, seed {seed}");
        assert_eq!(row(&fleet).notes.unwrap().since, since);
    }
}

#[test]
fn no_leader_can_seal_one_nodes_head_without_its_notes() {
    for (nodes, seed) in [7, 20, 60].into_iter().flat_map(|it| seeds(2).map(move |seed| (it, seed)))
    {
        let mut fleet = noting(Fleet::healthy(nodes, seed));
        fleet.run_until(10_000, all_are_in_step);
        let liar = fleet.leader();
        let victim = NodeId(u16::from(liar == NodeId(0)));
        fleet.machine(liar).lie = Some(Lie::LeavesOutNotesOf(victim));
        for _ in 0..100 {
            assert!(
                fleet.run(200) < 10_000 && all_are_in_step(&fleet),
                "{nodes} nodes, seed {seed}"
            );
        }
        assert!(fleet.leader() != liar && fleet.is_healthy(), "{nodes} nodes, seed {seed}");
    }
}

#[test]
fn no_leader_can_alter_the_fleets_notes() {
    for seed in seeds(3) {
        let mut fleet = noting(Fleet::healthy(20, seed));
        let liar = fleet.leader();
        fleet.machine(liar).lie = Some(Lie::AltersFleetNotes);
        fleet.run(1_500);
        let height = fleet.promises.height();
        assert!(fleet.run(10_000) < 6_000 && fleet.promises.height() > height + 5);
        let later = fleet.promises.seals.range(height + 1..);
        assert!(later.into_iter().all(|(_, (seal, _))| seal.header.leader != liar), "seed {seed}");
    }
}

#[test]
fn a_notary_that_was_away_votes_again_although_a_liar_withholds_the_fleets_notes() {
    for seed in seeds(4) {
        let mut fleet = noting(Fleet::healthy(20, seed));
        let [away, liar, one, other, ..] = fleet.notaries()[..] else { panic!() };
        fleet.machine(liar).lie = Some(Lie::WithholdsFleetNotes);
        fleet.machine(away).crash();
        fleet.run(10_000);
        fleet.start(away);
        fleet.run(5_000);
        // No quorum is left without it.
        [one, other].into_iter().for_each(|node| fleet.machine(node).crash());
        let height = fleet.promises.height();
        fleet.run_until(15_000, |fleet| fleet.promises.height() > height + 5);
    }
}

#[test]
fn a_notary_that_passes_on_heads_without_notes_keeps_none_out_and_unseats_no_leader() {
    for seed in seeds(4) {
        let mut fleet = noting(Fleet::healthy(20, seed));
        fleet.run_until(10_000, all_are_in_step);
        let leader = fleet.leader();
        let liar = fleet.notaries().into_iter().find(|&it| it != leader).unwrap();
        fleet.machine(liar).lie = Some(Lie::LeavesOutNotes);
        for _ in 0..30 {
            fleet.run(1_000);
            assert!(fleet.leader() == leader && all_are_in_step(&fleet), "seed {seed}");
        }
    }
}

#[test]
fn a_leader_keeps_its_place_while_nodes_have_no_notes_to_show() {
    let mut fleet = Fleet::healthy(20, 1);
    fleet.machine(OWNER).has_notes = true;
    let leader = fleet.leader();
    for _ in 0..30 {
        fleet.run(1_000);
        assert_eq!(fleet.leader(), leader);
    }
}

/// Notaries of release 0.3.0 could not read such a seal.
#[test]
fn no_notes_are_sealed_before_the_third_roster_format() {
    let mut fleet = Fleet::in_format(Format::Second, 7, 1, 0);
    fleet.machine(OWNER).has_notes = true;
    fleet.start_all();
    fleet.run(10_000);
    assert!(fleet.promises.height() > 3);
    assert!(fleet.promises.latest().table.rows().all(|row| row.notes.is_none()));
}

fn noting_in(format: Format, nodes: u16, seed: u64) -> Fleet {
    let mut fleet = Fleet::in_format(format, nodes, seed, 0);
    fleet.start_all();
    fleet.run_until(5_000, Fleet::is_healthy);
    noting(fleet)
}

fn noting(mut fleet: Fleet) -> Fleet {
    fleet.machines.iter_mut().for_each(|machine| machine.has_notes = true);
    fleet
}

fn row(fleet: &Fleet) -> Row {
    fleet.promises.latest().table.row(OWNER).unwrap().clone()
}

fn all_are_in_step(fleet: &Fleet) -> bool {
    fleet.promises.latest().table.rows().all(is_in_step)
}

fn is_in_step(row: &Row) -> bool {
    row.notes.is_some_and(|it| it.until == row.head.body.closed)
}
