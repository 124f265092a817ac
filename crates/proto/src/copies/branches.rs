//! The heads in a store that matter beside its tail.

use std::iter::successors;
use std::ops::Range;

use inquest_log::Head;
use inquest_roster::{NotedHead, Rosters, Signed, Time, encode};
use inquest_store::LogStore;

/// How many runs of blocks below a gap are looked at.
const MAX_RUNS: usize = 8;
/// How many blocks that closed at one time are searched for a noted head.
const MAX_AT_ONE_TIME: usize = 16;

/// Where the runs end that cannot be reached from the tail, the latest first: those of the tail's
/// incarnation, and those of earlier ones.
pub(crate) fn ends_below_gaps(store: &LogStore) -> (Vec<Signed<Head>>, Vec<Signed<Head>>) {
    let Some(tail) = store.head() else { return Default::default() };
    all_ends_below_gaps(store).take(MAX_RUNS).partition(|end| end.incarnation == tail.incarnation)
}

/// Each of them, of any incarnation.
pub(crate) fn all_ends_below_gaps(store: &LogStore) -> impl Iterator<Item = Signed<Head>> {
    // Beside an archived file, the disk may have the same numbers of another branch.
    let first = store.last_before(store.whole_from()).filter(|&it| it >= store.expired_before());
    let lasts = successors(first, |&last| store.last_before(store.run_start(last + 1)));
    lasts.filter_map(|last| Some(store.label(last)?.head))
}

/// The heads that the roster notes, be they stored or aside. The latest is last.
pub(crate) fn noted_heads(store: &LogStore, rosters: &Rosters) -> Vec<Signed<Head>> {
    let notes: Vec<_> = rosters.noted_heads(store.owner()).collect();
    if notes.is_empty() {
        return Vec::new();
    }
    let stored = notes.iter().flat_map(|&(_, closed)| closed_at(store, closed));
    let mut heads: Vec<_> = stored.chain(store.heads_aside()).collect();
    heads.retain(|head| is_noted(rosters, head));
    heads.sort_by_key(|head| (head.body.closed, head.body.root));
    heads.dedup();
    heads
}

/// Whether the root key has named this head.
pub(crate) fn is_noted(rosters: &Rosters, head: &Signed<Head>) -> bool {
    let mut notes = rosters.noted_heads(head.signer);
    notes.any(|(noted, closed)| closed == head.body.closed && noted == NotedHead::of(head))
        || rosters.left_branches(head.signer).any(|it| it.head == encode(head))
}

/// The first of the block `numbers` that is not `is_before`, which must hold for a prefix of them.
pub fn partition_point(mut numbers: Range<u64>, is_before: impl Fn(u64) -> bool) -> u64 {
    while !numbers.is_empty() {
        let middle = numbers.start.midpoint(numbers.end);
        match is_before(middle) {
            true => numbers.start = middle + 1,
            false => numbers.end = middle,
        }
    }
    numbers.start
}

fn closed_at(store: &LogStore, time: Time) -> impl Iterator<Item = Signed<Head>> {
    let last_before = |number| Some(store.label(store.last_before(number)?)?.head);
    let blocks = store.head().map_or(0, |tail| tail.body.blocks);
    let later = partition_point(0..blocks, |number| {
        last_before(number + 1).is_none_or(|head| head.body.closed <= time)
    });
    successors(last_before(later), move |head| last_before(head.body.blocks - 1))
        .take_while(move |head| head.body.closed == time)
        .take(MAX_AT_ONE_TIME)
}
