//! Finds the number that an input needs where no guess does: one that solves an equation, or lies in a range.
//!
//! Between two numbers for which the conditions fail in different ways, there may be one for which none fails.
//! So such an interval is halved.

use std::cmp::Ordering;

use inquest_rules::{Obstacle, Tuple, Value};
use itertools::Itertools;

use super::super::runner::Edit;
use super::equated::Budget;
use super::planning::Place;
use super::{Part, Trials};

/// At how many absences the failed conditions are watched.
const MAX_WATCHED: usize = 8;
/// The ends of the first intervals, besides the number that stands.
const ENDS: [u64; 4] = [0, 1 << 20, 1 << 44, 1 << 62];
/// A remainder goes up and down, so for one the numbers up to this are tried in turn.
const MAX_REMAINDER: u64 = 256;

/// For each way that only conditions stop, those, and which of their sides is larger.
type Failures = Vec<Vec<(String, Option<Ordering>)>>;

/// Ends the search for one number.
enum End {
    Cured(Edit),
    OutOfWork,
}

/// One number of a standing input.
struct Unknown<'a> {
    edit: &'a Edit,
    now: &'a Tuple,
    column: usize,
    watched: &'a [Place],
}

impl Trials<'_, '_> {
    /// Tries the standing inputs that have been no cure with any other value.
    pub(super) fn try_solved_values(&mut self) -> Option<()> {
        let (program, graph) = (self.runner.program(), &*self.runner.graph);
        program.needs_trials(self.asked.table()).then_some(())?;
        let refused = graph.why_not.refusals.iter().map(|it| it.0).unique().take(MAX_WATCHED);
        let refused = refused
            .filter_map(|at| Some((graph.vertices[at].id.node(), graph.pattern_of(at)?.clone())));
        let mut watched = refused.collect_vec();
        watched.first()?;
        watched.push((self.runner.node(), self.asked.clone()));
        let (watched, mut budget) =
            (watched.into_iter().unique().collect_vec(), self.value_budget());
        for at in self.order() {
            let Some((node, change)) = self.suspects[at].change.clone() else { continue };
            let Some(now) = &change.now else { continue };
            let edit = Edit { node, key: change.key.clone(), to: None };
            let columns = &program.table(now.table())?.columns;
            let values = program.values(now).into_iter().enumerate();
            for (column, value) in values.filter(|it| !columns[it.0].is_key) {
                let Some(Value::Int(held)) = value else { continue };
                if self.suspects[at].part <= Part::WithOtherValue {
                    break;
                }
                let unknown = Unknown { edit: &edit, now, column, watched: &watched };
                match self.solve(&unknown, held, &mut budget) {
                    Err(End::Cured(edit)) => {
                        self.suspects[at].edits.push(edit);
                        self.note(&[(at, self.suspects[at].edits.len() - 1)], Part::WithOtherValue);
                    }
                    Err(End::OutOfWork) => return None,
                    Ok(()) => {}
                }
            }
        }
        Some(())
    }

    fn solve(&mut self, unknown: &Unknown, held: u64, budget: &mut Budget) -> Result<(), End> {
        let mut probe = |number| Ok((number, self.failures_with(unknown, number, budget)?));
        let ends: Vec<_> =
            ENDS.into_iter().chain([held]).sorted().dedup().map(&mut probe).try_collect()?;
        let has_remainder =
            ends.iter().flat_map(|it| it.1.iter().flatten()).any(|it| it.0.contains('%'));
        if has_remainder {
            return (1..MAX_REMAINDER).try_for_each(|number| probe(number).map(drop));
        }
        let mut intervals = ends.into_iter().tuple_windows().collect_vec();
        intervals.reverse();
        while let Some((low, high)) = intervals.pop() {
            if low.1 != high.1 && low.0 + 1 < high.0 {
                let middle = probe(low.0.midpoint(high.0))?;
                intervals.extend([(middle.clone(), high), (low, middle)]);
            }
        }
        Ok(())
    }

    fn failures_with(
        &mut self,
        unknown: &Unknown,
        number: u64,
        budget: &mut Budget,
    ) -> Result<Failures, End> {
        let program = self.runner.program();
        let mut values = program.values(unknown.now).into_iter().flatten().collect_vec();
        values[unknown.column] = Value::Int(number);
        let to = program.tuple(unknown.now.table(), &values).ok().or(Some(unknown.now.clone()));
        let edit = Edit { to, ..unknown.edit.clone() };
        if !self.may_try(budget) {
            return Err(End::OutOfWork);
        } else if self.is_cured_by(std::slice::from_ref(&edit)) == Ok(true) {
            return Err(End::Cured(edit));
        }
        let ways = unknown.watched.iter().flat_map(|(node, it)| self.runner.ways(*node, it, true));
        let condition = |obstacle| match obstacle {
            Obstacle::Condition { text, order, .. } => Some((text, order)),
            _ => None,
        };
        let failures =
            ways.flatten().filter_map(|way| way.obstacles.into_iter().map(condition).collect());
        Ok(failures.sorted().collect())
    }
}
