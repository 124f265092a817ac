//! Bounds the work of one question, over all its logs and all tries at the verdict.
//!
//! Work is counted, and never timed. Its unit is one index entry passed, or one message compared.
//! An asker cuts its question at the limit, and the check of a proof allows twice as much, because
//! it repeats the same tasks in another order. So only a made-up proof is refused for its work.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

/// The most work that an asker does for one question.
pub const MAX_WORK: u64 = 1 << 33;
/// What a task, a visit to a page and a look at a finding count for, beside what they read.
pub const TASK_WORK: usize = 256;
pub const PAGE_WORK: usize = 16;
pub const FINDING_WORK: usize = 16;
/// Every core reads the total for every page, and each change makes them all queue for it. So a log adds
/// to it in pieces of at least this size, and of about this part of its own work.
const PIECE: u64 = 256;
const PIECES: u64 = 32;
const MANY_RECORDS: u64 = 2048;

/// One question's work. Clones count together.
#[derive(Clone)]
pub struct Meter {
    total: Arc<AtomicU64>,
    /// How many records the question has read.
    records: Arc<AtomicU64>,
    /// See [`Meter::is_wide`].
    is_wide: Arc<AtomicBool>,
    most: u64,
    /// Once half of `most` is spent, a log that has had more than this gets no more. So a few heavy
    /// logs cut only themselves.
    share: u64,
}

/// The part of it that concerns one log.
pub struct LogMeter {
    question: Meter,
    own: AtomicU64,
}

impl Meter {
    /// For a walk that may read so many logs.
    pub fn for_asker(most: u64, logs: usize) -> Self {
        Self {
            total: Arc::default(),
            records: Arc::default(),
            is_wide: Arc::default(),
            most,
            share: most / 2 / logs.max(1) as u64,
        }
    }

    /// For the check of a proof, whose asker had `most`. No log is cut before all are.
    pub fn for_proof(most: u64) -> Self {
        Self {
            total: Arc::default(),
            records: Arc::default(),
            is_wide: Arc::default(),
            most: most.saturating_mul(2),
            share: u64::MAX,
        }
    }

    pub fn spent(&self) -> u64 {
        self.total.load(Relaxed)
    }

    /// It then stays so.
    pub fn is_spent(&self) -> bool {
        self.spent() > self.most
    }

    pub fn records(&self) -> u64 {
        self.records.load(Relaxed)
    }

    /// Whether the question has read many records, in all logs together.
    pub fn is_large(&self) -> bool {
        self.records() > MANY_RECORDS
    }

    /// Whether it has met a tuple that rests on very many. That shows before the run that reads them has ended.
    pub fn is_wide(&self) -> bool {
        self.is_wide.load(Relaxed)
    }

    /// For a question that is known to read many.
    pub fn set_large(&self) {
        self.records.fetch_max(MANY_RECORDS + 1, Relaxed);
    }

    pub fn spend(&self, work: usize) {
        self.total.fetch_add(work as u64, Relaxed);
    }

    pub fn for_log(&self) -> LogMeter {
        LogMeter { question: self.clone(), own: 0.into() }
    }
}

impl LogMeter {
    pub fn spend(&self, work: usize) {
        let before = self.own.fetch_add(work as u64, Relaxed);
        let added = Self::counted(before + work as u64) - Self::counted(before);
        if added > 0 {
            self.question.total.fetch_add(added, Relaxed);
        }
    }

    /// How much of its own work is in the total.
    fn counted(own: u64) -> u64 {
        let shift = (own / PIECES).max(PIECE).ilog2();
        own >> shift << shift
    }

    pub fn set_wide(&self) {
        self.question.is_wide.store(true, Relaxed);
    }

    pub fn count_records(&self, records: u64) {
        self.question.records.fetch_add(records, Relaxed);
    }

    pub fn is_large(&self) -> bool {
        self.question.is_large()
    }

    /// Spends it, and says whether to go on.
    pub fn affords(&self, work: usize) -> bool {
        self.spend(work);
        !self.is_spent()
    }

    pub fn spent(&self) -> u64 {
        self.own.load(Relaxed)
    }

    /// It then stays so.
    pub fn is_spent(&self) -> bool {
        let Meter { most, share, .. } = self.question;
        let total = self.question.spent();
        total > most || (total > most / 2 && self.spent() > share)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heavy_log_leaves_the_others_their_shares() {
        let question = Meter::for_asker(16 * PIECE, 4);
        let [heavy, light] = [(); 2].map(|()| question.for_log());
        heavy.spend(8 * PIECE as usize);
        assert!(!heavy.is_spent());
        light.spend(2 * PIECE as usize);
        assert!(heavy.is_spent() && !light.is_spent() && !question.is_spent());
        light.spend(1);
        assert!(light.is_spent() && !question.for_log().is_spent());
        question.spend(6 * PIECE as usize + 1);
        assert!(question.for_log().is_spent());
    }
}
