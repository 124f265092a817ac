//! The racks that a chain names, and the duties that follow from them and the members.

use std::sync::Arc;

use super::{Format, RosterError, Rosters, Version};
use crate::amendment::Notes;
use crate::{Duties, LogEnds, NodeId, Racks, Roster, SecretKey};

const REMEMBERED_CHANGES: usize = 64;

impl Rosters {
    /// As [`Rosters::found`], with the racks of some or all nodes.
    pub fn found_with_racks(
        root: &SecretKey,
        first: Roster,
        racks: &Racks,
    ) -> Result<Self, RosterError> {
        Self::empty(root.public()).extended_placing(Format::LATEST, root, first, Vec::new(), racks)
    }

    /// As [`Rosters::extended_noting`], with these racks from now on. Other racks than before take the
    /// third format.
    pub fn extended_placing(
        &self,
        format: Format,
        root: &SecretKey,
        next: Roster,
        log_ends: LogEnds,
        racks: &Racks,
    ) -> Result<Self, RosterError> {
        let before = |node| self.versions.last().and_then(|last| last.racks.get(&node));
        let moved = next.members().map(|(node, _)| node).filter(|&it| racks.get(&it) != before(it));
        let racks: Vec<_> = moved.map(|node| (node, racks.get(&node).cloned())).collect();
        if racks.is_empty() {
            return self.extended_noting(format, root, next, log_ends);
        } else if format < Format::Third {
            let reason = "racks take roster format 3; run `inquest roster upgrade` first".into();
            return Err(RosterError::Invalid { version: next.version, reason });
        }
        self.extended_with(format, root, next, Notes { racks, ..Notes::of(log_ends) })
    }

    /// Under the latest version.
    pub fn racks(&self) -> &Racks {
        &self.last().racks
    }

    /// Duties under the latest version.
    pub fn duties(&self) -> &Duties {
        self.duties_of(self.versions.len() - 1)
    }

    pub fn duties_at(&self, version: u32) -> Option<&Duties> {
        ((version as usize) < self.versions.len()).then(|| self.duties_of(version as usize))
    }

    /// The duties before each of the latest changes to the nodes, the latest first. Logs may still be on
    /// their way from the witnesses that those name.
    pub fn former_duties(&self) -> impl Iterator<Item = &Duties> {
        let pairs =
            (1..self.versions.len()).rev().map(|it| [it - 1, it].map(|it| self.duties_of(it)));
        let changes = pairs.filter(|[before, after]| !std::ptr::eq(*before, *after));
        changes.map(|[before, _]| before).take(REMEMBERED_CHANGES)
    }

    pub(super) fn racks_after(&self, notes: &Notes) -> Arc<Racks> {
        let mut racks = self.versions.last().map_or_else(Arc::default, |last| last.racks.clone());
        for (node, rack) in notes.racks.iter().cloned() {
            match rack {
                Some(rack) => Arc::make_mut(&mut racks).insert(node, rack),
                None => Arc::make_mut(&mut racks).remove(&node),
            };
        }
        racks
    }

    fn duties_of(&self, index: usize) -> &Duties {
        let stands_alone =
            |it: &Arc<Version>| it.duties.get().is_some() || it.format < Format::Third;
        let first = self.versions[..=index].iter().rposition(stands_alone).unwrap_or(0);
        let mut duties = self.versions[first].duties(None);
        for pair in self.versions[first..=index].windows(2) {
            duties = pair[1].duties(Some((&pair[0], duties)));
        }
        duties
    }
}

impl Version {
    fn duties(&self, before: Option<(&Self, &Arc<Duties>)>) -> &Arc<Duties> {
        self.duties.get_or_init(|| {
            let of = |before| Arc::new(Duties::of(&self.roster, &self.racks, self.format, before));
            let Some((last, duties)) = before else { return of(None) };
            let changed = self.changes.iter().flat_map(|it| &it.nodes).map(|(node, _)| *node);
            let mut changed: Vec<NodeId> =
                changed.chain(self.notes.racks.iter().map(|(node, _)| *node)).collect();
            let is_spread = |it: &Self| Duties::outlive_a_rack(it.format, &it.racks);
            if changed.is_empty()
                && last.format > Format::First
                && is_spread(last) == is_spread(self)
            {
                return duties.clone();
            }
            changed.sort_unstable();
            changed.dedup();
            changed.retain(|&node| last.place(node).is_some_and(|it| Some(it) != self.place(node)));
            of(Some((duties, &changed)))
        })
    }

    fn place(&self, node: NodeId) -> Option<(&str, Option<&String>)> {
        Some((self.roster.member(node)?.host(), self.racks.get(&node)))
    }
}
