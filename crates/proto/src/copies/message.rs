//! What owners and witnesses say to each other.

use std::sync::Arc;

use bytes::Bytes;
use inquest_check::seal::Excerpt;
use inquest_log::{Extension, Head, MAX_CONTENT_BYTES, Packed, PageId, PageRef};
use inquest_roster::{Never, NodeId, Rosters, Signed};
use inquest_store::SignedBlock;
use serde::{Deserialize, Serialize};

use super::AuditMessage;

/// The largest block that can be copied. With the small ones before it in a reply, it has to fit
/// the transport's 256 MiB.
pub const MAX_COPIED_BYTES: usize = 250 << 20;

/// Whether no witness can take the block.
pub(crate) fn is_oversize(block: &SignedBlock) -> bool {
    block.packed_bytes() > MAX_COPIED_BYTES || block.content_bytes() > MAX_CONTENT_BYTES
}

/// Messages to send, and to whom.
pub type Outbox = Vec<(NodeId, CopyMessage)>;

/// Any of these may be lost, repeated or overtaken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CopyMessage {
    /// "Keep my log up to here." Answered by `Holding`, or by `Decline`.
    Offer(Box<Offer>),
    Holding(Holding),
    /// "I have no room for your log."
    Decline,
    /// "I have enough other witnesses." The copy stays until they have vouched for it.
    Release,
    /// "How much of my log do you have?" Anyone may ask anyone.
    AskTail,
    /// Nobody dials a retired keeper, so it says this unasked.
    Tail(Option<Signed<Head>>),
    /// "I am starting, and will go on from this many blocks."
    Claim(u64),
    /// "I have stored that claim, and my copy ends here."
    Claimed(u64, Option<Signed<Head>>),
    /// "Show me this page of my log."
    Challenge(PageId),
    Sample(Option<Packed>),
    Fetch(Fetch),
    /// Newest first. Empty if the sender lacks the block. But it shows a starting owner the last one that it
    /// has before that, with no pages but those that link it to a later head.
    Fetched(Fetch, Vec<SignedBlock>),
    /// "This node is gone, and you are in line to keep its log." Sent to that node itself, it asks
    /// whether it is still there.
    Adopt(NodeId),
    /// "I keep it, and my copy ends here."
    Adopted(NodeId, Option<Head>),
    /// The next block of a log whose owner is gone. It may have been confirmed and never sealed.
    /// From the owner, it takes a released copy up to the next [sealed](Self::Sealed) head.
    /// Sent to the owner itself, without pages, it says where a surplus copy ends.
    Handover(Box<SignedBlock>),
    /// "Do you keep all this? Then I can do without my copy." Answered only if so.
    AskSpan(Span),
    Vouched(Span),
    /// For the node's [`Audits`](super::Audits).
    Audit(AuditMessage),
    /// "I keep a block that ends in this head, and your log may lack it."
    Stray(Signed<Head>),
    /// Release 0.3.0 sends these seven, which are dropped.
    Reserved19(Never),
    Reserved20(Never),
    Reserved21(Never),
    Reserved22(Never),
    Reserved23(Never),
    Reserved24(Never),
    Reserved25(Never),
    /// Follows blocks that were rebuilt: "The next compacted spans of this node's log end here."
    ColdSpans(NodeId, Vec<Head>),
    /// "I will soon fetch the span of this node's log that ends here."
    Rebuild(NodeId, Head),
    /// "I lack that block. This is the last that I have before it, if any is of use." An empty `Fetched` follows
    /// for release 0.4.0, which drops these three. From that release, it speaks of the one block alone.
    Lacking(Fetch, Option<Box<SignedBlock>>),
    /// "Give me these pages of the blocks that you lack."
    FetchPages(Fetch, Vec<PageRef>),
    /// The first of those that were asked for, and what the sender has of it and of the next few.
    Pages(Fetch, Option<PageRef>, Vec<Option<Packed>>),
    /// "This may seal what you have." For a witness that is being replaced, and for a keeper beside a hole.
    /// Release 0.4.0 drops it.
    Sealed(Arc<Excerpt>),
    /// "I keep blocks under a former key of yours, and this seals one." That release drops this too.
    SealedStray(Arc<Excerpt>),
    /// "How many bytes does a whole copy of this node's log take?" Release 0.6.0 drops this and all below.
    AskSize(NodeId),
    Size(NodeId, u64),
    /// "I keep your recent blocks, and have no room for a whole copy, which takes so many bytes."
    Cramped(u64),
    /// "Do you have room for a copy of my log, which takes so many bytes?" Answered only if so.
    AskRoom(u64),
    HasRoom,
    /// Every node drops it. It is not bulk, so that the challenge after it tells how long it took to come.
    Ballast(Bytes),
    /// As `Claimed`, from a data folder that has been copied, and may be a backup. Only from roster format 6 on.
    ClaimedOnCopy(u64, Option<Signed<Head>>),
    /// As `Stray`, for a branch from the archive under a former key.
    ProvenStray(Box<ProvenStray>),
}

/// The end of a branch, and the way from there to a sealed head.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProvenStray {
    pub end: Signed<Head>,
    pub extension: Extension,
    pub seal: Arc<Excerpt>,
}

impl ProvenStray {
    /// Whether `owner` has signed the end, and no thief of former keys can have made up the seal.
    pub fn is_true(&self, owner: NodeId, rosters: &Rosters) -> bool {
        let Self { end, extension, seal } = self;
        let leads_to =
            |sealed: &Head| end.body == *sealed || extension.proves(Some(&end.body), sealed);
        seal.row.as_ref().is_some_and(|it| it.head.signer == owner && leads_to(&it.head.body))
            && end.signer == owner
            && seal.has_correct_signer(rosters)
            && end.verify(rosters).is_ok()
            && seal.verify(rosters).is_ok()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub head: Head,
    /// The block that ends in `head`. A reminder leaves it out, and the witness fetches it.
    pub block: Option<SignedBlock>,
    /// The owner could come back from the blocks from this one on, so a copy counts once it has them.
    pub base: u64,
    /// Who else is offered the log, and so may read it.
    pub keepers: Vec<NodeId>,
    /// The owner has long found too few witnesses, and asks this one to give up an earlier tail.
    pub insists: bool,
    /// Too few whole copies have been in reach for too long, so a spare is to fetch all of the log.
    pub backfill: bool,
}

/// "I durably hold every block from `from` up to `head`."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub head: Head,
    pub from: u64,
    /// Whether there is no older block left to fetch.
    pub complete: bool,
    /// The most blocks that any starting process has [claimed](CopyMessage::Claim).
    pub claimed: u64,
}

/// Every block of `owner`'s log from `from` up to `head`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub owner: NodeId,
    /// `u64::MAX` stands for the oldest block that is to be had.
    pub from: u64,
    pub head: Head,
}

/// Asks for the block of `owner`'s log that ends in `head`, and for those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetch {
    pub owner: NodeId,
    pub head: Head,
    /// No block before this one is wanted.
    pub down_to: u64,
    /// Whether the answer is for the owner's side of its node, not for the witness.
    pub recovering: bool,
}

impl CopyMessage {
    /// Whether it is for the node's `Recovery`, `Replicator` or `Salvage`. All others but `Audit` are
    /// for its `Witness`.
    pub fn is_for_owner(&self) -> bool {
        match self {
            Self::Holding(_) | Self::Decline | Self::Tail(_) | Self::Sample(_) => true,
            Self::Claimed(..) | Self::Stray(_) | Self::SealedStray(_) => true,
            Self::Cramped(_) | Self::HasRoom | Self::ClaimedOnCopy(..) | Self::ProvenStray(_) => {
                true
            }
            Self::Fetched(fetch, _) | Self::Pages(fetch, ..) => fetch.recovering,
            _ => false,
        }
    }

    /// Whether it can be large. Reminders, releases, rows and lists of spans count, so that they stay behind blocks.
    pub fn is_bulk(&self) -> bool {
        if let Self::Audit(message) = self {
            return message.is_bulk();
        }
        matches!(
            self,
            Self::Offer(_)
                | Self::Release
                | Self::Sealed(_)
                | Self::Fetched(..)
                | Self::Lacking(..)
                | Self::Pages(..)
                | Self::ColdSpans(..)
                | Self::Sample(_)
                | Self::Handover(_)
        )
    }
}
