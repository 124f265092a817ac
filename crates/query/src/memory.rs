//! The memory budget of an asker's questions.
//!
//! Nobody knows a question's size beforehand. So each starts in the smallest class, and takes a slot
//! of the next as it grows. If none is free it gives up all that it holds, waits for one, and starts
//! again. Waiting questions so hold nothing, and none waits for a question of a larger class.

use std::sync::Arc;

use inquest_find::Walk;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const MIB: u64 = 1 << 20;
/// The most that a question holds without a slot.
const SMALL_BYTES: u64 = 16 * MIB;
/// The most that a question of each further class holds, and how many of them run at once.
const CLASSES: [(u64, usize); 3] = [(64 * MIB, 32), (512 * MIB, 4), (u64::MAX, 1)];
/// What a byte that was moved, and a finding, take in memory.
const PER_BYTE: u64 = 10;
const PER_FINDING: u64 = 1 << 10;

pub(crate) struct Budget([Arc<Semaphore>; CLASSES.len()]);

/// The right to hold so much.
#[derive(Default)]
pub(crate) struct Slot(Option<(usize, OwnedSemaphorePermit)>);

impl Default for Budget {
    fn default() -> Self {
        Self(CLASSES.map(|(_, slots)| Arc::new(Semaphore::new(slots))))
    }
}

impl Budget {
    pub fn try_take(&self, class: usize) -> Option<Slot> {
        Some(Slot(Some((class, self.0[class].clone().try_acquire_owned().ok()?))))
    }

    /// First come, first served.
    pub async fn take(&self, class: usize) -> Slot {
        let permit = self.0[class].clone().acquire_owned().await;
        Slot(Some((class, permit.expect("the slots are never closed"))))
    }
}

impl Slot {
    pub fn is_taken(&self) -> bool {
        self.0.is_some()
    }

    /// The class that `walk` needs, if it has outgrown this slot.
    pub fn outgrown_by(&self, walk: &Walk) -> Option<usize> {
        let held = walk.bytes() * PER_BYTE + walk.progress() as u64 * PER_FINDING;
        let most = self.0.as_ref().map_or(SMALL_BYTES, |(class, _)| CLASSES[*class].0);
        CLASSES.iter().position(|&(limit, _)| held <= limit).filter(|_| held > most)
    }
}
