//! Pauses and restarts that need not reset a link, and ones that must.

use inquest_log::{Commitment, Cursor, Entry, Record, ResetReason};
use inquest_roster::{Format, NodeId, Roster, Standing, Time};
use inquest_rules::{Cause, Event, ROUTING};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::wire::{Wire, originations, route};
use crate::{LinkMessage, Message, Outcome, Output};

/// Every link of the line carries beliefs both ways.
pub fn converged(nodes: usize, seed: u64) -> Wire {
    converged_in(Format::LATEST, nodes, seed)
}

pub fn converged_in(format: Format, nodes: usize, seed: u64) -> Wire {
    let mut wire = Wire::in_format(format, nodes, seed, ROUTING);
    (0..nodes)
        .for_each(|index| wire.write(index, originations(index as u32..index as u32 + 1), true));
    wire.run(2_500 + seed * 137 % 1_000);
    wire
}

/// A fleet is in the second format while it is upgraded.
fn in_each_format<T: Clone>(
    cases: impl IntoIterator<Item = T>,
) -> impl Iterator<Item = (Format, T)> {
    cases.into_iter().flat_map(|case| [(Format::Second, case.clone()), (Format::Third, case)])
}

pub fn pause_all(wire: &mut Wire, ms: u64) {
    for (index, end) in wire.ends.iter_mut().enumerate() {
        end.paused_until = end.paused_until.max(wire.now.plus_ms(ms + 200 * index as u64));
    }
    wire.run(ms);
}

pub fn resets(wire: &Wire) -> Vec<usize> {
    (0..wire.ends.len()).map(|index| wire.resets(index).len()).collect()
}

#[test]
fn a_pause_of_the_whole_fleet_resets_nothing_and_sends_only_what_is_new() {
    for (format, pause_ms) in in_each_format([5_000, 8_000, 50_000]) {
        let mut wire = converged_in(format, 4, 0);
        wire.write(0, originations(10..11), true);
        wire.run(1);
        pause_all(&mut wire, pause_ms);
        wire.write(0, originations(0..1), false);
        let asked = wire.now;
        wire.run(3_000);
        assert_eq!(resets(&wire), [0; 4], "{pause_ms}");
        assert!(wire.holds(3, &route(10)) && !wire.holds(3, &route(0)));
        // The one that was on its way is sent again, if a hold time ran out meanwhile.
        assert_eq!(wire.counters(0).messages_sent, 3 + u64::from(pause_ms >= 8_000), "{pause_ms}");
        let withdrawal =
            wire.records(0).into_iter().find(|it| it.entry.event().is_some_and(|e| !e.present));
        assert!(withdrawal.unwrap().time >= asked);
        wire.audit();
    }
}

#[test]
fn a_leap_of_the_clusters_time_resets_nothing() {
    for (seed, leap_ms) in (0..).zip([5_000, 8_000, 30_000, 3_600_000]) {
        let mut wire = converged(4, seed);
        wire.run(10_000);
        for index in [2, 0, 3, 1] {
            // No message may be on its way for an hour, so one that is forces a reset.
            let count = if leap_ms < 60_000 { index as u32 } else { 0 };
            wire.write(0, originations(10..10 + count), true);
            wire.ends[index].clock_lead_ms = leap_ms;
            wire.run(150);
        }
        wire.run(5_000);
        assert_eq!(resets(&wire), [0; 4], "{leap_ms}");
        assert_eq!(wire.holds(3, &route(12)), leap_ms < 60_000);
        wire.audit();
    }
}

/// The disks fill at another point of the block for each seed, with messages on their way.
#[test]
fn full_disks_are_waited_out_and_only_nodes_that_ran_on_reset_a_link() {
    for (seed, full, expected) in (0..8).map(|seed| match seed % 2 {
        0 => (seed, 0..4, [0, 0, 0, 0]),
        _ => (seed, 0..2, [0, 0, 1, 0]),
    }) {
        let mut wire = converged(4, seed);
        for number in 10..20 {
            wire.write(0, originations(10 * number..10 * number + 10), true);
            wire.run(3);
        }
        full.clone().for_each(|index| wire.ends[index].disk.is_full = true);
        wire.write(1, originations(7..8), true);
        wire.run(50_000);
        assert!(!wire.ends[1].recorder.has_room() && !wire.holds(2, &route(7)));
        full.for_each(|index| wire.ends[index].disk.is_full = false);
        wire.run(6_000);
        assert_eq!(resets(&wire), expected, "seed {seed}");
        assert!(
            [7, 0, 199].iter().all(|&it| wire.holds(3, &route(it))) && wire.holds(0, &route(3))
        );
        wire.audit();
    }
}

#[test]
fn a_node_without_seals_goes_on_recording_and_gives_up_only_its_oldest_confirmations() {
    let (mut wire, mut out) = (converged(2, 0), Vec::new());
    wire.confirm(0, &mut Vec::new());
    wire.ends[0].recorder.limits.unconfirmed_writes = 3;
    for number in 10..20 {
        assert!(wire.ends[0].recorder.has_room());
        wire.write(0, originations(number..number + 1), true);
        wire.run(200);
    }
    wire.run(2_000);
    assert!(wire.holds(1, &route(19)));
    wire.confirm(0, &mut out);
    assert_eq!(out.len(), 3);
}

/// Its block is stored as the disk has room again, and sealed while the node waits for a dead peer.
#[test]
fn a_write_that_waited_for_the_disk_is_logged_before_it_is_confirmed() {
    let mut wire = converged(2, 0);
    wire.confirm(0, &mut Vec::new());
    wire.ends[0].disk.is_full = true;
    wire.write(0, originations(7..8), true);
    wire.kill(1);
    wire.run(13_000);
    wire.ends[0].disk.is_full = false;
    let mut out = Vec::new();
    for _ in 0..100 {
        wire.now = wire.now.plus_ms(100);
        let (now, end) = (wire.moment(0), &mut wire.ends[0]);
        end.recorder.tick(now, &mut end.disk, &mut out).unwrap();
        wire.confirm(0, &mut out);
    }
    let outcomes = out.into_iter().filter_map(|output| match output {
        Output::Written { outcome, .. } => Some(outcome),
        _ => None,
    });
    let outcomes: Vec<_> = outcomes.collect();
    assert!(
        matches!(outcomes[..], [Outcome::Logged { .. }, Outcome::Confirmed { .. }]),
        "{outcomes:?}"
    );
}

#[test]
fn a_peer_that_died_in_the_pause_costs_only_its_own_link() {
    let mut wire = converged(4, 0);
    wire.kill(0);
    pause_all(&mut wire, 8_000);
    wire.run(6_000);
    assert_eq!(resets(&wire), [0, 1, 0, 0]);
    assert!(!wire.holds(3, &route(0)) && wire.ends[1].recorder.has_room());
    wire.audit();
}

#[test]
fn a_planned_restart_under_load_resets_nothing() {
    for (format, (seed, down_ms)) in
        in_each_format([0, 300, 2_000, 4_500, 7_000, 11_000].into_iter().enumerate())
    {
        let mut wire = converged_in(format, 3, seed as u64);
        wire.max_delay_ms = 20;
        for number in 10..150 {
            wire.write(number as usize % 2 * 2, originations(number..number + 1), true);
            wire.run(7);
        }
        wire.write(2, originations(2..3), false);
        wire.stop_for(1, down_ms);
        wire.run(3_000);
        assert_eq!(resets(&wire), [0; 3], "{down_ms}");
        assert!(
            (10..150).all(|number| wire.holds(0, &route(number)) && wire.holds(2, &route(number)))
        );
        assert!(!wire.holds(0, &route(2)));
        wire.audit();
    }
}

/// The first two nodes are each stopped for a range of seconds, while the third sends all along.
fn resets_after_restarts(away: [std::ops::Range<u32>; 2]) -> Vec<usize> {
    let mut wire = converged(3, 0);
    for second in 0..25 {
        for (index, away) in away.iter().enumerate() {
            if second == away.start {
                wire.stop(index);
            } else if second == away.end {
                wire.restart(index);
            }
        }
        wire.write(2, originations(10 + second..11 + second), true);
        wire.run(1_000);
    }
    wire.audit();
    resets(&wire)
}

#[test]
fn a_restart_beside_a_neighbour_that_stays_away_costs_only_that_link() {
    assert_eq!(resets_after_restarts([0..7, 0..7]), [0; 3]);
    for away in [[0..99, 0..1], [5..99, 0..7]] {
        assert_eq!(resets_after_restarts(away), [0, 1, 0]);
    }
}

#[test]
fn neighbours_that_restart_at_overlapping_times_keep_their_link() {
    for away in [[0..8, 0..1], [0..8, 2..3], [5..12, 0..7], [5..16, 0..7]] {
        assert_eq!(resets_after_restarts(away), [0; 3], "a link was reset");
    }
}

#[test]
fn so_do_they_at_any_overlap_within_three_hold_times() {
    for (first, start) in
        [1, 4, 7, 11].into_iter().flat_map(|it| [0, 1, 3, 6, 10].map(|at| (it, at)))
    {
        for end in [1, 5, 11].map(|it| start + it).into_iter().filter(|&end| end < 18) {
            for away in [[0..first, start..end], [start..end, 0..first]] {
                assert_eq!(resets_after_restarts(away.clone()), [0; 3], "{away:?}");
            }
        }
    }
}

/// What the second signs as it stops does not reach the first, and nobody may sign further ahead.
#[test]
#[should_panic(expected = "a link was reset")]
fn known_issue_overlapping_restarts_of_over_three_hold_times_keep_their_link() {
    assert_eq!(resets_after_restarts([0..11, 10..21]), [0; 3], "a link was reset");
}

/// The neighbour withdraws a route after it has signed ahead, and then lives or dies.
#[test]
fn saved_renewals_keep_a_withdrawn_route_no_longer_than_three_hold_times() {
    for (format, dies) in in_each_format([false, true]) {
        let mut wire = converged_in(format, 2, 0);
        wire.stop(1);
        wire.run(500);
        wire.write(0, originations(0..1), false);
        wire.run(500);
        if dies {
            wire.kill(0);
        }
        wire.run(7_000);
        wire.restart(1);
        wire.run(if dies { 10_100 } else { 500 });
        assert!(!wire.holds(1, &route(0)));
        assert_eq!(wire.resets(1).len(), usize::from(dies));
        wire.run(2_000);
        wire.audit();
    }
}

#[test]
fn stops_at_any_moment_under_load_convict_nobody_and_converge() {
    for (format, seed) in in_each_format(0..30) {
        let (mut wire, mut rng) = (converged_in(format, 3, seed), ChaCha8Rng::seed_from_u64(seed));
        if seed % 2 == 0 {
            (wire.loss, wire.duplication, wire.max_delay_ms) = (0.03, 0.05, 60);
        }
        let mut is_down = [false; 3];
        for _ in 0..30 {
            for _ in 0..4 {
                wire.run(rng.random_range(0..40));
                for index in [0, 2] {
                    let number = 10 * index as u32 + rng.random_range(10..16);
                    if !is_down[index] && wire.ends[index].recorder.has_room() {
                        wire.write(index, originations(number..number + 1), rng.random());
                    }
                }
            }
            let index = rng.random_range(0..3);
            match is_down[index] {
                true => wire.restart(index),
                false => wire.stop(index),
            }
            is_down[index] ^= true;
            let longest_ms = if rng.random() { 30 } else { 5_000 };
            wire.run(rng.random_range(0..longest_ms));
        }
        (0..3).filter(|&index| is_down[index]).for_each(|index| wire.restart(index));
        wire.loss = 0.0;
        wire.run(35_000);
        for number in 0..40 {
            assert_eq!(wire.holds(0, &route(number)), wire.holds(2, &route(number)), "seed {seed}");
        }
        wire.audit();
    }
}

#[test]
fn a_node_that_stops_for_good_is_forgotten_after_three_hold_times() {
    let mut wire = converged(2, 0);
    let stopped = wire.now;
    wire.stop_for(0, 19_000);
    let (reason, time) = wire.resets(1)[0];
    assert!(reason == ResetReason::Silent && time.ms_since(stopped) <= 18_000);
    wire.run(3_000);
    assert!(wire.holds(1, &route(0)) && wire.holds(0, &route(1)));
    wire.audit();
}

#[test]
fn a_late_restart_keeps_every_record_and_no_belief() {
    let mut wire = converged(2, 0);
    let before = wire.records(0);
    wire.stop_for(0, 19_000);
    assert_eq!(wire.records(0)[..before.len()], before);
    assert!(wire.holds(0, &route(0)) && !wire.holds(0, &route(1)));
    assert_eq!(resets(&wire), [1, 1]);
    assert_eq!(wire.resets(0)[0].0, ResetReason::Restarted);
    wire.audit();
}

#[test]
fn a_peer_that_holds_more_than_the_restarted_log_gets_a_new_session() {
    let mut wire = converged(2, 0);
    wire.write(0, originations(5..6), true);
    wire.write(1, originations(6..7), true);
    wire.run(250);
    assert!(wire.holds(1, &route(5)) && wire.holds(0, &route(6)));
    wire.lose_journal(0);
    assert!(!wire.holds(0, &route(5)) && !wire.holds(0, &route(6)));
    wire.write(0, originations(20..40), true);
    wire.run(1_500);
    assert!(!wire.holds(1, &route(5)) && wire.holds(1, &route(20)) && wire.holds(0, &route(6)));
    wire.audit();
}

#[test]
fn a_shorter_hold_time_resets_no_live_link() {
    let mut wire = converged(2, 0);
    wire.amend(|roster| roster.timing.hold_ms = 60_000);
    wire.run(26_000);
    wire.amend(|roster| roster.timing.hold_ms = 3_000);
    wire.run(8_000);
    assert_eq!(resets(&wire), [0; 2]);
    wire.audit();
}

#[test]
fn a_shorter_hold_time_resets_only_a_cut_link_at_any_point_between_heartbeats() {
    for (format, (hold_ms, seconds)) in
        in_each_format((1..20).flat_map(|seconds| [(6_000, seconds), (3_000, seconds)]))
    {
        for (is_cut, has_unsent) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut wire = converged_in(format, 3, 0);
            wire.amend(|roster| roster.timing.hold_ms = 60_000);
            wire.run(seconds * 1_000);
            wire.cuts.extend(is_cut.then_some((0, 1)));
            if has_unsent {
                wire.write(1, originations(11..12), true);
            }
            wire.amend(|roster| roster.timing.hold_ms = hold_ms);
            wire.write(1, originations(10..11), true);
            wire.run(8_000);
            assert_eq!(wire.holds(1, &route(0)), !is_cut, "{hold_ms} ms after {seconds} s");
            assert_eq!(resets(&wire)[1..], [usize::from(is_cut), 0], "{hold_ms} ms, {seconds} s");
            assert!(wire.holds(2, &route(10)));
            // A checker goes by the log's own hold time, so no belief may be overdue as it moves on.
            let records = wire.records(1);
            let moved =
                records.iter().rfind(|it| matches!(it.entry, Entry::Upgrade { .. })).unwrap();
            let reset = records.iter().find(|it| matches!(it.entry, Entry::Reset { .. }));
            let heard = records.iter().rfind(|it| match &it.entry {
                Entry::Batch(batch) => batch.signer == NodeId(0),
                _ => false,
            });
            if let Some(reset) = reset.filter(|it| it.position > moved.position) {
                let ran_until = match records[reset.position as usize - 1].entry {
                    Entry::Away { since } => since,
                    _ => reset.time,
                };
                assert!(ran_until.ms_since(heard.unwrap().time) <= hold_ms, "after {seconds} s");
            }
            wire.audit();
        }
    }
}

/// The last heartbeat is older than one answer's renewals reach.
#[test]
fn a_far_shorter_hold_time_resets_no_idle_link() {
    for (long_ms, seconds) in [(600_000, 40), (600_000, 70), (600_000, 110), (3_600_000, 500)] {
        for (format, has_unsent) in in_each_format([false, true]) {
            let mut wire = converged_in(format, 3, 0);
            wire.amend(|roster| roster.timing.hold_ms = long_ms);
            wire.run(seconds * 1_000);
            if has_unsent {
                wire.write(1, originations(11..12), true);
            }
            wire.amend(|roster| roster.timing.hold_ms = 3_000);
            wire.run(8_000);
            assert_eq!(resets(&wire), [0; 3], "{long_ms} ms, {seconds} s, {has_unsent}");
            wire.audit();
        }
    }
}

#[test]
fn a_long_hold_time_makes_a_restarted_node_wait_no_longer_for_a_dead_peer() {
    let mut wire = converged(2, 0);
    wire.amend(|roster| roster.timing.hold_ms = 40_000);
    wire.run(1_000);
    wire.kill(0);
    wire.run(30_000);
    wire.restart(1);
    let mut without_room_ms = 0;
    for _ in 0..300 {
        wire.run(100);
        without_room_ms += if wire.ends[1].recorder.has_room() { 0 } else { 100 };
    }
    assert!(without_room_ms <= 3_000, "it took no write for {without_room_ms} ms");
    assert!(!wire.holds(1, &route(0)));
    wire.audit();
}

/// The node is back just within two of the new hold times.
#[test]
fn a_shorter_hold_time_resets_no_link_of_a_node_in_a_planned_stop() {
    let holds = [(60_000, 6_000), (60_000, 3_000), (6_000, 3_000), (600_000, 20_000)];
    for (format, (long_ms, short_ms)) in in_each_format(holds) {
        for lowered_after_ms in [500, short_ms] {
            let mut wire = converged_in(format, 2, 0);
            wire.amend(|roster| roster.timing.hold_ms = long_ms);
            wire.run(7_000);
            wire.stop(1);
            wire.run(lowered_after_ms);
            wire.amend(|roster| roster.timing.hold_ms = short_ms);
            wire.run(2 * short_ms - lowered_after_ms - 100);
            wire.restart(1);
            wire.run(short_ms + 3_000);
            assert_eq!(resets(&wire), [0; 2], "{long_ms} to {short_ms} ms, at {lowered_after_ms}");
            wire.audit();
        }
    }
}

/// It sleeps until its first block is sealed.
#[test]
fn a_long_hold_time_leaves_a_slowly_starting_node_its_wait_for_a_live_peer() {
    let mut wire = converged(2, 0);
    wire.amend(|roster| roster.timing.hold_ms = 36_000);
    wire.run(1_000);
    wire.kill(1);
    wire.run(38_000);
    wire.restart(1);
    wire.ends[1].paused_until = wire.now.plus_ms(4_000);
    wire.run(10_000);
    assert_eq!(wire.resets(1), []);
    wire.audit();
}

/// Node 1 is paused or down for 14 s, and the roster changes shortly before it is back.
fn change_roster_in_an_absence(
    format: Format,
    seed: u64,
    change: impl FnOnce(&mut Roster),
) -> (Wire, Time) {
    let mut wire = converged_in(format, 4, seed);
    wire.ends[1].paused_until = wire.now.plus_ms(14_000);
    wire.run(10_000);
    wire.write(0, originations(10..11), true);
    wire.run(1_000);
    wire.amend(change);
    wire.run(2_999);
    let back = wire.now;
    if seed % 2 == 1 {
        wire.restart(1);
    }
    wire.run(2_500);
    let mut records = wire.records(1).into_iter();
    let upgrade = records.find(|it| matches!(it.entry, Entry::Upgrade { .. })).unwrap();
    assert!(upgrade.time >= back, "seed {seed}: {} ms early", back.ms_since(upgrade.time));
    wire.run(8_000);
    wire.audit();
    (wire, back)
}

#[test]
fn new_rules_are_not_dated_into_an_absence() {
    for (format, (seed, hold_ms)) in
        in_each_format((0..).zip([6_000, 6_000, 3_000, 5_500, 60_000, 60_000]))
    {
        let (wire, back) = change_roster_in_an_absence(format, seed, |roster| {
            roster.program +=
                "derived known(it: prefix).\nrule know: known(P) :- route(P, _, _, _).\n";
            roster.timing.hold_ms = hold_ms;
        });
        assert_eq!(wire.resets(1), [], "seed {seed}");
        assert_eq!(changes_of_route(&wire, 1, 3).len(), 1, "seed {seed}");
        assert!(wire.holds(1, "known(10.0.0.10/32)") && changes_of_route(&wire, 1, 10)[0] >= back);
    }
}

/// An excluded peer renews nothing, so in the second format its word lasts only for the hold time.
#[test]
fn an_exclusion_is_not_dated_into_an_absence() {
    for (format, (seed, excluded)) in in_each_format((0..).zip([2, 2, 3, 3])) {
        let (wire, back) = change_roster_in_an_absence(format, seed, |roster| {
            roster.nodes[excluded].standing = Standing::Quarantined;
        });
        let resets = wire.resets(1);
        assert_eq!(resets.len(), usize::from(excluded == 2), "seed {seed}");
        assert!(resets.iter().all(|&(reason, time)| match format {
            Format::Third => reason == ResetReason::Excluded && time >= back,
            _ => reason == ResetReason::Silent && back.ms_since(time) < 10_000,
        }));
        assert!(wire.holds(1, &route(10)) && !wire.holds(1, &route(3)));
    }
}

/// The node is back within 12 s of a planned stop.
#[test]
fn a_stopped_node_keeps_a_neighbours_routes_until_that_is_excluded() {
    for format in [Format::Second, Format::Third] {
        let mut wire = converged_in(format, 4, 0);
        wire.stop(1);
        wire.run(8_000);
        let excluded = wire.now;
        wire.amend(|roster| roster.nodes[2].standing = Standing::Quarantined);
        wire.run(3_000);
        wire.restart(1);
        wire.run(8_000);
        assert!(wire.resets(1)[0].1 >= excluded, "the link was reset before the exclusion");
        assert!(matches!(wire.resets(1)[..], [(ResetReason::Excluded, _)]));
        wire.audit();
    }
}

/// It has asked for no renewals ahead.
#[test]
fn a_paused_node_keeps_a_neighbours_routes_until_that_is_excluded() {
    let mut wire = converged(4, 0);
    wire.ends[1].paused_until = wire.now.plus_ms(11_000);
    wire.run(8_000);
    let excluded = wire.now;
    wire.amend(|roster| roster.nodes[2].standing = Standing::Quarantined);
    wire.run(11_000);
    wire.audit();
    assert!(wire.resets(1)[0].1 >= excluded, "the link was reset before the exclusion");
}

/// The peer claims an absence again and again, and acknowledges nothing.
#[test]
fn a_claimed_absence_leaves_a_withdrawal_out_no_longer_than_a_slow_peer_could() {
    for (format, (sender_away_ms, limit_ms)) in
        in_each_format([(0, 12_000), (40_000, 52_000), (100_000, 60_000)])
    {
        let mut wire = converged_in(format, 2, 0);
        let held = wire.ends[1].recorder.links[&NodeId(0)].receiver.cursor().unwrap();
        wire.kill(1);
        wire.write(0, originations(0..1), false);
        wire.run(10);
        let is_send =
            |entry: &Entry| entry.event().is_some_and(|e| e.tuple.is_outgoing() && !e.present);
        let withdrawal = wire.records(0).into_iter().find(|it| is_send(&it.entry)).unwrap();
        pause_all(&mut wire, sender_away_ms);
        let mut left_out_until = Time(0);
        let cursors = [held.until, withdrawal.position + 1].into_iter().cycle();
        for (turn, until) in (0..150).zip(cursors) {
            wire.run(200);
            let after = withdrawal.time.minus_ms(if until == held.until { 0 } else { 30_000 });
            let signed =
                answer_to(&mut wire, LinkMessage::Renew { held: Cursor { until, ..held }, after });
            if turn < 2 && sender_away_ms < limit_ms {
                let last = signed.last().unwrap();
                assert!(last.time == wire.now && last.sent.unwrap().until > withdrawal.position);
            }
            for Commitment { time, position, sent, .. } in signed {
                let covers = sent.unwrap().until > withdrawal.position;
                assert_eq!(covers, position > withdrawal.position);
                assert!(!covers || time >= withdrawal.time);
                if !covers {
                    left_out_until = left_out_until.max(time);
                }
            }
        }
        // The sender counts its absence from when it last ran, and that was at the send.
        let left_out_ms = left_out_until.ms_since(withdrawal.time);
        let is_all_absence = format == Format::Third && sender_away_ms > limit_ms;
        let expected_ms = if is_all_absence { 0..=0 } else { limit_ms - 500..=limit_ms + 10 };
        assert!(expected_ms.contains(&left_out_ms), "{left_out_ms}");
    }
}

/// What node 0 signs for node 1.
pub fn answer_to(wire: &mut Wire, ask: LinkMessage) -> Vec<Commitment> {
    let (now, mut out) = (wire.moment(0), Vec::new());
    wire.ends[0].recorder.receive(now, NodeId(1), ask, &mut out);
    let signed = out.into_iter().flat_map(|output| match output {
        Output::Send { message: Message::Link(LinkMessage::Renewal(all)), .. } => all,
        Output::Send { message: Message::Link(LinkMessage::Batch(one)), .. } => {
            vec![one.batch.commitment]
        }
        _ => Vec::new(),
    });
    signed.map(|it| it.body).collect()
}

#[test]
fn messages_that_a_long_pause_kept_from_a_peer_reach_it_without_a_reset() {
    let mut wire = converged(2, 0);
    wire.cuts.insert((0, 1));
    wire.write(0, originations(10..500), true);
    wire.run(100);
    pause_all(&mut wire, 45_000);
    wire.cuts.clear();
    wire.run(3_000);
    assert!(resets(&wire) == [0; 2] && wire.holds(1, &route(499)));
    wire.audit();
}

#[test]
fn any_mix_of_absences_convicts_nobody_and_converges() {
    for (format, seed) in in_each_format(0..12) {
        let (mut wire, mut rng) = (converged_in(format, 4, seed), ChaCha8Rng::seed_from_u64(seed));
        (wire.loss, wire.duplication, wire.max_delay_ms) = (0.03, 0.05, 60);
        for _ in 0..12 {
            let (node, ms) = (rng.random_range(0..4), rng.random_range(0..14_000));
            for _ in 0..10 {
                let (number, present) = (rng.random_range(10..20), rng.random());
                wire.write(0, originations(number..number + 1), present);
                wire.write(3, originations(number + 10..number + 11), present);
                wire.run(rng.random_range(0..100));
            }
            match rng.random_range(0..5) {
                0 => pause_all(&mut wire, ms),
                1 => wire.stop_for(node, ms),
                2 => wire.restart(node),
                3 => wire.lose_journal(node),
                _ => wire.ends[node].paused_until = wire.now.plus_ms(ms),
            }
        }
        wire.loss = 0.0;
        wire.run(35_000);
        for number in 0..30 {
            assert_eq!(wire.holds(0, &route(number)), wire.holds(3, &route(number)), "seed {seed}");
        }
        wire.audit();
    }
}

/// When the route for a prefix changed at a node.
fn changes_of_route(wire: &Wire, index: usize, number: u32) -> Vec<Time> {
    let cluster = &wire.ends[index].recorder.scribe.cluster;
    let key = cluster.latest_program().parse_key(&route(number), cluster.roster()).unwrap();
    let is_route = |it: &Record| it.entry.event().is_some_and(|it| it.tuple.key() == key.key());
    wire.records(index).into_iter().filter(is_route).map(|it| it.time).collect()
}

#[track_caller]
fn assert_appeared_once_since(wire: &Wire, index: usize, number: u32, since: Time) {
    let times = changes_of_route(wire, index, number);
    assert!(matches!(times[..], [time] if time >= since), "{times:?} before {since}");
}

#[test]
fn a_node_that_was_paused_logs_a_message_when_it_takes_it() {
    for (format, (seed, pause_ms)) in in_each_format((0..12).map(|seed| (seed, 6_500 + 400 * seed)))
    {
        let mut wire = converged_in(format, 3, seed);
        let woke = wire.now.plus_ms(pause_ms);
        wire.ends[2].paused_until = woke;
        wire.run(100 * seed);
        wire.write(0, originations(5..6), true);
        wire.run(pause_ms + 3_000);
        assert_appeared_once_since(&wire, 2, 5, woke);
        assert_eq!(wire.resets(2), [], "seed {seed}");
        wire.audit();
    }
}

/// Node 0 has sent a route to node 1, which has yet to take it.
fn with_a_route_on_its_way(format: Format, nodes: usize) -> Wire {
    let mut wire = converged_in(format, nodes, 0);
    wire.write(0, originations(10..11), true);
    wire.run(1);
    assert!(wire.is_sending(0) && !wire.holds(1, &route(10)));
    wire
}

/// Past a minute the link is reset, and the message comes in the next session.
#[test]
fn a_message_that_waited_out_a_long_pause_of_both_ends_is_logged_when_it_is_taken() {
    let pauses = [16_000, 50_000, 60_000, 64_000, 100_000, 200_000];
    for (format, (pause_ms, sender_lag_ms)) in
        in_each_format(pauses.into_iter().flat_map(|ms| [(ms, 0), (ms, 2_000)]))
    {
        let mut wire = with_a_route_on_its_way(format, 4);
        let woke = wire.now.plus_ms(pause_ms);
        wire.ends[0].paused_until = woke.plus_ms(sender_lag_ms);
        pause_all(&mut wire, pause_ms);
        wire.run(12_000);
        assert_appeared_once_since(&wire, 1, 10, woke);
        assert_eq!(resets(&wire) == [0; 4], pause_ms <= 60_000, "{pause_ms} {sender_lag_ms}");
        wire.audit();
    }
}

#[test]
fn a_message_from_a_sender_that_gave_up_is_logged_when_it_is_taken() {
    let mut wire = with_a_route_on_its_way(Format::LATEST, 2);
    let woke = wire.now.plus_ms(30_000);
    wire.ends[1].paused_until = woke;
    wire.run(42_000);
    assert_appeared_once_since(&wire, 1, 10, woke);
    wire.audit();
}

#[test]
fn a_message_from_a_sender_that_died_is_not_dated_into_a_pause() {
    let mut wire = with_a_route_on_its_way(Format::LATEST, 2);
    wire.kill(0);
    pause_all(&mut wire, 9_000);
    wire.run(6_000);
    assert_eq!(changes_of_route(&wire, 1, 10), []);
    wire.audit();
}

#[test]
fn a_dead_peer_dates_no_message_of_another_into_a_pause() {
    let mut wire = converged(3, 0);
    wire.kill(2);
    let woke = wire.now.plus_ms(14_000);
    wire.ends[1].paused_until = woke;
    wire.run(8_000);
    wire.write(0, originations(10..11), true);
    wire.run(12_000);
    assert_appeared_once_since(&wire, 1, 10, woke);
    assert_eq!(wire.resets(1).len(), 1);
    wire.audit();
}

fn paused_while_its_sender_stops(format: Format) -> (Wire, Time) {
    let mut wire = with_a_route_on_its_way(format, 2);
    let woke = wire.now.plus_ms(7_000);
    wire.ends[1].paused_until = woke;
    wire.stop_for(0, 11_000);
    wire.run(3_000);
    (wire, woke)
}

#[test]
fn a_paused_node_keeps_its_link_from_a_sender_that_is_restarting() {
    for format in [Format::Second, Format::Third] {
        let (wire, _) = paused_while_its_sender_stops(format);
        assert!(wire.resets(1).is_empty() && wire.holds(1, &route(10)));
        wire.audit();
    }
}

#[test]
fn a_paused_node_dates_a_message_by_its_return_although_the_sender_has_stopped() {
    let (wire, woke) = paused_while_its_sender_stops(Format::Third);
    assert_appeared_once_since(&wire, 1, 10, woke);
}

/// Pauses of up to 75 s, with messages on their way, and restarts in and after them.
#[test]
fn long_pauses_lose_double_and_reorder_no_message() {
    for (format, seed) in in_each_format(0..20) {
        let (mut wire, mut rng) = (converged_in(format, 3, seed), ChaCha8Rng::seed_from_u64(seed));
        if seed % 2 == 0 {
            (wire.loss, wire.duplication, wire.max_delay_ms) = (0.03, 0.05, 60);
        }
        for _ in 0..4 {
            for _ in 0..6 {
                let (number, present) = (rng.random_range(10..16), rng.random());
                wire.write(0, originations(number..number + 1), present);
                wire.write(2, originations(number + 10..number + 11), present);
                wire.run(rng.random_range(1..40));
            }
            let ms = rng.random_range(3_000..[15_000, 75_000][seed as usize / 2 % 2]);
            if rng.random_bool(0.25) {
                wire.ends[1].paused_until = wire.now.plus_ms(ms);
                wire.run(ms.saturating_sub(rng.random_range(0..8_000)));
                wire.stop_for(0, rng.random_range(0..12_000));
            } else {
                for end in &mut wire.ends {
                    end.paused_until = wire.now.plus_ms(ms + rng.random_range(0..3_000));
                }
                wire.run(ms + rng.random_range(0..3_000));
                match rng.random_range(0..3) {
                    0 => wire.restart(rng.random_range(0..3)),
                    1 => pause_all(&mut wire, ms / 2),
                    _ => {}
                }
            }
            wire.run(rng.random_range(0..6_000));
        }
        wire.loss = 0.0;
        wire.run(35_000);
        for (from, to) in [(0, 1), (1, 0), (1, 2), (2, 1)] {
            assert_taken_as_sent(&wire, from, to, seed);
        }
        wire.audit();
    }
}

/// Each session's messages are taken once, in order and after their sends, and the last one's all.
fn assert_taken_as_sent(wire: &Wire, from: u16, to: u16, seed: u64) {
    let sender = wire.records(from.into());
    let is_open = |it: &Record| it.entry == Entry::Open { peer: NodeId(to) };
    let is_send = |it: &&Record| {
        it.entry.event().is_some_and(|it| it.tuple.is_outgoing() && it.tuple.peer() == NodeId(to))
    };
    let sessions = sender.split(is_open).map(|it| it.iter().filter(is_send).collect::<Vec<_>>());
    let sessions: Vec<_> = sessions.collect();
    let mut due = [].iter();
    let mut last = None;
    for record in wire.records(to.into()) {
        let Some(Event { tuple, cause: Cause::Receive { sent_at }, .. }) = record.entry.event()
        else {
            if matches!(record.entry, Entry::Reset { peer, .. } if peer == NodeId(from)) {
                due = [].iter();
            }
            continue;
        };
        if tuple.peer() != NodeId(from) {
            continue;
        }
        let opened =
            sessions.iter().find(|it| it.first().is_some_and(|it| it.position == *sent_at));
        due = opened.map_or(due, |session| session.iter());
        let send = due.next().filter(|it| it.position == *sent_at && it.time <= record.time);
        assert!(send.is_some() && last < Some(*sent_at), "seed {seed}: {record:?}");
        last = Some(*sent_at);
    }
    assert_eq!(last, sender.iter().rfind(is_send).map(|it| it.position), "seed {seed}");
}
