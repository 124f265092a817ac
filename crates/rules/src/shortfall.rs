//! How far a key is from being derived, so that a checker need not run a large `every` or `count`
//! again after each change to its group.

use foldhash::HashSet;
use inquest_roster::NodeId;

use crate::evaluate::Reader;
use crate::plan::Step;
use crate::rule::{Check, Role};
use crate::solve::{Outcome, Scratch, Solver, Source};
use crate::value::read_int;
use crate::{Facts, Pattern, Program, TableId};

/// The rules give nothing for a key until there have been so many `changes` to these `tables`, or
/// one to any other.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shortfall {
    pub tables: Vec<TableId>,
    pub changes: usize,
}

impl Program {
    /// For one key. `changes` is 0 if the rules give it now.
    pub fn shortfall<F: Facts>(
        &self,
        me: NodeId,
        key: &Pattern,
        facts: &mut F,
    ) -> Result<Shortfall, F::Error> {
        let (reader, mut scratch) = (Reader::new(self, facts), Scratch::default());
        let (mut changes, mut gathered, mut others) = (usize::MAX, Vec::new(), Vec::new());
        let key_columns = self.table_of(key).map_or(0, |table| table.key_columns);
        for rule in self.writers_of(key.space()) {
            for (role, atom) in rule.body.reads() {
                let tables = if role == Role::Gathered { &mut gathered } else { &mut others };
                tables.push(TableId(atom.space / 2));
            }
            let sets_variable = |step: &Step| {
                matches!(step, Step::Filter { filter, binds: true }
                    if matches!(rule.body.filters[*filter].check, Check::Count { .. }))
            };
            // What follows such a count depends on every change to it.
            if rule.by_key_in_log.iter().any(sets_variable) {
                changes = changes.min(1);
            }
            let mut solver = Solver::new(rule, me, &reader, &mut scratch);
            let given = key.given().take(key_columns);
            if rule.head.assume(given, rule.body.known, &mut solver.scratch.env).is_some() {
                solver.search(&rule.by_key_in_log, &mut |solver, outcome| {
                    changes = changes.min(self.changes_needed(solver, outcome));
                });
            }
        }
        gathered.retain(|table| !others.contains(table));
        reader.finish(Shortfall { tables: gathered, changes })
    }

    fn changes_needed<S: Source>(&self, solver: &mut Solver<S>, outcome: Outcome) -> usize {
        let filter = match outcome {
            Outcome::Solved => return 0,
            Outcome::Failed(Step::Join(_)) => return usize::MAX,
            Outcome::Failed(Step::Filter { filter, .. }) => &solver.rule.body.filters[*filter],
        };
        let needed = match &filter.check {
            Check::Count { of: Some(_), .. } => 1,
            Check::Count { slot, rows, of: None } => {
                let count = solver.count(rows) as u64;
                read_int(solver.scratch.env.get(*slot)).abs_diff(count) as usize
            }
            Check::Every { rows, has } => {
                let mut missing = HashSet::default();
                solver.each(rows, |solver, _| {
                    if solver.first(has).is_none() {
                        missing.insert(self.wanted(has, &solver.scratch.env));
                    }
                    true
                });
                // A new value for one key can take a row away and supply a partner at once.
                missing.len() / 2
            }
            Check::Let { .. } | Check::Test { .. } | Check::Not(_) => usize::MAX,
        };
        needed.max(1)
    }
}
