//! The memory budget of an asker's questions.
//!
//! Nobody knows a question's size beforehand. An ordinary one takes bytes from a pool as it grows. A large
//! one takes a slot of a class, and then of the next. If none is free, it waits and keeps its work. It
//! only ever waits for a larger class than it holds, so there is no deadlock.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

const MIB: u64 = 1 << 20;
/// The most that a question holds without taking any.
const SMALL_BYTES: u64 = 16 * MIB;
/// The most that an ordinary question holds, and a large one that runs without a slot.
const ORDINARY_BYTES: u64 = 256 * MIB;
/// A lookup that holds this much goes on to keep a core for seconds.
pub(super) const MUCH_BYTES: u64 = 32 * MIB;
const SPARE_BYTES: u64 = 32 * MIB;
/// The pool of ordinary questions, and that of large ones without a slot: on a small machine, and as a
/// part of a larger one's memory.
const ORDINARY_POOL: (u64, u64) = (3072 * MIB, 6);
const SPARE_POOL: (u64, u64) = (1024 * MIB, 12);
/// The most that a question of each class holds, and how many of them run at once on a small machine.
const CLASSES: [(u64, usize); 4] =
    [(512 * MIB, 4), (2048 * MIB, 1), (4096 * MIB, 0), (u64::MAX, 1)];
/// On a larger one, each class but the last may take this part of the memory.
const ONE_CLASS_IN: u64 = 8;
/// One wide question keeps about so many busy. More at once would all finish later, and swamp the nodes.
const CORES_PER_SLOT: usize = 8;
/// What a byte that was moved, and a finding, take in memory.
const PER_BYTE: u64 = 10;
const PER_FINDING: u64 = 1 << 10;
/// About the least that lies behind one of a job's messages.
const PER_SEND: u64 = 96 << 10;

pub(crate) struct Memory {
    /// Each permit of a pool is a MiB.
    ordinary: Arc<Semaphore>,
    spare: Arc<Semaphore>,
    /// The slots of each class, and whether there are any.
    classes: [(Arc<Semaphore>, AtomicBool); CLASSES.len()],
}

/// The right to hold so much.
#[derive(Default)]
pub(crate) struct Share {
    bytes: u64,
    source: Source,
    _permit: Option<OwnedSemaphorePermit>,
    /// For what it holds beyond its slot, while it waits for a larger one.
    excess: Option<OwnedSemaphorePermit>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Source {
    #[default]
    Ordinary,
    Spare,
    Slot,
}

/// About what a walk holds. It has moved `bytes`, and the pages that it has read take `unpacked`.
pub(crate) fn held(bytes: u64, unpacked: u64, findings: usize) -> u64 {
    unpacked.max(bytes * PER_BYTE) + findings as u64 * PER_FINDING
}

/// What a walk needs if it is about to follow so many sends. So a wide one waits for its slot before it asks the fleet.
pub(crate) fn needed(held: u64, sends: usize) -> u64 {
    held.max(ORDINARY_BYTES.min(sends as u64 * PER_SEND))
}

/// Whether a question that holds so much gives way to all others.
pub(crate) fn is_large(held: u64) -> bool {
    held > ORDINARY_BYTES
}

impl Default for Memory {
    fn default() -> Self {
        let pool = |(bytes, _)| Arc::new(Semaphore::new((bytes / MIB) as usize));
        let classes = CLASSES.map(|(_, slots)| (Semaphore::new(slots).into(), (slots > 0).into()));
        Self { ordinary: pool(ORDINARY_POOL), spare: pool(SPARE_POOL), classes }
    }
}

impl Memory {
    /// Call this at most once.
    pub fn grow_to_fit(&self, memory_bytes: u64, cores: usize) {
        for (pool, (least, part)) in [(&self.ordinary, ORDINARY_POOL), (&self.spare, SPARE_POOL)] {
            pool.add_permits(((memory_bytes / part).saturating_sub(least) / MIB) as usize);
        }
        for ((slots, has_any), (bytes, least)) in self.classes.iter().zip(CLASSES) {
            let fitting = (memory_bytes / ONE_CLASS_IN / bytes) as usize;
            let more = fitting.min(cores.div_ceil(CORES_PER_SLOT)).saturating_sub(least);
            slots.add_permits(more);
            has_any.fetch_or(more > 0, Relaxed);
        }
    }

    /// Makes `share` cover what is `held`, or else gives the class to wait for. A question that is known to
    /// be large holds its share for long, so it takes nothing from the pool of ordinary ones.
    pub fn try_grow(&self, share: &mut Share, held: u64, is_large: bool) -> Result<(), usize> {
        if held <= share.bytes.max(SMALL_BYTES) {
            return Ok(());
        }
        let (source, pool, most) = match is_large {
            false => (Source::Ordinary, &self.ordinary, ORDINARY_BYTES),
            true => (Source::Spare, &self.spare, SPARE_BYTES),
        };
        let bytes = most.min(held + held / 4);
        if let permit @ Some(_) = (held <= most).then(|| take_bytes(pool, bytes)).flatten() {
            *share = Share { bytes, source, _permit: permit, excess: None };
            return Ok(());
        }
        let fits = |&class: &usize| held <= CLASSES[class].0 && self.classes[class].1.load(Relaxed);
        let class = (0..CLASSES.len()).find(fits).expect("the last class holds anything");
        let permit = self.classes[class].0.clone().try_acquire_owned().map_err(|_| class)?;
        *share = Share::slot(class, permit);
        Ok(())
    }

    /// Makes `share` cover what is `held` by a question that waits. False if it has to give that up.
    pub fn try_keep(&self, share: &mut Share, held: u64) -> bool {
        if share.source != Source::Slot {
            *share = Share { source: Source::Spare, ..Share::default() };
        }
        share.excess = None;
        share.excess = take_bytes(&self.spare, held.saturating_sub(share.bytes));
        share.excess.is_some()
    }

    /// First come, first served. None if the turn does not come by the `deadline`.
    pub async fn take(&self, class: usize, deadline: Instant) -> Option<Share> {
        let turn = self.classes[class].0.clone().acquire_owned();
        let permit = timeout_at(deadline, turn).await.ok()?;
        Some(Share::slot(class, permit.expect("the slots are never closed")))
    }
}

fn take_bytes(pool: &Arc<Semaphore>, bytes: u64) -> Option<OwnedSemaphorePermit> {
    pool.clone().try_acquire_many_owned(bytes.div_ceil(MIB).try_into().ok()?).ok()
}

impl Share {
    /// Whether it takes turns with large questions.
    pub fn is_large(&self) -> bool {
        self.source != Source::Ordinary
    }

    fn slot(class: usize, permit: OwnedSemaphorePermit) -> Self {
        Self { bytes: CLASSES[class].0, source: Source::Slot, _permit: Some(permit), excess: None }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;

    use super::*;

    const MAX_WAIT: Duration = Duration::from_secs(50);

    fn grown(memory: &Memory, held: u64, is_large: bool) -> Result<Share, usize> {
        let mut share = Share::default();
        memory.try_grow(&mut share, held, is_large).map(|()| share)
    }

    fn fill(memory: &Memory, held: u64, is_large: bool) -> Vec<Share> {
        std::iter::from_fn(|| grown(memory, held, is_large).ok()).collect()
    }

    fn free_slots(memory: &Memory) -> [usize; 4] {
        memory.classes.each_ref().map(|(slots, _)| slots.available_permits())
    }

    #[test]
    fn a_growing_question_holds_one_share_at_a_time() {
        let (memory, mut share) = (Memory::default(), Share::default());
        for (moved_mib, pooled_mib, slots) in [
            (1, 0, [4, 1, 0, 1]),
            (2, 25, [4, 1, 0, 1]),
            (16, 200, [4, 1, 0, 1]),
            (30, 0, [3, 1, 0, 1]),
            (200, 0, [4, 0, 0, 1]),
            // A class without slots is passed over.
            (300, 0, [4, 1, 0, 0]),
        ] {
            let held = held(moved_mib * MIB, 0, 0);
            assert_eq!(memory.try_grow(&mut share, held, is_large(held)), Ok(()));
            assert_eq!(3072 - memory.ordinary.available_permits(), pooled_mib);
            assert_eq!((free_slots(&memory), share.is_large()), (slots, moved_mib > 16));
        }
    }

    #[test]
    fn only_a_very_wide_question_waits_before_it_has_read_much() {
        let memory = Memory::default();
        let running = fill(&memory, needed(MIB, 50_000), true);
        assert_eq!(running.len(), 4);
        assert_eq!(grown(&memory, needed(MIB, 400), true).err(), Some(0));
        assert!(grown(&memory, needed(MIB, 300), true).is_ok());
    }

    #[test]
    fn more_large_questions_run_at_once_as_far_as_both_memory_and_cores_allow() {
        for (gib, cores, slots) in [
            (8, 32, [4, 1, 0, 1]),
            (128, 2, [4, 1, 1, 1]),
            (128, 32, [4, 4, 4, 1]),
            (32, 128, [8, 2, 1, 1]),
            (128, 128, [16, 8, 4, 1]),
        ] {
            let memory = Memory::default();
            memory.grow_to_fit(gib << 30, cores);
            assert_eq!(free_slots(&memory), slots);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn waits_for_slots_add_up_to_a_deadline() {
        let (memory, last, started) = (Memory::default(), CLASSES.len() - 1, Instant::now());
        let (other, deadline) = (grown(&memory, 5 << 30, true), started + MAX_WAIT);
        let leaves = tokio::time::sleep(MAX_WAIT / 2).map(|()| drop(other));
        let (first, ()) = tokio::join!(memory.take(last, deadline), leaves);
        assert!(first.is_some() && memory.take(last, deadline).await.is_none());
        assert_eq!(started.elapsed(), MAX_WAIT);
    }

    #[tokio::test(start_paused = true)]
    async fn large_questions_stay_within_the_budget_and_leave_room_for_ordinary_ones() {
        let memory = Memory::default();
        let mut large = fill(&memory, 1 << 30, true);
        large.extend(fill(&memory, SPARE_BYTES, true));
        let ordinary = fill(&memory, 32 * MIB * 4 / 5 + 1, false);
        assert_eq!(large.iter().chain(&ordinary).map(|it| it.bytes).sum::<u64>(), 8 << 30);
        assert!(ordinary.len() == 96 && !ordinary.iter().any(Share::is_large));

        let class = grown(&memory, SPARE_BYTES, true).err().unwrap();
        let mut waiting = Box::pin(memory.take(class, Instant::now() + MAX_WAIT));
        assert!((&mut waiting).now_or_never().is_none());
        large.pop();
        assert!(grown(&memory, 100 * MIB, true).is_err(), "the one that waited goes first");
        assert!(waiting.now_or_never().flatten().is_some());
    }

    #[test]
    fn waiting_questions_keep_their_work_within_a_pool_of_their_own() {
        let memory = Memory::default();
        let mut shares = fill(&memory, ORDINARY_BYTES, false);
        let (pooled, in_slots) = shares.split_at_mut(12);
        let kept = pooled.iter_mut().map(|share| memory.try_keep(share, 300 * MIB));
        assert_eq!(kept.filter(|&is_kept| is_kept).count(), 3);
        assert_eq!(memory.ordinary.available_permits(), 3072);
        assert!(memory.try_keep(&mut in_slots[0], (512 + 124) * MIB));
        assert!(!memory.try_keep(&mut in_slots[1], (512 + 1) * MIB));
    }
}
