//! A reader finds the first acknowledgement of a send without reading every batch, whatever the receiver signs.

use std::sync::{Arc, Mutex};

use inquest_check::{View, first_ack};
use inquest_log::{Commitment, Cursor, Entry, Record, Touched};
use inquest_roster::{Format, NodeId, Signed};
use inquest_rules::ROUTING;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::wire::{Wire, originations};
use crate::{Conduct, NEVER, Scene};

/// A receiver that acknowledges with one chance in `odds`. Otherwise it takes back all, or some.
struct Fickle {
    odds: u32,
    rng: Mutex<ChaCha8Rng>,
}

impl Conduct for Fickle {
    fn commitment(&self, _: &Scene, commitment: &mut Commitment) {
        let mut rng = self.rng.lock().unwrap();
        if !rng.random_ratio(1, self.odds) {
            commitment.received =
                commitment.received.and_then(|it| match commitment.time.0 / 2_000 % 3 {
                    0 => Some(Cursor { until: it.session, ..it }),
                    1 => Some(Cursor { session: it.session + 1, ..it }),
                    _ => None,
                });
        }
    }
}

/// Two nodes that keep sending to each other. `r-1` is fickle.
fn busy_link(format: Format, odds: u32, seed: u64) -> Wire {
    let mut wire = Wire::in_format(format, 2, seed, ROUTING);
    wire.run(1_000);
    let rng = Mutex::new(ChaCha8Rng::seed_from_u64(seed));
    let honest = std::mem::replace(&mut wire.conduct, Arc::new(Fickle { odds, rng }));
    wire.restart(1);
    wire.conduct = honest;
    wire
}

fn talk(wire: &mut Wire, turns: std::ops::Range<u32>) {
    for turn in turns {
        for (end, number) in [(0, 2 * turn), (1, 2 * turn + 1)] {
            wire.write(end, originations(number..number + 1), true);
        }
        wire.run(50);
    }
}

fn acks(records: &[Record]) -> impl Iterator<Item = (u64, Cursor, &Signed<Commitment>)> {
    records.iter().filter_map(|record| match &record.entry {
        Entry::Batch(it) | Entry::Ack(it) => Some((record.position, it.body.received?, &**it)),
        _ => None,
    })
}

#[test]
fn it_finds_what_reading_every_batch_finds() {
    let (mut late, mut never) = (0, 0);
    for (seed, format) in (0..).zip([Format::Fifth, Format::Fifth, Format::Fifth, Format::Third]) {
        let mut wire = busy_link(format, 30, seed);
        for round in 0..4 {
            talk(&mut wire, 100 * round..100 * round + 100);
            match (round + seed as u32) % 3 {
                0 => wire.restart(0),
                1 => {
                    wire.cuts.insert((1, 0));
                    wire.run(7_000);
                    wire.cuts.clear();
                }
                _ => wire.lose_journal(1),
            }
        }
        wire.view(0, |view| {
            let records: Vec<_> =
                view.log.records(0..view.head.body.end).map(Result::unwrap).collect();
            let mut session = 0;
            for Record { position, time, entry, .. } in &records {
                if matches!(entry, Entry::Open { .. }) {
                    session = *position;
                }
                let past = Cursor { session, until: *position };
                let first = acks(&records).find(|&(at, it, _)| {
                    at >= past.until && it.session == session && it.until > past.until
                });
                let found = first_ack(view, NodeId(1), past, NEVER).unwrap();
                assert_eq!(found.as_ref(), first.map(|it| it.2), "seed {seed}, {past:?}");
                late += usize::from(found.is_some_and(|it| it.body.time.ms_since(*time) > 1_000));
                never += usize::from(first.is_none());
            }
        });
        wire.audit();
    }
    assert!(late > 1_000 && never > 100, "{late} {never}");
}

#[test]
fn a_stuck_link_costs_it_few_pages() {
    let [bisected, in_turn] = [Format::Fifth, Format::Third].map(|format| {
        let mut wire = busy_link(format, u32::MAX, 0);
        talk(&mut wire, 0..240);
        wire.view(0, |view| {
            let pages = Touched::new(view.pages);
            let past = Cursor { session: 0, until: 20 };
            let view = View::new(view.cluster, view.head, &pages);
            assert_eq!(first_ack(&view, NodeId(1), past, NEVER), Ok(None));
            pages.pages().len()
        })
    });
    assert!(bisected < 60 && in_turn > 300, "{bisected} {in_turn}");
}

#[test]
fn a_correct_peers_acknowledgements_are_logged_once() {
    let mut wire = busy_link(Format::Fifth, 1, 0);
    talk(&mut wire, 0..100);
    let records = wire.records(0);
    let dates = Vec::from_iter(acks(&records).map(|(.., ack)| ack.body));
    assert!(dates.len() > 90 && dates.windows(2).all(|pair| pair[0] != pair[1]));
}
