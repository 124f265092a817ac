//! The spool, and the feeder against a node that is only a socket.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Arc;
use std::time::Duration;

use inquest_roster::Time;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::daemon_config::policy_of;
use crate::mirror::{OPTIONAL_TABLES, TABLES};
use crate::sighting::{Record, Sighting};
use crate::spool::Spool;

/// The first of a run if `number` is 0, and else a configuration with that digest.
fn record(number: u64) -> Record {
    let config = Sighting::Config {
        digest: number.to_string(),
        difference: "x".repeat(100),
        is_found: false,
    };
    let sightings = vec![if number == 0 { Sighting::Began(Vec::new()) } else { config }];
    Record { since: Time(0), seen: Time(number), sightings }
}

fn numbers(spool: &Spool, from: u64) -> Vec<u64> {
    let mut reader = spool.read_from(from);
    std::iter::from_fn(|| reader.next_record(Duration::ZERO))
        .map(|(_, record)| record.seen.0)
        .collect()
}

fn segments(folder: &std::path::Path) -> Vec<std::path::PathBuf> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    itertools::sorted(paths.filter(|path| path.extension().is_some())).collect()
}

#[test]
fn a_torn_tail_ends_its_run_and_a_missing_segment_ends_all_of_the_run_after_it() {
    let folder = tempfile::tempdir().unwrap();
    let write = |count| {
        let spool = Spool::open(folder.path(), 2_400).unwrap();
        assert!(Spool::open(folder.path(), 2_400).is_err());
        let mut writer = spool.begin_run().unwrap();
        (0..count).for_each(|number| writer.append(&record(number)).unwrap());
    };
    write(3);
    let torn = std::fs::File::options().write(true).open(&segments(folder.path())[0]).unwrap();
    torn.set_len(torn.metadata().unwrap().len() - 5).unwrap();
    write(9);
    assert_eq!(
        numbers(&Spool::open(folder.path(), 2_400).unwrap(), 0),
        [0, 1, 0, 1, 2, 3, 4, 5, 6, 7, 8]
    );
    std::fs::remove_file(&segments(folder.path())[2]).unwrap();
    write(2);
    assert_eq!(numbers(&Spool::open(folder.path(), 2_400).unwrap(), 0), [0, 1, 0, 1, 2, 3, 0, 1]);
}

/// A power cut can leave zeros in place of what was not synced.
#[test]
fn damage_to_a_segment_ends_its_run_and_alters_no_record() {
    let (folder, mut rng) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(1));
    let spool = Spool::open(folder.path(), 1 << 20).unwrap();
    for count in [5, 2] {
        let mut writer = spool.begin_run().unwrap();
        (0..count).for_each(|number| writer.append(&record(number)).unwrap());
    }
    let path = segments(folder.path()).remove(0);
    let whole = std::fs::read(&path).unwrap();
    for _ in 0..500 {
        let (mut bytes, at) = (whole.clone(), rng.random_range(0..whole.len()));
        match rng.random_range(0..3) {
            0 => bytes[at..].fill(0),
            1 => rng.fill(&mut bytes[at..]),
            _ => bytes[at] ^= 1 << rng.random_range(0..8),
        }
        std::fs::write(&path, bytes).unwrap();
        let mut reader = spool.read_from(0);
        let read =
            Vec::from_iter(std::iter::from_fn(|| Some(reader.next_record(Duration::ZERO)?.1)));
        let kept = read.len() as u64 - 2;
        assert_eq!(read, Vec::from_iter((0..kept).chain(0..2).map(record)), "byte {at}");
    }
}

#[test]
fn a_full_spool_ends_the_run_and_has_room_once_the_node_has_confirmed_it() {
    let folder = tempfile::tempdir().unwrap();
    let spool = Spool::open(folder.path(), 1_000).unwrap();
    let mut writer = spool.begin_run().unwrap();
    let kept = (0..).take_while(|&number| writer.append(&record(number)).is_ok()).count();
    assert!(!spool.has_room() && numbers(&spool, 0).len() == kept && kept > 5);
    spool.release(u64::MAX);
    assert!(spool.has_room() && segments(folder.path()).len() == 1);
}

/// One connection. The node holds a lease with this `sequence`, whose run it may have ended.
struct Node(BufReader<UnixStream>);

impl Node {
    fn accept(listener: &UnixListener, sequence: &Value, has_ended: bool) -> Self {
        let mut node = Self::greet(listener, &OPTIONAL_TABLES);
        assert!(node.give_state(sequence, has_ended).is_array());
        node
    }

    fn greet(listener: &UnixListener, optional: &[&str]) -> Self {
        let mut node = Self(BufReader::new(listener.accept().unwrap().0));
        node.write(&json!({"type": "hello", "feeds": {"bgp": ([&TABLES, optional].concat())}}));
        node
    }

    /// Returns the tables that the tap has asked for.
    fn give_state(&mut self, sequence: &Value, has_ended: bool) -> Value {
        assert_eq!(self.read()["id"], 0);
        self.write(&json!({"type": "logged", "id": 0}));
        let watched = self.read()["watch"].take();
        self.write(
            &json!({"type": "state", "changes": [{"table": "bgp", "values": [u8::from(has_ended), 0, sequence]}]}),
        );
        assert_eq!(self.read(), json!({"watch": []}));
        watched
    }

    fn read(&mut self) -> Value {
        let mut line = String::new();
        self.0.read_line(&mut line).unwrap();
        serde_json::from_str(&line).unwrap()
    }

    fn write(&mut self, line: &Value) {
        writeln!(self.0.get_ref(), "{line}").unwrap();
    }
}

#[test]
fn the_feeder_goes_on_after_the_nodes_lease_and_gives_up_a_run_with_a_refused_record() {
    let folder = tempfile::tempdir().unwrap();
    let (socket, spool) =
        (folder.path().join("socket"), Arc::new(Spool::open(folder.path(), 1 << 20).unwrap()));
    let listener = UnixListener::bind(&socket).unwrap();
    let mut writer = spool.begin_run().unwrap();
    (0..5).for_each(|number| writer.append(&record(number)).unwrap());
    let fed = spool.clone();
    std::thread::spawn(move || crate::feeder::feed(&socket, &Default::default(), &fed));

    let mut node = Node::accept(&listener, &json!(0), false);
    let batches = [(); 5].map(|()| node.read());
    drop(node);
    let mut node = Node::accept(&listener, &batches[2]["lease"]["sequence"], false);
    let refused = node.read();
    assert_eq!(
        (&refused["changes"], &refused["seen"]),
        (&json!([{"put": "config(\"3\")"}]), &json!(3))
    );
    node.write(&json!({"type": "logged", "id": refused["id"], "rejected": [{"index": 0, "reason": "full"}]}));

    let mut node = Node::accept(&listener, &batches[3]["lease"]["sequence"], true);
    while writer.append(&record(5)).is_ok() {
        std::thread::yield_now();
    }
    spool.begin_run().unwrap().append(&record(0)).unwrap();
    assert_eq!(node.read()["seen"], 0);
}

#[test]
fn a_full_spool_empties_once_the_node_confirms_what_it_logged_before_its_restart() {
    let folder = tempfile::tempdir().unwrap();
    let (socket, spool) =
        (folder.path().join("socket"), Arc::new(Spool::open(folder.path(), 1_000).unwrap()));
    let (listener, mut writer) = (UnixListener::bind(&socket).unwrap(), spool.begin_run().unwrap());
    let kept = (0..).take_while(|&number| writer.append(&record(number)).is_ok()).count();
    let fed = spool.clone();
    std::thread::spawn(move || crate::feeder::feed(&socket, &Default::default(), &fed));
    let mut node = Node::accept(&listener, &json!(0), false);
    let batches = Vec::from_iter((0..kept).map(|_| node.read()));
    drop(node);
    let mut node = Node::accept(&listener, &batches[kept - 1]["lease"]["sequence"], false);
    assert!(!spool.has_room());
    node.write(&json!({"type": "confirmed", "id": 0}));
    drop(node);
    let _next = listener.accept().unwrap();
    assert!(spool.has_room());
}

#[test]
fn a_table_that_the_rules_lack_is_left_out_until_they_have_it() {
    let folder = tempfile::tempdir().unwrap();
    let (socket, spool) =
        (folder.path().join("socket"), Arc::new(Spool::open(folder.path(), 1 << 20).unwrap()));
    let (listener, mut writer) = (UnixListener::bind(&socket).unwrap(), spool.begin_run().unwrap());
    let policy = |seen| {
        let policy = policy_of(b"aggregate-address 10.0.0.0/8", [127, 0, 0, 2].into());
        Record { since: Time(0), seen: Time(seen), sightings: vec![Sighting::Policy(policy)] }
    };
    [record(0), policy(1_000)].iter().for_each(|it| writer.append(it).unwrap());
    let fed = spool.clone();
    std::thread::spawn(move || crate::feeder::feed(&socket, &Default::default(), &fed));

    let mut node = Node::greet(&listener, &[]);
    assert_eq!(node.give_state(&json!(0), false).as_array().unwrap().len(), 1 + TABLES.len());
    let [_, last] = [(); 2].map(|()| node.read());
    assert_eq!(last["changes"], json!([]));

    // The tap's first connections only read the greeting, and it may give up on a slow one.
    let mut node = loop {
        let stream = listener.accept().unwrap().0;
        let hello = json!({"type": "hello", "feeds": {"bgp": OPTIONAL_TABLES}});
        let mut node = Node(BufReader::new(stream));
        if writeln!(node.0.get_ref(), "{hello}").is_ok()
            && node.0.fill_buf().is_ok_and(|it| !it.is_empty())
        {
            break node;
        }
    };
    node.give_state(&last["lease"]["sequence"], false);
    writer.append(&policy(2_000)).unwrap();
    assert!(node.read()["changes"][0]["put"].as_str().unwrap().starts_with("condition("));
}

#[test]
fn a_tap_gives_nothing_to_a_node_that_another_tap_feeds() {
    let folder = tempfile::tempdir().unwrap();
    let (socket, spool) =
        (folder.path().join("socket"), Arc::new(Spool::open(folder.path(), 1 << 20).unwrap()));
    let listener = UnixListener::bind(&socket).unwrap();
    spool.begin_run().unwrap().append(&record(0)).unwrap();
    std::thread::spawn(move || crate::feeder::feed(&socket, &Default::default(), &spool));
    let mut node = Node::accept(&listener, &json!(7), false);
    let mut again = Node::greet(&listener, &OPTIONAL_TABLES);
    assert_eq!(again.read(), json!({"watch": ["bgp"]}));
    again.write(&json!({"type": "state", "changes": [{"table": "bgp", "values": [0, 0, 8]}]}));
    assert!(node.0.fill_buf().unwrap().is_empty());
}
