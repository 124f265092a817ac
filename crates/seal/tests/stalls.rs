//! A quorum that comes back after a stall, on a network that a large seal fills for seconds.

mod fleet;

use fleet::{Fleet, Lie, Pace};
use inquest_check::seal::{Row, Seal};
use inquest_roster::NodeId;
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// What follows once two fifths of the notaries are back from a pause.
#[derive(Debug)]
struct Comeback {
    /// Until the horizon is within 10 s for good.
    took_ms: u64,
    /// The most nodes that a seal has passed by, since the fleet's start.
    overdue: usize,
    /// Of the nodes that were not paused, those whose notes are still missing at the end.
    without_notes: usize,
    /// How many seals have taken more than one round since.
    new_leaders: usize,
    largest_changes_kb: usize,
}

fn started(nodes: u16, bytes_per_us: u64) -> Fleet {
    let mut fleet = Fleet::paced(nodes, 1, Pace { message_us: 50, bytes_per_us }, 2);
    let last = *fleet.notaries().last().unwrap();
    fleet.machine(last).is_traced = true;
    fleet.start_all();
    fleet.run_until(20_000, Fleet::is_healthy);
    fleet.run(2_000);
    fleet
}

/// The pause begins between two seals, so the leader is replaced. Returns who was paused.
fn stall(fleet: &mut Fleet, pause_ms: u64) -> Vec<NodeId> {
    let height = fleet.promises.height();
    fleet.run_until(5_000, |it| it.promises.height() > height);
    let (back, mut paused) = (fleet.now().plus_ms(pause_ms), fleet.notaries());
    paused.truncate(paused.len() * 2 / 5);
    paused.iter().for_each(|&node| fleet.machine(node).pause_until(back));
    fleet.run(pause_ms);
    paused
}

/// Runs until the horizon has been within 10 s for `calm_ms`. Returns when that began.
fn calm_down(fleet: &mut Fleet, calm_ms: u64) -> u64 {
    let (back, mut stale_at) = (fleet.now(), fleet.now());
    while fleet.now().ms_since(stale_at) < calm_ms && fleet.now().ms_since(back) < 90_000 {
        stale_at = if fleet.run(250) > 10_000 { fleet.now() } else { stale_at };
    }
    stale_at.ms_since(back)
}

fn most_passed_by(fleet: &Fleet) -> usize {
    let passed_by = |seal: &Seal| {
        seal.table.rows().filter(|it| it.head.body.closed < seal.header.horizon).count()
    };
    fleet.promises.seals.values().map(|it| passed_by(&it.0)).max().unwrap()
}

fn come_back(nodes: u16, bytes_per_us: u64, pause_ms: u64, calm_ms: u64) -> Comeback {
    let mut fleet = started(nodes, bytes_per_us);
    let paused = stall(&mut fleet, pause_ms);
    let (height, took_ms) = (fleet.promises.height() + 1, calm_down(&mut fleet, calm_ms));
    let lacks_notes = |row: &&Row| {
        !paused.contains(&row.head.signer) && row.notes.unwrap().until < row.head.body.closed
    };
    Comeback {
        took_ms,
        overdue: most_passed_by(&fleet),
        without_notes: fleet.promises.latest().table.rows().filter(lacks_notes).count(),
        new_leaders: fleet
            .promises
            .seals
            .range(height..)
            .filter(|it| it.1.0.certificate.round > 0)
            .count(),
        largest_changes_kb: fleet.promises.largest_changes >> 10,
    }
}

#[test]
fn the_large_seal_after_a_short_stall_passes_nobody_by() {
    let it = come_back(200, 6, 24_000, 4_000);
    assert!(it.took_ms < 10_000 && it.overdue == 0 && it.without_notes == 0, "{it:?}");
}

#[test]
fn the_first_seal_after_a_long_stall_is_small_and_the_notes_follow() {
    let it = come_back(200, 9, 90_000, 35_000);
    assert!(it.took_ms < 5_000 && it.overdue == 0 && it.without_notes == 0, "{it:?}");
    assert!(it.new_leaders <= 1, "the leader was blamed for the notes that nodes held back");
}

/// It is just short enough for a seal to check every header.
#[test]
fn no_seal_of_a_large_fleet_grows_with_the_stall() {
    let it = come_back(600, 16, 28_000, 1_000);
    assert!(it.largest_changes_kb < 1_024 && it.took_ms < 5_000 && it.overdue == 0, "{it:?}");
}

/// The stall is too short for an outage. The hold-up begins before, with or after the new leader's round.
#[test]
fn a_leader_that_was_held_up_reads_its_reports_before_it_proposes() {
    let stalled = || {
        let mut fleet = started(200, 100);
        stall(&mut fleet, 5_000);
        fleet
    };
    let mut rehearsal = stalled();
    rehearsal.run(1_000);
    let leader = rehearsal.leader();
    [0, 8, 16, 32].into_par_iter().for_each(|after_ms| {
        let mut fleet = stalled();
        fleet.run(after_ms);
        let back = fleet.now().plus_ms(450);
        fleet.machine(leader).pause_until(back);
        fleet.run(2_000);
        assert_eq!((fleet.leader(), most_passed_by(&fleet)), (leader, 0), "after {after_ms} ms");
    });
}

/// The leader cannot read all reports in the time that the others give it.
#[test]
#[should_panic(expected = "running nodes were passed by")]
fn known_issue_busy_notaries_pass_nobody_by_after_a_short_stall() {
    let mut fleet = started(200, 100);
    stall(&mut fleet, 4_000);
    for notary in fleet.notaries() {
        fleet.machine(notary).pace = Some(Pace { message_us: 5_000, bytes_per_us: 100 });
    }
    let height = fleet.promises.height();
    fleet.run_until(20_000, |it| it.promises.height() > height + 1);
    assert_eq!(most_passed_by(&fleet), 0, "running nodes were passed by");
}

/// The first leader after the stall proposes late, and keeps saying that it is up.
#[test]
fn a_liar_cannot_live_off_the_time_for_a_stall() {
    let stalled = || {
        let mut fleet = started(200, 100);
        stall(&mut fleet, 15_000);
        fleet
    };
    let mut rehearsal = stalled();
    calm_down(&mut rehearsal, 1_000);
    let liar = rehearsal.leader();
    for late_ms in [1_000, 2_500, 3_200] {
        let mut fleet = stalled();
        fleet.machine(liar).lie = Some(Lie::Slow(late_ms));
        let took_ms = calm_down(&mut fleet, 12_000);
        assert!(took_ms < 8_000, "{late_ms} ms late: {took_ms}");
    }
}

/// Nothing that either side has sent meanwhile arrives, and by then wishes are repeated only every few seconds.
#[test]
fn sealing_resumes_soon_after_a_long_cut() {
    let mut fleet = started(600, 100);
    let notaries = fleet.notaries();
    for cut_ms in [15_000, 16_000] {
        notaries.iter().step_by(2).for_each(|&it| fleet.machine(it).side = 1);
        fleet.run(cut_ms);
        fleet.machines.iter_mut().for_each(|it| it.side = 0);
        let height = fleet.promises.height();
        fleet.run_until(1_500, |it| it.promises.height() > height);
        fleet.run_until(10_000, Fleet::is_healthy);
    }
}

/// Three more seals are made while it checks a ledger.
#[test]
fn a_notary_that_was_away_catches_up_although_ledgers_take_long() {
    let mut fleet = started(480, 100);
    for away_ms in [9_000, 3_000] {
        let notary = fleet.notaries().into_iter().find(|&it| it != fleet.leader()).unwrap();
        (fleet.machine(notary).side, fleet.machine(notary).ledger_ms) = (1, 3_000);
        fleet.run(away_ms);
        fleet.machine(notary).side = 0;
        let votes = |it: &Fleet| {
            let machine = &it.machines[notary.index()];
            assert_eq!(machine.sealing().halt, None);
            it.promises.last_vote(notary) >= it.promises.height()
        };
        fleet.run_until(if away_ms < 6_000 { 2_500 } else { 7_000 }, votes);
    }
}

/// `SEAL_CASES` has the nodes, the MB/s and the pause in seconds of each run, as in `600,16,24 2400,40,180`.
#[test]
#[ignore = "a measurement"]
fn measure_the_return_of_a_quorum() {
    let cases = std::env::var("SEAL_CASES").unwrap_or("600,16,8 600,16,24 600,16,180".into());
    Vec::from_iter(cases.split(' ')).into_par_iter().for_each(|case| {
        let numbers: Vec<u64> = case.split(',').map(|it| it.parse().unwrap()).collect();
        let it = come_back(numbers[0] as u16, numbers[1], numbers[2] * 1_000, 15_000);
        println!("{case}: {it:?}");
    });
}
