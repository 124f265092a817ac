//! What `why` leaves out under a loop: the supports of values that did not last, and a long hunt.

use foldhash::HashSet;
use inquest_roster::Position;
use inquest_rules::Cause;

use crate::queries::{Burst, Fold};
use crate::verdict::graph::{Graph, Id};
use crate::view::message_in;

/// How the supports of the root end.
#[derive(Clone, Copy, PartialEq)]
enum Supports {
    Standing,
    /// Some could not be read.
    Unknown,
    /// One had gone by the end of the window, or never had grounds.
    Dead,
}

impl<'w> Graph<'w> {
    /// Adds all that the root still rests on, and folds each long hunt that found no way out.
    pub fn fold_hunts(&mut self) -> Option<()> {
        let root = self.root?;
        let (node, supports) = (self.vertices[root].id.node(), self.unfold_standing(root));
        for (burst, fold) in self.trails.bursts?.hunts() {
            let Some(last) = self.index_of(&Id::Record(node, burst.last)) else { continue };
            let step = self.step_at(last).filter(|step| !step.is_baseless());
            let Some(event) = step.and_then(|step| step.record.entry.event()) else { continue };
            if event.present && (last != root || supports == Supports::Standing) {
                continue;
            }
            self.trails.hunt_ends.push(last);
            self.vertices[last].trigger = None;
            // The complete answer may have no such fold, and must have all that this one verifies.
            if !event.present || supports == Supports::Dead || fold.first == burst.first {
                self.add_fold(last, fold, burst);
            }
        }
        Some(())
    }

    /// Whether the key was left with no value, or a dead one, after many changes.
    pub fn ends_in_a_hunt(&self) -> bool {
        let mut bursts = self.trails.bursts.iter().flat_map(|bursts| bursts.explained());
        bursts.any(|it| it.is_long() && (it.is_gone || !self.trails.dead_ends.is_empty()))
    }

    fn add_fold(&mut self, last: usize, fold: &'w Fold, Burst { span, .. }: &Burst) -> Option<()> {
        let node = self.vertices[last].id.node();
        let first = self.expanded(node, fold.first, last)?;
        self.set_trigger(last, first);
        self.trails.folds.insert(last, fold);
        let trust = self.verify_burst(node, span);
        self.tie(last, trust);
        Some(())
    }

    /// Gives a vertex the edges to its supports, unless it has them.
    pub fn unfold(&mut self, at: usize) {
        let (node, known) = (self.vertices[at].id.node(), self.vertices.len());
        let trigger = self.step_at(at).and_then(|step| step.trigger());
        for position in self.folded_causes(at) {
            let cause = self.record(node, position, Some(at));
            self.vertices[at].next.extend(cause);
            if trigger == Some(position) {
                self.vertices[at].trigger = cause;
            }
            self.trails.unfolded.insert(at);
        }
        self.expand_from(known);
    }

    /// The records that a vertex rests on, and has no edges to.
    pub fn folded_causes(&self, at: usize) -> Vec<Position> {
        let step = self
            .step_at(at)
            .filter(|it| it.foldable.is_some() && !self.trails.unfolded.contains(&at));
        match step.and_then(|step| Some((step, &step.record.entry.event()?.cause))) {
            Some((step, Cause::Rule { support, .. })) => {
                let mut causes = step.causes().into_iter().peekable();
                causes.next_if(|trigger| !support.contains(trigger));
                causes.collect()
            }
            _ => Vec::new(),
        }
    }

    fn unfold_standing(&mut self, root: usize) -> Supports {
        let (mut due, mut seen) = (vec![root], HashSet::from_iter([root]));
        let mut supports = Supports::Standing;
        while let Some(at) = due.pop() {
            let Some(step) = self.step_at(at).filter(|step| !step.is_baseless()) else {
                self.trails.dead_ends.push(at);
                continue;
            };
            let mut edges = self.folded_causes(at).len();
            match step.foldable.map(|it| it.has_lasted) {
                Some(Some(false)) if at != root => {
                    self.trails.dead_ends.push(at);
                    continue;
                }
                Some(None) if at != root => self.unsealed(self.vertices[at].id.node(), Some(at)),
                Some(_) => self.unfold(at),
                None if step.standing => {}
                None => {
                    edges =
                        step.local_causes().len() + usize::from(message_in(&step.record).is_some())
                }
            }
            if self.vertices[at].next.len() < edges {
                match self.wanted.is_empty() && self.gaps.iter().all(|gap| gap.under != Some(at)) {
                    true => self.trails.dead_ends.push(at),
                    false => supports = Supports::Unknown,
                }
            }
            due.extend(self.vertices[at].next.iter().filter(|&&next| seen.insert(next)));
        }
        if self.trails.dead_ends.is_empty() { supports } else { Supports::Dead }
    }
}
