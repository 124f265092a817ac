//! What this process has used, by the operating system's account.

use std::cell::Cell;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use inquest_net::{Request, Status};
use inquest_roster::{NodeId, Time};
use rustix::time::ClockId;

use crate::orders::Usage;

static SERVING_CPU_US: AtomicU64 = AtomicU64::new(0);

/// Called by a serving thread after each request, which is charged all that the thread has used since its last.
pub fn note_served(request: &Request) {
    thread_local!(static USED_US: Cell<u64> = const { Cell::new(0) });
    let used_us = crate::cpu_time(ClockId::ThreadCPUTime).as_micros() as u64;
    let grown_us = used_us - USED_US.replace(used_us);
    // The benchmark itself sends these.
    if !matches!(request, Request::Custom(_) | Request::Seal { .. }) {
        SERVING_CPU_US.fetch_add(grown_us, Relaxed);
    }
}

pub fn measure(status: &Status, data: &Path, me: NodeId) -> Usage {
    Usage {
        pid: std::process::id(),
        at: Time::now(),
        events: status.events,
        cpu_us: crate::cpu_time(ClockId::ProcessCPUTime).as_micros() as u64,
        serving_cpu_us: SERVING_CPU_US.load(Relaxed),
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
