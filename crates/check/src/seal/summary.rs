//! What a seal says about the whole fleet, from roster format 5 on.

use inquest_log::PageRef;
use inquest_roster::{Format, Rosters};
use serde::{Deserialize, Serialize};

/// Every notary works it out for itself before it votes, so no leader can alter it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The latest page of the fleet's notes.
    pub notes: Option<PageRef>,
}

impl Summary {
    /// Whether the notaries of this roster version sign one.
    pub fn is_signed_under(version: u32, rosters: &Rosters) -> bool {
        rosters.has_format(version, Format::Fifth)
    }
}
