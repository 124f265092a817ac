//! How full a node's state is, and who has filled it.
//!
//! A state is full when a snapshot of it, or the step that retracts it, would no longer fit in a
//! block or in memory. Whoever has added most may fill seven eighths. The rest is kept for the others.

use std::collections::BTreeMap;

use inquest_roster::NodeId;
use inquest_rules::Engine;

use super::Tuning;
use super::reasons::Reasons;

/// How full the heaviest source may make the state.
pub(super) const CROWDED: f64 = 7.0 / 8.0;
/// Past this, nothing long is replaced either. What takes its place may compress worse, which shows only with
/// the next snapshot, and that comes after at most a quarter of a block.
pub(super) const CRAMMED: f64 = 0.9;
/// After a restart, a peer is taken to have added at most this many times its own messages.
const MAX_AMPLIFICATION: f64 = 64.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    Application,
    Peer(NodeId),
}

pub(super) struct Room {
    /// See [`Tuning::state_bytes`].
    pub memory: usize,
    /// See [`Tuning::block_bytes`].
    block: usize,
    pub reasons: Reasons,
    /// How many times the [estimate](Self::stored_bytes) the last snapshot took, or else is taken to.
    density: f64,
    /// What makes the tuples fill the state at its limit, however well they compress.
    /// Reasons need only fit in a block, so a lower limit leaves them their room.
    least_density: f64,
    /// The estimate when the last block closed. What has come since may not compress at all.
    closed_bytes: usize,
    /// Of the peer that has most.
    beliefs: usize,
    /// What each source's steps have added to the fullness. A route outlasts the peer that brought
    /// it, so these drift, and are scaled to the truth at each block.
    shares: BTreeMap<Source, f64>,
}

impl Room {
    /// The log does not say who added what, so a restored state is split by the tuples that each gave.
    pub fn new(tuning: &Tuning, (engine, reasons): (&Engine, Reasons), peers: &[NodeId]) -> Self {
        let (memory, block, shares) = (tuning.state_bytes, tuning.block_bytes, BTreeMap::new());
        let density = tuning.state_limit.map_or(1.0, |limit| (block / 5 * 4) as f64 / limit as f64);
        let (least_density, closed_bytes) = (density, engine.stored_bytes() + reasons.bytes());
        let mut room = Self {
            memory,
            block,
            reasons,
            density: density.min(1.0),
            least_density,
            closed_bytes,
            beliefs: 0,
            shares,
        };
        peers.iter().for_each(|&peer| room.count_beliefs(engine, peer));
        let given = |&peer: &NodeId| engine.weight_of_beliefs(peer) as f64;
        let all = peers.iter().map(given).sum::<f64>() + engine.weight_of_inputs() as f64;
        let state = (engine.weight() + engine.stored_bytes()) as f64;
        let fullness = room.fullness(engine);
        let scale = fullness / all.max(state / MAX_AMPLIFICATION).max(1.0);
        room.shares.extend(peers.iter().map(|peer| (Source::Peer(*peer), scale * given(peer))));
        let rest = fullness - room.shares.values().sum::<f64>();
        room.shares.insert(Source::Application, rest);
        room
    }

    /// The most that a block's records may take, by the engine's estimate.
    pub fn block_bytes(&self) -> usize {
        self.block / 15 * 14
    }

    /// About what a snapshot takes after the next flush, if nothing compresses.
    pub fn stored_bytes(&self, engine: &Engine) -> usize {
        engine.stored_bytes() + self.reasons.bytes()
    }

    /// 1 if it is full.
    pub fn fullness(&self, engine: &Engine) -> f64 {
        let new = self.stored_bytes(engine).saturating_sub(self.closed_bytes);
        let old = self.stored_bytes(engine) - new;
        let packed = old as f64 * self.density + new as f64 * self.density.max(1.0);
        let limited = engine.stored_bytes() as f64 * self.least_density;
        let stored = packed.max(limited) / (self.block / 5 * 4) as f64;
        let memory = engine.weight() + self.reasons.bytes() + self.retraction_bytes(engine);
        stored.max(memory as f64 / self.memory as f64)
    }

    /// The most memory that a reset takes to retract.
    pub fn retraction_bytes(&self, engine: &Engine) -> usize {
        engine.retraction_bytes(self.beliefs)
    }

    /// `peer` has sent more.
    pub fn count_beliefs(&mut self, engine: &Engine, peer: NodeId) {
        self.beliefs = self.beliefs.max(engine.count_beliefs(peer));
    }

    pub fn recount_beliefs(&mut self, engine: &Engine) {
        let counts = self.peers().map(|peer| engine.count_beliefs(peer));
        self.beliefs = counts.max().unwrap_or(0);
    }

    /// Those that may have beliefs.
    pub fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.shares.keys().filter_map(|source| source.peer())
    }

    pub fn charge(&mut self, source: Source, growth: f64) {
        let share = self.shares.entry(source).or_default();
        *share = (*share + growth).max(0.0);
    }

    pub fn share(&self, source: Source) -> f64 {
        self.shares.get(&source).copied().unwrap_or(0.0)
    }

    pub fn acquit(&mut self, peer: NodeId) {
        self.shares.remove(&Source::Peer(peer));
    }

    /// Who would have added most, of those that `counts` allows, if `source` added `growth`.
    pub fn heaviest(&self, source: Source, growth: f64, counts: fn(&Source) -> bool) -> Source {
        let own = self.share(source) + growth;
        let all = self.shares.iter().map(|(&other, &share)| (other, share)).chain([(source, own)]);
        let most = all.filter(|(it, _)| counts(it)).max_by(|a, b| a.1.total_cmp(&b.1));
        most.map_or(source, |(heaviest, _)| heaviest)
    }

    pub fn rescale(&mut self, engine: &Engine) {
        self.recount_beliefs(engine);
        self.closed_bytes = self.stored_bytes(engine);
        let scale = self.fullness(engine) / self.shares.values().sum::<f64>().max(f64::EPSILON);
        self.shares.values_mut().for_each(|share| *share *= scale);
    }

    /// A snapshot took `packed` bytes, when it was estimated at `stored`.
    pub fn measure(&mut self, packed: usize, stored: usize) {
        let ratio = packed as f64 / stored.max(1) as f64;
        let measured = if packed > self.block / 16 { ratio } else { 0.0 };
        self.density = self.least_density.min(1.0).max(measured);
    }
}

impl Source {
    pub fn peer(self) -> Option<NodeId> {
        if let Self::Peer(peer) = self { Some(peer) } else { None }
    }
}
