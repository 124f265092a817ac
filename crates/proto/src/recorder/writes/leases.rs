//! A lease vouches that the log has all that its feed saw. So the first refusal ends the feed's run,
//! with the batches that were already on their way.

use std::collections::BTreeMap;

use inquest_rules::{Observed, TableId, Tuple, Value};

use super::{Recorder, standing};

const ENDED: &str = "the node lacks a part of this run of the feed; begin another with a later \
                     `since`, and give the whole tables";

/// For each feed whose run is unbroken, its last write.
pub(super) type Runs = BTreeMap<TableId, u64>;

pub(super) struct Lease {
    feed: TableId,
    /// If this is after `until`, the run has ended, and the next begins no sooner.
    since: u64,
    until: u64,
    sequence: u64,
    /// False if only the sequence moves on.
    vouches: bool,
}

impl Recorder {
    /// The lease at the head of a write. One that has no times gets those of the last.
    pub(super) fn lease_of(&mut self, tuples: &mut [(Tuple, bool)]) -> Option<Lease> {
        let (tuple, _) = tuples.first_mut().filter(|(_, present)| *present)?;
        let mut lease = self.lease(tuple)?;
        if !lease.vouches
            && let Some(last) = self.last_lease(lease.feed)
        {
            (lease.since, lease.until) = (last.since.min(last.until), last.until);
            let values = [lease.since, lease.until, lease.sequence].map(Value::Int);
            *tuple = self.scribe.engine.program().tuple(lease.feed, &values).ok()?;
        }
        Some(lease)
    }

    fn last_lease(&mut self, feed: TableId) -> Option<Lease> {
        let (_, tuple) = standing(&mut self.scribe.engine, feed).pop()?;
        self.lease(&tuple)
    }

    pub(super) fn why_not_renew(&mut self, lease: &Lease, follows: Option<u64>) -> Option<String> {
        let last = self.last_lease(lease.feed).filter(|_| lease.vouches);
        let has_ended = last.is_some_and(|last| last.since > last.until.max(lease.since));
        let skips = follows.is_some_and(|id| self.writes.runs.get(&lease.feed) != Some(&id));
        (has_ended || skips).then(|| ENDED.to_owned())
    }

    /// Unless the lease's write was logged `whole`, logs the end of its run. So a feed that never
    /// heard of the refusal cannot go on after a restart either.
    pub(super) fn settle_run(&mut self, lease: &Lease, whole: Option<u64>) {
        if let Some(id) = whole {
            self.writes.runs.insert(lease.feed, id);
            return;
        }
        self.writes.runs.remove(&lease.feed);
        let values = [lease.until.saturating_add(1), lease.until, lease.sequence].map(Value::Int);
        if let Ok(end) = self.scribe.engine.program().tuple(lease.feed, &values) {
            let _takes_no_room = self.give(&end, true, None);
        }
    }

    fn lease(&self, tuple: &Tuple) -> Option<Lease> {
        let (program, feed) = (self.scribe.engine.program(), tuple.table());
        program.table(feed).filter(|table| table.observed == Some(Observed::Lease))?;
        program.validate(tuple, true).ok()?;
        match program.values(tuple)[..] {
            [Some(Value::Int(since)), Some(Value::Int(until)), Some(Value::Int(sequence))] => {
                Some(Lease { feed, since, until, sequence, vouches: until > 0 })
            }
            _ => None,
        }
    }
}
