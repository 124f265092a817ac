//! Tests what kept a tuple away until its deadline passed. That is in the past, so there is no cure.

use inquest_lookups::{Premises, WhyNotFinding, WhyNotQuery};
use inquest_roster::Time;
use inquest_rules::Tuple;
use itertools::Itertools;

use super::super::super::runner::{Edit, Runner, Stop};
use super::super::planning::Place;
use super::Tester;

/// How often the inputs that only the past has the rules read are taken in.
const MAX_REWINDS: usize = 4;

#[derive(Clone)]
pub(crate) struct Deadline {
    /// The vertex of the absence.
    pub at: usize,
    /// When the clock passed it.
    pub time: Time,
    /// The vertices of what was in the way then, or came only later. The absence is one if it was allowed then.
    pub causes: Vec<usize>,
}

impl Tester<'_, '_> {
    pub(super) fn try_at_deadlines(&mut self) -> Result<(), Stop> {
        for deadline in self.graph().why_not.tests.deadlines.clone() {
            for passed in self.each(|it| deadline.test(&mut it.runner)) {
                let passed = passed?;
                self.causes.iter_mut().for_each(|it| it.has_passed |= passed.contains(&it.at));
            }
        }
        Ok(())
    }
}

impl Deadline {
    /// The causes that decide whether the rules give or allow the tuple just before the tick: each alone, or with
    /// all others out of the way.
    fn test(&self, runner: &mut Runner) -> Result<Vec<usize>, Stop> {
        let graph = &mut *runner.graph;
        let Some(keys) = graph.pattern_of(self.at).cloned() else { return Ok(Vec::new()) };
        let missed = (graph.vertices[self.at].id.node(), keys);
        let lifts = self.causes.iter().filter_map(|&at| {
            let ((node, key), record) = graph.given_key(at).zip(graph.record_at(at))?;
            let is_late = record.time >= self.time;
            let done = record.entry.event().filter(|it| it.present).map(|it| &it.tuple);
            let before = graph.value_before(at);
            let [fault, lift] = if is_late { [before, done] } else { [done, before] };
            let edit = |to: Option<&Tuple>| Edit { node, key: key.clone(), to: to.cloned() };
            Some((at, edit(fault), edit(lift)))
        });
        let (lifts, mut then) = (lifts.collect_vec(), Vec::new());
        for _ in 0..MAX_REWINDS {
            let all = then.iter().chain(lifts.iter().map(|it| &it.2)).collect_vec();
            gives(runner, &missed, &all)?;
            then = self.rewound(runner);
        }
        let mut passed = Vec::new();
        if self.causes.contains(&self.at) && gives(runner, &missed, &then.iter().collect_vec())? {
            passed.push(self.at);
        }
        for (at, fault, lift) in &lifts {
            let all = then.iter().chain(lifts.iter().map(|it| &it.2)).collect_vec();
            for others in [then.iter().collect_vec(), all] {
                if gives(runner, &missed, &[&others[..], &[lift]].concat())?
                    != gives(runner, &missed, &[&others[..], &[fault]].concat())?
                {
                    passed.push(*at);
                }
            }
        }
        Ok(passed)
    }

    /// The edits that put the inputs which have been read back to just before the tick.
    fn rewound(&self, runner: &mut Runner) -> Vec<Edit> {
        let changes = runner.last_changes().into_iter().filter(|it| it.1.time >= self.time);
        let edits = changes.collect_vec().into_iter().filter_map(|(node, change)| {
            let keys = runner.program().pattern_of_key(change.key.key())?;
            let query = WhyNotQuery::LeftPremises(Box::new(keys), self.time.minus_ms(1));
            match runner.graph.why_not_query(node, query, Some(self.at))? {
                WhyNotFinding::LeftPremises(Premises::Given { rows, .. }, _) => {
                    Some(Edit { node, key: change.key.clone(), to: rows.first().cloned() })
                }
                _ => None,
            }
        });
        edits.collect()
    }
}

fn gives(runner: &mut Runner, (node, keys): &Place, edits: &[&Edit]) -> Result<bool, Stop> {
    runner.trial(edits)?;
    let is_allowed = runner.graph.is_choice_table(keys)
        && runner
            .ways(*node, keys, true)
            .ok_or(Stop::Unread)?
            .iter()
            .any(|it| it.obstacles.is_empty());
    Ok(is_allowed || runner.holds(*node, keys))
}
