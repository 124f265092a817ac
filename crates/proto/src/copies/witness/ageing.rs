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
    let (first, mut later, mut ran_ms) = (store.first()?, store.head()?.body, 0);
    while ran_ms < age_ms && later.blocks > first + 1 {
        let number = (later.blocks - 1).saturating_sub(stride).max(first);
        let earlier = store.label(number)?.head.body;
        let most_ms = (later.blocks - 1 - number).saturating_mul(block_ms).saturating_mul(SLACK);
        ran_ms += later.closed.ms_since(earlier.closed).min(most_ms);
        later = earlier;
    }
    (ran_ms >= age_ms).then_some(later.closed)
}
