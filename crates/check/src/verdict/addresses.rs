//! An address in a question: the prefix that it stands for, and the check that no other did.

use inquest_roster::{NodeId, Time};
use inquest_rules::Pattern;

use super::graph::Graph;
use crate::LogQuery;
use crate::queries::Finding;

impl<'w> Graph<'w> {
    /// The pattern with an address replaced by its longest match at the end of the window. Also
    /// gives the prefixes that the node must have lacked for that to be so.
    pub fn resolve(
        &mut self,
        node: NodeId,
        pattern: &'w Pattern,
    ) -> Option<(&'w Pattern, &'w [Pattern])> {
        if !pattern.address() {
            return Some((pattern, &[]));
        }
        match self.query(node, LogQuery::Resolve(Box::new(pattern.clone())), None)? {
            Finding::Resolved(resolved) => Some((&resolved.pattern, &resolved.others)),
            _ => None,
        }
    }

    /// Checks the node's index of some patterns that no vertex stands for, up to the window's end.
    pub fn verify_patterns<'p>(
        &mut self,
        node: NodeId,
        patterns: impl IntoIterator<Item = &'p Pattern>,
        from: Time,
    ) {
        for pattern in patterns {
            let trust = self.verify_span(node, pattern, from, self.question.scope.to, None);
            self.doubt_question(node, trust);
        }
    }
}
