//! Whether a key would have another value if a renewal had come.

use inquest_lookups::rise;
use inquest_rules::Pattern;
use itertools::Itertools;

use super::super::runner::{Edit, Runner};
use super::Values;
use crate::graph::Graph;

impl Graph<'_> {
    /// Those of some last renewals with a higher number in which the `asked` keys would be otherwise. The clocks are
    /// as they were at the result, so that nothing which ran out later hides one.
    pub(crate) fn renewals_that_mattered(
        &mut self,
        root: usize,
        asked: &Pattern,
        mut renewals: Vec<usize>,
    ) -> Option<Vec<usize>> {
        let edit_of = |graph: &Self, at: usize| {
            let (node, key) = graph.given_key(at)?;
            Some(Edit { node, key, to: Some(graph.record_at(at)?.entry.event()?.tuple.clone()) })
        };
        let lapses =
            self.deadlines.lapses.iter().flat_map(|it| it.tick.into_iter().chain([it.cause]));
        let then = lapses.chain(renewals.iter().copied()).sorted_by_key(|&it| self.place_of(it));
        let then = then.filter_map(|it| edit_of(self, it)).collect_vec();
        let (unsearched, names) = (self.unsearched, self.cluster.latest_program());
        let mut runner = Runner::as_logged(self, root, asked);
        let values = Values::met_by(&mut runner, asked);
        let result = runner.trial(&then.iter().collect_vec()).ok();
        renewals.retain(|&at| {
            let Some(Edit { node, to: Some(last), .. }) = edit_of(&runner.graph, at) else {
                return false;
            };
            let mut renewed = values.instead_of(node, &last).into_iter();
            renewed.any(|edit| {
                edit.to.as_ref().is_some_and(|it| rise(names, &last, it).is_some())
                    && runner
                        .trial(&then.iter().chain([&edit]).collect_vec())
                        .ok()
                        .zip(result.as_ref())
                        .is_some_and(|(rows, result)| rows != *result)
            })
        });
        self.unsearched = unsearched;
        self.wanted.is_empty().then_some(renewals)
    }
}
