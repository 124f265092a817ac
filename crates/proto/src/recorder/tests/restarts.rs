use std::sync::Arc;

use inquest_log::{Record, ResetReason};
use inquest_roster::Standing;

use super::wire::{Wire, originations, route};
use crate::{Auditor, Conduct, Scene};

#[test]
fn a_quick_restart_keeps_every_record_and_every_link() {
    let mut wire = Wire::line(3, 0);
    wire.run(1_200);
    wire.write(0, originations(0..5), true);
    wire.write(1, originations(5..6), true);
    wire.run(20);
    let before = wire.records(1);
    wire.restart(1);
    assert_eq!(wire.records(1)[..before.len()], before);
    assert!(wire.holds(1, &route(5)) && wire.holds(1, &route(0)));
    wire.run(2_500);
    assert!((0..6).all(|number| wire.holds(2, &route(number))));
    assert_eq!([1, 2].map(|index| wire.resets(index)), [[], []]);
    wire.audit();
}

#[test]
fn a_restart_recalls_a_state_of_several_batches_in_order() {
    let mut wire = Wire::line(2, 0);
    wire.write(0, originations(0..9_000), true);
    wire.run(100);
    wire.write(0, originations(9_000..18_000), true);
    wire.run(100);
    wire.write(0, originations(0..9_000), false);
    wire.run(2_000);
    assert!(wire.records(0).len() > 70_000);
    wire.restart(0);
    assert!((0..18_000).step_by(97).all(|n| wire.holds(0, &route(n)) == (n >= 9_000)));
}

#[test]
fn a_restart_after_a_long_outage_dates_its_resets_at_the_return() {
    let mut wire = Wire::line(2, 0);
    wire.write(0, originations(0..1), true);
    wire.run(1_500);
    wire.ends[1].paused_until = wire.now.plus_ms(60_000);
    wire.run(30_000);
    wire.restart(1);
    let [(ResetReason::Restarted, time)] = wire.resets(1)[..] else {
        panic!("{:?}", wire.resets(1))
    };
    assert_eq!(time, wire.now);
    wire.audit();
}

#[test]
fn nothing_is_sent_when_the_sync_fails() {
    let mut wire = Wire::line(2, 0);
    wire.run(100);
    wire.ends[0].disk.broken = true;
    wire.write(0, originations(0..1), true);
    assert!(wire.tick(0).is_err());
    assert_eq!(wire.counters(0).commitments_signed, 0);
    wire.restart(0);
    wire.run(2_000);
    assert!(!wire.holds(0, &route(0)) && !wire.holds(1, &route(0)));
}

#[test]
fn quarantine_retracts_what_a_peer_said_and_readmission_brings_it_back() {
    let mut wire = Wire::line(3, 0);
    wire.write(0, originations(0..1), true);
    wire.write(2, originations(2..3), true);
    wire.run(500);
    wire.amend(|roster| roster.nodes[0].standing = Standing::Quarantined);
    wire.run(10);
    assert!(!wire.holds(2, &route(0)));
    assert_eq!(wire.resets(1)[0].0, ResetReason::Excluded);
    wire.run(10_000);
    assert!(!wire.holds(2, &route(0)) && !wire.holds(0, &route(2)));
    wire.amend(|roster| roster.nodes[0].standing = Standing::Active);
    wire.run(3_000);
    assert!(wire.holds(2, &route(0)) && wire.holds(0, &route(2)));
    wire.audit();
}

#[test]
fn new_rules_apply_to_what_already_stands_and_survive_a_restart() {
    let mut wire = Wire::line(2, 0);
    wire.write(0, originations(0..1), true);
    wire.run(500);
    wire.amend(|roster| {
        roster.program +=
            "derived known(prefix: prefix).\nrule know: known(P) :- route(P, _, _, _).\n";
    });
    wire.run(10);
    assert!(wire.holds(0, "known(10.0.0.0/32)") && wire.holds(1, "known(10.0.0.0/32)"));
    wire.restart(0);
    wire.run(2_500);
    assert!(wire.holds(0, "known(10.0.0.0/32)") && wire.holds(1, "known(10.0.0.0/32)"));
    wire.audit();
}

#[test]
fn a_shorter_hold_time_convicts_nobody() {
    let mut wire = Wire::line(2, 0);
    wire.write(0, originations(0..1), true);
    wire.run(500);
    wire.cuts.insert((0, 1));
    wire.run(3_000);
    wire.amend(|roster| roster.timing.hold_ms = 2_000);
    wire.run(2_000);
    assert!(!wire.holds(1, &route(0)));
    wire.audit();
}

#[test]
fn a_node_goes_on_while_a_snapshot_is_packed_and_a_restart_then_loses_nothing() {
    for restart_after_ms in [5, 30, 60, 1_500] {
        let mut wire = Wire::line(2, 0);
        wire.write(0, originations(0..100), true);
        for _ in 0..1_000 {
            wire.run(u64::from(!wire.ends[0].recorder.scribe.packer.is_closing()));
        }
        wire.write(0, originations(100..101), true);
        wire.run(3);
        assert!(wire.ends[0].recorder.scribe.packer.is_closing() && wire.holds(1, &route(100)));
        wire.run(restart_after_ms);
        let before = wire.records(0);
        wire.restart(0);
        assert_eq!(wire.records(0)[..before.len()], before);
        wire.run(3_000);
        assert!(wire.holds(1, &route(100)));
        wire.audit();
    }
}

#[test]
fn a_witness_proves_a_hidden_record_whose_block_was_packed_after_a_restart() {
    struct HidesWithdrawals;
    impl Conduct for HidesWithdrawals {
        fn indexes(&self, _: &Scene, record: &Record) -> bool {
            self.indexed(record)
        }

        fn indexed(&self, record: &Record) -> bool {
            record.entry.event().is_none_or(|event| event.present)
        }
    }

    let mut wire = Wire::line(1, 0);
    wire.conduct = Arc::new(HidesWithdrawals);
    wire.restart(0);
    wire.write(0, originations(0..1), true);
    wire.run(1_200);
    let packed = wire.view(0, |view| view.head.body.end);
    wire.write(0, originations(0..1), false);
    wire.run(20);
    assert_eq!(wire.view(0, |view| view.head.body.end), packed, "only the journal has it");
    wire.restart(0);
    let proven = wire.view(0, |view| {
        let mut auditor = Auditor::new(view.node());
        let audit = |number| auditor.read_block(view.cluster, view.head, view.pages, number);
        (0..view.head.body.blocks).flat_map(audit).flatten().count()
    });
    assert_eq!(proven, 1);
}

#[test]
fn a_loss_is_admitted_in_the_seal_whether_or_not_the_log_has_records() {
    for nodes in [1, 2] {
        let mut wire = Wire::line(nodes, 0);
        wire.run(2_000);
        let head = wire.ends[0].recorder.head();
        assert!((head.end == 0) == (nodes == 1) && head.blocks > 0);
        let spans = [head.closed, inquest_roster::Time(0)]
            .map(|from| Some(inquest_check::LostSpan { from, until: wire.now }));
        assert_eq!(wire.losses_to_admit(0), spans);
    }
}

#[test]
fn a_roster_version_with_the_same_rules_evaluates_nothing() {
    let rules = inquest_rules::ROUTING.to_owned()
        + "input bogon(range: prefix).\ninput heard(p: prefix).\nderived suspect(p: prefix).\n\
           rule screen: suspect(P) :- heard(P), bogon(Range), P in Range.\n";
    let mut wire = Wire::with_rules(2, 0, &rules);
    wire.run(100);
    // No one step can compare each prefix with each range.
    wire.state_bytes = 4 << 20;
    wire.restart(0);
    let prefixes = |table: &'static str, first: u32| {
        (0..1_500).map(move |it| format!("{table}({first}.{}.{}.0/24)", it >> 8, it & 255))
    };
    for tuple in prefixes("bogon", 100).chain(prefixes("heard", 11)) {
        wire.put(0, &tuple);
    }
    wire.run(1_500);
    assert_eq!(wire.ends[0].refusals, [""; 0]);
    wire.amend(|roster| roster.timing.retention_ms += 1);
    wire.tick(0).unwrap();
    wire.write(0, originations(0..1), true);
    wire.run(2_500);
    assert!(wire.holds(1, &route(0)));
    wire.view(0, |view| {
        let mut auditor = Auditor::new(view.node()).with_limit(wire.state_bytes);
        for number in 0..view.head.body.blocks {
            assert!(
                auditor.read_block(view.cluster, view.head, view.pages, number).unwrap().is_empty()
            );
        }
    });
}

/// Earlier releases replay so, and so does the rebuilding of a compacted block.
#[test]
fn evaluating_every_key_at_each_roster_version_gives_the_same_log() {
    let mut wire = Wire::line(3, 0);
    wire.write(0, originations(0..3), true);
    wire.run(1_500);
    // The reset changes sends in the tick of the upgrade.
    wire.amend(|roster| roster.nodes[0].standing = Standing::Quarantined);
    wire.run(1_500);
    let (records, program) = (wire.records(1), wire.cluster.latest_program());
    let node = inquest_roster::NodeId(1);
    let (mut engine, mut events) = (inquest_rules::Engine::new(program.clone(), node), Vec::new());
    for record in records.iter().filter(|it| it.entry.opens_step()) {
        record.entry.run(&mut engine, (node, program), record.position, &mut events);
    }
    assert!(events.iter().eq(records.iter().filter_map(|it| it.entry.event())));
    assert!(!wire.holds(2, &route(0)));
}
