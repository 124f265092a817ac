//! Promises that the usual questions and checkers do not try, and runs that still break one.

use std::sync::Mutex;

use inquest_check::answer::Status;

use super::no_silent_gaps::is_of_a_sound_log;
use crate::lies::Kind;
use crate::seeded;
use crate::sim::cuts::Cuts;
use crate::sim::plan::{Action, Plan, Stop};
use crate::sim::run::{run_asking_why_not, run_doctoring, run_showing};
use crate::sim::{losses, on_every_core, setup};

/// The seeds have 40 nodes.
#[test]
fn an_absence_on_a_path_through_a_large_fleet_holds_for_the_whole_window() {
    for seed in [9_100_000_010, 6_600_000_014] {
        assert_eq!(run_asking_why_not(seed, 120).violations, []);
    }
}

#[test]
fn a_second_fault_that_no_seal_has_added_excuses_no_other_status() {
    let report = run_doctoring(1_000_000_017, Kind::Equivocate, |answer| {
        let mut second = answer.faults[0].clone();
        second.statements.push("it did so again".to_owned());
        answer.faults.push(second);
        let verified = answer.vertices.iter_mut().filter(|it| it.status == Status::Verified);
        verified.take(1).for_each(|it| it.status = Status::Faulty);
    });
    let kinds = Vec::from_iter(report.violations.iter().map(|it| &*it.kind));
    assert!(kinds.contains(&"has another status in an earlier complete answer"), "{kinds:?}");
}

#[test]
fn a_node_that_kept_its_disk_and_saw_the_last_seal_has_no_doubt() {
    for seed in [9_630_000_526, 7_037_337_908, 6_600_000_224, 6_600_000_156, 6_600_000_002] {
        run_showing(seed, None, Cuts::FEW, |world| {
            for doubt in world.cluster.rosters().doubts() {
                assert!(
                    !is_of_a_sound_log(world, doubt),
                    "a sound log is doubted: {seed} {doubt:?}"
                );
            }
        });
    }
}

/// Each has a restart within seconds of the backup or the restore.
#[test]
fn a_restart_before_the_restore_brings_a_survivor_no_doubt() {
    assert_no_sound_log_is_doubted(
        &[2_444, 2_526, 2_548, 2_692, 2_712].map(|it| 20_000_000_000 + it),
    );
}

#[test]
fn no_marked_restore_leaves_a_sound_log_in_doubt() {
    let seeds = [202, 470, 484, 2_742, 10_294, 47_000_104, 11_000_001_844, 11_000_001_886];
    assert_no_sound_log_is_doubted(&seeds.map(|it| 20_000_000_000 + it));
}

#[test]
#[ignore = "takes minutes"]
fn doubts_sweep() {
    let seeds = losses::seeds("INQUEST_SEEDS", 20_000_000_000..20_000_002_000);
    assert_no_sound_log_is_doubted(&Vec::from_iter(seeds));
}

/// Plays the random runs only up to their first recovery.
fn assert_no_sound_log_is_doubted(seeds: &[u64]) {
    let needless = Mutex::new(Vec::new());
    on_every_core(seeds.len() as u64, |index| {
        let seed = seeds[index as usize];
        let plan = Plan::draw(&mut seeded(seed, "plan", 0), true);
        let mut plan = plan.with_absences(seed, None).with_rollback(seed);
        for (_, action) in &mut plan.timeline {
            if let Action::RestoreQuorum(stop) = action {
                *stop = Stop::MarkedRestore;
            }
        }
        let recovery = plan.timeline.iter().position(|(_, it)| matches!(it, Action::Recover));
        let Some(recovery) = recovery else { return };
        let mut world = setup::world(seed, &plan);
        setup::compromise(&mut world, &plan, None, &mut seeded(seed, "liars", 0));
        world.heal();
        world.run_while_waiting(60_000, |it| it.nodes().all(|node| it.is_recording(node)));
        let began = world.now;
        for (time, action) in &plan.timeline[..=recovery] {
            world.run_until(began.plus_ms(*time));
            world.act(action.clone());
        }
        let mut doubts = world.cluster.rosters().doubts().iter();
        let doubt = doubts.find(|it| is_of_a_sound_log(&world, it));
        needless.lock().unwrap().extend(doubt.map(|it| (seed, it.node.0)));
    });
    assert_eq!(needless.into_inner().unwrap(), []);
}
