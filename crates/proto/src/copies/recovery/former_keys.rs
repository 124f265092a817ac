//! Tails under a key that the node no longer has, which a thief of that key may have made up.
//!
//! None is taken from a keeper. Once the new key is sealed, the node's row has all that was confirmed
//! under the old one, unless the notaries have gone back. Then an operator recovers the cluster.

use inquest_log::Head;
use inquest_roster::{Format, Signed};

use super::Recovery;

impl Recovery {
    /// The next [seal](Recovery::sealed) has put this roster version in office.
    pub fn sealed_under(&mut self, version: u32) {
        self.sealed_version = Some(version);
    }

    pub(super) fn is_under_former_key(&self, tail: &Signed<Head>) -> bool {
        self.rosters.is_rotated(tail.signer, tail.roster_version, self.rosters.latest().version)
    }

    /// Whether the notaries in office could still seal such a tail beyond `head`.
    pub(super) fn awaits_new_key(&self, head: &Head) -> bool {
        let Some(version) = self.sealed_version else { return false };
        self.former_tails_beyond(head)
            .any(|tail| !self.rosters.is_rotated(tail.signer, tail.roster_version, version))
    }

    /// Whether confirmed writes may lie beyond `head`, in a time that no gap covers. The roster may note
    /// a later head. And in its first format, release 0.2.0 confirmed writes before they were sealed.
    pub(super) fn may_cut_confirmed(&self, head: &Head) -> bool {
        let (me, rosters) = (self.store.owner(), &self.rosters);
        let is_doubted = |time| rosters.doubt_about(me, time).is_some();
        rosters.noted_heads(me).any(|(_, closed)| closed > head.closed && !is_doubted(closed))
            || self
                .former_tails_beyond(head)
                .any(|tail| rosters.format_at(tail.roster_version) == Some(Format::First))
    }

    fn former_tails_beyond(&self, head: &Head) -> impl Iterator<Item = &Signed<Head>> {
        let tails = self.tails.values().flatten();
        tails.filter(|tail| tail.body.blocks > head.blocks && self.is_under_former_key(tail))
    }
}
