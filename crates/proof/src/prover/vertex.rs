//! One event or absence of an explanation.

use inquest_log::Message;
use inquest_lookups::{Observation, Step};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Derivation, Pattern, Tuple};
use inquest_sealed::notes::Noted;
use smallvec::SmallVec;

use crate::kernel::Mark;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Id {
    Record(NodeId, Position),
    /// A send that the node signed for a receiver, but that is not in its log.
    Unlogged(NodeId, Position, NodeId),
    /// A send that had not been received by the end of the window.
    InFlight(NodeId, Position),
    Absent(NodeId, Box<Pattern>),
    /// The absence of a tuple's removal.
    Still(NodeId, Box<Pattern>),
}

pub enum Body<'w> {
    Step(&'w Step),
    /// In the receiver's form.
    Message {
        message: Message,
        receiver: NodeId,
        time: Time,
    },
    Absence,
    Observed(&'w Observation),
    /// An input that only its node's notes show.
    Noted(Box<Noted>),
}

/// Most vertices have one or two.
pub(crate) type Edges = SmallVec<[usize; 2]>;

pub struct Vertex<'w> {
    pub id: Id,
    pub body: Body<'w>,
    /// Where its block starts, if it is a step that a cell can check.
    pub block: Option<Position>,
    pub before: Option<&'w Tuple>,
    pub runner_up: Option<&'w (Derivation, String)>,
    /// The time of the record that led to it, or else the start of the window.
    pub cited_at: Time,
    /// Edges away from the question: to causes or, in `effects`, to effects.
    pub next: Edges,
    pub trigger: Option<usize>,
    /// The number of edges from the question.
    pub depth: usize,
    pub trust: Mark,
    pub note: Option<String>,
    pub live: Option<bool>,
    /// Set by the search that has shown it to be a cause or an effect, as docs/causes.md defines them.
    pub tested: bool,
}

impl Id {
    pub fn node(&self) -> NodeId {
        match *self {
            Self::Record(node, _)
            | Self::Unlogged(node, ..)
            | Self::InFlight(node, _)
            | Self::Absent(node, _)
            | Self::Still(node, _) => node,
        }
    }
}

impl<'w> Vertex<'w> {
    pub fn new(id: Id, body: Body<'w>, depth: usize, cited_at: Time) -> Self {
        let (block, before, runner_up, next, trigger, note, live) = Default::default();
        let trust = Mark::unchecked(None);
        Self {
            id,
            body,
            block,
            before,
            runner_up,
            cited_at,
            next,
            trigger,
            depth,
            trust,
            note,
            live,
            tested: false,
        }
    }

    /// Whether its body is what its id names. [`Prover::check_in_flight`](super::Prover) sees to a message.
    pub(crate) fn is_as_named(&self) -> bool {
        match (&self.id, &self.body) {
            (&Id::Record(node, at), Body::Step(it)) => (it.node, it.record.position) == (node, at),
            (&Id::Record(node, at), Body::Observed(it)) => (it.node, it.position) == (node, at),
            (Id::InFlight(..), Body::Message { .. })
            | (Id::Absent(..) | Id::Still(..), Body::Absence) => true,
            _ => false,
        }
    }

    pub fn add_note(&mut self, note: String) {
        self.note = Some(match self.note.take() {
            Some(earlier) => format!("{earlier}; {note}"),
            None => note,
        });
    }
}
