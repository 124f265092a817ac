//! Each derived tuple that a step read, checked against the rules in turn.

use std::cmp::Reverse;

use inquest_log::{Key, Read};
use inquest_rules::Kind;

use super::{Lookup, Need, Scrutiny, differences, support_of};

/// A derived tuple younger than this was selected by a step that has just been confronted, so under
/// a later step that names it only the peers that have spoken since need asking again.
const JUST_SELECTED_MS: u64 = 100;

impl Scrutiny<'_> {
    pub(super) fn check_all_derived(&mut self) -> Read<()> {
        let mut next = 0;
        while let Some(lookup) = self.reads.get(next) {
            let kind = self.program.table(lookup.keys.table()).map(|table| table.kind);
            if kind == Some(Kind::Derived) {
                self.check_derived(next)?;
            }
            next += 1;
        }
        Ok(())
    }

    fn check_derived(&mut self, index: usize) -> Read<()> {
        let is_young = self.just_selected_and_stood(index)?;
        let Lookup { keys, need, live } = &self.reads[index];
        let need = match self.program.table(keys.table()).is_some_and(|table| table.selects()) {
            true if is_young => Need::Since(Reverse(live[0].position)),
            false if is_young => return Ok(()),
            true => Need::Complete,
            false if keys.is_exact() && !live.is_empty() => Need::Stood,
            false => *need,
        };
        let mut winners = self.evaluate_for(&keys.clone(), need)?;
        winners.dedup_by(|loser, winner| loser.tuple.key() == winner.tuple.key());
        let logged = self.reads[index].live.iter().filter_map(|record| record.entry.event());
        let logged = logged.map(|event| (&event.tuple, support_of(&event.cause)));
        let given = winners.iter().map(|winner| (&winner.tuple, Some(&winner.support)));
        let wrong = differences(logged, given, |(tuple, _)| tuple.key()).next();
        match wrong.map(Key::from_slice) {
            Some(key) => self.accuse_key(&key, self.before.saturating_sub(1)),
            None => Ok(()),
        }
    }

    fn just_selected_and_stood(&mut self, index: usize) -> Read<bool> {
        let (pattern, [record]) = (&self.reads[index].keys, &self.reads[index].live[..]) else {
            return Ok(false);
        };
        let is_checked =
            self.named.contains(&record.position) && record.position >= self.view.floor;
        let is_young = is_checked && self.time.ms_since(record.time) <= JUST_SELECTED_MS;
        let support = record.entry.event().and_then(|event| support_of(&event.cause));
        let Some(support) = support.filter(|_| is_young && pattern.is_exact()) else {
            return Ok(false);
        };
        self.named.extend(support);
        for cause in support.clone() {
            if cause >= self.before || !self.stood(cause)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
