//! Questions about a time that the cluster has skipped.
//!
//! After a start with fast clocks, the cluster's time stays ahead of the corrected ones. What really
//! happens in the span that it leapt over bears a later date, so an answer about it would deny that.

use inquest_check::{Certified, Refused};
use inquest_roster::Time;

use crate::seals::MAX_LOG_LEAD_MS;
use crate::walking::Inquiry;

/// Less than this is within what a node may be away for, and what an asker's clock may be off by.
const MIN_LEAP_MS: u64 = 30_000;

/// Refuses if the cluster is ahead of `now`, and the window ends in a leap that accounts for that.
pub(crate) fn check(inquiry: &Inquiry, seal: &Certified, now: Time) -> Result<(), Refused> {
    let lead_ms = seal.time().ms_since(now);
    if lead_ms < MIN_LEAP_MS {
        return Ok(());
    }
    let proof = inquiry.proof();
    let (asked, _) = proof.question().subject.about();
    let nodes = seal.rows().map(|row| row.head.signer);
    let mut nodes = nodes.filter(|&node| asked.is_none_or(|asked| asked == node));
    let leap = nodes.find_map(|node| proof.last_block(node)).filter(|block| {
        // The lead only shrinks, and a clock that is slow besides adds a little.
        block.closed.ms_since(block.opened) + MIN_LEAP_MS / 2 >= lead_ms
            && block.number > 0
            && block.closed > proof.question().scope.to.plus_ms(MAX_LOG_LEAD_MS)
    });
    leap.map_or(Ok(()), |block| Err(Refused::Skipped { from: block.opened, until: block.closed }))
}
