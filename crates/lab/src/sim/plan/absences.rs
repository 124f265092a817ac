//! Absences that outlast a hold time, with news, new rules and further faults around the return.

use inquest_roster::NodeId;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Action, Draft, PREFIXES, Plan, Stop, TURMOIL_MS};
use crate::cluster::node_id;
use crate::lies::Kind;
use crate::seeded;

/// Lower seeds have no such absences, and so go on giving the runs that tests name.
const FIRST_SEED: u64 = 5_000_000_000;
/// Past one hold time, two, three, and the longest transit.
const ABSENCES_MS: [u64; 4] = [7_000, 14_000, 26_000, 80_000];
/// By then a liar is back from a feigned absence, and so are two more that waited for it.
const FEIGNED_MS: u64 = 100_000;

impl Plan {
    pub fn with_absences(self, seed: u64, lie: Option<Kind>) -> Self {
        let rng = &mut seeded(seed, "absences", 0);
        let mut draft = Draft { rng, plan: self, may_lose_data: false };
        if seed >= FIRST_SEED {
            (0..draft.rng.random_range(1..=2)).for_each(|_| draft.long_absence());
        }
        if lie == Some(Kind::FeignAbsence) {
            draft.at(TURMOIL_MS + FEIGNED_MS / 3, Action::Ask);
            draft.at(TURMOIL_MS + FEIGNED_MS, Action::Ask);
        }
        draft.plan.timeline.sort_by_key(|(time, _)| *time);
        draft.plan
    }
}

impl Draft<'_> {
    /// Of one node, of both ends of a link, or of the whole fleet.
    fn long_absence(&mut self) {
        let link = *self.plan.topology.links.choose(self.rng).expect("a graph has links");
        let nodes = match self.rng.random_range(0..6) {
            0 => (0..self.plan.topology.names.len()).collect(),
            1 | 2 => vec![link.a, link.b],
            _ => vec![link.a],
        };
        let time = self.any_time();
        let end = time + *ABSENCES_MS.choose(self.rng).expect("not empty");
        for node in nodes.into_iter().map(node_id) {
            let back = end + self.rng.random_range(0..500);
            self.absence(node, time, back);
        }
        let prefix = PREFIXES.choose(self.rng).expect("not empty");
        let [news, other] = [(); 2].map(|()| self.rng.random_range(time..end));
        self.write(news, link.b, format!("deny(r-{}, {prefix})", link.a), true);
        match self.rng.random_range(0..5) {
            0 => self.at(other, Action::Upgrade),
            1 => self.skew(node_id(link.a), other),
            2 | 3 => {
                let again = end + 500 + self.rng.random_range(0..3_000);
                let back = again + *ABSENCES_MS[..3].choose(self.rng).expect("not empty");
                self.absence(node_id(link.a), again, back);
            }
            _ => self.write(other, link.b, format!("originate({prefix})"), true),
        }
        self.at(end - 1, Action::Ask);
    }

    fn absence(&mut self, node: NodeId, time: u64, back: u64) {
        let action = match self.rng.random_range(0..4) {
            0 => Action::Stop(node, Stop::Kill),
            1 => Action::Stop(node, Stop::Terminate),
            _ => Action::Pause(node, back - time),
        };
        self.at(time, action);
        self.at(back, Action::Start(node));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sim::simulate;

    #[test]
    fn every_promise_holds_through_long_absences() {
        let summary = simulate(FIRST_SEED, 6, None, |_| {});
        assert!(summary.broken.is_empty(), "{summary}");
    }

    #[test]
    fn a_feigned_absence_is_named() {
        let summary = simulate(4_100_000_000, 4, Some(Kind::FeignAbsence), |_| {});
        assert!(summary.broken.is_empty() && summary.total.named > 0, "{summary}");
    }
}
