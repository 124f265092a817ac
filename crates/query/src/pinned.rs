//! The seals that an asker keeps using for questions about the past.
//!
//! Any seal that covers a window gives the same explanation. But each new one has new heads, and
//! statements and the top pages of a log are tied to a head. Under one seal, questions share those.

use inquest_check::{Answer, Certified, Cluster};
use inquest_roster::Time;
use parking_lot::Mutex;

/// The longest that a seal stays in use once there is a newer one.
const MAX_AGE_MS: u64 = 60_000;
/// A window that ended less than this before the horizon gets the newest seal, and pins none.
const MIN_MARGIN_MS: u64 = 5_000;

/// Oldest first, each with the version of the roster that the asker had then. A question about the
/// last few seconds needs a young one, and must not take theirs from questions about earlier times.
#[derive(Default)]
pub(crate) struct Pinned(Mutex<Vec<(Certified, u32)>>);

impl Pinned {
    /// The seal for a window that ends at `to`. An answer also tells of changes after its window,
    /// so the seal covers at least half of the time since.
    pub fn choose(&self, newest: &Certified, cluster: &Cluster, to: Time) -> Certified {
        let (pinned, version) = (&mut *self.0.lock(), cluster.roster().version);
        let age_ms = |seal: &Certified| newest.time().ms_since(seal.time());
        // A later one than the newest has been lost.
        pinned.retain(|(seal, then)| {
            *then == version
                && seal.time() <= newest.time()
                && age_ms(seal) <= MAX_AGE_MS
                && seal.has_the_losses_of(newest)
        });
        let serves =
            |seal: &Certified| seal.horizon().ms_since(to) >= MIN_MARGIN_MS.max(age_ms(seal));
        if let Some((seal, _)) = pinned.iter().find(|(seal, _)| serves(seal)) {
            return seal.clone();
        }
        if serves(newest) {
            pinned.push((newest.clone(), version));
        }
        newest.clone()
    }

    /// Lets go of `used` if `newest` may fill a gap of its answer, and says whether it did.
    pub fn release_for(
        &self,
        answer: &Answer,
        used: &Certified,
        newest: &Certified,
        cluster: &Cluster,
    ) -> bool {
        let mut gaps =
            answer.missing.iter().filter_map(|gap| cluster.roster().find(&gap.node).ok());
        // A feed can be behind although its node is not.
        let has_feeds = cluster.latest_program().tables().iter().any(|table| table.is_observed());
        let awaits_feed = has_feeds && answer.missing.iter().any(|gap| gap.retry);
        let has_news = gaps.any(|node| {
            let (then, now) = (used.row(node), newest.row(node));
            let moved = then.zip(now).is_none_or(|(then, now)| {
                then.holders != now.holders
                    || then.lost != now.lost
                    || then.head.incarnation != now.head.incarnation
            });
            then != now && (moved || awaits_feed || used.is_overdue(node))
        });
        if has_news {
            self.0.lock().retain(|(seal, _)| seal.time() > used.time());
        }
        has_news
    }
}
