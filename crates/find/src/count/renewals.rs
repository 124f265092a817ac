//! The index has no values, so its count of a derived key or a message includes the records that only renew its causes.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use foldhash::HashMap;
use inquest_log::{Count, Key, Log, Reach, Read, Unread};
use inquest_roster::Position;
use inquest_rules::{Cause, Event, Pattern, Tuple};
use itertools::Itertools;

use super::KEYS_PER_TABLE;

/// With no more records than this, all are read. Otherwise only those of the keys that could be listed.
const FEW_RECORDS: u64 = 250_000;
const MAX_RECORDS: u64 = 4_000_000;

/// Takes the renewals out of the counts of a pattern's keys.
pub(super) fn discount(
    log: &Log,
    pattern: &Pattern,
    positions: &Range<Position>,
    counts: &mut HashMap<Key, Count>,
) -> Read<()> {
    let bounds = counts.iter().filter(|(key, _)| pattern.matches_key(key));
    let bounds = bounds.map(|(key, count)| (count.changes, key.clone())).collect_vec();
    if bounds.is_empty() {
        return Ok(());
    } else if bounds.iter().map(|it| it.0).sum::<u64>() <= FEW_RECORDS {
        bounds.iter().for_each(|(_, key)| _ = counts.remove(key));
        let prefix = pattern.prefix();
        counts.extend(real_changes(log, pattern, (prefix, pattern.is_exact()), positions)?);
        return Ok(());
    }
    let (mut listed, mut read) = (BinaryHeap::new(), 0);
    for (most, key) in bounds.into_iter().sorted_unstable().rev() {
        if listed.len() == KEYS_PER_TABLE && listed.peek() <= Some(&Reverse(most)) {
            // It may be left out, but must not win a tie against a key that has been read.
            counts.entry(key).and_modify(|count| count.last = 0);
            continue;
        }
        read += most;
        if read > MAX_RECORDS {
            return Err(Unread::TooLarge);
        }
        let real = real_changes(log, pattern, (&key, true), positions)?;
        counts.remove(&key);
        listed.extend(real.values().map(|count| Reverse(count.changes)));
        if listed.len() > KEYS_PER_TABLE {
            listed.pop();
        }
        counts.extend(real);
    }
    Ok(())
}

fn real_changes(
    log: &Log,
    pattern: &Pattern,
    (prefix, whole_key): (&[u8], bool),
    positions: &Range<Position>,
) -> Read<HashMap<Key, Count>> {
    let (reach, limit) = (Reach { whole_key, ..Reach::ALL }, MAX_RECORDS as usize + 1);
    let versions = log.changes_within(prefix, positions.clone(), limit, reach)?.versions;
    if versions.len() == limit {
        return Err(Unread::TooLarge);
    }
    let (mut counts, mut values) = (HashMap::<_, Count>::default(), HashMap::default());
    for version in versions.into_iter().filter(|it| pattern.matches_key(&it.key)) {
        let record = log.record(version.position)?;
        let Some(event) = record.entry.event() else { continue };
        let value = event.present.then(|| event.tuple.clone());
        let before = match values.insert(version.key.clone(), value) {
            Some(before) => before,
            None if event.present => value_before(log, event, version.position)?,
            None => None,
        };
        if !event.present || before.as_ref() != Some(&event.tuple) {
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
