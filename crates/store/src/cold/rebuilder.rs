//! Writes a span's blocks again, as their owner did.

use std::sync::{Arc, mpsc};
use std::{io, thread};

use inquest_check::Cluster;
use inquest_log::{BlockInfo, Entry, Head, Log, Packed, Packer, Record};
use inquest_roster::NodeId;
use inquest_rules::{Budget, Engine, PREFETCHED_KEYS};

use super::inputs::{self, Model};
use super::{MAX_SPAN_RECORDS, Stored};
use crate::SignedBlock;

/// A block whose joins visit more rows than this for each record stays whole, as too slow to rebuild.
const VISITS_PER_RECORD: usize = 64;
const FREE_VISITS: usize = 1 << 16;

pub(crate) struct Rebuilder {
    /// The first block after the snapshot.
    first: u64,
    steps: Steps,
    packer: Packer,
}

/// Turns a block's inputs into its records.
struct Steps {
    owner: NodeId,
    engine: Engine,
    model: Model,
    /// Set for a trial, of a log that may be a liar's. What has passed one needs no limit again.
    trial_bytes: Option<usize>,
}

impl Rebuilder {
    /// Reads no block but `snapshot`. Without one, it is at the start of the log.
    pub fn after(
        snapshot: Option<&SignedBlock>,
        (cluster, owner): (&Cluster, NodeId),
        trial_bytes: Option<usize>,
    ) -> Option<Self> {
        let pages = snapshot.map(SignedBlock::page_set).unwrap_or_default();
        let log = Log::new(snapshot.map_or(&Head::EMPTY, SignedBlock::head), &pages);
        let info = snapshot.map(|it| log.block(it.number())).transpose().ok()?;
        let program = cluster.program(info.map_or(0, |it| it.roster_version))?;
        let (mut engine, mut model) = (Engine::new(program.clone(), owner), Model::default());
        let mut restored = 0;
        let packer = Packer::try_resume_with(&log, |record| {
            record.entry.event().inspect(|event| engine.restore(record.position, event));
            model.learn(&record.entry);
            restored += 1;
            let is_over = |max| restored > MAX_SPAN_RECORDS || 2 * engine.weight() > max;
            match restored % 1024 == 0 && trial_bytes.is_some_and(is_over) {
                true => Err(inquest_log::Unread::TooLarge),
                false => Ok(()),
            }
        });
        engine.restore_flush();
        // With no limit in reach, no page depends on how well another was compressed.
        let mut packer = packer.ok()?.with_snapshot_floor(u64::MAX).with_limit(usize::MAX / 2);
        packer.set_compressing(trial_bytes.is_none());
        Some(Self {
            first: log.head().blocks,
            steps: Steps { owner, engine, model, trial_bytes },
            packer,
        })
    }

    /// After the last block that it has written.
    pub fn head(&self) -> Head {
        self.packer.head()
    }

    pub fn goes_on_from(&self, owner: NodeId, first: u64, head: &Head) -> bool {
        (self.steps.owner, self.first, self.head()) == (owner, first, *head)
    }

    pub(super) fn model(&self) -> &Model {
        &self.steps.model
    }

    /// The pages of the next block, if they have its signed head. If not, this is of no further use.
    pub fn next(&mut self, stored: &Stored, cluster: &Cluster) -> Option<Vec<Packed>> {
        let Self { steps, packer, .. } = self;
        pack(packer, stored, cluster, |packer| steps.run(stored, cluster, |it| packer.push(&it)))
    }

    /// The same for each of `blocks`, on two threads. None if a head differs.
    pub fn write_all(
        &mut self,
        mut blocks: impl Iterator<Item = Stored>,
        cluster: &Cluster,
        mut keep: impl FnMut(&Head, Vec<Packed>) + Send,
    ) -> io::Result<Option<()>> {
        let Self { steps, packer, .. } = self;
        let (send, receive) = mpsc::sync_channel::<(Stored, Vec<Record>)>(1);
        let pack_all = move || {
            receive.into_iter().try_for_each(|(stored, records)| {
                let push = |packer: &mut Packer| {
                    records.iter().for_each(|record| packer.push(record));
                    Some(())
                };
                pack(packer, &stored, cluster, push).map(|pages| keep(stored.0.head(), pages))
            })
        };
        thread::scope(|scope| {
            let packing = thread::Builder::new().spawn_scoped(scope, pack_all)?;
            let has_run = blocks.try_for_each(move |stored| {
                let count = stored.0.head().end.checked_sub(stored.0.label.previous.end)?;
                let mut records = Vec::with_capacity(count.min(MAX_SPAN_RECORDS) as usize);
                steps.run(&stored, cluster, |record| records.push(record))?;
                send.send((stored, records)).ok()
            });
            Ok(packing.join().ok().flatten().and(has_run))
        })
    }
}

/// Closes the records that `push` gives as the `stored` block was closed.
fn pack(
    packer: &mut Packer,
    stored: &Stored,
    cluster: &Cluster,
    push: impl FnOnce(&mut Packer) -> Option<()>,
) -> Option<Vec<Packed>> {
    let info = Log::new(stored.0.head(), &stored.0.page_set()).block(stored.0.number()).ok()?;
    let notes = cluster.plan_for_notes(info.roster_version);
    packer.set_supplemented(notes.is_some());
    packer.set_filed(info.is_filed);
    packer.plan_notes(notes);
    push(packer)?;
    let again = packer.close(info.closed, info.incarnation, info.roster_version);
    (again.head == *stored.0.head()).then_some(again.pages)
}

impl Steps {
    fn run(
        &mut self,
        stored: &Stored,
        cluster: &Cluster,
        mut each: impl FnMut(Record),
    ) -> Option<()> {
        let (Self { owner, engine, model, trial_bytes }, pages) = (self, stored.0.page_set());
        let log = Log::new(stored.0.head(), &pages);
        let BlockInfo { roster_version, mut positions, .. } = log.block(stored.0.number()).ok()?;
        let mut openers = match stored.recipe() {
            Some((_, inputs)) => model.decode(inputs)?,
            None => {
                let openers = inputs::read(&log, usize::MAX)?;
                model.encode(&openers, &mut Vec::new()).map(|()| openers)?
            }
        };
        let program = cluster.program(roster_version)?;
        let upgrades = matches!(openers[..], [(_, Entry::Upgrade { .. }), ..]);
        if !upgrades && !Arc::ptr_eq(program, engine.program()) {
            engine.restore_program(program.clone());
        }
        let visits = FREE_VISITS + VISITS_PER_RECORD * positions.clone().count();
        engine.limit(
            trial_bytes.map_or(Budget::UNLIMITED, |max| Budget { visits, ..Budget::of(max) }),
        );
        let mut events = Vec::new();
        for openers in openers.chunks_mut(PREFETCHED_KEYS) {
            engine.expect(openers.iter().filter_map(|(_, entry)| Some(&entry.event()?.tuple)));
            for &mut (time, ref mut entry) in openers {
                let step = positions.start;
                entry.run(engine, (*owner, program), step, &mut events);
                if engine.is_over_budget() || matches!(entry, Entry::Lost) {
                    return None;
                }
                let mut note = None;
                match std::mem::replace(entry, Entry::Flush) {
                    Entry::Event { note: given, .. } => note = given,
                    entry => each(Record { position: positions.next()?, time, step, entry }),
                }
                for event in events.drain(..) {
                    let entry = Entry::Event { event, note: note.take() };
                    each(Record { position: positions.next()?, time, step, entry });
                }
            }
        }
        trial_bytes.is_none_or(|max| 2 * (engine.weight() + model.weight()) <= max).then_some(())
    }
}
