//! Tests what holds a tuple up beside detours, as a link on a route does.
//!
//! A cure has such an input only together with the detours round it. So those are taken away first: all that
//! the nodes on the tuple's way have, and that it does not rest on.

use foldhash::HashSet;
use itertools::Itertools;

use super::super::super::runner::{Edit, Remedy, Stop};
use super::super::planning::Planner;
use super::Tester;

const FIRST_CURES: usize = 8;

impl Tester<'_, '_> {
    /// Tries the way that the tuple takes, and each that it takes when one of the first cures lacks an edit.
    pub(super) fn try_supports(&mut self) -> Result<(), Stop> {
        if !self.is_staying() {
            return Ok(());
        }
        self.try_support_without(Vec::new())?;
        for at in 0..FIRST_CURES {
            let cure = self
                .cures
                .get(at)
                .map(|it| it.0.clone())
                .filter(|it| it.len() > 1)
                .unwrap_or_default();
            for spared in 0..cure.len() {
                self.try_support_without([&cure[..spared], &cure[spared + 1..]].concat())?;
            }
        }
        Ok(())
    }

    fn try_support_without(&mut self, gone: Vec<Remedy>) -> Result<(), Stop> {
        if self.causes.iter().all(|it| it.has_passed) {
            return Ok(());
        }
        let (matches, _) = self.matches_after(&gone)?;
        let support = self.each(|planner| {
            let own =
                matches.iter().filter(|it| planner.asked().1.matches(it)).cloned().collect_vec();
            planner.runner.holders_of(&own)
        });
        let support = support.into_iter().flatten().map(|it| it.0).collect_vec();
        let nodes = support.iter().map(|it| it.node).unique().collect_vec();
        let given = self.each(|Planner { runner, .. }| {
            let given = nodes
                .iter()
                .flat_map(|&node| runner.given_at(node).into_iter().map(move |it| (node, it)));
            given.map(|(node, it)| Edit { node, key: it.key_only(), to: None }).collect_vec()
        });
        let needed: HashSet<_> = support.iter().collect();
        let detours =
            given.into_iter().flatten().filter(|it| !needed.contains(it)).map(Remedy::Edit);
        let detours = gone.into_iter().chain(detours).unique().collect_vec();
        if self.run(&detours)?.is_some() {
            return Ok(());
        }
        for own in support.iter().cloned().map(Remedy::Edit) {
            let Some(at) = self.undone_by(&own).find(|&at| !self.causes[at].has_passed) else {
                continue;
            };
            let cure = [std::slice::from_ref(&own), &detours].concat();
            if self.has_all_inputs() || self.needs_trials() {
                self.try_with_what_is_due(&[own], &cure)?;
            } else {
                // The detours alone are no cure, so the least cure within this one has the input too. To find
                // that would take a trial for each link of each node on the way.
                self.causes[at].has_passed = self.run(&cure)?.is_some();
            }
        }
        Ok(())
    }
}
