//! A long audit runs on several cores, each from a snapshot that the part before it checks.

use std::ops::Range;

use inquest_check::{Cluster, Evidence};
use inquest_log::{Head, Log, Pages};
use inquest_proto::Auditor;
use inquest_roster::Signed;
use itertools::Itertools;

use super::reason;

/// A part gives up after this many blocks in a row that nobody serves.
const MAX_UNREAD_BLOCKS: u64 = 8;
/// Each part holds the node's whole state.
const MAX_PARTS: usize = 8;
const MIN_RECORDS: u64 = 1 << 16;

/// What the replay of some blocks found.
#[derive(Default)]
pub(super) struct Part {
    pub blocks: u64,
    pub records: u64,
    pub found: Vec<Evidence>,
    pub missing: Vec<String>,
    /// See [`Auditor::unexplained`].
    pub unexplained: u64,
}

impl Part {
    /// One that `follows` another first replays the last block of that again. So every block is checked
    /// against the replay of the one before it, as in a single part.
    pub fn replay(
        cluster: &Cluster,
        head: &Signed<Head>,
        pages: &dyn Pages,
        blocks: Range<u64>,
        follows: bool,
        fetch: impl Fn(u64),
    ) -> Self {
        let (mut part, mut auditor, mut unread_run) =
            (Self::default(), Auditor::new(head.signer), 0);
        if follows {
            fetch(blocks.start - 1);
            part.found =
                auditor.read_block(cluster, head, pages, blocks.start - 1).unwrap_or_default();
        }
        let (log, counted) = (Log::new(&head.body, pages), auditor.unexplained());
        for number in blocks.clone() {
            fetch(number);
            match auditor.read_block(cluster, head, pages, number) {
                Ok(evidence) => {
                    part.found.extend(evidence);
                    part.blocks += 1;
                    part.records += log.block(number).map_or(0, |it| it.positions.count() as u64);
                    unread_run = 0;
                }
                Err(unread) if unread_run == MAX_UNREAD_BLOCKS => {
                    part.missing.push(format!(
                        "blocks {number} to {}: {}",
                        blocks.end - 1,
                        reason(unread)
                    ));
                    break;
                }
                Err(unread) => {
                    part.missing.push(format!("block {number}: {}", reason(unread)));
                    unread_run += 1;
                }
            }
        }
        Self { unexplained: auditor.unexplained() - counted, ..part }
    }
}

/// How many parts are worth making of so many records.
pub(super) fn parts_for(records: u64) -> u64 {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    (records / MIN_RECORDS).min(cores.min(MAX_PARTS) as u64)
}

/// Spans of about as many records. The last block of each but the last comes right after a snapshot.
pub(super) fn split_at_snapshots(
    log: &Log,
    blocks: Range<u64>,
    parts_for: impl Fn(u64) -> u64,
) -> Vec<Range<u64>> {
    let positions = |number: Option<u64>| Some(log.block(number?).ok()?.positions);
    let Some((first, last)) =
        positions(blocks.clone().next()).zip(positions(blocks.clone().next_back()))
    else {
        return vec![blocks];
    };
    let records = last.end.saturating_sub(first.start);
    let parts = parts_for(records);
    let cuts = (1..parts).filter_map(|part| {
        Some(log.snapshot_before(first.start + records / parts * part).ok()?.next_block + 1)
    });
    let cuts = cuts.filter(|cut| (blocks.start + 2..blocks.end).contains(cut)).sorted().dedup();
    let ends = [blocks.start].into_iter().chain(cuts).chain([blocks.end]);
    ends.tuple_windows().map(|(start, end)| start..end).collect()
}
