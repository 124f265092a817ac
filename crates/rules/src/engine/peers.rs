//! What an engine holds from and for one peer, and what a link's end or start does to it.

use inquest_roster::{NodeId, Position};

use super::code::SENDS;
use super::fact::Fact;
use super::family::Family;
use super::marks::Mark;
use super::step::{State, Step};
use super::values::Values;
use super::word::lead;
use super::{Engine, PREFETCHED_KEYS};
use crate::{Cause, Event, Table};

impl Engine {
    /// Retracts every belief from `peer`, in key order, because of the record at `reset`.
    pub fn reset(&mut self, at: Position, peer: NodeId, reset: Position, out: &mut Vec<Event>) {
        self.reset_tables(at, peer, reset, u128::MAX, out);
    }

    /// The same for some message tables, one bit each.
    pub(super) fn reset_tables(
        &mut self,
        at: Position,
        peer: NodeId,
        reset: Position,
        tables: u128,
        out: &mut Vec<Event>,
    ) {
        let mut step = self.step(at, out);
        let spaces = step.program.messages().map(Table::space);
        for space in spaces.filter(|space| tables >> (space / 2) & 1 == 1) {
            let State { store, values, .. } = &mut *step.state;
            let buckets =
                in_key_order(store.buckets_of(space, peer.0), store.rows(space).family, values);
            for buckets in buckets.chunks(PREFETCHED_KEYS) {
                let buckets = buckets.iter().map(|&(_, bucket)| bucket);
                step.state.store.rows(space).family.prefetch(buckets.clone());
                buckets.for_each(|bucket| step.retract(space, bucket, peer.0, reset));
            }
        }
        step.settle();
        self.tidy();
    }

    /// Has the next flush send everything that stands for `peer`. A send that has not changed takes
    /// the record at `open` as its trigger.
    pub fn reopen(&mut self, peer: NodeId, open: Position) {
        let State { store, changes, .. } = &mut self.state;
        let mark = Mark::unknown(changes.next(), peer.0);
        for space in self.program.messages().map(Table::head_space) {
            for bucket in store.buckets_of(space, peer.0) {
                let stem = store.rows(space).family.stem(bucket);
                self.marks[SENDS].push(space, stem.iter().copied(), mark);
            }
        }
        changes.push_record(open);
        match changes.opened.binary_search_by_key(&peer, |&(peer, _)| peer) {
            Ok(at) => changes.opened[at] = (peer, open),
            Err(at) => changes.opened.insert(at, (peer, open)),
        }
    }

    pub fn has_beliefs(&self, peer: NodeId) -> bool {
        self.has_messages(peer, Table::space)
    }

    /// The bytes of the tuples that stand from `peer`, and 48 more for each.
    pub fn weight_of_beliefs(&self, peer: NodeId) -> usize {
        let weight = |table: &Table| self.state.store.space(table.space()).weight_of(peer);
        self.program.messages().map(weight).sum()
    }

    /// Whether anything that was sent to `peer` stands.
    pub fn has_sends(&self, peer: NodeId) -> bool {
        self.has_messages(peer, Table::head_space)
    }

    fn has_messages(&self, peer: NodeId, space: fn(&Table) -> u8) -> bool {
        self.program.messages().any(|table| self.state.store.space(space(table)).has_peer(peer.0))
    }
}

impl Step<'_> {
    fn retract(&mut self, space: u8, bucket: u32, peer: u16, reset: Position) {
        let (rows, mut fact) = (self.state.store.rows(space), Fact::default());
        fact.set(rows.family.stem(bucket), peer, &[]);
        rows.family.remember(bucket);
        let tuple = rows.shape().tuple(fact.row().stem, peer, &[], &self.state.values);
        self.apply(space, rows.place(bucket, peer), &mut fact, false, None);
        self.out.push(Event { tuple, present: false, cause: Cause::Reset { reset } });
    }
}

/// The buckets in the order of their stems, each after the lead of its first column.
fn in_key_order(buckets: Vec<u32>, family: &Family, values: &Values) -> Vec<(u64, u32)> {
    let stem = |bucket| family.stem(bucket);
    let led = |bucket| (stem(bucket).first().map_or(0, |&word| lead(word)), bucket);
    let mut buckets: Vec<_> = buckets.into_iter().map(led).collect();
    buckets.sort_unstable_by(|a, b| {
        a.0.cmp(&b.0).then_with(|| values.order_all(stem(a.1).iter().copied(), stem(b.1)))
    });
    buckets
}
