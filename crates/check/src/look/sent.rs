//! A sender's side of a confrontation.

use inquest_log::{Commitment, Cursor, Entry, LinkKey, Message, Read};
use inquest_roster::{Position, Signed, Time};
use inquest_rules::Pattern;

use super::changes::versions;
use crate::View;
use crate::view::message_out;

/// How many index entries are searched for a later send when the pattern is not one key.
const MAX_LATER: usize = 256;

#[derive(Debug, Default)]
pub(crate) struct Sent {
    /// What the receiver must believe at its cursor, in its form and in key order.
    pub standing: Vec<Message>,
    /// The cursor lies beyond all that the sender had logged by then, as after a lost disk. This is
    /// how far it had got, and `standing` is as of there.
    pub fell_short_at: Option<Position>,
    /// Whether there was a send on these keys that the cursor does not cover.
    pub behind: bool,
    /// If so, the receiver's latest commitments, which say how far it had really got.
    pub acks: Vec<Signed<Commitment>>,
    /// And the roster version that the sender was under a hold time earlier. A key that it had
    /// replaced by then cannot have signed a commitment that still holds.
    pub roster_version: u32,
}

impl Sent {
    pub(super) fn read(
        view: &View,
        pattern: &Pattern,
        cursor: Option<Cursor>,
        time: Time,
    ) -> Read<Self> {
        let mut sent = Self::default();
        let now = view.position_after(time.min(view.head.body.closed))?;
        if let Some(mut cursor) = cursor {
            if cursor.until > now && time <= view.head.body.closed {
                (cursor.until, sent.fell_short_at) = (now, Some(now));
            }
            for (_, record) in view.live(pattern, cursor.until)? {
                let in_session = record.position >= cursor.session;
                sent.standing.extend(message_out(view.node(), &record).filter(|_| in_session));
            }
            let limit = if pattern.exact_key().is_some() { 1 } else { MAX_LATER };
            let (later, cut) = versions(view, pattern, cursor.until..now, limit)?;
            sent.behind = cut || !later.is_empty();
        } else {
            sent.behind = !view.live(pattern, now)?.is_empty();
        }
        if let Some(peer) = pattern.peer().filter(|_| sent.behind) {
            sent.roster_version = version_a_hold_before(view, time, now)?;
            for key in [LinkKey::Incoming, LinkKey::Acks] {
                let Some(version) = view.log.version(&key.of(peer), now)? else { continue };
                if let Entry::Batch(ack) | Entry::Ack(ack) =
                    view.log.standing(version.position, now)?.entry
                {
                    sent.acks.push(*ack);
                }
            }
        }
        Ok(sent)
    }
}

/// The roster version of the last block that closed a hold time before `time`, where the log is at
/// `now`. If that block may be lost, the version of `now` has to do.
fn version_a_hold_before(view: &View, time: Time, now: Position) -> Read<u32> {
    let version_before =
        |end: Position| Ok(view.log.block_at(end.saturating_sub(1))?.roster_version);
    let (version, time) = (version_before(now)?, time.min(view.head.body.closed));
    let held_from = time.minus_ms(view.cluster.longest_hold_ms(version));
    if version == 0 || view.log.loss_before(time)?.is_some_and(|loss| held_from <= loss) {
        return Ok(version);
    }
    version_before(view.block_by_time(held_from)?.start)
}
