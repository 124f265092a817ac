//! A sender's side of a confrontation.

use inquest_log::{Commitment, Cursor, Entry, LinkKey, Message, Read};
use inquest_roster::{Signed, Time};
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
    /// Whether there was a send on these keys that the cursor does not cover.
    pub behind: bool,
    /// If so, the receiver's latest commitments, which say how far it had really got.
    pub acks: Vec<Signed<Commitment>>,
    /// And the roster version that the sender was under by then.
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
        if let Some(cursor) = cursor {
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
            sent.roster_version = view.log.block_at(now.saturating_sub(1))?.roster_version;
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
