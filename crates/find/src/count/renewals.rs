//! The index has no values, so its count of a derived key or a message includes the records that only renew its causes,
//! and the withdrawals of what a reset had taken.

use std::ops::Range;

use foldhash::{HashMap, HashSet};
use inquest_log::{Count, Key, Log, Reach, Read, Unread, Version};
use inquest_roster::Position;
use inquest_rules::{Cause, Event, Pattern, Tuple};
use itertools::Itertools;

use super::KEYS_PER_TABLE;

/// Keys share pages of records, so about this many records are read together, in the log's order.
const BATCH_RECORDS: u64 = 1_000_000;
const MAX_RECORDS: u64 = 4_000_000;

/// Takes the renewals out of the counts of the keys that match `patterns`, which are of one table.
pub(super) fn discount(
    log: &Log,
    patterns: &[&Pattern],
    positions: &Range<Position>,
    counts: &mut HashMap<Key, Count>,
) -> Read<()> {
    let is_asked = |key: &Key| patterns.iter().any(|it| it.matches_key(key));
    settle_top(counts, is_asked, |keys| {
        real_changes(log, versions_of(log, patterns, keys, positions)?)
    })
}

/// Replaces upper bounds by real counts, busiest first, until no other key could be listed.
fn settle_top(
    counts: &mut HashMap<Key, Count>,
    is_asked: impl Fn(&Key) -> bool,
    mut read_batch: impl FnMut(&HashSet<Key>) -> Read<HashMap<Key, Count>>,
) -> Read<()> {
    let bounds = counts.iter().filter(|(key, _)| is_asked(key));
    let bounds = bounds.map(|(key, count)| (count.changes, key.clone()));
    let mut bounds = bounds.sorted_unstable().rev().peekable();
    let (mut listed, mut read) = (Vec::new(), 0);
    loop {
        let to_beat = listed.get(KEYS_PER_TABLE - 1).copied().unwrap_or(0);
        if bounds.peek().is_none_or(|it| it.0 <= to_beat) {
            break;
        }
        let (mut batch, full) = (HashSet::default(), read + BATCH_RECORDS);
        while let Some((most, key)) =
            bounds.next_if(|it| it.0 > to_beat && read < full && read + it.0 <= MAX_RECORDS)
        {
            read += most;
            counts.remove(&key);
            batch.insert(key);
        }
        if batch.is_empty() {
            return Err(Unread::TooLarge);
        }
        let real = read_batch(&batch)?;
        let changes = real.values().map(|count| count.changes);
        listed = changes.chain(listed).k_largest(KEYS_PER_TABLE).collect();
        counts.extend(real);
    }
    for (_, key) in bounds {
        // It is left out, and must not win a tie against a key that has been read.
        counts.entry(key).and_modify(|count| count.last = 0);
    }
    Ok(())
}

/// By ascending position.
fn versions_of(
    log: &Log,
    patterns: &[&Pattern],
    keys: &HashSet<Key>,
    positions: &Range<Position>,
) -> Read<Vec<Version>> {
    let (mut all, limit) = (Vec::new(), BATCH_RECORDS as usize);
    for pattern in patterns.iter().filter(|it| keys.iter().any(|key| it.matches_key(key))) {
        let mut rest = Some(positions.clone());
        while let Some(part) = rest {
            let reach = Reach { whole_key: pattern.is_exact(), ..Reach::ALL };
            let newest = log.changes_within(pattern.prefix(), part, limit, reach)?.versions;
            rest = (newest.len() == limit).then(|| positions.start..newest[0].position);
            all.extend(newest.into_iter().filter(|it| keys.contains(&it.key)));
        }
    }
    all.sort_by_key(|it| it.position);
    all.dedup_by_key(|it| it.position);
    Ok(all)
}

fn real_changes(log: &Log, versions: Vec<Version>) -> Read<HashMap<Key, Count>> {
    let (mut counts, mut values) = (HashMap::<_, Count>::default(), HashMap::default());
    for version in versions {
        let record = log.record(version.position)?;
        let Some(event) = record.entry.event() else { continue };
        let value = event.present.then(|| event.tuple.clone());
        let before = match values.insert(version.key.clone(), value) {
            Some(before) => before,
            None if event.present || matches!(event.cause, Cause::Receive { .. }) => {
                value_before(log, event, version.position)?
            }
            // A rule or a reset removes only what stands.
            None => Some(event.tuple.clone()),
        };
        if before.as_ref() != event.present.then_some(&event.tuple) {
            counts
                .entry(version.key)
                .or_default()
                .add(Count { changes: 1, last: version.position });
        }
    }
    Ok(counts)
}

fn value_before(log: &Log, event: &Event, position: Position) -> Read<Option<Tuple>> {
    let earlier = match event.cause {
        Cause::Rule { replaces, .. } => replaces,
        _ => log.version(event.tuple.key(), position)?.map(|it| it.position),
    };
    let record = earlier.map(|earlier| log.standing(earlier, position)).transpose()?;
    Ok(record.and_then(|it| Some(it.entry.event()?.tuple.clone())))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each key has `renewals` among its records. Gives the sizes of the batches, and the top counts.
    fn settle(records: &[u64], renewals: u64) -> Read<(Vec<usize>, Vec<u64>)> {
        let entry = |(number, &changes): (usize, &u64)| {
            (Key::from(&number.to_be_bytes()[..]), Count { changes, last: 1 })
        };
        let bounds: HashMap<_, _> = records.iter().enumerate().map(entry).collect();
        let (mut counts, mut batches) = (bounds.clone(), Vec::new());
        let read_batch = |keys: &HashSet<Key>| {
            batches.push(keys.len());
            let real = |key: &Key| Count { changes: bounds[key].changes - renewals, last: 1 };
            Ok(keys.iter().map(|key| (key.clone(), real(key))).collect())
        };
        settle_top(&mut counts, |_| true, read_batch)?;
        Ok((batches, counts.values().map(|it| it.changes).k_largest(KEYS_PER_TABLE).collect()))
    }

    #[test]
    fn keys_are_read_together_and_only_until_the_top_is_settled() {
        let records = [vec![5_000; 300], vec![4_000; 5_000]].concat();
        assert_eq!(settle(&records, 10).unwrap(), (vec![200, 100], vec![4_990; KEYS_PER_TABLE]));
    }

    #[test]
    fn a_top_that_takes_too_many_records_is_refused() {
        assert!(matches!(settle(&[5_000; 801], 10), Err(Unread::TooLarge)));
    }
}
