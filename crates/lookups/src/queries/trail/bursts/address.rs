//! An address falls back on a prefix only if that stands and all longer ones have gone. What happened
//! to those is a cause of the address's value, even if a longer one hid it or a later burst is of another.

use inquest_log::Read;
use inquest_roster::Position;
use inquest_rules::{Pattern, Tuple};
use inquest_sealed::history::{is_in_key, last_version};
use inquest_sealed::{Scope, View};
use itertools::Itertools;

use super::{Burst, Bursts, QUIET_MS, Transition};
use crate::queries::changes::longest_match;
use crate::queries::trail::what_if::{held, tuple_in, tuple_of};
use crate::queries::{Changes, Loss};

impl Bursts {
    /// The one that the answer is about.
    pub fn main(&self) -> Option<&Burst> {
        self.net_change.as_deref().or(self.latest.first())
    }

    pub(super) fn add_other_prefixes(
        &mut self,
        view: &View,
        scope: &Scope,
        pattern: &Pattern,
    ) -> Read<()> {
        let Some(main) = self.main().filter(|_| is_in_key(pattern)) else { return Ok(()) };
        let spans_window = main.spans_window() || has_another_value(view, scope, pattern)?;
        let beside = main.of_other_prefixes(view, scope, pattern, spans_window)?;
        let mut unseen = Vec::new();
        if spans_window || main.before != main.after {
            let address = pattern.keys_only();
            let is_after = |keys: &Pattern| main.after.iter().any(|it| keys.matches_key(it.key()));
            let at_end = || longest_match(view, &address, view.position_after(scope.to)?);
            let in_force = spans_window.then(at_end).transpose()?;
            let in_force =
                in_force.unwrap_or_else(|| address.covering().into_iter().find(is_after));
            let explained =
                beside.iter().chain((main.spans_window() == spans_window).then_some(main));
            let value = match in_force.as_ref().and_then(Pattern::exact_key) {
                Some(key) if spans_window => {
                    tuple_of(&held(view, key, view.position_after(scope.to)?)?).cloned()
                }
                _ => main.after.clone(),
            };
            let others = address
                .covering()
                .into_iter()
                .take_while_inclusive(|it| Some(it) != in_force.as_ref());
            for keys in others.filter(|keys| explained.clone().all(|it| it.span.keys != *keys)) {
                let value = value.clone().filter(|it| keys.matches_key(it.key()));
                unseen.extend(self.unchanged(keys, value, spans_window));
            }
        }
        (self.beside, self.unseen) = (beside, unseen);
        Ok(())
    }

    /// For keys with one `value` at both ends. It has the times of the main burst, or lasts until those keys last changed.
    fn unchanged(
        &self,
        keys: Pattern,
        value: Option<Tuple>,
        spans_window: bool,
    ) -> Option<Transition> {
        let main = self.main()?.transition.as_ref()?;
        let own = self.latest.iter().find(|it| it.span.keys == keys);
        let to = own.map_or(main.to, |it| it.to.max(main.to));
        Some(Transition {
            old: None,
            new: main.new.clone(),
            keys,
            before: value.clone(),
            after: value,
            to,
            spans_window,
            ..*main
        })
    }
}

impl Burst {
    fn spans_window(&self) -> bool {
        self.transition.as_ref().is_some_and(|it| it.spans_window)
    }

    /// The net change of each other prefix down to the one in force.
    fn of_other_prefixes(
        &self,
        view: &View,
        scope: &Scope,
        pattern: &Pattern,
        spans_window: bool,
    ) -> Read<Vec<Self>> {
        let (from, to) = match spans_window {
            true => (scope.from, scope.to),
            false => (self.from.minus_ms(QUIET_MS), self.to),
        };
        let (period, address) = (Scope { from, to, ..*scope }, pattern.keys_only());
        if from <= scope.cutoff() || Loss::during(view, from, to)?.is_some() {
            return Ok(Vec::new());
        }
        let (start, end) = (view.search_start(from.minus_ms(1), to)?, view.position_after(to)?);
        let (in_force, mut found) = (longest_match(view, &address, end)?, Vec::new());
        for keys in address.covering() {
            if keys != self.span.keys && last_version(view, &keys, start..end)?.is_some() {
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
}

/// Whether an address ends a window with another tuple than it began with.
fn has_another_value(view: &View, scope: &Scope, address: &Pattern) -> Read<bool> {
    if scope.is_instant()
        || address.keys_only() != *address
        || scope.from <= scope.cutoff()
        || Loss::during(view, scope.from, scope.to)?.is_some()
    {
        return Ok(false);
    }
    let start = view.search_start(scope.from.minus_ms(1), scope.to)?;
    let value_at = |before| {
        let keys = longest_match(view, address, before)?;
        let key = keys.as_ref().and_then(Pattern::exact_key);
        let held = key.map(|key| held(view, key, before)).transpose()?.flatten();
        Read::Ok((tuple_of(&held).cloned(), keys))
    };
    Ok(value_at(start)? != value_at(view.position_after(scope.to)?)?)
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
