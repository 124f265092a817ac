//! A few guesses do for a value that is compared by size. One that has to equal another input's is tried
//! with each value of those.

use foldhash::HashMap;
use inquest_rules::{Kind, Program, TableId, Tuple, Value};
use inquest_sealed::cap::Cap;
use itertools::Itertools;

use super::super::runner::Edit;
use super::Trials;

const VALUES: Cap = Cap::new(
    16_384,
    "only {} other values of inputs were tried, so an input that is in the way may be missing",
);
/// The part of the work that is left which they may take.
const WORK_SHARE: usize = 4;

/// For one search among the values of inputs.
pub(super) struct Budget {
    tried: usize,
    most_work: usize,
}

impl Trials<'_, '_> {
    /// Adds to what is wanted of each standing input such a value, if it is a cure alone.
    pub(super) fn want_equated_values(&mut self) -> Option<()> {
        let (program, mut budget) = (self.runner.program(), self.value_budget());
        let (rows, mut by_column) = (self.runner.tuples(), HashMap::default());
        for at in self.order() {
            let Some((node, change)) = self.suspects[at].change.clone() else { continue };
            let Some(now) = &change.now else { continue };
            let (table, held) = (program.table(now.table())?, program.values(now));
            for place in table.columns.iter().positions(|it| !it.is_key) {
                let values = by_column.entry((table.id, place));
                for value in values.or_insert_with_key(|&it| equated(program, &rows, it)).iter() {
                    let mut values = held.iter().flatten().cloned().collect_vec();
                    *values.get_mut(place)? = value.clone();
                    let Ok(tuple) = program.tuple(table.id, &values) else { continue };
                    let edit = Edit { node, key: change.key.clone(), to: Some(tuple) };
                    if edit.to == change.now || self.suspects[at].wanted.contains(&edit) {
                        continue;
                    }
                    self.may_try(&mut budget).then_some(())?;
                    if self.is_cured_by(std::slice::from_ref(&edit)) == Ok(true) {
                        self.suspects[at].wanted.push(edit);
                        break;
                    }
                }
            }
        }
        Some(())
    }

    pub(super) fn value_budget(&self) -> Budget {
        let (spent, most) = (self.runner.work, self.runner.graph.verifier.max_tried);
        Budget { tried: 0, most_work: spent + most.saturating_sub(spent) / WORK_SHARE }
    }

    /// Counts one more value. If it may not be tried, the answer says so.
    pub(super) fn may_try(&mut self, budget: &mut Budget) -> bool {
        budget.tried += 1;
        let (has_work, graph) = (self.runner.work <= budget.most_work, &mut *self.runner.graph);
        graph.why_not.is_cut_short |= !has_work;
        has_work && !VALUES.is_exceeded_by(budget.tried, graph.cluster, &mut graph.trails.limits)
    }
}

/// The values that the inputs and choices among some rows have in the columns which are equated with one.
/// A prefix comes with one that lies within it.
pub(super) fn equated(program: &Program, rows: &[Tuple], column: (TableId, usize)) -> Vec<Value> {
    let is_given = |table| {
        program.table(table).is_some_and(|it| matches!(it.kind, Kind::Input | Kind::Choice))
    };
    let columns = program.equated_with(column).into_iter().filter(|it| is_given(it.0));
    let values = columns.flat_map(|(table, place)| {
        let own = rows.iter().filter(move |row| row.table() == table);
        own.filter_map(move |row| program.values(row).into_iter().nth(place)?)
    });
    let with_a_part = |value: Value| {
        let part = match value {
            Value::Prefix(it) => it.subnets(it.prefix_len() + 1).into_iter().flatten().next(),
            _ => None,
        };
        [value].into_iter().chain(part.map(Value::Prefix))
    };
    values.flat_map(with_a_part).unique().collect()
}
