//! The one part of an answer that depends on its seal even long after the window: the asked node's next change.
//!
//! A walk under an old seal shares the findings of earlier questions. To learn whether a newer seal would add
//! to its answer, it is enough to repeat under that one the few tasks that have looked for such a change.

use inquest_check::Task;

use super::Walk;
use crate::Job;

/// A task that has looked past the window, and how many changes outside it it has found.
pub type LookedLater = (Task, usize);

impl Walk {
    /// Call it while no job is out.
    pub fn looked_later(&self) -> Vec<LookedLater> {
        let asked = self.verifier.question().subject.about().0;
        asked.and_then(|node| self.jobs.get(&node)).map_or(Vec::new(), Job::looked_later)
    }

    /// A job that runs such tasks of another walk under this one's seal.
    pub fn look_later(&mut self, looked: &[LookedLater]) -> Option<Job> {
        let mut job = self.take_job(self.verifier.question().subject.about().0?)?;
        job.check.follow_nothing();
        self.verifier.assign(&mut job.check, looked.iter().map(|it| it.0.clone()).collect());
        Some(job)
    }
}

impl Job {
    pub fn looked_later(&self) -> Vec<LookedLater> {
        let found = self.check.agenda().all_found();
        found
            .filter_map(|(task, it)| Some((it.as_ref().ok()?.outside_window()?, task)))
            .map(|(count, task)| (task.clone(), count))
            .collect()
    }
}
