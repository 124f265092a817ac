use std::collections::BTreeMap;

use super::wire::{Wire, originations};
use crate::{Change, Output};

fn apply(state: &mut BTreeMap<Vec<u8>, Change>, changes: Vec<Change>) {
    for change in changes {
        let before = state.remove(change.tuple.key());
        assert!(before.map_or(change.present, |it| it.position < change.position), "{change:?}");
        state.extend(change.present.then(|| (change.tuple.key().to_vec(), change)));
    }
}

#[test]
fn a_large_state_is_copied_over_many_ticks_while_it_changes() {
    for changes_rules in [false, true] {
        let mut wire = Wire::line(1, 0);
        wire.write(0, originations(0..1_000), true);
        wire.run(100);
        let program = wire.cluster.latest_program().clone();
        let tables = ["route", "originate"].map(|name| program.table_named(name).unwrap().id);
        wire.ends[0].recorder.limits.copied_rows = 100;
        wire.ends[0].recorder.watch(1, tables.to_vec());
        let copy_in_tick = |wire: &mut Wire| {
            let (now, end, mut out) = (wire.moment(0), &mut wire.ends[0], Vec::new());
            end.recorder.tick(now, &mut end.disk, &mut out).unwrap();
            out.into_iter().find_map(|output| {
                let Output::Standing { tuples, since, .. } = output else { return None };
                let mut state = BTreeMap::new();
                [tuples, since].into_iter().for_each(|changes| apply(&mut state, changes));
                Some(state)
            })
        };
        let (ticks, copied) = (0..100)
            .find_map(|tick| {
                wire.now = wire.now.plus_ms(50);
                wire.write(0, originations(tick * 40..tick * 40 + 9), false);
                wire.write(0, originations(1_000 + tick * 3..1_003 + tick * 3), true);
                if changes_rules && tick == 6 {
                    wire.amend(|roster| roster.program += "input drain().\n");
                }
                Some((tick, copy_in_tick(&mut wire)?))
            })
            .unwrap();
        assert!(ticks > 15, "{ticks} ticks");
        wire.ends[0].recorder.limits.copied_rows = usize::MAX;
        wire.ends[0].recorder.watch(2, tables.to_vec());
        assert_eq!(Some(copied), copy_in_tick(&mut wire));
    }
}
