//! Measures what sealing costs, on a virtual network with 10 to 20 ms round trips and 1 Gbit/s for
//! each node. Every node has one core, and is busy for the CPU time that its work really takes here.
//! Sockets, TLS and disks are left out.
//!
//!     cargo run --release -p inquest-seal --example scale -- NODES SECONDS [liars]
//!
//! With `liars`, 5% of the nodes, all of them notaries and the leader among them, turn bad.

#[path = "../tests/fleet/mod.rs"]
mod fleet;

use fleet::{Fleet, Lie, Machine, Network, Usage};
use rand::seq::SliceRandom;

/// Has 10 peaks, about as many as a log of 30 days has on average.
const BLOCKS: u64 = 0b111_1111_1110_0000;
/// As in the standard load.
const BLOCKS_PER_INPUT: u64 = 4;

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let usage = "usage: scale NODES SECONDS [liars]";
    let number = |index| arguments.get(index).and_then(|text: &String| text.parse().ok());
    let (nodes, seconds): (u16, u16) = number(0).zip(number(1)).expect(usage);

    let mut fleet = Fleet::with_history(nodes, 1, BLOCKS);
    fleet.network = Network { delay_ms: 5..=10, loss: 0.0, metered: true };
    for machine in &mut fleet.machines {
        (machine.has_notes, machine.blocks_per_input) = (true, Some(BLOCKS_PER_INPUT));
    }
    fleet.start_all();
    let first_ms = fleet.run_until(60_000, |fleet| fleet.promises.height() > 0);
    let all_ms = first_ms + fleet.run_until(60_000, Fleet::is_healthy);
    let notaries = fleet.notaries();
    println!("{nodes} nodes, {} notaries", notaries.len());
    println!("first seal after {first_ms} ms, every node sealed after {all_ms} ms");
    fleet.run(4_000);

    if arguments.get(2).is_some_and(|word| word == "liars") {
        corrupt(&mut fleet);
    }
    fleet.machines.iter_mut().for_each(|machine| machine.usage = Usage::default());
    let height = fleet.promises.height();
    let mut rows_ms = 0;
    let mut lags_ms = Vec::new();
    for _ in 0..u32::from(seconds) * 20 {
        lags_ms.push(fleet.run(50));
        rows_ms = rows_ms.max(fleet.worst_row_lag_ms());
    }
    let seals = fleet.promises.seals.range(height + 1..).map(|(_, entry)| entry);
    let delays_ms: Vec<_> = seals.map(|(seal, at)| at.ms_since(seal.header.time)).collect();
    println!("{} seals; proposal to seal {}", delays_ms.len(), spread(delays_ms));
    println!("horizon behind {}; worst row {rows_ms} ms", spread(lags_ms));

    let leader = fleet.leader();
    let seated = |machine: &Machine| notaries.contains(&machine.node);
    print_usage("node", &fleet, seconds, |machine| !seated(machine));
    print_usage("notary", &fleet, seconds, |machine| seated(machine) && machine.node != leader);
    print_usage("leader", &fleet, seconds, |machine| machine.node == leader);
    print_usage("mean", &fleet, seconds, |_| true);
}

fn corrupt(fleet: &mut Fleet) {
    let mut notaries = fleet.notaries();
    notaries.shuffle(&mut fleet.rng);
    notaries.sort_by_key(|&notary| notary != fleet.leader());
    let liars = notaries.iter().take(fleet.rosters.duties().max_liars());
    for (&liar, &lie) in liars.zip(Lie::FILTERS.iter().cycle()) {
        fleet.machine(liar).lie = Some(lie);
    }
}

fn spread(mut ms: Vec<u64>) -> String {
    ms.sort_unstable();
    let at = |index| ms.get(index).copied().unwrap_or(0);
    format!("median {} ms, worst {} ms", at(ms.len() / 2), at(ms.len().saturating_sub(1)))
}

fn print_usage(name: &str, fleet: &Fleet, seconds: u16, belongs: impl Fn(&Machine) -> bool) {
    let group: Vec<_> = fleet.machines.iter().filter(|machine| belongs(machine)).collect();
    let mean = |of: fn(&Usage) -> u64| {
        group.iter().map(|machine| of(&machine.usage)).sum::<u64>() as f64
            / group.len().max(1) as f64
    };
    let rate = |of| mean(of) / f64::from(seconds);
    println!(
        "{name:7}{:6.2}% of a core {:8.1} kB/s and {:6.1} messages/s to {:4.0} peers {:7.1} kB/s saved",
        rate(|usage| usage.cpu_us) / 1e4,
        rate(|usage| usage.sent_bytes) / 1e3,
        rate(|usage| usage.sent_messages),
        mean(|usage| usage.peers.len() as u64),
        rate(|usage| usage.saved_bytes) / 1e3,
    );
}
