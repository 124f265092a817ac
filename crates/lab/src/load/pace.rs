//! Holds the whole fleet to the asked rate.
//!
//! What one change of a prefix costs depends on the topology and on coalescing, and it is paid by
//! every node, so no node can calibrate alone. Nodes form a shallow tree: tallies of events go up,
//! the root integrates the error, and one pace comes back down.

use std::ops::AddAssign;

use inquest_roster::NodeId;
use serde::{Deserialize, Serialize};

pub const ROUND_MS: u64 = 500;
const FAN_OUT: u16 = 50;
/// The nodes that take over, in turn, from a parent that is down.
const DEPUTIES: u16 = 4;
const GAIN: f64 = 0.15;
const PACES: (f64, f64) = (0.01, 50.0);
/// The fleet that the first guesses and the gain suit.
const USUAL_NODES: f64 = 64.0;

/// What some nodes recorded since they last reported.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub recorded: f64,
    /// With bursts.
    pub wanted: f64,
    /// Of `wanted`, the part at nodes that could not keep up.
    pub strained: f64,
    /// What the mean rate alone would give.
    pub mean: f64,
    /// Whether any of them has yet to originate all its prefixes.
    pub filling: bool,
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.recorded += other.recorded;
        self.wanted += other.wanted;
        self.strained += other.strained;
        self.mean += other.mean;
        self.filling |= other.filling;
    }
}

/// What the root remembers between rounds.
#[derive(Default)]
pub(crate) struct Governor {
    before_filling: Option<f64>,
}

impl Governor {
    /// The pace to follow `pace`, if `tally` is the whole fleet's. Churn gives way while prefixes
    /// fill, but that says nothing of what it costs, so afterwards it goes back to where it was.
    pub fn adjust(&mut self, tally: &Tally, pace: f64, nodes: usize) -> f64 {
        if tally.filling {
            self.before_filling.get_or_insert(pace);
        }
        let resumed = self.before_filling.take_if(|_| !tally.filling);
        resumed.unwrap_or_else(|| tally.adjust(pace, nodes))
    }
}

impl Tally {
    fn adjust(&self, pace: f64, nodes: usize) -> f64 {
        let shortfall = (self.wanted - self.recorded) / self.mean;
        // Asking more of an overloaded fleet gets less out of it.
        let futile = self.strained > self.wanted / 4.0;
        // Nodes that have filled churn already, and in a large fleet that alone can be too much.
        if (shortfall > 0.0 && (self.filling || futile)) || !shortfall.is_finite() {
            return pace;
        }
        let gain = GAIN * first(nodes).sqrt();
        (pace * (gain * shortfall.clamp(-6.0, 3.0)).exp()).clamp(PACES.0, PACES.1)
    }
}

/// The pace to start at. In a large fleet a withdrawal is chased along longer paths, so it costs
/// each node more, and its cost comes in later.
pub fn first(nodes: usize) -> f64 {
    (USUAL_NODES / nodes as f64).clamp(0.1, 1.0)
}

/// Whom `node` reports to: the first of these that answers. If none does, it is the root.
pub fn superiors(node: NodeId) -> impl Iterator<Item = NodeId> {
    let parent = node.0.checked_sub(1).map(|below| below / FAN_OUT);
    let deputies = (0..node.0.min(DEPUTIES)).filter(move |&deputy| Some(deputy) != parent);
    parent.into_iter().chain(deputies).map(NodeId)
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn the_pace_settles_whatever_a_change_costs() {
        for cost in [0.05, 1.0, 20.0] {
            let mut in_transit = VecDeque::from([1.0; 3]);
            for _ in 0..100 {
                let recorded = 100.0 * cost * in_transit.pop_front().unwrap();
                let tally = Tally { recorded, wanted: 100.0, mean: 100.0, ..Tally::default() };
                in_transit.push_back(tally.adjust(in_transit[1], 64));
            }
            assert!((in_transit[0] * cost - 1.0).abs() < 0.01, "{cost}: {in_transit:?}");
        }
    }

    #[test]
    fn an_overloaded_fleet_is_not_pushed_harder() {
        let tally = Tally { recorded: 5.0, wanted: 9.0, strained: 9.0, mean: 9.0, filling: false };
        assert_eq!(tally.adjust(2.0, 64), 2.0);
    }

    #[test]
    fn the_pace_gives_way_to_filling_and_then_comes_back() {
        let mut governor = Governor::default();
        let tally = Tally { recorded: 18.0, wanted: 9.0, strained: 0.0, mean: 9.0, filling: true };
        let low = (0..20).fold(2.0, |pace, _| governor.adjust(&tally, pace, 64));
        assert!(low < 0.2);
        assert_eq!(governor.adjust(&Tally { filling: false, ..tally }, low, 64), 2.0);
    }

    #[test]
    fn reports_only_go_to_lower_numbers() {
        assert_eq!(superiors(NodeId(0)).count(), 0);
        assert!((1..2_400).map(NodeId).all(|node| superiors(node).all(|above| above < node)));
    }
}
