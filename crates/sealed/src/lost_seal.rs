//! Finds the time in which a log may lack writes, since the notaries have lost a seal.
//!
//! The node admits that span once it runs and knows of the rollback. An asker does not wait for that.

use inquest_log::{BlockInfo, Log, Read};
use inquest_roster::Time;
use serde::{Deserialize, Serialize};

use crate::LostSpan;
use crate::seal::{Excerpt, Header, Row};

/// How many starts in a row are taken into one span.
const MAX_STARTS: usize = 64;

/// The times of a seal that a rollback has lost.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LostSeal {
    /// A log that runs up to this time is of the lost history. It is the seal's horizon, or its time if
    /// the backup may have been taken after that horizon.
    pub reach: Time,
    pub time: Time,
    /// How far the restored notaries had the log of the node that the proof is about, if not that far.
    pub kept: Option<Time>,
    /// The time of the later seal in the proof.
    pub proven: Time,
}

impl LostSeal {
    /// How much later one node's row can end than another's in the same seal.
    pub(crate) const KEPT_SLACK_MS: u64 = 2_000;

    pub fn of(lost: &Header, later: &Excerpt) -> Self {
        let kept = later.row.as_ref().map(|row| row.head.body.closed);
        let recent = lost.horizon.minus_ms(Self::KEPT_SLACK_MS)..=lost.time;
        let is_recent = kept.is_some_and(|kept| recent.contains(&kept));
        let reach = if is_recent { lost.time } else { lost.horizon };
        let kept = kept.filter(|&kept| kept < reach);
        Self { reach, time: lost.time, kept, proven: later.header.time }
    }

    /// None unless the log goes straight from before the reach to a start after the seal.
    pub fn skipped_in(self, log: &Log) -> Read<Option<LostSpan>> {
        let block = log.block_by_time(self.reach)?;
        let from = if block.closed > self.time { start_of_absence(log, &block)? } else { None };
        Ok(from.map(|from| LostSpan { from, until: block.closed }))
    }

    /// If clocks were behind after the restore, a log has other blocks with the lost times. So a start
    /// leaves a doubt if the restored notaries had `sealed` it when they passed the lost seal. Gives the
    /// time from which writes may then be missing.
    pub fn restarted_in(self, log: &Log, sealed: Time) -> Read<Option<Time>> {
        let until = sealed.min(self.reach);
        let since = self.kept.map(|kept| kept.minus_ms(Self::KEPT_SLACK_MS));
        let Some(since) = since.filter(|&since| since < until) else { return Ok(None) };
        let first = log.block_by_time(since)?;
        Ok((first.incarnation != log.block_by_time(until)?.incarnation).then_some(first.opened))
    }

    /// How far that was, if a row under a later `seal` shows that it stood still there, beyond the backup.
    /// What was sealed late has come back from the lost history, and so has a row that names no holders.
    pub fn standstill(self, row: &Row, seal: &Header) -> Option<Time> {
        let (closed, kept) = (row.head.body.closed, self.kept?);
        let reached = closed.min(self.reach.minus_ms(Row::LATE_MS / 2)).max(kept);
        (seal.time > self.proven && !row.holders.is_empty()).then_some(())?;
        let sealed = match row.late.iter().find(|&&(_, until)| until >= reached) {
            Some(&(after, _)) => Some(after).filter(|&after| after <= self.time),
            None => Some(closed).filter(|&closed| closed <= self.proven && closed < seal.horizon),
        };
        sealed.filter(|&sealed| sealed.ms_since(kept) > Self::KEPT_SLACK_MS)
    }
}

/// When the node stopped, if it was not recording as `block` began. A start closes one block, and the
/// next only once that is sealed.
fn start_of_absence(log: &Log, block: &BlockInfo) -> Read<Option<Time>> {
    let is_start = |block: &BlockInfo| match block.number.checked_sub(1) {
        Some(before) => Read::Ok(log.block(before)?.incarnation != block.incarnation),
        None => Ok(true),
    };
    let mut from = is_start(block)?.then_some(block.opened);
    for number in (0..block.number).rev().take(MAX_STARTS) {
        let earlier = log.block(number)?;
        if !is_start(&earlier)? {
            break;
        }
        from = Some(earlier.opened);
    }
    Ok(from)
}
