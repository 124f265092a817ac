//! The changes of a window without which the rules would not have allowed a choice.
//!
//! A trail goes on only to the last of them, and other trials take a choice for an input.

use std::collections::BTreeSet;

use inquest_log::Record;
use inquest_roster::NodeId;
use itertools::Itertools;

use super::Causes;
use super::past::{Past, Unfit};
use super::search::Place;
use super::trial::MAX_CHANGES;
use super::trials::{End, Trials, fingerprint, minus};
use crate::queries::{Period, Transition};
use crate::verdict::graph::Graph;

impl<'w> Graph<'w> {
    /// Adds those for each choice among the causes of a window's difference.
    pub(super) fn weigh_what_allowed(
        &mut self,
        causes: &mut Causes,
        change: &Transition,
        ends: &[usize],
    ) -> Option<()> {
        let &last = ends
            .first()
            .filter(|_| change.spans_window && self.rules.needs_trials(change.keys.table()))?;
        let trails = ends.iter().flat_map(|&end| self.trails_of(end)).collect_vec();
        let mut tried = BTreeSet::new();
        while self.wanted.is_empty()
            && causes.cut_short.is_empty()
            && self.first_doubt(&trails).is_none()
        {
            let ways = causes.ways.iter().filter_map(|way| way.last());
            let named = trails
                .iter()
                .filter(|at| !causes.idle.contains(at))
                .chain(ways)
                .copied()
                .collect_vec();
            let made = |&at: &usize| {
                let record =
                    &self.step_at(at).filter(|_| self.is_choice(at) && tried.insert(at))?.record;
                let is_new =
                    record.entry.event()?.present && record.time >= self.question.scope.from;
                is_new.then(|| (self.vertices[at].id.node(), record))
            };
            let choices = named.iter().filter_map(made).collect_vec();
            let mut needed = self.needed_to_allow(&choices, last)?;
            named.iter().filter_map(|&at| self.place_of(at)).for_each(|it| _ = needed.remove(&it));
            let is_sound = !self.gaps.iter().any(|gap| gap.retry());
            for place in needed {
                self.add_cause(causes, vec![(place, &[])], last, true, is_sound);
                self.note_leap(last, place, is_sound);
            }
        }
        Some(())
    }

    fn needed_to_allow(
        &mut self,
        choices: &[(NodeId, &'w Record)],
        under: usize,
    ) -> Option<BTreeSet<Place>> {
        let (scope, until) = (self.question.scope, choices.iter().map(|it| it.1.time).max()?);
        let period = Period { since: scope.from.minus_ms(1).max(scope.cutoff()), until };
        let keys = self.keys_for_trials(choices, under)?;
        let asked = keys.iter().map(|(_, keys)| keys.clone()).unique().collect();
        let mut past = Past::new(self, under, self.rules, asked, period);
        let needed = past.read_all(self, keys).and_then(|()| {
            past.take_stock(self);
            let places = choices.iter().map(|(node, it)| (*node, it.position)).collect_vec();
            let (kept, key) =
                (&self.verifier.notes.steps, [fingerprint(&past), fingerprint(&("allow", places))]);
            let found = kept.get(key).unwrap_or_else(|| {
                let mut trials = past.set_up(End::Last, MAX_CHANGES)?;
                let all = choices.iter().map(|&(node, it)| needed_by(&mut trials, node, it));
                let needed = all.flatten_ok().collect();
                self.spend(choices[0].0, trials.spent() as usize);
                needed
            });
            kept.keep(key, &found);
            found
        });
        past.finish(self, needed).map_err(|_| self.could_not_rerun()).ok()?
    }
}

/// Of each key, the change since which its values would do. Where any of several keys would do, that is the first.
fn needed_by(trials: &mut Trials, node: NodeId, choice: &Record) -> Result<Vec<Place>, Unfit> {
    let (later, mut needed) = (trials.since_record(node, choice), Vec::new());
    if !trials.allows(&later, node, choice)? {
        return Ok(needed);
    }
    let earlier = trials
        .changes()
        .iter()
        .positions(|it| it.place().is_some())
        .rev()
        .filter(|&it| !later.contains(it));
    let keys = earlier.map(|one| minus(&trials.set_of(trials.of_its_key(one)), &later));
    let (mut keys, mut spared, mut count) = (keys.unique().collect_vec(), later, None);
    // A change that only made up for another can be spared once that one has been.
    while count.replace(keys.len()) != Some(keys.len()) {
        for key in std::mem::take(&mut keys) {
            match trials.allows(&(&spared | &key), node, choice)? {
                true => spared |= key,
                false => keys.push(key),
            }
        }
    }
    for key in keys {
        let mut undone = spared.clone();
        for one in key.ones().rev() {
            undone.insert(one);
            if !trials.allows(&undone, node, choice)? {
                needed.extend(trials.changes()[one].place());
                break;
            }
        }
    }
    Ok(needed)
}
