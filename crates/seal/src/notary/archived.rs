//! What the archive, if the roster names one, has of this notary's earlier runs.
//!
//! | it has | the notary |
//! |---|---|
//! | a seal | knows as much as if its disk had that |
//! | a seal under a later roster | does not vote until that roster comes, or an era |
//! | not answered | founds no cluster, but votes from a disk with no mark: a store that is down must not stop a fleet |

use std::sync::Arc;

use inquest_check::seal::Excerpt;
use inquest_check::seal::Uncertified::UnknownVersion;
use inquest_roster::{Rosters, Time};

use super::Notary;

#[derive(Clone, Default)]
pub enum Archived {
    #[default]
    Unread,
    /// The roster is too old to check it.
    Ahead(Arc<Excerpt>),
    /// None if it has no sound seal.
    Checked(Option<Arc<Excerpt>>),
}

impl Archived {
    /// Of what the archive has given, unchecked.
    pub fn of(found: Option<Arc<Excerpt>>, rosters: &Rosters) -> Self {
        match found {
            Some(seal) if seal.header.next_roster_version > rosters.latest().version => {
                let is_overtaken = rosters.era().is_some_and(|it| it.1.time > seal.header.time);
                // Nothing can check a signature under an unknown version.
                let is_sound = matches!(seal.verify(rosters), Ok(()) | Err(UnknownVersion(_)));
                if is_sound && !is_overtaken { Self::Ahead(seal) } else { Self::Checked(None) }
            }
            found => Self::Checked(
                found.filter(|it| it.has_correct_signer(rosters) && it.verify(rosters).is_ok()),
            ),
        }
    }

    pub fn checked(self) -> Option<Arc<Excerpt>> {
        if let Self::Checked(seal) = self { seal } else { None }
    }
}

impl Notary {
    /// The archive has this seal of the notary's, unchecked, or has said that it has none.
    pub fn note_archived(&mut self, found: Option<Arc<Excerpt>>) {
        self.archived = Archived::of(found, &self.rosters);
        if let Some(seal) = self.archived.clone().checked() {
            self.on_seen(self.me(), Some(seal));
        }
    }

    /// The roster has changed.
    pub(super) fn review_archived(&mut self) {
        if let Archived::Ahead(seal) = &self.archived {
            self.note_archived(Some(seal.clone()));
        }
    }

    /// The height and time of a seal that it cannot check yet.
    pub(super) fn archived_ahead(&self) -> Option<(u64, Time)> {
        let Archived::Ahead(seal) = &self.archived else { return None };
        Some((seal.header.height, seal.header.time))
    }

    /// Whether the archive may have a seal that the notary has not taken in.
    pub(super) fn awaits_archive(&self) -> bool {
        self.rosters.archive().is_some() && !matches!(self.archived, Archived::Checked(_))
    }
}
