//! The rules that were in force. A later change of rules must alter no answer about the past.

use inquest_roster::{NodeId, Time};
use inquest_rules::Program;

use super::graph::Graph;
use crate::queries::Finding;
use crate::{LogQuery, Task};

impl<'w> Graph<'w> {
    /// What holds for a question as a whole goes by the asked node's rules at the end of the window. If
    /// its log does not tell, the rest of the question meets the same gap.
    pub fn find_rules(&mut self) -> Option<()> {
        let (node, pattern) = self.question.subject.about();
        let node = node.filter(|_| self.cluster.only_program().is_none())?;
        let version = Task::Query(LogQuery::Version(self.question.scope.to));
        let Ok(Finding::Version(first, covering)) = self.find(node, &version)? else { return None };
        // A table that is newer than the window has only its first rules.
        let mut programs =
            (covering.unwrap_or(*first)..=u32::MAX).map_while(|it| self.cluster.program(it));
        self.rules =
            programs.find(|it| pattern.is_none_or(|keys| it.table(keys.table()).is_some()))?;
        Some(())
    }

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
