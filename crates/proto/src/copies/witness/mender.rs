//! Finds what a store lacks or has damaged, and asks for it, from the newest block down.

use inquest_log::Head;
use inquest_roster::{NodeId, Time};
use inquest_store::LogStore;

use super::Scene;
use crate::copies::{CopyMessage, Fetch};

const FETCH_TIMEOUT_MS: u64 = 1_500;
/// The pause between fetches that nobody is waiting for.
const BACKFILL_PAUSE_MS: u64 = 20;
/// The pause after a source has failed.
const RETRY_MS: u64 = 100;
/// How soon to try again the gaps that nobody could fill.
const NEXT_PASS_MS: u64 = 15_000;
/// The scrubber's work for each call, in bytes and in blocks.
const SCRUB_BYTES: usize = 256 << 10;
const SCRUB_BLOCKS: usize = 32;
const SCRUB_REST_MS: u64 = 60_000;

#[derive(Default)]
pub(super) struct Mender {
    due: Option<Time>,
    asked: Option<(NodeId, Fetch)>,
    /// How many sources in a row have failed. It picks the next one.
    failures: usize,
    turn: usize,
    /// Once a gap has been passed over: the stored block that this pass has got down to.
    below: Option<u64>,
    given_up: bool,
    next_pass: Time,
}

/// Reads every block in turn, slowly, so that damage is found before a question needs the block.
#[derive(Default)]
pub(super) struct Scrubber {
    below: Option<u64>,
    next_pass: Time,
}

impl Mender {
    pub fn next_deadline(&self) -> Option<Time> {
        self.due
    }

    /// Whether the last pass ended with gaps that nobody could fill.
    pub fn has_given_up(&self) -> bool {
        self.given_up
    }

    /// Starts again from the tail, without waiting.
    pub fn hurry(&mut self, now: Time) {
        self.below = None;
        if self.asked.is_none() && (self.failures == 0 || self.due.is_none()) {
            self.due = Some(now);
        }
    }

    pub fn look_around(&mut self, now: Time) {
        if now >= self.next_pass {
            self.due.get_or_insert(now);
        }
    }

    pub fn pause(&mut self) {
        (self.due, self.asked) = (None, None);
    }

    /// A late reply to the same question is welcome only from the node last asked.
    pub fn awaits(&self, from: NodeId, fetch: &Fetch) -> bool {
        self.asked == Some((from, *fetch))
    }

    pub fn answered(&mut self, now: Time, stored: bool, urgent: bool) {
        self.asked = None;
        (self.failures, self.turn) =
            if stored { (0, self.turn) } else { (self.failures + 1, self.turn + 1) };
        let pause_ms = if urgent { 0 } else { BACKFILL_PAUSE_MS };
        self.due = Some(now.plus_ms(if stored { pause_ms } else { RETRY_MS }));
    }

    /// Looks through one file, or sends one fetch.
    pub fn step(
        &mut self,
        store: &LogStore,
        target: Option<Head>,
        sources: &[NodeId],
        scene: &mut Scene,
    ) {
        if self.asked.is_some() {
            return self.answered(scene.now, false, true);
        }
        self.due = Some(scene.now);
        let head = match target {
            Some(target) => target,
            None => match self.next_gap(store, scene.now) {
                Some(head) => head,
                None => return,
            },
        };
        if self.failures >= 2 * sources.len() {
            return self.pass_over(store, head, target.is_some(), scene);
        }
        let stored = store.last_before(head.blocks.saturating_sub(1)).map_or(0, |last| last + 1);
        let down_to = stored.max(store.floor()).min(head.blocks.saturating_sub(1));
        let fetch = Fetch { owner: store.owner(), head, down_to, recovering: false };
        let source = sources[self.turn % sources.len()];
        scene.send(source, CopyMessage::Fetch(fetch));
        self.asked = Some((source, fetch));
        self.due = Some(scene.now.plus_ms(FETCH_TIMEOUT_MS << self.failures.min(2)));
    }

    /// The head of the newest missing block, if the search has got to one.
    fn next_gap(&mut self, store: &LogStore, now: Time) -> Option<Head> {
        let moved = match self.below {
            None => store.survey(),
            Some(below) => self.below.replace(store.run_start(below)) != self.below,
        };
        if moved {
            return None;
        }
        let lowest = self.below.unwrap_or_else(|| store.whole_from());
        let tail = store.head().map(|tail| tail.body);
        let wanted = match tail.filter(|_| lowest > store.floor()) {
            Some(tail) if tail.blocks == lowest => Some(tail),
            Some(_) => store.label(lowest).map(|label| label.previous),
            None => None,
        };
        if wanted.is_none() {
            let gave_up = self.below.is_some();
            self.end_pass(now, gave_up);
        }
        wanted
    }

    fn pass_over(&mut self, store: &LogStore, head: Head, is_target: bool, scene: &mut Scene) {
        // A newer seal may name other holders.
        scene.recent_seal(NEXT_PASS_MS);
        (self.failures, self.turn) = (0, 0);
        self.below = store.last_before(head.blocks.saturating_sub(1)).filter(|_| !is_target);
        if self.below.is_none() {
            // A node that has just started may not know yet whom to ask.
            let tried = !is_target && scene.last_seal().is_some();
            self.end_pass(scene.now, tried);
        }
    }

    fn end_pass(&mut self, now: Time, given_up: bool) {
        let next_pass = now.plus_ms(if given_up { NEXT_PASS_MS } else { 0 });
        *self = Self { given_up, next_pass, ..Self::default() };
    }
}

impl Scrubber {
    pub fn step(&mut self, now: Time, store: &LogStore) {
        let Some(tail) = store.head().filter(|_| now >= self.next_pass) else { return };
        let (mut below, mut bytes) = (self.below.unwrap_or(tail.body.blocks), 0);
        for _ in 0..SCRUB_BLOCKS {
            let number = match below > store.whole_from() {
                true => Some(below - 1),
                false => store.last_before(below),
            };
            let Some(number) = number else {
                *self = Self { below: None, next_pass: now.plus_ms(SCRUB_REST_MS) };
                return;
            };
            below = number;
            bytes += store.block(number).map_or(0, |block| block.packed_bytes());
            if bytes >= SCRUB_BYTES {
                break;
            }
        }
        // A large block is paid for with a longer wait.
        *self = Self {
            below: Some(below),
            next_pass: now.plus_ms((bytes / SCRUB_BYTES) as u64 * 1_000),
        };
    }
}
