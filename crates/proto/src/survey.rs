//! A node's answers to the survey of `inquest recover`. They only read, and run on any thread.

use std::cmp::Reverse;
use std::sync::Arc;

use inquest_check::{LostSpan, Seal};
use inquest_log::{Extension, Head, Log};
use inquest_roster::{Rosters, Signed, Time, encode};
use inquest_seal::Sealing;
use inquest_seal::recovery::{Inventory, Link, LogCopy};
use inquest_store::{Label, LogStore, Shelf};

use crate::Phase;
use crate::copies::branches::{all_ends_below_gaps, ends_below_gaps, noted_heads, partition_point};
use crate::copies::{HeldRow, LastRow};

const MAX_NOTED: usize = 4;
/// How many roster versions a starting node is taken to move through.
const MAX_MOVES: usize = 64;
/// How many abandoned branches of each log are listed.
const MAX_BRANCHES: usize = 2;
/// How many runs below gaps in the tail's branch, beside one that the owner could go on from.
const MAX_RUNS: usize = 4;

/// The time by which a lost history must have ended. A node that has yet to be sealed may have its cluster
/// `time` from a seal of any age, so it takes a later wall clock, unless that would expire the log.
pub fn clock(phase: Phase, time: Time, wall: Time, rosters: &Rosters) -> Time {
    let is_starting = matches!(phase, Phase::CatchingUp | Phase::Announcing);
    let is_likely = wall.ms_since(time) < rosters.latest().timing.retention_ms;
    if is_starting && is_likely { time.max(wall) } else { time }
}

/// What the node has of each log. `latest` is its latest whole seal.
pub fn inventory(
    shelf: &Shelf,
    rosters: &Rosters,
    sealing: Sealing,
    latest: Option<&Seal>,
    clock: Time,
) -> Inventory {
    let latest = latest.map(|seal| (seal, seal.table.tree()));
    let mut copies = Vec::new();
    for store in shelf.logs() {
        let Some(tail) = store.tail() else { continue };
        while store.survey() {}
        let row = latest.as_ref().map(|(seal, tree)| seal.excerpt_from(tree, store.owner()));
        let held = HeldRow::load(&store);
        let saved = LastRow::load(&store).excerpt.into_iter().chain(held.all().cloned());
        let first = sealing.first_row.clone().filter(|it| it.node == store.owner());
        let rows =
            saved.chain(row.map(Arc::new)).chain(first).chain(HeldRow::archived(&store)).collect();
        let mut noted = noted_heads(&store, rosters);
        noted.drain(..noted.len().saturating_sub(MAX_NOTED));
        let expired = expired_blocks(&store, &tail.head.body);
        let unexpired = |first| if first <= expired { 0 } else { first };
        let (whole_from, restarts) = (unexpired(store.whole_from()), restarts(&store, &tail));
        let has_snapshot = reaches_snapshot(&store, &tail.head.body, whole_from);
        let tail = tail.head;
        let all_restarts = restarts.clone();
        copies.push(LogCopy { tail, whole_from, has_snapshot, rows, noted, restarts });

        let part = |tail: Signed<Head>| {
            let whole_from = unexpired(store.branch_start(&tail.body));
            let has_snapshot = reaches_snapshot(&store, &tail.body, whole_from);
            let (rows, noted) = Default::default();
            let restarts = restarts_up_to(&store, &tail.body, &all_restarts);
            LogCopy { tail, whole_from, has_snapshot, rows, noted, restarts }
        };
        let (below_tail, mut ends) = ends_below_gaps(&store);
        ends.extend(store.ends_aside());
        ends.sort_by_key(|end| Reverse(end.body.closed));
        copies.extend(ends.into_iter().take(MAX_BRANCHES).map(part));
        copies.extend(below_tail.into_iter().take(MAX_RUNS).map(part));
        let mut parts = all_ends_below_gaps(&store).map(part);
        copies.extend(parts.find(|it| it.whole_from == 0 || it.has_snapshot));
        copies.extend(store.branches().filter_map(|branch| unlisted(&store, &branch, rosters)));
    }
    Inventory { clock, sealing, copies }
}

/// A branch that came from the archive, or what is left of one that the roster lists with a head which nobody has.
fn unlisted(log: &LogStore, branch: &LogStore, rosters: &Rosters) -> Option<LogCopy> {
    let tail = branch.head().filter(|tail| match log.branch(&tail.body) {
        Some(_) => rosters.left_branches(log.owner()).all(|it| it.head != encode(tail)),
        None => branch.has_lost_end(),
    })?;
    while branch.survey() {}
    let (whole_from, (rows, noted)) = (branch.whole_from(), Default::default());
    let has_snapshot = reaches_snapshot(branch, &tail.body, whole_from);
    let restarts = restarts(branch, &branch.tail()?);
    Some(LogCopy { tail, whole_from, has_snapshot, rows, noted, restarts })
}

/// The proof of each link that the node can give.
pub fn links(shelf: &Shelf, links: &[Link]) -> Vec<Option<Extension>> {
    let prove = |link: &Link| {
        Log::new(&link.head, &shelf.pages(link.owner)?.in_passing()).extension(link.from).ok()
    };
    links.iter().map(prove).collect()
}

fn reaches_snapshot(store: &LogStore, tail: &Head, whole_from: u64) -> bool {
    Log::new(tail, &store.in_passing()).oldest_needed(tail.closed).is_ok_and(|it| it >= whole_from)
}

/// A node that has just started has yet to learn that from a seal. But expiry removes whole files, and
/// leaves a snapshot.
fn expired_blocks(store: &LogStore, tail: &Head) -> u64 {
    let needed = Log::new(tail, &store.in_passing()).oldest_needed(tail.closed).unwrap_or(0);
    let first = store.first().filter(|&it| it.is_multiple_of(store.file_blocks()) && it <= needed);
    store.floor().max(first.unwrap_or(0))
}

/// The times between one incarnation and the next, oldest first. Holes in the copy hide none.
pub(crate) fn restarts(store: &LogStore, tail: &Label) -> Vec<LostSpan> {
    let before = |number| store.label(store.last_before(number)?);
    let (mut spans, mut last) = (Vec::new(), tail.clone());
    loop {
        let first = partition_point(0..last.number(), |number| {
            before(number + 1).is_none_or(|it| it.head.incarnation != last.head.incarnation)
        });
        let Some(earlier) = before(first) else { break };
        let start = store.label(first).unwrap_or(last);
        let until = caught_up(&start, (start.number() + 1..).map_while(|it| store.label(it)));
        if spans.len() + 1 == LogCopy::MAX_RESTARTS {
            spans.push(LostSpan { from: Time(1), until });
            break;
        }
        spans.push(LostSpan { from: earlier.head.body.closed, until });
        last = earlier;
    }
    spans.reverse();
    spans
}

/// Those of the branch that ends in `end`. It shares the `stored` ones only up to its blocks that are aside.
fn restarts_up_to(store: &LogStore, end: &Head, stored: &[LostSpan]) -> Vec<LostSpan> {
    let mut labels = Vec::from_iter(store.branch_aside(end));
    let fork = labels.last().map_or(*end, |first| first.previous);
    labels.extend(store.label_of(&fork));
    labels.reverse();
    let starts = (1..labels.len())
        .filter(|&at| labels[at - 1].head.incarnation != labels[at].head.incarnation);
    let own = starts.map(|at| LostSpan {
        from: labels[at].previous.closed,
        until: caught_up(&labels[at], labels[at + 1..].iter().cloned()),
    });
    stored.iter().copied().filter(|it| it.until <= fork.closed).chain(own).collect()
}

/// A node that resumes its links keeps its log time where it was for its first block, and for each
/// that it closes to move to another roster version. So only the next one shows when it was back.
fn caught_up(start: &Label, later: impl Iterator<Item = Label>) -> Time {
    let mut later = later.take(MAX_MOVES);
    let mut last = later.next().map_or_else(|| start.head.clone(), |it| it.head);
    for Label { head, .. } in later {
        if head.roster_version == last.roster_version {
            break;
        }
        last = head;
    }
    last.body.closed
}
