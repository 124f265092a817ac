//! A packer that moves to another thread while there is much to do, as records go on coming.
//!
//! There it reads the same bytes that the journal gets. Decoding them costs more than packing each
//! record as it is made, so the packer comes back as soon as ticks are small again.

use std::collections::VecDeque;
use std::io;
use std::mem::take;
use std::sync::Arc;

use inquest_log::notes::Plan;
use inquest_log::{Block, Encoded, Head, Packer, Record};
use inquest_roster::{Incarnation, Position, Time};
use parking_lot::{Condvar, Mutex};

/// The recorder waits rather than add to this much that the packer has yet to read.
const MAX_BACKLOG_BYTES: usize = 32 << 20;

/// Runs a job, at once or on another thread. The job reads and changes nothing outside itself.
pub type Aside = fn(Box<dyn FnOnce() + Send>);

pub(super) struct Packing {
    here: Option<Box<Packer>>,
    away: Arc<Away>,
    pub aside: Aside,
    /// As of the last block that was handed out.
    head: Head,
    next: Position,
    /// How many of the latest records the packer has not been given, and which of them to hide.
    unfed: usize,
    unindexed: Vec<Position>,
    /// While a block is being closed: the next block's records so far.
    after: Option<Encoded>,
}

#[derive(Default)]
struct Away {
    queue: Mutex<WorkQueue>,
    changed: Condvar,
}

#[derive(Default)]
struct WorkQueue {
    /// The packer, if it is away and has nothing to do.
    idle: Option<Box<Packer>>,
    tasks: VecDeque<Task>,
    backlog_bytes: usize,
    closed: Option<Block>,
    /// See [`Packer::snapshot_bytes`].
    snapshot_bytes: Option<usize>,
    failed: bool,
}

enum Task {
    /// All of `records` but the first `known`.
    Push {
        records: Encoded,
        known: usize,
        unindexed: Vec<Position>,
    },
    Close(Time, Incarnation, u32, Option<Plan>, bool),
}

/// Works until there are no tasks. If it is dropped before that, the packer is lost.
struct Shift {
    away: Arc<Away>,
    finished: bool,
}

impl Packing {
    pub fn new(packer: Packer, aside: Aside) -> Self {
        let (head, next) = (packer.head(), packer.next_position());
        let (here, away) = (Some(Box::new(packer)), Arc::default());
        Self { here, away, aside, head, next, unfed: 0, unindexed: Vec::new(), after: None }
    }

    /// None while it is away.
    pub fn here(&mut self) -> Option<&mut Packer> {
        self.here.as_deref_mut()
    }

    pub fn is_closing(&self) -> bool {
        self.after.is_some()
    }

    pub fn head(&self) -> Head {
        self.here.as_ref().map_or(self.head, |packer| packer.head())
    }

    pub fn next_position(&self) -> Position {
        self.next
    }

    /// While the packer is away, it gets the record only by the next [`Packing::feed`].
    #[inline]
    pub fn push(&mut self, record: &Record, indexed: bool) {
        match &mut self.here {
            Some(packer) if indexed => packer.push(record),
            Some(packer) => packer.push_unindexed(record),
            None => {
                self.unfed += 1;
                self.unindexed.extend((!indexed).then_some(self.next));
            }
        }
        self.next += 1;
    }

    pub fn send_away(&mut self) {
        if let Some(packer) = self.here.take() {
            self.head = packer.head();
            self.away.queue.lock().idle = Some(packer);
        }
    }

    /// `records` end with all that were pushed since the last call.
    pub fn feed(&mut self, records: &Encoded) -> io::Result<()> {
        if self.unfed == 0 {
            return Ok(());
        }
        self.wait(|queue| queue.backlog_bytes < MAX_BACKLOG_BYTES)?;
        self.away.queue.lock().backlog_bytes += records.bytes().len();
        if let Some(after) = &mut self.after {
            after.extend(records);
        }
        let known = records.len() - take(&mut self.unfed);
        let (records, unindexed) = (records.clone(), take(&mut self.unindexed));
        self.order(Task::Push { records, known, unindexed });
        Ok(())
    }

    /// Starts to close the open block. Every record has been fed, and no block is being closed.
    /// It has a plan for its `notes` exactly if it is under roster format 3.
    pub fn close_aside(
        &mut self,
        closed: Time,
        incarnation: Incarnation,
        version: u32,
        notes: Option<Plan>,
        is_filed: bool,
    ) {
        self.send_away();
        self.after = Some(Encoded::default());
        self.order(Task::Close(closed, incarnation, version, notes, is_filed));
    }

    /// The block that was being closed, once it is ready, and the records that were fed after it.
    pub fn take_block(&mut self) -> io::Result<Option<(Block, Encoded)>> {
        self.wait(|_| true)?;
        let block = self.away.queue.lock().closed.take();
        self.head = block.as_ref().map_or(self.head, |block| block.head);
        Ok(block.and_then(|block| Some((block, self.after.take()?))))
    }

    /// See [`Packer::snapshot_bytes`]. For the block that was taken last.
    pub fn snapshot_bytes(&self) -> Option<usize> {
        self.away.queue.lock().snapshot_bytes
    }

    pub fn wait_until_idle(&self) -> io::Result<()> {
        self.wait(|queue| self.here.is_some() || queue.idle.is_some())
    }

    /// Brings the packer back, if it has done all its work and that has been taken. `records` are as
    /// for [`Packing::feed`].
    pub fn recall(&mut self, records: &Encoded) {
        if self.here.is_none() && !self.is_closing() {
            self.here = self.away.queue.lock().idle.take();
            if let Some(packer) = self.here.as_mut().filter(|_| self.unfed > 0) {
                let known = records.len() - take(&mut self.unfed);
                push_all(packer, records, known, &take(&mut self.unindexed));
            }
        }
    }

    fn order(&self, task: Task) {
        let mut queue = self.away.queue.lock();
        queue.tasks.push_back(task);
        if let Some(packer) = queue.idle.take() {
            drop(queue);
            let shift = Shift { away: self.away.clone(), finished: false };
            (self.aside)(Box::new(move || shift.work(packer)));
        }
    }

    fn wait(&self, done: impl Fn(&WorkQueue) -> bool) -> io::Result<()> {
        let mut queue = self.away.queue.lock();
        self.away.changed.wait_while(&mut queue, |queue| !queue.failed && !done(queue));
        if queue.failed { Err(io::Error::other("packing failed")) } else { Ok(()) }
    }
}

impl Shift {
    fn work(mut self, mut packer: Box<Packer>) {
        loop {
            let mut queue = self.away.queue.lock();
            let Some(task) = queue.tasks.pop_front() else {
                (queue.idle, self.finished) = (Some(packer), true);
                return;
            };
            drop(queue);
            match task {
                Task::Push { records, known, unindexed } => {
                    push_all(&mut packer, &records, known, &unindexed);
                    self.away.queue.lock().backlog_bytes -= records.bytes().len();
                }
                Task::Close(closed, incarnation, version, notes, is_filed) => {
                    packer.set_filed(is_filed);
                    packer.set_supplemented(notes.is_some());
                    packer.plan_notes(notes);
                    let block = packer.close(closed, incarnation, version);
                    let mut queue = self.away.queue.lock();
                    (queue.closed, queue.snapshot_bytes) = (Some(block), packer.snapshot_bytes());
                }
            }
            self.away.changed.notify_all();
        }
    }
}

impl Drop for Shift {
    fn drop(&mut self) {
        self.away.queue.lock().failed |= !self.finished;
        self.away.changed.notify_all();
    }
}

fn push_all(packer: &mut Packer, records: &Encoded, known: usize, unindexed: &[Position]) {
    for record in records.iter().skip(known) {
        match unindexed.binary_search(&packer.next_position()) {
            Ok(_) => packer.push_unindexed(&record),
            Err(_) => packer.push(&record),
        }
    }
}

#[cfg(test)]
mod tests {
    use inquest_log::Entry;
    use inquest_roster::NodeId;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn blocks_are_the_same_wherever_they_are_packed() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut plain, incarnation) = (Packer::new(), Incarnation::default());
        let mut packing = Packing::new(Packer::new(), |job| drop(std::thread::spawn(job)));
        let plan = Plan {
            tables: <_>::default(),
            keep_ms: 0,
            max_bytes: 1 << 10,
            checkpoints_versions: false,
            edit: None,
        };
        plain.plan_notes(Some(plan));
        let mut closing = None;
        for time in (1..400).map(Time) {
            let mut tick = Encoded::default();
            for _ in 0..rng.random_range(0..300) {
                let (position, entry) =
                    (plain.next_position(), Entry::Open { peer: NodeId(rng.random()) });
                let (record, indexed) =
                    (Record { position, time, step: position, entry }, rng.random());
                if indexed {
                    plain.push(&record)
                } else {
                    plain.push_unindexed(&record)
                }
                packing.push(&record, indexed);
                tick.push(&record);
                if rng.random_ratio(1, 500) {
                    packing.send_away();
                }
            }
            if rng.random() {
                packing.recall(&tick);
            }
            packing.feed(&tick).unwrap();
            if rng.random_ratio(2, 3) {
                continue;
            }
            if let Some(expected) = closing.take() {
                packing.wait_until_idle().unwrap();
                let (block, after) = packing.take_block().unwrap().unwrap();
                assert!(
                    after.iter().map(|it| it.position).eq(block.head.end..plain.next_position())
                );
                assert_eq!((packing.head(), block), (plain.head(), expected));
            } else {
                packing.close_aside(time, incarnation, 0, Some(plan), false);
                closing = Some(plain.close(time, incarnation, 0));
            }
        }
    }

    #[test]
    fn a_job_that_never_runs_is_an_error_and_no_hang() {
        let mut packing = Packing::new(Packer::new(), drop);
        packing.close_aside(Time(1), Incarnation::default(), 0, None, false);
        assert!(packing.wait_until_idle().is_err() && packing.take_block().is_err());
    }
}
