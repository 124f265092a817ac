//! When the seal says that a node is cut off. Questions then go on without that node's unsealed end.
//!
//! The rule reads only the last seal and the new table, so every notary gets the same rows. A leader
//! cannot cut a node off by leaving its heads out: [`reports`](crate::reports) ends its term long before.

use inquest_check::seal::{CutOff, Header, Row, Summary, Table};
use inquest_roster::{Rosters, Time};

/// Begins and ends the cut-offs in the table of the seal that follows `last` at `time`.
pub(crate) fn update(table: &mut Table, last: &Header, time: Time, rosters: &Rosters) {
    let version = last.next_roster_version;
    let Some(roster) = rosters.version(version) else { return };
    // After an outage the horizon leaps, past nodes whose heads are only on their way.
    let has_waited = Summary::is_signed_under(version, rosters)
        && time.ms_since(Summary::sealing_since(last, time)) >= CutOff::AFTER_MS;
    let kept_from = time.minus_ms(roster.timing.retention_ms);
    let changed = table.rows().filter_map(|row| {
        let may_begin = has_waited && roster.is_active(row.head.signer);
        let cut_off = next(row, last.horizon, kept_from, may_begin);
        (cut_off != row.cut_off).then(|| Row { cut_off, ..row.clone() })
    });
    Vec::from_iter(changed).into_iter().for_each(|row| table.insert(row));
}

/// A full row takes no more, so its node's silence is a gap. To lengthen the last cut-off instead
/// would hide the inputs of a node that is back.
fn next(row: &Row, horizon: Time, kept_from: Time, may_begin: bool) -> Vec<CutOff> {
    let (mut all, closed) = (row.cut_off.clone(), row.head.body.closed);
    if let Some(last) = all.last_mut().filter(|last| last.after != closed) {
        last.until.get_or_insert(horizon);
    }
    all.retain(|it| it.until.is_none_or(|until| until >= kept_from));
    let begins = may_begin
        && horizon.ms_since(closed) >= CutOff::AFTER_MS
        && all.last().is_none_or(|last| last.until.is_some())
        && all.len() < CutOff::MAX_IN_ROW;
    all.extend(begins.then_some(CutOff { after: closed, until: None }));
    all
}
