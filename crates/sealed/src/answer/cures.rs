//! The steps of a why-not's cure.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One step of a cure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edit {
    #[serde(flatten)]
    pub action: Action,
    /// The root cause that it undoes. None if it only has to go with the other edits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cause: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
pub enum Action {
    /// An input is given, or a choice is made once the rules allow it.
    Put {
        node: String,
        tuple: String,
    },
    /// The input or choice that stands is taken back.
    Drop {
        node: String,
        tuple: String,
    },
    /// A link that the node has reset is up again.
    Reconnect {
        node: String,
        peer: String,
    },
    /// A message that the peer owes the node arrives.
    Deliver {
        node: String,
        peer: String,
        tuple: String,
    },
    DeliverWithdrawal {
        node: String,
        peer: String,
        tuple: String,
    },
    /// All nodes are under the rules from before a change.
    RestoreRules,
}

impl fmt::Display for Edit {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.action {
            Action::Put { node, tuple } => write!(f, "{node} puts {tuple}"),
            Action::Drop { node, tuple } => write!(f, "{node} drops {tuple}"),
            Action::Reconnect { node, peer } => write!(f, "{node} hears from {peer} again"),
            Action::Deliver { node, tuple, .. } => write!(f, "{node} receives {tuple}"),
            Action::DeliverWithdrawal { node, tuple, .. } => {
                write!(f, "{node} receives the withdrawal of {tuple}")
            }
            Action::RestoreRules => f.write_str("the earlier rules are restored"),
        }
    }
}
