//! A fleet that starts cold listens for nodes that its roster lacks, before it seals.
//!
//! A quorum may have come back from before a roster change. Those that they know to ask are then
//! all as far behind as they are. The others keep dialling them and offer the later versions, so
//! a notary that starts gives them time for that. It greets back nobody meanwhile. So one that is
//! greeted back has a peer that has listened already, and need not.

use inquest_roster::Time;

use super::Notary;

/// The time is spent in slices, so that a pause of the process uses up only one.
const SLICE_MS: u64 = 250;

#[derive(Clone, Copy)]
pub(super) struct Listening {
    /// When the present slice ends, and how long is left after it.
    pub due: Time,
    left_ms: u64,
}

impl Listening {
    fn slice(now: Time, left_ms: u64) -> Option<Self> {
        let slice_ms = left_ms.min(SLICE_MS);
        (left_ms > 0).then(|| Self { due: now.plus_ms(slice_ms), left_ms: left_ms - slice_ms })
    }
}

impl Notary {
    /// Call this first, with a time by which every node that runs will have dialled this one.
    pub fn listen_until(&mut self, until: Time) {
        let now = self.now.steady;
        self.listening =
            Listening::slice(now, until.ms_since(now)).filter(|_| self.has_seat_ahead());
    }

    pub(super) fn listen(&mut self) {
        let Some(Listening { due, left_ms }) = self.listening else { return };
        let committee = &self.height.committee;
        let liars = committee.max_liars.min(committee.blocking() - 1);
        // One on an older disk may greet back only because it does not know of its seat.
        let height = self.height.number.saturating_sub(1);
        let has_greeted =
            |&&notary: &&_| self.waking.iter().any(|it| it.has_come_to(notary, height));
        if committee.notaries.iter().filter(has_greeted).count() > liars {
            self.listening = None;
        } else if due <= self.now.steady {
            self.listening = Listening::slice(self.now.steady, left_ms);
        }
        if self.listening.is_none() {
            // Those that it has left unanswered then ask again at once.
            self.greeting.due = self.now.steady;
        }
    }
}
