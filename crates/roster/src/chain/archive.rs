//! Where a chain keeps old history.

use serde::{Deserialize, Serialize};

use super::{Format, RosterError, Rosters};
use crate::amendment::Notes;
use crate::{Roster, SecretKey};

/// An object store for the blocks that nodes no longer keep.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Archive {
    pub url: String,
    /// How long nodes keep a block themselves, at the least.
    pub hot_ms: u64,
}

impl Rosters {
    /// This chain with one more version of the same members, which names `archive`.
    pub fn archiving(&self, root: &SecretKey, archive: Archive) -> Result<Self, RosterError> {
        let next = Roster { version: self.latest().version + 1, ..self.latest().clone() };
        if self.format() < Format::Fifth {
            let reason =
                "an archive takes roster format 5; run `inquest roster upgrade` first".into();
            return Err(RosterError::Invalid { version: next.version, reason });
        }
        self.extended_with(
            self.format(),
            root,
            next,
            Notes { archive: Some(archive), ..Notes::default() },
        )
    }

    /// A block that is younger than this has never been due for an archive.
    pub fn least_hot_ms(&self) -> Option<u64> {
        self.versions.iter().filter_map(|it| Some(it.notes.archive.as_ref()?.hot_ms)).min()
    }

    /// The one that was named last.
    pub fn archive(&self) -> Option<&Archive> {
        self.versions[self.last().archived as usize].notes.archive.as_ref()
    }
}
