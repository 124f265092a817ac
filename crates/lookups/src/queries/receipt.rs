//! A receiver's side of a disagreement: the sender's signature, or the lack of one.

use std::ops::Range;
use std::sync::Arc;

use inquest_log::{Batch, Commitment, Cursor, Key, LinkKey, Read, Span};
use inquest_roster::{NodeId, Position, Signed, Time};
use inquest_rules::{Cause, Tuple};
use inquest_sealed::evidence::first_that_holds;
use inquest_sealed::rule::{held_early, last_reset};
use inquest_sealed::view::{gallop, message_in};
use inquest_sealed::{Claim, Link, View};

use super::delivery::last_start;

#[derive(Debug)]
pub enum Receipt {
    /// The sender signed `batch`, which says what it sent at `sent_at`.
    Signed {
        batch: Arc<Batch>,
        sent_at: Position,
        /// When the receiver logged it.
        time: Time,
    },
    /// The receiver has no such signature, or ignored it.
    Offence(Claim),
    Unsettled,
}

impl Receipt {
    /// Whether the offence is about a batch as a whole, and not about one receive.
    pub fn is_in_false_batch(&self) -> bool {
        matches!(self, Self::Offence(Claim::BadBatch { .. } | Claim::BrokenChain { .. }))
    }

    /// The batch of the receive at `position`.
    pub(super) fn of(view: &View, position: Position) -> Read<Self> {
        let record = view.log.record(position)?;
        let Some(message) = message_in(&record) else { return Ok(Self::Unsettled) };
        let unbatched = Claim::Unbatched { position };
        let link = LinkKey::Incoming.of(message.tuple.peer());
        let Some(link) = view.log.version(&link, position)? else {
            return Self::offence(view, [unbatched]);
        };
        match view.batch(link.position)? {
            Some((batch, receives))
                if receives.binary_search(&position).is_ok()
                    && batch.commitment.body.time <= record.time
                    && batch.commitment.signer == message.tuple.peer() =>
            {
                let broken =
                    first_that_holds(view, [Claim::BrokenChain { position: link.position }])?;
                let signed = Self::Signed { batch, sent_at: message.sent_at, time: record.time };
                Ok(broken.map_or(signed, Self::Offence))
            }
            Some((batch, _)) if batch.commitment.body.time > record.time => {
                let claims = held_early(view, link.position, position, record.time)?;
                Self::offence(view, claims.into_iter().chain([unbatched]))
            }
            _ => Self::offence(view, [Claim::BadBatch { position: link.position }, unbatched]),
        }
    }

    /// The node's belief `key` is not its sender's last word, which was at `sent_at`.
    pub(super) fn settle(
        view: &View,
        key: &Key,
        before: Position,
        cursor: Cursor,
        sent_at: Option<Position>,
    ) -> Read<Self> {
        let last = match view.log.version(key, before)? {
            None => view.recent_change(key, view.floor.min(before)..before)?,
            live => live,
        };
        let last = last.map(|version| view.log.record(version.position)).transpose()?;
        let mut suspicions = vec![
            Claim::Misindexed { key: key.clone(), before },
            Claim::KeptAfterReset {
                key: key.clone(),
                before: view.step_end(before.saturating_sub(1))?,
            },
        ];
        suspicions.extend(last.iter().map(|last| Claim::DoesNotFollow { position: last.position }));
        // The reset that took it away may be hidden, so that the session seems to go on.
        if let Some(&Cause::Reset { reset }) =
            last.as_ref().and_then(|last| last.entry.event()).map(|event| &event.cause)
        {
            suspicions.push(Claim::Unindexed { position: reset, before: reset.saturating_add(1) });
        }
        if let Some(claim) = first_that_holds(view, suspicions)? {
            return Ok(Self::Offence(claim));
        }
        let claimed = last.and_then(|last| Some((last.position, message_in(&last)?.sent_at)));
        let mut receipt = claimed.map(|(position, _)| Self::of(view, position)).transpose()?;
        if let (Some(Self::Signed { batch, .. }), Some((received, _))) = (&receipt, claimed) {
            let since = received..before.max(received);
            let restart = reused_at(view, &batch.commitment, since.clone())?;
            let is_earlier = restart.is_some()
                || batch.commitment.body.sent.is_some_and(|span| span.session != cursor.session);
            if is_earlier && let Some(claim) = kept_over_a_reset(view, key, since)? {
                return Ok(Self::Offence(claim));
            } else if let Some(position) = restart {
                receipt =
                    first_that_holds(view, [Claim::BrokenChain { position }])?.map(Self::Offence);
            }
        }
        match (receipt, sent_at) {
            (Some(forged @ Self::Offence(_)), _) => Ok(forged),
            (Some(receipt), _) if claimed.map(|(_, claimed)| claimed) >= sent_at => Ok(receipt),
            (_, Some(sent_at)) => {
                let peer = Tuple::new(key, &[]).peer();
                Self::missed(view, peer, before, cursor.session, sent_at)
            }
            _ => Ok(Self::Unsettled),
        }
    }

    /// Finds the batch whose span has `sent_at`, a send that the node's state does not reflect.
    pub(super) fn missed(
        view: &View,
        peer: NodeId,
        before: Position,
        session: Position,
        sent_at: Position,
    ) -> Read<Self> {
        // A sender can log an `Open` and go on signing under the session before it.
        let held = view.link(peer, before)?.map(|link| link.cursor.session);
        let session = held.filter(|&held| held < session).unwrap_or(session);
        let covering = |at: Position| {
            let covers = |span: Span| span.session == session && span.until > sent_at;
            Ok(view.link(peer, at)?.filter(|link| link.commitment.body.sent.is_some_and(covers)))
        };
        let first_covering = |from: Position| {
            let back = gallop(before - from, |back| Ok(covering(before - back)?.is_some()))?;
            covering(before.saturating_sub(back - 1))
        };
        let mut first = first_covering(0)?;
        if let Some(link) = &first
            && let Some(restart) = reused_at(view, &link.commitment, link.position + 1..before)?
        {
            first = first_covering(restart)?;
        }
        let Some(Link { position, commitment, .. }) = first else { return Ok(Self::Unsettled) };
        let has_send = commitment.body.sent.is_some_and(|span| span.from <= sent_at);
        let batch = view.batch(position)?.filter(|_| has_send);
        let Some((batch, receives)) = batch else {
            return Self::offence(
                view,
                [Claim::BadBatch { position }, Claim::BrokenChain { position }],
            );
        };
        if let Some(index) = batch.messages.iter().position(|message| message.sent_at == sent_at) {
            let hidden = |before| Claim::Unindexed { position: receives[index], before };
            let block_end = view.log.block_at(receives[index])?.positions.end;
            if let Some(claim) =
                first_that_holds(view, [before, receives[index] + 1, block_end].map(hidden))?
            {
                return Ok(Self::Offence(claim));
            }
            // A sender's index can hide a withdrawal that the node got before the lookback.
            let (key, received) = (batch.messages[index].tuple.key(), receives[index]);
            let last = view.log.last_change(key, before, received)?;
            if let Some(later) = last.filter(|last| last.position > received) {
                return Self::of(view, later.position);
            }
        }
        Ok(Self::Signed { batch, sent_at, time: view.log.record(position)?.time })
    }

    fn offence(view: &View, claims: impl IntoIterator<Item = Claim>) -> Read<Self> {
        Ok(first_that_holds(view, claims)?.map_or(Self::Unsettled, Self::Offence))
    }
}

/// Where, in `span`, the number of the session of an `earlier` commitment was last used again. A
/// sender that has lost its log can open a session at the position of a lost one.
fn reused_at(
    view: &View,
    earlier: &Signed<Commitment>,
    span: Range<Position>,
) -> Read<Option<Position>> {
    let is_alike = |held: &Link| {
        held.commitment.incarnation != earlier.incarnation
            && earlier.body.sent.is_some_and(|it| it.session == held.cursor.session)
    };
    match view.link(earlier.signer, span.end)?.filter(is_alike) {
        Some(_) => last_start(view, earlier.signer, span),
        None => Ok(None),
    }
}

/// The claim that a belief of an earlier session outlived the last reset in `span`. A sender that has
/// lost the end of its log uses those positions again, so its next session can seem to include it.
fn kept_over_a_reset(view: &View, key: &Key, span: Range<Position>) -> Read<Option<Claim>> {
    if view.log.version(key, span.end)?.is_none() {
        return Ok(None);
    }
    let Some(reset) = last_reset(view, Tuple::new(key, &[]).peer(), span)? else { return Ok(None) };
    let before = view.step_end(reset)?;
    first_that_holds(view, [Claim::KeptAfterReset { key: key.clone(), before }])
}
