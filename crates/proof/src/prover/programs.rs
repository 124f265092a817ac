//! The rules and the timing that a node was under.

use inquest_lookups::{Finding, LogQuery, Task};
use inquest_roster::{NodeId, Time};
use inquest_rules::Program;
use inquest_sealed::cluster::longest_transit_ms;

use super::Prover;

impl<'w> Prover<'w> {
    /// The roster version of a node at the end of the window. It lists no gap.
    pub fn logged_version(&mut self, node: NodeId) -> Option<u32> {
        let task = Task::Query(LogQuery::Version(self.question.scope.to));
        let Ok(Finding::Version(first, covering)) = self.find(node, &task)? else { return None };
        Some(covering.unwrap_or(*first))
    }

    /// The longest hold time that a node knew at the end of the window. If its log does not tell, the
    /// caller meets the same gap.
    pub(crate) fn longest_hold_at(&mut self, node: NodeId) -> u64 {
        let sealed = self.seal.row(node).map_or(u32::MAX, |row| row.head.roster_version);
        self.cluster.unraised_hold_ms(sealed).unwrap_or_else(|| {
            self.cluster.longest_hold_ms(self.logged_version(node).unwrap_or(sealed))
        })
    }

    pub fn longest_transit_at(&mut self, node: NodeId) -> u64 {
        longest_transit_ms(self.longest_hold_at(node))
    }

    /// The rules that `node` was under at `time`. As with [`Prover::query`], none means that a finding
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
        let Some(versions) = self.versions_at(time) else { return vec![None; nodes.len()] };
        let program = |&node: &NodeId| {
            let noted = versions.of(node).and_then(|version| cluster.rules(version));
            noted.map(|(program, _)| program).or_else(|| self.program_at(node, time, under))
        };
        nodes.iter().map(program).collect()
    }
}
