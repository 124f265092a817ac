//! How one change spreads.
//!
//! Changes apply one at a time. Just before one, the engine lists the derivations that it will end,
//! and just after, those that it began, and marks their keys. Then it evaluates each marked key
//! afresh, table by table in dependency order. So a key changes at most once in a step, and what it
//! holds never depends on how the state came about. In two common cases the last mark already shows
//! what an evaluation would give; see [`State::settle`] and [`State::flush`].

use std::cmp::Ordering;

use inquest_roster::{NodeId, Position, short};

use super::marks::{Change, Mark, Marks, Seen, release};
use super::space::Place;
use super::store::Store;
use crate::row::Row;
use crate::rule::{Occurrence, Role};
use crate::solve::{Scratch, Solver};
use crate::{Cause, Derivation, Event, Kind, Program, RuleId, Support, Table, Tuple};

/// Everything of an engine but its program.
pub(super) struct State {
    pub me: NodeId,
    pub store: Store,
    /// By table.
    pub dirty: Vec<Marks>,
    pub sends: Marks,
    pub changes: Vec<Change>,
    /// The sessions opened in this tick, by peer.
    pub opened: Vec<(NodeId, Position)>,
    scratch: Scratch,
}

/// The events of one step, and the position of the next.
pub(super) struct Output<'a> {
    pub events: &'a mut Vec<Event>,
    pub next: Position,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    Before,
    After,
}

impl Output<'_> {
    pub fn push(&mut self, event: Event) {
        self.events.push(event);
        self.next = self.next.saturating_add(1);
    }
}

impl State {
    pub fn new(program: &Program, me: NodeId) -> Self {
        let dirty = (0..=program.tables.len()).map(|_| Marks::default()).collect();
        let (sends, changes, opened, scratch) = Default::default();
        Self { me, store: Store::new(program), dirty, sends, changes, opened, scratch }
    }

    /// Logs and stores a valid event, and marks the keys that it may change.
    pub fn apply(&mut self, program: &Program, event: Event, place: Place, out: &mut Output) {
        let space = event.tuple.space();
        let readers = &program.readers[usize::from(space)];
        if readers.is_empty() {
            self.store(out.next, &event, place);
            return out.push(event);
        }
        let old = self.store.space(space).at(place).map(|(row, _)| (row.position, row.tuple()));
        let old = old.as_ref().map(|(position, tuple)| Row::of(*position, tuple));
        let new = event.present.then(|| Row::of(out.next, &event.tuple));

        let mut marked = false;
        for (phase, standing, other) in [(Phase::Before, old, new), (Phase::After, new, old)] {
            if phase == Phase::After {
                self.store(out.next, &event, place);
            }
            for reader in readers {
                let seeds = match reader.role {
                    Role::Plain(_) => [standing, None],
                    Role::Negated => [other, None],
                    Role::Gathered => [standing, other],
                };
                for row in seeds.into_iter().flatten() {
                    marked |= self.mark(program, reader, phase, row);
                }
            }
        }
        if marked {
            let key = Some(event.tuple.key_only());
            self.changes.push(Change { position: out.next, key, present: event.present });
        }
        out.push(event);
    }

    /// Stores a valid event, and nothing follows from it.
    pub fn store(&mut self, position: Position, event: &Event, place: Place) {
        let space = self.store.space_mut(event.tuple.space());
        match &event.cause {
            _ if !event.present => space.remove(place),
            Cause::Rule { rule, support, .. } => {
                space.put(place, &event.tuple, position, Some((*rule, support)))
            }
            _ => space.put(place, &event.tuple, position, None),
        }
    }

    /// Marks the keys of the derivations that a tuple bears on, for the change that comes next in
    /// `changes`. Returns whether there were any.
    pub fn mark(&mut self, program: &Program, reader: &Occurrence, phase: Phase, row: Row) -> bool {
        let rule = &program.rules[usize::from(reader.rule.0)];
        let mut solver = Solver::new(rule, self.me, &self.store, &mut self.scratch);
        if !reader.seed.unify(row, &mut solver.scratch.env) {
            return false;
        }
        if let Role::Plain(place) = reader.role {
            solver.set_matched(place, row.position);
        }
        let (table, change) = (program.table_at(rule.head.space), self.changes.len() as u32);
        let is_send = table.kind == Kind::Message;
        if phase == Phase::Before
            && !is_send
            && reader.names_key
            && !may_be_held(&solver, reader.role, row)
        {
            return false;
        }
        let is_telling = !rule.body.gathers() && (!is_send || program.is_functional(rule));
        let marks =
            if is_send { &mut self.sends } else { &mut self.dirty[usize::from(table.id.0)] };
        let mut marked = false;
        solver.solve(&reader.plan, |solver| {
            let head = if phase == Phase::After { solver.head() } else { solver.head_key() };
            // What a send holds is a tick old, so it says nothing about which change matters.
            if !is_send && !matters(table, solver, &head, phase) {
                return;
            }
            match phase {
                _ if !is_telling => marks.push(head.key(), change, Seen::Something),
                Phase::Before => marks.push(head.key(), change, Seen::Ended),
                Phase::After => {
                    let support = solver.plain_support().iter().copied().collect();
                    marks.push_began(Derivation { tuple: head, rule: rule.id, support }, change);
                }
            }
            marked = true;
        });
        marked
    }

    /// Brings the derived tables up to date.
    ///
    /// A derivation leaves a mark only if it is at least as good as the one held. So if just one has
    /// begun, and nothing has changed since, it is the best.
    pub fn settle(&mut self, program: &Program, out: &mut Output) {
        for &space in &program.strata {
            let table = usize::from(space / 2);
            if self.dirty[table].is_empty() {
                continue;
            }
            let (mut marks, newest) =
                (std::mem::take(&mut self.dirty[table]), out.next.wrapping_sub(1));
            marks.drain(self, |state, key, marks, seen| {
                let (last, earlier) = marks.split_last().expect("a marked key has a mark");
                let is_alone = earlier.iter().all(|mark| matches!(mark.seen, Seen::Ended));
                let is_fresh = state.changes[last.change as usize].position == newest;
                let best = match seen {
                    Seen::Began(derivation) if is_alone && is_fresh => Some(derivation),
                    _ => state.best(program, space, &key[1..]),
                };
                state.revise(program, key, marks, best, None, out);
            });
            self.dirty[table] = marks;
        }
        if self.sends.is_empty() {
            release(&mut self.changes);
        }
    }

    /// Where a key can have only one derivation, the last mark tells whether it has one.
    pub fn flush(&mut self, program: &Program, out: &mut Output) {
        let mut sends = std::mem::take(&mut self.sends);
        sends.drain(self, |state, key, marks, seen| {
            let best = match seen {
                Seen::Ended => None,
                Seen::Began(derivation) => Some(derivation),
                Seen::Something => state.best(program, key[0], &key[1..]),
            };
            let session = state.opened.binary_search_by_key(&marks[0].peer(), |&(peer, _)| peer);
            state.revise(program, key, marks, best, session.ok().map(|at| state.opened[at].1), out);
        });
        self.sends = sends;
        self.end_tick();
    }

    pub fn end_tick(&mut self) {
        self.sends.clear();
        self.opened.clear();
        release(&mut self.changes);
    }

    /// The best derivation with these leading `columns`: a key's, or all of a choice's.
    pub fn best(&mut self, program: &Program, space: u8, columns: &[u8]) -> Option<Derivation> {
        let table = program.table_at(space);
        let mut best: Option<Derivation> = None;
        for rule in program.writers_of(space) {
            let mut solver = Solver::new(rule, self.me, &self.store, &mut self.scratch);
            if rule.head.assume_bytes(columns, rule.body.known, &mut solver.scratch.env).is_some() {
                solver.solve(&rule.by_key, |solver| {
                    let tuple = solver.head();
                    let beats = |best: &Derivation| {
                        let order = table.rank_values(tuple.value(), best.tuple.value());
                        order
                            .then_with(|| {
                                rank_origin(solver, best.rule, best.support.iter().copied())
                            })
                            .is_lt()
                    };
                    if best.as_ref().is_none_or(beats) {
                        best = Some(Derivation { tuple, rule: rule.id, support: solver.support() });
                    }
                });
            }
        }
        best
    }

    /// Makes a marked key hold its `best` derivation. If its session was `opened` in this tick, a send
    /// that stands is repeated.
    fn revise(
        &mut self,
        program: &Program,
        key: &[u8],
        marks: &[Mark],
        best: Option<Derivation>,
        opened: Option<Position>,
        out: &mut Output,
    ) {
        let space = self.store.space(key[0]);
        let place = space.find(key);
        let old = space.at(place).and_then(|(row, origin)| Some((row, origin?)));
        let replaces = old.map(|(row, _)| row.position);
        let (rule, stands) = match (&best, old) {
            (None, None) => return,
            (None, Some((_, origin))) => (origin.rule, false),
            (Some(best), None) => (best.rule, false),
            (Some(best), Some((row, origin))) => {
                let same = origin.rule == best.rule && short::same(row.value(), best.tuple.value());
                (best.rule, same && origin.support().eq(best.support.iter().copied()))
            }
        };
        let trigger = match opened {
            Some(open) if stands => open,
            None if stands => return,
            _ => self.trigger(program, marks, best.as_ref(), key[0], place),
        };
        let present = best.is_some();
        let (tuple, support) = best
            .map_or_else(|| (Tuple::new(key, &[]), Support::new()), |it| (it.tuple, it.support));
        let cause = Cause::Rule { rule, trigger, support, replaces };
        self.apply(program, Event { tuple, present, cause }, place, out);
    }

    /// Of the changes that marked a key: the last that could have given the `new` derivation, or
    /// else the last that could have ended the one at `place` in `space`, or else an upgrade.
    fn trigger(
        &mut self,
        program: &Program,
        marks: &[Mark],
        new: Option<&Derivation>,
        space: u8,
        place: Place,
    ) -> Position {
        let changes = || marks.iter().rev().map(|mark| &self.changes[mark.change as usize]);
        let last = marks[marks.len() - 1].change;
        if marks[0].change == last {
            return self.changes[last as usize].position;
        }
        let (me, env) = (self.me, &mut self.scratch.env);
        let gave = new.and_then(|Derivation { tuple, rule, support }| {
            let mut triggers = changes().filter_map(Change::trigger);
            triggers.find(|&trigger| program.may_give(me, trigger, tuple, *rule, support, env))
        });
        let ended = || {
            let (row, origin) = self.store.space(space).at(place)?;
            let (tuple, rule) = (&row.tuple(), origin?.rule);
            let mut triggers = changes().filter_map(Change::trigger);
            triggers.find(|&trigger| program.may_end(me, trigger, tuple, rule, env))
        };
        gave.or_else(ended).map(|trigger| trigger.position).unwrap_or_else(|| {
            let upgrade = changes().rfind(|change| change.key.is_none());
            upgrade.unwrap_or(&self.changes[last as usize]).position
        })
    }
}

/// Whether the derivation that `solver` has found can change a derived key: it is the one held and
/// may be ending, or it has begun and is at least as good.
fn matters(table: &Table, solver: &Solver<Store>, head: &Tuple, phase: Phase) -> bool {
    let space = solver.source.space(table.space());
    let Some((row, Some(origin))) = space.at(space.find(head.key())) else {
        return phase == Phase::After;
    };
    let by_origin = || rank_origin(solver, origin.rule, origin.support());
    match phase {
        Phase::Before => by_origin().is_eq(),
        Phase::After => table.rank_values(head.value(), row.value()).then_with(by_origin).is_le(),
    }
}

/// Whether the derived key that `solver` has bound may rest on `row` in that `role`.
fn may_be_held(solver: &Solver<Store>, role: Role, row: Row) -> bool {
    let space = solver.source.space(solver.rule.head.space);
    let Some((_, Some(origin))) = space.at(space.find(solver.head_key().key())) else {
        return false;
    };
    origin.rule == solver.rule.id
        && match role {
            Role::Plain(place) => origin.support().nth(place) == Some(row.position),
            Role::Negated | Role::Gathered => true,
        }
}

/// The tie-break of [`Table::rank`], without gathering the whole support.
fn rank_origin(
    solver: &Solver<Store>,
    rule: RuleId,
    support: impl Iterator<Item = Position>,
) -> Ordering {
    let plain = solver.plain_support();
    solver.rule.id.cmp(&rule).then_with(|| plain.iter().copied().cmp(support.take(plain.len())))
}
