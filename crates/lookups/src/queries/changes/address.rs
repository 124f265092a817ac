//! An address stands for its longest match at each instant: the longest prefix that covers it, of
//! those whose keys the node holds. In a value column, it is the longest that a tuple has there.

use inquest_log::Read;
use inquest_roster::Position;
use inquest_rules::{Pattern, Tuple};
use inquest_sealed::history::{first_held, is_in_key, last_version};
use inquest_sealed::view::tuples_matching;
use inquest_sealed::{ChangeKind, Scope, View};
use itertools::Itertools;

use super::{Changed, Changes, SNAPSHOTS_FOR_ALL, Search, recent_versions};

#[derive(Debug)]
pub struct Resolved {
    /// The longest match at the end of the window, or else the last one that there was.
    pub pattern: Pattern,
    /// There was none, and `pattern` is the host route.
    pub is_unmatched: bool,
    /// The other prefixes that would have been the longest match, had the node held them.
    pub others: Vec<Pattern>,
}

/// The pattern that is in force before a position. Without an address, that is the pattern itself.
pub(crate) fn longest_match(
    view: &View,
    pattern: &Pattern,
    before: Position,
) -> Read<Option<Pattern>> {
    if !pattern.address() {
        return Ok(Some(pattern.clone()));
    }
    if is_in_key(pattern) {
        return Ok(first_held(view, &pattern.covering(), before)?.cloned());
    }
    let live = view.live(pattern, before)?;
    let held = live.iter().filter_map(|(_, record)| record.entry.event());
    Ok(longest_among(pattern, held.map(|event| &event.tuple)))
}

/// The longest prefix of an address that one of `tuples` matches.
fn longest_among<'t>(
    pattern: &Pattern,
    tuples: impl Iterator<Item = &'t Tuple> + Clone,
) -> Option<Pattern> {
    pattern.covering().into_iter().find(|prefix| tuples.clone().any(|tuple| prefix.matches(tuple)))
}

/// Whether a side of a change matches. In a value column, another key's longer prefix hides it.
pub(super) fn is_of_a_match(view: &View, pattern: &Pattern, change: &Changed) -> Read<bool> {
    let Some(own) = longest_among(pattern, change.sides()) else { return Ok(false) };
    if !pattern.address() || is_in_key(pattern) || change.position < view.floor {
        return Ok(true);
    }
    let longer = down_to(pattern, Some(&own));
    let live = view.live(pattern, change.position)?;
    let mut held = live.iter().filter_map(|(_, record)| record.entry.event());
    Ok(!held.any(|it| longer.iter().any(|prefix| *prefix != own && prefix.matches(&it.tuple))))
}

/// Whether a prefix that came took the address from a match, or one that went gave it back to one.
pub(super) fn moves_a_match(view: &View, pattern: &Pattern, change: &Changed) -> Read<bool> {
    if !is_in_key(pattern) || change.kind == ChangeKind::Flip || change.position < view.floor {
        return Ok(false);
    }
    let without = change.position + u64::from(change.kind == ChangeKind::Disappear);
    let Some(in_force) = longest_match(view, pattern, without)? else { return Ok(false) };
    let live = view.live(&in_force, without)?;
    Ok(!tuples_matching(&in_force, live.iter().map(|(_, record)| record)).is_empty())
}

pub(crate) fn resolve(view: &View, scope: &Scope, pattern: &Pattern) -> Read<Resolved> {
    resolve_within(view, scope, pattern, SNAPSHOTS_FOR_ALL)
}

/// The same, looking back by so many `snapshots` if nothing matches.
pub(crate) fn resolve_within(
    view: &View,
    scope: &Scope,
    pattern: &Pattern,
    snapshots: usize,
) -> Read<Resolved> {
    let start = view.position_after(scope.from.minus_ms(1))?;
    let end = view.position_after(scope.to)?;
    let held = longest_match(view, pattern, end)?;
    let mut others = down_to(pattern, held.as_ref());
    let place = if held.is_some() {
        Some(others.len() - 1)
    } else if !is_in_key(pattern) {
        let mut search = Search { view, pattern, kind: None, found: Changes::default() };
        let last = search.last_before(end, snapshots)?;
        let last = longest_among(pattern, last.iter().flat_map(Changed::sides));
        others.iter().position(|it| Some(it) == last.as_ref())
    } else {
        let mut last = Vec::from_iter(last_version(view, pattern, start..end)?);
        if last.is_empty() {
            last = recent_versions(view, pattern, start, 1, snapshots)?.0;
        }
        others.iter().position(|it| last.iter().any(|last| it.matches_key(&last.key)))
    };
    Ok(Resolved {
        pattern: others.remove(place.unwrap_or(0)),
        is_unmatched: place.is_none(),
        others,
    })
}

/// The prefixes that cover an address, from the longest to `shortest`, or else to the last.
fn down_to(pattern: &Pattern, shortest: Option<&Pattern>) -> Vec<Pattern> {
    pattern.covering().into_iter().take_while_inclusive(|it| Some(it) != shortest).collect()
}
