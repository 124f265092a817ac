//! The order in which the graph grows: level by level, away from the question.
//!
//! Joining findings is mostly waiting for memory, so a wide level is cut into runs, and each core
//! expands a run in a graph of its own. A run in which all is well is then copied over. Any other
//! is done again in place. Either way the graph is the one that a single core would build.

use std::ops::Range;

use rayon::prelude::*;

use super::graph::{Body, Graph, Id, Trust, Vertex};

/// A level of this many vertices is wide, and is cut into so many runs.
const WIDE: usize = 256;
const RUNS: usize = 64;

impl<'w> Graph<'w> {
    /// Gives edges to the vertices from `next` on, and to all that they lead to.
    pub fn expand_from(&mut self, mut next: usize) {
        while next < self.vertices.len() {
            let level = next..self.vertices.len();
            next = level.end;
            if level.len() < WIDE || rayon::current_num_threads() == 1 {
                self.expand(level);
                continue;
            }
            let length = level.len().div_ceil(RUNS);
            let runs: Vec<_> = level.step_by(length).map(|at| at..next.min(at + length)).collect();
            let parts: Vec<_> = runs.par_iter().map(|run| self.expanded_apart(run)).collect();
            for (run, part) in runs.into_iter().zip(parts) {
                match part {
                    Some(part) => self.absorb(run, part),
                    None => self.expand(run),
                }
            }
        }
    }

    fn expand(&mut self, run: Range<usize>) {
        for at in run {
            match self.vertices[at].id.clone() {
                Id::Record(node, _) => self.expand_record(at, node),
                Id::Absent(node, pattern) => self.expand_absent(at, node, &pattern),
                Id::Still(node, pattern) => self.expand_still(at, node, &pattern),
                Id::Unlogged(..) | Id::InFlight(..) => {}
            }
        }
    }

    /// A graph of the run, followed by what it leads to. None unless that is all that came of it.
    fn expanded_apart(&self, run: &Range<usize>) -> Option<Self> {
        if self.root.is_some_and(|root| run.contains(&root)) {
            return None;
        }
        let mut part = self.emptied();
        for vertex in &self.vertices[run.clone()] {
            let Body::Step(step) = vertex.body else { return None };
            let at = part.add(vertex.id.clone(), Body::Step(step), None);
            part.vertices[at].depth = vertex.depth;
        }
        part.expand(0..run.len());
        let is_verified = part.vertices.iter().all(|vertex| vertex.trust == Trust::Verified);
        (is_verified && part.is_uneventful()).then_some(part)
    }

    fn absorb(&mut self, run: Range<usize>, mut part: Self) {
        self.wanted.append(&mut part.wanted);
        self.read.extend(part.read);
        let led_to = part.vertices.split_off(run.len());
        let mut places: Vec<_> = run.collect();
        for vertex in led_to {
            // Only `effects` gives a vertex its trigger before it is expanded: a vertex of the run.
            let trigger = vertex.trigger.map(|at| places[at]);
            let at = self.insert(Vertex { trigger: None, ..vertex });
            if trigger.is_some() {
                self.vertices[at].trigger = trigger;
            }
            places.push(at);
        }
        for (Vertex { body, mut next, trigger, live, .. }, &at) in
            part.vertices.into_iter().zip(&places)
        {
            next.iter_mut().for_each(|to| *to = places[*to]);
            let own = &mut self.vertices[at];
            own.trigger = trigger.map(|to| places[to]).or(own.trigger);
            (own.body, own.next, own.live) = (body, next, live);
        }
    }
}
