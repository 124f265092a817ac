//! A receiver's batches, held against their own signatures.
//!
//! A sender that has lost the end of its log, or not sealed it, cannot show what it sent there. The
//! receiver's copies of those batches are then the only witness of a message that it left out, or
//! kept out of its index.

use inquest_log::{Message, Read};
use inquest_roster::{Incarnation, NodeId, Position, Time};
use inquest_rules::Pattern;
use inquest_sealed::evidence::first_that_holds;
use inquest_sealed::{Claim, View};

/// How many blocks a restart can have written in place of those that were lost.
const MAX_BLOCKS: u64 = 16;
/// How many batches of one session are read.
const MAX_BATCHES: usize = 1024;

#[derive(Debug)]
pub enum Batches {
    /// All that the sender signed under the keys, in order.
    Signed(Vec<Message>),
    Offence(Claim),
    TooMany,
}

/// Where the blocks up to `position` begin that `signer` did not write. None if it wrote the last,
/// or none of them, as when it only resumed its predecessor's session.
pub(super) fn rewritten_from(
    view: &View,
    position: Position,
    signer: Incarnation,
) -> Read<Option<Position>> {
    let (last, mut from) = (view.log.block_at(position)?.number, None);
    for number in (last.saturating_sub(MAX_BLOCKS)..=last).rev() {
        let block = view.log.block(number)?;
        if block.incarnation == signer {
            return Ok(from);
        }
        from = Some(block.positions.start);
    }
    Ok(from.filter(|_| last <= MAX_BLOCKS))
}

/// The last record before a position, if it is from after `since`, and from another run than the
/// last block that had closed by then.
pub(super) fn logged_after_restart(
    view: &View,
    since: Time,
    before: Position,
) -> Read<Option<Position>> {
    let Some(last) = before.checked_sub(1) else { return Ok(None) };
    if view.log.record(last)?.time <= since {
        return Ok(None);
    }
    let earlier = view.log.block_by_time(since)?.number.checked_sub(1);
    let earlier = earlier.map(|number| view.log.block(number)).transpose()?;
    let run = view.log.block_at(last)?.incarnation;
    Ok(earlier.is_none_or(|block| block.incarnation != run).then_some(last))
}

impl Batches {
    /// Goes back through the batches of the session that is open `before` a position, to the one
    /// that has the sender's position `from`.
    pub(super) fn read(
        view: &View,
        peer: NodeId,
        keys: &Pattern,
        mut before: Position,
        from: Position,
    ) -> Read<Self> {
        let mut signed = Vec::new();
        for _ in 0..MAX_BATCHES {
            let Some(link) = view.link(peer, before)?.filter(|link| link.position < before) else {
                return Ok(Self::Signed(signed));
            };
            let position = link.position;
            let claims = [Claim::BadBatch { position }, Claim::BrokenChain { position }];
            if let Some(claim) = first_that_holds(view, claims)? {
                return Ok(Self::Offence(claim));
            }
            if let Some((batch, receives)) = view.batch(position)? {
                let logged = batch.messages.iter().zip(receives.iter());
                let asked = logged.filter(|(message, _)| keys.matches_key(message.tuple.key()));
                let hidden = |(_, &position)| Claim::Unindexed { position, before: position + 1 };
                if let Some(claim) = first_that_holds(view, asked.clone().map(hidden))? {
                    return Ok(Self::Offence(claim));
                }
                signed.splice(..0, asked.map(|(message, _)| message.clone()));
            }
            if link.commitment.body.sent.is_none_or(|span| span.from <= from.max(span.session)) {
                return Ok(Self::Signed(signed));
            }
            before = position;
        }
        Ok(Self::TooMany)
    }
}
