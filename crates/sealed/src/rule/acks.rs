//! The search of a sender's log for the first acknowledgement of a send.
//!
//! It mostly comes at once. But on a link that is stuck none comes, while hundreds of batches do. Those need not
//! all be read, since a correct node logs an acknowledgement again if the next batch
//! [retracts](Commitment::retracts) it. So between such records and resets, each batch acknowledges at least as
//! much as the one before. A lying sender can break that order, as it can leave any acknowledgement out.

use std::ops::Range;

use inquest_log::{Commitment, Cursor, Entry, LinkKey, Reach, Read, Unread, Version};
use inquest_roster::{Format, NodeId, Position, Signed, Time};

use crate::{Cluster, View};

/// For how long after a moment an acknowledgement from before it is looked for. By then a sender
/// has given up a session that makes no progress.
const ACK_TRANSIT_MS: u64 = 12_000;
/// The most acknowledgements or resets that one search of the index lists.
const MAX_LISTED: usize = 100_000;
/// An acknowledgement mostly comes within one part in so many of a block, or within a few records.
const FIRST_SHARE: u64 = 8;
const MIN_SEARCHED: u64 = 256;
/// After so many commitments that fall short, the rest are bisected.
const MAX_READ_IN_TURN: usize = 8;

/// For an acknowledgement from `peer` that goes past a cursor.
struct Search<'a> {
    view: &'a View<'a>,
    peer: NodeId,
    past: Cursor,
}

/// With the position of its record.
type Ack = (Position, Signed<Commitment>);

impl Cluster {
    /// How far past a window the checks of its messages may read: to their receipt, and then to its acknowledgement.
    pub fn read_past_window_ms(&self) -> u64 {
        self.longest_transit_under(self.roster().version).saturating_add(ACK_TRANSIT_MS)
    }
}

/// An acknowledgement can arrive after the question's window, and still prove a lie within it.
pub fn acked_by(time: Time) -> Time {
    time.plus_ms(ACK_TRANSIT_MS)
}

/// The first acknowledgement that goes past a cursor, and is in a block that was open by a time.
pub fn first_ack(
    view: &View,
    peer: NodeId,
    past: Cursor,
    by: Time,
) -> Read<Option<Signed<Commitment>>> {
    Ok(Search { view, peer, past }.in_turn(by)?.map(|(_, ack)| ack))
}

pub(super) fn ack_in(entry: Entry) -> Option<(Signed<Commitment>, Cursor)> {
    let (Entry::Batch(ack) | Entry::Ack(ack)) = entry else { return None };
    let cursor = ack.body.received?;
    Some((*ack, cursor))
}

impl Search<'_> {
    fn in_turn(&self, mut by: Time) -> Read<Option<Ack>> {
        let (view, mut from, mut read) = (self.view, self.past.until, 0);
        while from < view.head.body.end {
            let block = view.log.block_at(from)?;
            if from == self.past.until {
                // By then a sender has given up the session.
                let transit_ms = view.cluster.longest_transit_under(block.roster_version);
                by = by.min(acked_by(block.closed.plus_ms(transit_ms)).plus_ms(1));
            }
            if block.opened >= by {
                break;
            }
            let is_ordered = view.cluster.rosters().has_format(block.roster_version, Format::Fifth);
            // A filed block's index is as large as its commitments, so ever longer parts of it are searched.
            let Range { start, end } = block.positions;
            let mut length =
                if block.is_filed { (end - start) / FIRST_SHARE + MIN_SEARCHED } else { end };
            while from < end {
                let part = from..end.min(from.saturating_add(length));
                let keys = [LinkKey::Incoming, LinkKey::Acks];
                for version in self.listed(&keys, part.clone(), block.is_filed)? {
                    if let Some(ack) = self.ack_at(&version)? {
                        return Ok(Some(ack));
                    }
                    read += 1;
                    if is_ordered
                        && read == MAX_READ_IN_TURN
                        && let Some(rest) = self.unbroken(version.position, by)?
                    {
                        return self.by_bisection(rest);
                    }
                }
                (from, length) = (part.end, length.saturating_mul(2));
            }
            if block.closed >= by {
                break;
            }
        }
        Ok(None)
    }

    /// The positions after `last`, through the block that was open `by` a time. None if the log has a loss there.
    fn unbroken(&self, last: Position, by: Time) -> Read<Option<Range<Position>>> {
        let (view, head) = (self.view, &self.view.head.body);
        let end = if by <= head.closed { view.block_by_time(by)?.end } else { head.end };
        Ok((last < end && view.log.block_at(end - 1)?.origin <= last).then_some(last + 1..end))
    }

    fn by_bisection(&self, Range { mut start, end }: Range<Position>) -> Read<Option<Ack>> {
        let apart = self.listed(&[LinkKey::Acks], start..end, true)?;
        let apart = apart.iter().find_map(|it| self.ack_at(it).transpose()).transpose()?;
        let end = apart.as_ref().map_or(end, |&(position, _)| position);
        let resets = self.view.log.resets(Some(self.peer), start..end, MAX_LISTED)?;
        if resets.len() >= MAX_LISTED {
            return Err(Unread::TooLarge);
        }
        for end in resets.iter().map(|reset| reset.position).chain([end]) {
            if let Some(mut first) = self.last_batch(start..end)? {
                while start < first.0 {
                    let middle = start.midpoint(first.0) + 1;
                    match self.last_batch(start..middle)? {
                        Some(earlier) => first = earlier,
                        None => start = middle,
                    }
                }
                return Ok(Some(first));
            }
            start = end;
        }
        Ok(apart)
    }

    /// The last batch in a span, if it is such an acknowledgement.
    fn last_batch(&self, span: Range<Position>) -> Read<Option<Ack>> {
        let key = LinkKey::Incoming.of(self.peer);
        let last = self.view.log.last_change(&key, span.end, span.start)?;
        last.filter(|it| span.contains(&it.position)).map_or(Ok(None), |it| self.ack_at(&it))
    }

    /// In order of position.
    fn listed(
        &self,
        keys: &[LinkKey],
        span: Range<Position>,
        whole_key: bool,
    ) -> Read<Vec<Version>> {
        let (log, reach, mut all) = (&self.view.log, Reach { whole_key, ..Reach::ALL }, Vec::new());
        for key in keys.iter().map(|key| key.of(self.peer)) {
            all.extend(log.changes_within(&key, span.clone(), MAX_LISTED, reach)?.versions);
        }
        all.sort_by_key(|version| version.position);
        if all.len() < MAX_LISTED { Ok(all) } else { Err(Unread::TooLarge) }
    }

    fn ack_at(&self, Version { key, position, .. }: &Version) -> Read<Option<Ack>> {
        let ack = ack_in(self.view.log.record_under(key, *position)?.entry);
        let is_past = |it: &Cursor| it.session == self.past.session && it.until > self.past.until;
        Ok(ack.filter(|(_, cursor)| is_past(cursor)).map(|(ack, _)| (*position, ack)))
    }
}
