//! What a client was told is saved survives anything, and what a node committed to survives all
//! but the loss of its disk.

use inquest_check::Certified;
use inquest_log::{Batch, Entry, Record, UnchangedReader};
use inquest_net::Change;
use inquest_roster::{NodeId, Time};
use inquest_rules::Cause;

use super::Case;

pub(super) fn check(case: &Case) -> Vec<String> {
    let (world, mut broken) = (case.world, Vec::new());
    for (node, time, changes) in
        world.history.confirmed.iter().filter(|(node, ..)| !world.is_liar(*node))
    {
        let is_sealed_in =
            |seal: &Certified| seal.row(*node).is_some_and(|row| row.head.body.closed >= *time);
        if !world.history.latest_seal().is_some_and(is_sealed_in) {
            broken.push(format!("r-{} confirmed a write of {time} that is not sealed", node.0));
        }
        let is_kept = |change| {
            was_logged(case, *node, *time, change) || was_rolled_back(case, *node, *time, change)
        };
        if is_sealed_in(case.seal) && !changes.iter().all(is_kept) {
            broken.push(format!("r-{} lost a write that it confirmed at {time}", node.0));
        }
    }
    for node in world.correct_nodes() {
        // Unless a seal was lost, whatever is restored was never confirmed.
        if world.history.survivors.is_empty()
            && case.truth.logs[node.index()].records.iter().any(is_restored)
        {
            broken.push(format!("r-{} restored a write that it had not confirmed", node.0));
        }
    }
    for Batch { commitment, messages } in &world.history.batches {
        let node = commitment.signer;
        let is_sealed =
            case.seal.row(node).is_some_and(|row| row.head.body.closed > commitment.body.time);
        let is_kept = messages.iter().all(|message| {
            let send = case.truth.event(node, message.sent_at);
            send.is_some_and(|send| {
                send.tuple.mirrored(node) == message.tuple && send.present == message.present
            })
        });
        if is_sealed && !is_kept && !world.history.damaged.contains(&node) {
            broken.push(format!(
                "r-{} lost a send that it signed at {}",
                node.0, commitment.body.time
            ));
        }
    }
    broken
}

/// A write that changed nothing leaves no record, but then the key already had that value.
fn was_logged(case: &Case, node: NodeId, time: Time, change: &Change) -> bool {
    let before = versions(case, node, change).rfind(|record| record.time < time);
    before.map_or(!change.present, |record| gives(record, change))
        || versions(case, node, change).any(|record| record.time == time && gives(record, change))
}

/// Whether its time is a gap after a rollback. If a sound copy had it and it is the last word on an input,
/// it must also be back. A choice returns only once the rules allow it.
fn was_rolled_back(case: &Case, node: NodeId, time: Time, change: &Change) -> bool {
    let Some(survivor) = case.world.history.survivors.get(node.index()) else { return false };
    let mut events = survivor.records.iter().filter_map(|it| Some((it.time, it.entry.event()?)));
    let last_word = events.rfind(|(_, event)| event.tuple.key() == change.tuple.key());
    let confirmed = case.world.history.confirmed.iter().filter(|(writer, ..)| *writer == node);
    let mut writes = confirmed.flat_map(|(.., all)| all);
    // Several writes of a key can share a millisecond.
    let last_write = writes.rfind(|it| it.tuple.key() == change.tuple.key());
    let is_owed = last_write.is_some_and(|last| std::ptr::eq(last, change))
        && last_word.is_some_and(|(at, event)| at == time && event.cause == Cause::Input)
        && !is_overwritten_unchanged(case, node, time, change);
    let last = versions(case, node, change).next_back();
    case.lost_spans(node).any(|span| span.from < time && time <= span.until)
        && (!is_owed || last.map_or(!change.present, |it| it.time > time || gives(it, change)))
}

/// Whether the log has a write of the key that was given later, and changed nothing.
fn is_overwritten_unchanged(case: &Case, node: NodeId, time: Time, change: &Change) -> bool {
    let mut reader = UnchangedReader::default();
    case.truth.logs[node.index()].records.iter().any(|record| {
        reader.read(&record.entry).is_some_and(|(write, _)| {
            write.tuple.key() == change.tuple.key()
                && write.first_given.unwrap_or(record.time) > time
        })
    })
}

fn versions<'a>(
    case: &'a Case,
    node: NodeId,
    change: &'a Change,
) -> impl DoubleEndedIterator<Item = &'a Record> {
    case.truth.logs[node.index()].records.iter().filter(|record| {
        record.entry.event().is_some_and(|event| event.tuple.key() == change.tuple.key())
    })
}

fn gives(record: &Record, change: &Change) -> bool {
    record.entry.event().is_some_and(|event| {
        event.present == change.present && (!event.present || event.tuple == change.tuple)
    })
}

fn is_restored(record: &Record) -> bool {
    matches!(&record.entry, Entry::Event { note: Some(note), .. } if note.why.contains("first given at"))
}
