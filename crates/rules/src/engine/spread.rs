//! Finds the keys that a change bears on, and marks them.

use super::code::{Code, Reader, RuleCode, SENDS};
use super::fact::Row;
use super::machine::Machine;
use super::marks::{Derived, Mark, Marks, NO_RULE, Seen};
use super::origin::Origin;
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
    machine.scratch.meter.take(marks.bytes() - bytes);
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
