//! An address falls back on a prefix only if that stands and all longer ones have gone. What happened
//! to those is a cause of the address's value, even if a longer one hid it or a later burst is of another.

use inquest_log::Read;
use inquest_roster::Position;
use inquest_rules::Pattern;

use super::{Burst, Bursts, QUIET_MS, Transition};
use crate::queries::changes::{is_in_key, longest_match, versions};
use crate::queries::trail::what_if::{held, tuple_in, tuple_of};
use crate::queries::{Changes, Loss};
use crate::{Scope, View};

impl Bursts {
    /// The one that the answer is about.
    pub fn main(&self) -> Option<&Burst> {
        self.net_change.as_deref().or(self.latest.first())
    }

    /// The net change of each other prefix down to the one in force.
    pub(super) fn of_other_prefixes(
        &self,
        view: &View,
        scope: &Scope,
        pattern: &Pattern,
    ) -> Read<Vec<Burst>> {
        let Some(main) = self.main().filter(|_| is_in_key(pattern)) else { return Ok(Vec::new()) };
        // Earlier checkers looked only if the main burst's prefix had gone.
        let has_fallen_back = main.is_gone && main.before != main.after;
        if !has_fallen_back && view.cluster.may_lack_pages(5) {
            return Ok(Vec::new());
        }
        let spans_window = main.transition.as_ref().is_some_and(|it| it.spans_window)
            || view.cluster.since_checker(5, has_another_match(view, scope, pattern))?;
        let (from, to) = match spans_window {
            true => (scope.from, scope.to),
            false => (main.from.minus_ms(QUIET_MS), main.to),
        };
        let (period, address) = (Scope { from, to, ..*scope }, pattern.keys_only());
        if from <= scope.cutoff() || Loss::during(view, from, to)?.is_some() {
            return Ok(Vec::new());
        }
        let (start, end) = (view.search_start(from.minus_ms(1), to)?, view.position_after(to)?);
        let (in_force, mut found) = (longest_match(view, &address, end)?, Vec::new());
        for keys in address.covering() {
            if keys != main.span.keys && !versions(view, &keys, start..end, 1)?.0.is_empty() {
                let changes = Changes::read(view, &period, &keys, None, 1)?;
                for last in changes.latest.iter().filter(|it| Some(it.position) == changes.lead) {
                    let burst = Burst::read(view, scope, keys.clone(), last)?;
                    found.extend(burst.since(view, scope, start, None)?);
                }
            }
            if in_force.as_ref() == Some(&keys) {
                break;
            }
        }
        for burst in &mut found {
            let transition = Transition::read(view, scope, burst.first, burst.last)?;
            burst.transition = transition.map(|it| Transition { spans_window, ..it });
        }
        Ok(found)
    }

    pub(super) fn unseen_prefixes(&self, pattern: &Pattern) -> Option<Vec<Transition>> {
        let main = self.main().filter(|it| is_in_key(pattern) && it.before != it.after)?;
        let own = main.transition.as_ref()?;
        let is_in_force = |keys: &Pattern| main.after.iter().any(|it| keys.matches_key(it.key()));
        let is_explained =
            |keys: &Pattern| self.beside.iter().chain([main]).any(|it| it.span.keys == *keys);
        let longer = pattern.keys_only().covering().into_iter().take_while(|it| !is_in_force(it));
        let unchanged = |keys| Transition {
            old: None,
            new: own.new.clone(),
            keys,
            before: None,
            after: None,
            ..*own
        };
        Some(longer.filter(|it| !is_explained(it)).map(unchanged).collect())
    }
}

/// Whether an address ends a window with another prefix than it began with.
fn has_another_match(view: &View, scope: &Scope, address: &Pattern) -> Read<bool> {
    if scope.is_instant()
        || address.keys_only() != *address
        || scope.from <= scope.cutoff()
        || Loss::during(view, scope.from, scope.to)?.is_some()
    {
        return Ok(false);
    }
    let start = view.search_start(scope.from.minus_ms(1), scope.to)?;
    Ok(longest_match(view, address, start)?
        != longest_match(view, address, view.position_after(scope.to)?)?)
}

/// Whether a burst's prefix is the address's match at one end of a window, and has kept the value that the burst
/// left. The window begins at `start`.
pub(super) fn shows_at_an_end(
    view: &View,
    scope: &Scope,
    address: &Pattern,
    burst: &Burst,
    start: Position,
) -> Read<bool> {
    let keys = &burst.span.keys;
    let Some(key) = keys.exact_key().filter(|_| is_in_key(address)) else { return Ok(true) };
    let end = view.position_after(scope.to)?;
    let matches = [longest_match(view, address, start)?, longest_match(view, address, end)?];
    Ok(matches.iter().flatten().any(|it| it == keys)
        && tuple_of(&held(view, key, end)?) == tuple_in(&view.cause(burst.last)?))
}
