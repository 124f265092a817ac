//! A sender's side of a confrontation.

use std::ops::Range;

use inquest_log::{Absence, BlockInfo, Commitment, Cursor, LinkKey, Message, Read};
use inquest_roster::{Format, Incarnation, Position, Signed, Time};
use inquest_rules::Pattern;
use inquest_sealed::View;
use inquest_sealed::history::versions;
use inquest_sealed::rule::{first_ack, latest_acks, message_under};

/// How many index entries are searched for a later send when the pattern is not one key.
const MAX_LATER: usize = 256;
/// How far back sends count against a receiver that says that it had no session.
const RECENT_MS: u64 = 6_000;

#[derive(Debug, Default)]
pub struct Sent {
    /// What the receiver must believe at `until`, in its form and in key order.
    pub standing: Vec<Message>,
    /// The receiver's cursor or, if that lies further, how far the sender had got when it signed.
    pub until: Position,
    /// The rest of the way to the cursor is not sealed yet. Otherwise the sender has lost it.
    pub is_unsealed: bool,
    /// The run of the process that logged the last record before `until`.
    pub incarnation: Option<Incarnation>,
    /// Whether the commitment is dated so far into a block that the log may have the sender away.
    pub may_be_away: bool,
    /// Whether there was a send on these keys that the cursor does not cover.
    pub behind: bool,
    /// If so, the receiver's commitments from about then, which say how far it had really got.
    pub acks: Vec<Signed<Commitment>>,
    /// And the roster version that the sender was under a hold time earlier. A key that it had
    /// replaced by then cannot have signed a commitment that still holds.
    pub roster_version: u32,
}

impl Sent {
    pub(super) fn read(
        view: &View,
        pattern: &Pattern,
        held: Option<(Cursor, Time)>,
        time: Time,
        acked_by: Time,
    ) -> Read<Self> {
        let (mut sent, closed) = (Self::default(), view.head.body.closed);
        // To place a time within its block takes a page of records, so that is done only if a send is near.
        let (time_block, now) =
            (view.block_by_time(time.min(closed))?, || view.position_after(time.min(closed)));
        let has_versions = |span: Range<Position>, limit| {
            let (found, cut_at) = versions(view, pattern, span, limit)?.with_cut();
            Read::Ok(cut_at.is_some() || !found.is_empty())
        };
        let mut unacked = held.map(|(cursor, _)| cursor);
        if let Some((mut cursor, signed)) = held {
            let by = signed.min(time).min(closed);
            let reached = match view.log.had_reached(cursor.until, by)? {
                true => cursor.until,
                false => view.position_after(by)?,
            };
            sent.is_unsealed = cursor.until > reached && closed < signed.min(time);
            cursor.until = cursor.until.min(reached);
            sent.until = cursor.until;
            if let Some(last) = cursor.until.checked_sub(1) {
                let block = view.log.block_at(last)?;
                sent.incarnation = Some(block.incarnation);
                sent.may_be_away = signed < closed
                    && is_long_open(view, &block, signed)
                    && view.cluster.rosters().has_format(view.head.roster_version, Format::Third)
                    && is_long_open(view, &view.log.block_by_time(signed)?, signed);
            }
            for (key, record) in view.live(pattern, cursor.until)? {
                let message = message_under(view.node(), &key, &record);
                sent.standing.extend(message.filter(|_| record.position >= cursor.session));
            }
            let limit = if pattern.exact_key().is_some() { 1 } else { MAX_LATER };
            sent.behind = has_versions(cursor.until..time_block.end, limit)?
                && has_versions(cursor.until..now()?, limit)?;
        } else {
            // What it has taken back since may have been acknowledged meanwhile.
            let (since, time) = (time.minus_ms(RECENT_MS).min(closed), time.min(closed));
            if !has_versions(view.block_search_start(since, time)?..time_block.end, MAX_LATER)?
                && view.indexed(pattern, time_block.start)?.is_empty()
            {
                return Ok(sent);
            }
            let (recent, now) = (view.search_start(since, time)?, now()?);
            sent.behind =
                has_versions(recent..now, MAX_LATER)? || !view.indexed(pattern, now)?.is_empty();
            let open =
                pattern.peer().map(|peer| view.log.version(&LinkKey::Outgoing.of(peer), now));
            let open = open.transpose()?.flatten().filter(|open| open.position >= recent);
            unacked = open.map(|it| Cursor { session: it.position, until: it.position });
        }
        // An acknowledgement may even be dated before the send.
        let is_ahead = !sent.is_unsealed && held.is_some_and(|(it, _)| it.until > sent.until);
        if let Some(peer) = pattern.peer().filter(|_| sent.behind || is_ahead) {
            let hold_ms = view.longest_hold_at(time)?;
            sent.roster_version = version_by(view, time.minus_ms(hold_ms), time)?;
            sent.acks = latest_acks(view, peer, now()?).collect::<Read<_>>()?;
            if let Some(cursor) = unacked {
                sent.acks.extend(first_ack(view, peer, cursor, acked_by)?);
            }
        }
        Ok(sent)
    }
}

/// Whether a node may sign nothing for `date` unless it has logged something since the block opened.
fn is_long_open(view: &View, block: &BlockInfo, date: Time) -> bool {
    let all_along = Absence { since: block.opened, until: date.plus_ms(1) };
    view.cluster
        .rules(block.roster_version)
        .is_some_and(|it| all_along.rules_out(date, it.1.hold_ms))
}

/// The roster version of the last block that closed before `time`. If the log was lost between
/// then and `now`, that of the first block since has to do.
pub(super) fn version_by(view: &View, time: Time, now: Time) -> Read<u32> {
    let (log, closed) = (&view.log, view.head.body.closed);
    if view.head.roster_version == 0 || closed < time {
        return Ok(view.head.roster_version);
    }
    let loss = log.loss_before(now.min(closed))?;
    let block = log.block_by_time(loss.map_or(time, |loss| time.max(loss.plus_ms(1))))?;
    let is_first = block.number == 0 || loss == Some(block.opened);
    Ok(if is_first { block } else { log.block(block.number - 1)? }.roster_version)
}
