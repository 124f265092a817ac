//! What an operator can ask of a node, and what comes back.

use std::sync::Arc;

use bytes::Bytes;
use inquest_check::notes::{NotesReply, NotesRequest};
use inquest_check::seal::Excerpt;
use inquest_check::{Conflicts, Evidence, Seal};
use inquest_log::{Extension, Head, Packed};
use inquest_roster::{Amendment, Hash, Never, NodeId, Time};
use inquest_rules::Tuple;
use inquest_seal::recovery::{Inventory, Link};
use inquest_seal::{Ledger, Mark, Sealing};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Reserved0(Never),
    /// The latest seal that the node can get, if it is higher than `after`. Notaries have it at
    /// hand. Gives [`Response::Seal`].
    Seal {
        after: Option<u64>,
    },
    /// Gives [`Response::Status`].
    Status,
    /// Inputs and choices, for writers only. Gives [`Response::Written`] once witnesses hold them.
    Write {
        changes: Vec<Change>,
        why: String,
    },
    /// The evidence that the node keeps, from its `skip`th piece on. Notaries keep all of it.
    /// Gives [`Response::Faults`].
    Faults {
        skip: u64,
    },
    /// Evidence for the node to check, keep and pass to the notaries. Gives [`Response::Done`].
    Accuse(Box<Evidence>),
    /// Every page of the blocks `from..until` of `owner`'s log, or of as many as fit one reply.
    /// Gives [`Response::Blocks`].
    Blocks {
        owner: NodeId,
        from: u64,
        until: u64,
    },
    Reserved7(Never),
    Reserved8(Never),
    /// For a program that embeds a node, from writers only. `inquest node` refuses it.
    Custom(Bytes),
    /// Gives [`Response::LogTime`], while the node is recording.
    LogTime,
    /// Lets a starting node go on without the data that it waits for, from writers only. Gives
    /// [`Response::LossAccepted`].
    AcceptLoss {
        why: String,
    },
    /// The busiest keys of a log that the node owns or witnesses. Gives [`Response::Counts`].
    Count(Box<inquest_find::CountRequest>),
    /// Pages of a log that the node owns or witnesses. Gives [`Response::Read`].
    Read(Box<inquest_find::Request>),
    /// The nodes that this one can prove to have lied. Gives [`Response::Liars`].
    Liars,
    /// Its evidence that one node lied. Gives [`Response::Faults`].
    LiesOf(NodeId),
    /// As many roster versions after `known` as fit one reply. Gives [`Response::Amendments`].
    Amendments {
        known: u32,
    },
    /// The roster versions after `known`. The root's signature is their authority. Gives
    /// [`Response::Holdings`].
    Amend {
        known: u32,
        amendments: Vec<Amendment>,
    },
    /// Gives [`Response::Holdings`].
    Holdings,
    /// Whether the node has all of `owner`'s log up to `head` that has not expired, and is not lost
    /// everywhere. Gives [`Response::Done`] if so, or [`Response::HoleUntil`].
    HasWhole {
        owner: NodeId,
        head: Head,
    },
    /// Gives [`Response::Shifts`].
    Shifts,
    /// The node's row in the latest seal that it has seen, if that is later than `after`. Gives
    /// [`Response::Seen`].
    Seen {
        after: Time,
    },
    /// The proofs of lost seals that release 0.3.0 has left. Gives [`Response::Rollbacks`].
    Rollbacks,
    Reserved23(Never),
    /// Gives [`Response::NewestFormat`].
    NewestFormat,
    /// Gives [`Response::Sealing`].
    Sealing,
    /// What the node has of seals and logs. Gives [`Response::Inventory`].
    Inventory,
    /// Gives [`Response::Links`].
    Links(Vec<Link>),
    /// The table of the roster's latest era, for a notary. Gives [`Response::Done`].
    EraTable(Arc<Ledger>),
    /// The admissions of losses and the kept heads that the node has, from the `skip`th on. Gives
    /// [`Response::Faults`].
    Losses {
        skip: u64,
    },
    /// Every page of the block of `owner`'s log that ends in `head`, even on an abandoned branch.
    /// Gives [`Response::Blocks`].
    BlockOf {
        owner: NodeId,
        head: Head,
    },
    /// Recent pages of any nodes' notes, which a notary has. Gives [`Response::Notes`].
    Notes(NotesRequest),
    /// As [`Request::AcceptLoss`], with the operator's word that no thief had the node's former keys.
    AcceptLossTrusting {
        why: String,
    },
    /// These nodes' rows in the tables that a notary has started with. Gives [`Response::Rows`].
    EarlierRows(Vec<NodeId>),
    /// Which blocks of this row's log are owed, and are to be had nowhere. Gives [`Response::Holes`].
    Holes(Box<inquest_check::Row>),
    /// The keys of its own log that another branch may have written last. Gives [`Response::Conflicts`].
    Conflicts,
    /// Gives [`Response::Trouble`].
    Trouble,
    /// Gives [`Response::Mark`].
    Mark,
    /// Pages of the log of the fleet's notes, which a notary has. Gives [`Response::FleetNotes`].
    FleetNotes(inquest_log::notes::fleet::FleetRequest),
    /// Gives [`Response::Sealing`] without `seen`, `started_with` and `shown`. Each has a quorum's signatures, which
    /// in a large fleet take 20 kB.
    BriefSealing,
    /// Gives [`Response::Archive`].
    Archive,
    /// Has the node take back from the archive what is beyond its copies of others' logs, from writers only.
    /// Repeat it with the same number until that is over. Gives [`Response::Retrieved`].
    Retrieve(u64),
}

impl Request {
    /// Whether it may take seconds, and so gives way to others.
    pub fn can_wait(&self) -> bool {
        matches!(self, Self::Count(_)) || matches!(self, Self::Read(read) if read.can_wait)
    }

    /// Whether it changes nothing at the node, and is of use to a question. A gateway passes on no other.
    pub(crate) fn only_reads(&self) -> bool {
        match self {
            Self::Seal { .. }
            | Self::Status
            | Self::Faults { .. }
            | Self::Blocks { .. }
            | Self::LogTime
            | Self::Count(_)
            | Self::Read(_)
            | Self::Liars
            | Self::FleetNotes(_)
            | Self::LiesOf(_)
            | Self::Amendments { .. }
            | Self::Shifts
            | Self::Seen { .. }
            | Self::Rollbacks
            | Self::Sealing
            | Self::BriefSealing
            | Self::Notes(_) => true,
            Self::Write { .. }
            | Self::Accuse(_)
            | Self::Custom(_)
            | Self::AcceptLoss { .. }
            | Self::AcceptLossTrusting { .. }
            | Self::Amend { .. }
            | Self::EraTable(_)
            | Self::Holdings
            | Self::HasWhole { .. }
            | Self::NewestFormat
            | Self::Inventory
            | Self::Links(_)
            | Self::Losses { .. }
            | Self::BlockOf { .. }
            | Self::EarlierRows(_)
            | Self::Holes(_)
            | Self::Conflicts
            | Self::Trouble
            | Self::Mark
            | Self::Archive
            | Self::Retrieve(_)
            | Self::Reserved0(_)
            | Self::Reserved7(_)
            | Self::Reserved8(_)
            | Self::Reserved23(_) => false,
        }
    }

    /// The log whose pages or counts it asks for.
    pub(crate) fn log(&self) -> Option<NodeId> {
        match self {
            Self::Blocks { owner, .. } => Some(*owner),
            Self::Count(count) => Some(count.head.signer),
            Self::Read(read) => Some(read.head.signer),
            _ => None,
        }
    }

    /// The same for an encoded [`Request::Read`], from its first bytes. None for any other request.
    pub(crate) fn log_to_read(encoded: &[u8]) -> Option<NodeId> {
        const READ: u32 = 13;
        let ((variant, log), _) = postcard::take_from_bytes::<(u32, NodeId)>(encoded).ok()?;
        (variant == READ).then_some(log)
    }
}

/// Nothing in a response is to be believed until the caller has checked it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    Read(Box<inquest_find::Reply>),
    Seal(Option<Box<Seal>>),
    Status(Box<Status>),
    Written(Written),
    /// If `total` is more than was skipped and sent, ask again for the rest.
    Faults {
        evidence: Vec<Evidence>,
        total: u64,
    },
    /// The pages of each block in turn, up to the first that the node lacks.
    Blocks(Vec<Vec<Packed>>),
    Reserved6(Never),
    Custom(Bytes),
    Done,
    /// [`Client::call`](crate::Client::call) turns this into an error.
    Refused(Refusal),
    /// No write that the node has confirmed is dated later.
    LogTime(Time),
    /// What the node was waiting for.
    LossAccepted {
        awaited: String,
    },
    Counts(Box<inquest_find::Counts>),
    /// Each with the number of pieces of evidence.
    Liars(Vec<(NodeId, u8)>),
    Amendments(Vec<Amendment>),
    Holdings(Holdings),
    Shifts(crate::Shifts),
    Seen(Option<Box<Excerpt>>),
    /// Each is a lost seal, and a later one of another history.
    Rollbacks(Vec<[Excerpt; 2]>),
    Reserved19(Never),
    /// The copy has all that is to be had, but no node has the block that closed at this time.
    HoleUntil(Time),
    /// The number of the newest roster format that the node reads.
    NewestFormat(u32),
    /// Without the ledger.
    Sealing(Box<Sealing>),
    Inventory(Box<Inventory>),
    /// The proof of each link in turn, if the node has it.
    Links(Vec<Option<Extension>>),
    Notes(NotesReply),
    Rows(Vec<Excerpt>),
    /// None while the node is still searching, or if it does not keep the log.
    Holes(Option<Vec<inquest_check::seal::SealedLoss>>),
    Conflicts(Conflicts),
    /// What is amiss although the node records: its notary cannot save its votes, or writes are still coming back.
    Trouble(Option<String>),
    /// None unless the node's disk has been empty or restored.
    Mark(Option<Mark>),
    FleetNotes(#[serde(with = "inquest_log::parcel")] Vec<Packed>),
    Archive(ArchiveReport),
    /// None while it goes on.
    Retrieved(Option<Result<(), String>>),
}

/// A node's own word on how the archive does for it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveReport {
    /// Why the store fails.
    pub trouble: Option<String>,
    /// Files that are due, and still on the disk.
    pub waiting_files: u64,
    /// Files of which the store gives no sound copy.
    pub damaged_files: u64,
}

/// A node's own word on what is on its disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holdings {
    pub roster_version: u32,
    pub fingerprint: Hash,
    /// The version whose notaries sign the next seal, as far as it knows.
    pub sealed_version: u32,
    /// The owners of the logs that it has any part of.
    pub logs: Vec<NodeId>,
}

/// An input or a choice, as the tuple's table says, given or taken back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// Unless `present`, the key alone, or with the values that it must not differ from.
    pub tuple: Tuple,
    pub present: bool,
}

/// When changes were logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    pub time: Time,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("this operator key is read-only; use a key that the roster allows to write")]
    ReadOnly,
    #[error("the node is too busy; try again")]
    Busy,
    #[error("the node is not recording yet: {0}")]
    NotRecording(String),
    /// The other changes of the same write were made.
    #[error("{reason}")]
    Rejected { index: u32, reason: String },
    #[error("the node logged the change, but {0}, so it may be lost with that node's disk")]
    Unconfirmed(String),
    #[error(
        "the node has not logged the change, and may yet; it is overloaded or its disk is full"
    )]
    Stalled,
    #[error("{0}")]
    Invalid(String),
    #[error(
        "the node stopped or its disk failed before it could log the change, which may or may not be \
         saved; give it again"
    )]
    Interrupted,
}

impl Refusal {
    pub fn too_much_to_count() -> Self {
        Self::Invalid("too much to count; narrow the window".into())
    }

    /// What every release says to a request that it does not know.
    pub fn unreadable() -> Self {
        Self::Invalid(
            "the node cannot read this request; it may run another version of inquest".into(),
        )
    }
}

/// A node's own word on how it is doing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The machine's clock.
    pub clock: Time,
    pub roster_version: u32,
    /// Whether it takes inputs. It serves stored pages before that.
    pub recording: bool,
    /// Events in its own log.
    pub events: u64,
    /// The witnesses that keep up with its log, and hold all of it.
    pub holders: Vec<NodeId>,
    /// The height and horizon of the latest seal that it knows of.
    pub seal_height: u64,
    pub horizon: Time,
    /// The pieces of evidence that it keeps.
    pub faults: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
}
