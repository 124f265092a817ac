//! Trials for one record, where those of a burst do not apply.

use foldhash::HashSet;
use inquest_lookups::{Finding, LogQuery, Period, QUIET_MS, RACE_MS, TrailFinding, TrailQuery};
use inquest_roster::Format;
use inquest_rules::Slice;
use inquest_sealed::Follow;
use itertools::Itertools;

use super::Causes;
use super::search::Place;
use super::undoing::WhyTrials;
use crate::graph::Graph;

impl Graph<'_> {
    /// Whether a trail is verified and leads to an input past no choice. Unless that `has_raced` another,
    /// it must start in a table that [needs trials](inquest_rules::Program::needs_trials). The answers
    /// that were saved about older blocks lack the pages for those.
    pub fn can_be_tried(&self, trail: &[usize], has_raced: bool) -> Option<()> {
        let (step, cause) = (self.step_at(*trail.first()?)?, self.direct_cause(trail)?);
        let (table, version) = (step.record.entry.event()?.tuple.table(), step.roster_version);
        (trail.last() == Some(&cause)
            && self.is_event(cause)
            && self.first_doubt(trail).is_none()
            && self.wanted.is_empty()
            && self.cluster.rosters().has_format(version, Format::Third)
            && (has_raced || self.cluster.program(version)?.needs_trials(table)))
        .then_some(())
    }

    /// If trials show that a trail's cause has no bearing on its start, the causes that they find.
    pub fn instead_of_cause(&mut self, trail: &[usize]) -> Option<Vec<Place>> {
        let ((&start, &cause), gaps) = (trail.first().zip(trail.last())?, self.gaps.len());
        let ((node, position), place) = (self.place_of(start)?, self.place_of(cause)?);
        let found = self.trail_query(node, TrailQuery::Transition(position), Some(start))?;
        let TrailFinding::Transition(Some(change)) = found else { return None };
        let since = self.step_at(cause)?.record.time.minus_ms(RACE_MS);
        let period = Period { since: since.max(self.question.scope.cutoff()), ..change.new.period };
        let named = HashSet::from_iter([place]);
        // Trials that cannot tell leave the trail as it is, which is true without them.
        let undoing = WhyTrials::new(self, start, change, period, named.clone())?;
        let had_passed = self.trails.tests.passed.contains(&place);
        let (limits, outcome) = (self.trails.limits.clone(), undoing.weigh(self, &named));
        // They end while news is still on its way, so they may keep a cause that makes no settled difference.
        if !had_passed {
            self.trails.tests.passed.remove(&place);
        }
        let Some((tried, _)) = outcome else {
            self.trails.limits = limits;
            return None;
        };
        let is_idle = tried.bystanders.contains(&place) && self.gaps.len() == gaps;
        let roots = is_idle.then(|| tried.roots.into_iter().sorted().collect_vec())?;
        // Changes that would have done in its place, but came only afterwards, did not set it off.
        let times = roots.iter().filter_map(|&(node, position)| {
            match self.query(node, LogQuery::step(position), Some(start))? {
                Finding::Step(step) => Some(step.record.time),
                _ => None,
            }
        });
        let first = times.min();
        (first <= Some(self.step_at(start)?.record.time)).then_some(roots)
    }

    /// Whether the causes of two trails came together at one node. The two ends of a cut link do not.
    fn have_raced(&self, one: &[usize], other: &[usize]) -> Option<bool> {
        let [one, other] = [*one.last()?, *other.last()?];
        let apart = self.step_at(one)?.record.time.0.abs_diff(self.step_at(other)?.record.time.0);
        Some(apart < RACE_MS && self.vertices[one].id.node() == self.vertices[other].id.node())
    }

    /// For `why-late`. Of several changes that raced, the trail leads to one that the result may not have needed.
    pub(super) fn weigh_late(&mut self) -> Option<()> {
        let root = self.root.filter(|_| self.question.follow() == Follow::Triggers)?;
        let trail = self.trails_of(root);
        self.can_be_tried(&trail, false)?;
        let (step, cause) = (self.step_at(root)?, *trail.last()?);
        let (node, time) = (self.vertices[cause].id.node(), self.step_at(cause)?.record.time);
        let program = self.cluster.program(step.roster_version)?;
        let asked = program.pattern_of_key(step.record.entry.event()?.tuple.key())?;
        let since = time.minus_ms(RACE_MS).max(self.question.scope.cutoff());
        let period =
            Period { since, until: step.record.time.plus_ms(QUIET_MS).min(self.question.scope.to) };
        // Within one node, a trigger is the change that gave the tuple.
        let has_crossed = trail.iter().any(|&at| self.vertices[at].id.node() != node);
        // A loop can keep a value going after a change anywhere has ended it.
        let (position, mut has_raced) =
            (self.place_of(cause)?.1, has_crossed && step.is_in_loop(self.cluster));
        for keys in Slice::new(&[program], &[asked]).given().into_iter().filter(|_| has_crossed) {
            let query = TrailQuery::Courses(Box::new((keys, period)));
            if let Some(TrailFinding::Courses(courses)) = self.trail_query(node, query, Some(cause))
            {
                for turns in courses.values().map(|it| &it.turns) {
                    match turns.iter().position(|it| it.position == position) {
                        // Trials would take a cause that has been undone since for idle.
                        Some(own) if own + 1 < turns.len() => return None,
                        Some(_) => {}
                        None => has_raced |= turns.iter().any(|it| it.time < time.plus_ms(RACE_MS)),
                    }
                }
            }
        }
        let mut causes = has_raced.then(Causes::default)?;
        self.weigh_ends(&mut causes, &[root]);
        self.trails.others.push(causes);
        Some(())
    }

    /// A burst that ended as it began leaves no difference to try. So each of its `ends` is tried by itself.
    pub(super) fn weigh_ends(&mut self, causes: &mut Causes, ends: &[usize]) {
        let (mut idle, mut needed) = (Vec::new(), Vec::new());
        for &end in ends {
            let trail = self.trails_of(end);
            let has_raced =
                causes.ways.iter().any(|way| self.have_raced(way, &trail) == Some(true));
            let instead =
                self.can_be_tried(&trail, has_raced).and_then(|()| self.instead_of_cause(&trail));
            let instead = instead.unwrap_or_default();
            if instead.is_empty() { &mut needed } else { &mut idle }.extend(trail.last().copied());
            for place in instead {
                self.add_cause(causes, vec![(place, &[])], end, true, true);
                self.note_leap(end, place, true);
            }
        }
        causes.idle.extend(idle.into_iter().filter(|it| !needed.contains(it)));
    }
}
