//! The absences that logs claim, and the signatures that show one to be false.

use std::collections::{BTreeMap, BTreeSet};

use inquest_log::{BlockInfo, Commitment, Entry, Record};
use inquest_roster::{Format, NodeId, Position, Signed, Time};

use super::Truth;

pub(super) struct Absence {
    pub since: Time,
    until: Time,
    /// The correct peers that logged a commitment which shows the node running.
    refuted_by: BTreeSet<NodeId>,
}

impl Absence {
    /// What a record claims, if its block's roster has such claims. Peers' logs are read up to `ends`.
    pub fn of(
        truth: &Truth,
        node: NodeId,
        block: &BlockInfo,
        record: &Record,
        ends: &BTreeMap<NodeId, Position>,
    ) -> Option<Self> {
        let Entry::Away { since } = record.entry else { return None };
        let refuting = truth.acknowledgements(node, ends).filter(|said| {
            said.incarnation == block.incarnation && truth.shows_running(record, said)
        });
        let refuted_by = refuting.map(|said| said.body.to).collect();
        let counts = truth.cluster.rosters().has_format(block.roster_version, Format::Third);
        counts.then_some(Self { since, until: record.time, refuted_by })
    }
}

/// A link's hold time starts again after each of the last two absences that found it running.
pub(super) fn extended(expiry: Time, absences: &[Absence], peer: NodeId, hold_ms: u64) -> Time {
    let counted = absences[absences.len().saturating_sub(2)..].iter();
    counted.filter(|it| !it.refuted_by.contains(&peer)).fold(expiry, |expiry, it| {
        expiry.max(if expiry < it.since { expiry } else { it.until.plus_ms(hold_ms) })
    })
}

impl Truth<'_> {
    /// The position of the first absence in which the node signed for anybody, as the wire saw.
    pub fn false_absence(&self, node: NodeId) -> Option<Position> {
        let peers = || self.cluster.roster().members().map(|(peer, _)| peer);
        let is_false = |record: &&Record| {
            let mut sessions = peers().flat_map(|peer| self.wire.sessions(node, peer));
            matches!(record.entry, Entry::Away { .. })
                && sessions
                    .any(|it| it.commitments.values().any(|it| self.shows_running(record, it)))
        };
        self.logs[node.index()].records.iter().find(is_false).map(|record| record.position)
    }

    /// Whether a commitment is dated inside an absence, and later than any that was signed ahead.
    fn shows_running(&self, record: &Record, said: &Signed<Commitment>) -> bool {
        let (ahead_ms, date) = (3 * self.cluster.roster().timing.hold_ms, said.body.time);
        matches!(record.entry, Entry::Away { since } if since.plus_ms(ahead_ms) < date)
            && date < record.time
    }
}
