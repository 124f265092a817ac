use std::ops::Range;
use std::time::Duration;

use inquest_proto::Role;
use inquest_rules::{Program, Value};

use super::feed::{MAX_KEPT_CHANGES, MAX_UNREAD_CHANGES, READING_TIME, TIME_PER_TUPLE};
use super::*;
use crate::app::Writes;
use crate::inboxes::Job;
use crate::stop::Stopper;

const MOMENT: Duration = Duration::from_secs(1);

struct Node {
    subscribers: Arc<Subscribers>,
    inboxes: Arc<Inboxes>,
    /// One in each table.
    samples: [Change; 2],
}

impl Node {
    fn new() -> Self {
        let program = Program::parse("input a(n: int). input b(n: int).").unwrap();
        let samples = [1, 2].map(|table| {
            let tuple = program.tuple(TableId(table), &[Value::Int(1)]).unwrap();
            Change { position: 0, tuple, present: true }
        });
        Self { subscribers: Arc::default(), inboxes: Arc::default(), samples }
    }

    fn table(&self, table: usize) -> TableId {
        self.samples[table].tuple.table()
    }

    fn changes(&self, table: usize, positions: Range<usize>) -> Vec<Change> {
        positions.map(|at| Change { position: at as u64, ..self.samples[table].clone() }).collect()
    }

    fn subscribe(&self, tables: &[usize]) -> Subscription {
        let stopped = Stopper::new(self.inboxes.clone(), Arc::new(Writes::new())).stopped();
        let tables = tables.iter().map(|&table| self.table(table)).collect_vec();
        Subscription::new(self.subscribers.clone(), self.inboxes.clone(), stopped, &tables)
    }

    /// The copy that the recorder has been asked for since the last call.
    fn asked(&self) -> Option<(u64, Vec<TableId>)> {
        let jobs = std::iter::from_fn(|| self.inboxes.machine(Role::Owner).pop());
        let asked = jobs.map(|job| match job {
            Job::Input(Input::Watch { id, tables }) => (id, tables),
            _ => unreachable!(),
        });
        asked.at_most_one().unwrap_or_else(|_| panic!("it is asked for one copy at a time"))
    }

    /// Makes copies, with so many tuples in each table, until none is asked for. Returns how many.
    fn copy(&self, tuples: usize) -> usize {
        let made = std::iter::from_fn(|| self.asked()).map(|(id, tables)| {
            let tables = tables.iter().map(|&table| usize::from(table == self.table(1)));
            let state = tables.flat_map(|table| self.changes(table, 0..tuples)).collect();
            self.subscribers.start(id, state, Vec::new(), &self.inboxes);
        });
        made.count()
    }

    /// A subscriber that has read its state.
    fn follower(&self, table: usize) -> Subscription {
        let follower = self.subscribe(&[table]);
        assert_eq!((self.copy(0), state(&follower, 1)), (1, (vec![], false)));
        follower
    }

    /// The node runs until `now`.
    fn review_at(&self, now: Instant) {
        let last = self.subscribers.0.lock().reviewed.unwrap_or(now);
        let earlier = (1..).map(|seconds| last + MOMENT * seconds).take_while(|&it| it < now);
        earlier.chain([now]).for_each(|time| self.subscribers.review(&self.inboxes, time));
    }
}

fn state(subscription: &Subscription, most: usize) -> (Vec<Change>, bool) {
    match subscription.take(most) {
        Some(Part::State { changes, more }) => (changes, more),
        other => panic!("{other:?}"),
    }
}

fn changes(subscription: &Subscription, most: usize) -> Vec<Change> {
    let parts = std::iter::from_fn(|| subscription.take(most)).flat_map(|part| match part {
        Part::Changes(changes) if (1..=most).contains(&changes.len()) => changes,
        other => panic!("{other:?}"),
    });
    parts.collect()
}

#[test]
fn one_copy_is_made_at_a_time_for_all_who_wait_and_none_for_those_that_left() {
    let node = Node::new();
    let first = node.subscribe(&[0]);
    (0..100).for_each(|_| drop(node.subscribe(&[1])));
    assert_eq!(node.copy(1), 1);
    let later = [&[0][..], &[1], &[1, 0], &[]].map(|tables| node.subscribe(tables));
    assert_eq!(node.copy(1), 2);

    let [a, b] = [0, 1].map(|table| node.changes(table, 0..1));
    assert_eq!(state(&first, 9).0, a);
    assert_eq!(later.map(|it| state(&it, 9).0), [a.clone(), b.clone(), [b, a].concat(), vec![]]);
}

#[test]
fn a_copy_that_was_lost_with_its_recorder_holds_up_nobody() {
    let node = Node::new();
    let (_first, second) = (node.subscribe(&[0]), node.subscribe(&[0]));
    assert!(node.asked().is_some());
    node.subscribers.interrupt();
    assert!(second.take(1).is_none());
    assert_eq!((node.copy(1), state(&second, 1)), (1, (node.changes(0, 0..1), false)));
}

#[test]
fn watchers_that_read_nothing_share_one_copy_of_the_state() {
    let node = Node::new();
    let idle: Vec<_> = (0..64).map(|_| node.subscribe(&[0])).collect();
    let copies = node.copy(3);
    assert_eq!(copies, 1, "{} watchers hold {copies} copies of one table", idle.len());
    assert!(idle.iter().all(|it| state(it, 9) == (node.changes(0, 0..3), false)));
}

#[test]
fn watchers_that_come_one_by_one_and_stall_lose_their_copies_to_one_that_waits() {
    let (node, tuples) = (Node::new(), MAX_COPIED_TUPLES / 3 + 1);
    let started = Instant::now();
    let [idle, stalled, reading] = [(); 3].map(|()| (node.subscribe(&[0]), node.copy(tuples)).0);
    let (copied, read) = (Instant::now(), tuples - 1);
    assert!(state(&stalled, 1).1 && state(&reading, read).1);
    let waiting = node.subscribe(&[1]);
    node.review_at(started + READING_TIME);
    // Unless this test was itself held up for that long.
    assert!(node.asked().is_none() || started.elapsed() > READING_TIME);

    node.review_at(copied + READING_TIME + MOMENT);
    assert_eq!((node.copy(1), state(&waiting, 1).0), (1, node.changes(1, 0..1)));
    assert!(matches!(stalled.take(1), Some(Part::Abandoned)));
    assert!(TIME_PER_TUPLE * read as u32 > MOMENT);
    assert_eq!(state(&reading, 9), (node.changes(0, read..tuples), false));
    assert!(idle.take(1).is_none());
    assert_eq!((node.copy(2), state(&idle, 9).0), (1, node.changes(0, 0..2)));
}

/// If it were dropped too, watchers that stall and come back would keep it from ever finishing.
#[test]
fn the_oldest_copy_that_is_being_read_is_finished_however_slowly() {
    for is_other_stalled in [true, false] {
        let (node, tuples) = (Node::new(), MAX_COPIED_TUPLES / 2);
        let [slow, other] = [(); 2].map(|()| (node.subscribe(&[0]), node.copy(tuples)).0);
        let (copied, waiting) = (Instant::now(), node.subscribe(&[1]));
        assert!(state(&other, 1).1);
        for reads in 1..=4 {
            let now = copied + READING_TIME * reads / 2;
            assert!(matches!(slow.take_at(1, now), Some(Part::State { more: true, .. })));
            if !is_other_stalled {
                other.take_at(1, now);
            }
            node.review_at(now);
        }
        assert_eq!((node.copy(1), state(&waiting, 1).0), (1, node.changes(1, 0..1)));
        assert!(matches!(other.take(1), Some(Part::Abandoned)));
        assert_eq!(state(&slow, usize::MAX), (node.changes(0, 4..tuples), false));
    }
}

#[test]
fn a_pause_of_the_node_is_not_held_against_its_watchers() {
    let (node, tuples) = (Node::new(), MAX_COPIED_TUPLES / 2);
    let reading = [(); 2].map(|()| (node.subscribe(&[0]), node.copy(tuples)).0);
    let (_waiting, paused) = (node.subscribe(&[1]), Instant::now());
    assert!(reading.iter().all(|it| state(it, 1).1));
    node.review_at(paused);
    let woke = paused + 6 * READING_TIME;
    node.subscribers.review(&node.inboxes, woke);
    for watcher in &reading {
        assert!(matches!(watcher.take_at(1, woke), Some(Part::State { more: true, .. })));
    }
    node.review_at(woke + READING_TIME + MOMENT);
    assert!(matches!(reading[1].take(1), Some(Part::Abandoned)), "its time runs again");
}

#[test]
fn a_stalled_watcher_keeps_a_copy_of_any_size_while_that_is_in_nobodys_way() {
    let node = Node::new();
    let stalled = node.subscribe(&[0]);
    assert_eq!((node.copy(MAX_COPIED_TUPLES + 1), state(&stalled, 1).1), (1, true));
    node.review_at(Instant::now() + 100 * READING_TIME);
    let _other = node.follower(1);
    assert_eq!(state(&stalled, usize::MAX).0.len(), MAX_COPIED_TUPLES);
}

#[test]
fn each_watcher_gets_the_changes_of_its_tables_in_order_however_it_reads_them() {
    let node = Node::new();
    let [a, b] = [0, 1].map(|table| node.follower(table));
    for start in [0, 20] {
        let mixed = [node.changes(0, start..start + 7), node.changes(1, start + 7..start + 9)];
        node.subscribers.publish(mixed.concat());
        node.subscribers.publish(node.changes(0, start + 9..start + 10));
    }
    assert_eq!(
        changes(&a, 3),
        [0..7, 9..10, 20..27, 29..30].map(|it| node.changes(0, it)).concat()
    );
    assert_eq!(changes(&b, 2), [7..9, 27..29].map(|it| node.changes(1, it)).concat());
}

#[test]
fn a_watcher_gets_the_state_again_once_it_is_past_either_limit_on_its_backlog() {
    for (table, limit) in [(0, MAX_UNREAD_CHANGES - 1), (1, MAX_KEPT_CHANGES)] {
        for past in [0, 1] {
            let node = Node::new();
            let slow = node.follower(0);
            node.subscribers.publish(node.changes(0, 0..1));
            node.subscribers.publish(node.changes(table, 1..1 + limit + past));
            node.subscribers.publish(node.changes(1, 0..1));
            assert_eq!(changes(&slow, usize::MAX).is_empty(), past == 1);
            assert_eq!(node.copy(0), past);
        }
    }
}

#[test]
fn a_state_that_has_been_begun_is_finished_before_the_next() {
    let node = Node::new();
    let slow = node.subscribe(&[0]);
    assert_eq!((node.copy(3), state(&slow, 2)), (1, (node.changes(0, 0..2), true)));
    node.subscribers.publish(node.changes(0, 3..4));
    node.subscribers.interrupt();
    assert_eq!(state(&slow, 2), (node.changes(0, 2..3), false));
    assert!(slow.take(2).is_none());
    assert_eq!((node.copy(4), state(&slow, 9)), (1, (node.changes(0, 0..4), false)));
}

#[test]
fn a_copy_that_is_not_current_goes_with_its_changes_to_those_who_had_asked() {
    let node = Node::new();
    let (follower, early, late) = (node.follower(0), node.subscribe(&[0]), node.subscribe(&[0]));
    let (id, since) = (node.asked().unwrap().0, node.changes(0, 2..4));
    node.subscribers.publish(since.clone());
    node.subscribers.start(id, node.changes(0, 0..2), since.clone(), &node.inboxes);
    assert_eq!(state(&early, 9), (node.changes(0, 0..2), false));
    assert_eq!([changes(&early, 9), changes(&follower, 9)], [since.clone(), since]);
    assert!(late.take(9).is_none());
    assert_eq!((node.copy(4), state(&late, 9)), (1, (node.changes(0, 0..4), false)));
}
