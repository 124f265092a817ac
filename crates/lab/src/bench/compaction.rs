//! What 30 days of the recorded load would take on disk. Witnesses compact only after a day, so the
//! last span of some logs is compacted here, by the same code, and the result is extrapolated.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use inquest_check::Cluster;
use inquest_log::Log;
use inquest_proto::Tuning;
use inquest_proto::copies::WHOLE_MS;
use inquest_roster::{COPIES, NodeId};
use inquest_store::{Folder, LogStore, MemoryDisk, SEGMENT_BLOCKS, Shelf};
use rand::seq::IndexedRandom;
use rustix::time::ClockId;

use super::Bench;

const MAX_LOGS: usize = 16;
const THIRTY_DAYS_MS: f64 = 30.0 * 86_400_000.0;

/// The blocks from one snapshot to the next.
struct Span {
    seconds: f64,
    events: f64,
    whole_bytes: f64,
    cold_bytes: f64,
    compacting: Duration,
    rebuilding: Duration,
}

impl Bench {
    /// It needs the meter's figures.
    pub(super) fn measure_compaction(&mut self) -> Result<()> {
        let (cluster, correct) =
            (Arc::new(Cluster::new(self.lab.rosters.clone())?), self.truth.correct());
        let local = Vec::from_iter(self.lab.share().into_iter().filter(|it| correct.contains(it)));
        let mut spans = Vec::new();
        for &node in local.choose_multiple(&mut self.rng, MAX_LOGS) {
            spans.extend(self.last_span(node, &cluster)?);
        }
        let figures = &mut self.figures;
        figures.put("compacted_spans", spans.len());
        let Some(slowest) = spans.iter().map(|it| it.rebuilding).max() else { return Ok(()) };
        let rate = |of: fn(&Span) -> f64| spans.iter().map(|it| of(it) / it.seconds).sum::<f64>();
        let saved = 1.0 - rate(|it| it.cold_bytes) / rate(|it| it.whole_bytes);
        let whole_ms = WHOLE_MS + SEGMENT_BLOCKS * cluster.roster().timing.block_ms;
        let cold_copies = COPIES as f64 * (1.0 - whole_ms as f64 / THIRTY_DAYS_MS);
        let [one, all] = ["disk_bytes_per_event_one_copy", "disk_bytes_per_event_all"]
            .map(|it| figures.number(it));
        figures.measure("disk_bytes_per_event_cold_copy", one * (1.0 - saved));
        figures.measure("disk_bytes_per_event_30_days", all - cold_copies * one * saved);
        let cpu_us = rate(|it| it.compacting.as_secs_f64() * 1e6) / rate(|it| it.events);
        figures.measure("compaction_cpu_us_per_event", COPIES as f64 * cpu_us);
        let cpu_us = rate(|it| it.rebuilding.as_secs_f64() * 1e6) / rate(|it| it.events);
        figures.measure("rebuild_cpu_us_per_event", cpu_us);
        figures.measure("rebuild_cpu_most_ms", slowest.as_secs_f64() * 1e3);
        Ok(())
    }

    /// The node has its folder locked, so this works on a copy of the log's last file.
    fn last_span(&self, node: NodeId, cluster: &Arc<Cluster>) -> Result<Option<Span>> {
        let (scratch, folder) =
            (tempfile::tempdir_in(self.lab.dir.path())?, format!("logs/{}", node.0));
        let files = std::fs::read_dir(self.lab.dir.data_path(&self.lab.name(node)).join(&folder))?;
        let files =
            files.flatten().filter(|it| it.path().extension().is_some_and(|it| it == "blocks"));
        let Some(last) = files.max_by_key(std::fs::DirEntry::file_name) else { return Ok(None) };
        std::fs::create_dir_all(scratch.path().join(&folder))?;
        std::fs::copy(last.path(), scratch.path().join(&folder).join(last.file_name()))?;
        let log = Shelf::open(&Folder::open(scratch.path())?)?.log(node)?;
        between_snapshots(&log).map(|blocks| measure(&log, blocks, cluster)).transpose()
    }
}

/// From the last snapshot but one, or else from the start.
fn between_snapshots(store: &LogStore) -> Option<Range<u64>> {
    let head = store.head()?.body;
    let log = Log::new(&head, store);
    let last = log.snapshot_before(head.end).ok()?.block?;
    let first = log.snapshot_before(last.positions.start).ok()?.block;
    Some(first.map_or(0, |it| it.number)..last.number).filter(|it| it.start + 1 < it.end)
}

fn measure(log: &LogStore, blocks: Range<u64>, cluster: &Arc<Cluster>) -> Result<Span> {
    let (disk, cpu) = (MemoryDisk::new(0), || crate::cpu_time(ClockId::ProcessCPUTime));
    let shelf = Shelf::open(&disk.folder())?;
    shelf.set_cluster(cluster.clone());
    let (copy, read) =
        (shelf.log(log.owner())?, |number| log.block(number).context("a block is missing"));
    copy.append(&read(blocks.start)?)?;
    // The span's own snapshot is the one at its end.
    let before = disk.bytes();
    for number in blocks.start + 1..=blocks.end {
        copy.append(&read(number)?)?;
    }
    let (whole_bytes, began) = ((disk.bytes() - before) as f64, cpu());
    copy.give_up(copy.holes());
    copy.set_cold_before(blocks.end);
    copy.compact(Tuning::default().replay_bytes / 2, || true)?;
    let (compacted, rebuilt, ended) = (cpu(), copy.block(blocks.end - 1), cpu());
    ensure!(rebuilt == Some(read(blocks.end - 1)?), "a compacted block came back changed");
    let [start, end] = [*read(blocks.start)?.head(), *read(blocks.end)?.head()];
    Ok(Span {
        seconds: end.closed.ms_since(start.closed) as f64 / 1e3,
        events: (end.events - start.events) as f64,
        whole_bytes,
        cold_bytes: disk.bytes().saturating_sub(before) as f64,
        compacting: compacted - began,
        rebuilding: ended - compacted,
    })
}
