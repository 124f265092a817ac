//! An era's first seal keeps the horizon of the seals that were made after its survey.
//!
//! A quorum was locked on the last of those, so every quorum has a notary that objects to less. The
//! leader waits until the nodes that hold the horizon back have reported again, or are overdue.

use inquest_check::seal::Header;

use super::Notary;
use crate::ledger::Draft;

/// A former horizon is insisted on for this many times the grace of a head. Notaries of 0.5.0 pass
/// no overdue node by in a first seal, and sealing must go on beside them too.
const GRACES: u64 = 8;

impl Notary {
    /// Call it before the tip and the lock of an earlier era are dropped.
    pub(super) fn note_former_horizon(&mut self) {
        let locked = self.height.lock.as_ref().map(|lock| &lock.header);
        let horizon = locked.unwrap_or(self.tip.header()).horizon;
        self.memory.former_horizon = self.memory.former_horizon.max(horizon);
    }

    /// Whether it would be an era's first seal, and move the horizon back.
    pub(super) fn falls_short(&self, header: &Header) -> bool {
        let former = self.memory.former_horizon;
        let until = former.plus_ms(GRACES.saturating_mul(self.height.intervals.grace_ms()));
        self.tip.begins_era() && header.horizon < former && (former..until).contains(&header.time)
    }

    /// The other header that an era's first seal may have.
    pub(super) fn passing_overdue(&self, header: &Header, draft: &Draft) -> Option<Header> {
        let roster = self.rosters.version(header.next_roster_version)?;
        self.tip.begins_era().then(|| Header {
            horizon: self.tip.horizon_past_overdue(&draft.table, header.time, roster),
            ..header.clone()
        })
    }
}
