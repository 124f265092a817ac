//! `why`: the window's bursts, and the changes from which their trails start.

use inquest_roster::NodeId;
use inquest_rules::Pattern;

use super::graph::Graph;
use crate::TrailQuery;
use crate::queries::TrailFinding;

impl<'w> Graph<'w> {
    pub fn start_at_burst(&mut self, node: NodeId, pattern: &'w Pattern) -> Option<()> {
        self.start_at_change(node, pattern, None);
        let query = TrailQuery::Bursts(Box::new(self.resolved(node, pattern)?.clone()));
        let TrailFinding::Bursts(bursts) = self.trail_query(node, query, None)? else {
            return None;
        };
        self.trails.bursts = Some(bursts);
        for burst in bursts.explained() {
            let ends = [burst.last, burst.first].map(|position| self.record(node, position, None));
            let ends: Vec<_> = ends.into_iter().flatten().collect();
            self.starts.extend(&ends);
            self.trails.burst_ends.push(ends);
        }
        Some(())
    }
}
