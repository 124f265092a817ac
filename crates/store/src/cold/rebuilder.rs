//! Writes a span's blocks again, as their owner did.

use std::sync::Arc;

use inquest_check::Cluster;
use inquest_log::{BlockInfo, Entry, Head, Log, Packed, Packer, Record};
use inquest_roster::NodeId;
use inquest_rules::{Budget, Engine, PREFETCHED_KEYS};

use super::inputs::{self, Model, Opener};
use super::{MAX_SPAN_RECORDS, Stored};
use crate::SignedBlock;

/// A block whose joins visit more rows than this for each record stays whole, as too slow to rebuild.
const VISITS_PER_RECORD: usize = 64;
const FREE_VISITS: usize = 1 << 16;

pub(crate) struct Rebuilder {
    owner: NodeId,
    /// The first block after the snapshot.
    first: u64,
    engine: Engine,
    packer: Packer,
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
        Some(Self { owner, first: log.head().blocks, engine, packer, model, trial_bytes })
    }

    /// After the last block that it has written.
    pub fn head(&self) -> Head {
        self.packer.head()
    }

    pub fn goes_on_from(&self, owner: NodeId, first: u64, head: &Head) -> bool {
        (self.owner, self.first, self.head()) == (owner, first, *head)
    }

    pub(super) fn model(&self) -> &Model {
        &self.model
    }

    /// The pages of the next block, if they have its signed head. If not, this is of no further use.
    pub fn next(&mut self, stored: &Stored, cluster: &Cluster) -> Option<Vec<Packed>> {
        let (block, pages) = (&stored.0, stored.0.page_set());
        let log = Log::new(block.head(), &pages);
        let info =
            log.block(block.number()).ok().filter(|_| block.label.previous == self.head())?;
        let openers = match stored.recipe() {
            Some((_, inputs)) => self.model.decode(inputs)?,
            None => {
                let openers = inputs::read(&log, usize::MAX)?;
                self.model.encode(&openers, &mut Vec::new()).map(|()| openers)?
            }
        };
        self.run(openers, &info, cluster)?;
        let notes = cluster.plan_for_notes(info.roster_version);
        self.packer.plan_notes(notes);
        let again = self.packer.close(info.closed, info.incarnation, info.roster_version);
        (again.head == *block.head()).then_some(again.pages)
    }

    fn run(&mut self, mut openers: Vec<Opener>, info: &BlockInfo, cluster: &Cluster) -> Option<()> {
        let Self { owner, engine, packer, model, trial_bytes, .. } = self;
        let program = cluster.program(info.roster_version)?;
        if !Arc::ptr_eq(program, engine.program())
            && !matches!(openers[..], [(_, Entry::Upgrade { .. }), ..])
        {
            engine.restore_program(program.clone());
        }
        packer.set_supplemented(cluster.plan_for_notes(info.roster_version).is_some());
        let records = info.positions.end.checked_sub(packer.next_position())? as usize;
        let visits = FREE_VISITS + VISITS_PER_RECORD * records;
        let budget =
            trial_bytes.map_or(Budget::UNLIMITED, |max| Budget { visits, ..Budget::of(max) });
        engine.limit(budget);
        let mut events = Vec::new();
        for openers in openers.chunks_mut(PREFETCHED_KEYS) {
            engine.expect(openers.iter().filter_map(|(_, entry)| Some(&entry.event()?.tuple)));
            for &mut (time, ref mut entry) in openers {
                let step = packer.next_position();
                entry.run(engine, (*owner, program), step, &mut events);
                let is_over =
                    engine.is_over_budget() || step + events.len() as u64 > info.positions.end;
                if is_over || *entry == Entry::Lost {
                    return None;
                }
                let mut push = |entry| {
                    packer.push(&Record { position: packer.next_position(), time, step, entry })
                };
                let mut note = None;
                match entry {
                    Entry::Event { note: given, .. } => note = given.take(),
                    other => push(std::mem::replace(other, Entry::Flush)),
                }
                events.drain(..).for_each(|event| push(Entry::Event { event, note: note.take() }));
            }
        }
        trial_bytes.is_none_or(|max| 2 * (engine.weight() + model.weight()) <= max).then_some(())
    }
}
