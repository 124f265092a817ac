//! All traffic between nodes.

use serde::{Deserialize, Serialize};

use crate::{LinkMessage, Role};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Link(LinkMessage),
    Seal(inquest_seal::Message),
}

impl Message {
    /// The machines that take this message.
    pub fn roles(&self) -> &'static [Role] {
        match self {
            Self::Link(_) => &[Role::Owner],
            Self::Seal(message) if message.is_for_reporter() => &[Role::Owner],
            Self::Seal(_) => &[Role::Notary],
        }
    }

    /// Whether it can be large, and should not hold up links and votes.
    pub fn is_bulk(&self) -> bool {
        false
    }
}
