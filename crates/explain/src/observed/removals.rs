//! `why-not`: the test of a ground that was taken away. It is put back, and passed up through the absences.

use inquest_proof::Id;
use inquest_roster::NodeId;
use inquest_rules::explain::{Branch, Observations};
use inquest_rules::{Pattern, Tuple};
use itertools::Itertools;

use super::Inquiry;
use super::reading::NodeObservation;

/// One more tuple stands. A row says whether it is that one.
struct PutBack<'a, O> {
    seen: &'a mut O,
    tuple: (NodeId, &'a Tuple),
}

impl<'w> Inquiry<'_, 'w> {
    /// The root cause of a `removal` that an absence rests on. It is untested if the tuple would not have helped.
    pub fn cause_of_removal(&mut self, at: usize, removal: NodeObservation<'w>) -> Option<usize> {
        let vertex = self.vertex(removal, Some(at));
        let fails = self.aside(|this| this.would_fail(at, removal));
        self.found.unproven.extend((fails == Some(true)).then_some((at, vertex)));
        self.follow_trail(vertex, removal)
    }

    /// Whether a condition would turn the tuple down, or what follows from it. None if that cannot be told.
    pub fn would_fail(&mut self, mut at: usize, removal: NodeObservation<'w>) -> Option<bool> {
        let (program, to) = (self.program, self.scope.to);
        let (mut holder, mut tuple) = (removal.node, removal.it.before.clone()?);
        loop {
            at = *self.lacked_by.get(&at)?;
            let Id::Absent(node, head) = self.graph.vertices[at].id.clone() else { return None };
            let (mut has_failed, mut may_pass, mut given) = (false, false, None);
            for rule in self.grounding(&head) {
                self.search(node, to, Some(at), |program, seen| {
                    let mut seen = PutBack { seen, tuple: (holder, &tuple) };
                    for branch in program.hindrances(rule, node, &head, &mut seen) {
                        match branch {
                            Branch::Fails { on } => has_failed |= on.contains(&true),
                            Branch::Holds { rows, head, .. } if rows.contains(&true) => {
                                given = Some(head)
                            }
                            _ => may_pass = true,
                        }
                    }
                    Vec::new()
                });
            }
            let Some(given) = given else { return Some(has_failed && !may_pass) };
            let values = program.pattern_values(&given).into_iter().collect::<Option<Vec<_>>>()?;
            (holder, tuple) = (node, program.tuple(given.table(), &values).ok()?);
        }
    }
}

impl<O: Observations> Observations for PutBack<'_, O> {
    type Row = bool;

    fn rows(&mut self, node: NodeId, keys: &Pattern, changed: bool) -> Vec<(bool, Tuple)> {
        if node == self.tuple.0 && keys.matches(self.tuple.1) {
            return vec![(true, self.tuple.1.clone())];
        }
        self.seen.rows(node, keys, changed).into_iter().map(|it| (false, it.1)).collect_vec()
    }

    fn blockers(&mut self, _: NodeId, _: &Pattern) -> Vec<bool> {
        Vec::new()
    }
}
