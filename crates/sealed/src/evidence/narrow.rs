//! Short proofs of an inconsistency: one better candidate, in place of every candidate.

use inquest_log::{Key, Read, Record, Unread};
use inquest_roster::Position;
use inquest_rules::{Cause, Facts, Pattern, Tuple};

use super::Claim;
use crate::view::tuples_matching;
use crate::{FactsAt, View};

/// The most keys that a narrowed claim names, and the most that the record in question may cite.
const MAX_KEYS: usize = 64;

/// A state in which plain atoms find only a few keys. Negations and counts still read all of it.
pub(super) struct Few<'a> {
    all: FactsAt<'a>,
    /// In key order.
    live: Vec<Record>,
}

/// The same accusation, naming only what the best candidate rests on.
pub(super) fn narrowed(view: &View, claim: &Claim) -> Option<Claim> {
    let &Claim::Inconsistent { ref key, before } = claim else { return None };
    let (program, _) = view.rules_at(before.checked_sub(1)?).ok()?;
    let pattern = program.pattern_of_key(key)?;
    let candidates = program.evaluate(view.node(), &pattern, &mut view.facts(before)).ok()?;
    let support = candidates.first().map_or(&[][..], |best| &best.support);
    Some(Claim::Outdone { key: key.clone(), before, among: keys_of(view, support, before).ok()? })
}

impl<'a> Few<'a> {
    pub fn of(
        view: &'a View,
        before: Position,
        among: &[Key],
        held: Option<&Record>,
    ) -> Read<Self> {
        let cited = match held.and_then(|held| held.entry.event()).map(|event| &event.cause) {
            Some(Cause::Rule { support, .. }) => &support[..],
            _ => &[],
        };
        let mut keys = keys_of(view, cited, before)?;
        keys.extend(among.iter().take(MAX_KEYS).cloned());
        keys.sort_unstable();
        keys.dedup();
        let live = keys.iter().filter_map(|key| view.standing(key, before).transpose());
        Ok(Self { all: view.facts(before), live: live.collect::<Read<_>>()? })
    }
}

impl Facts for Few<'_> {
    type Error = Unread;

    fn matching(&mut self, pattern: &Pattern) -> Read<Vec<(Position, Tuple)>> {
        self.all.matching(pattern)
    }

    fn joining(&mut self, pattern: &Pattern) -> Read<Vec<(Position, Tuple)>> {
        Ok(tuples_matching(pattern, &self.live))
    }

    fn too_costly(&self) -> Option<Unread> {
        self.all.too_costly()
    }
}

fn keys_of(view: &View, positions: &[Position], before: Position) -> Read<Vec<Key>> {
    if positions.len() > MAX_KEYS {
        return Err(Unread::TooLarge);
    }
    let mut keys = Vec::new();
    for &position in positions.iter().filter(|&&position| position < before) {
        keys.extend(view.log.standing(position, before)?.entry.key().map(|(key, _)| key));
    }
    Ok(keys)
}
