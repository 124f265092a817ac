//! Where no input is to blame, but the rules: they refuse the thing, or they have changed.

use inquest_lookups::{WhyNotFinding, WhyNotQuery, WhyNotStart};
use inquest_rules::{Pattern, Program};
use inquest_sealed::answer::Outcome;
use inquest_sealed::cap::Cap;
use itertools::Itertools;

use super::Reason;
use super::runner::{Edit, Runner, Stop};
use crate::graph::Graph;

const VERSIONS: Cap = Cap::new(4, "only the last {} changes of its rules were tried");
const UNTRIED: &str = "its earlier rules could not be tried, so their change may be a cause";

impl<'w> Graph<'w> {
    /// The nearest absence at which a condition turns the asked thing down, and whether nothing else has a say
    /// in that condition. One on a path only keeps it from going in a loop.
    pub(super) fn refused_at(&self) -> Option<(usize, bool)> {
        let subject = self.subject();
        let refusals = self.why_not.refusals.iter().filter_map(|&(at, has_arrived, ref values)| {
            let is_final = values.iter().all(|it| subject.contains(it));
            ((has_arrived || is_final) && self.mentions(at, &subject)).then_some((
                !has_arrived,
                at,
                is_final,
            ))
        });
        refusals.min().map(|(_, at, is_final)| (at, is_final))
    }

    /// Another node has had the thing, and no input would bring it here.
    pub(super) fn blame_refusal(&mut self) -> Option<()> {
        let (at, is_final) = self.refused_at()?;
        let first = (is_final || self.root != Some(at)).then_some((Reason::Condition, at));
        let own = self.why_not.reasons.iter().map(|it| (Reason::NeverWired, it.2));
        self.why_not.reasons = first
            .into_iter()
            .chain(own)
            .map(|(reason, at)| (reason, Outcome::Filtered, at))
            .collect();
        Some(())
    }

    /// Names the last change of rules before which they would give the tuple, from the present inputs or with
    /// the other causes undone.
    pub(super) fn blame_new_rules(&mut self, root: usize, outset: &WhyNotStart) -> Option<()> {
        let (node, asked) = (self.vertices[root].id.node(), self.pattern_of(root)?.clone());
        let mut changes = Vec::new();
        for (version, old) in self.rules_before(outset.roster_version, &asked) {
            match self.why_not_query(node, WhyNotQuery::Upgrade(version), Some(root))? {
                &WhyNotFinding::Upgrade(Some(position)) => changes.push((position, old)),
                _ => break,
            }
        }
        changes.first()?;
        let (unsearched, mut found) = (self.unsearched, None);
        let causes = self.why_not.reasons.iter().filter(|it| self.step_at(it.2).is_some());
        let causes = causes.filter_map(|it| self.given_keys(it.2)).collect_vec();
        let ended = self.ended();
        let mut runner = Runner::of(self, root, &asked, outset.is_recursive);
        let gives = |runner: &mut Runner<'_, 'w>, rules, edits: &[Edit]| {
            let rows = runner.trial_under(rules, &edits.iter().collect_vec());
            runner.graph.trails.limits.extend((rows == Err(Stop::TooLong)).then(|| UNTRIED.into()));
            rows.is_ok_and(|rows| rows.iter().any(|row| asked.matches(row)))
        };
        let is_due = gives(&mut runner, None, &[]);
        let undone = causes.iter().filter_map(|(node, key)| {
            let (node, change) = ended.and_then(|_| runner.last_change(*node, key))?;
            let since = change.history.iter().rfind(|it| Some(it.0) >= ended);
            let to = since.or(change.history.first())?.2.clone();
            Some(Edit { node, key: change.key.clone(), to })
        });
        let mut undone = undone.collect_vec();
        if !undone.is_empty() && gives(&mut runner, None, &undone) {
            undone.clear();
        }
        for (count, (position, old)) in (1..).zip(changes).filter(|_| !is_due) {
            let graph = &mut *runner.graph;
            if found.is_some()
                || VERSIONS.is_exceeded_by(count, graph.cluster, &mut graph.trails.limits)
            {
                break;
            }
            let is_cure = gives(&mut runner, Some(old), &[])
                || !undone.is_empty() && gives(&mut runner, Some(old), &undone);
            found = is_cure.then_some((position, old));
        }
        self.unsearched = unsearched;
        let first = self.vertices.len();
        let (position, old) = found.filter(|_| self.wanted.is_empty())?;
        let upgrade = self.cause(root, position)?;
        self.why_not.tests.old_rules = Some(old);
        self.expand_from(first);
        self.note_tentative(first);
        // If the tuple has stood under the new rules, what ended it comes first.
        let time = |at| self.step_at(at).map(|it| it.record.time);
        let has_ended_it = |at| time(upgrade) < time(at) && time(at) <= self.ended();
        let place =
            self.why_not.reasons.iter().rposition(|it| has_ended_it(it.2)).map_or(0, |at| at + 1);
        let reasons = &mut self.why_not.reasons;
        for lacking in reasons.iter_mut().filter(|it| it.0 == Reason::NeverGiven) {
            (lacking.0, lacking.1) = (Reason::NeverWired, Outcome::Filtered);
        }
        reasons.insert(place, (Reason::Replaced, Outcome::Filtered, upgrade));
        Some(())
    }

    /// Each roster version up to the `last` that changed a rule under some keys, with the rules before it. The
    /// latest comes first.
    fn rules_before(&self, last: u32, keys: &Pattern) -> Vec<(u32, &'w Program)> {
        let cluster = self.cluster;
        let programs = (0..=last).rev().filter_map(|it| Some((it, &**cluster.program(it)?)));
        let changes = programs.tuple_windows().filter(|&((_, new), (_, old))| {
            !std::ptr::eq(new, old)
                && self.slice(keys).keys().any(|it| !new.has_same_rules(old, it.table()))
        });
        changes.map(|((version, _), (_, old))| (version, old)).collect()
    }
}
