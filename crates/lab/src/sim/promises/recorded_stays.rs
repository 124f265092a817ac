//! What a client was told is saved survives anything, and what a node committed to survives all
//! but the loss of its disk.

use inquest_check::Certified;
use inquest_log::{Batch, Record};
use inquest_net::Change;
use inquest_roster::{NodeId, Time};

use super::{Case, rollbacks};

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
            was_logged(case, *node, *time, change) || rollbacks::excuses(case, *node, *time, change)
        };
        if is_sealed_in(case.seal) && !changes.iter().all(is_kept) {
            broken.push(format!("r-{} lost a write that it confirmed at {time}", node.0));
        }
    }
    for node in world.correct_nodes() {
        for record in &case.truth.logs[node.index()].records {
            if let Some(flaw) = rollbacks::flaw_of_restored(case, node, record) {
                broken.push(format!("r-{}@{} restores a write {flaw}", node.0, record.position));
            }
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

pub(super) fn versions<'a>(
    case: &'a Case,
    node: NodeId,
    change: &'a Change,
) -> impl DoubleEndedIterator<Item = &'a Record> {
    case.truth.logs[node.index()].records.iter().filter(|record| {
        record.entry.event().is_some_and(|event| event.tuple.key() == change.tuple.key())
    })
}

pub(super) fn gives(record: &Record, change: &Change) -> bool {
    record.entry.event().is_some_and(|event| {
        event.present == change.present && (!event.present || event.tuple == change.tuple)
    })
}
