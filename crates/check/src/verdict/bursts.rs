//! `why`: the window's bursts, the changes from which their trails start, and what else bears
//! on the last one.

use foldhash::HashSet;
use inquest_roster::NodeId;
use inquest_rules::{Cause, Pattern};
use itertools::Itertools;

use super::graph::Graph;
use crate::queries::{Burst, TrailFinding};
use crate::view::message_in;
use crate::{LogQuery, TrailQuery};

/// How many of the choices nearest to the root are searched for earlier attempts.
const MAX_CHOICES: usize = 8;

impl<'w> Graph<'w> {
    pub fn start_at_burst(&mut self, node: NodeId, pattern: &'w Pattern) -> Option<()> {
        self.start_at_change(node, pattern, None);
        let query = TrailQuery::Bursts(Box::new(pattern.clone()));
        let TrailFinding::Bursts(bursts) = self.trail_query(node, query, None)? else {
            return None;
        };
        self.trails.bursts = Some(bursts);
        for burst @ Burst { span, .. } in bursts.explained() {
            let ends = burst.ends().into_iter().map_while(|end| self.record(node, end, None));
            let ends: Vec<_> = ends.collect();
            // Only the changes in between tie the first one to the question.
            let mut trust = self.verify_span(node, &span.keys, span.from, span.to, None);
            // A send replaces what was owed at the flush before it, which the span may not reach.
            if span.keys.is_outgoing() && !burst.ends().contains(&burst.first) {
                let first = LogQuery::Replay { position: burst.first };
                trust.lower_to(self.verify_replay(node, first, None).0);
            }
            match ends[..] {
                [_, first] => self.tie(first, trust),
                _ => self.doubt_question(node, trust),
            }
            self.starts.extend(&ends);
            self.trails.burst_ends.push(ends);
        }
        // Where its own prefix has no value, a burst shows the address's next longest match.
        for burst in bursts.latest.iter().filter(|_| pattern.address()) {
            let cutoff = self.question.scope.cutoff();
            for time in [burst.from, burst.to].into_iter().dedup().filter(|&time| time > cutoff) {
                self.verify_pattern(node, pattern, time, time);
            }
        }
        for span in &bursts.listed {
            let trust = self.verify_span(node, &span.keys, span.from, span.to, None);
            self.doubt_question(node, trust);
        }
        Some(())
    }

    /// Goes down what the last burst's value rests on, to each send that had been superseded.
    pub fn find_in_flight(&mut self) -> Option<()> {
        self.trails.bursts?;
        let (mut queue, mut seen) = (vec![self.root?], HashSet::default());
        while let Some(at) = queue.pop() {
            // A step that does not follow can cite anything, and so point a lead at anyone.
            let Some(step) = self.step_at(at).filter(|step| !step.is_baseless()) else { continue };
            if !seen.insert(at) {
                continue;
            }
            let node = self.vertices[at].id.node();
            match self.trail_query(node, TrailQuery::Standing(step.record.position), Some(at)) {
                Some(TrailFinding::Stands(causes)) => {
                    let causes: HashSet<_> = causes.iter().collect();
                    let is_asked = |&&next: &&usize| {
                        let position = self.step_at(next).map(|cause| cause.record.position);
                        let query = position.map(|at| (node, TrailQuery::Standing(at).into()));
                        message_in(&step.record).is_some()
                            || query.is_some_and(|q| causes.contains(&q))
                    };
                    queue.extend(self.vertices[at].next.iter().filter(is_asked));
                }
                Some(TrailFinding::Record(Some(next))) if self.root != Some(at) => {
                    let leaf = self.in_flight(at, node, next);
                    self.trails.in_flight.extend(leaf);
                    self.trails.outlived.push(at);
                }
                Some(TrailFinding::Record(None)) if message_in(&step.record).is_some() => {
                    self.trails.outlived.extend(self.vertices[at].trigger);
                }
                _ => {}
            }
        }
        Some(())
    }

    /// An attempt that failed is no cause of the one that worked, but the asker wants to know.
    pub fn find_retries(&mut self) -> Option<()> {
        let root = self.trails.bursts.and(self.root)?;
        let is_choice = |&at: &usize| {
            let event = self.step_at(at).and_then(|step| step.record.entry.event());
            event.is_some_and(|event| event.present && matches!(event.cause, Cause::Choice { .. }))
        };
        let near = self.vertices[root].next.iter().copied().chain(self.trails_of(root));
        let choices: Vec<_> = near.filter(is_choice).unique().take(MAX_CHOICES).collect();
        for at in choices {
            let attempts = self.attempts(at);
            self.trails.retries.extend((!attempts.is_empty()).then_some((at, attempts)));
        }
        Some(())
    }
}
