//! How a copy ends: it expires, or it is deleted once it is surplus.
//!
//! The owner's word is not enough for that, or a liar could have its correct keepers forget its past.
//! Three keepers that are chosen before this one must each say that they hold all of the copy. For a spare
//! that is short of room and deletes only old blocks, the owner may be one of the three.

use std::ops::Range;

use inquest_check::Certified;
use inquest_log::{Head, Log};
use inquest_roster::{COPIES, NodeId, Time};
use inquest_seal::expiry_ms;
use inquest_store::{LogStore, Purpose, SignedBlock};

use super::Context;
use super::ageing::aged_until;
use crate::copies::wholeness::left_branches;
use crate::copies::{CopyMessage, Span};

/// A spare keeps its copy at least this long, since a witness that has failed often fails again.
const LINGER_MS: u64 = 60_000;
/// The time between two inquiries doubles up to this.
const MAX_PAUSE_MS: u64 = 600_000;
/// Neither holds while the disk is short of room.
const PRESSED_PAUSE_MS: u64 = 5_000;
const SEAL_AGE_MS: u64 = 10_000;
/// Of a copy in more runs than this, the oldest are asked about as one.
const MAX_SPANS: usize = 16;

/// The inquiry whether a copy that this node is no longer asked to keep can go.
pub(super) struct Surplus {
    since: Time,
    next_inquiry: Time,
    last_inquiry: Time,
    /// Who has yet to vouch for which part of the copy.
    awaited: Vec<(NodeId, Span)>,
}

impl Surplus {
    pub fn new(now: Time) -> Self {
        let next_inquiry = now.plus_ms(LINGER_MS);
        Self { since: now, next_inquiry, last_inquiry: Time(0), awaited: Vec::new() }
    }

    /// For a spare that may have the seventh copy.
    pub fn without_lingering(now: Time) -> Self {
        Self { next_inquiry: now, ..Self::new(now) }
    }

    /// Asks the `keepers`, or else the sealed holders, if they are chosen before this node.
    pub fn inquire(
        &mut self,
        store: &LogStore,
        keepers: Option<Vec<NodeId>>,
        context: &mut Context,
    ) {
        let Some(tail) = store.tail().filter(|_| self.is_due(store, context.now)) else { return };
        let Some(seal) = context.recent_seal(SEAL_AGE_MS) else { return };
        self.put_off(context.now);
        let Some(row) = seal.row(store.owner()) else { return };
        let head = tail.head.body;
        if tail.head.incarnation != row.head.incarnation {
            // This node is offered no more blocks, so only the owner can see that it has left these.
            let block = Box::new(SignedBlock { label: tail, pages: Vec::new() });
            context.send(store.owner(), CopyMessage::Handover(block));
        }
        let keepers = keepers.unwrap_or_else(|| row.holders.iter().copied().take(COPIES).collect());
        let duties = context.cluster.rosters().duties();
        let line = duties.witness_line(store.owner());
        let able = line.filter(|node| *node == context.me || keepers.contains(node));
        let chosen = duties.choose_keepers(store.owner(), able);
        if chosen.len() == COPIES && !chosen.contains(&context.me) {
            self.ask(store, head, &keepers, context);
        }
    }

    /// Asks these nodes, wherever they are in line.
    pub fn inquire_of(&mut self, store: &LogStore, keepers: &[NodeId], context: &mut Context) {
        if let Some(tail) = store.head().filter(|_| self.is_due(store, context.now)) {
            self.put_off(context.now);
            self.ask(store, tail.body, keepers, context);
        }
    }

    fn is_due(&self, store: &LogStore, now: Time) -> bool {
        let is_pressed = || !store.space().fits(Purpose::KeepHistory, u64::MAX, 0);
        now >= self.next_inquiry
            || now.ms_since(self.last_inquiry) >= PRESSED_PAUSE_MS && is_pressed()
    }

    fn put_off(&mut self, now: Time) {
        self.next_inquiry = now.plus_ms(now.ms_since(self.since).min(MAX_PAUSE_MS));
        self.last_inquiry = now;
    }

    fn ask(&mut self, store: &LogStore, head: Head, keepers: &[NodeId], context: &mut Context) {
        let Some(spans) = spans_of(store, head) else { return };
        let of = |&keeper| spans.iter().map(move |&span| (keeper, span));
        self.awaited = keepers.iter().flat_map(of).collect();
        for &(keeper, span) in &self.awaited {
            context.send(keeper, CopyMessage::AskSpan(span));
        }
    }

    /// Whether all three have now vouched for the copy.
    pub fn vouched(&mut self, keeper: NodeId, span: &Span) -> bool {
        let answered = self.awaited.extract_if(.., |it| *it == (keeper, *span)).count();
        answered > 0 && self.awaited.is_empty()
    }
}

impl Span {
    /// As much of the log up to `head` as is to be had.
    pub(super) fn whole(owner: NodeId, head: Head) -> Self {
        Self { owner, from: u64::MAX, head }
    }

    pub(super) fn is_whole(&self) -> bool {
        self.from == u64::MAX
    }

    /// Blocks that have expired here are of no use anywhere. The asker checks archived ones for itself.
    pub(super) fn is_in(&self, store: &LogStore) -> bool {
        let from = self.from.max(store.expired_before());
        let is_apart = |hole: &Range<u64>| hole.end <= from || self.head.blocks <= hole.start;
        let reaches_back = || {
            store.whole_from() <= from
                || store.is_complete() && store.given_up().iter().all(is_apart)
        };
        self.head.blocks <= store.expired_before()
            || from >= store.floor() && store.has(&self.head) && reaches_back()
            || store.branches().any(|branch| branch.floor() <= self.from && self.is_in(&branch))
    }
}

/// What others must have, for nothing to be lost with this copy: each run of its blocks, and those that
/// are aside or in a branch. None while the disk cannot tell.
fn spans_of(store: &LogStore, mut head: Head) -> Option<Vec<Span>> {
    let span = |from, head| Span { owner: store.owner(), from, head };
    let aside = store.ends_aside().into_iter().take(MAX_SPANS);
    let mut spans: Vec<_> = aside.map(|end| span(0, end.body)).collect();
    for branch in store.branches() {
        let Some(tail) = branch.head() else { continue };
        let runs = spans_of(&branch, tail.body)?.into_iter();
        spans.extend(runs.map(|run| span(run.from.max(branch.floor()), run.head)));
    }
    for hole in store.holes().into_iter().take(MAX_SPANS - 1) {
        spans.push(span(hole.end, head));
        if hole.start <= store.floor() {
            return Some(spans);
        }
        head = store.label(hole.start - 1)?.head.body;
    }
    spans.push(span(store.first()?, head));
    Some(spans)
}

/// History expires once it is old by the seal's time, and this node or the owner has also run for that
/// long since, so that no clock deletes anything. A snapshot that is not sealed replaces no earlier
/// one, since the owner may come back without it. The last one is owed until its owner is retired.
pub(super) fn expire(store: &LogStore, released: bool, seal: &Certified, context: &Context) {
    let sealed = seal.row(store.owner()).map_or(Time(0), |row| row.head.body.closed);
    let timing = context.cluster.rosters().latest().timing;
    let age_ms = expiry_ms(&timing);
    let Some(head) = store.head().map(|head| head.body) else { return };
    let aged = |log| aged_until(log, age_ms, timing.block_ms);
    let Some(aged) = context.own.as_ref().and_then(aged).max(aged(store)) else { return };
    let cutoff = seal.time().minus_ms(age_ms).min(aged);
    store.note_expiry(cutoff.min(sealed), age_ms);
    let is_old = |it: &LogStore| {
        let mut owed = left_branches(store.owner(), context.cluster.rosters(), seal.time());
        it.head().is_some_and(|tail| tail.body.closed < cutoff && owed.all(|it| it.0 != tail.body))
    };
    if let Err(error) = store.branches().filter(is_old).try_for_each(|it| it.expire(u64::MAX)) {
        tracing::error!("{error}");
    }
    let has_ended = context.cluster.roster().is_retired(store.owner()) && sealed < cutoff;
    let needed = match released && has_ended && head.closed < cutoff {
        true => Ok(head.blocks),
        false => Log::new(&head, store).oldest_needed(cutoff.min(sealed)),
    };
    // A copy with gaps may not be able to tell. Then its next snapshot will.
    if let Ok(Err(error)) = needed.map(|needed| store.expire(needed)) {
        tracing::error!("{error}");
    }
}
