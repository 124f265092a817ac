//! Pauses that begin while a heartbeat is on its way out, so that it arrives with the renewals.

use super::wire::{Wire, originations};

const PAUSE_MS: u64 = 7_000;

#[test]
fn a_heartbeat_from_just_before_a_pause_resets_no_link() {
    let timings = [1, 2, 5, 12].map(|late_ms| [0, 1, 4, 300].map(|later_ms| (late_ms, later_ms)));
    for (late_ms, later_ms) in timings.into_iter().flatten() {
        let mut wire = Wire::line(2, 0);
        (0..2).for_each(|node| wire.write(node as usize, originations(node..node + 1), true));
        wire.run(2_500);
        while !wire.is_sending(1) {
            wire.run(1);
        }
        wire.delay_flying(PAUSE_MS + later_ms + late_ms - 1);
        wire.ends[0].paused_until = wire.now.plus_ms(PAUSE_MS);
        wire.ends[1].paused_until = wire.now.plus_ms(PAUSE_MS + later_ms);
        wire.run(PAUSE_MS + 4_000);
        assert_eq!([wire.resets(0), wire.resets(1)], [[], []], "{late_ms} {later_ms}");
        wire.audit();
    }
}
