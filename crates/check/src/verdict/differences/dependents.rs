//! The mirror for `effects`: changes that depend on an input, although they do not cite it.

use std::collections::VecDeque;

use foldhash::HashSet;
use inquest_log::Record;
use inquest_roster::{NodeId, Position};
use inquest_rules::{Cause, Event, Kind, Pattern, Program, Tuple};
use itertools::Itertools;

use super::rerun::{Keys, Rerun, Unfit};
use super::search::Place;
use crate::queries::{Period, QUIET_MS};
use crate::verdict::graph::{Graph, Id};

impl Graph<'_> {
    /// Removals that the vertex would have caused, had another change not come first. What a liar
    /// has tainted does not go through them.
    pub fn add_forestalled(&mut self, at: usize, removals: &[Position]) {
        let node = self.vertices[at].id.node();
        for &position in removals.iter().filter(|_| self.question.subject.about().1.is_some()) {
            self.add_behind(at, (node, position), "another change had just done this");
        }
    }

    /// The changes of the quiet time around the root whose keys would have other values without it.
    pub fn add_dependents(&mut self) -> Option<()> {
        let (root, scope) = (self.root?, self.question.scope);
        let (node, record) = (self.vertices[root].id.node(), &self.step_at(root)?.record);
        record.entry.event().filter(|it| {
            matches!(it.cause, Cause::Input | Cause::Choice { .. }) && record.time > scope.cutoff()
        })?;
        let program = self.program_at(node, record.time, Some(root))?;
        let period = Period {
            since: record.time.minus_ms(QUIET_MS).max(scope.cutoff()),
            until: record.time.plus_ms(QUIET_MS).min(scope.to),
        };
        let is_timely =
            |&at: &usize| self.step_at(at).is_some_and(|it| it.record.time <= period.until);
        let reached =
            (0..self.vertices.len()).filter(is_timely).map(|at| self.vertices[at].id.node());
        let reached = reached.unique().collect_vec();
        let found = self
            .rerun(program, period, root, |it| dependents(it, program, &reached, (node, record)));
        for (place, above) in found.map_err(|_| self.could_not_rerun()).ok()?? {
            let known = self.vertices.len();
            let above = self.index_of(&Id::Record(above.0, above.1)).unwrap_or(root);
            self.add_behind(above, place, "another change set this off, but it depends on both");
            self.expand_from(known);
        }
        Some(())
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

/// Each with the nearest one through which it depends on the input, which comes before it. `reached`
/// are the nodes that are known to have an effect.
fn dependents(
    rerun: &mut Rerun,
    program: &Program,
    reached: &[NodeId],
    input: (NodeId, &Record),
) -> Result<Vec<(Place, Place)>, Unfit> {
    let mut spread = Spread { rerun, program, reached, input, has_grown: false };
    loop {
        let found = spread.follow()?;
        if !std::mem::take(&mut spread.has_grown) || !spread.rerun.has_read_all() {
            return Ok(found);
        }
        spread.rerun.forget_links();
    }
}

struct Spread<'a, 'g, 'w> {
    rerun: &'a mut Rerun<'g, 'w>,
    program: &'a Program,
    reached: &'a [NodeId],
    input: (NodeId, &'a Record),
    /// It came to a link that the runs did not follow, so they have to start again.
    has_grown: bool,
}

impl Spread<'_, '_, '_> {
    fn follow(&mut self) -> Result<Vec<(Place, Place)>, Unfit> {
        let (node, input) = self.input;
        let (place, tuple) =
            ((node, input.position), &input.entry.event().ok_or(Unfit::Unlike)?.tuple);
        let mut queue: VecDeque<_> =
            self.readers(node, tuple)?.into_iter().map(|it| (it, place)).collect();
        let (mut found, mut seen) = (Vec::new(), HashSet::default());
        while let Some((keys, above)) = queue.pop_front() {
            let changed = match self.changed(&keys, place) {
                Err(Unfit::Unread) => continue,
                changed => changed?,
            };
            for tuple in changed {
                let key = self.program.pattern_of_key(tuple.key()).map(|key| (keys.0, key));
                let Some(key) = key.filter(|key| seen.insert(key.clone())) else { continue };
                let is_undoing =
                    self.rerun.changes.iter().any(|it| it.place == Some(place) && it.is_undoing);
                let course = self.rerun.courses(&key)?.and_then(|it| it.values().next());
                let last = course.and_then(|course| {
                    let is_new = !is_undoing && course.last() != course.first.as_ref();
                    course.turns.last().filter(|turn| is_new || turn.time >= input.time)
                });
                let last = last.map(|turn| (keys.0, turn.position));
                found.extend(last.map(|last| (last, above)));
                let readers = self.readers(keys.0, &tuple)?;
                queue.extend(readers.into_iter().map(|it| (it, last.unwrap_or(above))));
            }
        }
        Ok(found)
    }

    /// The tuples that stand only with the input, or only without it.
    fn changed(&mut self, keys: &Keys, input: Place) -> Result<Vec<Tuple>, Unfit> {
        if !self.rerun.is_layered(&keys.1) {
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
            let affected = self.program.affected(node, &event).into_iter();
            let is_choice = |keys: &Pattern| {
                self.program.table(keys.table()).is_some_and(|it| it.kind == Kind::Choice)
            };
            return Ok(affected.filter(|it| !is_choice(it)).map(|keys| (node, keys)).collect());
        } else if tuple.peer() == node || self.rerun.has_ended(tuple.peer()) {
            return Ok(Vec::new());
        }
        match self.rerun.introduce(tuple.peer(), node) {
            Ok(false) => {
                let keys = self.program.pattern_of_key(tuple.mirrored(node).key());
                return Ok(Vec::from_iter(keys.map(|keys| (tuple.peer(), keys))));
            }
            Ok(true) => self.has_grown = true,
            Err(Unfit::TooLarge) => return Err(Unfit::TooLarge),
            Err(_) => {}
        }
        Ok(Vec::new())
    }
}
