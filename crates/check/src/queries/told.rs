//! A sender's side of a quick confrontation, which needs nothing from the receiver's links.

use std::collections::BTreeMap;

use inquest_log::{Entry, LinkKey, Message, Reach, Read};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::Pattern;
use serde::{Deserialize, Serialize};

use super::LogQuery;
use super::changes::MAX_VERSIONS;
use super::effects::all_versions;
use super::sent::latest_acks;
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
    /// A send has had time to arrive, and is not acknowledged. A receiver's word that it has had that
    /// send could hide an earlier one that it ignored, so both logs must be read.
    pub is_overdue: bool,
}

impl Told {
    /// For beliefs that the receiver gives only its word for.
    pub(crate) fn against_word(view: &View, window: &Window) -> Read<Self> {
        Ok(Self { is_overdue: is_overdue(view, window)?, ..Self::read(view, window)? })
    }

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
        if self.is_overdue {
            return false;
        } else if self.in_flight.is_empty() {
            return beliefs == self.settled;
        }
        let arrived = self.in_flight.iter().filter(|message| message.sent_at < until);
        let last: BTreeMap<_, _> =
            self.settled.iter().chain(arrived).map(|last| (last.tuple.key(), last)).collect();
        last.into_values().filter(|last| last.present).eq(beliefs)
    }

    pub(super) fn lead(&self, sender: NodeId, window: &Window) -> Option<(NodeId, LogQuery)> {
        let receiver = window.pattern.peer().filter(|_| self.is_open(window.believed))?;
        Some((receiver, LogQuery::Reached { peer: sender, before: window.before }))
    }
}

/// Whether a send is past its time in flight, and not acknowledged. The search ends with the last
/// snapshot's own run, since blocks before that one may have expired.
fn is_overdue(view: &View, Window { pattern, time, .. }: &Window) -> Read<bool> {
    let (Some(peer), due) = (pattern.peer(), time.minus_ms(IN_FLIGHT_MS)) else { return Ok(false) };
    let sends = |positions, limit| {
        let reach = Reach { whole_key: false, only_last: true, snapshots: 1 };
        Ok(view.log.changes_within(&pattern.prefix(), positions, limit, reach)?.versions)
    };
    let Some(last) = sends(0..view.block_by_time(due)?.end, 1)?.pop() else { return Ok(false) };
    let mut acked = 0;
    let now = view.position_after(*time)?;
    for ack in latest_acks(view, peer, now) {
        acked = acked.max(ack?.body.received.map_or(0, |cursor| cursor.until));
        if acked > last.position {
            return Ok(false);
        }
    }
    let unacked = sends(acked..view.position_after(due)?, MAX_VERSIONS)?;
    Ok(unacked.iter().any(|send| pattern.matches_key(&send.key)))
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
