//! What keeps the seals after a stall from taking as long as the stall did.
//!
//! Each report grows with the blocks that it brings, so after a stall a seal is many times its usual
//! size. Under the usual timeouts, every leader would be replaced while it was still sending, and every
//! notary would ask for several more copies. The stall would then make the next seal larger still.
//!
//! So a seal gets time for the blocks whose headers it can check. After a longer stall the notes of those
//! blocks count for nothing anyway: heads then go without them, and the nodes take turns to bring them.

use inquest_check::seal::{Header, Row, Table};
use inquest_roster::{Roster, Time};

use crate::intervals::Intervals;

/// A seal checks the headers of about this much of a log.
const MAX_AGE_MS: u64 = 32_000;
/// From this many nodes on, a seal may take half a second for each second that it catches up on. It never
/// gets more, so a leader that uses up its time leaves a smaller backlog than it found.
const LARGE_FLEET: u64 = 600;

/// The notes that a stall has held back add this much to a seal for each node, which is about a third,
/// and at least what a fleet of 200 would.
const NOTES_BYTES_PER_NODE: usize = 384;
const FEWEST_NODES: usize = 200;

/// How much longer than usual the seal after `table` may take, if it is made at `time`.
///
/// It goes by the mean age of the heads, to which liars and dead nodes add less than a usual round.
pub(crate) fn allowance_ms(table: &Table, roster: &Roster, time: Time) -> u64 {
    let is_expected = |row: &&Row| {
        roster.is_active(row.head.signer) && row.cut_off.last().is_none_or(|it| it.until.is_some())
    };
    let age_ms = |row: &Row| time.ms_since(row.head.body.closed).min(MAX_AGE_MS);
    let nodes = (roster.nodes.len() as u64).max(1);
    let mean_ms = table.rows().filter(is_expected).map(age_ms).sum::<u64>() / nodes;
    let intervals = Intervals::of(roster);
    let usual_ms = intervals.lag_ms() + intervals.stale_ms();
    mean_ms.saturating_sub(usual_ms) * nodes.min(LARGE_FLEET) / LARGE_FLEET / 2
}

/// When a node brings the notes that a stall has held back. It goes by seals and not by time, so that
/// slow seals do not grow.
pub(crate) struct Turn {
    lot: u16,
    /// Since when seals have come without an outage, and the height of the first of them.
    resumed: (Time, u64),
}

impl Turn {
    pub fn new(lot: u64) -> Self {
        Self { lot: lot as u16, resumed: (Time(0), 0) }
    }

    pub fn note_seal(&mut self, header: &Header, roster: &Roster) {
        let since = header.summary.as_ref().map_or(Time(0), |it| it.sealing_since);
        if since != self.resumed.0 {
            let seals = header.time.ms_since(since) / Intervals::of(roster).seal_ms;
            self.resumed = (since, header.height.saturating_sub(seals));
        }
    }

    /// `height` is that of the last seal, or None during a stall. It takes all nodes' notes to be of this size.
    pub fn has_come(&self, notes_bytes: usize, height: Option<u64>, roster: &Roster) -> bool {
        let nodes = roster.nodes.len();
        let all = (notes_bytes * nodes / (NOTES_BYTES_PER_NODE * nodes.max(FEWEST_NODES))) as u64;
        let own = all * u64::from(self.lot) / u64::from(u16::MAX);
        all == 0 || height.is_some_and(|height| height.saturating_sub(self.resumed.1) > own)
    }
}
