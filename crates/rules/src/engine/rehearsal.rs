//! Finds out in advance whether a reset would fit.
//!
//! A reset cannot be refused, and may take work that no single step has paid for: it runs a join that
//! a negated message has kept idle, or one that was built up a row at a time. The sizes of the tables
//! bound each such join. When a large bound has doubled, the resets are tried and taken back.

use inquest_roster::{NodeId, Position};

use super::Engine;
use super::budget::Budget;
use super::code::{Code, Op};
use super::lookup::Way;
use super::store::Store;
use crate::rule::Role;
use crate::{Kind, Program};

/// A join that a reset can make give tuples is tried from this many combinations on.
const MIN_DERIVING_BOUND: usize = 4_096;
/// Later than every record.
const TRIAL_POSITION: Position = 1 << 62;

/// A plan that a reset can run, and that ranges over more than the row that sets it off.
pub(super) struct Join {
    /// The space of that row, and each that the plan ranges over.
    spaces: Vec<u8>,
    /// The message tables that the row depends on, one bit each.
    messages: u128,
    /// Whether a reset can start its derivations, and not only end them.
    may_derive: bool,
    /// Its bound when the attempt began, and when the resets last fitted.
    before: usize,
    fitted: usize,
}

impl Join {
    pub fn all(program: &Program, code: &Code) -> Vec<Self> {
        let (messages, negated) = dependence(program);
        let mut joins = Vec::new();
        let mut add = |space: u8, plan: &[Op], may_derive| {
            let ranges = plan.iter().filter_map(|op| match op {
                Op::Each(atom) if !matches!(atom.way, Way::Stem) => Some(atom.space),
                _ => None,
            });
            let spaces: Vec<_> = [space].into_iter().chain(ranges).collect();
            let messages = messages[usize::from(space)];
            if spaces.len() > 1 && messages != 0 {
                joins.push(Self { spaces, messages, may_derive, before: 0, fitted: 0 });
            }
        };
        for (uses, space) in code.uses.iter().zip(0..=u8::MAX) {
            for reader in &uses.readers {
                let may_derive = reader.role == Role::Negated || negated[usize::from(space)];
                add(space, &reader.plan, may_derive);
            }
        }
        code.rules.iter().for_each(|rule| add(rule.space, &rule.by_key, false));
        joins
    }

    /// A table's first row doubles it too.
    fn bound(&self, store: &Store) -> usize {
        let rows = self.spaces.iter().map(|&space| store.space(space).len() + 1);
        rows.fold(1, usize::saturating_mul)
    }

    fn is_due(&self, store: &Store, visits: usize) -> bool {
        let least = if self.may_derive { MIN_DERIVING_BOUND.min(visits) } else { visits };
        let bound = self.bound(store);
        bound > self.before.max(least) && bound / 2 >= self.fitted
    }
}

impl Engine {
    pub(super) fn note_joins(&mut self) {
        for join in &mut self.joins {
            join.before = join.bound(&self.state.store);
            join.fitted = join.fitted.min(join.before.saturating_mul(4));
        }
    }

    /// Whether the open attempt may have made a reset visit more rows than `budget` allows.
    pub fn needs_rehearsal(&self, budget: Budget) -> bool {
        self.joins.iter().any(|join| join.is_due(&self.state.store, budget.visits))
    }

    /// Whether each peer's reset fits in `budget`, whose visits they share. It changes no state.
    pub fn rehearse_resets(&mut self, peers: impl Iterator<Item = NodeId>, budget: Budget) -> bool {
        let (store, left) = (&self.state.store, self.budget());
        let due = (0..self.joins.len()).filter(|&it| self.joins[it].is_due(store, budget.visits));
        let due: Vec<_> = due.collect();
        let messages = due.iter().fold(0, |all, &it| all | self.joins[it].messages);
        let mut visits = budget.visits;
        for peer in peers {
            let savepoint = self.savepoint();
            self.state.scratch.meter = Budget { visits, ..budget };
            self.reset_tables(TRIAL_POSITION + 1, peer, TRIAL_POSITION, messages, &mut Vec::new());
            visits = self.budget().visits;
            self.undo_to(savepoint);
            if visits == 0 {
                break;
            }
        }
        self.state.scratch.meter = left;
        for join in due.into_iter().filter(|_| visits > 0) {
            self.joins[join].fitted = self.joins[join].bound(&self.state.store);
        }
        visits > 0
    }
}

/// For each space: the message tables that it depends on, and whether through a negation.
fn dependence(program: &Program) -> (Vec<u128>, Vec<bool>) {
    let spaces = usize::from(u8::MAX) + 1;
    let (mut messages, mut negated) = (vec![0u128; spaces], vec![false; spaces]);
    for table in program.messages() {
        messages[usize::from(table.space())] = 1 << (table.space() / 2);
    }
    let derives = |space: &u8| program.table_at(*space).kind != Kind::Choice;
    let heads = program.strata.iter().copied().chain(program.messages().map(|it| it.head_space()));
    for head in heads.filter(derives) {
        for (role, atom) in program.writers_of(head).flat_map(|rule| rule.body.reads()) {
            let (head, read) = (usize::from(head), usize::from(atom.space));
            messages[head] |= messages[read];
            negated[head] |= negated[read] || (role == Role::Negated && messages[read] != 0);
        }
    }
    (messages, negated)
}
