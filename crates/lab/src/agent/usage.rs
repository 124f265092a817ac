//! What this process has used, by the operating system's account.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use inquest_net::Status;
use inquest_roster::{NodeId, Time};
use rustix::time::{ClockId, clock_gettime};

use crate::orders::Usage;

pub fn measure(status: &Status, data: &Path, me: NodeId) -> Usage {
    let cpu = clock_gettime(ClockId::ProcessCPUTime);
    Usage {
        pid: std::process::id(),
        at: Time::now(),
        events: status.events,
        cpu_us: cpu.tv_sec as u64 * 1_000_000 + cpu.tv_nsec as u64 / 1_000,
        resident_bytes: memory_stats::memory_stats().map_or(0, |stats| stats.physical_mem as u64),
        disk_bytes: allocated(data),
        own_log_bytes: allocated(&data.join("logs").join(me.0.to_string())),
        bytes_sent: status.bytes_sent,
        bytes_received: status.bytes_received,
        ..Usage::default()
    }
}

/// Counts blocks rather than lengths, since the store's files are sparse.
fn allocated(folder: &Path) -> u64 {
    let entries = walkdir::WalkDir::new(folder).into_iter().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).map(|file| file.blocks() * 512).sum()
}
