//! A rule, as the compiler leaves it.

use inquest_roster::short::{Short, same};

use crate::expr::{Env, Expr, Relation, Slot, Slots};
use crate::plan::{Plan, Probe};
use crate::{Pattern, RuleId, Table, Tuple, Type};

#[derive(Debug)]
pub(crate) struct Rule {
    pub id: RuleId,
    pub name: String,
    /// Has a slot in every column. A computed column is a [`Check::Let`] in the body.
    pub head: Atom,
    pub body: Body,
    /// Finds the candidates for one key with the engine's indexes. For a choice, the whole tuple
    /// is given.
    pub by_key: Plan,
    /// The same, with the lookups that a log answers best.
    pub by_key_in_log: Plan,
}

#[derive(Debug, PartialEq)]
pub(crate) struct Body {
    /// The plain atoms, each of which contributes one record to the support.
    pub atoms: Vec<Atom>,
    pub filters: Vec<Filter>,
    pub constants: Vec<(Slot, Vec<u8>)>,
    /// `me` and the constants.
    pub known: Slots,
    /// The variables that belong to one `count` or `every`.
    pub locals: Slots,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Atom {
    pub space: u8,
    /// In stored order. `None` is `_`.
    pub terms: Vec<(Type, Option<Slot>)>,
    pub key_columns: usize,
    pub is_message: bool,
}

/// A part of a body that has at most one outcome once the slots that it `needs` are bound.
#[derive(Debug, PartialEq)]
pub(crate) struct Filter {
    pub check: Check,
    pub needs: Slots,
    /// As the rule file has it.
    pub text: String,
    /// The variables that it needs or gives.
    pub variables: Vec<(String, Slot, Type)>,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Check {
    Let {
        slot: Slot,
        value: Expr,
    },
    Test {
        left: Expr,
        relation: Relation,
        right: Expr,
        expected: bool,
    },
    Not(Probe),
    /// A `sum` is a count in which each row weighs as much as its value in the slot `of`.
    Count {
        slot: Slot,
        rows: Probe,
        of: Option<Slot>,
    },
    Every {
        rows: Probe,
        has: Probe,
    },
}

/// How a body reads a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// The plain atom with this number.
    Plain(usize),
    Negated,
    /// Under `count` or `every`.
    Gathered,
}

/// One atom of one body, with the plan that finds the derivations that a tuple there bears on.
#[derive(Debug)]
pub(crate) struct Occurrence {
    pub rule: RuleId,
    pub role: Role,
    pub seed: Probe,
    /// Whether the tuple alone determines the key of the head.
    pub names_key: bool,
    pub plan: Plan,
}

impl Body {
    /// Whether the support can hold more than the plain atoms' records.
    pub fn gathers(&self) -> bool {
        self.filters
            .iter()
            .any(|filter| matches!(filter.check, Check::Count { .. } | Check::Every { .. }))
    }

    /// Adds to the `bound` slots those that follow from a sum or a difference among them. None if no value fits.
    pub fn solve_sums(&self, bound: Slots, env: &mut Env) -> Option<Slots> {
        self.filters.iter().try_rfold(bound, |bound, filter| match &filter.check {
            Check::Let { slot, value } if bound >> slot & 1 == 1 => {
                Some(bound | value.solve_sum(*slot, bound, env)?)
            }
            _ => Some(bound),
        })
    }

    /// Every atom, plain or not.
    pub fn reads(&self) -> impl Iterator<Item = (Role, &Atom)> {
        let plain = self.atoms.iter().enumerate().map(|(index, atom)| (Role::Plain(index), atom));
        let others = self.filters.iter().flat_map(|filter| {
            let is_negated = matches!(filter.check, Check::Not(_));
            let role = if is_negated { Role::Negated } else { Role::Gathered };
            filter.check.probes().map(move |probe| (role, &probe.atom))
        });
        plain.chain(others)
    }
}

impl Check {
    pub fn probes(&self) -> impl Iterator<Item = &Probe> {
        let probes = match self {
            Self::Let { .. } | Self::Test { .. } => [None, None],
            Self::Not(rows) | Self::Count { rows, .. } => [Some(rows), None],
            Self::Every { rows, has } => [Some(rows), Some(has)],
        };
        probes.into_iter().flatten()
    }

    /// Runs a `Let` or a `Test`. The others, which read tables, pass.
    #[inline]
    pub fn computes(&self, env: &mut Env, binds: bool) -> bool {
        match self {
            Self::Let { slot, value } => {
                value.eval(env).is_some_and(|value| env.settle(*slot, value, binds))
            }
            Self::Test { left, relation, right, expected } => {
                let sides = left.eval(env).zip(right.eval(env));
                sides.is_some_and(|(left, right)| {
                    relation.holds(env.at(left), env.at(right)) == *expected
                })
            }
            _ => true,
        }
    }

    /// The slot that this binds, or checks if it is bound already.
    pub fn gives(&self) -> Slots {
        match self {
            Self::Let { slot, .. } | Self::Count { slot, .. } => 1 << slot,
            _ => 0,
        }
    }
}

impl Atom {
    pub fn slots(&self) -> Slots {
        slots_of(&self.terms)
    }

    pub fn key_slots(&self) -> Slots {
        slots_of(&self.terms[..self.key_columns])
    }

    /// The key's columns, less a message's peer.
    pub fn stem(&self) -> &[(Type, Option<Slot>)] {
        &self.terms[..self.key_columns - usize::from(self.is_message)]
    }

    /// The columns whose slots are `bound`, one bit each.
    pub fn given(&self, bound: Slots) -> u32 {
        let is_given = |(_, slot): &(Type, Option<Slot>)| slot.is_some_and(|s| bound >> s & 1 == 1);
        self.terms.iter().rev().fold(0, |given, term| given << 1 | u32::from(is_given(term)))
    }

    /// For a message.
    pub fn names_its_peer(&self, given: u32) -> bool {
        given >> (self.key_columns - 1) & 1 == 1
    }

    pub fn key_mask(&self) -> u32 {
        (1 << self.key_columns) - 1
    }

    /// Binds this atom's slots to the given columns, in stored order, and adds them to `bound`.
    /// `None` if a column differs from a slot that is bound already.
    pub fn assume<'a>(
        &self,
        columns: impl IntoIterator<Item = Option<&'a [u8]>>,
        mut bound: Slots,
        env: &mut Env,
    ) -> Option<Slots> {
        for (&(_, slot), column) in self.terms.iter().zip(columns) {
            let (Some(slot), Some(bytes)) = (slot, column) else { continue };
            if bound >> slot & 1 == 0 {
                env.bind(slot, bytes);
                bound |= 1 << slot;
            } else if !same(env.get(slot), bytes) {
                return None;
            }
        }
        Some(bound)
    }

    /// [`Self::assume`] for as many columns as `rest` holds.
    pub fn assume_bytes(&self, mut rest: &[u8], bound: Slots, env: &mut Env) -> Option<Slots> {
        self.assume(self.terms.iter().map(|(ty, _)| ty.take(&mut rest)), bound, env)
    }

    /// The tuples that agree with this atom in the `given` columns.
    pub fn pattern(&self, table: &Table, given: u32, env: &Env) -> Pattern {
        let columns = self.terms.iter().enumerate().map(|(column, &(_, slot))| {
            slot.filter(|_| given >> column & 1 == 1).map(|slot| env.get(slot))
        });
        Pattern::new(table.shape, self.space, columns)
    }

    /// The space, and then the values of the columns in `mask`.
    #[inline]
    pub fn project(&self, mut mask: u32, env: &Env, into: &mut Short) {
        into.append(&[self.space]);
        while mask != 0 {
            if let (_, Some(slot)) = self.terms[mask.trailing_zeros() as usize] {
                into.append(env.get(slot));
            }
            mask &= mask - 1;
        }
    }

    /// The tuple of a head whose slots are all bound.
    pub fn tuple(&self, env: &Env) -> Tuple {
        let mut tuple = Tuple::EMPTY;
        self.project(self.key_mask(), env, tuple.bytes_mut());
        tuple.end_key();
        for slot in self.terms[self.key_columns..].iter().filter_map(|&(_, slot)| slot) {
            tuple.bytes_mut().append(env.get(slot));
        }
        tuple
    }
}

fn slots_of(terms: &[(Type, Option<Slot>)]) -> Slots {
    terms.iter().filter_map(|&(_, slot)| slot).fold(0, |slots, slot| slots | 1 << slot)
}
