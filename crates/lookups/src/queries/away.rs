//! What a node says of an absence that a belief outlasted, and what its peer heard meanwhile.

use inquest_log::{Absence, Commitment, Entry, Key, Read};
use inquest_roster::{Format, NodeId, Position, Signed, Time};
use inquest_sealed::evidence::{absences_covering, first_that_holds};
use inquest_sealed::rule::latest_acks;
use inquest_sealed::{Claim, View};

/// Why a commitment that is older than the hold time still counted at some moment.
#[derive(Debug, Default)]
pub struct Away {
    /// Each with the position of its record. Empty if it did not count.
    pub absences: Vec<(Position, Absence)>,
    pub offence: Option<Box<Claim>>,
}

impl Away {
    pub(super) fn read(view: &View, before: Position, time: Time, committed: Time) -> Read<Self> {
        let Some(last) = before.checked_sub(1) else { return Ok(Self::default()) };
        let block = view.log.block_by_time(time)?;
        if !view.cluster.rosters().has_format(block.roster_version, Format::Third) {
            return Ok(Self::default());
        }
        // In the middle of an absence, its record is the next.
        let end = before + u64::from(block.positions.contains(&before));
        let (hold_ms, mut away) = (view.rules_at(last)?.1.hold_ms, Self::default());
        let (mut claims, mut before) = (Vec::new(), end);
        for record in absences_covering(view, end, time, (committed, hold_ms))?.iter().rev() {
            let (key, position) = (Key::from_slice(&Entry::AWAY_KEY), record.position);
            claims.extend([Claim::Misindexed { key, before }, Claim::Misdated { position }]);
            away.absences.extend(Absence::of(record).map(|absence| (position, absence)));
            before = position;
        }
        away.offence = first_that_holds(view, claims)?.map(Box::new);
        Ok(away)
    }
}

/// The commitments that the node held from `peer` at `time`, as far as its log is sealed.
pub(super) fn last_words(view: &View, peer: NodeId, time: Time) -> Read<Vec<Signed<Commitment>>> {
    latest_acks(view, peer, view.position_after(time.min(view.head.body.closed))?).collect()
}
