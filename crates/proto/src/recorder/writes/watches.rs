//! Copies of the state for new watchers.
//!
//! A large table is read a part in each tick, while it goes on changing. The changes of that time then bring
//! those parts to one instant, on another thread.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::mem::take;
use std::sync::mpsc::{Receiver, TryRecvError, channel};

use inquest_roster::{Position, Time};
use inquest_rules::{TableId, Tuple};

use super::standing;
use crate::recorder::{Moment, PACKING_POLL_MS, Recorder};
use crate::{Change, Output};

#[derive(Default)]
pub(super) struct Watches {
    asked: VecDeque<(u64, Vec<TableId>)>,
    /// Of the first of those.
    copy: Option<Stage>,
    /// What has happened to its tables since it was begun or, once it is being sorted, since then.
    changes: Vec<Change>,
}

enum Stage {
    Reading {
        rows: Vec<Change>,
        table: usize,
        next: u32,
    },
    /// It should come to so many rows.
    Sorting(Receiver<Vec<Change>>, usize),
}

impl Watches {
    pub fn note(&mut self, changes: &[Change]) {
        if let Some((_, tables)) = self.asked.front().filter(|_| self.copy.is_some()) {
            let copied = changes.iter().filter(|it| tables.contains(&it.tuple.table()));
            self.changes.extend(copied.cloned());
        }
    }
}

impl Recorder {
    pub fn watch(&mut self, id: u64, tables: Vec<TableId>) {
        self.writes.watches.asked.push_back((id, tables));
        self.want(Time(0));
    }

    /// Every record is durable, and its change has been [noted](Watches::note).
    pub(super) fn serve_watches(&mut self, now: Moment, out: &mut Vec<Output>) {
        while let Some((id, tables)) = self.writes.watches.asked.front().cloned() {
            let Some((tuples, since)) = self.advance_copy(now, &tables) else { return };
            self.writes.watches.asked.pop_front();
            out.push(Output::Standing { id, tuples, since });
        }
    }

    /// Gives the copy once it is whole, and the changes since its instant.
    fn advance_copy(
        &mut self,
        now: Moment,
        tables: &[TableId],
    ) -> Option<(Vec<Change>, Vec<Change>)> {
        tables.iter().for_each(|&table| self.scribe.watch(table));
        let count = tables.iter().map(|&table| self.scribe.engine.rows_in(table)).sum();
        let copy = match self.writes.watches.copy.take() {
            None if count <= self.limits.copied_rows => {
                return Some((self.copy_at_once(tables), Vec::new()));
            }
            None => Stage::Reading { rows: Vec::with_capacity(count), table: 0, next: 0 },
            Some(Stage::Reading { rows, table, .. }) if table == tables.len() => {
                let (changes, (done, sorted)) = (take(&mut self.writes.watches.changes), channel());
                (self.scribe.packer.aside)(Box::new(move || {
                    drop(done.send(merged(rows, changes)))
                }));
                Stage::Sorting(sorted, count)
            }
            Some(Stage::Reading { mut rows, table, next }) => {
                let each = |position, tuple| rows.push(live((position, tuple)));
                match self.scribe.engine.scan(tables[table], next, self.limits.copied_rows, each) {
                    Some(next) => Stage::Reading { rows, table, next },
                    None => Stage::Reading { rows, table: table + 1, next: 0 },
                }
            }
            Some(Stage::Sorting(sorted, count)) => match sorted.try_recv() {
                Ok(rows) if rows.len() == count => {
                    return Some((rows, take(&mut self.writes.watches.changes)));
                }
                Err(TryRecvError::Empty) => Stage::Sorting(sorted, count),
                // New rules, or a step that was taken back, have moved a row past the scan.
                _ => {
                    self.writes.watches.changes = Vec::new();
                    return Some((self.copy_at_once(tables), Vec::new()));
                }
            },
        };
        let wait_ms = if matches!(copy, Stage::Sorting(..)) { PACKING_POLL_MS } else { 0 };
        self.want(now.steady.plus_ms(wait_ms));
        self.writes.watches.copy = Some(copy);
        None
    }

    fn copy_at_once(&mut self, tables: &[TableId]) -> Vec<Change> {
        tables
            .iter()
            .flat_map(|&table| standing(&mut self.scribe.engine, table))
            .map(live)
            .collect()
    }
}

fn live((position, tuple): (Position, Tuple)) -> Change {
    Change { position, tuple, present: true }
}

/// What stands after all of these, in key order.
fn merged(mut rows: Vec<Change>, changes: Vec<Change>) -> Vec<Change> {
    rows.extend(changes);
    rows.sort_unstable_by(|a, b| {
        (a.tuple.key(), Reverse(a.position)).cmp(&(b.tuple.key(), Reverse(b.position)))
    });
    rows.dedup_by(|earlier, last| earlier.tuple.key() == last.tuple.key());
    rows.retain(|it| it.present);
    rows
}
