//! How far a link had got, as its receiver's log has it.

use std::ops::Range;

use inquest_log::{Commitment, Cursor, Entry, LinkKey, Read, Version};
use inquest_roster::{NodeId, Position, Signed, Time};

use crate::evidence::first_that_holds;
use crate::view::gallop;
use crate::{Claim, Link, View};

/// A batch that is logged this long after its date may have come after its link ran out.
const LATE_BATCH_MS: u64 = 1_000;

/// The commitment that a node held from a peer at one moment.
#[derive(Debug, Default)]
pub struct Session {
    /// None if no session was open, or its last commitment was older than the hold time.
    pub link: Option<Link>,
    /// Such an older one. A session stays open for as long as it has brought no belief.
    pub idle: Option<Link>,
    /// Where the link had run out, if the node is now catching up with batches that came too late.
    pub lapse: Option<Position>,
    /// The end of the step that the moment is in.
    pub step_end: Position,
    pub offence: Option<Claim>,
}

impl Session {
    /// How far the node had logged the peer's messages, whether or not the link has run out.
    pub fn cursor(&self) -> Option<Cursor> {
        self.link.as_ref().or(self.idle.as_ref()).map(|link| link.cursor)
    }

    /// Its link, unless something about that has to be settled at `time`.
    pub fn plain(&self, time: Time) -> Option<&Link> {
        self.link.as_ref().filter(|it| it.commitment.body.time <= time && self.lapse.is_none())
    }

    pub fn read(view: &View, peer: NodeId, before: Position, time: Time) -> Read<Self> {
        let Some(last) = before.checked_sub(1) else {
            return Ok(Self::default());
        };
        let hold_ms = view.rules_at(last)?.1.hold_ms;
        let is_fresh = |link: &Link| time.ms_since(link.commitment.body.time) <= hold_ms;
        let mut idle = view.link(peer, before)?;
        let link = idle.take_if(|link| is_fresh(link));
        let offence = match link.as_ref().filter(|link| link.commitment.body.time > time) {
            Some(early) => {
                let next = before.min(view.head.body.end - 1);
                first_that_holds(view, held_early(view, early.position, next, time)?)?
            }
            None => None,
        };
        let is_catching_up = |link: &Link| {
            let Commitment { time: signed, sent, .. } = link.commitment.body;
            time.ms_since(signed) > LATE_BATCH_MS
                && sent.is_some_and(|it| link.cursor.until < it.until)
        };
        let mut lapse = None;
        if link.as_ref().is_some_and(is_catching_up) {
            let instant = view.position_after(time.minus_ms(1))?.min(before);
            lapse = view.link(peer, instant)?.filter(|link| !is_fresh(link)).map(|_| instant);
        }
        Ok(Self { link, idle, lapse, step_end: view.step_end(last)?, offence })
    }
}

/// The claims against a node whose record `last` is dated `time` or earlier, although it follows a
/// batch that was signed later. Either it logged that too early, or the dates fall in between.
pub fn held_early(view: &View, batch: Position, last: Position, time: Time) -> Read<[Claim; 3]> {
    let is_later = |offset| Ok(view.log.record(batch + offset)?.time > time);
    let fall = last.min(batch + gallop(last.saturating_sub(batch), is_later)?);
    let misdated = |position| Claim::Misdated { position };
    Ok([Claim::BadBatch { position: batch }, misdated(batch), misdated(fall)])
}

/// The last commitments from `peer` before a position: the one with its sends, and the bare one.
pub fn latest_acks(
    view: &View,
    peer: NodeId,
    now: Position,
) -> impl Iterator<Item = Read<Signed<Commitment>>> {
    let latest = move |key: LinkKey| {
        let read = |it: Version| view.log.standing_under(&it.key, it.position, now);
        let record = view.log.version(&key.of(peer), now)?.map(read).transpose()?;
        Ok(match record.map(|record| record.entry) {
            Some(Entry::Batch(ack) | Entry::Ack(ack)) => Some(*ack),
            _ => None,
        })
    };
    [LinkKey::Incoming, LinkKey::Acks].into_iter().filter_map(move |key| latest(key).transpose())
}

/// The last reset of the link from `peer` in a span.
pub fn last_reset(view: &View, peer: NodeId, span: Range<Position>) -> Read<Option<Position>> {
    Ok(view.log.resets(Some(peer), span, 1)?.pop().map(|reset| reset.position))
}
