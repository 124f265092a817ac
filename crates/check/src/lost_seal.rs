//! Finds the time that a log skips over a seal which the notaries have lost.
//!
//! The node admits that span once it runs and knows of the rollback. An asker does not wait for that.

use inquest_log::{BlockInfo, Log, Read};
use inquest_roster::Time;
use serde::{Deserialize, Serialize};

use crate::LostSpan;
use crate::seal::Header;

/// How many starts in a row are taken into one span.
const MAX_STARTS: usize = 64;

/// The times of a seal that a rollback has lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LostSeal {
    pub horizon: Time,
    pub time: Time,
}

impl LostSeal {
    pub fn of(header: &Header) -> Self {
        Self { horizon: header.horizon, time: header.time }
    }

    /// None unless the log goes straight from before the horizon to a start after the seal.
    pub fn skipped_in(self, log: &Log) -> Read<Option<LostSpan>> {
        let block = log.block_by_time(self.horizon)?;
        let from = if block.closed > self.time { start_of_absence(log, &block)? } else { None };
        Ok(from.map(|from| LostSpan { from, until: block.closed }))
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
