//! How long a receiver kept a sender waiting.
//!
//! A sender signs no new message while an earlier batch is overdue, and signs afresh one that was
//! not taken. So a late signature is often the doing of a receiver that was paused or slow.

use inquest_log::{BlockInfo, Entry, LinkKey, Read, Unread};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::Cause;
use inquest_sealed::View;

/// How many records are searched for the end of a tick.
const MAX_RECORDS: usize = 4096;

/// The end of the stretch from `since` in which `sender` always had a signed batch that the node
/// had yet to log. A node that lies here only takes the blame for more of the wait.
pub(super) fn behind_until(
    view: &View,
    sender: NodeId,
    since: Time,
    before: Position,
) -> Read<Time> {
    let start = view.search_start(since, view.log.record(before)?.time)?.max(view.floor);
    let (link, mut until) = (LinkKey::Incoming.of(sender), since);
    for version in view.log.all_changes(&link, start.min(before)..before)? {
        let record = view.log.record(version.position)?;
        if matches!(&record.entry, Entry::Batch(signed) if signed.body.time <= until) {
            until = until.max(record.time);
        }
    }
    Ok(until)
}

/// A running node closes a block at every interval, even an empty one. If the block that was open at
/// `since` took over two intervals, the node was paused or down until it closed.
pub(crate) fn stalled_until(view: &View, since: Time) -> Read<Time> {
    let block = view.log.block_by_time(since)?;
    let block_ms = interval_of(view, &block)?;
    let stalled = block.closed.ms_since(block.opened) > block_ms.saturating_mul(2);
    Ok(if stalled { block.closed } else { since })
}

/// Whether a node that stood still in the block of `time` cannot have finished a tick at that time:
/// the block was overdue, or a send that was due by then went out only much later.
pub(super) fn had_stalled_by(view: &View, time: Time) -> Read<bool> {
    let block = view.log.block_by_time(time)?;
    let block_ms = interval_of(view, &block)?;
    if block.closed.ms_since(time) <= block_ms {
        return Ok(false);
    } else if time.ms_since(block.opened) > block_ms.saturating_mul(2) {
        return Ok(true);
    }
    let due = view.position_after(time.minus_ms(1))?..view.position_after(time)?;
    for record in view.log.records(due.end..block.positions.end).take(MAX_RECORDS) {
        let record = record?;
        if let Some(event) = record.entry.event().filter(|event| event.tuple.is_outgoing())
            && matches!(event.cause, Cause::Rule { trigger, .. } if due.contains(&trigger))
        {
            return Ok(record.time.ms_since(time) > block_ms);
        }
    }
    Ok(false)
}

/// The interval at which blocks were to close. An idle node's log may have no record at all.
fn interval_of(view: &View, block: &BlockInfo) -> Read<u64> {
    let (_, timing) = match block.positions.clone().next_back() {
        Some(last) => view.rules_at(last)?,
        None => view.cluster.rules(block.roster_version).ok_or(Unread::Unsealed)?,
    };
    Ok(timing.block_ms)
}
