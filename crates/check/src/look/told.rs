//! A sender's side of a quick confrontation, which needs nothing from the receiver's links.

use std::collections::BTreeMap;

use inquest_log::{Entry, LinkKey, Message, Read};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::Pattern;
use serde::{Deserialize, Serialize};

use super::Look;
use super::effects::all_versions;
use crate::View;
use crate::view::message_out;

/// How long a message that was never acknowledged may be taken to be in flight. An older one is no
/// offence, but then the receiver has to show its commitments.
const IN_FLIGHT_MS: u64 = 500;
/// How many of a link's latest records are searched for an acknowledgement.
const RECENT_ACKS: usize = 4;

/// The moment at which a receiver relied on some keys.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Window {
    /// The sends, as the sender has them.
    pub pattern: Pattern,
    /// The receiver's position and time.
    pub before: Position,
    pub time: Time,
    /// The send that the receiver believes, if it is just one. Often that settles it.
    pub believed: Option<Position>,
}

/// All that a correct receiver can have believed, in its form.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Told {
    /// What it had acknowledged or had had time to receive, in key order.
    pub settled: Vec<Message>,
    /// Later sends and withdrawals.
    pub in_flight: Vec<Message>,
}

impl Told {
    pub(crate) fn read(view: &View, window: &Window) -> Read<Self> {
        let Window { pattern, before, time, believed } = window;
        let (log, node) = (&view.log, view.node());
        let block_end = view.block_by_time(*time)?.end;
        if let (Some(key), Some(believed)) = (pattern.exact_key(), *believed)
            && log.version(&key, block_end)?.is_some_and(|last| last.position == believed)
        {
            let send = log.standing(believed, block_end)?;
            return Ok(Self {
                settled: Vec::from_iter(message_out(node, &send)),
                ..Self::default()
            });
        }

        let since = time.minus_ms(IN_FLIGHT_MS);
        let mut settled_until = view.block_by_time(since)?.start;
        let mut later = all_versions(view, pattern, settled_until..block_end)?;
        if !later.is_empty() {
            let now = view.position_after(*time)?;
            settled_until = view.position_after(since)?;
            later.retain(|version| (settled_until..now).contains(&version.position));
            if let Some(peer) = pattern.peer().filter(|_| !later.is_empty()) {
                settled_until = acknowledged(view, peer, *before, now)?
                    .clamp(settled_until, now.max(settled_until));
                later.retain(|version| version.position >= settled_until);
            }
        }
        let mut told = Self::default();
        for (_, send) in view.live(pattern, settled_until)? {
            told.settled.extend(message_out(node, &send));
        }
        for version in later {
            told.in_flight.extend(message_out(node, &log.record(version.position)?));
        }
        Ok(told)
    }

    /// Whether what a receiver must believe depends on how far it had got. A receiver that
    /// believes the last message has got past them all.
    pub(crate) fn is_open(&self, believed: Option<Position>) -> bool {
        self.in_flight.last().is_some_and(|last| Some(last.sent_at) != believed)
    }

    /// Whether `beliefs`, which are in key order, are what a receiver holds once it has logged the
    /// messages that were sent before `until`.
    pub(crate) fn gives(&self, beliefs: &[Message], until: Position) -> bool {
        if self.in_flight.is_empty() {
            return beliefs == self.settled;
        }
        let arrived = self.in_flight.iter().filter(|message| message.sent_at < until);
        let last: BTreeMap<_, _> =
            self.settled.iter().chain(arrived).map(|last| (last.tuple.key(), last)).collect();
        last.into_values().filter(|last| last.present).eq(beliefs)
    }

    pub(super) fn lead(&self, sender: NodeId, window: &Window) -> Option<(NodeId, Look)> {
        let receiver = window.pattern.peer().filter(|_| self.is_open(window.believed))?;
        Some((receiver, Look::Reached { peer: sender, before: window.before }))
    }
}

/// How much of this log `peer` had acknowledged by its own position `before`.
fn acknowledged(view: &View, peer: NodeId, before: Position, now: Position) -> Read<Position> {
    let since = view.log.block_at(now.saturating_sub(1))?.positions.start.saturating_sub(1);
    let since = view.log.block_at(since)?.positions.start;
    let mut until = 0;
    for key in [LinkKey::Incoming, LinkKey::Acks] {
        for version in view.log.changes(&key.of(peer), since..now, RECENT_ACKS)?.iter().rev() {
            if let Entry::Batch(ack) | Entry::Ack(ack) = view.log.record(version.position)?.entry
                && let Some(received) = ack.body.received.filter(|_| ack.body.position <= before)
            {
                until = until.max(received.until);
                break;
            }
        }
    }
    Ok(until)
}
