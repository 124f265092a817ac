//! The order in which a body runs, given the variables that are known at the start.
//!
//! Any order gives the same derivations. It decides only the cost, and what a checker must read.

use std::cmp::Reverse;

use inquest_roster::short::same;

use crate::expr::{Env, Slot, Slots};
use crate::rule::{Atom, Body, Check};
use crate::{Tuple, Type};

pub(crate) type Plan = Vec<Step>;

#[derive(Debug)]
pub(crate) enum Step {
    Join(Probe),
    /// Runs the filter with this number. It `binds` its slot, or else checks it.
    Filter {
        filter: usize,
        binds: bool,
    },
}

/// A lookup of an atom, when certain slots are bound.
#[derive(Debug, PartialEq)]
pub(crate) struct Probe {
    pub atom: Atom,
    /// The atom's place in the support, if it is a plain one.
    pub place: Option<usize>,
    /// The columns that are known beforehand, one bit each.
    pub given: u32,
    /// The columns by which the engine finds the rows: the given part of the key or, if there is
    /// none, the given values of a table that is not a message.
    pub index: u32,
    ops: Vec<(Type, Term)>,
}

/// What a probe does with a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Term {
    Skip,
    Bind(Slot),
    Compare(Slot),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Goal {
    /// The engine has an index on any columns.
    Engine,
    /// A log finds keys by their leading columns, and a message is best asked of one peer.
    Log,
    /// As in a log, but conditions wait for the atoms, so that a filter is blamed only when there
    /// was something to filter.
    Obstacles,
}

/// What a plan starts from.
#[derive(Clone, Copy)]
pub(crate) enum Start {
    Anywhere,
    /// This plain atom is matched already.
    After(usize),
    /// This plain atom is to be looked up first.
    With(usize),
}

impl Step {
    pub fn probe(&self) -> Option<&Probe> {
        match self {
            Self::Join(probe) => Some(probe),
            Self::Filter { .. } => None,
        }
    }
}

impl Probe {
    pub fn new(atom: &Atom, place: Option<usize>, mut bound: Slots) -> Self {
        let given = atom.given(bound);
        let given_key = given & atom.key_mask();
        let index = if given_key != 0 || atom.key_columns == 0 || atom.is_message {
            given_key
        } else {
            given
        };
        let mut op = |slot: Option<Slot>| match slot {
            None => Term::Skip,
            Some(slot) if bound >> slot & 1 == 1 => Term::Compare(slot),
            Some(slot) => {
                bound |= 1 << slot;
                Term::Bind(slot)
            }
        };
        let mut ops: Vec<_> = atom.terms.iter().map(|&(ty, slot)| (ty, op(slot))).collect();
        while ops.pop_if(|(_, op)| *op == Term::Skip).is_some() {}
        Self { atom: atom.clone(), place, given, index, ops }
    }

    /// In stored order. Those left off the end are skipped.
    pub fn terms(&self) -> impl Iterator<Item = Term> {
        self.ops.iter().map(|&(_, term)| term)
    }

    pub fn compares(&self, ty: Type) -> bool {
        self.ops.iter().any(|op| op.0 == ty && matches!(op.1, Term::Compare(_)))
    }

    pub fn binds(&self, slot: Slot) -> bool {
        self.terms().any(|term| term == Term::Bind(slot))
    }

    /// Whether the whole key is given.
    pub fn is_exact(&self) -> bool {
        self.index == self.atom.key_mask()
    }

    /// Whether every row under the index matches.
    pub fn takes_whole_group(&self) -> bool {
        let compared = self.ops.iter().filter(|(_, op)| matches!(op, Term::Compare(_))).count();
        compared == self.index.count_ones() as usize
    }

    /// Whether `tuple` matches. If so, the atom's other variables are bound.
    #[inline]
    pub fn unify(&self, tuple: &Tuple, env: &mut Env) -> bool {
        let mut columns = tuple.columns();
        for &(ty, op) in &self.ops {
            let Some(bytes) = ty.take(&mut columns) else { return false };
            match op {
                Term::Skip => {}
                Term::Bind(slot) => env.bind(slot, bytes),
                Term::Compare(slot) if same(env.get(slot), bytes) => {}
                Term::Compare(_) => return false,
            }
        }
        true
    }
}

impl Body {
    /// A filter whose variables never get bound is left out. That happens only when a question
    /// leaves a column of a choice open.
    pub fn plan(&self, mut bound: Slots, mut start: Start, goal: Goal) -> Plan {
        let mut atoms: Vec<_> = (0..self.atoms.len()).collect();
        let mut filters: Vec<_> = (0..self.filters.len()).collect();
        if let Start::After(matched) = start {
            atoms.remove(matched);
        }
        let mut steps = Vec::new();
        loop {
            let is_due = |&filter: &usize| self.is_due(filter, bound, &atoms, goal);
            if let Some(next) = filters.iter().position(is_due) {
                let filter = filters.remove(next);
                let gives = self.filters[filter].check.gives();
                steps.push(Step::Filter { filter, binds: gives & !bound != 0 });
                bound |= gives;
                continue;
            }
            let merit = |&place: &usize| (merit(&self.atoms[place], bound, goal), Reverse(place));
            let next = match std::mem::replace(&mut start, Start::Anywhere) {
                Start::With(place) => Some(place),
                _ => atoms.iter().copied().max_by_key(merit),
            };
            let Some(place) = next else { return steps };
            atoms.retain(|&other| other != place);
            steps.push(Step::Join(Probe::new(&self.atoms[place], Some(place), bound)));
            bound |= self.atoms[place].slots();
        }
    }

    /// Cheap filters run as soon as they can. Costly ones wait for the `atoms` that are left,
    /// unless they bind a variable of those.
    fn is_due(&self, filter: usize, bound: Slots, atoms: &[usize], goal: Goal) -> bool {
        let filter = &self.filters[filter];
        let wanted = atoms.iter().fold(0, |slots, &place| slots | self.atoms[place].slots());
        let is_cheap = match filter.check {
            Check::Test { .. } => goal != Goal::Obstacles,
            Check::Not(_) => goal == Goal::Engine,
            Check::Let { .. } | Check::Count { .. } | Check::Every { .. } => false,
        };
        let helps = filter.check.gives() & wanted & !bound != 0;
        filter.needs & !bound == 0 && (atoms.is_empty() || is_cheap || helps)
    }
}

/// Higher for an atom that is better to look up next.
fn merit(atom: &Atom, bound: Slots, goal: Goal) -> (bool, bool, u32) {
    let given = atom.given(bound) & atom.key_mask();
    let names_its_peer = !atom.is_message || atom.names_its_peer(given);
    match goal {
        _ if given == atom.key_mask() => (true, true, 0),
        Goal::Engine => (false, true, given.count_ones()),
        Goal::Log | Goal::Obstacles => (false, names_its_peer, given.trailing_ones()),
    }
}
