//! No lease covers an observation that the node has refused.

use inquest_check::observed::Stamp;
use inquest_log::Entry;
use inquest_roster::Time;

use super::wire::Wire;
use crate::{Author, Write};

const SINCE: u64 = 1 << 40;

fn node() -> Wire {
    let rules = "feed f. observed o(n: int -> a: text) from f. feed g. observed p(n: int) from g.";
    let mut wire = Wire::with_rules(1, 0, rules);
    wire.run(100);
    wire.block_bytes = 1 << 20;
    wire.restart(0);
    wire.run(2_000);
    wire
}

/// Gives `count` observations, seen `id` ms after [`SINCE`]. Returns whether the first was logged.
fn give(wire: &mut Wire, id: u64, follows: Option<u64>, since: u64, count: u64) -> bool {
    let (program, roster) = (wire.cluster.latest_program(), wire.cluster.roster());
    let observations = (0..count).map(|n| format!("o({}, {:x<250})", id << 16 | n, "x"));
    let texts = [format!("f({since}, {}, 0)", SINCE + id)].into_iter().chain(observations);
    let tuples = texts.map(|text| (program.parse_tuple(&text, roster).unwrap(), true)).collect();
    let (now, write) = (wire.moment(0), Write { id, tuples, author: None, urgent: false, follows });
    wire.ends[0].recorder.write(now, write).unwrap();
    wire.holds(0, &format!("o({})", id << 16))
}

/// A batch of a feed that holds its lease back.
fn drop_unleased(wire: &mut Wire, texts: impl Iterator<Item = String>, seen: Time) {
    wire.try_write(0, texts, false, Some(seen_at(seen))).unwrap();
}

fn seen_at(seen: Time) -> Author {
    let mut author = Author { who: String::new(), why: String::new() };
    Stamp { seen, ..Stamp::default() }.append_to(&mut author.who);
    author
}

#[test]
fn a_refused_observation_ends_its_run_even_through_a_restart() {
    let mut wire = node();
    assert!(give(&mut wire, 1, None, SINCE, 1) && give(&mut wire, 2, Some(1), SINCE, 5_000));
    wire.run(2_000);
    assert!(!wire.ends[0].refusals.is_empty());
    drop_unleased(&mut wire, (0..5_000).map(|n| format!("o({}, x)", 2 << 16 | n)), Time(SINCE));
    assert!(!give(&mut wire, 3, Some(2), SINCE, 1));
    wire.run(2_000);
    wire.restart(0);
    wire.run(2_000);
    assert!(!give(&mut wire, 4, None, SINCE, 1));
    assert!(give(&mut wire, 5, None, SINCE + 5, 1) && give(&mut wire, 6, Some(5), SINCE + 5, 1));
}

#[test]
fn a_run_does_not_go_on_past_a_write_that_never_reached_the_log() {
    let mut wire = node();
    assert!(give(&mut wire, 1, None, SINCE, 1));
    assert!(!give(&mut wire, 3, Some(2), SINCE, 1) && !give(&mut wire, 4, Some(3), SINCE, 1));
    assert!(give(&mut wire, 2, None, SINCE, 1), "a new connection may give it again");
}

/// Gives `o(n)` a new value, as seen at a time, under a lease that begins at `since`. Returns its stamp and reason.
fn see(wire: &mut Wire, n: u64, seen: Time, since: Option<Time>) -> (Stamp, String) {
    let (program, roster) = (wire.cluster.latest_program(), wire.cluster.roster());
    let lease = since.map(|since| format!("f({}, {}, {n})", since.0, seen.0));
    let texts = lease.into_iter().chain([format!("o({n}, a{})", wire.now.0)]);
    let tuples = texts.map(|text| (program.parse_tuple(&text, roster).unwrap(), true)).collect();
    let write = Write { id: n, tuples, author: Some(seen_at(seen)), urgent: false, follows: None };
    let now = wire.moment(0);
    wire.ends[0].recorder.write(now, write).unwrap();
    wire.run(2_000);
    let mut notes = wire.records(0).into_iter().filter_map(|record| match record.entry {
        Entry::Event { note, .. } => note,
        _ => None,
    });
    let note = notes.next_back().unwrap();
    (Stamp::split(&note.who).1.unwrap(), note.why)
}

#[test]
fn no_change_is_dated_in_time_that_a_lease_has_covered() {
    let mut wire = node();
    let (start, leased) = (wire.now.minus_ms(1_500), wire.now.minus_ms(100));
    let on_time = see(&mut wire, 1, leased, Some(start));
    assert_eq!(on_time, (Stamp { seen: leased, ..Stamp::default() }, String::new()));
    assert_eq!(see(&mut wire, 2, leased.minus_ms(5), Some(start)), on_time);
    // The first of these must not take the lease back for the second.
    for (n, late_ms, since) in [(3, 1_000, Some(start)), (4, 500, None)] {
        let (stamp, why) = see(&mut wire, n, leased.minus_ms(late_ms), since);
        assert_eq!((stamp.seen, stamp.is_found), (leased, true));
        assert!(why.contains(&leased.minus_ms(late_ms).to_string()), "{why}");
        wire.restart(0);
        wire.run(2_000);
    }
    assert_eq!(see(&mut wire, 5, leased.plus_ms(1), None).0.seen, leased.plus_ms(1));
}

#[test]
fn ahead_of_the_lease_only_the_changes_of_one_key_keep_their_order() {
    let mut wire = node();
    let [early, late] = [1_000, 100].map(|ms| wire.now.minus_ms(ms));
    let dates =
        [(1, late), (2, early), (1, early)].map(|(n, seen)| see(&mut wire, n, seen, None).0.seen);
    assert_eq!(dates, [late, early, late]);
}

#[test]
fn the_many_keys_of_one_feed_date_no_change_of_another() {
    let mut wire = node();
    let (early, late) = (wire.now.minus_ms(1_000), wire.now.minus_ms(100));
    for batch in 0..70 {
        drop_unleased(&mut wire, (0..1_000).map(|n| format!("p({})", batch * 1_000 + n)), late);
        wire.run(200);
    }
    assert_eq!(see(&mut wire, 100, early, Some(early)).0.seen, early);
}
