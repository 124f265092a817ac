//! Holds back operators' writes and reads of logs while the node may have missed a revocation.
//!
//! A node that starts, or wakes from a pause, has the roster of before. Its peers tell it of a later
//! one as soon as they reach it. If none does, it may be the last node that runs, and must answer.
//! Its list of admitted losses waits too, since peers offer those in the same moment.

use std::time::{Duration, Instant};

/// Time for correct peers to speak, whatever a liar has said first.
const LEAST_WAIT: Duration = Duration::from_millis(1_500);
/// For peers that are connected and have yet to say which version they have.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// A running node shows a sign of life about once a second.
const PAUSE: Duration = Duration::from_secs(4);

pub(crate) struct Waking {
    woke: Instant,
    last_sign: Instant,
    has_compared: bool,
}

impl Waking {
    pub fn new(now: Instant) -> Self {
        Self { woke: now, last_sign: now, has_compared: false }
    }

    pub fn note_running(&mut self, now: Instant) {
        if now - std::mem::replace(&mut self.last_sign, now) > PAUSE {
            self.woke = now;
        }
    }

    /// A peer has no later roster than this node.
    pub fn note_compared(&mut self) {
        self.has_compared = true;
    }

    pub fn may_be_behind(&mut self, now: Instant, has_peers: impl FnOnce() -> bool) -> bool {
        self.note_running(now);
        let awake = now - self.woke;
        awake < LEAST_WAIT || awake < LONGEST_WAIT && !self.has_compared && has_peers()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_wait_after_a_start_and_after_a_pause() {
        let start = Instant::now();
        let (mut waking, at) = (Waking::new(start), |s| start + Duration::from_secs(s));
        assert!(waking.may_be_behind(at(1), || false));
        assert!(!waking.may_be_behind(at(2), || false));
        assert!(waking.may_be_behind(at(2), || true));
        waking.note_compared();
        assert!((2..20).all(|s| !waking.may_be_behind(at(s), || true)));
        assert!(waking.may_be_behind(at(30), || true));
        assert!(!waking.may_be_behind(at(32), || true));
    }
}
