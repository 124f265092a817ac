//! The changes of a window without which the rules would not have allowed a choice.
//!
//! A trail goes on only to the last of them, and other trials take a choice for an input.

use std::collections::{BTreeMap, BTreeSet};

use inquest_log::Record;
use inquest_lookups::{Period, TrailFinding, TrailQuery, Transition};
use inquest_roster::NodeId;
use inquest_rules::Slice;
use itertools::Itertools;

use super::Causes;
use super::past::{Past, Unfit};
use super::search::Place;
use super::trial::MAX_CHANGES;
use super::trials::{End, Trials, fingerprint, minus};
use crate::graph::{Graph, KeptTrials};

/// On how many of the next choices a lifted block is tried, those of its own node first.
const CHOICES_PER_LIFT: usize = 16;

impl<'w> Graph<'w> {
    /// Adds those for each choice among the causes of a window's difference.
    pub(super) fn weigh_what_allowed(
        &mut self,
        causes: &mut Causes,
        change: &Transition,
        ends: &[usize],
    ) -> Option<()> {
        let &last = ends.first().filter(|_| change.spans_window)?;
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
            let allowed = match self.rules.needs_trials(change.keys.table()) {
                true => self.needed_to_allow(&choices, last)?,
                false => self.lifts_that_allowed(&choices, last)?,
            };
            let mut needed = BTreeSet::from_iter(allowed.iter().map(|it| it.1));
            self.trails.tests.allowed.extend(allowed);
            named.iter().filter_map(|&at| self.place_of(at)).for_each(|it| _ = needed.remove(&it));
            let is_sound = !self.gaps.iter().any(|gap| gap.retry());
            for place in needed {
                self.add_cause(causes, vec![(place, &[])], last, true, is_sound);
                self.note_leap(last, place, is_sound);
            }
        }
        Some(())
    }

    /// Where choices lead to further choices, what each one cites is shown as its conditions, and to try all that
    /// would take the whole job for each task. So only the blocks that were lifted are tried, which nothing cites.
    fn lifts_that_allowed(
        &mut self,
        choices: &[(NodeId, &'w Record)],
        under: usize,
    ) -> Option<Vec<(Place, Place)>> {
        let tables = choices.iter().filter_map(|(_, it)| Some(it.entry.event()?.tuple.table()));
        let tables = tables.unique().filter_map(|it| self.rules.pattern(it, &[]).ok());
        let mut blocks = Slice::new(&[self.rules], &tables.collect_vec()).given();
        blocks.retain(|it| self.rules.is_negated(it.table()));
        let scope = self.question.scope;
        let since = scope.from.minus_ms(1).max(scope.cutoff());
        // The last record of each node is the latest that can have gone into a choice.
        let dated = (0..self.vertices.len()).filter_map(|at| {
            let record = &self.step_at(at).filter(|_| !blocks.is_empty())?.record;
            (record.time > since).then(|| (self.vertices[at].id.node(), record.time))
        });
        let mut lifts = BTreeMap::new();
        for (node, until) in dated.into_grouping_map().max().into_iter().sorted() {
            for keys in &blocks {
                let query = TrailQuery::Courses(Box::new((keys.clone(), Period { since, until })));
                if let Some(TrailFinding::Courses(all)) = self.trail_query(node, query, Some(under))
                {
                    let turns =
                        all.values().filter(|it| it.first.is_some()).flat_map(|it| &it.turns);
                    let ends = turns.filter(|it| it.tuple.is_none());
                    lifts.extend(ends.map(|it| ((node, it.position), it.time)));
                }
            }
        }
        let next = lifts.iter().flat_map(|(&(node, _), &time)| {
            let later = choices.iter().copied().filter(move |it| it.1.time >= time);
            later.k_smallest_by_key(CHOICES_PER_LIFT, move |it| (it.0 != node, it.1.time, it.0))
        });
        let next = next.unique_by(|(node, it)| (*node, it.position)).collect_vec();
        let mut allowed = self.needed_to_allow(&next, under)?;
        allowed.retain(|(_, it)| lifts.contains_key(it));
        Some(allowed)
    }

    /// Each choice with each change that it needed.
    fn needed_to_allow(
        &mut self,
        choices: &[(NodeId, &'w Record)],
        under: usize,
    ) -> Option<Vec<(Place, Place)>> {
        let (scope, until) = (self.question.scope, choices.iter().map(|it| it.1.time).max()?);
        let period = Period { since: scope.from.minus_ms(1).max(scope.cutoff()), until };
        let keys = self.keys_for_trials(choices, under)?;
        let asked = keys.iter().map(|(_, keys)| keys.clone()).unique().collect();
        let mut past = Past::new(self, under, self.rules, asked, period);
        let needed = past.read_all(self, keys).and_then(|()| {
            past.take_stock(self);
            let places = choices.iter().map(|(node, it)| (*node, it.position)).collect_vec();
            let (kept, key) = (
                &KeptTrials::of(self.verifier).steps,
                [fingerprint(&past), fingerprint(&("allow", places))],
            );
            let found = kept.get(key).unwrap_or_else(|| {
                let mut trials = past.set_up(End::Last, MAX_CHANGES)?;
                let all = choices.iter().map(|&(node, choice)| {
                    let needed = needed_by(&mut trials, node, choice)?.into_iter();
                    Ok(needed.map(move |it| ((node, choice.position), it)))
                });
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
