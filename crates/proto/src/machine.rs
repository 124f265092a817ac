//! The one shape in which the runtime and the simulator drive a node.

use std::sync::Arc;

use inquest_check::{Certified, Cluster, Evidence, LostSpan};
use inquest_roster::{NodeId, Time};
use inquest_rules::TableId;

use crate::copies::{Grown, Keeping, Replays};
use crate::{Author, Change, FormerKeys, Message, Now, Outcome, Status, Write};

/// The deadline of a machine that waits for nothing.
pub const NEVER: Time = Time(u64::MAX);

/// A part of a node that can run on a thread of its own.
///
/// The driver hands it every input that is ready, and then [`Input::Timer`] if the deadline has
/// come. Work is batched by that order: a machine never syncs or signs before the timer.
pub trait Machine: Send {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>);

    /// When [`Input::Timer`] is next due, on the [`Now::steady`] clock. It may lie in the past.
    fn next_deadline(&self) -> Time;

    /// Whether an [`Input::Write`] would be taken. While it is false the driver leaves writes in
    /// the application's queue, which is how overload pushes back.
    fn has_room(&self) -> bool {
        true
    }

    /// The process is about to end in good order. Only links' messages and [`Machine::exit`] follow.
    fn stop(&mut self, _now: Now, _out: &mut Vec<Output>) {}

    /// Whether a machine that was stopped would like to wait for more of links' messages.
    fn awaits_replies(&self) -> bool {
        false
    }

    /// The last call.
    fn exit(&mut self) {}

    /// No ordinary tick comes before this, so a driver may take links' messages and writes in rounds.
    fn next_tick(&self) -> Time {
        Time(0)
    }
}

/// Which of a node's machines something is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    /// Keeps the node's own log.
    Owner,
    /// Keeps copies of other logs.
    Witness,
    /// Votes on seals. Idle while the roster gives the node no such duty.
    Notary,
    /// Replays the witness's copies, and finds evidence. At a notary, it also keeps the fleet's notes.
    Auditor,
}

impl Role {
    pub const ALL: [Self; 4] = [Self::Owner, Self::Witness, Self::Notary, Self::Auditor];
}

#[derive(Clone)]
pub enum Input {
    Timer,
    /// `from` is authenticated by the transport, which may drop, duplicate and reorder.
    Message {
        from: NodeId,
        message: Message,
    },
    /// The transport has a new connection to this node.
    Connected(NodeId),
    /// Answered by [`Output::Written`].
    Write(Write),
    /// An operator's word that a starting node is to go on without the data that it waits for.
    AcceptLoss(Author, FormerKeys),
    /// Asks for [`Output::Standing`], and from then on for the changes to these tables.
    Watch {
        id: u64,
        tables: Vec<TableId>,
    },
    /// A longer roster chain.
    Cluster(Arc<Cluster>),
    /// Asks for an [`Output::Seal`], which comes once a notary has answered.
    WantSeal,
    /// From the owner machine, for the witness.
    Seal(Certified),
    /// From the owner machine, for the witness and the notary: a seal has this incarnation, so the node records.
    Announced(inquest_roster::Incarnation),
    /// From the notary, for the owner: the log has left a branch of this time that the node saw sealed.
    RolledBack(LostSpan),
    /// From the notary, for the witness: each row that the node starts with, and its own once it is retired.
    SavedRow(Arc<inquest_check::seal::Excerpt>),
    /// For the notary: the seal that the archive has of it, unchecked, or the store's word that there is none.
    Archived(Option<Arc<inquest_check::seal::Excerpt>>),
    /// From the witness, for the auditor.
    Grown(Grown),
    /// From the notary, for the auditor: the last volume of the fleet's notes, whenever it changes.
    LastVolume(crate::LastVolume),
}

impl Input {
    /// The machines that take this input. A timer goes to the machine whose deadline came.
    pub fn roles(&self) -> &'static [Role] {
        match self {
            Self::Timer | Self::Cluster(_) => &Role::ALL,
            Self::Write(_) | Self::Watch { .. } | Self::WantSeal => &[Role::Owner],
            Self::AcceptLoss(..) | Self::RolledBack(_) | Self::Connected(_) => &[Role::Owner],
            Self::Seal(_) | Self::SavedRow(_) => &[Role::Witness],
            Self::Archived(_) => &[Role::Notary],
            Self::Announced(_) => &[Role::Witness, Role::Notary],
            Self::Grown(_) | Self::LastVolume(_) => &[Role::Auditor],
            Self::Message { message, .. } => message.roles(),
        }
    }
}

pub enum Output {
    /// `to` may be this node, and the driver then hands the message back as an input.
    Send { to: NodeId, message: Message },
    /// A write gets `Refused`, or `Logged` and later `Confirmed`.
    Written { id: u64, outcome: Outcome },
    /// The watched tables at some time after the request, and their changes from then until now. Every later
    /// change comes as [`Output::Changed`].
    Standing { id: u64, tuples: Vec<Change>, since: Vec<Change> },
    /// Durable changes to any table that has been watched, in log order.
    Changed(Vec<Change>),
    /// Recording has stopped, and will start again from what is durable. Every watch has ended.
    Interrupted,
    /// Comes with every block, and whenever the phase changes.
    Status(Box<Status>),
    /// Comes with every round of the auditor.
    Replays(Replays),
    /// The logs that the node has yet to hold whole since it started, whenever they change.
    Refilling(Vec<NodeId>),
    /// Follows the `Refilling` that it goes with, whenever it changes.
    Keeping(Keeping),
    /// At a notary: whether it has yet to store volumes of the fleet's notes that are to be had, whenever that changes.
    LacksNotes(bool),
    /// A whole seal: each new one at a notary, and otherwise on [request](Input::WantSeal).
    Seal(Certified),
    /// At a notary: the pages of notes that came with a seal, before that seal.
    Notes(inquest_seal::NewNotes),
    /// The node's row in the latest seal that it has seen, at a start and with each later one.
    Seen(Arc<inquest_check::seal::Excerpt>),
    /// What the node knows of the seals, at a start and whenever that changes.
    Sealing(Arc<inquest_seal::Sealing>),
    /// The notary's disk has failed a write, or takes too long over one. Repeated while that lasts.
    CannotSaveVotes,
    /// Proof of a fault, to be kept and passed on.
    Evidence(Box<Evidence>),
    /// For the driver to hand to [another machine](Input::roles) of this node.
    Local(Input),
}
