//! Finds the keys that a change bears on, and marks them.

use super::code::{Code, Reader, RuleCode, SENDS};
use super::fact::Row;
use super::machine::Machine;
use super::marks::{Derived, Mark, Marks, NO_RULE, Seen};
use super::origin::Origin;
use super::size::{PendingSizes, Size};
use super::word::{Word, to_node};
use crate::rule::Role;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    Before,
    After,
}

/// Leaves the marks of one change.
pub(super) struct Marker<'a> {
    pub machine: Machine<'a>,
    pub code: &'a Code,
    /// By level.
    pub marks: &'a mut [Marks],
    /// The levels that have marks, one bit each.
    pub dirty: &'a mut u128,
    pub change: u32,
}

impl<'a> Marker<'a> {
    /// Marks for each of `readers`, while a key holds `standing` and not `other`. Returns whether
    /// there were any marks.
    #[inline(always)]
    pub fn spread(
        &mut self,
        readers: &[Reader],
        phase: Phase,
        standing: Option<Row>,
        other: Option<Row>,
    ) -> bool {
        let mut marked = false;
        for reader in readers {
            if reader.needs & !self.machine.store.filled != 0 {
                continue;
            }
            if let Some(row) = standing.filter(|_| reader.role != Role::Negated) {
                marked |= self.mark(reader, phase, row);
            }
            if let Some(row) = other.filter(|_| !matches!(reader.role, Role::Plain(_))) {
                marked |= self.mark(reader, phase, row);
            }
        }
        marked
    }

    /// Marks the keys of the derivations that a row bears on. Returns whether there were any.
    pub fn mark(&mut self, reader: &Reader, phase: Phase, row: Row) -> bool {
        let (rule, machine) = (self.code.rule(reader.rule), &mut self.machine);
        machine.start(rule);
        if !reader.seed.unify(row, &mut machine.scratch.registers) {
            return false;
        }
        if let Role::Plain(place) = reader.role {
            machine.scratch.matched[place] = row.position();
        }
        let marks = &mut self.marks[rule.level];
        let (before, is_send) = (marks.marks.len(), rule.level == SENDS);
        let pins = if reader.is_pinned { rule.id.0 } else { NO_RULE };
        let mark = Mark { change: self.change, pins, ..Mark::default() };

        let named = (!is_send && reader.names_key).then(|| machine.held(rule));
        let mut must_solve = true;
        match (named, phase) {
            (Some(held), Phase::Before) => {
                if held.is_none_or(|(_, origin)| !may_rest_on(origin, reader, row)) {
                    return false;
                }
                // While its table has no marks, what a key holds is a solution.
                must_solve = !marks.is_empty() || !matches!(reader.role, Role::Plain(_));
            }
            (Some(Some((values, _))), Phase::After) => machine.raise_bar(rule, values),
            _ => {}
        }
        let mut found = |machine: &mut Machine<'a>| {
            // What a send holds is a tick old, so it says nothing about which change matters.
            if is_send
                || !must_solve
                || matters(machine, rule, named.unwrap_or_else(|| machine.held(rule)), phase)
            {
                push(machine, rule, phase, mark, marks);
            }
        };
        match must_solve {
            true => machine.solve(rule, &reader.plan, &mut found),
            false => (&mut found as &mut dyn FnMut(&mut Machine<'a>))(machine),
        }
        let marked = marks.marks.len() > before;
        if marked {
            *self.dirty |= 1 << rule.level;
        }
        marked
    }
}

#[inline(always)]
fn push(machine: &mut Machine, rule: &RuleCode, phase: Phase, mark: Mark, marks: &mut Marks) {
    let bytes = marks.bytes();
    let seen = match phase {
        _ if !rule.is_telling => Seen::SOMETHING,
        Phase::Before => Seen::ENDED,
        Phase::After => {
            let seen = Seen::beginning(marks);
            write_solution(machine, rule, &mut marks.words);
            seen
        }
    };
    let peer = rule.peer.map_or(0, |register| to_node(machine.get(register)));
    marks.push(rule.space, machine.all(&rule.stem), Mark { seen, peer, ..mark });
    let logged = match rule.level {
        SENDS => size_send(machine, rule, phase, peer, &mut marks.sizes),
        _ => 0,
    };
    machine.scratch.meter.take(marks.bytes() - bytes, logged);
}

/// Charges a send when it is marked, because a flush cannot be refused. Gives what it adds to a block.
#[inline]
fn size_send(
    machine: &Machine,
    rule: &RuleCode,
    phase: Phase,
    peer: u16,
    sizes: &mut PendingSizes,
) -> usize {
    let (rows, stem) = (machine.store.rows(rule.space), machine.all(&rule.stem));
    let size = Size::of(rows.shape(), stem.clone(), machine.all(&rule.values));
    let logged = match (phase, rows.at(rows.find(stem.clone(), peer))) {
        (Phase::Before, None) => 0,
        (Phase::Before, Some(_)) => size.retracted(),
        (Phase::After, None) => {
            (sizes.growth, sizes.new_keys) = (sizes.growth + size.stored(), sizes.new_keys + 1);
            size.given(rule.atoms)
        }
        (Phase::After, Some(held)) if machine.rank_origin(rule, rows.origin(held)).is_eq() => 0,
        // The end of what it replaces has paid for the key.
        (Phase::After, Some(held)) => {
            let old = Size::of(rows.shape(), stem, rows.shape().values_of(held).iter().copied());
            sizes.growth += size.stored().saturating_sub(old.stored());
            size.given(rule.atoms) - size.retracted()
        }
    };
    sizes.logged += logged;
    logged
}

/// Appends a solution as a [`Derived`], with the plain atoms' records as its support.
#[inline(always)]
pub(super) fn write_solution(machine: &Machine, rule: &RuleCode, words: &mut Vec<Word>) {
    words.push(Derived::header(rule.id, rule.values.len(), rule.atoms));
    machine.all(&rule.values).for_each(|word| words.push(word));
    machine.scratch.matched[..rule.atoms].iter().for_each(|&position| words.push(position));
}

/// Whether a solution can change a derived key: it is the one `held` and may be ending, or it has
/// begun and is at least as good.
#[inline(always)]
fn matters(
    machine: &Machine,
    rule: &RuleCode,
    held: Option<(&[Word], Origin)>,
    phase: Phase,
) -> bool {
    match (held, phase) {
        (None, _) => phase == Phase::After,
        (Some((_, origin)), Phase::Before) => machine.rank_origin(rule, origin).is_eq(),
        (Some((values, origin)), Phase::After) => machine.rank(rule, values, origin).is_le(),
    }
}

#[inline(always)]
fn may_rest_on(origin: Origin, reader: &Reader, row: Row) -> bool {
    origin.rule == reader.rule
        && match reader.role {
            Role::Plain(place) => origin.support.get(place) == Some(&row.position()),
            Role::Negated | Role::Gathered => true,
        }
}
