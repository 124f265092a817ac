//! The sessions that a node reset shortly before it started. It must not take them again, and a
//! snapshot has no trace of them.

use inquest_log::{Entry, LinkKey, Log, Read};

use super::Recorder;
use crate::link::MAX_STALL_HOLDS;

impl Recorder {
    /// Fails if the blocks before the snapshot are gone. A sender then has long had a new session.
    pub(super) fn recall_ended_sessions(&mut self, log: &Log) -> Read<()> {
        let (head, hold_ms) = (log.head(), self.hold_ms());
        // A sender repeats a session until it stalls, and a span counts for one more hold time.
        let since = head.closed.minus_ms(hold_ms.saturating_mul(MAX_STALL_HOLDS + 1));
        let since = log.position_after(since)?;
        let changes = log.last_changes(&LinkKey::Incoming.prefix(), head.end, since)?;
        for reset in changes.into_iter().filter(|change| !change.live) {
            if let Some(last) = log.last_change(&reset.key, reset.position, since)?
                && let Entry::Batch(commitment) = log.record(last.position)?.entry
            {
                self.links.entry(commitment.signer).or_default().receiver.recall_ended(&commitment);
            }
        }
        Ok(())
    }
}
