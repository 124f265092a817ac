//! The versions of a pattern's keys, as a log's index lists them. An address stands for its longest
//! match at each instant.

use std::ops::Range;

use inquest_log::{Reach, Read, Searched, Unread, Version};
use inquest_roster::Position;
use inquest_rules::Pattern;

use crate::View;

/// The most index entries that are counted for one window.
pub const MAX_VERSIONS: usize = 100_000;
pub const SNAPSHOTS_FOR_ONE: usize = 32;

/// The newest versions in a span, by position. Each way to get at them says what happens if there
/// are older ones, so a part cannot pass for the whole.
#[must_use]
pub struct Newest {
    versions: Vec<Version>,
    /// The positions before this have not been read.
    cut_at: Option<Position>,
}

impl Newest {
    /// From what a search with this limit, and no limit on its reach, has found.
    pub(crate) fn of(versions: Vec<Version>, limit: usize) -> Self {
        let cut_at = versions.first().filter(|_| versions.len() >= limit).map(|it| it.position);
        Self { versions, cut_at }
    }

    /// All of the span, or [`Unread::TooLarge`].
    pub fn whole(self) -> Read<Vec<Version>> {
        self.cut_at.map_or(Ok(self.versions), |_| Err(Unread::TooLarge))
    }

    /// With the position before which nothing was read, if the span goes on there.
    pub fn with_cut(self) -> (Vec<Version>, Option<Position>) {
        (self.versions, self.cut_at)
    }

    /// Only for a search by a prefix alone. Under a pattern, use [`last_version`].
    pub(crate) fn last(mut self) -> Option<Version> {
        self.versions.pop()
    }
}

/// Those of a pattern's keys among the newest `limit` under its prefix.
pub fn versions(
    view: &View,
    pattern: &Pattern,
    positions: Range<Position>,
    limit: usize,
) -> Read<Newest> {
    let mut newest =
        Newest::of(under_prefix(view, pattern, positions, limit, Reach::ALL)?.versions, limit);
    newest.versions.retain(|version| belongs(pattern, version));
    Ok(newest)
}

/// Every version of a pattern's keys in a span, or [`Unread::TooLarge`].
pub fn all_versions(
    view: &View,
    pattern: &Pattern,
    positions: Range<Position>,
) -> Read<Vec<Version>> {
    versions(view, pattern, positions, MAX_VERSIONS)?.whole()
}

/// The last version of a pattern's keys in a span, however many of other keys follow it.
pub fn last_version(
    view: &View,
    pattern: &Pattern,
    Range { start, mut end }: Range<Position>,
) -> Read<Option<Version>> {
    let mut limit = 1;
    loop {
        match versions(view, pattern, start..end, limit)?.with_cut() {
            (found, Some(cut_at)) if found.is_empty() => end = cut_at,
            (mut found, _) => return Ok(found.pop()),
        }
        limit = MAX_VERSIONS.min(limit * 8);
    }
}

/// The newest `limit` versions under a pattern's prefix, by position.
pub fn under_prefix(
    view: &View,
    pattern: &Pattern,
    positions: Range<Position>,
    limit: usize,
    reach: Reach,
) -> Read<Searched> {
    if positions.is_empty() {
        return Ok(Searched::default());
    } else if is_in_key(pattern) {
        return changes_of_address(view, pattern, positions, limit, reach);
    }
    let reach = Reach { whole_key: pattern.exact_key().is_some(), ..reach };
    view.log.changes_within(pattern.prefix(), positions, limit, reach)
}

/// Whether a version that [`under_prefix`] gave is one of the pattern's.
pub fn belongs(pattern: &Pattern, version: &Version) -> bool {
    is_in_key(pattern) || pattern.matches_key(&version.key)
}

pub fn is_in_key(pattern: &Pattern) -> bool {
    pattern.address() && pattern.keys_only().address()
}

/// As [`under_prefix`], leaving out what changed under a longer prefix. Most prefixes never
/// changed, and finding that out reads a run for each snapshot. So a bounded search starts short.
fn changes_of_address(
    view: &View,
    pattern: &Pattern,
    positions: Range<Position>,
    limit: usize,
    reach: Reach,
) -> Read<Searched> {
    let covering = pattern.covering();
    let is_bounded = reach.snapshots != Reach::ALL.snapshots;
    let most = if is_bounded { reach.snapshots.min(SNAPSHOTS_FOR_ONE) } else { reach.snapshots };
    let mut snapshots = if is_bounded { 1 } else { most };
    loop {
        let found =
            search(view, &covering, positions.clone(), limit, Reach { snapshots, ..reach })?;
        if found.cut_at.is_none() || snapshots >= most {
            return Ok(found);
        }
        snapshots = most.min(snapshots * 4);
    }
}

fn search(
    view: &View,
    covering: &[Pattern],
    Range { start, mut end }: Range<Position>,
    limit: usize,
    reach: Reach,
) -> Read<Searched> {
    let mut found = Searched::default();
    // A prefix can use up the limit on changes that a longer one hides, so this may take rounds.
    while start < end && found.versions.len() < limit && found.cut_at.is_none() {
        let (mut from, mut longer, mut versions) = (start, Vec::new(), Vec::new());
        for prefix in covering {
            let own = under_prefix(view, prefix, from..end, limit, reach)?;
            found.cut_at = found.cut_at.max(own.cut_at);
            if own.versions.len() >= limit {
                from = own.versions.first().map_or(from, |oldest| oldest.position);
            }
            let is_held = !view.indexed(prefix, end)?.is_empty();
            let ever_went = own.versions.iter().any(|version| !version.live);
            let is_in_play = is_held || !own.versions.is_empty();
            for version in own.versions.into_iter().filter(|it| prefix.matches_key(&it.key)) {
                if first_held(view, &longer, version.position)?.is_none() {
                    versions.push(version);
                }
            }
            // One that stood throughout hides all shorter ones.
            if is_held && !ever_went && is_held_at(view, prefix, from, &versions)? {
                break;
            }
            longer.extend(is_in_play.then(|| prefix.clone()));
        }
        found.versions.extend(versions.into_iter().filter(|version| version.position >= from));
        found.cut_at = found.cut_at.filter(|&cut| cut > from);
        end = from;
    }
    found.versions.sort_by_key(|version| version.position);
    found.versions.drain(..found.versions.len().saturating_sub(limit));
    Ok(found)
}

/// Whether a prefix is held once the record at `position` is logged, if none of its `versions` went.
fn is_held_at(
    view: &View,
    prefix: &Pattern,
    position: Position,
    versions: &[Version],
) -> Read<bool> {
    let came_then =
        versions.iter().any(|it| it.position == position && prefix.matches_key(&it.key));
    Ok(came_then || !view.indexed(prefix, position)?.is_empty())
}

pub fn first_held<'p>(
    view: &View,
    prefixes: &'p [Pattern],
    before: Position,
) -> Read<Option<&'p Pattern>> {
    for prefix in prefixes {
        if !view.indexed(prefix, before)?.is_empty() {
            return Ok(Some(prefix));
        }
    }
    Ok(None)
}
