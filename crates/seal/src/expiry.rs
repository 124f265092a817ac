//! How long logs are kept.

use inquest_roster::Timing;

/// Logs outlast the oldest time that a question can reach by a 32nd of that, and this much.
const EXPIRY_MARGIN_MS: u64 = 60_000;

/// The age before which no block expires.
pub fn expiry_ms(timing: &Timing) -> u64 {
    let reach_ms = timing.retention_ms.saturating_add(timing.lookback_ms);
    reach_ms.saturating_add(reach_ms / 32 + EXPIRY_MARGIN_MS)
}
