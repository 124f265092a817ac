//! Tells the operator where a log is held up on its way into the seal.

use inquest_roster::Time;

/// A row that ends this long before the horizon is more than a slow block behind.
const LATE_MS: u64 = 3_000;
const REPEAT_MS: u64 = 5_000;

/// How far the log has come at each stage, by the cluster's time.
pub(super) struct Stages {
    pub now: Time,
    pub closed: Time,
    pub copied: Time,
    pub sealed: Time,
    pub horizon: Time,
}

impl Stages {
    pub fn is_overdue(&self) -> bool {
        self.horizon.ms_since(self.sealed) >= LATE_MS
    }
}

#[derive(Default)]
pub(super) struct Lateness {
    /// On the steady clock.
    next_warning: Time,
}

impl Lateness {
    pub fn review(&mut self, now: Time, stages: Stages, witnesses: impl FnOnce() -> String) {
        if !stages.is_overdue() || now < self.next_warning {
            return;
        }
        self.next_warning = now.plus_ms(REPEAT_MS);
        let [closed, copied, sealed] = [stages.closed, stages.copied, stages.sealed]
            .map(|at| stages.now.ms_since(at) as f64 / 1e3);
        tracing::warn!(
            "this node is overdue: its log is in blocks up to {closed:.1} s ago, copied up to \
             {copied:.1} s ago and sealed up to {sealed:.1} s ago; {}",
            witnesses()
        );
    }
}
