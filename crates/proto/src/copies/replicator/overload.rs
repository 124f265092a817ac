//! What an owner does about witnesses that fall behind and yet get on.
//!
//! If they all do, most likely the fleet is busy. A spare would start further behind than they
//! are, and add a whole copy to the load. But they may also be dawdling on purpose, so one spare at
//! a time is tried. Once one keeps up, the usual search goes on.

use inquest_roster::Time;

use super::{MAX_ENLISTED, Replicator, Seat};
use crate::copies::{CopyMessage, Outbox};

/// The time between two trials of a spare.
const TRIAL_EVERY_MS: u64 = 8_000;

impl Replicator {
    /// Whether enough witnesses get on, and none keeps up.
    pub(super) fn is_busy(&self, now: Time) -> bool {
        self.labouring(now) >= self.wanted().max(1)
            && !self.seats.iter().any(|seat| seat.counts() && seat.held() > 0)
    }

    pub(super) fn cope_with_lag(&mut self, now: Time, out: &mut Outbox) {
        let busy = self.is_busy(now);
        if let Some(seat) = self.least_needed(now, busy) {
            seat.dismiss(now);
            out.push((seat.node, CopyMessage::Release));
        }
        if !busy {
            self.next_trial = now.plus_ms(TRIAL_EVERY_MS);
        } else if now >= self.next_trial && self.enlisted() < MAX_ENLISTED {
            self.next_trial = now.plus_ms(TRIAL_EVERY_MS);
            let ready = self.seats.iter_mut().filter(|seat| seat.is_ready(now));
            if let Some(seat) = ready.min_by_key(|seat| seat.dismissals()) {
                seat.enlist_if_ready(now, self.head.blocks);
            }
            self.seat_up_to(self.seats.len() + 1);
        }
    }

    /// A witness that gets on, but whose work others can do better.
    fn least_needed(&mut self, now: Time, busy: bool) -> Option<&mut Seat> {
        let surplus = busy && self.labouring(now) > self.wanted();
        let replaced = self.seats.iter().filter(|seat| seat.is_settled()).count() >= self.wanted();
        let in_the_way = !busy && self.enlisted() >= MAX_ENLISTED && self.copies() < self.wanted();
        let may_go = |seat: &Seat| surplus || ((replaced || in_the_way) && seat.is_far_behind(now));
        let seats = self.seats.iter_mut().filter(|seat| seat.labours(now) && may_go(seat));
        seats.max_by_key(|seat| seat.enlisted_since())
    }

    fn labouring(&self, now: Time) -> usize {
        self.seats.iter().filter(|seat| seat.labours(now)).count()
    }
}
