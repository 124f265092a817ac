//! How a disk's free space is shared out.
//!
//! The last of it is a *reserve* for the node's own log, and a node that is down to that stops being a witness.
//! Its logs then go to spares. So work that can wait or go elsewhere must stop well before, or one full disk
//! would fill the next.

use std::io::{self, ErrorKind};

const MAX_RESERVE_BYTES: u64 = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    pub free_bytes: u64,
    pub total_bytes: u64,
}

/// What a copy wants room for, the most pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// The old blocks of a log that the roster gives this node.
    Refill,
    /// The blocks that an owner needs a spare to hold.
    StandIn,
    /// To keep the old blocks that a spare has.
    KeepHistory,
    /// To fetch them.
    CopyHistory,
}

/// Whether a write has failed for want of room.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

impl Space {
    pub const UNLIMITED: Self = Self { free_bytes: u64::MAX, total_bytes: u64::MAX };

    /// Whether there is any beyond the reserve.
    pub fn has_room(&self) -> bool {
        self.free_bytes >= self.reserve_bytes()
    }

    /// Whether a tenth is free.
    pub fn is_ample(&self) -> bool {
        self.free_bytes >= self.total_bytes / 10
    }

    /// Whether a copy that has `held_bytes` may take `more_bytes`. Beside the reserve, it must leave as much
    /// as it takes, up to a limit for each purpose. So a small copy fits wherever there is room at all.
    pub fn fits(&self, purpose: Purpose, held_bytes: u64, more_bytes: u64) -> bool {
        let reserve = self.reserve_bytes();
        let most = match purpose {
            Purpose::Refill => reserve / 8,
            Purpose::StandIn => reserve / 2,
            Purpose::KeepHistory => reserve,
            Purpose::CopyHistory => self.total_bytes / 10 - reserve,
        };
        let margin = held_bytes.saturating_add(more_bytes).min(most);
        self.free_bytes.checked_sub(more_bytes).is_some_and(|left| left >= reserve + margin)
    }

    /// What is left once so much is taken.
    pub fn less(self, bytes: u64) -> Self {
        Self { free_bytes: self.free_bytes.saturating_sub(bytes), ..self }
    }

    fn reserve_bytes(&self) -> u64 {
        (self.total_bytes / 20).min(MAX_RESERVE_BYTES)
    }
}
