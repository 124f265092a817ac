//! Saves building a large graph again for each round of a dispute.
//!
//! This only asks for findings early. No verdict is ever made from its graph.

use inquest_roster::{NodeId, Position};
use itertools::Itertools;

use super::graph::{Graph, Id};
use crate::Task;

/// A graph is built again whole unless it has this many vertices, and few of them lack a finding.
const LARGE_VERTICES: usize = 4096;
const VERTICES_PER_RETRY: usize = 4;

impl Graph<'_> {
    /// The records that lacked a finding, if it pays to try those alone.
    pub fn worth_retrying(&self) -> Vec<(NodeId, Position)> {
        let size = self.vertices.len();
        if size < LARGE_VERTICES.max(VERTICES_PER_RETRY * self.unfinished.len()) {
            return Vec::new();
        }
        let record = |&at: &usize| match self.vertices[at].id {
            Id::Record(node, position) => Some((node, position)),
            _ => None,
        };
        self.unfinished.iter().unique().filter_map(record).collect()
    }

    /// On an empty graph: what those records still lack.
    pub fn lacked_by(mut self, records: &[(NodeId, Position)]) -> Vec<(NodeId, Task)> {
        records.iter().for_each(|&(node, position)| _ = self.record(node, position, None));
        self.check_records(0);
        for at in 0..self.vertices.len() {
            self.expand_record(at, self.vertices[at].id.node());
        }
        self.wanted
    }
}
