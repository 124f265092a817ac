//! A saved answer that its own proof cannot confirm in full, beside the cluster's answer to the same question.

use std::sync::Arc;

use inquest_sealed::{Answer, Cluster, Question};

use super::{Checked, Content, Match, compare, older};

/// What an intact file says.
#[derive(Debug)]
pub struct Unconfirmed {
    pub question: Question,
    pub(super) saved: Arc<Answer>,
    /// Whether an earlier release saved it.
    pub is_older: bool,
}

impl Unconfirmed {
    /// The cluster under which the question proves the file's own graph, with no search.
    pub fn drawn_in(&self, cluster: &Cluster) -> Cluster {
        cluster.clone().proving(self.saved.clone())
    }
}

impl Checked {
    /// Holds an [`Unconfirmed`] answer against a new one. A gap on either side refutes nothing.
    /// For an older file, `drawn` is the answer under [`Unconfirmed::drawn_in`].
    pub fn compare_with(&mut self, new: Answer, drawn: Option<Answer>) {
        let (Some(file), Content::Answer { answer: own, has_former_notaries, .. }) =
            (self.unconfirmed.take(), &mut self.content)
        else {
            return;
        };
        let is_seal_sound = !*has_former_notaries || tells_no_more_of_its_seal(own, &new);
        let as_then = |answer: Answer| {
            let Answer { seal, nearest, late, known_liars, cut_off, silent_since, .. } =
                Answer::clone(own);
            Answer { seal, nearest, late, known_liars, cut_off, silent_since, ..answer }
        };
        let (mut then, saved) = (as_then(new.clone()), Arc::unwrap_or_clone(file.saved));
        let are_complete =
            saved.complete && new.complete && drawn.as_ref().is_none_or(|it| it.complete);
        let mut matches = compare::answers(saved.clone(), &mut then, true, file.is_older);
        if let (Ok(Match::Revised(_) | Match::Reworded), Some(drawn)) = (&matches, drawn) {
            let drawn = as_then(drawn);
            matches = Ok(older::judge(&saved, &drawn, &then, self.rosters.latest()));
            then = older::shown(&saved, &drawn, &then);
        }
        (self.matches, **own) = match matches {
            Ok(Match::Exact | Match::Redrawn) if is_seal_sound => (Match::Repeated, then),
            Ok(Match::Unsearched) if !*has_former_notaries => (Match::Unsearched, then),
            Ok(Match::Revised(_)) | Err(_) if are_complete => (Match::Refuted, new),
            _ => return,
        };
    }
}

/// These fields depend on the seal, so a new answer may have more in them.
fn tells_no_more_of_its_seal(old: &Answer, new: &Answer) -> bool {
    old.seal.horizon <= new.seal.horizon
        && old.nearest.iter().all(|it| new.nearest.contains(it))
        && old.silent_since.iter().all(|(node, since)| new.silent_since.get(node) == Some(since))
        && old.late.iter().all(|it| new.late.contains(it))
}
