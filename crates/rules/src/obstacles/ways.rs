//! Each way of deriving a tuple, with everything that stops it. A tuple appears once all the
//! obstacles of any one way are lifted.

use foldhash::HashSet;
use inquest_roster::NodeId;

use super::{Obstacle, end_of};
use crate::evaluate::Reader;
use crate::expr::Slots;
use crate::plan::{Probe, Step};
use crate::rule::Check;
use crate::solve::{Scratch, Solver, Source};
use crate::{Derivation, Facts, Kind, Pattern, Program, RuleId, Support};

/// One rule, with one choice of the tuples that it could match.
#[derive(Clone, Debug)]
pub struct Way {
    /// None if this is a choice that the rules allow.
    pub obstacles: Vec<Obstacle>,
    /// The records that it had matched at its first obstacle.
    pub on: Support,
    /// The records that its counts found.
    pub counted: Support,
    /// A value that was asked for is computed from a missing tuple, so that lifting the obstacles
    /// may well give another.
    pub is_guess: bool,
    /// Some check needs the values of a missing tuple, and was left out.
    pub(super) is_partial: bool,
    pub rule: RuleId,
    /// As much of its head's key as was known at the first obstacle in the rule's body.
    pub keys: Option<Pattern>,
    /// The variables that the question gives.
    pub(super) bound: Slots,
    /// What a count found too few of.
    pub(super) short: Vec<Pattern>,
}

impl Way {
    pub(super) fn new(rule: RuleId, bound: Slots, on: Support) -> Self {
        let (obstacles, counted, is_guess, is_partial, short) = Default::default();
        Self { obstacles, on, counted, is_guess, is_partial, rule, keys: None, bound, short }
    }

    pub fn is_too_wide(&self) -> bool {
        self.obstacles.iter().any(|it| matches!(it, Obstacle::TooWide { .. }))
    }

    /// Whether a higher count would pass a condition that it fails.
    pub fn is_short(&self) -> bool {
        !self.short.is_empty()
    }

    pub fn missing(&self) -> impl Iterator<Item = &Pattern> {
        self.obstacles.iter().filter_map(|obstacle| match obstacle {
            Obstacle::Missing(pattern) | Obstacle::Unmet(pattern) => Some(pattern),
            _ => None,
        })
    }
}

impl Program {
    /// As [`Self::obstacles`], but for an explanation: with every obstacle of each way, and without
    /// the ways that were never in question. It may read more.
    ///
    /// Where a count is too low, there is also a way for each tuple that would raise it.
    pub fn ways<F: Facts>(
        &self,
        me: NodeId,
        pattern: &Pattern,
        facts: &mut F,
    ) -> Result<Vec<Way>, F::Error> {
        let reader = Reader::new(self, facts);
        let ways = self.ways_in(me, pattern, &reader);
        reader.finish(ways)
    }

    /// What has to be absent for a derivation to hold.
    pub fn negated_by<F: Facts>(
        &self,
        me: NodeId,
        derivation: &Derivation,
        facts: &mut F,
    ) -> Result<Vec<Pattern>, F::Error> {
        let (reader, mut scratch) = (Reader::new(self, facts), Scratch::default());
        let (rule, mut negated) = (self.rule(derivation.rule), Vec::new());
        if let Some((rule, key)) = rule.zip(self.pattern_of_key(derivation.tuple.key())) {
            let mut solver = Solver::new(rule, me, &reader, &mut scratch);
            if rule.head.assume(key.given(), rule.body.known, &mut solver.scratch.env).is_some() {
                solver.solve(&rule.by_key_in_log, |solver| {
                    if solver.derivation() != *derivation {
                        return;
                    }
                    for filter in &rule.body.filters {
                        if let Check::Not(rows) = &filter.check {
                            negated.push(self.wanted(rows, &solver.scratch.env));
                        }
                    }
                });
            }
        }
        reader.finish(negated)
    }

    /// Recurses once for each table that is counted, and no table is counted by its own rules.
    fn ways_in<F: Facts>(&self, me: NodeId, pattern: &Pattern, reader: &Reader<F>) -> Vec<Way> {
        let mut ways = self.search(me, pattern, reader, true);
        self.keep_furthest(me, pattern, reader, &mut ways);
        let mut raised = Vec::new();
        for way in &ways {
            let others =
                way.obstacles.iter().filter(|it| !matches!(it, Obstacle::Condition { .. }));
            let with = |more: Vec<_>| Way {
                obstacles: others.clone().cloned().chain(more).collect(),
                counted: Support::new(),
                ..way.clone()
            };
            for counted in &way.short {
                if self.table_at(counted.space()).kind == Kind::Derived {
                    let more = self.ways_in(me, counted, reader).into_iter();
                    raised.extend(more.map(|more| {
                        let mut way = with(more.obstacles);
                        way.on.extend(more.on);
                        way
                    }));
                } else if reader.list(counted.clone()).is_empty() {
                    raised.push(with(vec![Obstacle::Missing(counted.clone())]));
                } else {
                    raised.push(with(vec![Obstacle::TooFew(counted.clone())]));
                }
            }
        }
        ways.extend(raised);
        let mut seen = HashSet::default();
        ways.retain(|way| seen.insert((way.obstacles.clone(), way.on.clone())));
        ways
    }

    /// Runs the steps after the one that `failed`, as far as they can do without it.
    pub(super) fn go_on<S: Source>(
        &self,
        solver: &mut Solver<S>,
        plan: &[Step],
        failed: &Step,
        way: &mut Way,
    ) {
        let (end, filters) = (end_of(plan, failed), &solver.rule.body.filters);
        let bound = plan[..end - 1].iter().fold(way.bound, |bound, step| match step {
            Step::Join(probe) => bound | probe.atom.slots(),
            Step::Filter { filter, .. } => bound | filters[*filter].check.gives(),
        });
        let head = &solver.rule.head;
        let given = head.given(bound) & head.key_mask();
        way.keys = Some(head.pattern(self.table_at(head.space), given, &solver.scratch.env));
        self.run_rest(solver, plan, end, bound, way);
    }

    /// Recurses once for each plain atom.
    fn run_rest<S: Source>(
        &self,
        solver: &mut Solver<S>,
        plan: &[Step],
        first: usize,
        mut bound: Slots,
        way: &mut Way,
    ) {
        let body = &solver.rule.body;
        for (at, step) in plan.iter().enumerate().skip(first) {
            match step {
                Step::Join(planned) => {
                    let probe = Probe::new(&planned.atom, planned.place, bound);
                    // A wider lookup would ask after every tuple that the missing one might name.
                    if planned.given & !probe.given & probe.atom.key_mask() != 0 {
                        way.is_partial = true;
                    } else if solver.first(&probe).is_none() {
                        way.obstacles
                            .push(Obstacle::Missing(self.wanted(&probe, &solver.scratch.env)));
                    } else if probe.is_exact() {
                        return solver.each(&probe, |solver, _| {
                            self.run_rest(solver, plan, at + 1, bound | probe.atom.slots(), way);
                            false
                        });
                    }
                }
                Step::Filter { filter, .. } => {
                    let (check, needs) =
                        (&body.filters[*filter].check, body.filters[*filter].needs);
                    if needs & !bound != 0 {
                        way.is_partial = true;
                        way.is_guess |= check.gives() & way.bound != 0;
                    } else if solver.run(check, check.gives() & !bound != 0).is_some() {
                        bound |= check.gives();
                    } else {
                        self.note_failure(solver, plan, step, way);
                    }
                }
            }
        }
        for filter in body.filters.iter().filter(|filter| filter.needs & !bound == 0) {
            if let Check::Count { rows, .. } = &filter.check {
                solver.each(rows, |_, row| {
                    way.counted.push(row.position);
                    true
                });
            }
        }
    }
}
