//! Tells a stale tuple that missed an update from one that missed its removal.

use foldhash::HashMap;
use inquest_roster::NodeId;
use inquest_rules::explain::{Branch, Observations};
use inquest_rules::{Pattern, Tuple};

use super::Inquiry;
use super::reading::{Lifetime, NodeObservation};
use super::trials::filled;

/// The values that some tuples would have had if no update had been missed.
type Values = HashMap<(NodeId, Tuple), Option<Tuple>>;

struct Updated<'a, O> {
    seen: &'a mut O,
    values: &'a Values,
}

impl<'w> Inquiry<'_, 'w> {
    /// Those of the `stale` vertices to which the rules give another value, each with the grounds of
    /// that. Empty if those values would end a match of what was `asked`.
    pub fn missed_updates(
        &mut self,
        root: usize,
        asked: &Pattern,
        stale: &[usize],
    ) -> Vec<(usize, Vec<Lifetime<'w>>)> {
        let (mut values, mut updates) = (Values::default(), Vec::new());
        for at in (root..self.graph.vertices.len()).rev().take_while(|_| !stale.is_empty()) {
            let is_stale = stale.binary_search(&at).is_ok();
            let is_moved = is_stale || self.updated_under(at, &values).next().is_some();
            let Some(held) = self.observation(at).filter(|_| is_moved) else { continue };
            let (value, grounds) = self.due_value(at, held, &values).unzip();
            updates.extend(grounds.filter(|_| is_stale).map(|grounds| (at, grounds)));
            if value.is_some() || !is_stale {
                values.insert((held.node, held.it.tuple.clone()), value);
            }
        }
        let matches = |value: &Tuple| asked.covering().iter().any(|it| it.matches(value));
        let stays = self.updated_under(root, &values).all(|it| it.as_ref().is_some_and(matches));
        if stays { updates } else { Vec::new() }
    }

    fn updated_under<'v>(
        &self,
        at: usize,
        values: &'v Values,
    ) -> impl Iterator<Item = &'v Option<Tuple>> {
        let grounds = self.graph.vertices[at].next.iter().filter_map(|&it| self.observation(it));
        grounds.filter_map(|it| values.get(&(it.node, it.it.tuple.clone())))
    }

    /// What the rules give for the key of a tuple. A column that they leave open keeps its value.
    fn due_value(
        &mut self,
        at: usize,
        held: NodeObservation<'w>,
        values: &Values,
    ) -> Option<(Tuple, Vec<Lifetime<'w>>)> {
        let (program, to) = (self.program, self.scope.to);
        let key = program.pattern_of_key(held.it.tuple.key())?;
        for rule in self.grounding(&key).filter(|it| !it.is_origin()) {
            for branch in self.search(held.node, to, Some(at), |program, seen| {
                program.explain(rule, held.node, &key, &mut Updated { seen, values })
            }) {
                let Branch::Holds { head, .. } = &branch else { continue };
                let due =
                    filled(program, head, &held.it.tuple).zip(self.sound_rows(&branch, held, to));
                if due.is_some() {
                    return due;
                }
            }
        }
        None
    }
}

impl<O: Observations> Observations for Updated<'_, O> {
    type Row = O::Row;

    fn rows(&mut self, node: NodeId, keys: &Pattern, changed: bool) -> Vec<(O::Row, Tuple)> {
        let rows = self.seen.rows(node, keys, changed).into_iter();
        let value =
            |old: Tuple| self.values.get(&(node, old.clone())).cloned().unwrap_or(Some(old));
        rows.filter_map(|(row, tuple)| Some((row, value(tuple)?))).collect()
    }

    fn blockers(&mut self, node: NodeId, pattern: &Pattern) -> Vec<O::Row> {
        self.seen.blockers(node, pattern)
    }
}
