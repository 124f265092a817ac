//! What a client was told is saved survives anything, and what a node committed to survives all
//! but the loss of its disk.

use inquest_log::{Batch, Record};
use inquest_net::Change;
use inquest_roster::{NodeId, Time};

use super::Case;

pub(super) fn check(case: &Case) -> Vec<String> {
    let (world, mut broken) = (case.world, Vec::new());
    for (node, time, changes) in
        world.history.confirmed.iter().filter(|(node, ..)| !world.is_liar(*node))
    {
        let is_sealed = case.seal.row(*node).is_some_and(|row| row.head.body.closed >= *time);
        if is_sealed && !changes.iter().all(|change| was_logged(case, *node, *time, change)) {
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
    let log = &case.truth.logs[node.index()].records;
    let of_key = |record: &&Record| {
        record.entry.event().is_some_and(|event| event.tuple.key() == change.tuple.key())
    };
    let gives = |record: &Record| {
        record.entry.event().is_some_and(|event| {
            event.present == change.present && (!event.present || event.tuple == change.tuple)
        })
    };
    let before = log.iter().filter(of_key).rfind(|record| record.time < time);
    before.map_or(!change.present, gives)
        || log.iter().filter(of_key).any(|record| record.time == time && gives(record))
}
