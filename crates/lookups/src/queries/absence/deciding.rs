//! The few beliefs that decide an absence, so that no other peer's log has to be read.
//!
//! A replay shows what a key holds, which takes every peer that could have offered a value. That it does
//! not hold a certain value mostly takes far less. Each rule that could give that value has to be ruled
//! out:
//!
//! | the rule | is ruled out by |
//! |---|---|
//! | lacks an input, or is forbidden by one | the node's own word |
//! | lacks a derived tuple | the absence of that, which is checked in turn |
//! | joins only inputs and certain messages | those beliefs, and the ones under any value that outranked it |

use std::collections::BTreeSet;

use inquest_log::Read;
use inquest_roster::Position;
use inquest_rules::{Derivation, Pattern};
use inquest_sealed::{Scope, View};

use super::holding::{derivation_now, keys_of};
use super::outset::matching;
use super::{Absence, held_before, is_given};

impl Absence {
    /// None if it takes a replay.
    pub(super) fn deciding(
        &self,
        view: &View,
        scope: &Scope,
        pattern: &Pattern,
        end: Position,
    ) -> Read<Option<BTreeSet<Pattern>>> {
        let needs = view.program_at_time(scope.to)?.needs(view.node(), pattern);
        let Some((rules, winners)) = needs.zip(self.outranked_by.as_ref()) else { return Ok(None) };
        let mut read = keys_of(view, &Vec::from_iter(winners.iter().copied()), end)?;
        // The answer may cite what the key holds instead.
        for held in
            held_before(view, &pattern.keys_only(), end)?.iter().filter_map(|it| it.entry.event())
        {
            let grounds =
                derivation_now(view, &held.tuple, end)?.map(|it| it.support).unwrap_or_default();
            read.extend(keys_of(view, &grounds, end)?.into_iter().filter(Pattern::is_message));
        }
        for rule in rules {
            let (beliefs, own): (Vec<_>, Vec<_>) =
                rule.present.iter().partition(|it| it.is_message());
            let mut is_out = own.iter().any(|it| self.missing.contains(it));
            for forbidden in &rule.absent {
                is_out |= matching(view, forbidden, end)?.is_some();
            }
            read.extend(beliefs.into_iter().map(Pattern::keys_only));
            for derived in own.into_iter().filter(|it| !is_given(view, it)) {
                if !is_out {
                    return Ok(None);
                }
                // Nothing is in the way of a tuple that the node only pretends to have.
                for held in held_before(view, derived, end)? {
                    let Some(event) = held.entry.event().filter(|it| derived.matches(&it.tuple))
                    else {
                        continue;
                    };
                    match derivation_now(view, &event.tuple, end)?
                        .filter(|it| it.tuple == event.tuple)
                    {
                        Some(grounds) => read.extend(keys_of(view, &grounds.support, end)?),
                        None => return Ok(None),
                    }
                }
            }
        }
        read.retain(|it| !is_given(view, it));
        Ok(read
            .iter()
            .all(|it| it.is_message() && it.is_exact())
            .then(|| read.into_iter().collect()))
    }
}

/// Whether the keys of a pattern hold what the rules give from the node's own records.
pub(super) fn is_as_ruled(
    view: &View,
    scope: &Scope,
    pattern: &Pattern,
    end: Position,
) -> Read<bool> {
    let given =
        view.program_at_time(scope.to)?.evaluate(view.node(), pattern, &mut view.facts(end))?;
    let held = held_before(view, &pattern.keys_only(), end)?;
    Ok(Derivation::winners(given)
        .iter()
        .map(|it| &it.tuple)
        .eq(held.iter().filter_map(|it| Some(&it.entry.event()?.tuple))))
}
