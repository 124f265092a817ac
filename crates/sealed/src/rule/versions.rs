//! Each block is judged by the rules that it names, so a node must not get to pick them.
//!
//! A correct node never goes back to an older roster version, and takes no batch under a newer one
//! than its own.

use inquest_log::{BlockInfo, Entry, LinkKey, Read};

use crate::evidence::first_that_holds;
use crate::view::gallop;
use crate::{Claim, View};

/// A claim that the node knew a later version than the block names. Only a version with other rules
/// can change an answer, so no other is looked for.
pub(crate) fn outdated(view: &View, block: &BlockInfo) -> Read<Option<Claim>> {
    let (cluster, version) = (view.cluster, block.roster_version);
    let Some((program, timing)) = cluster.rules(version) else { return Ok(None) };
    let mut later = (version..=cluster.roster().version).filter_map(|it| cluster.rules(it));
    if later.all(|(other, times)| std::ptr::eq(other, program) && times.hold_ms == timing.hold_ms) {
        return Ok(None);
    }
    // What came before the lookback may have expired, and what came before a loss does not bind.
    let oldest = view.floor.max(block.origin).min(block.positions.start);
    let earlier = block.number.saturating_sub(view.log.block_at(oldest)?.number);
    let is_same = |back| Ok(view.log.block(block.number - back)?.roster_version == version);
    let first = block.number - (gallop(earlier + 1, is_same)? - 1);
    let mut claims = Vec::from_iter(
        (first + earlier > block.number).then_some(Claim::Downgraded { block: first }),
    );
    for link in view.log.state(&LinkKey::Incoming.prefix(), block.positions.end)? {
        if let Entry::Batch(held) = view.log.standing(link.position, block.positions.end)?.entry
            && held.roster_version > version
        {
            claims.push(Claim::BadBatch { position: link.position });
        }
    }
    first_that_holds(view, claims)
}
