//! Wall clocks that step forward, and stay there.

mod fleet;

use fleet::{Fleet, Lie, seeds};

const HOUR_MS: i64 = 3_600_000;

#[test]
fn slow_clocks_that_are_corrected_are_followed_within_a_minute_and_a_half() {
    for seed in seeds(6) {
        let mut fleet = Fleet::new([1, 4, 20, 80][seed as usize % 4], seed);
        fleet.set_clocks(-HOUR_MS);
        fleet.start_all();
        fleet.run(10_000);
        let spare = fleet.notaries().len() - fleet.rosters.duties().quorum();
        if seed % 3 == 0 {
            fleet.notaries()[..spare].iter().for_each(|&notary| fleet.machine(notary).crash());
        } else {
            fleet.network.loss = 0.01;
        }
        fleet.set_clocks(0);
        assert!(fleet.run_until(90_000, Fleet::is_healthy) > 55_000, "seed {seed}");
        assert!(fleet.run(30_000) < 10_000, "seed {seed}");
        assert!(fleet.promises.latest().header.time <= fleet.now().plus_ms(1_000), "seed {seed}");
    }
}

#[test]
fn a_step_that_less_than_a_quorum_has_held_is_not_followed() {
    let mut fleet = Fleet::healthy(20, 1);
    let notaries = fleet.notaries();
    notaries[..4].iter().for_each(|&notary| fleet.machine(notary).clock_error_ms = HOUR_MS);
    fleet.machine(notaries[0]).lie = Some(Lie::ReadsOnlyOwnClock);
    fleet.run(120_000);
    assert!(fleet.promises.latest().header.time < fleet.now().plus_ms(15_000));
}

#[test]
fn short_steps_do_not_add_up_to_a_held_one() {
    let mut fleet = Fleet::healthy(20, 1);
    for _ in 0..3 {
        fleet.set_clocks(HOUR_MS);
        fleet.run(40_000);
        fleet.set_clocks(0);
        fleet.run(5_000);
    }
    assert!(fleet.promises.latest().header.time < fleet.now().plus_ms(15_000));
}
