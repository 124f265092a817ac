//! For `effects`: whether a tuple or a choice that cites the input's effects ever needed them.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use inquest_log::Record;
use inquest_lookups::Period;
use inquest_proof::Id;
use inquest_roster::NodeId;
use inquest_rules::{Cause, Changed, Model, Tuple};
use inquest_sealed::cap::Cap;
use itertools::Itertools;

use super::past::{Keys, Past, Unfit};
use super::search::Place;
use super::trials::{End, Set, Sweep, Trials, fingerprint};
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
    /// Nothing, and then the input, the choices that are its effects, and both.
    sources: Vec<Set>,
    /// By node and key, the tuples that have not needed a source so far.
    unmoved: HashMap<(NodeId, &'w [u8]), Vec<Tried<'w>>>,
}

struct Tried<'w> {
    held: Held<'w>,
    /// After how many changes it came.
    came: usize,
    has_settled: bool,
}

/// Goes from moment to moment.
struct Pass<'w> {
    /// One for each of the sources.
    sweeps: Vec<Sweep<'w>>,
    /// The keys that have yet to be compared since they last changed, each once it has so many changes behind it.
    put_off: BTreeSet<(usize, NodeId, &'w [u8])>,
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
        let sources = [root, choices, both].into_iter().filter(|it| !it.is_clear()).unique();
        let sources = [trials.none()].into_iter().chain(sources).collect();
        let came = records.iter().filter_map(|&(node, it)| Some((held(node, it)?, moment(it))));
        let mut tuples = HashMap::<_, Vec<_>>::default();
        for (held, came) in came.into_grouping_map().min() {
            tuples.entry((held.0, held.1.key())).or_default().push(Tried {
                held,
                came,
                has_settled: false,
            });
        }
        let mut comparison = Comparison { trials, sources, unmoved: tuples };

        // Messages that no change accounts for come last, and may have come at any time.
        let (mut passes, mut unmoved) =
            ([dated, all].map(|_| comparison.pass()), HashMap::default());
        let choices = records.iter().filter(|&&(node, it)| held(node, it).is_none());
        for &(node, choice) in choices.sorted_by_key(|it| it.1.time) {
            if comparison.allows_anyway(&mut passes, node, choice)? {
                unmoved.insert((node, choice.position), true);
            }
        }
        // Most that need the input do so when they come.
        let firsts = moments.into_iter().map(|it| (0, it)).chain((1..).zip(own + 1..=dated));
        let mut passes =
            [dated, all].into_iter().dedup().map(|end| (end, comparison.pass())).collect_vec();
        for (count, first) in firsts.unique_by(|it| it.1) {
            if comparison.unmoved.is_empty()
                || LATER.is_exceeded_by(count, self.cluster, &mut past.limits)
            {
                break;
            }
            for (end, pass) in &mut passes {
                comparison.drop_moved(pass, first..*end)?;
            }
        }
        self.spend(asked, comparison.trials.spent() as usize);
        let left = comparison.unmoved.values().flatten().map(|it| (it.held, it.has_settled));
        let left = HashMap::from_iter(left);
        unmoved.extend(
            records.iter().filter_map(|&(node, it)| {
                Some(((node, it.position), *left.get(&held(node, it)?)?))
            }),
        );
        Ok(Some(unmoved.into()))
    }
}

impl<'w> Comparison<'w> {
    fn pass(&self) -> Pass<'w> {
        Pass {
            sweeps: self.sources.iter().map(|_| Sweep::default()).collect(),
            put_off: BTreeSet::new(),
        }
    }

    /// Whether the rules would have allowed a choice without the sources. The second of the `passes` has the
    /// messages that no change accounts for.
    fn allows_anyway(
        &mut self,
        passes: &mut [Pass<'w>; 2],
        node: NodeId,
        choice: &Record,
    ) -> Result<bool, Unfit> {
        let (mut later, [pass, other]) = (self.trials.since_record(node, choice), passes);
        let mut sweeps = &mut pass.sweeps;
        // Those may have come before it.
        if !self.trials.allows_along(sweeps.first_mut(), &later, (node, choice))? {
            later.remove_range(self.trials.changes().partition_point(|it| it.place().is_some())..);
            sweeps = &mut other.sweeps;
        }
        for at in (1..self.sources.len()).chain([0]) {
            let undone = &self.sources[at] | &later;
            if !self.trials.allows_along(sweeps.get_mut(at), &undone, (node, choice))? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Drops the tuples that stand before some `later` changes, and would not without a source. One that
    /// has settled is not tried in earlier states: changes of one millisecond may have had another order.
    fn drop_moved(&mut self, pass: &mut Pass<'w>, later: Range<usize>) -> Result<(), Unfit> {
        let stands = |model: &Model, &(node, it, present): &Held| {
            model.get(node, it.key()) == present.then_some(it)
        };
        let (now, mut undone) = (later.start, self.trials.none());
        undone.insert_range(later);
        let undone = self.sources.iter().map(|it| it | &undone).collect_vec();
        let due = self.due(pass, &undone, now)?;
        let standing = self.trials.along(&mut pass.sweeps[0], &undone[0], |model| {
            due.into_iter().filter(|it| stands(model, it)).collect_vec()
        })?;
        let mut has_moved = vec![false; standing.len()];
        for (sweep, undone) in
            pass.sweeps.iter_mut().zip(&undone).skip(1).filter(|_| !standing.is_empty())
        {
            self.trials.along(sweep, undone, |model| {
                standing
                    .iter()
                    .zip(&mut has_moved)
                    .for_each(|(it, has_moved)| *has_moved |= !stands(model, it));
            })?;
        }
        for (held, has_moved) in standing.into_iter().zip(has_moved) {
            let Entry::Occupied(mut tuples) = self.unmoved.entry((held.0, held.1.key())) else {
                continue;
            };
            tuples.get_mut().retain_mut(|it| {
                it.has_settled |= it.held == held;
                !(has_moved && it.held == held)
            });
            if tuples.get().is_empty() {
                tuples.remove();
            }
        }
        Ok(())
    }

    /// Moves a pass on, and gives the tuples to compare there. The others would come out as they last did.
    fn due(
        &mut self,
        pass: &mut Pass<'w>,
        undone: &[Set],
        now: usize,
    ) -> Result<Vec<Held<'w>>, Unfit> {
        let mut changed = Some(Vec::new());
        for (sweep, undone) in pass.sweeps.iter_mut().zip(undone) {
            changed = changed
                .zip(self.trials.advance(sweep, undone)?)
                .map(|(all, more)| [all, more].concat());
        }
        let own_key = |it: &Changed| {
            self.unmoved
                .get(&(it.node, it.key.key()))
                .map(|tuples| (it.node, tuples[0].held.1.key()))
        };
        let mut keys = match &changed {
            Some(changed) => changed.iter().filter_map(own_key).collect_vec(),
            None => self.unmoved.keys().copied().collect(),
        };
        while pass.put_off.first().is_some_and(|it| it.0 <= now) {
            keys.extend(pass.put_off.pop_first().map(|(_, node, key)| (node, key)));
        }
        let (mut due, mut looked_at) = (Vec::new(), 0);
        for tuple in keys.iter().unique().filter_map(|key| self.unmoved.get(key)).flatten() {
            looked_at += 1;
            if !tuple.has_settled || tuple.came <= now {
                due.push(tuple.held);
            } else if pass.sweeps[0].goes_on() {
                pass.put_off.insert((tuple.came, tuple.held.0, tuple.held.1.key()));
            }
        }
        self.trials.spend(looked_at).map(|()| due)
    }
}

/// What a record leaves at its node, unless it is a choice.
fn held(node: NodeId, record: &Record) -> Option<Held<'_>> {
    let event = record.entry.event().filter(|it| !matches!(it.cause, Cause::Choice { .. }))?;
    Some((node, &event.tuple, event.present))
}
