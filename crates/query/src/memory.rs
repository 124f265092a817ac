//! The memory budget of an asker's questions.
//!
//! Nobody knows a question's size beforehand. So each starts in the smallest class, and takes a slot
//! of the next as it grows. If none is free it gives up all that it holds, waits for one, and starts
//! again. Waiting questions so hold nothing, and none waits for a question of a larger class.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

const MIB: u64 = 1 << 20;
/// The most that a question holds without a slot.
const SMALL_BYTES: u64 = 16 * MIB;
/// The most that a question of each further class holds, and how many of them run at once on a small machine.
const CLASSES: [(u64, usize); 6] = [
    (32 * MIB, 64),
    (128 * MIB, 16),
    (512 * MIB, 4),
    (2048 * MIB, 1),
    (4096 * MIB, 0),
    (u64::MAX, 1),
];
/// On a larger one, each large class but the last may take this part of the memory.
const ONE_CLASS_IN: u64 = 6;
/// With fewer cores each, more large questions at once would only all finish later.
const CORES_PER_SLOT: usize = 2;
/// From this class on, a question gives way to all others.
pub(crate) const LARGE: usize = 2;
/// What a byte that was moved, and a finding, take in memory.
const PER_BYTE: u64 = 10;
const PER_FINDING: u64 = 1 << 10;

/// The slots of each class, and whether there are any.
pub(crate) struct Budget([Arc<Semaphore>; CLASSES.len()], [AtomicBool; CLASSES.len()]);

/// The right to hold so much.
#[derive(Default)]
pub(crate) struct Slot(Option<(usize, OwnedSemaphorePermit)>);

impl Default for Budget {
    fn default() -> Self {
        let slots = CLASSES.map(|(_, slots)| slots);
        Self(slots.map(|it| Arc::new(Semaphore::new(it))), slots.map(|it| (it > 0).into()))
    }
}

impl Budget {
    /// Call this at most once.
    pub fn grow_to_fit(&self, memory_bytes: u64, cores: usize) {
        for (class, (bytes, least)) in CLASSES.into_iter().enumerate().skip(LARGE) {
            let fitting = (memory_bytes / ONE_CLASS_IN / bytes) as usize;
            let more = fitting.min(cores / CORES_PER_SLOT).saturating_sub(least);
            self.0[class].add_permits(more);
            self.1[class].fetch_or(more > 0, Relaxed);
        }
    }

    /// A slot of this class, or else the class to wait for. A question that is known to be large holds
    /// its slot for long, so below the large classes it gets only half of the first.
    pub fn try_take(&self, class: usize, is_large: bool) -> Result<Slot, usize> {
        let is_spare = class == 0 && 2 * self.0[0].available_permits() > CLASSES[0].1;
        let class = if is_large && !is_spare { class.max(LARGE) } else { class };
        let class = class + usize::from(!self.1[class].load(Relaxed));
        let permit = self.0[class].clone().try_acquire_owned().map_err(|_| class)?;
        Ok(Slot(Some((class, permit))))
    }

    /// First come, first served. None if the turn does not come by the `deadline`.
    pub async fn take(&self, class: usize, deadline: Instant) -> Option<Slot> {
        let permit = timeout_at(deadline, self.0[class].clone().acquire_owned()).await.ok()?;
        Some(Slot(Some((class, permit.expect("the slots are never closed")))))
    }
}

impl Slot {
    pub fn is_taken(&self) -> bool {
        self.0.is_some()
    }

    /// The class that a walk needs, if it has outgrown this slot. It has moved `bytes`, and the
    /// pages that it has read take `unpacked`.
    pub fn outgrown_by(&self, bytes: u64, unpacked: u64, findings: usize) -> Option<usize> {
        let held = unpacked.max(bytes * PER_BYTE) + findings as u64 * PER_FINDING;
        let most = self.0.as_ref().map_or(SMALL_BYTES, |(class, _)| CLASSES[*class].0);
        CLASSES.iter().position(|&(limit, _)| held <= limit).filter(|_| held > most)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;

    use super::*;

    const MAX_WAIT: Duration = Duration::from_secs(50);

    #[test]
    fn a_growing_question_moves_up_one_slot_at_a_time() {
        let (budget, mut slot) = (Budget::default(), Slot::default());
        assert_eq!(slot.outgrown_by(MIB, 0, 1_000), None);
        assert_eq!(slot.outgrown_by(MIB, 100 * MIB, 0), Some(1));
        for (bytes, class) in
            [(2 * MIB, 0), (10 * MIB, 1), (20 * MIB, 2), (200 * MIB, 3), (500 * MIB, 5)]
        {
            assert_eq!(slot.outgrown_by(bytes, 0, 0), Some(class));
            slot = budget.try_take(class, false).ok().unwrap();
            assert_eq!(slot.outgrown_by(bytes, 0, 0), None);
        }
        let free = budget.0.each_ref().map(|slots| slots.available_permits());
        assert_eq!(free, [CLASSES[0].1, CLASSES[1].1, CLASSES[2].1, CLASSES[3].1, 0, 0]);
        assert_eq!(budget.try_take(4, true).err(), Some(5), "a class without slots is passed over");
    }

    #[test]
    fn more_large_questions_run_at_once_as_far_as_both_memory_and_cores_allow() {
        for (gib, cores, slots) in
            [(8, 32, [4, 1, 0]), (128, 2, [4, 1, 1]), (32, 32, [10, 2, 1]), (128, 32, [16, 10, 5])]
        {
            let budget = Budget::default();
            budget.grow_to_fit(gib << 30, cores);
            let free = budget.0.each_ref().map(|slots| slots.available_permits());
            assert_eq!(free, [CLASSES[0].1, CLASSES[1].1, slots[0], slots[1], slots[2], 1]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn waits_for_slots_add_up_to_a_deadline() {
        let (budget, last, started) = (Budget::default(), CLASSES.len() - 1, Instant::now());
        let (other, deadline) = (budget.try_take(last, true), started + MAX_WAIT);
        let leaves = tokio::time::sleep(MAX_WAIT / 2).map(|()| drop(other));
        let (first, ()) = tokio::join!(budget.take(last, deadline), leaves);
        assert!(first.is_some() && budget.take(last, deadline).await.is_none());
        assert_eq!(started.elapsed(), MAX_WAIT);
    }

    #[tokio::test(start_paused = true)]
    async fn large_questions_stay_within_the_budget_and_leave_room_for_middling_ones() {
        let budget = Budget::default();
        let fill = |is_large| -> Vec<_> {
            (0..1_000).filter_map(|turn| budget.try_take(turn % LARGE, is_large).ok()).collect()
        };
        let (mut large, middling) = (fill(true), fill(false));
        let most = |slot: &Slot| CLASSES[slot.0.as_ref().unwrap().0].0;
        assert_eq!(large.iter().chain(&middling).map(most).sum::<u64>(), 6 << 30);
        assert_eq!(middling.len(), 32 + 16);

        let class = budget.try_take(0, true).err().unwrap();
        let mut waiting = Box::pin(budget.take(class, Instant::now() + MAX_WAIT));
        assert!((&mut waiting).now_or_never().is_none());
        large.swap_remove(1);
        assert!(budget.try_take(1, true).is_err(), "the one that waited goes first");
        assert!(waiting.now_or_never().flatten().is_some());
    }
}
