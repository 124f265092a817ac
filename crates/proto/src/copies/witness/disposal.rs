//! How a copy ends: it expires, or it is deleted once it is surplus.
//!
//! The owner's word is not enough for that, or a liar could have its correct keepers forget its past.
//! Three keepers that come earlier in the owner's line must each say that they hold all of the copy.

use inquest_check::{Certified, Row};
use inquest_log::{Head, Log};
use inquest_roster::{COPIES, NodeId, Signed, Time};
use inquest_seal::expiry_ms;
use inquest_store::{LogStore, SignedBlock};

use super::Context;
use super::ageing::aged_until;
use crate::copies::{CopyMessage, Span};

/// A spare keeps its copy at least this long, since a witness that has failed often fails again.
const LINGER_MS: u64 = 60_000;
/// The time between two inquiries doubles up to this.
const MAX_PAUSE_MS: u64 = 600_000;
const SEAL_AGE_MS: u64 = 10_000;

/// The inquiry whether a copy that this node is no longer asked to keep can go.
pub(super) struct Surplus {
    since: Time,
    next_inquiry: Time,
    /// What was asked, and who has yet to vouch for it.
    asked: Option<(Span, Vec<NodeId>)>,
}

impl Surplus {
    pub fn new(now: Time) -> Self {
        Self { since: now, next_inquiry: now.plus_ms(LINGER_MS), asked: None }
    }

    /// Asks the `keepers`, or else the sealed holders, if they all come before this node.
    pub fn inquire(
        &mut self,
        store: &LogStore,
        keepers: Option<Vec<NodeId>>,
        context: &mut Context,
    ) {
        let Some(tail) = store.tail().filter(|_| context.now >= self.next_inquiry) else { return };
        let Some(seal) = context.recent_seal(SEAL_AGE_MS) else { return };
        self.next_inquiry = context.now.plus_ms(context.now.ms_since(self.since).min(MAX_PAUSE_MS));
        let Some(row) = seal.row(store.owner()) else { return };
        let span = span_of(store, &tail.head, row);
        if tail.head.incarnation != row.head.incarnation {
            // This node is offered no more blocks, so only the owner can see that it has left these.
            let block = Box::new(SignedBlock { label: tail, pages: Vec::new() });
            context.send(store.owner(), CopyMessage::Handover(block));
        }
        let keepers = keepers.unwrap_or_else(|| row.holders.iter().copied().take(COPIES).collect());
        let line = context.cluster.rosters().duties().witness_line(store.owner());
        let ahead =
            line.take_while(|&node| node != context.me).filter(|node| keepers.contains(node));
        if ahead.count() == COPIES {
            keepers.iter().for_each(|&keeper| context.send(keeper, CopyMessage::AskSpan(span)));
            self.asked = Some((span, keepers));
        }
    }

    /// Whether all three have now vouched for the copy.
    pub fn vouched(&mut self, keeper: NodeId, span: &Span) -> bool {
        self.asked.as_mut().filter(|(asked, _)| asked == span).is_some_and(|(_, waiting)| {
            waiting.retain(|&node| node != keeper);
            waiting.is_empty()
        })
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

    /// Blocks that have expired here are of no use anywhere.
    pub(super) fn is_in(&self, store: &LogStore) -> bool {
        let reaches_back = match self.is_whole() {
            true => store.is_complete(),
            false => store.whole_from() <= self.from.max(store.floor()),
        };
        reaches_back && store.has(&self.head)
    }
}

/// What others must have, for nothing to be lost with this copy. Another incarnation's sealed head
/// need not extend the tail.
fn span_of(store: &LogStore, tail: &Signed<Head>, row: &Row) -> Span {
    let is_covered =
        tail.incarnation == row.head.incarnation && tail.body.blocks <= row.head.body.blocks;
    let head = if is_covered { row.head.body } else { tail.body };
    Span { owner: store.owner(), from: store.first().unwrap_or(0), head }
}

/// History expires once it is old by the seal's time, and this node or the owner has also run for that
/// long since, so that no clock deletes anything. A snapshot that is not sealed replaces no earlier
/// one, since the owner may come back without it.
pub(super) fn expire(store: &LogStore, released: bool, seal: &Certified, context: &Context) {
    let sealed = seal.row(store.owner()).map_or(Time(0), |row| row.head.body.closed);
    let timing = context.cluster.rosters().latest().timing;
    let age_ms = expiry_ms(&timing);
    let Some(head) = store.head().map(|head| head.body) else { return };
    let aged = |log| aged_until(log, age_ms, timing.block_ms);
    let Some(aged) = context.own.as_ref().and_then(aged).max(aged(store)) else { return };
    let cutoff = seal.time().minus_ms(age_ms).min(aged);
    let needed = match released && head.closed < cutoff {
        true => Ok(head.blocks),
        false => Log::new(&head, store).oldest_needed(cutoff.min(sealed)),
    };
    // A copy with gaps may not be able to tell. Then its next snapshot will.
    if let Ok(Err(error)) = needed.map(|needed| store.expire(needed)) {
        tracing::error!("{error}");
    }
}
