//! A notary on an empty, unreadable or restored disk does not vote on its own word.
//!
//! Such a disk cannot say what it has signed, so it is *marked*. A marked notary follows the seals, but it
//! neither votes nor tells others where it stands. It votes again after one of these:
//!
//! | event | why no second history begins |
//! |---|---|
//! | More notaries than a quorum leaves out, plus the liars, say that they are no further. | A correct one of them would have signed any later seal, and has shown its lock. |
//! | A seal has this process's own incarnation. | The seal is later than all that an earlier process signed. |
//! | An operator hands it the table of an era. | The era doubts whatever may be lost. |
//! | It is one of the first notaries, its disk was empty, all have answered, and neither they nor the [archive](super::archived) have shown a seal. | The cluster is being founded. |
//!
//! No timeout ends the wait. The mark is saved with the votes, and stays until the node records.

use serde::{Deserialize, Serialize};

use super::Notary;
use crate::{Halt, Ledger};

/// What a node knows of its own disk, if that has been empty or old.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mark {
    /// It had nothing that the notary could read.
    Empty,
    /// `inquest restore` has said that it is from a backup, or its journal has lost entries.
    Restored,
    /// The notary has caught up, and the node has yet to record.
    Voting,
    /// The node has caught up in this run. This is never saved, so no backup has it.
    Lifted,
}

impl Mark {
    /// Whether the node's log may lack writes that it has confirmed.
    pub fn stands(self) -> bool {
        self != Self::Lifted
    }

    pub fn bars_votes(self) -> bool {
        matches!(self, Self::Empty | Self::Restored)
    }
}

impl Notary {
    pub(super) fn is_barred(&self) -> bool {
        self.memory.mark.is_some_and(Mark::bars_votes)
    }

    /// One that is about to get a seat asks the notaries in office, since the new ones may all be empty.
    pub(super) fn seeks_sound_notaries(&self) -> bool {
        self.is_barred() && self.has_seat_ahead() && !self.awaits_era()
    }

    pub(super) fn review_mark(&mut self) {
        if !self.memory.mark.is_some_and(Mark::stands) {
            return;
        }
        let has_caught_up = self.awaited_seal().is_none() && !self.awaits_era();
        if self.is_recording() && (has_caught_up || !self.has_seat_ahead()) {
            self.set_mark(Some(Mark::Lifted));
        } else if !self.seeks_sound_notaries() || !has_caught_up {
        } else if self.may_be_founding() && self.is_seated() {
            if self.canvass.is_none() && self.listening.is_none() {
                self.set_mark(None);
            }
        } else if self.sound_notaries() >= self.needed_notaries() {
            self.set_mark(Some(Mark::Voting));
        }
    }

    /// Takes a table that came from an operator, and not from a peer that may have been away since.
    pub(super) fn note_era_table(&mut self, ledger: &Ledger) {
        let is_present = !ledger.seal.header.is_superseded(&self.rosters) && !self.awaits_era();
        if self.is_barred() && is_present && ledger.begins_era(&self.rosters) {
            self.set_mark(Some(Mark::Voting));
        }
    }

    /// While the others listen for later rosters, they answer nobody.
    pub(super) fn lack_of_sound_notaries(&self) -> Option<Halt> {
        (self.seeks_sound_notaries() && self.listening.is_none() && !self.may_be_founding())
            .then(|| Halt::Marked { sound: self.sound_notaries(), needed: self.needed_notaries() })
    }

    fn may_be_founding(&self) -> bool {
        self.memory.mark == Some(Mark::Empty)
            && self.latest_known().height == 0
            && self.seen().is_none()
            && !self.awaits_archive()
    }

    fn is_recording(&self) -> bool {
        let row = self.seen().and_then(|seen| seen.row.as_ref());
        row.is_some_and(|row| Some(row.head.incarnation) == self.recollection.incarnation)
    }

    /// Those that have said where they stand, and were no further than this one is now.
    fn sound_notaries(&self) -> usize {
        let (height, notaries) = (self.height.number, self.height.committee.notaries.iter());
        let has_denied = |it| self.waking.iter().any(|waking| !waking.wants_to_hear(it, height));
        notaries.filter(|&&it| has_denied(it)).count()
    }

    /// A committee of up to three has too few, so all the others must do.
    fn needed_notaries(&self) -> usize {
        let committee = &self.height.committee;
        let others = committee.notaries.len() - usize::from(committee.seats(self.me()));
        (committee.blocking() + committee.max_liars).min(others).max(1)
    }

    fn set_mark(&mut self, mark: Option<Mark>) {
        if self.is_barred() {
            // Those that it has left unanswered then ask again at once.
            self.greeting.due = self.now.steady;
        }
        self.memory.mark = mark;
        self.save_base();
    }
}
