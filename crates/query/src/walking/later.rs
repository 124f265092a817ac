//! Learning, beside a walk under an old seal, whether a recent one would show a change after the window.

use inquest_find::{LookedLater, Walk};

use crate::fetch::Fetcher;
use crate::lane::{Lane, Spawned};

pub(super) struct Later {
    /// A walk of the same question under the recent seal, if that is another.
    recent: Option<Walk>,
    repeated: Vec<LookedLater>,
    /// Each says whether its tasks have found the same.
    out: Vec<Spawned<bool>>,
}

impl Later {
    pub fn new(recent: Option<Walk>) -> Self {
        Self { recent, repeated: Vec::new(), out: Vec::new() }
    }

    /// Call it after each try at the verdict.
    pub fn follow(&mut self, walk: &Walk, fetcher: &Fetcher, lane: &Lane) {
        let Some(recent) = &mut self.recent else { return };
        let mut looked = walk.looked_later();
        looked.retain(|it| !self.repeated.contains(it));
        if looked.is_empty() {
            return;
        }
        self.repeated.extend(looked.iter().cloned());
        let done = recent.look_later(&looked).map(|job| fetcher.complete(job));
        self.out.push(lane.spawn(async move {
            let Some(done) = done else { return false };
            let found = done.await.looked_later();
            looked.iter().all(|it| found.contains(it))
        }));
    }

    /// Whether the recent seal would give the same answer.
    pub async fn adds_nothing(self) -> bool {
        futures_util::future::join_all(self.out).await.into_iter().all(|is_same| is_same)
    }
}
