//! Whether a readmitted machine can go on from the log that the one before it left.
//!
//! Its heads commit to the index, and to all that stands in it. A false derived tuple or send ends when
//! the rules are run again on every key. No lawful record mends the rest.

use inquest_check::{Claim, View};
use inquest_log::{IndexAudit, Read, Record, Unread};
use inquest_rules::Engine;

use super::links::a_belief;

/// None if the index is true since the last snapshot, and has only what a correct node may hold.
pub(crate) fn flaw(view: &View) -> Read<Option<&'static str>> {
    match check(view) {
        Err(Unread::Malformed(flaw)) => Ok(Some(flaw)),
        outcome => outcome,
    }
}

fn check(view: &View) -> Read<Option<&'static str>> {
    let mut engine = Engine::new(view.cluster.latest_program().clone(), view.node());
    let take = |records: &[Record]| {
        for record in records {
            let Some(event) = record.entry.event() else { continue };
            engine.restore(record.position, event);
            if event.present && engine.get(event.tuple.key()).is_none() {
                return Err(Unread::Malformed("a tuple does not fit its table"));
            }
        }
        Ok(())
    };
    if !IndexAudit::passes_last_epoch(&view.log, take)? {
        return Ok(Some("its index differs from its records"));
    }
    let before = view.head.body.end;
    for (peer, _) in view.cluster.roster().members() {
        let belief = engine.has_beliefs(peer).then(|| a_belief(&mut engine, peer));
        let Some(key) = belief.flatten() else { continue };
        let kept = Claim::KeptAfterReset { key: key.clone(), before };
        if kept.holds(view)? || (Claim::Overheld { key, before }).holds(view)? {
            return Ok(Some("it keeps a belief that has ended"));
        }
    }
    Ok(None)
}
