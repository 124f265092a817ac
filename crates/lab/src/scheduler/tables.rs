//! The jobs program's tuples, as the scheduler reads and writes them.

use std::sync::Arc;

use inquest_net::Change;
use inquest_roster::NodeId;
use inquest_rules::{Program, TableId, Tuple, Value};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TaskKey {
    pub job: String,
    pub task: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub worker: NodeId,
    pub attempt: u64,
}

/// A followed tuple. Its attempt or place is `None` where it goes away.
pub enum Fact {
    Place(TaskKey, Option<Place>),
    Hosted(TaskKey, Option<Place>),
    Partition(TaskKey),
    Done(String),
    Assigned(TaskKey, Option<u64>),
    Ready(TaskKey, Option<u64>),
    Finish(TaskKey, Option<u64>),
    Evict(TaskKey),
    DiskFailed,
}

pub struct Tables {
    program: Arc<Program>,
    pub job: TableId,
    pub task: TableId,
    pub needs: TableId,
    pub place: TableId,
    pub finish: TableId,
    pub evict: TableId,
    hosted: TableId,
    partition: TableId,
    done: TableId,
    assigned: TableId,
    ready: TableId,
    disk_failed: TableId,
}

impl Tables {
    pub fn of(program: &Arc<Program>) -> Option<Self> {
        let id = |name| Some(program.table_named(name)?.id);
        Some(Self {
            program: program.clone(),
            job: id("job")?,
            task: id("task")?,
            needs: id("needs")?,
            place: id("place")?,
            finish: id("finish")?,
            evict: id("evict")?,
            hosted: id("hosted")?,
            partition: id("partition")?,
            done: id("done")?,
            assigned: id("assigned")?,
            ready: id("ready")?,
            disk_failed: id("disk_failed")?,
        })
    }

    pub fn followed(&self) -> Vec<TableId> {
        let at_coordinator = [self.place, self.hosted, self.partition, self.done];
        let at_worker = [self.assigned, self.ready, self.finish, self.evict, self.disk_failed];
        [&at_coordinator[..], &at_worker].concat()
    }

    pub fn is_choice(&self, table: TableId) -> bool {
        table == self.place || table == self.finish
    }

    pub fn read(&self, tuple: &Tuple, present: bool) -> Option<Fact> {
        let table = tuple.table();
        if table == self.disk_failed {
            return Some(Fact::DiskFailed);
        }
        let mut values = self.program.values(tuple).into_iter().flatten();
        let Some(Value::Text(job)) = values.next() else { return None };
        if table == self.done {
            return Some(Fact::Done(job));
        }
        let Some(Value::Text(task)) = values.next() else { return None };
        let key = TaskKey { job, task };
        let (place, attempt) = match (values.next().filter(|_| present), values.next()) {
            (Some(Value::Node(worker)), Some(Value::Int(attempt))) => {
                (Some(Place { worker, attempt }), Some(attempt))
            }
            (Some(Value::Int(attempt)), _) => (None, Some(attempt)),
            _ => (None, None),
        };
        Some(match table {
            _ if table == self.place => Fact::Place(key, place),
            _ if table == self.hosted => Fact::Hosted(key, place),
            _ if table == self.partition => Fact::Partition(key),
            _ if table == self.assigned => Fact::Assigned(key, attempt),
            _ if table == self.ready => Fact::Ready(key, attempt),
            _ if table == self.finish => Fact::Finish(key, attempt),
            _ if table == self.evict => Fact::Evict(key),
            _ => return None,
        })
    }
}

/// The changes that the scheduler has decided on and not yet handed over.
pub struct Outbox {
    pub tables: Tables,
    changes: Vec<Change>,
}

impl Outbox {
    pub fn new(tables: Tables) -> Self {
        Self { tables, changes: Vec::new() }
    }

    /// Gives the tuple of `names` and then `values`, or takes back the key of `names`.
    pub fn push(&mut self, table: TableId, names: &[&str], values: Option<&[Value]>) {
        let names = names.iter().map(|&name| Value::Text(name.to_owned()));
        let all: Vec<_> = names.chain(values.unwrap_or_default().iter().cloned()).collect();
        match self.tables.program.tuple(table, &all) {
            Ok(tuple) => self.changes.push(Change { tuple, present: values.is_some() }),
            Err(error) => tracing::warn!(%error, "the program's job tables are not the usual ones"),
        }
    }

    pub fn take(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.changes)
    }
}
