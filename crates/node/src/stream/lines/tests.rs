use std::sync::Arc;

use inquest_check::observed::Stamp;
use inquest_roster::{Hash, Member, NodeId, Rosters, SecretKey, Standing, Time};
use inquest_store::MemoryDisk;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::notes::KeptNotes;
use crate::shifts::ShiftLog;

const RULES: &str = "feed f. input plain(n: int). observed worker(name: text) from f. \
                     observed task(name: text, net: prefix -> tries: int) from f cites.";
const LINES: [&str; 5] = [
    r#"{"id":1,"changes":[{"put":"worker(a)"},{"drop":"task(t,10.0.0.0/8)"}],"seen":2000,"lease":{"feed":"f","since":1000,"sequence":7}}"#,
    r#"{"id":2,"changes":[{"put":"task(\"é\",::/0,3)"}],"cites":[{"node":"r-0","key":"worker(a)"}],"who":"me","why":"so"}"#,
    r#"{"id":3,"changes":[],"found":true,"seen":5,"lease":{"feed":"f","since":9}}"#,
    r#"{"id":4,"changes":[{"put":"plain(1)"}],"urgent":true}"#,
    r#"{"watch":["f","task"]}"#,
];
const ODD_WORDS: &str =
    r"0 -1 0.5 1e999 18446744073709551615 18446744073709551616 null [] \u0000 \u001f \ud800 _ f";

#[test]
fn a_damaged_line_gives_a_short_error_or_only_valid_changes() {
    let (board, mut random) = (board(), ChaCha8Rng::seed_from_u64(1));
    let (cluster, mut leased, mut refused) = (board.cluster(), 0, 0);
    let (program, began) = (cluster.latest_program(), Time::now());
    for _ in 0..20_000 {
        let line = damaged(&mut random);
        let shown = String::from_utf8_lossy(&line);
        match Incoming::parse(&line, &board) {
            Ok(Incoming::Batch { changes, run, author, .. }) => {
                let is_valid = |it: &Change| program.validate(&it.tuple, it.present).is_ok();
                assert!(changes.iter().all(is_valid), "{shown}");
                let given: serde_json::Value = serde_json::from_slice(&line).unwrap();
                let (lease, seen) = (&given["lease"], given["seen"].as_u64());
                let (feed, since) = (lease["feed"].as_str(), lease["since"].as_u64());
                assert_eq!(run, feed.map(|it| (it.to_owned(), since)), "{shown}");
                let Some(feed) = feed else { continue };
                let (tuple, table) = (&changes[0].tuple, program.table_named(feed).unwrap().id);
                let stamp = Stamp::split(&author.unwrap().who).1.unwrap().seen.0;
                let [Some(Value::Int(from)), Some(Value::Int(until)), Some(Value::Int(sequence))] =
                    program.values(tuple)[..]
                else {
                    panic!("{shown}")
                };
                // A time that is missing or still to come is taken for now.
                let capped = |times: [u64; 3]| times.map(|it| it.min(began.0));
                let seen = seen.unwrap_or(u64::MAX);
                let due = since.map_or([seen, 0, 0], |since| [seen, since, seen]);
                assert_eq!(capped([stamp, from, until]), capped(due), "{shown}");
                assert!(until <= stamp && from.max(stamp) <= Time::now().0, "{shown}");
                assert_eq!(sequence, lease["sequence"].as_u64().unwrap_or(0), "{shown}");
                assert_eq!(tuple.table(), table, "{shown}");
                leased += 1;
            }
            Ok(_) => {}
            Err(Outgoing::Error { message, .. }) => {
                assert!(message.len() < MAX_ERROR_BYTES + 8, "{shown}");
                refused += 1;
            }
            Err(_) => panic!("{shown} was turned down without an error"),
        }
    }
    assert!(leased > 200 && refused > 10_000, "{leased} leased, {refused} refused");
}

/// Mostly replaces values, which often leaves it JSON.
fn damaged(random: &mut ChaCha8Rng) -> Vec<u8> {
    let words = |random: &mut ChaCha8Rng| {
        let line = LINES.choose(random).unwrap().as_bytes();
        let words = line.chunk_by(|a, b| a.is_ascii_alphanumeric() == b.is_ascii_alphanumeric());
        Vec::from_iter(words.map(<[u8]>::to_vec))
    };
    let (mut line, odd) = (words(random), Vec::from_iter(ODD_WORDS.split(' ')));
    for _ in 0..random.random_range(1..3) {
        let is_value = |&at: &usize| {
            let is_word = line[at].first().is_some_and(u8::is_ascii_alphanumeric);
            is_word && !line.get(at + 1).is_some_and(|next| next.starts_with(b"\":"))
        };
        let places = [(); 8].map(|()| random.random_range(0..line.len()));
        let at = places.into_iter().find(is_value).unwrap_or(places[0]);
        line[at] = match random.random_range(0..8) {
            0 => Vec::new(),
            1 => vec![random.random()],
            2 => line[at].repeat(300),
            3 => words(random).choose(random).unwrap().clone(),
            _ => odd.choose(random).unwrap().as_bytes().to_vec(),
        };
    }
    line.concat()
}

fn board() -> Board {
    let (name, address, key) = ("r-0".into(), "host:1".into(), SecretKey::from_seed([1; 32]));
    let nodes = [Member { name, key: key.public(), address, standing: Standing::Active }].into();
    let (operators, timing) = Default::default();
    let roster = Roster { version: 0, nodes, operators, program: RULES.into(), timing };
    let rosters = Rosters::found(&SecretKey::from_seed([9; 32]), roster).unwrap();
    let shifts = ShiftLog::open(MemoryDisk::new(0).folder(), Hash::default(), None);
    let notes = KeptNotes::open(MemoryDisk::new(0).folder(), 1);
    Board::new(NodeId(0), Arc::new(Cluster::new(rosters).unwrap()), 0, shifts, notes)
}
