//! A sealed log, read whole.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use inquest_check::Certified;
use inquest_log::{BlockInfo, Head, Log, Page, PageRef, Pages, Read, Record, Unread};
use inquest_roster::{NodeId, Position};
use inquest_store::LogStore;

use crate::sim::world::World;

#[derive(Default)]
pub struct SealedLog {
    /// Those that could be read, in order.
    pub blocks: Vec<BlockInfo>,
    pub records: Vec<Record>,
    /// Where its head says that it ends.
    pub end: Position,
    /// The records that the node's index passes over. Looked for at liars only.
    pub unindexed: BTreeSet<Position>,
    /// What snapshots have of the records in blocks that could not be read.
    pub copied: BTreeMap<Position, Record>,
}

impl SealedLog {
    /// Adds the blocks after the last one that it has.
    pub fn extend(&mut self, head: &Head, pages: &dyn Pages, is_liar: bool) {
        let log = Log::new(head, pages);
        self.end = head.end;
        for number in self.blocks.last().map_or(0, |last| last.number + 1)..head.blocks {
            let Ok(block) = log.block(number) else { continue };
            let Ok(records) = log.records(block.positions.clone()).collect::<Read<Vec<_>>>() else {
                continue;
            };
            let hidden = records.iter().filter(|record| is_liar && !is_indexed(&log, record));
            self.unindexed.extend(hidden.map(|record| record.position));
            self.records.extend(records);
            if (self.blocks.len() as u64) < number
                && let Ok(snapshot) = log.snapshot_before(block.positions.end)
            {
                let copies = snapshot.records.map_while(Result::ok);
                self.copied.extend(copies.map(|record| (record.position, record)));
            }
            self.blocks.push(block);
        }
    }

    /// The same, from whichever disks have them.
    pub fn extend_from(&mut self, world: &World, seal: &Certified, node: NodeId) {
        let Some(row) = seal.row(node) else { return };
        let processes = world.hosts.iter().filter_map(|host| host.process.as_ref());
        let copies = Copies(processes.filter_map(|it| it.node.shelf.pages(node)).collect());
        self.extend(&row.head.body, &copies, world.is_liar(node));
    }

    pub fn record(&self, position: Position) -> Option<&Record> {
        self.within(position..position.saturating_add(1)).first()
    }

    pub fn within(&self, positions: std::ops::Range<Position>) -> &[Record] {
        let index = |position| self.records.partition_point(|record| record.position < position);
        &self.records[index(positions.start)..index(positions.end)]
    }
}

/// A node's sealed records, as far as any disk has them.
pub fn sealed_records(world: &World, seal: &Certified, node: NodeId) -> Vec<Record> {
    let mut log = SealedLog::default();
    log.extend_from(world, seal, node);
    log.records
}

fn is_indexed(log: &Log, record: &Record) -> bool {
    record.entry.key().is_none_or(|(key, live)| {
        let found = log.version(&key, record.position + 1).ok().flatten();
        found.map(|version| version.position) == live.then_some(record.position)
    })
}

struct Copies(Vec<LogStore>);

impl Pages for Copies {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        let mut stores = self.0.iter();
        stores.find_map(|store| store.page(reference).ok()).ok_or(Unread::Missing(*reference))
    }
}
