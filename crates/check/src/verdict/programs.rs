//! The rules that were in force. A later change of rules must alter no answer about the past.

use inquest_roster::{NodeId, Time};
use inquest_rules::Program;

use super::graph::Graph;
use crate::LogQuery;
use crate::queries::Finding;

impl<'w> Graph<'w> {
    /// The rules that `node` was under at `time`. As with [`Graph::query`], none means that a finding
    /// is wanted, or that a gap has been listed under the vertex.
    pub fn program_at(
        &mut self,
        node: NodeId,
        time: Time,
        under: Option<usize>,
    ) -> Option<&'w Program> {
        let cluster = self.cluster;
        if let Some(program) = cluster.only_program() {
            return Some(program);
        }
        let Finding::Version(first, covering) = self.query(node, LogQuery::Version(time), under)?
        else {
            return None;
        };
        let program = cluster.program(covering.unwrap_or(*first)).map(|program| &**program);
        if program.is_none() {
            self.unsealed_earlier(node, under);
        }
        program
    }

    /// The same for each of many nodes, from their notes where those tell.
    pub fn programs_at(
        &mut self,
        nodes: &[NodeId],
        time: Time,
        under: Option<usize>,
    ) -> Vec<Option<&'w Program>> {
        let cluster = self.cluster;
        if let Some(program) = cluster.only_program() {
            return vec![Some(program); nodes.len()];
        }
        let Some(chains) = self.chains_at(time) else { return vec![None; nodes.len()] };
        let program = |&node: &NodeId| {
            let noted =
                chains.roster_version(node, time).and_then(|version| cluster.rules(version));
            noted.map(|(program, _)| program).or_else(|| self.program_at(node, time, under))
        };
        nodes.iter().map(program).collect()
    }
}
