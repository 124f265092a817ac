//! Absences: which of them keep a belief standing, and the claim that one is false.

use inquest_log::{Absence, Absences, Commitment, Entry, Read, Record};
use inquest_roster::{Position, Signed, Time};

use super::fault::{Finding, Found};
use super::told::own;
use super::words::Words;
use crate::View;

/// The records before `end` of the absences by which beliefs still stand at `time`, on a commitment
/// that is dated `committed`. Empty if there are none.
pub fn absences_covering(
    view: &View,
    end: Position,
    time: Time,
    (committed, hold_ms): (Time, u64),
) -> Read<Vec<Record>> {
    let read = |before| {
        let record = view.standing(&Entry::AWAY_KEY, before)?;
        Read::Ok(record.and_then(|record| Some((Absence::of(&record)?, record))))
    };
    let covers = |absences: Absences| absences.expiry(committed, hold_ms) >= time;
    let is_recent = |it: Absence| (it.since..=it.until.plus_ms(hold_ms)).contains(&time);
    let Some((last, record)) = read(end)?.filter(|(last, _)| is_recent(*last)) else {
        return Ok(Vec::new());
    };
    if covers(Absences::default().and(last)) {
        return Ok(vec![record]);
    }
    let both =
        read(record.position)?.filter(|(it, _)| covers(Absences::default().and(*it).and(last)));
    Ok(both.map_or_else(Vec::new, |(_, earlier)| vec![earlier, record]))
}

pub(super) fn false_absence(view: &View, commitment: &Signed<Commitment>) -> Found {
    let date = commitment.body.time;
    let position = view.log.position_after(date)?;
    let block = view.log.block_by_time(date)?;
    let Some((_, timing)) = view.cluster.rules(commitment.roster_version) else { return Ok(None) };
    if !block.positions.contains(&position) {
        return Ok(None);
    }
    let record = view.log.record(position)?;
    if !Absence::of(&record).is_some_and(|it| it.rules_out(date, timing.hold_ms))
        || !own(view, commitment)
    {
        return Ok(None);
    }
    let words = Words::new(view.cluster);
    let statements =
        [words.record(&record), format!("by {}, it was running", words.commitment(commitment))];
    let deed =
        format!("logged that it was away while it signed for {}", words.node(commitment.body.to));
    let finding = Finding::lie(deed, statements).disproving(position);
    Ok(Some(finding.between(commitment.incarnation, block.incarnation)))
}
