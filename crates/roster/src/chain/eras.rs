//! The eras of a chain, and the doubts in force.

use super::{Format, RosterError, Rosters};
use crate::amendment::Notes;
use crate::era::Recovery;
use crate::{Cut, Doubt, Era, LeftBranch, LogEnds, NodeId, Position, Roster, SecretKey, Time};

impl Rosters {
    /// This chain with one more version of the same members, in a later `format`. `doubts` replace
    /// those in force.
    pub fn upgraded(
        &self,
        format: Format,
        root: &SecretKey,
        doubts: Option<Vec<Doubt>>,
    ) -> Result<Self, RosterError> {
        let next = Roster { version: self.latest().version + 1, ..self.latest().clone() };
        let recovery = doubts.map(|doubts| Recovery { era: None, doubts });
        self.extended_with(format, root, next, Notes { recovery, ..Notes::default() })
    }

    /// This chain with one more version of the same members, in the third format or its own.
    /// `doubts` replace those in force.
    pub fn extended_recovering(
        &self,
        root: &SecretKey,
        era: Option<Era>,
        doubts: Vec<Doubt>,
        log_ends: LogEnds,
    ) -> Result<Self, RosterError> {
        self.extended_leaving(root, era, doubts, log_ends, Vec::new(), Vec::new())
    }

    /// The same, with more `branches` that stay readable, and the era's `cuts` by ascending node.
    pub fn extended_leaving(
        &self,
        root: &SecretKey,
        era: Option<Era>,
        doubts: Vec<Doubt>,
        log_ends: LogEnds,
        branches: Vec<LeftBranch>,
        cuts: Vec<Cut>,
    ) -> Result<Self, RosterError> {
        let next = Roster { version: self.latest().version + 1, ..self.latest().clone() };
        let recovery = Some(Recovery { era, doubts });
        let notes = Notes { recovery, branches, cuts, ..Notes::of(log_ends) };
        self.extended_with(self.format().max(notes.format()), root, next, notes)
    }

    /// Those of every version, the latest first.
    pub fn left_branches(&self, node: NodeId) -> impl Iterator<Item = &LeftBranch> {
        let all = self.versions.iter().rev().flat_map(|it| &it.notes.branches);
        all.filter(move |it| it.node == node)
    }

    /// The latest era, and the version that began it.
    pub fn era(&self) -> Option<(u32, &Era)> {
        let began = self.last().era;
        Some((began, self.versions[began as usize].notes.era()?))
    }

    /// The first era that a later version began.
    pub fn era_after(&self, version: u32) -> Option<&Era> {
        self.versions.iter().skip(version as usize + 1).find_map(|it| it.notes.era())
    }

    /// The latest version up to `version` that began an era, or else 0.
    pub fn era_of(&self, version: u32) -> u32 {
        self.versions.get(version as usize).map_or(self.last().era, |it| it.era)
    }

    /// The last era up to `version` that has cut a node's log at or before `position`, or else 0. With that,
    /// the position names one record on any branch.
    pub fn era_of_position(&self, mut version: u32, node: NodeId, position: Position) -> u32 {
        while let era @ 1.. = self.era_of(version) {
            let cuts = &self.versions[era as usize].notes.cuts;
            version = match cuts.binary_search_by_key(&node, |cut| cut.node).map(|at| cuts[at]) {
                Ok(cut) if cut.end <= position => return era,
                Ok(cut) => cut.version.min(era - 1),
                Err(_) => era - 1,
            };
        }
        0
    }

    /// One in force that covers this time of a node's log.
    pub fn doubt_about(&self, node: NodeId, time: Time) -> Option<&Doubt> {
        self.doubts().iter().find(|it| it.node == node && it.from < time && time <= it.until)
    }

    /// Those in force under the latest version.
    pub fn doubts(&self) -> &[Doubt] {
        self.doubts_under(self.latest().version)
    }

    /// Whether a block of `node` under `version` may give choices again without their causes. That takes a loss
    /// which is on record: one that the log has admitted before, or a doubt about it.
    pub fn lets_keep_choices(&self, node: NodeId, version: u32, has_admitted_loss: bool) -> bool {
        self.has_format(version, Format::Sixth)
            && (has_admitted_loss || self.doubts_under(version).iter().any(|it| it.node == node))
    }

    fn doubts_under(&self, version: u32) -> &[Doubt] {
        let mut earlier = self.versions.iter().take(version as usize + 1).rev();
        earlier.find_map(|it| it.notes.recovery.as_ref()).map_or(&[], |it| &it.doubts)
    }
}
