//! Leads that trials on the fleet's notes add to those that the logs lead to. Each takes one lookup.
//!
//! | the trials are about                    | they count if                                                |
//! |-----------------------------------------|--------------------------------------------------------------|
//! | the asked key                           | they account for its bursts, or end as its value's way does  |
//! | that key in a fleet without the liars   | they end with its value                                      |
//! | that key at a liar on the trail         | always                                                       |

use inquest_lookups::{Burst, Finding, LogQuery, QUIET_MS};
use inquest_proof::Trust;
use inquest_roster::{NodeId, Position};
use itertools::Itertools;

use super::Break;
use crate::differences::HonestRun;
use crate::draft::is_self_reported;
use crate::graph::Graph;

impl<'w> Graph<'w> {
    /// Adds the changes that some runs take.
    pub(super) fn add_leads_of(&mut self, runs: &mut [HonestRun<'w>], under: usize) {
        for run in runs {
            let needed = self.needed_by(run, true);
            self.add_leads(needed.unwrap_or_default(), under);
        }
    }

    /// Adds what would have changed the asked key at a liar.
    pub(super) fn add_leads_at_liar(&mut self, at: &Break) -> Option<()> {
        let (burst, ends) = at.dates.and_then(|_| self.burst_around(at))?;
        let run = self.run_at(at.under, (burst, &ends), &[])?;
        self.add_leads_of(&mut [run], at.under);
        Some(())
    }

    /// Trials with pinned messages see nothing behind those, and no trail leads to a false condition of the
    /// new value, or to the loss of a backup.
    pub(super) fn add_leads_beside_liars(&mut self) -> Option<()> {
        let bursts = self.trails.bursts.filter(|_| !self.ends_in_a_hunt())?;
        let (main, change) = bursts.main().and_then(|it| Some((it, it.transition.as_ref()?)))?;
        let liars = self.faults.iter().map(|it| it.0.node).filter(|&it| self.has_lied(it));
        let mut liars = liars.sorted().dedup().collect_vec();
        if liars.is_empty() || !change.is_in_loop || change.before == change.after {
            return None;
        }
        let index = bursts.explained().position(|it| std::ptr::eq(it, main))?;
        let (ends, after) = (self.trails.burst_ends[index].clone(), change.after.as_ref());
        let way = after.map(|it| self.nodes_in(it));
        let has_passed_one = way.iter().flatten().any(|it| liars.contains(it));
        liars.retain(|_| !has_passed_one);
        let last = *ends.first()?;
        let mut run = self.run_at(last, (main, &ends), &liars)?;
        let is_alike = match has_passed_one {
            true => run.ends_dead_value || run.last.as_ref().map(|it| self.nodes_in(it)) == way,
            false => run.last.as_ref() == after,
        };
        let mut needed = Vec::new();
        // The window may have opened before the dead value's source came.
        if has_passed_one && run.ends_dead_value {
            let (causes, way) = (self.places_of_causes(), way.unwrap_or_default());
            needed = run.needed()?.withdrawals;
            needed.retain(|it| way.contains(&it.0) && !causes.contains(it));
        }
        needed.extend(
            is_alike.then(|| self.needed_by(&mut run, false)).flatten().into_iter().flatten(),
        );
        self.add_leads(needed, self.first_false_step().unwrap_or(last));
        Some(())
    }

    fn first_false_step(&self) -> Option<usize> {
        self.vertices.iter().position(|it| matches!(*it.trust, Trust::Faulty(_)))
    }

    /// Without those that only a broken trail leads to.
    pub fn places_of_causes(&self) -> Vec<(NodeId, Position)> {
        let (sound, broken): (Vec<_>, Vec<_>) =
            self.trails.from.values().partition(|it| self.first_doubt(it).is_none());
        let is_linked = |at: &usize| {
            sound.iter().any(|it| it.contains(at)) || !broken.iter().any(|it| it.contains(at))
        };
        let causes = self.root_causes(&self.cause_paths());
        causes.into_iter().filter(is_linked).filter_map(|at| self.place_of(at)).collect()
    }

    /// The changes that a run takes and that are no causes, the lasting ones first.
    fn needed_by(
        &mut self,
        run: &mut HonestRun<'w>,
        with_passing: bool,
    ) -> Option<Vec<(NodeId, Position)>> {
        // The logs show what set a new value off, and the trials would add all of its conditions.
        if run.first.is_none() && !self.is_in_large_fleet() {
            return None;
        }
        run.name(self.places_of_causes());
        let needed = run.needed();
        run.doubt_hidden(self);
        let (mut changes, passing) = needed.map(|it| (it.lasting, it.passing))?;
        changes.extend(passing.into_iter().filter(|_| with_passing));
        changes.retain(|it| !run.has_named(it));
        Some(changes)
    }

    /// A liar's notes can have a change that its log does not.
    fn add_leads(&mut self, changes: Vec<(NodeId, Position)>, under: usize) {
        for (node, position) in changes {
            if let Some(Finding::Step(step)) =
                self.query(node, LogQuery::step(position), Some(under))
                && is_self_reported(&step.record.entry)
            {
                self.follow_lead(node, position, under);
            }
        }
    }

    /// The burst whose trials cover a break, with its ends.
    fn burst_around(&self, at: &Break) -> Option<(&'w Burst, Vec<usize>)> {
        let program = self.cluster.latest_program();
        let about = program.pattern_values(&at.key);
        let bursts = self.trails.bursts?.explained().zip(&self.trails.burst_ends);
        let covering = bursts.filter_map(|(burst, ends)| {
            let change = burst.transition.as_ref().filter(|it| it.is_in_loop)?;
            let mut key = program.pattern_values(&change.keys).into_iter().filter(Option::is_some);
            let is_near = (change.from.minus_ms(QUIET_MS)..=change.to).contains(&at.time);
            let covers = change.spans_window && self.question.scope.from <= at.time || is_near;
            (covers
                && !change.keys.is_message()
                && !ends.is_empty()
                && key.all(|it| about.contains(&it)))
            .then_some((change.spans_window, burst, ends))
        });
        covering.max_by_key(|it| it.0).map(|(_, burst, ends)| (burst, ends.clone()))
    }
}
