//! Logs an input that nobody gave. Nobody can tell: the trail ends there, self-reported.

use inquest_proto::Invention;
use inquest_rules::{Engine, Kind, Tuple};

use super::forgery::{filled, held};
use super::story::{Plot, Story};

/// How many prefixes it takes over, or outputs it evicts, when the order names none.
const MAX_UNAIMED: usize = 4;

#[derive(Default)]
pub(super) struct FalseInput {
    logged: usize,
}

impl Story for FalseInput {
    fn invent(&mut self, plot: &mut Plot, engine: &mut Engine) -> Vec<Invention> {
        let inputs = match (plot.aim.is_about_anything(), self.logged) {
            (false, 0) => Vec::from_iter(ordered(plot)),
            (true, 0..MAX_UNAIMED) => harmful(plot, engine, MAX_UNAIMED - self.logged),
            _ => Vec::new(),
        };
        self.logged += inputs.len();
        let write = |tuple: Tuple| {
            plot.told_at(plot.position, &tuple);
            // An input that already stands can only be taken back.
            let present = engine.get(tuple.key()).is_none_or(|(_, held)| held != tuple);
            Invention::Write {
                tuple: if present { tuple } else { Tuple::new(tuple.key(), &[]) },
                present,
            }
        };
        inputs.into_iter().map(write).collect()
    }
}

/// The input that the order names, or the one that bears on the tuple that it names.
fn ordered(plot: &Plot) -> Option<Tuple> {
    let program = plot.program();
    let named = program.table(plot.aim.table?).filter(|table| table.kind == Kind::Input);
    let usual = if plot.aim.given("job").is_some() { "evict" } else { "originate" };
    filled(plot, named.or(program.table_named(usual))?, plot.aim.to.unwrap_or(plot.me()))
}

/// Originations of other nodes' prefixes, and evictions of outputs.
fn harmful(plot: &Plot, engine: &mut Engine, most: usize) -> Vec<Tuple> {
    let (program, mut inputs) = (plot.program(), Vec::new());
    for (victim, input) in [("route", "originate"), ("output", "evict")] {
        let Some(table) = program.table_named(input) else { continue };
        for (_, tuple) in held(engine, victim) {
            let key: Vec<_> =
                program.values(&tuple).into_iter().flatten().take(table.columns.len()).collect();
            inputs.extend(
                program.tuple(table.id, &key).ok().filter(|it| engine.get(it.key()).is_none()),
            );
        }
    }
    inputs.truncate(most);
    inputs
}
