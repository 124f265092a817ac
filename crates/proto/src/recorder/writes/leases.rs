//! A lease vouches that the log has all that its feed saw. So the first refusal ends the feed's run,
//! with the batches that were already on their way. And answers may have been given about all time
//! that a lease has covered, so neither a change nor a later lease is ever dated within it.

use std::collections::{BTreeMap, HashMap};

use inquest_check::observed::Stamp;
use inquest_roster::Time;
use inquest_rules::{Observed, TableId, Tuple, Value};
use itertools::Itertools;

use super::{Recorder, standing};
use crate::Author;
use crate::salvage::Stranded;

/// A batch may be this late just because the machine's clock was corrected.
const SLIGHTLY_LATE_MS: u64 = 250;
const MAX_UNLEASED_KEYS: usize = 1 << 16;

const ENDED: &str = "the node lacks a part of this run of the feed; begin another with a later \
                     `since`, and give the whole tables";

/// For each feed whose run is unbroken, its last write.
pub(super) type Runs = BTreeMap<TableId, u64>;

/// When the keys last changed that a feed has given without a lease. A key's changes keep their order.
#[derive(Default)]
pub(super) struct Unleased {
    seen: HashMap<Tuple, Time>,
    /// It stands for the keys that did not fit.
    floor: Time,
}

impl Unleased {
    /// The time of a batch that was `seen` then, or the later one that its keys already have.
    fn date(&mut self, seen: Time, tuples: &[(Tuple, bool)], is_leased: bool) -> Time {
        if is_leased && self.seen.is_empty() {
            return seen.max(self.floor);
        }
        let keys = tuples.iter().map(|(tuple, _)| tuple.key_only());
        let earlier = keys.clone().filter_map(|key| self.seen.get(&key).copied());
        let seen = earlier.fold(seen.max(self.floor), Time::max);
        self.seen.extend(keys.filter(|_| !is_leased).map(|key| (key, seen)));
        if self.seen.len() > MAX_UNLEASED_KEYS {
            let times = self.seen.values().copied().sorted_unstable().collect_vec();
            self.floor = times[times.len() / 2];
            self.seen.retain(|_, seen| *seen > self.floor);
        }
        seen
    }
}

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

    /// Keeps a lease, and its `tuple`, from going back or running ahead of the log.
    pub(super) fn moved_on(&mut self, lease: Lease, tuple: &mut Tuple) -> Lease {
        let (now, last) = (self.scribe.time.0, self.last_lease(lease.feed));
        let (since, until) = last.map_or((0, 0), |last| (last.since.min(last.until), last.until));
        let moved = Lease {
            since: lease.since.max(since).min(now + u64::from(lease.since > lease.until)),
            until: lease.until.max(until).min(now),
            ..lease
        };
        let values = [moved.since, moved.until, moved.sequence].map(Value::Int);
        if let Ok(new) = self.scribe.engine.program().tuple(moved.feed, &values) {
            *tuple = new;
        }
        moved
    }

    /// The note of a batch's changes. A late batch is dated by the end of its feed's lease, and its own
    /// time stays in the note. Unless
    /// the batch cites its causes, the new time would mislead the search for them, so it counts as found.
    pub(super) fn for_observations(&mut self, author: Author, tuples: &[(Tuple, bool)]) -> Author {
        let (text, Some(mut stamp)) = Stamp::split(&author.who) else { return author };
        let program = self.scribe.engine.program().clone();
        let tables = tuples.iter().filter_map(|(tuple, _)| program.table(tuple.table())?.observed);
        let feeds =
            tables.filter_map(|it| if let Observed::From(feed) = it { Some(feed) } else { None });
        let feeds = feeds.unique().collect_vec();
        let leased =
            feeds.iter().filter_map(|&feed| self.last_lease(feed)).map(|it| Time(it.until));
        let until = leased.fold(stamp.seen, Time::max);
        let is_leased =
            tuples.first().and_then(|it| self.lease(&it.0)).is_some_and(|it| it.until >= until.0);
        let until = feeds.iter().fold(until, |until, &feed| {
            self.writes.unleased.entry(feed).or_default().date(until, tuples, is_leased)
        });
        let (mut who, mut why) = (text.to_owned(), author.why.clone());
        if until.ms_since(stamp.seen) > SLIGHTLY_LATE_MS {
            let late = format!("reported late, with the time {}", stamp.seen);
            why = if why.is_empty() { late } else { format!("{late}: {why}") };
            stamp.is_found |= stamp.cites.is_empty();
        }
        Stamp { seen: until, ..stamp }.append_to(&mut who);
        Author { who, why }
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
        self.end_run(lease.feed, [lease.until.saturating_add(1), lease.until, lease.sequence]);
    }

    /// Whether a write that comes back late is a lease, or an observation whose feed has vouched for its
    /// whole tables since. An old lease could only vouch for a time in which the log lacked writes.
    pub(crate) fn is_left_to_feed(&mut self, write: &Stranded) -> bool {
        match self.observed(&write.tuple) {
            Some(Observed::From(feed)) => {
                self.last_lease(feed).is_some_and(|it| it.until > write.time.0)
            }
            observed => observed.is_some(),
        }
    }

    /// Ends the run of each feed whose tables somebody else is about to write. The sequence that
    /// this leaves is no feed's own, which tells the feed to give its whole tables again.
    pub(super) fn end_runs_for_outsider(&mut self, tuples: &[(Tuple, bool)]) {
        let kinds = tuples.iter().filter_map(|(tuple, _)| self.observed(tuple));
        for kind in kinds.dedup().collect_vec() {
            if let Observed::From(feed) = kind
                && let Some(Lease { until, .. }) = self.last_lease(feed)
            {
                let now = self.scribe.time.0;
                self.end_run(feed, [now.max(until) + 1, until, now]);
            }
        }
    }

    /// `tuple` has changed. If it is an observation, its feed has not seen that, and must begin another run.
    pub(super) fn end_run_beside(&mut self, tuple: &Tuple) {
        if let Some(Observed::From(feed)) = self.observed(tuple) {
            let until = self.last_lease(feed).map_or(0, |it| it.until);
            self.disown_run(feed, until);
        }
    }

    /// If `tuple` is a lease from before a loss, logs it as ended, since observations may have gone. Says whether it is.
    pub(super) fn end_lost_run(&mut self, tuple: &Tuple) -> bool {
        self.lease(tuple).map(|it| self.disown_run(it.feed, it.until)).is_some()
    }

    /// A feed that found its own sequence would give again only the tables of its last batch.
    fn disown_run(&mut self, feed: TableId, until: u64) {
        self.end_run(feed, [self.scribe.time.0.max(until) + 1, until, 0]);
    }

    fn end_run(&mut self, feed: TableId, lease: [u64; 3]) {
        self.writes.runs.remove(&feed);
        if let Ok(end) = self.scribe.engine.program().tuple(feed, &lease.map(Value::Int)) {
            let _takes_no_room = self.give(&end, true, None);
        }
    }

    pub(super) fn observed(&self, tuple: &Tuple) -> Option<Observed> {
        self.scribe.engine.program().table(tuple.table())?.observed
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
