//! What the application and the operator give to a node, and get back.

use inquest_check::Conflicts;
use inquest_roster::{Incarnation, NodeId, Position, Rosters, Time};
use inquest_rules::Tuple;
use serde::{Deserialize, Serialize};

/// The most tuples in one [`Write`].
pub const MAX_WRITE_TUPLES: usize = 16_384;
/// The most bytes of `who`, and of `why`, that are logged.
pub(crate) const MAX_NOTE_BYTES: usize = 1_024;

/// Inputs and choices, each logged as a step of its own, in order. A tuple's table says which it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// The driver's name for it, repeated in each outcome.
    pub id: u64,
    /// Each tuple, and whether it is given (true) or taken back (false, the key alone).
    pub tuples: Vec<(Tuple, bool)>,
    pub author: Option<Author>,
    /// Whether someone waits for the confirmation, so that the block should close early.
    pub urgent: bool,
    /// For a write that begins with a lease: the write before it in the feed's run. Unless that
    /// was logged whole, this one is refused. Any other write has one if a feed's connection gave it.
    pub follows: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    pub who: String,
    pub why: String,
}

impl Author {
    /// Refuses what the log would cut short.
    pub fn check(&self) -> Result<(), Refusal> {
        match self.who.len().max(self.why.len()) > MAX_NOTE_BYTES {
            true => Err(Refusal::LongNote),
            false => Ok(()),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Nothing was logged.
    Refused(Refusal),
    /// Durable on this node, apart from the tuples that the rules refused: each one's index in the
    /// write, and the reason.
    Logged { time: Time, refused: Vec<(usize, String)> },
    /// Durable on the witnesses too, and sealed.
    Confirmed { time: Time },
    /// The node's disk failed before the write was confirmed. It may or may not survive.
    Unknown,
    /// It is logged, and will be sealed in its turn. But so many later ones wait that the node will not say when.
    Forgotten,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the node is not taking writes: it is starting or overloaded; try again")]
    Busy,
    #[error("a write holds at most {MAX_WRITE_TUPLES} tuples")]
    TooLarge,
    #[error("the node takes only drops while it waits for {0}")]
    Halted(String),
    #[error("`who` and `why` hold at most {MAX_NOTE_BYTES} bytes each; shorten the text")]
    LongNote,
}

/// A tuple that appeared, changed or went away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub position: Position,
    /// The key alone unless `present`.
    pub tuple: Tuple,
    pub present: bool,
}

/// How a node's own log is doing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub phase: Phase,
    /// What keeps the node from recording or from confirming, if anything does.
    pub waiting_for: Option<String>,
    /// Whether the node has waited in vain for data, so that [`Input::AcceptLoss`] would be taken.
    ///
    /// [`Input::AcceptLoss`]: crate::Input::AcceptLoss
    pub awaits_lost_data: bool,
    /// It records, but a damaged or oversize block keeps witnesses from taking its log.
    #[serde(skip)]
    pub needs_operator: bool,
    /// It records, but may lack writes that a keeper has shown, and says what it is at.
    #[serde(skip)]
    pub late_writes: Option<String>,
    /// It records, but its row in the seal ends seconds before the horizon.
    #[serde(skip)]
    pub is_overdue: bool,
    /// Neither its disk nor a keeper has the log that the seal names.
    pub lacks_sealed_log: bool,
    pub incarnation: Incarnation,
    pub roster_version: u32,
    /// The node's log time.
    pub time: Time,
    /// The cluster's time as the node reads it. Log time stands behind that while the node catches up.
    #[serde(skip)]
    pub clock: Time,
    /// That minus the machine's wall clock, to match other logs from that machine.
    pub clock_offset_ms: i64,
    /// Events in the whole log.
    pub events: u64,
    pub blocks: u64,
    /// How many blocks enough witnesses hold.
    pub confirmed_blocks: u64,
    pub sealed_blocks: u64,
    /// The time of the last seal that the node has heard of.
    pub seal_time: Time,
    pub seal_height: u64,
    /// The roster version whose notaries sign the seal after that one.
    pub sealed_version: u32,
    pub horizon: Time,
    /// The witnesses that keep up, and hold the whole log.
    pub holders: Vec<NodeId>,
    /// How many witnesses are keeping up.
    pub copies: usize,
    /// Peers whose beliefs may stand.
    pub incoming_links: usize,
    /// Messages that wait for an acknowledgement.
    pub unacknowledged: usize,
    /// What stands from the peer that has most.
    pub most_standing_bytes: usize,
    /// Roughly the memory of the engine.
    pub state_bytes: usize,
    /// How close the state is to what the node could snapshot and retract.
    pub state_percent: usize,
    pub counters: Counters,
    #[serde(skip)]
    pub conflicts: Conflicts,
}

impl Status {
    /// Whether the log has yet to take up the rules of the latest roster, which may not fit.
    pub fn has_old_rules(&self, rosters: &Rosters) -> bool {
        let (version, latest) = (self.roster_version, rosters.latest());
        let own = rosters.version(version).filter(|_| version < latest.version);
        own.is_some_and(|own| own.program != latest.program)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Fetching what its witnesses hold beyond its own disk.
    #[default]
    CatchingUp,
    /// Waiting for the first block of this incarnation to be sealed.
    Announcing,
    Recording,
    /// Holding still until the disk has room for what was recorded last.
    Stalled,
    /// Holding still, and taking only drops, until a reset fits.
    Halted,
}

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub ticks: u64,
    pub journal_syncs: u64,
    pub commitments_signed: u64,
    pub commitments_verified: u64,
    pub messages_sent: u64,
    pub messages_received: u64,
    pub retransmissions: u64,
    pub resets: u64,
    pub sessions_opened: u64,
    /// Batches that no correct peer could have sent.
    pub batches_rejected: u64,
}
