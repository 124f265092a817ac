//! How many notaries there are, and how many one rack may have.
//!
//! Two quorums must share a notary that neither lies nor has lost its disk. The usual committee is the least
//! that also seals without all of those. Under a third of it may be down, which is less than one of three
//! racks. So three racks get more seats: the quorum grows by only half as many.

use std::cmp::Reverse;

use super::places::Places;

/// How many liars the two racks that are left can do without, at most. At 2,400 nodes that is still
/// 5% of their notaries, and takes 519 seats in place of 397.
const MAX_LIARS_BESIDE_A_LOST_RACK: usize = 20;

#[derive(Clone, Copy, Debug)]
pub(super) struct Size {
    pub liars: usize,
    /// The liars, and some slack for lost disks.
    pub misled: usize,
    pub seats: usize,
    pub seats_per_rack: usize,
}

impl Size {
    /// If it is to `outlive_a_rack`, it does wherever the racks' sizes allow.
    pub fn of(places: &Places, outlive_a_rack: bool) -> Self {
        let liars = (places.active / 20).max(1);
        let misled = liars + (liars / 10).max(1);
        let with = |seats: usize| Self {
            liars,
            misled,
            seats: seats.min(places.active),
            seats_per_rack: usize::MAX,
        };
        let usual = with(3 * misled + 1);
        let spread = match places.racks.occupied() {
            _ if !outlive_a_rack => None,
            3 => {
                let most = 3 * (misled + 1) + 6 * liars.min(MAX_LIARS_BESIDE_A_LOST_RACK);
                let evened = (usual.seats..=most).filter_map(|it| with(it).evened(places));
                evened.min_by_key(|it| (Reverse(it.spare() - it.seats_per_rack), it.seats))
            }
            _ => usual.evened(places).map(|_| Self { seats_per_rack: usual.spare(), ..usual }),
        };
        spread.unwrap_or(usual)
    }

    pub fn quorum(self) -> usize {
        (self.seats * 2 / 3 + 1).min((self.seats + self.misled) / 2 + 1)
    }

    /// How many notaries may be down.
    pub fn spare(self) -> usize {
        self.seats.saturating_sub(self.quorum())
    }

    /// With as few seats in each rack as can be, if a quorum then outlives any one.
    fn evened(self, places: &Places) -> Option<Self> {
        let fits =
            |&most: &usize| places.racks.all().map(|it| it.min(most)).sum::<usize>() >= self.seats;
        (1..=self.spare()).find(fits).map(|seats_per_rack| Self { seats_per_rack, ..self })
    }
}
