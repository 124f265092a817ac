//! Whether a cure that works in a trial is one that somebody could apply.

use inquest_rules::{Kind, Order, Value};
use itertools::Itertools;

use super::super::super::runner::{Edit, Remedy, Stop};
use super::super::values::is_huge_guess;
use super::Tester;

pub(super) const DEPENDS_ON_ORDER: &str =
    "a cure is left out, since it works only if messages arrive in a certain order";

/// How many orders are drawn, where the rules can settle in several states.
const DRAWN_ORDERS: u64 = 12;
/// A number that is so many times the one that stands is a guess.
const FAR: u64 = 16;

/// A cure with a flaw shows that its causes mattered, but is no advice.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Flaw {
    HugeNumber,
    DependsOnOrder,
}

impl Tester<'_, '_> {
    /// Gives a cure the least numbers that will do, and returns what is still wrong with it.
    pub(super) fn vet(&mut self, cure: &mut Vec<Remedy>) -> Option<Flaw> {
        if let Ok(Some(tight)) = self.tightened(cure) {
            *cure = tight;
        }
        let names = self.graph().cluster.latest_program();
        let tuples = cure.iter().filter_map(|it| it.edit()?.to.as_ref());
        if tuples.flat_map(|it| names.values(it)).flatten().any(|it| is_huge_guess(&it)) {
            return Some(Flaw::HugeNumber);
        }
        (!self.works_in_any_order(cure)).then_some(Flaw::DependsOnOrder)
    }

    /// Whether it takes away a part of what was asked for, such as a task of a job, that is no cause.
    pub(super) fn removes_the_goal(&mut self, remedy: &Remedy) -> bool {
        let Remedy::Edit(Edit { key, to: None, .. }) = remedy else { return false };
        let (graph, names) = (self.graph(), self.graph().cluster.latest_program());
        !self.is_staying()
            && self.undone_by(remedy).next().is_none()
            && names.table(key.table()).is_some_and(|it| it.kind == Kind::Input)
            && names.is_demanded(key.table())
            && graph.subject().into_iter().any(|it| names.values(key).contains(&Some(it)))
    }

    /// A trial that does not end speaks against the cure.
    fn works_in_any_order(&mut self, cure: &[Remedy]) -> bool {
        if !self.each(|it| it.runner.may_race()).contains(&true) {
            return true;
        }
        let orders = [Order::AsItComes(0)].into_iter().chain((0..DRAWN_ORDERS).map(Order::Drawn));
        let stepwise = [false, true].into_iter().take(cure.len());
        let works = orders.cartesian_product(stepwise).all(|(order, is_stepwise)| {
            self.each(|it| it.runner.take_turns(order, is_stepwise));
            matches!(self.run(cure), Ok(Some(_)))
        });
        self.each(|it| it.runner.take_turns(Order::BestFirst, false));
        works
    }

    /// Trials guess at numbers that are more than enough. None if no smaller ones give such a cure.
    fn tightened(&mut self, guessed: &[Remedy]) -> Result<Option<Vec<Remedy>>, Stop> {
        let (mut cure, names) = (guessed.to_vec(), self.graph().cluster.latest_program());
        for (at, remedy) in guessed.iter().enumerate() {
            let Remedy::Edit(edit @ Edit { to: Some(tuple), .. }) = remedy else { continue };
            let standing = self.replaced_by(edit).map(|it| names.values(&it)).unwrap_or_default();
            let mut values = names.values(tuple).into_iter().flatten().collect_vec();
            for column in 0..values.len() {
                let Value::Int(guess) = values[column] else { continue };
                let least = match standing.get(column) {
                    Some(&Some(Value::Int(it))) if guess / FAR > it && !self.undoes(remedy) => it,
                    _ if is_huge_guess(&values[column]) => 0,
                    _ => continue,
                };
                let mut with = |number| {
                    values[column] = Value::Int(number);
                    let to = names.tuple(tuple.table(), &values).ok();
                    let key = to.as_ref().map_or_else(|| edit.key.clone(), |it| it.key_only());
                    cure[at] = Remedy::Edit(Edit { node: edit.node, key, to });
                    Ok(self.run(&cure)?.is_some_and(|it| it == cure))
                };
                let number = least_that_works(least, guess, &mut with)?;
                with(number)?;
            }
        }
        if cure == guessed {
            return Ok(None);
        }
        let cure = self.pared(cure, &[])?;
        let shows = |cure: &[Remedy]| cure.iter().flat_map(|it| self.undone_by(it)).collect_vec();
        Ok((shows(&cure) == shows(guessed)).then_some(cure))
    }

    /// Whether it brings back the very value that a cause replaced.
    fn undoes(&self, remedy: &Remedy) -> bool {
        let to = remedy.edit().and_then(|it| it.to.as_ref());
        self.undone_by(remedy).any(|at| self.graph().vertices[self.causes[at].at].before == to)
    }
}

/// A number above `low`, and up to a `high` one that works. It doubles its steps first, since most are near `low`.
fn least_that_works(
    mut low: u64,
    mut high: u64,
    mut works: impl FnMut(u64) -> Result<bool, Stop>,
) -> Result<u64, Stop> {
    let mut step = 1_u64;
    while low + 1 < high {
        let next = low.saturating_add(step).min(low.midpoint(high));
        *(if works(next)? { &mut high } else { &mut low }) = next;
        step = step.saturating_mul(2);
    }
    Ok(high)
}
