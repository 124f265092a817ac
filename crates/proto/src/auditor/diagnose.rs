//! From a departure from the replay to the claims that could prove it.

use std::collections::BTreeSet;

use inquest_check::Claim;
use inquest_log::{Discrepancy, Key, Record};
use inquest_roster::Position;
use inquest_rules::{Cause, Event};

/// The rest of a step, from the first event at which the log and the replay differ.
pub(super) struct Departure<'a> {
    pub logged: &'a [Record],
    pub expected: &'a [Event],
    /// The first position after the step.
    pub end: Position,
    pub last_flush: Option<Position>,
}

impl Departure<'_> {
    /// Event by event, because the lie is nearly always in the first. Events that were only moved,
    /// or given another trigger, come last: those are no lies, and could hide one.
    pub fn claims(&self) -> impl Iterator<Item = Claim> {
        let logged = || self.logged.iter().filter_map(|record| record.entry.event());
        let only_logged = unmatched(logged(), self.expected.iter());
        let only_expected = unmatched(self.expected.iter(), logged());
        let all = 0..self.logged.len().max(self.expected.len());
        let differing: BTreeSet<_> = only_logged.chain(only_expected).collect();
        let others: Vec<_> = all.filter(|index| !differing.contains(index)).collect();
        differing.into_iter().chain(others).flat_map(|index| {
            let record = self.logged.get(index);
            let logged = record.and_then(|record| Some((record.position, record.entry.event()?)));
            let unfounded = logged.map(|(position, _)| Claim::DoesNotFollow { position });
            let keys = self.expected.get(index).into_iter().chain(logged.map(|(_, event)| event));
            let stale =
                logged.into_iter().flat_map(|(position, event)| self.stale(position, event));
            unfounded.into_iter().chain(keys.map(|event| self.wrong_state(event))).chain(stale)
        })
    }

    fn wrong_state(&self, event: &Event) -> Claim {
        let (key, before) = (Key::from_slice(event.tuple.key()), self.end);
        match event.cause {
            Cause::Reset { .. } => Claim::KeptAfterReset { key, before },
            _ => Claim::Inconsistent { key, before },
        }
    }

    fn stale(&self, position: Position, event: &Event) -> impl Iterator<Item = Claim> {
        let support = support(&event.cause);
        let trigger = self.last_flush.map(|flush| Claim::StaleTrigger { position, flush });
        let superseded = support.iter().map(move |&cause| Claim::Superseded { position, cause });
        [Claim::Misreplaced { position }]
            .into_iter()
            .chain(trigger)
            .chain(superseded)
            .chain([Claim::Disallowed { position }])
    }
}

pub(super) fn support(cause: &Cause) -> &[Position] {
    match cause {
        Cause::Rule { support, .. } | Cause::Choice { support, .. } => support,
        _ => &[],
    }
}

/// The indexes of the `events` whose tuple and support none of the `others` has.
fn unmatched<'a>(
    events: impl Iterator<Item = &'a Event>,
    others: impl Iterator<Item = &'a Event>,
) -> impl Iterator<Item = usize> {
    let content =
        |it: &'a Event| (it.tuple.key(), it.tuple.value(), it.present, support(&it.cause));
    let others: BTreeSet<_> = others.map(content).collect();
    events.enumerate().filter(move |&(_, it)| !others.contains(&content(it))).map(|it| it.0)
}

pub(super) fn index(Discrepancy { key, before, expected, .. }: Discrepancy) -> Vec<Claim> {
    let hidden = expected.map(|position| Claim::Unindexed { position, before });
    [Claim::Misindexed { key, before }].into_iter().chain(hidden).collect()
}
