//! An owner whose own link is slow does not blame its witnesses, and one whose link is fast does.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use inquest_log::{Entry, Note};
use inquest_proto::copies::CopyMessage;
use inquest_roster::{NodeId, encoded_len};
use inquest_rules::{Cause, Event};
use rand::Rng;
use rand::distr::Alphanumeric;

use crate::overload::spares;
use crate::{Fleet, running};

const STEP_MS: u64 = 100;
/// A small message overtakes all but so much of the blocks before it.
const IN_KERNEL_BYTES: usize = 256 << 10;
/// A connection takes no more blocks while so much waits.
const LANE_BYTES: usize = 8 << 20;

/// Node 0's connections, which share one link equally.
struct Uplink {
    bytes_per_second: usize,
    connections: Rc<RefCell<BTreeMap<NodeId, Connection>>>,
}

#[derive(Default)]
struct Connection {
    /// How many bytes it has sent, and how many it will have after its last small message and after all.
    sent: usize,
    small_end: usize,
    end: usize,
    /// Each comes once so much is sent.
    waiting: Vec<(usize, CopyMessage)>,
}

impl Connection {
    fn push(&mut self, message: CopyMessage) {
        let (bytes, mut end) = (encoded_len(&message), self.end);
        if !message.is_bulk() {
            end = end.min(self.small_end.max(self.sent + IN_KERNEL_BYTES));
            self.small_end = end + bytes;
        } else if self.end - self.sent > LANE_BYTES {
            return;
        }
        self.end += bytes;
        self.waiting.push((end + bytes, message));
    }
}

impl Uplink {
    /// Nodes that are `dawdling` acknowledge nothing.
    fn of(fleet: &mut Fleet, bytes_per_second: usize, dawdling: &'static [u16]) -> Self {
        let uplink = Self { bytes_per_second, connections: Rc::default() };
        let connections = uplink.connections.clone();
        fleet.meddler = Box::new(move |from, to, message| {
            if from.0 == 0 {
                connections.borrow_mut().entry(to).or_default().push(message);
                return None;
            }
            let is_withheld = to.0 == 0
                && dawdling.contains(&from.0)
                && matches!(message, CopyMessage::Holding(_));
            (!is_withheld).then_some((from, to, message))
        });
        uplink
    }

    fn step(&self, fleet: &mut Fleet) {
        let mut connections = self.connections.borrow_mut();
        connections.retain(|&to, it| !it.waiting.is_empty() && fleet.store(to.0, to.0).is_some());
        let share = self.bytes_per_second * STEP_MS as usize / 1_000 / connections.len().max(1);
        for (&to, Connection { sent, end, waiting, .. }) in connections.iter_mut() {
            *sent = (*sent + share).min(*end);
            for (_, message) in waiting.extract_if(.., |it| it.0 <= *sent) {
                fleet.deliver(NodeId(0), to, message);
            }
        }
        drop(connections);
        fleet.run(STEP_MS);
    }

    /// Node 0 writes about 3 MB in 3 s.
    fn burst(&self, fleet: &mut Fleet) {
        let tuple = fleet
            .cluster
            .latest_program()
            .parse_tuple("originate(10.0.0.0/8)", fleet.cluster.roster())
            .unwrap();
        let event = Event { tuple, present: true, cause: Cause::Input };
        for _ in 0..30 {
            for _ in 0..100 {
                let why = (0..1_300).map(|_| char::from(fleet.random.sample(Alphanumeric)));
                let note = Note { who: String::new(), why: why.collect() };
                let entry = Entry::Event { event: event.clone(), note: Some(Box::new(note)) };
                fleet.nodes[0].extra.push(entry);
            }
            self.step(fleet);
        }
    }

    /// Says how many seconds that took.
    fn run_until_current(&self, fleet: &mut Fleet, limit_seconds: u64) -> u64 {
        let (began, end) = (fleet.now, fleet.tail(0, 0).blocks);
        while fleet.sealed(0).blocks <= end {
            assert!(fleet.now.ms_since(began) < limit_seconds * 1_000, "{} spares", spares(fleet));
            self.step(fleet);
        }
        fleet.now.ms_since(began) / 1_000
    }
}

fn without_replays() -> Fleet {
    let mut fleet = running(12, 0);
    (fleet.replays_copies, fleet.draws) = (false, false);
    fleet
}

#[test]
fn a_burst_on_a_slow_link_goes_to_the_same_witnesses() {
    for bytes_per_second in [80_000, 200_000, 500_000] {
        let mut fleet = without_replays();
        let uplink = Uplink::of(&mut fleet, bytes_per_second, &[]);
        uplink.burst(&mut fleet);
        let least_seconds = 3 * fleet.store(0, 0).unwrap().bytes() / bytes_per_second as u64;
        let seconds = uplink.run_until_current(&mut fleet, least_seconds * 3 / 2);
        println!("{seconds} s of at least {least_seconds}");
        assert_eq!(spares(&fleet), 0);
    }
}

#[test]
fn on_a_fast_link_the_same_burst_gets_past_witnesses_that_dawdle_or_are_dead() {
    for (dawdling, dead, limit_seconds) in [(&[1, 2, 3][..], 0..0, 30), (&[], 1..4, 3)] {
        let mut fleet = without_replays();
        let uplink = Uplink::of(&mut fleet, 100_000_000, dawdling);
        dead.for_each(|node| fleet.kill(node));
        uplink.burst(&mut fleet);
        uplink.run_until_current(&mut fleet, limit_seconds);
    }
}

#[test]
fn a_dead_witness_is_replaced_on_a_slow_link_too() {
    let mut fleet = without_replays();
    let uplink = Uplink::of(&mut fleet, 200_000, &[]);
    fleet.kill(3);
    uplink.burst(&mut fleet);
    uplink.run_until_current(&mut fleet, 80);
    assert!(spares(&fleet) <= 2);
}
