//! What a client was told is saved survives anything, and what a node committed to survives all
//! but the loss of its disk.

use inquest_log::{Batch, Entry, Record};
use inquest_net::Change;
use inquest_roster::{NodeId, Time};
use inquest_rules::Kind;

use super::Case;
use crate::sim::plan::BACKUP_AGE_MS;

/// How far from the true time a record may be dated.
const CLOCK_LEAD_MS: u64 = 1_500;

pub(super) fn check(case: &Case) -> Vec<String> {
    let (world, mut broken) = (case.world, Vec::new());
    for (node, time, changes) in
        world.history.confirmed.iter().filter(|(node, ..)| !world.is_liar(*node))
    {
        let is_sealed = case.seal.row(*node).is_some_and(|row| row.head.body.closed >= *time);
        let is_kept = |change| {
            was_logged(case, *node, *time, change) || was_restored(case, *node, *time, change)
        };
        if changes.iter().any(|change| was_overturned(case, *node, *time, change)) {
            broken.push(format!("r-{} restored a write over one of {time}", node.0));
        }
        if is_sealed && !changes.iter().all(is_kept) {
            broken.push(format!("r-{} lost a write that it confirmed at {time}", node.0));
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

/// A write that only a late witness had must hold in the end, unless its key was written again. A
/// choice may no longer be allowed, and a liar's copy is no sound one.
fn was_restored(case: &Case, node: NodeId, time: Time, change: &Change) -> bool {
    let (history, program) = (&case.world.history, case.world.cluster.latest_program());
    let Some((owner, keeper, lost)) = history.last_copy else { return false };
    let is_rewritten = history.confirmed.iter().any(|(writer, later, changes)| {
        (*writer == node && *later >= time)
            && changes.iter().any(|it| it.tuple.key() == change.tuple.key() && it != change)
    });
    let last = versions(case, node, change).next_back();
    let holds = last.map_or(!change.present, |record| {
        gives(record, change) || (record.time > time && first_given(record).is_none())
    });
    let is_choice = program.table(change.tuple.table()).is_some_and(|it| it.kind == Kind::Choice);
    let since_backup = lost.minus_ms(BACKUP_AGE_MS + CLOCK_LEAD_MS)..=lost.plus_ms(CLOCK_LEAD_MS);
    (owner == node && since_backup.contains(&time))
        && (holds || is_rewritten || is_choice || case.world.is_liar(keeper))
}

fn was_overturned(case: &Case, node: NodeId, time: Time, change: &Change) -> bool {
    let is_older = |record: &Record| first_given(record).is_some_and(|given| given < time);
    versions(case, node, change).any(|it| it.time > time && is_older(it) && !gives(it, change))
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

/// The time in a restored write's note.
fn first_given(record: &Record) -> Option<Time> {
    let Entry::Event { note: Some(note), .. } = &record.entry else { return None };
    Time::parse(note.why.strip_suffix(']')?.rsplit_once("first given at ")?.1)
}
