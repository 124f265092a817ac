//! The mirror for `effects`: changes that depend on an input, although they do not cite it.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use foldhash::HashSet;
use inquest_log::Record;
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Event, Kind, Pattern, Tuple};
use itertools::Itertools;

use super::rerun::{Keys, Rerun, Unfit};
use super::search::Place;
use crate::queries::{Period, QUIET_MS, SETTLED_MS};
use crate::verdict::graph::{Graph, Id, Trust};

/// At how many moments the values that came and went are tried.
const MAX_MOMENTS: usize = 8;

const BESIDE_A_GAP: &str =
    "a log that could not be read may show that it does not depend on the change";

/// A record, and while its value stood.
type Passing = (Place, RangeInclusive<Time>);

#[derive(Default)]
struct Found {
    /// Each with the nearest one through which it depends on the input, which comes before it.
    dependents: Vec<(Place, Place)>,
    /// The values after the input, of the keys that it could affect, that did not last.
    passing: Vec<Passing>,
}

/// Follows the difference that one input makes.
struct Spread<'a, 'g, 'w> {
    rerun: &'a mut Rerun<'g, 'w>,
    /// The nodes that are known to have an effect.
    reached: &'a [NodeId],
    input: (NodeId, &'a Record),
    /// It came to a link that the runs did not follow, so they have to start again.
    has_grown: bool,
}

impl Graph<'_> {
    /// Removals that the vertex would have caused, had another change not come first. What a liar
    /// has tainted does not go through them.
    pub fn add_forestalled(&mut self, at: usize, removals: &[Position]) {
        let node = self.vertices[at].id.node();
        for &position in removals.iter().filter(|_| self.question.subject.about().1.is_some()) {
            self.add_behind(at, (node, position), "another change had just done this");
        }
    }

    /// The changes of the quiet time around the root whose keys would have other values without it,
    /// at the end of that time or while they stood.
    pub fn add_dependents(&mut self) -> Option<()> {
        let (root, scope) = (self.root?, self.question.scope);
        let record = &self.step_at(root)?.record;
        let is_given = matches!(record.entry.event()?.cause, Cause::Input | Cause::Choice { .. });
        if !is_given || record.time <= scope.cutoff() {
            return None;
        }
        let mut passing = self.add_dependents_at(record.time.plus_ms(QUIET_MS).min(scope.to))?;
        passing.sort_by_key(|(_, stood)| *stood.end());
        let mut moments = Vec::new();
        for ((node, position), stood) in passing {
            if self.has(&Id::Record(node, position)) || moments.iter().any(|it| stood.contains(it))
            {
                continue;
            } else if moments.len() == MAX_MOMENTS {
                let limit =
                    "too many values came and went to tell whether each depended on the change";
                self.trails.limits.insert(limit.to_owned());
                break;
            }
            moments.push(*stood.end());
            self.add_dependents_at(*stood.end())?;
        }
        Some(())
    }

    /// Those whose keys would have other values at `until`. Gives the values that had come and gone.
    fn add_dependents_at(&mut self, until: Time) -> Option<Vec<Passing>> {
        let root = self.root?;
        let input = (self.vertices[root].id.node(), &self.step_at(root)?.record);
        let program = self.program_at(input.0, input.1.time, Some(root))?;
        let since = input.1.time.minus_ms(QUIET_MS).max(self.question.scope.cutoff());
        let is_timely = |&at: &usize| self.step_at(at).is_some_and(|it| it.record.time <= until);
        let reached = (0..self.vertices.len()).filter(is_timely);
        let reached = reached.map(|at| self.vertices[at].id.node()).unique().collect_vec();
        let found = self.rerun(program, Period { since, until }, root, |rerun| {
            Spread { rerun, reached: &reached, input, has_grown: false }.run()
        });
        let Found { dependents, passing } = found.map_err(|_| self.could_not_rerun()).ok()??;
        // An unread sender's messages stayed as they came, which can make up a difference.
        let is_settled = !self.gaps.iter().any(|gap| gap.retry());
        for (place, above) in dependents {
            let known = self.vertices.len();
            let above = self.index_of(&Id::Record(above.0, above.1)).unwrap_or(root);
            self.add_behind(above, place, "another change set this off, but it depends on both");
            if let Some(added) = self.vertices.get_mut(known).filter(|_| !is_settled) {
                added.trust.lower_to(Trust::listed(BESIDE_A_GAP));
            }
            self.expand_from(known);
        }
        Some(passing)
    }

    /// It makes no edge, since the record may in turn be among the vertex's causes.
    fn add_behind(&mut self, at: usize, (node, position): Place, note: &str) {
        let known = self.vertices.len();
        if let Some(added) = self.record(node, position, Some(at)).filter(|&it| it >= known) {
            self.trails.unshown.entry(at).or_default().push(added);
            self.trails.behind.insert(added, at);
            self.vertices[added].note = Some(note.to_owned());
        }
    }
}

impl Spread<'_, '_, '_> {
    fn run(&mut self) -> Result<Found, Unfit> {
        loop {
            let found = self.follow()?;
            if !std::mem::take(&mut self.has_grown) || !self.rerun.has_read_all() {
                return Ok(found);
            }
            self.rerun.forget_links();
        }
    }

    fn follow(&mut self) -> Result<Found, Unfit> {
        let (node, input) = self.input;
        let (place, tuple) =
            ((node, input.position), &input.entry.event().ok_or(Unfit::Unlike)?.tuple);
        let mut queue: VecDeque<_> =
            self.readers(node, tuple)?.into_iter().map(|it| (it, place)).collect();
        let (mut found, mut seen) = (Found::default(), HashSet::default());
        while let Some((keys, above)) = queue.pop_front() {
            let changed = match self.changed(&keys, place) {
                Err(Unfit::Unread) => continue,
                changed => changed?,
            };
            for course in self.rerun.courses(&keys)?.into_iter().flat_map(|it| it.values()) {
                let stood = course.turns.array_windows().filter(|[turn, next]| {
                    turn.time >= input.time && next.time.ms_since(turn.time) >= SETTLED_MS
                });
                found.passing.extend(stood.map(|[turn, next]| {
                    ((keys.0, turn.position), turn.time..=next.time.minus_ms(1))
                }));
            }
            for tuple in changed {
                let key = self.rerun.names.pattern_of_key(tuple.key()).map(|key| (keys.0, key));
                let Some(key) = key.filter(|key| seen.insert(key.clone())) else { continue };
                let is_undoing =
                    self.rerun.changes.iter().any(|it| it.place == Some(place) && it.is_undoing);
                let course = self.rerun.courses(&key)?.and_then(|it| it.values().next());
                let last = course.and_then(|course| {
                    let is_new = !is_undoing && course.last() != course.first.as_ref();
                    course.turns.last().filter(|turn| is_new || turn.time >= input.time)
                });
                let last = last.map(|turn| (keys.0, turn.position));
                found.dependents.extend(last.map(|last| (last, above)));
                let readers = self.readers(keys.0, &tuple)?;
                queue.extend(readers.into_iter().map(|it| (it, last.unwrap_or(above))));
            }
        }
        Ok(found)
    }

    /// The tuples that stand only with the input, or only without it.
    fn changed(&mut self, keys: &Keys, input: Place) -> Result<Vec<Tuple>, Unfit> {
        if !self.rerun.is_layered(&keys.1) {
            if !self.rerun.can_afford_loops() || !self.rerun.make_room(keys, false)? {
                return Ok(Vec::new());
            }
            let reached = std::mem::take(&mut self.reached).iter().chain([&keys.0]);
            if reached.filter(|&&node| self.rerun.take_in(node)).count() > 0 {
                self.has_grown = true;
                return Ok(Vec::new());
            } else if !self.rerun.has_taken_in(keys.0) {
                return Ok(Vec::new());
            }
        }
        let actual = self.rerun.without(keys, 0)?;
        let Some(bit) = self.rerun.bit_of(input) else { return Ok(Vec::new()) };
        let other = self.rerun.without(keys, bit)?;
        let [in_actual, in_other] = [&actual, &other].map(|it| HashSet::from_iter(it.iter()));
        let differs = |tuple: &&Tuple| !in_actual.contains(tuple) || !in_other.contains(tuple);
        Ok(actual.iter().chain(other.iter()).filter(differs).cloned().collect())
    }

    fn readers(&mut self, node: NodeId, tuple: &Tuple) -> Result<Vec<Keys>, Unfit> {
        if !tuple.is_outgoing() {
            let event = Event { tuple: tuple.key_only(), present: false, cause: Cause::Input };
            let affected = match self.rerun.under_any_rules(node, |it| it.affected(node, &event)) {
                Err(Unfit::Unread) => Vec::new().into_iter(),
                affected => affected?.into_iter(),
            };
            let is_choice = |keys: &Pattern| {
                self.rerun.names.table(keys.table()).is_some_and(|it| it.kind == Kind::Choice)
            };
            return Ok(affected.filter(|it| !is_choice(it)).map(|keys| (node, keys)).collect());
        } else if tuple.peer() == node || self.rerun.has_ended(tuple.peer()) {
            return Ok(Vec::new());
        }
        match self.rerun.introduce(tuple.peer(), node) {
            Ok(false) => {
                let keys = self.rerun.names.pattern_of_key(tuple.mirrored(node).key());
                return Ok(Vec::from_iter(keys.map(|keys| (tuple.peer(), keys))));
            }
            Ok(true) => self.has_grown = true,
            Err(Unfit::TooLarge) => return Err(Unfit::TooLarge),
            Err(_) => {}
        }
        Ok(Vec::new())
    }
}
