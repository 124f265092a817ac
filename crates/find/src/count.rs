//! A node's side of `changes`: it counts in its own index, and sends only its busiest keys.

mod renewals;

use std::cmp::Reverse;
use std::ops::Range;
use std::panic::resume_unwind;
use std::thread;

use foldhash::HashMap;
use inquest_check::observed::seen_between;
use inquest_check::{Cluster, View};
use inquest_log::{Count, Head, Key, LinkKey, Log, Pages, Read, Unread, Version};
use inquest_roster::{NodeId, Position, Signed, Time};
use inquest_rules::{Kind, Pattern};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// How many keys a node lists for each table, so that a busy table does not hide a quiet one.
pub const KEYS_PER_TABLE: usize = 100;
/// To pass more entries of the index would keep a node busy for over some ten seconds.
const MAX_ENTRIES: u64 = 150_000_000;
/// The fleet's answer waits for its busiest node, so that one counts on several threads.
const EVENTS_PER_THREAD: u64 = 4_000_000;
const MAX_THREADS: u64 = 4;
const MAX_PATTERNS: usize = 256;
const MAX_RESETS: usize = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountRequest {
    /// The sealed head of the log, which has closed `to`.
    pub head: Signed<Head>,
    pub keys: Counted,
    pub from: Time,
    pub to: Time,
}

/// Which keys to count.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Counted {
    pub patterns: Vec<Pattern>,
    pub resets: bool,
}

/// Nothing proves this. It is the word of the node that sent it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    pub busiest: Vec<KeyCount>,
    /// Of all keys, listed or not.
    pub changes: u64,
    pub keys: u64,
    /// Set if the log lost records in the window, up to this time.
    pub lost_until: Option<Time>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyCount {
    pub key: Key,
    pub count: u64,
    pub last: Position,
    /// When the block with that record closed, about a second after it at most.
    pub until: Time,
}

impl Counted {
    pub fn has(&self, key: &[u8]) -> bool {
        self.patterns.iter().any(|pattern| pattern.matches_key(key))
            || (self.resets && reset_peer(key).is_some())
    }
}

/// The other end of the link, if this is the key under which its resets are filed.
pub fn reset_peer(key: &[u8]) -> Option<NodeId> {
    let peer = key.strip_prefix(&LinkKey::Incoming.prefix()[..])?;
    Some(NodeId(u16::from_be_bytes(peer.try_into().ok()?)))
}

pub fn count(cluster: &Cluster, pages: &dyn Pages, request: &CountRequest) -> Read<Counts> {
    let CountRequest { head, keys, from, to } = request;
    let log = Log::new(&head.body, pages).with_limit(MAX_ENTRIES as usize);
    let lost_until = log.loss_before(head.body.closed)?.filter(|&loss| loss >= from.minus_ms(1));
    let start = match lost_until {
        Some(loss) => log.block_by_time(loss.plus_ms(1))?.positions.start,
        None => log.position_after(from.minus_ms(1))?,
    };
    let end = if lost_until >= Some(*to) { start } else { log.position_after(*to)? };
    if keys.patterns.len() > MAX_PATTERNS {
        return Err(Unread::TooLarge);
    }
    let (view, mut all) = (View::new(cluster, head, pages), HashMap::default());
    let mut plain = Counted { patterns: Vec::new(), resets: keys.resets };
    for pattern in &keys.patterns {
        let seen = lost_until.is_none().then(|| seen_between(&view, pattern, *from, *to));
        match seen.transpose()?.flatten() {
            Some(seen) => {
                let keys = Counted { patterns: vec![pattern.clone()], resets: false };
                all.extend(count_keys(cluster, &log, &keys, seen)?);
            }
            None => plain.patterns.push(pattern.clone()),
        }
    }
    if plain.resets || !plain.patterns.is_empty() {
        let observed = std::mem::replace(&mut all, count_keys(cluster, &log, &plain, start..end)?);
        all.extend(observed);
    }

    let changes = all.values().map(|count| count.changes).sum();
    let (keys, tables) = (all.len() as u64, all.into_iter().into_group_map_by(|(key, _)| key[0]));
    let busiest = tables.into_values().flat_map(|table| {
        let rank = |(_, count): &(Key, Count)| Reverse((count.changes, count.last));
        table.into_iter().k_smallest_by_key(KEYS_PER_TABLE, rank)
    });
    let busiest = busiest.map(|(key, Count { changes, last })| {
        Ok(KeyCount { key, count: changes, last, until: log.block_at(last)?.closed.min(*to) })
    });
    let lost_until = match lost_until {
        None => lost_tail(&log, *from, *to)?,
        whole_log => whole_log,
    };
    Ok(Counts { busiest: busiest.collect::<Read<_>>()?, changes, keys, lost_until })
}

fn count_keys(
    cluster: &Cluster,
    log: &Log,
    keys: &Counted,
    positions: Range<Position>,
) -> Read<HashMap<Key, Count>> {
    let prefixes = keys.patterns.iter().map(Pattern::prefix).collect_vec();
    let mut all =
        in_parts(positions.clone(), |part, most| log.count_changes(&prefixes, part, most))?;
    all.retain(|key, _| keys.patterns.iter().any(|pattern| pattern.matches_key(key)));
    for (table, patterns) in keys.patterns.iter().into_group_map_by(|it| it.table()) {
        if cluster
            .latest_program()
            .table(table)
            .is_some_and(|it| matches!(it.kind, Kind::Derived | Kind::Message))
        {
            renewals::discount(log, &patterns, &positions, &mut all)?;
        }
    }
    for reset in if keys.resets { resets(log, positions)? } else { Vec::new() } {
        all.entry(reset.key).or_default().add(Count { changes: 1, last: reset.position });
    }
    Ok(all)
}

/// An idle session runs out and reopens with nothing amiss, so such a reset is no change.
fn resets(log: &Log, positions: Range<Position>) -> Read<Vec<Version>> {
    let mut resets = log.resets(None, positions, MAX_RESETS)?;
    if resets.len() == MAX_RESETS {
        return Err(Unread::TooLarge);
    }
    let is_idle = |reset: Position| {
        reset + 1 == log.head().end || log.record(reset + 1).is_ok_and(|next| next.step != reset)
    };
    resets.retain(|reset| !is_idle(reset.position));
    Ok(resets)
}

/// When the log went on after an accepted loss of its end, if the time lost overlaps the window.
fn lost_tail(log: &Log, from: Time, to: Time) -> Read<Option<Time>> {
    let origin = log.block_by_time(to)?.origin;
    if origin == 0 || origin < log.block_by_time(from)?.positions.start {
        return Ok(None);
    }
    Ok(Some(log.block_at(origin)?.closed).filter(|&until| from <= until))
}

fn in_parts(
    Range { start, end }: Range<Position>,
    count: impl Fn(Range<Position>, u64) -> Read<Vec<(Key, Count)>> + Sync,
) -> Read<HashMap<Key, Count>> {
    let events = end.saturating_sub(start);
    let parts = events.div_ceil(EVENTS_PER_THREAD).clamp(1, MAX_THREADS);
    let part = |number| {
        count(
            start + events * number / parts..start + events * (number + 1) / parts,
            MAX_ENTRIES / parts,
        )
    };
    let counted: Vec<_> = thread::scope(|scope| {
        let others: Vec<_> = (1..parts).map(|number| scope.spawn(move || part(number))).collect();
        let first = part(0);
        let others =
            others.into_iter().map(|other| other.join().unwrap_or_else(|p| resume_unwind(p)));
        others.chain([first]).collect()
    });
    let mut all = HashMap::<_, Count>::default();
    for (key, count) in counted.into_iter().collect::<Read<Vec<_>>>()?.into_iter().flatten() {
        all.entry(key).or_default().add(count);
    }
    Ok(all)
}
