//! All traffic between nodes.

use serde::{Deserialize, Serialize};

use crate::copies::CopyMessage;
use crate::{LinkMessage, Role, VolumeMessage};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Link(LinkMessage),
    Copy(CopyMessage),
    Seal(inquest_seal::Message),
    Volume(VolumeMessage),
}

impl Message {
    /// The machines that take this message.
    pub fn roles(&self) -> &'static [Role] {
        match self {
            Self::Link(_) => &[Role::Owner],
            Self::Copy(message) if message.is_for_owner() => &[Role::Owner],
            Self::Copy(CopyMessage::Audit(_)) | Self::Volume(_) => &[Role::Auditor],
            Self::Copy(_) => &[Role::Witness],
            Self::Seal(message) if message.is_for_reporter() => &[Role::Owner],
            Self::Seal(_) => &[Role::Notary],
        }
    }

    /// Whether a retired node needs it to give up a log, or notes, that no active node may have. It gets nothing
    /// but a seal by these, and the blocks that it gives are checked against one, or against their owner's key.
    pub fn hands_over_a_log(&self) -> bool {
        matches!(
            self,
            Self::Seal(inquest_seal::Message::AskSeal { .. })
                | Self::Copy(CopyMessage::Adopt(_) | CopyMessage::Fetched(..))
                | Self::Copy(CopyMessage::Lacking(..) | CopyMessage::Pages(..))
                | Self::Copy(CopyMessage::Tail(Some(_)) | CopyMessage::Stray(_))
                | Self::Copy(CopyMessage::SealedStray(_))
                | Self::Volume(VolumeMessage::Offer | VolumeMessage::Reply(..))
        )
    }

    /// Whether it can be large, and should not hold up links and votes.
    pub fn is_bulk(&self) -> bool {
        match self {
            Self::Link(_) => false,
            Self::Copy(message) => message.is_bulk(),
            Self::Seal(message) => message.is_bulk(),
            Self::Volume(_) => true,
        }
    }
}
