//! What a notary keeps on disk: its latest seal, and its part in the next one.
//!
//! The base holds a seal. The journal holds what happened since, and is folded into a new base once
//! it is a few times as large, so storage stays within a small multiple of one seal. Votes are not
//! saved: a notary that restarts never signs again in a round that it had wished for or entered.

use std::sync::Arc;

use bytes::Bytes;
use inquest_roster::{Rosters, decode, encode};
use serde::{Deserialize, Serialize};

use crate::Quorum;
use crate::ledger::{Ledger, Tip, hash_changes};

/// What a notary has saved: the last [`Save::Base`], and each [`Save::Append`] since.
#[derive(Clone, Debug, Default)]
pub struct Saved {
    pub base: Option<Vec<u8>>,
    pub appended: Vec<Vec<u8>>,
}

#[derive(Clone, Debug)]
pub enum Save {
    /// Replace the base atomically, then empty the journal. Stale entries that survive are harmless.
    Base(Vec<u8>),
    Append(Vec<u8>),
}

/// Always saved together with the height that it belongs to.
#[derive(Serialize, Deserialize)]
pub(crate) enum Entry {
    Wished(u32),
    Changes(Bytes),
    Locked(Arc<Quorum>),
    Decided(Arc<Quorum>),
}

/// Counts bytes, to know when a new base is due.
pub(crate) struct Journal {
    /// The share of the limit that this notary uses, so that not all write a base in the same seal.
    percent: usize,
    base_bytes: usize,
    appended_bytes: usize,
}

const MIN_JOURNAL_BYTES: usize = 256 << 10;
const JOURNAL_BASES: usize = 4;

impl Saved {
    /// The latest seal, and the entries of the height after it. What does not check is left out:
    /// a notary never relies on its disk alone.
    pub(crate) fn load(&self, rosters: &Rosters) -> (Tip, Vec<Entry>) {
        let genesis = Tip::genesis(rosters);
        let base = self.base.as_ref().and_then(|base| {
            let (ledger, entries) = decode::<(Arc<Ledger>, Vec<Entry>)>(base).ok()?;
            let tip = if ledger == genesis.ledger {
                Tip::genesis(rosters)
            } else {
                Tip::checked(ledger, rosters)?
            };
            Some((tip, entries))
        });
        let (mut tip, mut entries) = base.unwrap_or((genesis, Vec::new()));
        for (height, entry) in
            self.appended.iter().filter_map(|bytes| decode::<(u64, _)>(bytes).ok())
        {
            match entry {
                _ if height != tip.header().height + 1 => {}
                Entry::Decided(decided) => {
                    if let Some(next) = replay(&tip, &entries, &decided, rosters) {
                        (tip, entries) = (next, Vec::new());
                    }
                }
                entry => entries.push(entry),
            }
        }
        (tip, entries)
    }
}

impl Journal {
    pub fn new(lot: u64) -> Self {
        Self { percent: 60 + (lot % 41) as usize, base_bytes: 0, appended_bytes: 0 }
    }

    pub fn append(&mut self, height: u64, entry: &Entry) -> Save {
        let bytes = encode(&(height, entry));
        self.appended_bytes += bytes.len();
        Save::Append(bytes)
    }

    /// Also true before the first base of this run, which clears what earlier runs appended.
    pub fn is_due(&self) -> bool {
        let first = self.base_bytes == 0 && self.appended_bytes > 0;
        let limit_bytes = MIN_JOURNAL_BYTES.max(JOURNAL_BASES * self.base_bytes);
        first || self.appended_bytes > limit_bytes * self.percent / 100
    }

    pub fn base(&mut self, ledger: &Ledger, entries: &[Entry]) -> Save {
        let bytes = encode(&(ledger, entries));
        (self.base_bytes, self.appended_bytes) = (bytes.len(), 0);
        Save::Base(bytes)
    }
}

fn replay(tip: &Tip, entries: &[Entry], decided: &Quorum, rosters: &Rosters) -> Option<Tip> {
    let Quorum { header, votes } = decided;
    rosters.version(header.next_roster_version)?;
    let changes = entries.iter().find_map(|entry| match entry {
        Entry::Changes(bytes) if hash_changes(bytes) == header.changes => decode(bytes).ok(),
        _ => None,
    })?;
    let draft = tip.draft(&changes, header.time)?;
    (draft.tree.root() == header.table)
        .then(|| Tip::drafted(header.clone(), votes.clone(), draft, rosters))
}
