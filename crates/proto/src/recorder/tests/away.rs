//! A log that says when its node was away dates nothing into that time.

use std::ops::Range;

use inquest_log::{Entry, ResetReason};
use inquest_roster::{Format, NodeId, Standing, Time};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::absences::{answer_to, converged, converged_in, pause_all, resets};
use super::wire::{Wire, originations, route};
use crate::LinkMessage;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Pause,
    Kill,
    Stop,
}

impl Way {
    const ALL: [Self; 3] = [Self::Pause, Self::Kill, Self::Stop];

    fn go(self, wire: &mut Wire, index: usize, ms: u64) -> Range<Time> {
        match self {
            Self::Pause => wire.ends[index].paused_until = wire.now.plus_ms(ms),
            Self::Kill => wire.kill(index),
            Self::Stop => wire.stop(index),
        }
        wire.now..wire.now.plus_ms(ms)
    }

    fn come_back(self, wire: &mut Wire, index: usize) {
        if self != Self::Pause {
            wire.restart(index);
        }
    }
}

fn absences(wire: &Wire, index: usize) -> usize {
    wire.records(index).iter().filter(|it| matches!(it.entry, Entry::Away { .. })).count()
}

/// Blocks that close at once take a millisecond each, and a tick may be 250 ms late.
#[track_caller]
fn assert_nothing_dated_in(wire: &Wire, index: usize, away: &Range<Time>) {
    let inside = away.start.plus_ms(5)..away.end.minus_ms(250);
    let dated = wire.records(index).into_iter().find(|it| inside.contains(&it.time));
    assert_eq!(dated, None, "r-{index} was away for {away:?}");
}

#[test]
fn a_neighbour_that_is_excluded_in_an_absence_is_dropped_at_the_return() {
    for (way, ms) in
        Way::ALL.into_iter().flat_map(|it| [11_000, 30_000, 200_000].map(|ms| (it, ms)))
    {
        let mut wire = converged(4, 0);
        let away = way.go(&mut wire, 1, ms);
        wire.run(ms - 3_000);
        wire.amend(|roster| roster.nodes[2].standing = Standing::Quarantined);
        wire.run(3_000);
        way.come_back(&mut wire, 1);
        wire.run(11_000);
        assert_nothing_dated_in(&wire, 1, &away);
        let exclusion = Entry::Reset { peer: NodeId(2), reason: ResetReason::Excluded };
        assert!(wire.records(1).iter().any(|it| it.entry == exclusion), "{way:?} for {ms} ms");
        assert!(wire.holds(1, &route(0)) && !wire.holds(1, &route(2)));
        wire.audit();
    }
}

#[test]
fn a_peer_that_died_in_an_absence_is_dropped_at_the_return_and_not_offered_again() {
    for (way, ms) in Way::ALL.into_iter().flat_map(|it| [(it, 19_000), (it, 200_000)]) {
        let mut wire = converged(3, 0);
        let away = way.go(&mut wire, 1, ms);
        wire.run(1_000);
        wire.kill(0);
        wire.run(ms - 1_000);
        way.come_back(&mut wire, 1);
        for _ in 0..400 {
            wire.run(10);
            assert!(!wire.holds(2, &route(0)), "{way:?} for {ms} ms");
        }
        assert!(!wire.holds(1, &route(0)));
        assert_nothing_dated_in(&wire, 1, &away);
        let reason = if way == Way::Pause { ResetReason::Away } else { ResetReason::Restarted };
        assert_eq!(wire.resets(1)[0].0, reason);
        wire.audit();
    }
}

#[test]
fn an_idle_fleet_resets_no_link_after_a_pause_of_any_length() {
    let mut wire = converged(3, 0);
    pause_all(&mut wire, 600_000);
    wire.run(8_000);
    assert_eq!(resets(&wire), [0; 3]);
    wire.audit();
}

#[test]
fn a_running_node_logs_no_absence_for_a_silent_peer() {
    let mut wire = converged(2, 0);
    wire.kill(0);
    wire.run(1_000);
    let heard = wire.ends[1].recorder.links[&NodeId(0)].receiver.committed().unwrap();
    wire.run(9_000);
    assert_eq!(wire.resets(1), [(ResetReason::Silent, heard.plus_ms(6_000))]);
    assert_eq!(absences(&wire, 1), 0);
}

/// It runs for a moment each time, and never for long enough to give up on the dead peer.
#[test]
fn absences_in_a_row_keep_a_dead_peers_routes_only_through_the_second() {
    let mut wire = converged(3, 0);
    wire.kill(0);
    for count in 1..=4 {
        let away = Way::Pause.go(&mut wire, 1, 25_000);
        wire.run(25_100);
        assert_eq!(wire.holds(1, &route(0)), count < 2);
        assert_nothing_dated_in(&wire, 1, &away);
    }
    wire.run(5_000);
    wire.audit();
}

#[test]
fn a_peer_cannot_get_a_commitment_that_is_dated_into_an_absence() {
    for way in Way::ALL {
        let mut wire = converged(2, 0);
        let away = way.go(&mut wire, 0, 40_000);
        wire.ends[1].paused_until = away.end;
        wire.run(39_999);
        way.come_back(&mut wire, 0);
        let mut dates = Vec::new();
        for _ in 0..40 {
            if let Some(held) = wire.ends[1].recorder.links[&NodeId(0)].receiver.cursor() {
                let signed = answer_to(&mut wire, LinkMessage::Renew { held, after: away.start });
                dates.extend(signed.iter().map(|it| it.time));
            }
            wire.run(200);
        }
        let inside = away.start.plus_ms(17_000)..away.end.minus_ms(1);
        assert!(!dates.is_empty() && !dates.iter().any(|it| inside.contains(it)), "{way:?}");
    }
}

#[test]
fn a_log_has_an_absence_only_once_it_is_in_the_third_format() {
    let mut wire = converged_in(Format::Second, 3, 0);
    for upgrades in [false, true] {
        pause_all(&mut wire, 30_000);
        if upgrades {
            wire.amend_in(Format::Third, |_| {});
        }
        wire.run(5_000);
        assert_eq!(absences(&wire, 2), 0);
    }
    pause_all(&mut wire, 30_000);
    wire.run(5_000);
    assert_eq!((absences(&wire, 2), resets(&wire)), (1, vec![0; 3]));
    wire.audit();
}

/// Nodes go away at any moment, often just after a return, while the roster changes.
#[test]
fn overlapping_absences_date_nothing_back_and_convict_nobody() {
    let seeds = std::env::var("INQUEST_SEEDS").map_or(20, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let (mut wire, rng) = (converged(3, seed), &mut ChaCha8Rng::seed_from_u64(seed));
        if seed % 2 == 0 {
            (wire.loss, wire.duplication, wire.max_delay_ms) = (0.03, 0.05, 60);
        }
        let (mut gone, mut all) = ([None; 3], Vec::new());
        for _ in 0..1_500 {
            wire.run(rng.random_range(1..200));
            for (index, gone) in gone.iter_mut().enumerate() {
                if let Some((way, _)) = gone.take_if(|(_, back)| *back <= wire.now) {
                    Way::come_back(way, &mut wire, index);
                }
                let has_room = wire.ends[index].recorder.has_room();
                if gone.is_none() && rng.random_bool(if has_room { 0.01 } else { 0.1 }) {
                    let way = Way::ALL[rng.random_range(0..3)];
                    let away = way.go(&mut wire, index, rng.random_range(200..30_000));
                    *gone = Some((way, away.end));
                    all.push((index, away));
                } else if gone.is_none() && has_room && rng.random_bool(0.1) {
                    let number = 10 * index as u32 + rng.random_range(10..14);
                    wire.write(index, originations(number..number + 1), rng.random());
                }
            }
            if rng.random_bool(0.003) {
                wire.amend(|roster| roster.timing.hold_ms = rng.random_range(3_000..9_000));
            }
        }
        wire.run(30_000);
        for (index, gone) in gone.into_iter().enumerate() {
            gone.into_iter().for_each(|(way, _)| way.come_back(&mut wire, index));
        }
        wire.loss = 0.0;
        wire.run(40_000);
        println!("seed {seed}");
        all.iter().for_each(|(index, away)| assert_nothing_dated_in(&wire, *index, away));
        assert!((0..40).all(|it| wire.holds(0, &route(it)) == wire.holds(2, &route(it))));
        wire.audit();
    }
}
