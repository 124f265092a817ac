//! Claims that a node told somebody one thing and logged another.
//!
//! Each compares a second signed statement with the log. That is a lie only if the block in
//! question has the statement's incarnation; otherwise the node may have lost its disk.

use inquest_log::{Batch, Commitment, Cursor, Entry, Message, Read, Unread};
use inquest_roster::{Position, Signed, Statement};

use super::fault::{Finding, Found};
use super::received::session;
use super::words::Words;
use crate::View;

pub(super) fn sent_otherwise(view: &View, batch: &Batch, position: Position) -> Found {
    let Batch { commitment, messages } = batch;
    let Some(span) = commitment.body.sent else { return Ok(None) };
    if position != span.session && !(span.from..span.until).contains(&position) {
        return Ok(None);
    }
    let record = view.log.record(position)?;
    let (to, words) = (commitment.body.to, Words::at(view, position)?);
    let sent = record.entry.event().filter(|e| e.tuple.is_outgoing() && e.tuple.peer() == to);
    let logged = sent.map(|event| Message {
        tuple: event.tuple.mirrored(view.node()),
        present: event.present,
        sent_at: position,
    });
    let mut told = messages.iter().filter(|message| message.sent_at == position).peekable();
    let first_told = told.peek().copied();
    let opens = position != span.session || record.entry == Entry::Open { peer: to };
    if opens && told.eq(&logged)
        || Message::hash_all(messages) != span.hash
        || !own(view, commitment)
    {
        return Ok(None);
    }
    let peer = words.node(to);
    let (deed, said) = match first_told {
        Some(told) => {
            let said = words.said(&told.tuple.mirrored(to), told.present);
            let own = sent.filter(|event| event.present).map(|event| words.statement(&event.tuple));
            let own = own.unwrap_or_else(|| "no such message".to_owned());
            (format!("{said}, but its own log has {own}"), words.message(told, to))
        }
        None if opens => {
            let logged = words.assertion(&record.entry);
            (
                format!("logged that it {logged}, and kept that from {peer}"),
                format!("sends {peer} nothing"),
            )
        }
        None => (format!("told {peer} of a session that it never opened"), "opens it".to_owned()),
    };
    let statements = [
        format!("by {}, record {position} {said}", words.commitment(commitment)),
        format!("in its log, {}", words.record(&record)),
    ];
    let incarnation = view.log.block_at(position)?.incarnation;
    let finding = Finding::lie(deed, statements).disproving(position);
    Ok(Some(finding.between(commitment.incarnation, incarnation)))
}

pub(super) fn false_ack(view: &View, commitment: &Signed<Commitment>) -> Found {
    let Commitment { to, position, received: Some(cursor), .. } = commitment.body else {
        return Ok(None);
    };
    let last = session(view, to, position)?;
    let logged =
        last.as_ref().map(|last| Cursor { session: last.span.session, until: last.span.until });
    // A batch is logged whole, before anything is signed.
    let is_whole = || Read::Ok(view.link(to, position)?.is_none_or(|link| link.cursor == cursor));
    if logged == Some(cursor) && is_whole()? || !own(view, commitment) {
        return Ok(None);
    }
    let words = Words::new(view.cluster);
    let (peer, Cursor { session, until }) = (words.node(to), cursor);
    let statements = [
        format!(
            "by {}, it had logged session {session} up to {until} before position {position}",
            words.commitment(commitment)
        ),
        match last {
            Some(last) if logged == Some(cursor) => {
                format!(
                    "in its log, it is then only part way through: {}",
                    words.record(&last.record)
                )
            }
            Some(last) => {
                format!("in its log, the last batch by then is: {}", words.record(&last.record))
            }
            None => format!("in its log, no session from {peer} is open by then"),
        },
    ];
    let incarnation = match position.checked_sub(1) {
        Some(last) => view.log.block_at(last)?.incarnation,
        // No run of a correct node has anything to acknowledge before its first record.
        None => commitment.incarnation,
    };
    let deed = format!("acknowledged messages from {peer} that its log does not have");
    Ok(Some(Finding::lie(deed, statements).between(commitment.incarnation, incarnation)))
}

pub(super) fn unreached(view: &View, commitment: &Signed<Commitment>) -> Found {
    let Commitment { to, time, position, sent, .. } = commitment.body;
    let claimed = sent.map_or(position, |span| span.until.max(position));
    let reached = view.log.position_after(time)?;
    if reached >= claimed || !own(view, commitment) {
        return Ok(None);
    }
    let head = &view.head.body;
    let block = if reached < head.end {
        view.log.block_at(reached)?
    } else {
        view.log.block(head.blocks.checked_sub(1).ok_or(Unread::Unsealed)?)?
    };
    let words = Words::new(view.cluster);
    let statements = [
        format!("by {}, its log had {claimed} records", words.commitment(commitment)),
        format!("its log has {reached} records up to that time"),
    ];
    let deed = format!("vouched to {} for records that its log does not have", words.node(to));
    Ok(Some(Finding::lie(deed, statements).between(commitment.incarnation, block.incarnation)))
}

/// Whether a key of the log's owner signed the statement. If that key has been replaced, the
/// evidence counts against it and not against the head's.
pub(super) fn own<T: Statement>(view: &View, statement: &Signed<T>) -> bool {
    statement.signer == view.node() && statement.verify(view.cluster.rosters()).is_ok()
}
