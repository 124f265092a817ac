//! The mirror for `effects`: changes that depend on an input, although they do not cite it.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
use inquest_log::Record;
use inquest_roster::{NodeId, Position};
use inquest_rules::{Cause, Event, Program, Tuple};

use super::rerun::{Rerun, Unfit};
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
        record
            .entry
            .event()
            .filter(|it| it.cause == Cause::Input && record.time > scope.cutoff())?;
        let program = self.program_at(node, record.time, Some(root))?;
        let period = Period {
            since: record.time.minus_ms(QUIET_MS).max(scope.cutoff()),
            until: record.time.plus_ms(QUIET_MS).min(scope.to),
        };
        let found = self.rerun(program, period, root, |it| dependents(it, program, node, record));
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

/// Each with the nearest one through which it depends on the input, which comes before it.
fn dependents(
    rerun: &mut Rerun,
    program: &Program,
    node: NodeId,
    input: &Record,
) -> Result<Vec<(Place, Place)>, Unfit> {
    let mut layered = HashMap::default();
    let mut readers = |node, tuple: &Tuple| -> Vec<_> {
        if tuple.is_outgoing() {
            let keys = program.pattern_of_key(tuple.mirrored(node).key());
            return Vec::from_iter(keys.map(|keys| (tuple.peer(), keys)));
        }
        let (tuple, cause) = (tuple.key_only(), Cause::Input);
        let mut affected = program.affected(node, &Event { tuple, present: false, cause });
        affected.retain(|it| *layered.entry(it.table()).or_insert_with(|| program.is_layered(it)));
        affected.into_iter().map(|keys| (node, keys)).collect()
    };
    let (place, tuple) = ((node, input.position), &input.entry.event().ok_or(Unfit::Unlike)?.tuple);
    let mut queue: VecDeque<_> = readers(node, tuple).into_iter().map(|it| (it, place)).collect();
    let (mut found, mut seen) = (Vec::new(), HashSet::default());
    while let Some((keys, above)) = queue.pop_front() {
        let actual = rerun.without(&keys, 0)?;
        let Some(index) = rerun.inputs.iter().position(|it| it.place == place) else { continue };
        let (other, is_undoing) =
            (rerun.without(&keys, 1 << index)?, rerun.inputs[index].is_undoing);
        let [in_actual, in_other] = [&actual, &other].map(|it| HashSet::from_iter(it.iter()));
        let differs = |tuple: &&Tuple| !in_actual.contains(tuple) || !in_other.contains(tuple);
        for tuple in actual.iter().chain(other.iter()).filter(differs) {
            let key = program.pattern_of_key(tuple.key()).map(|key| (keys.0, key));
            let Some(key) = key.filter(|key| seen.insert(key.clone())) else { continue };
            let course = rerun.courses(&key)?.and_then(|it| it.values().next());
            let last = course.and_then(|course| {
                let is_new = !is_undoing && course.last() != course.first.as_ref();
                course.turns.last().filter(|turn| is_new || turn.time >= input.time)
            });
            let last = last.map(|turn| (keys.0, turn.position));
            found.extend(last.map(|last| (last, above)));
            queue.extend(readers(keys.0, tuple).into_iter().map(|it| (it, last.unwrap_or(above))));
        }
    }
    Ok(found)
}
