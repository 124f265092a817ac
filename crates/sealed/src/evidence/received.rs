//! Claims that a node's beliefs are not what its peers signed.

use inquest_log::{Commitment, Entry, LinkKey, Message, Read, Record, Span, Unread};
use inquest_roster::{Format, NodeId, Position, Signed};

use super::absences_covering;
use super::fault::{Finding, Found};
use super::steps::misdated;
use super::words::Words;
use crate::View;
use crate::view::message_in;

pub(super) fn bad_batch(view: &View, position: Position) -> Found {
    let record = view.log.record(position)?;
    let Entry::Batch(commitment) = &record.entry else { return Ok(None) };
    let words = Words::new(view.cluster);
    let peer = words.node(commitment.signer);
    // A correct node accepts no roster version newer than its block's, so a checker that has the
    // block's version can judge the signature.
    view.rules_at(position)?;
    let conflict = match commitment.verify(view.cluster.rosters()) {
        Err(forged) => format!("{peer} never signed that: {forged}"),
        Ok(()) if commitment.roster_version > view.log.block_at(position)?.roster_version => {
            "that is signed under a roster version which the node had not taken up".to_owned()
        }
        Ok(()) if record.time < commitment.body.time => "it is dated before that".to_owned(),
        Ok(()) => match (view.batch(position)?, commitment.body.sent) {
            (Some((batch, _)), Some(span)) => {
                if Message::all_within(&batch.messages, commitment.signer, &span) {
                    return Ok(None);
                }
                "its messages name another sender, or lie outside that span".to_owned()
            }
            _ => format!("the receives after it are not the messages that {peer} signed for it"),
        },
    };
    let deed = format!("logged something other than what {peer} sent it");
    Ok(Some(Finding::lie(deed, [words.record(&record), conflict]).disproving(position)))
}

pub(super) fn unbatched(view: &View, position: Position) -> Found {
    let record = view.log.record(position)?;
    let Some(message) = message_in(&record) else { return Ok(None) };
    let (words, peer) = (Words::at(view, position)?, message.tuple.peer());
    let conflict = match session(view, peer, position)? {
        None => "no session from that peer was open".to_owned(),
        Some(last) if last.covers(view, position, message.sent_at)? => return Ok(None),
        Some(last) => format!("it is not part of the last batch: {}", words.record(&last.record)),
    };
    let (peer, tuple) = (words.node(peer), words.statement(&message.tuple));
    let deed = format!("logged that it received {tuple}, without {peer}'s signature");
    Ok(Some(Finding::lie(deed, [words.record(&record), conflict]).disproving(position)))
}

pub(super) fn broken_chain(view: &View, position: Position) -> Found {
    let record = view.log.record(position)?;
    let Entry::Batch(commitment) = &record.entry else { return Ok(None) };
    let Some(span) = commitment.body.sent else { return Ok(None) };
    let words = Words::new(view.cluster);
    let conflict = match session(view, commitment.signer, position)? {
        None if span.from == span.session => return Ok(None),
        None => "that session was not open, and this is not its first span".to_owned(),
        Some(last) if (last.span.session, last.span.until) == (span.session, span.from) => {
            return Ok(None);
        }
        Some(last) => format!("it does not continue the last: {}", words.record(&last.record)),
    };
    let deed =
        format!("skipped or repeated part of what {} sent it", words.node(commitment.signer));
    Ok(Some(Finding::lie(deed, [words.record(&record), conflict]).disproving(position)))
}

pub(super) fn overheld(view: &View, key: &[u8], before: Position) -> Found {
    let Some((belief, peer, _)) = belief(view, key, before)? else { return Ok(None) };
    let Some(last) = session(view, peer, before)? else { return Ok(None) };
    let now = if before == view.head.body.end {
        view.head.body.closed
    } else {
        match view.log.record(before)? {
            Record { entry: Entry::Lost, .. } => return Ok(None),
            next => next.time,
        }
    };
    let version = view.log.block_at(before.min(view.head.body.end - 1))?.roster_version;
    view.cluster.program(version).ok_or(Unread::Unsealed)?;
    let hold_ms = view.cluster.longest_hold_ms(version);
    let committed = last.commitment.body.time;
    let expiry = committed.plus_ms(hold_ms);
    let is_excused = || {
        // An absence that is logged next counts, unless it claims time that the node had closed.
        let counts = before < view.head.body.end && misdated(view, before)?.is_none();
        let end = before + u64::from(counts);
        Read::Ok(!absences_covering(view, end, now, (committed, hold_ms))?.is_empty())
    };
    let is_overdue = now > expiry
        && !(view.cluster.rosters().has_format(version, Format::Third) && is_excused()?);
    Ok(is_overdue.then(|| {
        let words = Words::new(view.cluster);
        let statements = [
            format!("{}, and that still stood at {now}", words.record(&belief)),
            format!(
                "the last word from that peer ran out at {expiry}: {}",
                words.record(&last.record)
            ),
        ];
        let deed =
            format!("kept {} after it had stopped hearing {}", words.key(key), words.node(peer));
        Finding::lie(deed, statements)
    }))
}

pub(super) fn kept_after_reset(view: &View, key: &[u8], before: Position) -> Found {
    let Some((belief, peer, sent_at)) = belief(view, key, before)? else { return Ok(None) };
    let words = Words::new(view.cluster);
    let conflict = match session(view, peer, before)? {
        None => "no session from that peer was open".to_owned(),
        Some(last) if (last.span.session..last.span.until).contains(&sent_at) => return Ok(None),
        Some(last) => {
            format!("the open session does not include it: {}", words.record(&last.record))
        }
    };
    let stood = format!("{}, and that still stood before position {before}", words.record(&belief));
    let deed = format!("kept {} outside its session with {}", words.key(key), words.node(peer));
    Ok(Some(Finding::lie(deed, [stood, conflict])))
}

/// The last batch of an open session.
pub(super) struct LastBatch {
    pub record: Record,
    pub commitment: Signed<Commitment>,
    pub span: Span,
}

impl LastBatch {
    /// Whether the receive at `position` is one of the `count` that follow this batch.
    fn covers(&self, view: &View, position: Position, sent_at: Position) -> Read<bool> {
        let start = self.record.position;
        if !(self.span.from..self.span.until).contains(&sent_at)
            || start < view.log.block_at(position)?.positions.start
        {
            return Ok(false);
        }
        let mut next = start + 1;
        for _ in 0..self.span.count {
            if next >= position || message_in(&view.log.record(next)?).is_none() {
                return Ok(next == position);
            }
            next = view.step_end(next)?;
        }
        Ok(false)
    }
}

pub(super) fn session(view: &View, peer: NodeId, before: Position) -> Read<Option<LastBatch>> {
    Ok(view.standing(&LinkKey::Incoming.of(peer), before)?.and_then(|record| {
        let Entry::Batch(commitment) = &record.entry else { return None };
        let (span, commitment) = (commitment.body.sent?, (**commitment).clone());
        Some(LastBatch { record, commitment, span })
    }))
}

/// The receive that stands under `key` at the end of a step, its sender, and where that logged it.
fn belief(view: &View, key: &[u8], before: Position) -> Read<Option<(Record, NodeId, Position)>> {
    if before == 0 || !view.ends_step(before)? {
        return Ok(None);
    }
    Ok(view.standing(key, before)?.and_then(|record| {
        let message = message_in(&record)?;
        Some((record, message.tuple.peer(), message.sent_at))
    }))
}
