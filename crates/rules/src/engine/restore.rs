//! Taking logged records as they are, and changing the rules.

use std::sync::Arc;

use inquest_roster::Position;

use super::Engine;
use super::code::{Code, SENDS};
use super::fact::Fact;
use super::marks::Mark;
use super::origin::Origin;
use super::spread::Phase;
use super::step::State;
use crate::rule::Role;
use crate::{Cause, Event, Program};

impl Engine {
    /// Takes a logged event as it is, and evaluates nothing. One whose tuple is invalid, or does not
    /// go with its kind of cause, leaves the key empty.
    pub fn restore(&mut self, at: Position, event: &Event) {
        self.tidy();
        self.marks[SENDS].is_stale |= self.has_pending();
        let (State { store, values, .. }, mut fact) = (&mut self.state, Fact::default());
        let Event { tuple, present, cause } = event;
        let Some(rows) = store.rows_for(tuple.key()) else { return };
        let origin = match cause {
            Cause::Rule { rule, support, .. } => Some(Origin { rule: *rule, support }),
            _ => None,
        };
        let is_sound = rows.shape().is_derived() == origin.is_some()
            && rows.shape().read(tuple, *present, &mut fact, values).is_some();
        if is_sound {
            fact.set_position(at);
            let place = rows.place_of(fact.row());
            store.set(tuple.space(), place, present.then(|| fact.row()), origin);
        } else if let Some((_, place)) = store.find(tuple.key(), values) {
            store.set(tuple.space(), place, None, None);
        }
    }

    /// Takes a logged flush: no send is pending afterwards.
    pub fn restore_flush(&mut self) {
        self.marks[SENDS].clear();
        self.state.changes.opened.clear();
        self.state.changes.clear();
        self.tidy();
    }

    /// Takes a logged upgrade: changes the program, and evaluates nothing.
    pub fn restore_program(&mut self, program: Arc<Program>) {
        // What pending marks saw goes stale, so only rows hold young words that matter.
        self.state.store.tenure(&mut self.state.values);
        let values = std::mem::take(&mut self.state.values);
        let mut old = std::mem::replace(self, Self::with_values(program, self.state.me, values));
        let (store, mut keeps_all) = (&mut self.state.store, true);
        for rows in old.state.store.spaces() {
            let (space, table) = (rows.shape().space, old.program.table_at(rows.shape().space));
            let new = self.program.table(table.id);
            if new.is_none_or(|new| (new.kind, &new.columns) != (table.kind, &table.columns)) {
                keeps_all = false;
                continue;
            }
            for row in rows.live() {
                let origin = rows.shape().is_derived().then(|| rows.origin(row));
                store.set(space, store.rows(space).place_of(row), Some(row), origin);
            }
        }
        if keeps_all {
            self.state.changes = old.state.changes;
            self.marks[SENDS] = std::mem::take(&mut old.marks[SENDS]);
            self.marks[SENDS].is_stale = true;
        }
    }

    /// Changes the rules, because of the record at `upgrade`, and evaluates every key again.
    /// `program` must pass [`Program::check_upgrade_from`].
    pub fn upgrade(
        &mut self,
        at: Position,
        program: Arc<Program>,
        upgrade: Position,
        out: &mut Vec<Event>,
    ) {
        let meter = self.state.scratch.meter;
        self.restore_program(program);
        self.state.scratch.meter = meter;
        // What keys hold may not even fit the heads of the rules that now have those numbers.
        self.marks.iter_mut().for_each(|marks| marks.is_stale = true);
        let mut step = self.step(at, out);
        let (program, mut marker) = (step.program, step.marker());
        for rows in marker.machine.store.spaces().filter(|rows| rows.space.len() > 0) {
            let space = rows.shape().space;
            if rows.shape().is_derived() {
                let level = Code::level(program, space);
                *marker.dirty |= 1 << level;
                for row in rows.live() {
                    let mark = Mark::unknown(marker.change, row.peer());
                    marker.marks[level].push(space, row.stem.iter().copied(), mark);
                }
            }
            for reader in
                marker.code.uses(space).readers.iter().filter(|it| it.role == Role::Plain(0))
            {
                rows.live().for_each(|row| _ = marker.mark(reader, Phase::After, row));
            }
        }
        step.state.changes.push_record(upgrade);
        step.settle();
    }
}
