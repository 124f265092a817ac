//! Trials for one record, where there is no burst to explain.

use foldhash::HashSet;

use super::undoing::Undoing;
use crate::TrailQuery;
use crate::queries::{Period, RACE_MS, TrailFinding};
use crate::verdict::graph::Graph;

impl Graph<'_> {
    /// Whether the input at the vertex `cause` has no bearing on the change `at` another. None if
    /// trials cannot tell.
    pub fn is_bystander(&mut self, cause: usize, at: usize) -> Option<bool> {
        let ((node, position), place) = (self.place_of(at)?, self.place_of(cause)?);
        let found = self.trail_query(node, TrailQuery::Transition(position), Some(at))?;
        let TrailFinding::Transition(Some(change)) = found else { return None };
        let since = self.step_at(cause)?.record.time.minus_ms(RACE_MS);
        let period = Period { since: since.max(self.question.scope.cutoff()), ..change.new.period };
        let named = HashSet::from_iter([place]);
        let (tried, _) =
            Undoing::new(self, at, change, period, named.clone())?.weigh(self, &named)?;
        Some(tried.bystanders.contains(&place))
    }
}
