//! Whether small questions keep the cores full by themselves.
//!
//! That they wait for a core does not show it, since the nodes that serve a large question may have the same cores.

use std::time::Duration;

use rustix::process::{Pid, getpriority_process};
use tokio::time::Instant;

/// Threads of lower priority take about a seventh of a core that others want.
const FULL_SHARE: f64 = 0.75;
const WINDOW: Duration = Duration::from_millis(500);

pub(super) struct Usage {
    cores: usize,
    /// The CPU time that small questions have had.
    read: Box<dyn Fn() -> Duration + Send>,
    last: Option<(Instant, Duration)>,
    is_full: bool,
    /// Since a question last turned out large.
    started: usize,
}

impl Usage {
    pub fn new(cores: usize, read: impl Fn() -> Duration + Send + 'static) -> Self {
        Self { cores, read: Box::new(read), last: None, is_full: false, started: 0 }
    }

    pub fn note_start(&mut self) {
        self.started = self.started.saturating_add(1);
    }

    pub fn note_large(&mut self) {
        self.started = 0;
    }

    /// A large question begins as a small one, so more must have ended small than are `running`.
    pub fn is_full_of_small(&mut self, running: usize) -> bool {
        let now = Instant::now();
        if self.last.is_none_or(|(at, _)| now - at >= WINDOW) {
            let used = (self.read)();
            self.is_full = self.last.replace((now, used)).is_some_and(|(at, before)| {
                let cores = used.saturating_sub(before).div_duration_f64(now - at);
                cores >= FULL_SHARE * self.cores as f64
            });
        }
        self.is_full && self.started > 2 * running
    }
}

/// The CPU time of this process's threads, but for those of large questions. Zero if the system does not tell.
pub(super) fn at_full_priority() -> Duration {
    let own = getpriority_process(None);
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let times = threads.filter_map(|thread| {
        let id = Pid::from_raw(thread.file_name().to_str()?.parse().ok()?)?;
        let stat = std::fs::read_to_string(thread.path().join("schedstat")).ok()?;
        let used = Duration::from_nanos(stat.split(' ').next()?.parse().ok()?);
        (getpriority_process(Some(id)) == own).then_some(used)
    });
    times.sum()
}
