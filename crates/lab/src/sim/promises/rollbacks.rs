//! What a rollback may cost a confirmed write, and which writes a node may give again after one.

use inquest_log::{Entry, Record, Unchanged, UnchangedReader};
use inquest_net::Change;
use inquest_roster::{NodeId, Time};

use super::Case;
use super::recorded_stays::{gives, versions};

/// A node tries a waiting choice once a second.
const CHOICE_LIMIT_MS: u64 = 2_000;

/// Whether a confirmed write may lack its first record. Its time must be a gap, and if a sound disk
/// had it, it must be back.
pub(super) fn excuses(case: &Case, node: NodeId, time: Time, change: &Change) -> bool {
    let history = &case.world.history;
    let Some(rollback) = &history.rollback else { return false };
    let mut kept = history.survivors[node.index()].blocks.iter();
    let is_owed = time > rollback.sealed_until(node)
        || kept.any(|block| (block.opened..=block.closed).contains(&time));
    let confirmed = confirmed_writes(case, node, change.tuple.key());
    let mut from_this_on = confirmed.skip_while(|(_, it)| !std::ptr::eq(*it, change));
    is_a_gap(case, node, time)
        && (!is_owed || from_this_on.any(|(time, change)| is_back(case, node, time, change)))
}

/// What is wrong with a record, if it gives a write again.
pub(super) fn flaw_of_restored(case: &Case, node: NodeId, record: &Record) -> Option<&'static str> {
    let (given, key) = (first_given(record)?, record.entry.event()?.tuple.key());
    let mut written = case.world.hosts[node.index()].application.written.iter();
    let last = confirmed_writes(case, node, key).filter(|(time, _)| *time < record.time).last();
    if case.world.history.rollback.is_none() {
        Some("that it had not confirmed")
    } else if !written.any(|change| change.tuple.key() == key && gives(record, change)) {
        Some("that nobody gave")
    } else if !is_a_gap(case, node, given) {
        Some("from a time that is no gap")
    } else {
        let (time, newer) = last.filter(|(time, it)| *time > given && !gives(record, it))?;
        let mut earlier = versions(case, node, newer).filter(|it| it.position < record.position);
        earlier.any(|it| given_at(it) == time).then_some("over a newer one")
    }
}

fn is_a_gap(case: &Case, node: NodeId, time: Time) -> bool {
    case.lost_spans(node).any(|span| span.from < time && time <= span.until)
}

fn confirmed_writes<'a>(
    case: &'a Case,
    node: NodeId,
    key: &'a [u8],
) -> impl Iterator<Item = (Time, &'a Change)> {
    let own = case.world.history.confirmed.iter().filter(move |(writer, ..)| *writer == node);
    let all = own.flat_map(|(_, time, changes)| changes.iter().map(|change| (*time, change)));
    all.filter(move |(_, change)| change.tuple.key() == key)
}

/// Whether the key ends with this write or one that was given later, or the write is a choice that
/// waits for the rules to allow it.
fn is_back(case: &Case, node: NodeId, time: Time, change: &Change) -> bool {
    let last = versions(case, node, change).next_back();
    let mut reader = UnchangedReader::default();
    let table = case.truth.cluster.latest_program().table(change.tuple.table());
    let is_choice = table.is_some_and(|it| it.kind == inquest_rules::Kind::Choice);
    let settles = |write: Unchanged, logged: Time| {
        let given = write.first_given.unwrap_or(logged);
        let waits =
            is_choice && write.owed.is_some() && given == time && write.tuple == change.tuple;
        write.tuple.key() == change.tuple.key() && given > time
            || waits && !case.truth.has_allowed_for(node, &change.tuple, CHOICE_LIMIT_MS)
    };
    last.map_or(!change.present, |last| gives(last, change) || given_at(last) > time)
        || case.truth.logs[node.index()].records.iter().any(|record| {
            reader.read(&record.entry).is_some_and(|write| settles(write, record.time))
        })
}

fn given_at(record: &Record) -> Time {
    first_given(record).unwrap_or(record.time)
}

fn first_given(record: &Record) -> Option<Time> {
    let Entry::Event { note: Some(note), .. } = &record.entry else { return None };
    let (_, time) = note.why.rsplit_once("first given at ")?;
    Some(Time::parse(time.trim_end_matches(']')).expect("a restored write has its first time"))
}
