//! A quorum that comes back after a stall, on a network that a large seal fills for seconds.

mod fleet;

use fleet::{Fleet, Pace};
use inquest_check::seal::{Row, Seal};
use rayon::prelude::*;

/// What follows once two fifths of the notaries are back from a pause.
#[derive(Debug)]
struct Comeback {
    /// Until the horizon is within 10 s for good.
    took_ms: u64,
    /// The most nodes that a seal has passed by.
    overdue: usize,
    /// Of the nodes that were not paused, those whose notes are still missing at the end.
    without_notes: usize,
    sent_mb: u64,
}

/// It ends once the horizon has been within 10 s for `calm_ms`.
fn come_back(nodes: u16, bytes_per_us: u64, pause_ms: u64, calm_ms: u64) -> Comeback {
    let mut fleet = Fleet::with_history(nodes, 1, 0b111_1111_1110_0000);
    for machine in &mut fleet.machines {
        let pace = Pace { message_us: 50, bytes_per_us };
        (machine.pace, machine.has_notes, machine.blocks_per_input) = (Some(pace), true, Some(2));
    }
    fleet.start_all();
    fleet.run_until(20_000, Fleet::is_healthy);
    fleet.run(2_000);
    let (back, mut paused) = (fleet.now().plus_ms(pause_ms), fleet.notaries());
    paused.truncate(paused.len() * 2 / 5);
    paused.iter().for_each(|&node| fleet.machine(node).pause_until(back));
    fleet.run(pause_ms);

    let sent = |fleet: &Fleet| fleet.machines.iter().map(|it| it.usage.sent_bytes).sum::<u64>();
    let (height, sent_before, mut stale_at) = (fleet.promises.height(), sent(&fleet), back);
    while fleet.now().ms_since(stale_at) < calm_ms && fleet.now().ms_since(back) < 90_000 {
        stale_at = if fleet.run(250) > 10_000 { fleet.now() } else { stale_at };
    }
    let passed_by = |seal: &Seal| {
        seal.table.rows().filter(|it| it.head.body.closed < seal.header.horizon).count()
    };
    let lacks_notes = |row: &&Row| {
        !paused.contains(&row.head.signer) && row.notes.unwrap().until < row.head.body.closed
    };
    Comeback {
        took_ms: stale_at.ms_since(back),
        overdue: fleet.promises.seals.range(height..).map(|it| passed_by(&it.1.0)).max().unwrap(),
        without_notes: fleet.promises.latest().table.rows().filter(lacks_notes).count(),
        sent_mb: (sent(&fleet) - sent_before) >> 20,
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
}

/// `SEAL_NODES=2400` takes most of an hour.
#[test]
#[ignore = "a measurement"]
fn measure_the_return_of_a_quorum() {
    let nodes = std::env::var("SEAL_NODES").map_or(600, |it| it.parse().unwrap());
    [24_000, 45_000, 180_000].into_par_iter().for_each(|pause_ms| {
        let bytes_per_us = 8 + u64::from(nodes) / 75;
        let Comeback { took_ms, overdue, without_notes, sent_mb } =
            come_back(nodes, bytes_per_us, pause_ms, 20_000);
        println!(
            "{nodes} nodes, {bytes_per_us} MB/s, a pause of {pause_ms} ms: back after {took_ms} ms, \
             {overdue} passed by, {without_notes} without notes, {sent_mb} MB sent"
        );
    });
}
