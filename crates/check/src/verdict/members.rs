//! Which nodes a question about the whole fleet covers.

use inquest_roster::{NodeId, Roster, Standing};

use super::graph::Graph;
use crate::LogQuery;
use crate::queries::Finding;

impl Graph<'_> {
    /// Every node but those that had retired before the window, or were in quarantine at its end.
    ///
    /// A quarantined node may be readmitted, and its log then covers the time in between. So that
    /// this changes no answer, what counts is the roster that most logs were under at that time.
    /// A log that began later has no say.
    pub fn fleet(&mut self) -> Vec<NodeId> {
        let (cluster, seal, scope) = (self.cluster, self.seal, self.question.scope);
        let reaches = |node, time| seal.row(node).is_some_and(|row| row.head.body.closed >= time);
        let members = cluster.roster().members();
        let members = members
            .filter(|(node, it)| it.standing != Standing::Retired || reaches(*node, scope.from));
        let mut nodes: Vec<_> = members.map(|(node, _)| node).collect();
        let bars = |roster: &Roster, node| {
            roster.member(node).is_some_and(|it| it.standing == Standing::Quarantined)
        };
        let was_barred = |node| cluster.rosters().versions().any(|roster| bars(roster, node));
        if !nodes.iter().any(|&node| was_barred(node)) {
            return nodes;
        }
        let mut rosters = Vec::new();
        for &node in nodes.iter().filter(|&&node| reaches(node, scope.to)) {
            let roster = match self.query(node, LogQuery::Version(scope.to), None) {
                Some(Finding::Version(_, None)) => continue,
                Some(&Finding::Version(version, _)) => cluster.rosters().version(version),
                _ => None,
            };
            rosters.push(roster.unwrap_or(cluster.roster()));
        }
        let is_barred =
            |node| 2 * rosters.iter().filter(|it| bars(it, node)).count() > rosters.len();
        nodes.retain(|&node| !was_barred(node) || !is_barred(node));
        nodes
    }
}
