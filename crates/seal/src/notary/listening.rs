//! A fleet that starts cold listens for nodes that its roster lacks, before it seals.
//!
//! A quorum may have come back from before a roster change. Those that they know to ask are then
//! all as far behind as they are. The others keep dialling them and offer the later versions, so
//! a notary that starts gives them time for that. It greets back nobody meanwhile. So one that is
//! greeted back has a peer that has listened already, and need not.

use inquest_roster::Time;

use super::Notary;

impl Notary {
    /// Call this first, with a time by which every node that runs will have dialled this one.
    pub fn listen_until(&mut self, until: Time) {
        self.listens_until =
            Some(until).filter(|&it| self.has_seat_ahead() && self.now.steady < it);
    }

    pub(super) fn listen(&mut self) {
        let Some(until) = self.listens_until else { return };
        let committee = &self.height.committee;
        let liars = committee.max_liars.min(committee.blocking() - 1);
        // One on an older disk may greet back only because it does not know of its seat.
        let height = self.height.number.saturating_sub(1);
        let has_greeted =
            |&&notary: &&_| self.waking.iter().any(|it| it.has_come_to(notary, height));
        if until <= self.now.steady || committee.notaries.iter().filter(has_greeted).count() > liars
        {
            self.listens_until = None;
        }
    }
}
