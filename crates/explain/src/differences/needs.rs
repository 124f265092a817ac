//! For `effects`: whether a tuple or a choice that cites the input's effects ever needed them.

use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use inquest_log::Record;
use inquest_lookups::Period;
use inquest_proof::Id;
use inquest_roster::NodeId;
use inquest_rules::{Cause, Model, Tuple};
use inquest_sealed::cap::Cap;
use itertools::Itertools;

use super::past::{Keys, Past, Unfit};
use super::search::Place;
use super::trials::{End, Set, Trials, fingerprint};
use crate::graph::{Graph, KeptTrials};

/// The later changes after which a tuple is tried with and without the input.
const LATER: Cap =
    Cap::new(4_096, "a tuple is left out that did not need the input during the next {} changes");

/// A tuple at a node, and whether it stands or its key has no value.
type Held<'w> = (NodeId, &'w Tuple, bool);

/// A record of some node, after the vertex that leads to it.
pub(crate) type Later<'w> = (usize, NodeId, &'w Record);

/// The records that did not need the root, each with whether it is a choice or stood in some settled state.
pub(super) type Unmoved = Arc<HashMap<Place, bool>>;

/// Compares states since the input with the same states without it.
struct Comparison<'w> {
    trials: Trials<'w>,
    /// The input, the choices that are its effects, and both.
    sources: Vec<Set>,
    /// After how many changes each tuple came.
    came: HashMap<Held<'w>, usize>,
}

impl<'w> Graph<'w> {
    /// Leaves out the records whose tuples would have stood without the root whenever they stood with
    /// it, and the choices that would have been allowed. Each comes after a vertex of its node. A value
    /// that only passed cannot be tried, and stays unless it `has_other_grounds`.
    pub fn that_needed_the_root(
        &mut self,
        records: Vec<(usize, &'w Record)>,
        has_other_grounds: bool,
    ) -> Vec<(usize, &'w Record)> {
        let needing = self.needing_the_root(self.with_nodes(records), has_other_grounds);
        needing.into_iter().map(|(at, _, record)| (at, record)).collect()
    }

    /// The same for records of any node.
    pub fn needing_the_root(
        &mut self,
        mut records: Vec<Later<'w>>,
        has_other_grounds: bool,
    ) -> Vec<Later<'w>> {
        let unmoved = self.unmoved(&records);
        self.trails.onward.has_untried |= unmoved.is_none() && !records.is_empty();
        let unmoved = unmoved.unwrap_or_default();
        records.retain(|&(_, node, record)| {
            let has_settled = unmoved.get(&(node, record.position));
            has_settled.is_none_or(|&has_settled| !has_settled && !has_other_grounds)
        });
        records
    }

    /// The same for records that came long after it. Trials hold some messages fixed, so they speak for a
    /// record only if they show that what it cites did need the root.
    pub fn that_still_depended(
        &mut self,
        mut records: Vec<(usize, &'w Record)>,
    ) -> Vec<(usize, &'w Record)> {
        let cited = records.iter().filter_map(|&(at, _)| Some((at, &self.step_at(at)?.record)));
        let both = self.with_nodes(cited.chain(records.iter().copied()));
        let unmoved = self.unmoved(&both).unwrap_or_default();
        records.retain(|&(at, record)| {
            let node = self.vertices[at].id.node();
            let is_unmoved = |record: &Record| unmoved.contains_key(&(node, record.position));
            !is_unmoved(record) || self.step_at(at).is_none_or(|it| is_unmoved(&it.record))
        });
        records
    }

    fn with_nodes(&self, records: impl IntoIterator<Item = (usize, &'w Record)>) -> Vec<Later<'w>> {
        records.into_iter().map(|(at, it)| (at, self.vertices[at].id.node(), it)).collect()
    }

    pub(super) fn unmoved(&mut self, records: &[Later<'w>]) -> Option<Unmoved> {
        let (root, (node, input)) =
            (self.root?, self.undoable_root().filter(|_| !records.is_empty())?);
        let program = self.program_at(node, input.time, Some(root))?;
        let records = records.iter().map(|&(_, node, it)| (node, it));
        let records = records.unique_by(|(node, it)| (*node, it.position)).collect_vec();
        let keys = self.keys_for_trials(&records, root)?;
        let period = Period { since: input.time.minus_ms(1), until: self.question.scope.to };
        let asked = keys.iter().map(|(_, keys)| keys.clone()).unique().collect();
        let mut past = Past::new(self, root, program, asked, period);
        let unmoved =
            past.read_all(self, keys).and_then(|()| self.try_once(&mut past, node, &records));
        let unmoved = past.finish(self, unmoved).map_err(|_| self.could_not_rerun()).ok()??;
        let Some(unmoved) = unmoved else { return Some(Unmoved::default()) };
        for place in records.iter().map(|(node, it)| (*node, it.position)) {
            match unmoved.get(&place) {
                None => self.trails.tests.passed.insert(place),
                Some(&has_settled) => has_settled && self.trails.tests.failed.insert(place),
            };
        }
        Some(unmoved)
    }

    /// The key of each record or, for a choice, what allows it.
    pub(super) fn keys_for_trials(
        &mut self,
        records: &[(NodeId, &Record)],
        under: usize,
    ) -> Option<Vec<Keys>> {
        let mut keys = Vec::new();
        for &(node, record) in records {
            let tuple = &record.entry.event()?.tuple;
            let read = match held(node, record) {
                Some(_) => vec![self.cluster.latest_program().pattern_of_key(tuple.key())?],
                None => {
                    let program = self.program_at(node, record.time, Some(under))?;
                    // A trial may undo a change of rules.
                    let all =
                        (0..).map_while(|version| self.cluster.program(version)).map(|it| &**it);
                    let all = all.chain([program]);
                    let choice = program.pattern_of_key(tuple.key())?;
                    let all = all.unique_by(|&it| std::ptr::from_ref(it));
                    all.flat_map(|it| it.read_for(node, &choice)).unique().collect()
                }
            };
            keys.extend(read.into_iter().map(|keys| (node, keys)));
        }
        Some(keys)
    }

    /// Each try at the verdict comes to the trials of the one before.
    fn try_once(
        &mut self,
        past: &mut Past<'w>,
        asked: NodeId,
        records: &[(NodeId, &'w Record)],
    ) -> Result<Option<Unmoved>, Unfit> {
        past.take_stock(self);
        let places = records.iter().map(|(node, it)| (*node, it.position)).collect_vec();
        let sources =
            (0..self.vertices.len()).filter_map(|at| self.place_of(self.direct_cause(&[at])?));
        let key = [fingerprint(past), fingerprint(&(places, sources.collect_vec()))];
        let (kept, earlier) = (&KeptTrials::of(self.verifier).steps, take(&mut past.limits));
        let found = kept
            .get(key)
            .unwrap_or_else(|| (self.try_in_turn(past, asked, records), past.limits.clone()));
        kept.keep(key, &found);
        past.limits = &earlier | &found.1;
        found.0
    }

    /// None if the root is not among the changes.
    fn try_in_turn(
        &mut self,
        past: &mut Past<'w>,
        asked: NodeId,
        records: &[(NodeId, &'w Record)],
    ) -> Result<Option<Unmoved>, Unfit> {
        let trials = past.trials(self, End::Last, usize::MAX)?;
        let changes = trials.changes();
        let vertices = changes.iter().map(|it| {
            it.place().and_then(|(node, position)| self.index_of(&Id::Record(node, position)))
        });
        let root = trials.set_of(vertices.clone().positions(|at| at == self.root));
        let choices = trials.set_of(vertices.positions(|at| at.is_some() && at != self.root));
        let both = &root | &choices;
        // What comes by a message that the trials hold fixed stays.
        let Some(own) = both.minimum() else { return Ok(None) };
        let (dated, all) = (changes.partition_point(|it| it.place().is_some()), changes.len());
        let moment = |record: &Record| changes.partition_point(|it| it.time <= record.time);
        let moments = records.iter().map(|it| moment(it.1)).sorted().rev().dedup().collect_vec();
        let came = records.iter().filter_map(|&(node, it)| Some((held(node, it)?, moment(it))));
        let came = came.into_grouping_map().min().into_iter().collect();
        let sources = [root, choices, both].into_iter().filter(|it| !it.is_clear()).unique();
        let mut comparison = Comparison { trials, sources: sources.collect(), came };

        let (mut tuples, mut unmoved) = (HashMap::default(), HashMap::default());
        for &(node, record) in records {
            if let Some(tuple) = held(node, record) {
                tuples.insert(tuple, false);
            } else if comparison.allows_anyway(node, record)? {
                unmoved.insert((node, record.position), true);
            }
        }
        // Most that need the input do so when they come.
        let firsts = moments.into_iter().map(|it| (0, it)).chain((1..).zip(own + 1..=dated));
        for (count, first) in firsts.unique_by(|it| it.1) {
            if tuples.is_empty() || LATER.is_exceeded_by(count, self.cluster, &mut past.limits) {
                break;
            }
            // Messages that no change accounts for come last, and may have come at any time.
            for end in [dated, all].into_iter().dedup() {
                comparison.drop_moved(first..end, &mut tuples)?;
            }
        }
        self.spend(asked, comparison.trials.spent() as usize);
        unmoved.extend(
            records.iter().filter_map(|&(node, it)| {
                Some(((node, it.position), *tuples.get(&held(node, it)?)?))
            }),
        );
        Ok(Some(unmoved.into()))
    }
}

impl<'w> Comparison<'w> {
    /// Whether the rules would have allowed a choice without the sources.
    fn allows_anyway(&mut self, node: NodeId, choice: &Record) -> Result<bool, Unfit> {
        let mut later = self.trials.since_record(node, choice);
        // Messages that no change accounts for may have come before it.
        if !self.trials.allows(&later, node, choice)? {
            later.remove_range(self.trials.changes().partition_point(|it| it.place().is_some())..);
        }
        for undone in self.sources.iter().map(|it| it | &later).chain([later.clone()]) {
            if !self.trials.allows(&undone, node, choice)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Drops the tuples that stand before some `later` changes, and would not without a source. One that
    /// has settled is not tried in earlier states: changes of one millisecond may have had another order.
    fn drop_moved(
        &mut self,
        later: Range<usize>,
        tuples: &mut HashMap<Held<'w>, bool>,
    ) -> Result<(), Unfit> {
        let stands = |model: &Model, &(node, it, present): &Held| {
            model.get(node, it.key()) == present.then_some(it)
        };
        self.trials.spend(tuples.len())?;
        let due =
            tuples.iter().filter(|&(it, has_settled)| !has_settled || self.came[it] <= later.start);
        let later = &self.trials.set_of(later.clone());
        let standing = self.trials.without(later, |model, _| {
            due.map(|it| *it.0).filter(|it| stands(model, it)).collect_vec()
        })?;
        tuples.extend(standing.iter().map(|&it| (it, true)));
        for source in self.sources.iter().filter(|_| !standing.is_empty()) {
            self.trials.without(&(later | source), |model, _| {
                standing
                    .iter()
                    .filter(|it| !stands(model, it))
                    .for_each(|it| _ = tuples.remove(it));
            })?;
        }
        Ok(())
    }
}

/// What a record leaves at its node, unless it is a choice.
fn held(node: NodeId, record: &Record) -> Option<Held<'_>> {
    let event = record.entry.event().filter(|it| !matches!(it.cause, Cause::Choice { .. }))?;
    Some((node, &event.tuple, event.present))
}
