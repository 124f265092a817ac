use inquest_roster::Position;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Tuple;

/// A rule's place in its program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RuleId(pub u16);

/// The most records that one event may cite. A rule that would cite more gives nothing.
pub const MAX_SUPPORT: usize = 1 << 18;
/// A lone `every` can cite this many rows and their partners, whatever plain atoms its rule has.
pub const MAX_GROUP_ROWS: usize = 131_000;

/// The records that satisfy a rule's body: one for each plain atom, in the body's order, and then
/// those that each `count` and `every` ranged over, in key order. A record may occur twice.
pub type Support = SmallVec<[Position; 3]>;

/// One change to one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// The key alone unless `present`.
    pub tuple: Tuple,
    /// Whether the key has a value after this event.
    pub present: bool,
    pub cause: Cause,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// The application's own word.
    Input,
    /// A decision of application code. `rule` states what it requires, and `support` meets that.
    /// Taking a choice back requires nothing, and has an empty support.
    Choice { rule: RuleId, support: Support },
    /// A peer's message, which the peer logged at `sent_at`.
    Receive { sent_at: Position },
    /// A belief that went away with the reset logged at `reset`.
    Reset { reset: Position },
    /// What the rules give: a derived tuple, or a send if the tuple is outgoing.
    Rule {
        /// The rule that gives the tuple or, if it is not present, that gave it until now.
        rule: RuleId,
        /// The change that set this one off.
        trigger: Position,
        /// Empty if the tuple is not present.
        support: Support,
        /// The record that this one supersedes, if the key had a value.
        replaces: Option<Position>,
    },
}

/// One way in which the rules give a tuple.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Derivation {
    pub tuple: Tuple,
    pub rule: RuleId,
    pub support: Support,
}

impl Derivation {
    /// The best for each key, of candidates in the order that `Program::evaluate` gives.
    pub fn winners(mut candidates: Vec<Self>) -> Vec<Self> {
        candidates.dedup_by(|loser, winner| loser.tuple.key() == winner.tuple.key());
        candidates
    }
}
