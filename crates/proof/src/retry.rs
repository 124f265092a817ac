//! Saves building a large graph again for each round of a dispute.
//!
//! The checks that lacked a finding are run again on a blank graph, until they lack none. This only
//! asks for findings early. No verdict is ever made from that graph.

use inquest_lookups::{LogQuery, Task};
use inquest_roster::{NodeId, Position};
use inquest_sealed::rule::{Beliefs, Moment};
use itertools::Itertools;

use crate::prover::Prover;

/// What lacked a finding last time.
#[derive(Default)]
pub struct Retries(pub Vec<Retry>);

pub enum Retry {
    /// The replay of one step.
    Record(NodeId, Position),
    Cells(Vec<(NodeId, LogQuery)>),
    Span(NodeId, LogQuery),
    /// The match of a receive with its send.
    Receive(NodeId, Position),
    /// An account that lacks a send, although the one given had arrived by that moment.
    Overtaken(Beliefs, Moment, (Position, Position)),
}

impl Retries {
    pub fn cells(&self) -> Vec<&(NodeId, LogQuery)> {
        self.0
            .iter()
            .flat_map(|it| if let Retry::Cells(cells) = it { &cells[..] } else { &[] })
            .collect()
    }
}

impl<'w> Prover<'w> {
    /// Runs a check, and notes it if the graph is large and the check lacks a finding.
    pub fn or_retry<T>(
        &mut self,
        retry: impl FnOnce() -> Retry,
        check: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let wanted = self.wanted.len();
        let result = check(self);
        if self.wanted.len() > wanted && self.vertices.len() >= self.verifier.many_vertices {
            self.retries.push(retry());
        }
        result
    }

    /// On a blank graph: what those checks still lack.
    pub fn lacked_by(mut self, retries: &[Retry]) -> Vec<(NodeId, Task)> {
        let mut replays = Vec::new();
        for retry in retries {
            match *retry {
                Retry::Record(node, position) => {
                    replays.push((node, LogQuery::Replay { position }))
                }
                Retry::Cells(ref cells) => replays.extend(self.left_by_cells(cells)),
                Retry::Span(node, ref query) => replays.push((node, query.clone())),
                Retry::Receive(node, position) => {
                    self.record(node, position, None).and_then(|at| self.settle_receive(at));
                }
                Retry::Overtaken(ref beliefs, moment, arrived) => {
                    self.confront(beliefs, moment, Some(arrived), None);
                }
            }
        }
        let replays = replays.into_iter().unique().collect_vec();
        self.screen_all(&replays);
        for (node, query) in replays {
            self.verify_replay(node, query, None);
        }
        self.wanted
    }
}
