//! A saved answer that its own proof cannot confirm in full, beside the cluster's answer to the same question.

use super::{Checked, Content, Match, compare};
use crate::{Answer, Cluster, Question};

/// What an intact file says.
#[derive(Debug)]
pub struct Unconfirmed {
    pub question: Question,
    pub(super) saved: Answer,
    pub(super) checker: u32,
}

impl Unconfirmed {
    /// The cluster under which to ask again, so that all of the file's vertices are checked.
    pub fn drawn_in(&self, cluster: &Cluster) -> Cluster {
        cluster.clone()
    }
}

impl Checked {
    /// Holds an [`Unconfirmed`] answer against a new one. A gap on either side refutes nothing.
    pub fn compare_with(&mut self, new: Answer) {
        let (Some(file), Content::Answer { answer: own, has_former_notaries, .. }) =
            (self.unconfirmed.take(), &mut self.content)
        else {
            return;
        };
        let is_seal_sound = !*has_former_notaries || tells_no_more_of_its_seal(own, &new);
        let Answer { seal, nearest, late, known_liars, .. } = Answer::clone(own);
        let mut then = Answer { seal, nearest, late, known_liars, ..new.clone() };
        let are_complete = file.saved.complete && new.complete;
        (self.matches, **own) =
            match compare::answers(file.saved, &mut then, true, file.checker < super::CHECKER) {
                Ok(Match::Exact | Match::Redrawn) if is_seal_sound => (Match::Repeated, then),
                Ok(Match::Revised(_)) | Err(_) if are_complete => (Match::Refuted, new),
                _ => return,
            };
    }
}

/// These fields depend on the seal, so a new answer may have more in them.
fn tells_no_more_of_its_seal(old: &Answer, new: &Answer) -> bool {
    old.seal.horizon <= new.seal.horizon
        && old.nearest.iter().all(|it| new.nearest.contains(it))
        && old.late.iter().all(|it| new.late.contains(it))
}
