//! Where an adversary that knows the roster and the topology puts its liars.

use std::cmp::Reverse;

use inquest_roster::{COPIES, NodeId, Rosters};
use rand::Rng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Placement {
    Random,
    /// The nodes with the most links.
    Hubs,
    /// Every neighbour of one victim, then of the next.
    Ring,
    /// Pairs of neighbours, which can cover for each other.
    Pairs,
    /// A liar together with all of its witnesses, then the next.
    Witnesses,
    Notaries,
}

impl Placement {
    pub const ALL: [Self; 6] =
        [Self::Random, Self::Hubs, Self::Ring, Self::Pairs, Self::Witnesses, Self::Notaries];

    pub fn name(self) -> &'static str {
        ["random", "hubs", "ring", "pairs", "witnesses", "notaries"][self as usize]
    }

    /// Picks `count` nodes, the principal liar of each group first.
    pub(crate) fn draw(
        self,
        rosters: &Rosters,
        neighbours: impl Fn(NodeId) -> Vec<NodeId>,
        count: usize,
        rng: &mut impl Rng,
    ) -> Vec<NodeId> {
        let (duties, mut nodes) = (rosters.duties(), rosters.latest().active().collect::<Vec<_>>());
        nodes.shuffle(rng);
        match self {
            Self::Hubs => nodes.sort_by_key(|&node| Reverse(neighbours(node).len())),
            // A ring is worth most where it closes.
            Self::Ring => nodes.sort_by_key(|&node| neighbours(node).len() > count),
            Self::Notaries => nodes.sort_by_key(|&node| !duties.is_notary(node)),
            Self::Random | Self::Pairs | Self::Witnesses => {}
        }
        let group = |node: NodeId| match self {
            Self::Ring => neighbours(node),
            Self::Pairs => [node].into_iter().chain(neighbours(node).into_iter().take(1)).collect(),
            Self::Witnesses => {
                [node].into_iter().chain(duties.witness_line(node).take(COPIES)).collect()
            }
            Self::Random | Self::Hubs | Self::Notaries => vec![node],
        };
        let mut seen = std::collections::BTreeSet::new();
        let wanted = nodes.iter().copied().flat_map(group).chain(nodes.iter().copied());
        wanted.filter(|&node| seen.insert(node)).take(count).collect()
    }
}

impl std::str::FromStr for Placement {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let found = Self::ALL.into_iter().find(|placement| placement.name() == text);
        found.ok_or_else(|| format!("the placements are {}", Self::ALL.map(Self::name).join(", ")))
    }
}
