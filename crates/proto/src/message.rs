//! All traffic between nodes.

use serde::{Deserialize, Serialize};

use crate::copies::CopyMessage;
use crate::{LinkMessage, Role};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Link(LinkMessage),
    Copy(CopyMessage),
    Seal(inquest_seal::Message),
}

impl Message {
    /// The machines that take this message.
    pub fn roles(&self) -> &'static [Role] {
        match self {
            Self::Link(_) => &[Role::Owner],
            Self::Copy(message) if message.is_for_owner() => &[Role::Owner],
            Self::Copy(CopyMessage::Audit(_)) => &[Role::Auditor],
            Self::Copy(_) => &[Role::Witness],
            Self::Seal(message) if message.is_for_reporter() => &[Role::Owner],
            Self::Seal(_) => &[Role::Notary],
        }
    }

    /// Whether it can be large, and should not hold up links and votes.
    pub fn is_bulk(&self) -> bool {
        match self {
            Self::Link(_) => false,
            Self::Copy(message) => message.is_bulk(),
            Self::Seal(message) => message.is_bulk(),
        }
    }
}
