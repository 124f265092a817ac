//! Delays, losses and cuts between nodes.

use std::collections::BTreeSet;

use inquest_proto::Message;
use inquest_roster::NodeId;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

/// How badly a network behaves, apart from its cuts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Weather {
    pub delay_ms: u64,
    /// A random extra delay of up to this much, which also reorders messages.
    pub jitter_ms: u64,
    pub loss: f64,
    pub duplication: f64,
}

impl Weather {
    pub const FAIR: Self = Self { delay_ms: 1, jitter_ms: 0, loss: 0.0, duplication: 0.0 };
}

pub(super) struct Network {
    pub weather: Weather,
    /// Pairs `(from, to)` between which nothing passes.
    cuts: BTreeSet<(NodeId, NodeId)>,
    rng: ChaCha8Rng,
    last: Vec<u64>,
}

impl Network {
    pub fn new(rng: ChaCha8Rng) -> Self {
        Self { weather: Weather::FAIR, cuts: BTreeSet::new(), rng, last: Vec::new() }
    }

    /// Loses all that `side` sends to `others`, and unless `one_way` their replies too.
    pub fn cut(&mut self, side: &[NodeId], others: impl Iterator<Item = NodeId>, one_way: bool) {
        for other in others.filter(|other| !side.contains(other)) {
            self.cuts.extend(side.iter().map(|&node| (node, other)));
            self.cuts.extend(side.iter().filter(|_| !one_way).map(|&node| (other, node)));
        }
    }

    pub fn mend(&mut self) {
        self.cuts.clear();
    }

    /// The delay of each copy of a message that arrives. A witness's rows go in one packet with its own.
    pub fn carry(&mut self, from: NodeId, to: NodeId, message: &Message) -> Vec<u64> {
        if !matches!(message, Message::Seal(inquest_seal::Message::WitnessedRows(_))) {
            self.last = self.draw(from, to);
        }
        self.last.clone()
    }

    fn draw(&mut self, from: NodeId, to: NodeId) -> Vec<u64> {
        let Weather { delay_ms, jitter_ms, loss, duplication } = self.weather;
        if from == to {
            return vec![0];
        }
        if self.cuts.contains(&(from, to)) || self.rng.random_bool(loss) {
            return Vec::new();
        }
        let copies = 1 + usize::from(self.rng.random_bool(duplication));
        (0..copies).map(|_| delay_ms + self.rng.random_range(0..=jitter_ms)).collect()
    }
}
