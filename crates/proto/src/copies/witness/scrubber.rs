//! Reads every block in turn, so that damage is found before a question needs the block.
//!
//! A pass goes from the newest block down. It takes at most [`PASS_MS`] of the node's running time, however
//! long the log is and however often the node restarts.

use inquest_roster::{Time, decode, encode};
use inquest_store::LogStore;

/// Six days.
const PASS_MS: u64 = 6 * 86_400_000;
/// The work of one second in a log that is short enough, in bytes and in blocks.
const USUAL_BYTES: usize = 256 << 10;
const USUAL_BLOCKS: u64 = 32;
/// A longer log would keep an idle node reading all the time, so it gets fewer blocks a second.
const SHORT_LOG_BLOCKS: u64 = 4_096;
const LONG_LOG_USUAL_BLOCKS: u64 = 4;
/// The most time that one call makes up for. A liar's large blocks must not hold up other logs.
const MAX_STEP_MS: u64 = 2_000;
const MAX_STEP_BYTES: usize = 16 << 20;
const REST_MS: u64 = 60_000;
const SAVE_EVERY_MS: u64 = 60_000;

pub(super) struct Scrubber {
    /// This pass has read every block from this one on.
    below: Option<u64>,
    /// When the usual work is next due.
    next_step: Time,
    last_step: Option<Time>,
    /// How far the pass lags behind its schedule, in blocks times [`PASS_MS`].
    owed: u64,
    /// What is on disk, and when to look at that next.
    saved: Option<u64>,
    save_at: Option<Time>,
}

impl Scrubber {
    pub fn load(store: &LogStore) -> Self {
        let bytes = store.scrubbed().ok().flatten();
        let below = bytes.and_then(|bytes| decode(&bytes).ok()).flatten();
        Self { below, next_step: Time(0), last_step: None, owed: 0, saved: below, save_at: None }
    }

    /// Call it about once a second.
    pub fn step(&mut self, now: Time, store: &LogStore) {
        let Some(end) = store.head().map(|tail| tail.body.blocks) else { return };
        let elapsed_ms = self.last_step.replace(now).map_or(0, |last| now.ms_since(last));
        let length = end.saturating_sub(store.first().unwrap_or(0));
        self.owed = self.owed.saturating_add(length.saturating_mul(elapsed_ms.min(MAX_STEP_MS)));
        let usual_blocks = match length {
            _ if now < self.next_step => 0,
            ..=SHORT_LOG_BLOCKS => USUAL_BLOCKS,
            _ => LONG_LOG_USUAL_BLOCKS,
        };
        let (mut blocks, mut bytes) = (0, 0);
        while blocks < usual_blocks && bytes < USUAL_BYTES
            || self.owed >= PASS_MS && bytes < MAX_STEP_BYTES
        {
            let below = self.below.map_or(end, |below| below.min(end));
            self.below = match below > store.whole_from() {
                true => Some(below - 1),
                false => store.last_before(below),
            };
            let Some(number) = self.below else {
                (self.next_step, self.owed) = (now.plus_ms(REST_MS), 0);
                break;
            };
            bytes += store.check(number).unwrap_or(USUAL_BYTES);
            if number.is_multiple_of(store.file_blocks())
                && let Err(error) = store.check_parity(number)
            {
                tracing::error!("{error}");
            }
            (blocks, self.owed) = (blocks + 1, self.owed.saturating_sub(PASS_MS));
        }
        if blocks > 0 && self.below.is_some() {
            // A large block is paid for with a longer wait.
            self.next_step = now.plus_ms((bytes / USUAL_BYTES) as u64 * 1_000);
        }
        self.save(now, store);
    }

    fn save(&mut self, now: Time, store: &LogStore) {
        if *self.save_at.get_or_insert(now.plus_ms(SAVE_EVERY_MS)) <= now {
            self.save_at = None;
            if self.saved != self.below && store.keep_scrubbed(&encode(&self.below)).is_ok() {
                self.saved = self.below;
            }
        }
    }
}
