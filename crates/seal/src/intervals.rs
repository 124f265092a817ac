//! Every interval of the protocol. They grow with the fleet, because the work for one seal does.

use inquest_roster::Roster;

#[derive(Clone, Copy)]
pub(crate) struct Intervals {
    pub seal_ms: u64,
    block_ms: u64,
    nodes: u64,
}

/// Up to this size a seal is cheap enough to bring one forward for a node that waits to start, or for an
/// urgent write.
const SMALL_FLEET: u64 = 256;
/// After this round, timeouts stop growing.
const SLOWEST_ROUND: u32 = 32;

impl Intervals {
    pub fn of(roster: &Roster) -> Self {
        let timing = roster.timing;
        let nodes = roster.nodes.len() as u64;
        Self { seal_ms: timing.seal_ms.max(10), block_ms: timing.block_ms, nodes }
    }

    /// How far a head may be behind a seal's time before the horizon moves on without it.
    pub fn grace_ms(self) -> u64 {
        (self.block_ms.saturating_mul(5) / 2).saturating_add(self.seal_ms)
    }

    /// How far a disk that keeps up may be behind, in its log or in its seal.
    pub fn lag_ms(self) -> u64 {
        self.block_ms.saturating_add(self.seal_ms)
    }

    /// The least time between two reports of one node, and between two batches of one notary.
    pub fn batch_ms(self) -> u64 {
        (10 + self.nodes / 8).min(self.seal_ms / 4)
    }

    /// How long a leader collects reports and locks before it proposes.
    pub fn gather_ms(self) -> u64 {
        (50 + self.nodes / 8).min(self.seal_ms / 4)
    }

    pub fn hurries(self) -> bool {
        self.nodes <= SMALL_FLEET
    }

    /// How long past its due time a proposal may take.
    pub fn propose_ms(self, round: u32) -> u64 {
        grown(500 + self.nodes / 10, round)
    }

    /// How long a proposal may take to become a seal, counted from when it was due.
    pub fn decide_ms(self, round: u32) -> u64 {
        grown(1_000 + self.nodes * 3 / 10, round)
    }

    /// How much longer a seal may take after a stall. With this, one still follows another within the horizon's bound.
    pub fn backlog_ms(self) -> u64 {
        (15 * self.nodes).min(5_000)
    }

    /// How long a seal's changes, or its whole table, may be on their way.
    pub fn transfer_ms(self) -> u64 {
        self.nodes
    }

    /// A notary that is up to this many seals behind follows them, in place of fetching the ledger.
    pub fn followed_seals(self) -> u64 {
        (self.nodes / 80).max(1)
    }

    /// How far behind now the last seal's time may fall, before its leader is given up on.
    pub fn stale_ms(self) -> u64 {
        self.seal_ms + self.decide_ms(0) + self.propose_ms(0) / 2
    }

    /// How far a proposed time may be from a notary's median clock.
    pub fn tolerance_ms(self, round: u32) -> u64 {
        grown(750 + self.nodes / 10, round.saturating_mul(2))
    }

    /// How long to wait for one source before asking another.
    pub fn hedge_ms(self) -> u64 {
        60 + self.nodes / 20
    }

    /// How often to repeat a message to all notaries while nothing moves.
    pub fn repeat_ms(self) -> u64 {
        self.backoff_ms(0)
    }

    /// The same after so many repeats. In a large fleet they would soon be all that there is time for.
    pub fn backoff_ms(self, repeats: u32) -> u64 {
        300 + self.nodes / 2 + (self.nodes.saturating_sub(SMALL_FLEET) * u64::from(repeats.min(4)))
    }
}

fn grown(ms: u64, round: u32) -> u64 {
    ms + ms * u64::from(round.min(SLOWEST_ROUND)) / 8
}
