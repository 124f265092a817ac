//! Whether a cure that works in a trial is one that somebody could apply.

use std::sync::Arc;

use inquest_lookups::{LastChange, rise};
use inquest_roster::NodeId;
use inquest_rules::{Kind, Order, Program, Tuple, Value};
use itertools::Itertools;

use super::super::super::runner::{Edit, Remedy, Stop};
use super::super::values::is_huge_guess;
use super::{SHORT_CURE, Tester};

pub(super) const DEPENDS_ON_ORDER: &str =
    "a cure is left out, since it works only if messages arrive in a certain order";

pub(super) const NO_ADVICE: &str =
    "no cure is listed, since each that was found turns a clock back or needs a huge number";
/// How many orders are drawn, where the rules can settle in several states.
const DRAWN_ORDERS: u64 = 12;
/// A number that is so many times the one that stands is a guess.
const FAR: u64 = 16;
const EARLIEST_UNIX_TIME: u64 = 1_000_000_000;

/// A cure with a flaw shows that its causes mattered, but is no advice.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Flaw {
    TurnsClockBack,
    HugeNumber,
    DependsOnOrder,
}

impl Tester<'_, '_> {
    /// Gives a cure the least numbers that will do, and returns what is still wrong with it.
    pub(super) fn vet(&mut self, cure: &mut Vec<Remedy>) -> Option<Flaw> {
        if cure.iter().any(|it| self.turns_a_clock_back(it) == Some(true)) {
            return Some(Flaw::TurnsClockBack);
        } else if let Ok(Some(tight)) = self.tightened(cure) {
            *cure = tight;
        }
        let is_huge = |(guess, _)| is_huge_guess(&Value::Int(guess));
        if cure.iter().flat_map(|it| self.guesses_in(it)).any(is_huge) {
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
            && graph.names_the_subject(key)
    }

    pub(super) fn is_ruled_out(&mut self, remedy: &Remedy) -> bool {
        self.keeps_the_time && self.turns_a_clock_back(remedy) == Some(true)
    }

    /// Whether it drops or lowers the Unix time, or a number that keeps rising. It may take back just the last rise, if that was out of step.
    fn turns_a_clock_back(&mut self, remedy: &Remedy) -> Option<bool> {
        let Remedy::Edit(Edit { node, key, to }) = remedy else { return None };
        let (names, last) = (self.graph().cluster.latest_program(), self.last_change(*node, key)?);
        let (now, before) = (last.now.as_ref()?, last.earlier.first()?);
        let has_risen = before.as_ref().is_some_and(|it| rise(names, it, now).is_some());
        let is_keyless = names.values(key).iter().all(Option::is_none);
        let is_large = |it: &Value| matches!(*it, Value::Int(it) if it >= EARLIEST_UNIX_TIME);
        let may_tell_time = is_keyless && names.values(now).iter().flatten().any(is_large);
        (has_risen || may_tell_time).then_some(())?;
        to.as_ref().map_or(Some(0), |to| rise(names, to, now))?;
        let graph = self.graph_mut();
        let pace = graph.pace_at(*node, last.position, graph.root?)?;
        let is_clock = pace.is_routine() && (pace.tells_time() || !graph.names_the_subject(key));
        let is_the_time =
            may_tell_time && pace.tells_time() && !(pace.was_a_setting() && to == before);
        Some(is_the_time || is_clock && (pace.is_steady() || to != before))
    }

    fn last_change(&mut self, node: NodeId, key: &Tuple) -> Option<Arc<LastChange>> {
        let keys = self.graph().cluster.latest_program().pattern_of_key(key.key())?;
        self.each(|it| it.runner.last_change(node, &keys)).into_iter().find_map(|it| Some(it?.1))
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
        let guesses = guessed.iter().flat_map(|it| self.guesses_in(it)).into_grouping_map().min();
        let (mut cure, names) = (guessed.to_vec(), self.graph().cluster.latest_program());
        for (guess, least) in guesses.into_iter().sorted() {
            // A choice may have to repeat the number of an input.
            let with =
                |number| cure.iter().map(|it| renumbered(names, it, guess, number)).collect_vec();
            // A small number may open another rule, which does without the other edits.
            let works = |number| {
                let cure = with(number);
                Ok(self.run(&cure)?.is_some_and(|it| it == cure)
                    && (cure.len() > SHORT_CURE || self.pared(cure.clone(), &[])? == cure))
            };
            cure = with(least_that_works(least, guess, works)?);
        }
        if cure == guessed {
            return Ok(None);
        }
        let cure = self.pared(cure, &[])?;
        let shows = |cure: &[Remedy]| cure.iter().flat_map(|it| self.undone_by(it)).collect_vec();
        Ok((shows(&cure) == shows(guessed)).then_some(cure))
    }

    /// The numbers of an edit that are far above any that its key has had, each with the one that stands.
    fn guesses_in(&mut self, remedy: &Remedy) -> Vec<(u64, u64)> {
        let Remedy::Edit(Edit { node, key, to: to @ Some(tuple) }) = remedy else {
            return Vec::new();
        };
        let (names, last) = (self.graph().cluster.latest_program(), self.last_change(*node, key));
        if last.as_ref().is_some_and(|it| it.earlier.contains(to)) {
            return Vec::new();
        }
        let standing = last.and_then(|it| Some(names.values(it.now.as_ref()?))).unwrap_or_default();
        let numbers = names.values(tuple).into_iter().enumerate();
        let guesses = numbers.filter_map(|(column, value)| match (value?, standing.get(column)) {
            (Value::Int(guess), Some(&Some(Value::Int(now)))) if guess / FAR > now => {
                Some((guess, now))
            }
            (value @ Value::Int(guess), _) if is_huge_guess(&value) => Some((guess, 0)),
            _ => None,
        });
        guesses.collect()
    }
}

fn renumbered(names: &Program, remedy: &Remedy, old: u64, new: u64) -> Remedy {
    let Remedy::Edit(Edit { node, to: Some(tuple), .. }) = remedy else { return remedy.clone() };
    let values = names.values(tuple).into_iter().flatten();
    let values = values.map(|it| if it == Value::Int(old) { Value::Int(new) } else { it });
    let to = names.tuple(tuple.table(), &values.collect_vec()).unwrap_or_else(|_| tuple.clone());
    Remedy::Edit(Edit { node: *node, key: to.key_only(), to: Some(to) })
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
