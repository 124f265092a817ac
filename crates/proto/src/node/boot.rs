//! Carries a notary's clock across a restart, on a machine that has stayed up.
//!
//! The wall clock may have been stepped meanwhile. The time since the machine booted cannot be.

use std::io;

use inquest_roster::{Hash, Time, decode, encode};
use inquest_store::Folder;
use serde::{Deserialize, Serialize};

const FILE: &str = "clock";
/// The file is written again once the notary's clock has slewed this far from it.
const MAX_SLEW_MS: u64 = 250;

/// One run of the machine.
#[derive(Clone, Copy, Debug)]
pub struct Boot {
    pub id: Hash,
    /// On the steady clock.
    pub began: Time,
}

/// When the machine booted, by the notary's clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Anchor {
    boot: Hash,
    began: Time,
}

impl Anchor {
    /// The notary's clock reads `clock` at `steady`.
    pub fn new(boot: Boot, steady: Time, clock: Time) -> Self {
        Self { boot: boot.id, began: clock.minus_ms(steady.ms_since(boot.began)) }
    }

    pub fn load(folder: &Folder) -> io::Result<Option<Self>> {
        Ok(folder.load(FILE)?.and_then(|bytes| decode(&bytes).ok()))
    }

    pub fn save(&self, folder: &Folder) -> io::Result<()> {
        folder.save(FILE, &encode(self))
    }

    /// What the notary's clock would read at `steady`, unless the machine has booted since.
    pub fn read(&self, boot: Boot, steady: Time) -> Option<Time> {
        (self.boot == boot.id).then(|| self.began.plus_ms(steady.ms_since(boot.began)))
    }

    pub fn is_near(&self, other: &Self) -> bool {
        self.boot == other.boot && self.began.0.abs_diff(other.began.0) <= MAX_SLEW_MS
    }
}
