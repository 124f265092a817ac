//! Whether a key would have another value if a renewal had come.

use inquest_lookups::rise;
use inquest_rules::{Pattern, Tuple};
use itertools::Itertools;

use super::super::runner::{Edit, Runner, Stop};
use super::Values;
use crate::graph::Graph;

const UNTRIED: &str = "not every renewal that had run out could be tried, so one may be missing";

/// Trials in which the clocks are as they were at the result, so that nothing which ran out later hides a renewal.
struct Renewing<'g, 'w> {
    runner: Runner<'g, 'w>,
    then: Vec<Edit>,
    result: Vec<Tuple>,
    /// The vertex of each last renewal, with the edits that give it a higher number. The highest comes last.
    renewals: Vec<(usize, Vec<Edit>)>,
}

impl Graph<'_> {
    /// Those of some last renewals with a higher number in which the `asked` keys would be otherwise: alone, or beside
    /// others that would not do without it, as in a quorum.
    pub(crate) fn renewals_that_mattered(
        &mut self,
        root: usize,
        asked: &Pattern,
        mut renewals: Vec<usize>,
    ) -> Option<Vec<usize>> {
        let edit_of = |at: usize| {
            let (node, key) = self.given_key(at)?;
            Some(Edit { node, key, to: Some(self.record_at(at)?.entry.event()?.tuple.clone()) })
        };
        let lapses = self.deadlines.lapses.iter();
        let all = lapses.clone().map(|it| it.cause).chain(renewals.iter().copied()).unique();
        let then = lapses.filter_map(|it| it.tick).chain(all.clone());
        let then = then.sorted_by_key(|&it| self.place_of(it)).filter_map(edit_of).collect_vec();
        let all = all.filter_map(|at| Some((at, edit_of(at)?))).collect_vec();
        let (unsearched, names) = (self.unsearched, self.cluster.latest_program());
        let mut runner = Runner::as_logged(self, root, asked);
        let values = Values::met_by(&mut runner, asked);
        let higher = all.into_iter().filter_map(|(at, Edit { node, to, .. })| {
            let (last, rise_of) =
                (to?, |last: &Tuple, it: &Edit| rise(names, last, it.to.as_ref()?));
            let edits = values.instead_of(node, &last).into_iter();
            let edits = edits.filter(|it| rise_of(&last, it).is_some());
            Some((at, edits.sorted_by_key(|it| rise_of(&last, it)).collect()))
        });
        let (higher, result) = (higher.collect(), runner.trial(&then.iter().collect_vec()));
        let mut trials = result.map(|result| Renewing { runner, then, result, renewals: higher });
        let mut is_cut_short = false;
        renewals.retain(|&at| {
            let has_mattered = trials.as_mut().map_err(|it| *it).and_then(|it| it.has_mattered(at));
            is_cut_short |= has_mattered == Err(Stop::TooLong);
            has_mattered == Ok(true)
        });
        self.unsearched = unsearched;
        self.trails.limits.extend(is_cut_short.then(|| UNTRIED.to_owned()));
        self.wanted.is_empty().then_some(renewals)
    }
}

impl Renewing<'_, '_> {
    fn has_mattered(&mut self, at: usize) -> Result<bool, Stop> {
        let (own, others): (Vec<_>, Vec<_>) =
            self.renewals.iter().cloned().partition(|it| it.0 == at);
        let own = own.into_iter().flat_map(|it| it.1).collect_vec();
        for edit in &own {
            if self.alters(&[edit])? {
                return Ok(true);
            }
        }
        for edit in &own {
            let value = |it: &Edit| it.to.as_ref().map(|it| it.value().to_vec());
            let alike = others.iter().filter_map(|(_, all)| {
                all.iter().find(|it| value(it) == value(edit)).or(all.last())
            });
            if self.tips_with(edit, &alike.collect_vec())? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether one renewal alters the result beside as many `others` as do not.
    fn tips_with(&mut self, own: &Edit, others: &[&Edit]) -> Result<bool, Stop> {
        if others.is_empty() || !self.alters(&[others, &[own]].concat())? {
            return Ok(false);
        }
        let mut renewed = Vec::new();
        for &other in others {
            renewed.push(other);
            if self.alters(&renewed)? {
                renewed.pop();
            } else if self.alters(&[&renewed[..], &[own]].concat())? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn alters(&mut self, renewals: &[&Edit]) -> Result<bool, Stop> {
        let edits = self.then.iter().chain(renewals.iter().copied()).collect_vec();
        match self.runner.trial(&edits) {
            // A log that cannot be read is a gap already.
            Err(Stop::Unread) => Ok(false),
            rows => Ok(rows? != self.result),
        }
    }
}
