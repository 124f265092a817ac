//! The choices that an application made more than once.

use inquest_log::{Read, Record};
use inquest_rules::Pattern;
use inquest_sealed::View;
use inquest_sealed::history::all_versions;
use itertools::Itertools;

use super::{MAX_EARLIER, Period, record_of};

/// The last few choices, latest first, whose keys had been chosen earlier in a period too.
pub(super) fn redone(view: &View, keys: &Pattern, period: Period) -> Read<Vec<Record>> {
    let mut made = all_versions(view, keys, period.positions(view)?)?;
    made.retain(|version| version.live);
    let counts = made.iter().counts_by(|version| &version.key);
    let last = made.iter().rev().filter(|it| counts[&it.key] > 1).unique_by(|it| &it.key);
    last.take(MAX_EARLIER).map(|it| record_of(view, &it.key, it.position)).flatten_ok().collect()
}
