//! The keys that a change can affect, where only a large table says which.
//!
//! In `next(M) :- after(M, N), step(N)`, a change of `step(7)` could affect any `next`. An index of
//! all rows that `after` ever had narrows that to a few.

use foldhash::HashMap;
use inquest_roster::NodeId;
use inquest_roster::short::Short;

use crate::expr::{Env, Slots};
use crate::rule::{Atom, Check, Rule};
use crate::{Event, Pattern, Program, Tuple};

/// A table must have this many times the rows that match, or it is cheaper to take all keys.
const NARROWING: usize = 64;

/// Indexes of tables that do not change while this lasts.
#[derive(Default)]
pub struct Bridges(HashMap<(Pattern, u32), Index>);

/// Some rows by the values of some columns, and their number.
type Index = (HashMap<Short, Vec<Tuple>>, usize);
/// Every tuple that has stood under some keys, if that is known.
type Rows<'a> = &'a dyn Fn(&Pattern) -> Option<Vec<Tuple>>;

impl Bridges {
    /// As [`Program::affected`], but with single keys in place of a pattern where a join gives them. If the
    /// event is one of very many, also where the rule computes them, as in `next(N + 1) :- step(N)`.
    pub fn affected(
        &mut self,
        program: &Program,
        me: NodeId,
        (event, is_one_of_many): (&Event, bool),
        rows: Rows,
    ) -> Vec<Pattern> {
        program.affected_with(me, event, |rule, bound, env| {
            if let Some(head) =
                is_one_of_many.then(|| computed_head(program, rule, bound, env)).flatten()
            {
                return Some(vec![head]);
            }
            let gives_key = |atom: &&Atom| {
                rule.head.given(bound | atom.slots()) & rule.head.key_mask() == rule.head.key_mask()
            };
            let mut bridges = rule.body.atoms.iter().filter(gives_key);
            bridges.find_map(|atom| self.heads(program, (rule, atom), bound, env, rows))
        })
    }

    fn heads(
        &mut self,
        program: &Program,
        (rule, atom): (&Rule, &Atom),
        bound: Slots,
        env: &Env,
        rows: Rows,
    ) -> Option<Vec<Pattern>> {
        let (table, given) = (program.table_at(atom.space), atom.given(bound));
        let name = (atom.pattern(table, given & atom.key_mask(), env), given);
        if !self.0.contains_key(&name) {
            self.0.insert(name.clone(), index(program, atom, given, rows(&name.0)?));
        }
        let ((by_columns, count), mut columns) = (&self.0[&name], Short::new());
        atom.project(given, env, &mut columns);
        let matches = by_columns.get(&columns).map_or(&[][..], Vec::as_slice);
        let head = |row: &Tuple| {
            let env = &mut env.clone();
            atom.assume_bytes(row.columns(), bound, env)?;
            Some(rule.head.pattern(program.table_at(rule.head.space), rule.head.key_mask(), env))
        };
        (NARROWING * matches.len().max(1) <= *count)
            .then(|| matches.iter().filter_map(head).collect())
    }
}

/// The one key that a rule can give with some of its variables `bound`, if they are enough to compute that.
fn computed_head(program: &Program, rule: &Rule, mut bound: Slots, env: &Env) -> Option<Pattern> {
    let (env, key) = (&mut env.clone(), rule.head.key_mask());
    for filter in &rule.body.filters {
        let gives = filter.check.gives() & !bound;
        if matches!(filter.check, Check::Let { .. }) && gives != 0 && filter.needs & !bound == 0 {
            filter.check.computes(env, true).then_some(())?;
            bound |= gives;
        }
    }
    (rule.head.given(bound) & key == key)
        .then(|| rule.head.pattern(program.table_at(rule.head.space), key, env))
}

fn index(program: &Program, atom: &Atom, given: u32, rows: Vec<Tuple>) -> Index {
    let (mut by_columns, count) = (HashMap::<_, Vec<_>>::default(), rows.len());
    for row in rows.into_iter().filter(|row| program.validate(row, true).is_ok()) {
        let (mut rest, mut columns) = (row.columns(), Short::from(&[atom.space][..]));
        for (column, (ty, _)) in atom.terms.iter().enumerate() {
            let value = ty.take(&mut rest).filter(|_| given >> column & 1 == 1);
            columns.append(value.unwrap_or_default());
        }
        by_columns.entry(columns).or_default().push(row);
    }
    (by_columns, count)
}
