//! Remembers the rollbacks that askers have waited out, so that a restart does not make them new.

use std::io;
use std::sync::Arc;

use inquest_roster::{Time, decode, encode};
use inquest_seal::Rollback;
use inquest_store::Folder;

use crate::copies::UNSEALED_PATIENCE_MS;

/// How long askers wait after a rollback. It includes the time for a witness to hear of that, and for
/// its heads to reach an asker's list.
pub const SETTLING_MS: u64 = UNSEALED_PATIENCE_MS + 6_000;
const FILE: &str = "settled";

pub(super) struct Settled {
    folder: Folder,
    /// The times of the lost seal and the later one, of each proof.
    saved: Vec<[Time; 2]>,
    /// When to save the proofs that are kept now.
    due: Option<Time>,
}

impl Settled {
    pub fn new(folder: Folder) -> Self {
        Self { folder, saved: Vec::new(), due: None }
    }

    pub fn load(&mut self) -> io::Result<()> {
        let saved = self.folder.load(FILE)?;
        self.saved = saved.and_then(|bytes| decode(&bytes).ok()).unwrap_or_default();
        Ok(())
    }

    /// Call this when the proofs change. True if askers must wait for any.
    pub fn are_new(&mut self, now: Time, proofs: &[Arc<Rollback>]) -> bool {
        let are_new = proofs.iter().any(|proof| !self.saved.contains(&times(proof)));
        self.due = are_new.then(|| now.plus_ms(SETTLING_MS));
        are_new
    }

    pub fn save_if_due(&mut self, now: Time, proofs: &[Arc<Rollback>]) {
        if self.due.take_if(|due| *due <= now).is_some() {
            self.saved = proofs.iter().map(|proof| times(proof)).collect();
            if let Err(error) = self.folder.save(FILE, &encode(&self.saved)) {
                tracing::error!("{error}");
            }
        }
    }
}

fn times(proof: &Rollback) -> [Time; 2] {
    [proof.lost.header.time, proof.later.header.time]
}
