//! One atom, compiled: how to find its rows, and how to match one against the registers.

use super::fact::{Row, Shape};
use super::word::Word;
use crate::plan::{Probe, Term};

/// A rule's slots are the first registers.
pub(super) type Register = u8;
pub(super) type Registers = [Word; 1 << Register::BITS];

pub(super) struct Lookup {
    pub space: u8,
    /// The atom's place in the support, if it is a plain one.
    pub place: u8,
    pub way: Way,
    /// The columns that `way` goes by.
    pub key: Box<[Register]>,
    pub peer: Option<Register>,
    /// Every column that is known beforehand.
    pub given: Box<[Register]>,
    /// For the other columns.
    pub rest: Matcher,
    /// For a row that was found in some other way.
    pub all: Matcher,
    /// Whether each bucket that it finds has one row, which matches.
    pub counts_buckets: bool,
}

#[derive(Clone, Copy)]
pub(super) enum Way {
    Stem,
    /// The space's index with this number.
    Index(u16),
    All,
}

pub(super) struct Matcher(Box<[Move]>);

#[derive(Clone, Copy)]
struct Move {
    is_in_stem: bool,
    offset: u8,
    register: Register,
    binds: bool,
}

impl Lookup {
    /// `index` gives the number of an index on some columns.
    pub fn new(probe: &Probe, shape: &Shape, index: impl FnOnce(u32) -> usize) -> Self {
        let stem = (1 << shape.stem()) - 1;
        let peer = if shape.is_message() { probe.index & (stem + 1) } else { 0 };
        let registers = |mask: u32| {
            let terms = probe.atom.terms.iter().enumerate();
            terms.filter_map(move |(column, term)| term.1.filter(|_| mask >> column & 1 == 1))
        };
        Self {
            space: probe.atom.space,
            place: probe.place.unwrap_or_default() as u8,
            way: match probe.index & !peer {
                mask if mask == stem => Way::Stem,
                0 => Way::All,
                mask => Way::Index(index(mask) as u16),
            },
            key: registers(probe.index & !peer).collect(),
            peer: registers(peer).next(),
            given: registers(probe.given).collect(),
            rest: Matcher::new(probe, shape, probe.index),
            all: Matcher::new(probe, shape, 0),
            counts_buckets: !shape.is_message() && probe.takes_whole_group(),
        }
    }
}

impl Matcher {
    /// It leaves out the columns in `skipped`.
    pub fn new(probe: &Probe, shape: &Shape, skipped: u32) -> Self {
        let moves = probe.terms().enumerate().filter_map(|(column, term)| {
            let (register, binds) = match term {
                _ if skipped >> column & 1 == 1 => return None,
                Term::Skip => return None,
                Term::Bind(slot) => (slot, true),
                Term::Compare(slot) => (slot, false),
            };
            let cell = shape.offset(column).checked_sub(shape.stem());
            Some(Move {
                is_in_stem: cell.is_none(),
                offset: cell.unwrap_or(column) as u8,
                register,
                binds,
            })
        });
        Self(moves.collect())
    }

    /// Whether `row` matches. If so, the atom's other variables are bound.
    #[inline(always)]
    pub fn unify(&self, row: Row, registers: &mut Registers) -> bool {
        for &Move { is_in_stem, offset, register, binds } in &self.0 {
            let word = if is_in_stem { row.stem } else { row.cells }[usize::from(offset)];
            let register = &mut registers[usize::from(register)];
            if !binds & (*register != word) {
                return false;
            }
            *register = word;
        }
        true
    }
}
