//! Admits what a node's own log has lost in a rollback of the notaries.
//!
//! A seal vouches that every node that was not overdue had sealed its log up to the horizon. If that
//! seal is lost, and this node's log goes straight from before that horizon to a start after the
//! seal, then writes that were confirmed may be missing in between. A node that was merely down has
//! the same log, and no row is left to tell the two apart. If the backup is about as late as that
//! horizon, the seal's time takes its place.
//!
//! If the clocks were behind after the restore, the log has other blocks with the lost times. So a
//! start leaves the same doubt if the restored notaries sealed it before they passed the lost seal.
//! One that they had not sealed by then is of the lost history, and leaves none.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use inquest_check::LostSpan;
use inquest_check::seal::{Excerpt, Row};
use inquest_log::{Head, Log, Read};
use inquest_roster::{Rosters, Time, decode, encode};
use inquest_seal::Rollback;
use inquest_store::{Folder, LogStore};
use serde::{Deserialize, Serialize};

const FILE: &str = "rollbacks";
/// How often the log is tried again, while it does not reach over a lost seal.
const RETRY_MS: u64 = 100;
const MAX_STANDSTILLS: usize = 64;

pub(super) struct Losses {
    store: LogStore,
    data: Folder,
    memory: Memory,
    /// The time of the latest seal that the node has seen in this run, and where its row ended there.
    seen: (Time, Time),
    /// The spans that were sealed late, by that row.
    late: Vec<(Time, Time)>,
    /// The times of the lost seals that have been dealt with in this run.
    settled: BTreeSet<Time>,
    next_try: Time,
}

/// Saved with each verdict.
#[derive(Default, Serialize, Deserialize)]
struct Memory {
    /// Where the node's row ended whenever it was overdue, and the time of the last seal with that row.
    standstills: Vec<(Time, Time)>,
    /// What the log was found to lack, by the time of the lost seal.
    verdicts: BTreeMap<Time, Option<LostSpan>>,
}

impl Losses {
    /// `store` is the node's own log.
    pub fn load(store: LogStore, data: Folder) -> io::Result<Self> {
        let memory = data.load(FILE)?.and_then(|bytes| decode(&bytes).ok()).unwrap_or_default();
        let (seen, late, settled) = Default::default();
        Ok(Self { store, data, memory, seen, late, settled, next_try: Time(0) })
    }

    /// Takes the node's row in a seal that is later than any before.
    pub fn see(&mut self, excerpt: &Excerpt) {
        let closed = excerpt.row.as_ref().map_or(Time(0), |row| row.head.body.closed);
        self.seen = (excerpt.header.time, closed);
        self.late = excerpt.row.as_ref().map(|row| row.late.clone()).unwrap_or_default();
        if closed < excerpt.header.horizon {
            let standstills = &mut self.memory.standstills;
            standstills.pop_if(|(last, _)| *last == closed);
            standstills.push((closed, excerpt.header.time));
            standstills.drain(..standstills.len().saturating_sub(MAX_STANDSTILLS));
        }
    }

    /// The spans to admit, each once in a run.
    pub fn take(
        &mut self,
        now: Time,
        rollbacks: &[Arc<Rollback>],
        rosters: &Rosters,
    ) -> Vec<LostSpan> {
        let mut spans = Vec::new();
        if now < self.next_try {
            return spans;
        }
        for rollback in rollbacks {
            let lost = rollback.lost.header.time;
            if !self.settled.contains(&lost) {
                self.next_try = now.plus_ms(RETRY_MS);
                let known = self.memory.verdicts.get(&lost).copied();
                if let Some(span) = known.or_else(|| self.judge(rollback, rosters)) {
                    self.settled.insert(lost);
                    spans.extend(span);
                }
            }
        }
        spans
    }

    /// None while it is too soon to tell. A log counts as whole only once it is sealed again.
    fn judge(&mut self, rollback: &Rollback, rosters: &Rosters) -> Option<Option<LostSpan>> {
        let (lost, (seen, closed)) = (rollback.lost.header.time, self.seen);
        (seen > lost).then_some(())?;
        // A late span shows a standstill that the node may have been down for.
        let unseen = self.late.iter().map(|&(after, until)| (after, until.plus_ms(Row::LATE_MS)));
        let standstills = self.memory.standstills.iter().copied().chain(unseen);
        let later = standstills.filter(|&(_, until)| until > lost);
        let sealed = later.map(|(closed, _)| closed).min().unwrap_or(lost);
        let span = missing(&self.store, rollback, sealed, rosters).ok()?;
        (span.is_some() || closed > lost).then_some(())?;
        self.memory.verdicts.insert(lost, span);
        if let Err(error) = self.data.save(FILE, &encode(&self.memory)) {
            tracing::error!("{error}");
        }
        Some(span)
    }
}

/// The restored notaries had `sealed` the log up to that time at most, when they passed the lost seal.
fn missing(
    store: &LogStore,
    rollback: &Rollback,
    sealed: Time,
    rosters: &Rosters,
) -> Read<Option<LostSpan>> {
    let lost = rollback.lost_seal();
    if !rollback.may_concern(store.owner(), rosters) {
        return Ok(None);
    }
    let head = store.head().map_or(Head::EMPTY, |head| head.body);
    let pages = store.in_passing();
    let log = Log::new(&head, &pages);
    let block = log.block_by_time(lost.reach)?;
    let skipped = lost.skipped_in(&log)?.map(|span| span.from);
    let from = lost.restarted_in(&log, skipped.unwrap_or(sealed).min(sealed))?.or(skipped);
    Ok(from.map(|from| LostSpan { from, until: block.closed.max(lost.time) }))
}
