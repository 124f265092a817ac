//! Clause 1, at the sender: what it sent on some keys, and what the receiver acknowledged.

use std::sync::Arc;

use inquest_log::{Commitment, Cursor, Key, LinkKey, Message, Read, Record, Unread, Version};
use inquest_roster::{Format, Incarnation, NodeId, Position, Signed, Time};
use inquest_rules::{Cause, Pattern};
use serde::{Deserialize, Serialize};

use super::Moment;
use super::acks::{ack_in, acked_by, first_ack};
use crate::history::all_versions;
use crate::rule::latest_acks;
use crate::view::{message_out, read_in_log_order};
use crate::{Scope, View};

/// Some keys and a span of time. Both ends are included.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Window {
    pub keys: Pattern,
    pub from: Time,
    pub to: Time,
}

/// A window of a sender's keys, and the time by which it logged the acknowledgements that count.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sends {
    pub window: Window,
    pub acked_by: Time,
}

/// The same, for a receiver that had one session with one run of the sender at both ends of the window.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InSession {
    pub window: Window,
    /// The cursor and date of the commitment that it held at each end.
    pub held: [(Cursor, Time); 2],
    pub signer: Incarnation,
}

/// All that can have reached a receiver in a window, in its form.
#[derive(Debug)]
pub struct Told {
    /// The sends and withdrawals, in order.
    pub later: Vec<Later>,
    /// What stood before those, in key order. Set only for a session that the log bears out.
    pub standing: Option<Vec<Message>>,
    /// For each end of such a session at which a send was on its way: what the receiver acknowledged
    /// about then, and when it says that it did.
    pub(crate) acks: [Vec<(Cursor, Moment)>; 2],
}

#[derive(Debug)]
pub struct Later {
    pub message: Message,
    pub(crate) time: Time,
    pub(crate) session: Position,
    /// The first acknowledgement that covers it. Its signature is checked only where it matters.
    pub(crate) ack: Option<Arc<Signed<Commitment>>>,
}

/// What a sender's log shows of a session before some position.
#[derive(Clone, Copy)]
pub struct Progress {
    /// How far the receiver had acknowledged, or else the start.
    cursor: Cursor,
    /// When it did, or else when the session was opened.
    time: Time,
}

impl Told {
    /// For a sender that cannot be read. Every receive is then in doubt.
    pub const UNREAD: Self =
        Self { later: Vec::new(), standing: None, acks: [Vec::new(), Vec::new()] };

    /// As much of the window as is sealed, and all from the position `since` on.
    pub fn read(view: &View, sends: &Sends, since: Position) -> Read<Self> {
        let versions = sent_in(view, &sends.window, since)?.0;
        Self::of(view, &sends.window.keys, versions, sends.acked_by, None)
    }

    /// The same, from the receiver's cursor on.
    pub fn in_session(view: &View, asked: &InSession) -> Read<Self> {
        let InSession { window, held: [(first, _), (last, _)], .. } = asked;
        let since = Cursor { until: first.until.min(last.until), ..*first };
        let (versions, end) = sent_in(view, window, since.until)?;
        let (count, start) = (versions.len(), versions.first().map(|it| it.position).or(end));
        let end = end.map_or_else(|| sealed_end(view, window.to), Ok)?;
        let mut told = Self::of(view, &window.keys, versions, acked_by(window.to), Some(since))?;
        let in_session = told.later.iter().filter(|send| send.session == first.session);
        if in_session.count() == count && asked.is_borne_out(view, &told.later, end)? {
            let message = |(key, send): &(Key, Record)| {
                let is_covered = send.position >= first.session && send.time <= asked.held[0].1;
                message_under(view.node(), key, send).filter(|it| is_covered && it.present)
            };
            let standing = match start {
                Some(start) => standing_before(view, &window.keys, start)?,
                None => standing_at(view, &window.keys, end)?,
            };
            told.standing = standing.iter().map(message).collect();
            let acked = |cursor, time| told.acks_near(view, &window.keys, cursor, time);
            told.acks = [acked(*first, window.from)?, acked(*last, window.to)?];
            // Answers that were saved under earlier formats may lack these pages.
            if !told.acks[1].is_empty()
                && first.until < last.until
                && view.cluster.rosters().has_format(view.head.roster_version, Format::Third)
            {
                let short = Cursor { until: last.until - 1, ..*last };
                let covering = told.acks_near(view, &window.keys, short, window.to)?;
                told.acks[1].extend(covering);
            }
        }
        Ok(told)
    }

    /// The acknowledgements from about `time`, if a send had gone past a cursor by then.
    fn acks_near(
        &self,
        view: &View,
        keys: &Pattern,
        held: Cursor,
        time: Time,
    ) -> Read<Vec<(Cursor, Moment)>> {
        if !self.later.iter().any(|it| it.message.sent_at >= held.until && it.time <= time) {
            return Ok(Vec::new());
        }
        let peer = keys.peer().ok_or(Unread::TooLarge)?;
        let mut acks =
            latest_acks(view, peer, view.position_after(time)?).collect::<Read<Vec<_>>>()?;
        acks.extend(first_ack(view, peer, held, acked_by(time))?);
        let dated =
            |it: &Commitment| Some((it.received?, Moment { before: it.position, time: it.time }));
        Ok(acks.iter().filter_map(|ack| dated(&ack.body)).collect())
    }

    /// The session of a cursor that was `signed` goes on until the log opens another.
    fn of(
        view: &View,
        keys: &Pattern,
        later: Vec<Version>,
        acked_by: Time,
        signed: Option<Cursor>,
    ) -> Read<Self> {
        let (log, node, peer) = (&view.log, view.node(), keys.peer().ok_or(Unread::TooLarge)?);
        let counts = |ack: &Signed<Commitment>| ack.signer == peer && ack.body.to == node;
        let opens = LinkKey::Outgoing.of(peer);
        let mut told = Self::UNREAD;
        let (mut ack, mut unanswered) = (None::<Arc<Signed<Commitment>>>, None);
        for Version { key, position, .. } in later {
            let send = log.record_under(&key, position)?;
            let Some(message) = message_under(node, &key, &send) else { continue };
            let (open, otherwise) = match signed.filter(|it| it.until <= position) {
                Some(it) => (log.last_change(&opens, position, it.until)?, it.session),
                None => (log.version(&opens, position)?, position),
            };
            let session = open.map_or(otherwise, |open| open.position);
            let received = ack.as_ref().and_then(|ack| ack.body.received);
            if received.is_none_or(|it| it.session != session || it.until <= position) {
                let sent = Cursor { session, until: position };
                let first = match unanswered == Some(session) {
                    true => None,
                    false => first_ack(view, peer, sent, acked_by)?,
                };
                unanswered = first.is_none().then_some(session);
                ack = first.filter(counts).map(Arc::new);
            }
            told.later.push(Later { message, time: send.time, session, ack: ack.clone() });
        }
        Ok(told)
    }
}

impl InSession {
    /// False if the log up to `end` may lack something that its node signed, or have the node away meanwhile.
    fn is_borne_out(&self, view: &View, sends: &[Later], end: Position) -> Read<bool> {
        let is_sealed = view.head.body.closed >= self.window.to && end > 0;
        if !is_sealed || view.log.block_at(end - 1)?.incarnation != self.signer {
            return Ok(false);
        }
        let last = view.log.block_at(end - 1)?.roster_version;
        let known = view.cluster.rosters().versions().filter(|it| it.version <= last);
        let hold_ms = known.map(|it| it.timing.hold_ms).min();
        for (cursor, date) in self.held {
            let ([opened, _], _) = view.log.bounds_by_time(date)?;
            if cursor.until > end
                || !view.log.had_reached(cursor.until, date)?
                || Some(date.ms_since(opened)) > hold_ms
                || sends.iter().any(|it| it.message.sent_at < cursor.until && it.time > date)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// What stood before the first of some versions. A send of one key names that, which saves a search.
fn standing_before(view: &View, keys: &Pattern, position: Position) -> Read<Vec<(Key, Record)>> {
    if let Some(key) = keys.exact_key()
        && let Some(send) = view.log.record_under(key, position)?.entry.event()
        && let Cause::Rule { replaces, .. } = send.cause
        && send.tuple.key() == key
        && replaces.is_none_or(|old| old < position)
    {
        return replaces
            .iter()
            .map(|&old| Ok((key.into(), view.log.standing_under(key, old, position)?)))
            .collect();
    }
    standing_at(view, keys, position)
}

fn standing_at(view: &View, keys: &Pattern, before: Position) -> Read<Vec<(Key, Record)>> {
    let read =
        |it: &Version| Ok((it.key.clone(), view.log.standing_under(&it.key, it.position, before)?));
    read_in_log_order(&view.indexed(keys, before)?, |it| it.position, read)
}

/// The versions in the sealed part of a window, and from the position `since` up to it. Also gives the
/// position of the next, if that is in the window's last block.
fn sent_in(
    view: &View,
    window: &Window,
    since: Position,
) -> Read<(Vec<Version>, Option<Position>)> {
    let closed = view.head.body.closed;
    let (before, to) = (closed.min(window.from.minus_ms(1)), closed.min(window.to));
    let start = if before == Time(0) { 0 } else { view.block_by_time(before)?.start };
    let mut versions = all_versions(view, &window.keys, since.min(start)..sealed_end(view, to)?)?;
    let next = versions.drain(dated_by(view, &versions, to)?..).next();
    let earlier = &versions[..versions.partition_point(|send| send.position < since)];
    versions.drain(..dated_by(view, earlier, before)?);
    Ok((versions, next.map(|next| next.position)))
}

/// The end of the block that has a time, or of the log.
fn sealed_end(view: &View, time: Time) -> Read<Position> {
    Ok(view.block_by_time(time.min(view.head.body.closed))?.end)
}

/// How many of some sends were logged by a time. The records on both sides of it are mostly needed anyway.
fn dated_by(view: &View, sends: &[Version], time: Time) -> Read<usize> {
    let (mut low, mut high) = (0, sends.len());
    while low < high {
        let middle = low.midpoint(high);
        match view.log.record_under(&sends[middle].key, sends[middle].position)?.time <= time {
            true => low = middle + 1,
            false => high = middle,
        }
    }
    Ok(low)
}

/// The earliest that a message can have been sent which is still on its way at `time`.
pub fn earliest_send(transit_ms: u64, scope: &Scope, time: Time) -> Time {
    time.minus_ms(transit_ms).max(scope.cutoff()).min(time)
}

/// Whether nothing stood under some keys at any time in a window.
pub fn is_quiet(view: &View, Window { keys, from, to }: &Window) -> Read<bool> {
    let to = view.head.body.closed.min(*to);
    let from = view.log.loss_before(to)?.map_or(*from, |loss| loss.plus_ms(1).max(*from).min(to));
    let span = view.block_by_time(from)?.start..view.block_by_time(to)?.end;
    Ok(view.indexed(keys, span.end)?.is_empty() && all_versions(view, keys, span)?.is_empty())
}

impl Progress {
    /// Whether the receiver had acknowledged the send at a position.
    pub fn covers(&self, send: Position) -> bool {
        (self.cursor.session..self.cursor.until).contains(&send)
    }

    pub(crate) fn read(view: &View, peer: NodeId, before: Position) -> Read<Option<Self>> {
        let Some(open) = view.log.version(&LinkKey::Outgoing.of(peer), before)? else {
            return Ok(None);
        };
        let (session, mut best) = (open.position, None::<Self>);
        for key in [LinkKey::Incoming, LinkKey::Acks] {
            let Some(Version { position, .. }) = view.log.version(&key.of(peer), before)? else {
                continue;
            };
            if position > session
                && let Some((ack, cursor)) = ack_in(view.log.standing(position, before)?.entry)
                && cursor.session == session
                && best.is_none_or(|best| {
                    (best.cursor.until, best.time) < (cursor.until, ack.body.time)
                })
            {
                best = Some(Self { cursor, time: ack.body.time });
            }
        }
        if best.is_none() {
            let time = view.log.standing(session, before)?.time;
            best = Some(Self { cursor: Cursor { session, until: session }, time });
        }
        Ok(best)
    }
}

/// The message that a sender's index has under a key. A liar's can point at any other record, which
/// no receiver has to answer for.
pub fn message_under(sender: NodeId, key: &[u8], send: &Record) -> Option<Message> {
    send.entry.event().filter(|event| event.tuple.key() == key)?;
    message_out(sender, send)
}
