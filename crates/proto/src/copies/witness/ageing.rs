//! How much time has really passed, going by the blocks of a log and not by their dates.
//!
//! A running node closes a block at least once in each block interval. Where dates advance faster than
//! that, the node was off or the cluster's time has leapt, and nothing tells which. Neither ages history.

use inquest_roster::Time;
use inquest_store::LogStore;

/// The log is measured in this many strides of the age. A leap counts for one stride at most, which
/// is a quarter of the margin that expiry leaves.
const STRIDES: u64 = 256;
/// A busy node closes its blocks late, so a stride may last this many times as long as it should.
const SLACK: u64 = 2;

/// The latest time since which `store` shows its owner to have run for `age_ms`, if it has one.
pub(crate) fn aged_until(store: &LogStore, age_ms: u64, block_ms: u64) -> Option<Time> {
    let stride = (age_ms / block_ms.max(1) / STRIDES).max(1);
    let (first, tail, mut ran_ms) = (store.first_dated()?, store.tail()?, 0);
    let (mut number, mut closed) = (tail.number(), tail.head.body.closed);
    while ran_ms < age_ms && number > first {
        let earlier = store.dated(number.saturating_sub(stride).max(first))?;
        let most_ms = (number - earlier.0).saturating_mul(block_ms).saturating_mul(SLACK);
        ran_ms += closed.ms_since(earlier.1).min(most_ms);
        (number, closed) = earlier;
    }
    (ran_ms >= age_ms).then_some(closed)
}
