//! What a notary keeps on disk: its latest seal, its part in the next one, and what its node has seen.
//!
//! The base holds a seal. The journal holds what happened since, and is folded into a new base once
//! it is a few times as large, so storage stays within a small multiple of one seal. Votes are not
//! saved: a notary that restarts never signs again in a round that it had wished for or entered.

use std::sync::Arc;

use bytes::Bytes;
use inquest_check::seal::Excerpt;
use inquest_roster::{Rosters, decode, encode};
use serde::{Deserialize, Serialize};

use crate::ledger::{Ledger, Tip, hash_changes};
use crate::skip::{Proposed, Skip};
use crate::{Quorum, Rollback};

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
    /// Only in a base, whose other entries belong to the height after this seal.
    Skipped(Arc<Excerpt>),
    /// These three hold at every height.
    Seen(Arc<Excerpt>),
    Rollback(Arc<Rollback>),
    LastRow(Arc<Excerpt>),
}

pub(crate) struct Loaded {
    pub tip: Tip,
    pub skip: Option<Skip>,
    /// Those of the height after the tip.
    pub entries: Vec<Entry>,
    /// Those that hold at every height.
    pub remembered: Vec<Entry>,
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
    /// What does not check is left out: a notary never relies on its disk alone.
    pub(crate) fn load(&self, rosters: &Rosters) -> Loaded {
        let base = self.base.as_ref().and_then(|base| decode::<(_, Vec<Entry>)>(base).ok());
        let (ledger, in_base) = base.unzip();
        let tip = ledger.and_then(|ledger| Tip::checked_or_genesis(ledger, rosters));
        let is_sound = tip.is_some();
        let (tip, (skip, entries, remembered)) =
            (tip.unwrap_or_else(|| Tip::genesis(rosters)), Default::default());
        let mut loaded = Loaded { tip, skip, entries, remembered };
        for entry in in_base.unwrap_or_default() {
            loaded.take(entry, is_sound, rosters);
        }
        for (height, entry) in
            self.appended.iter().filter_map(|bytes| decode::<(u64, _)>(bytes).ok())
        {
            loaded.take(entry, height == loaded.tip.header().height + 1, rosters);
        }
        loaded
    }
}

impl Loaded {
    fn take(&mut self, entry: Entry, follows_tip: bool, rosters: &Rosters) {
        match entry {
            Entry::Seen(_) | Entry::Rollback(_) => self.remembered.push(entry),
            Entry::LastRow(excerpt) => _ = self.tip.last_rows.insert(excerpt.node, excerpt),
            _ if !follows_tip => {}
            Entry::Skipped(to) if rosters.version(to.header.next_roster_version).is_some() => {
                let base = self.tip.ledger.clone();
                (self.tip, self.skip) =
                    (self.tip.skipped_to(&to, rosters), Some(Skip { base, to }));
            }
            Entry::Decided(decided) => {
                if let Some(mut next) = self.replay(&decided, rosters) {
                    next.last_rows = std::mem::take(&mut self.tip.last_rows);
                    (self.tip, self.skip, self.entries) = (next, None, Vec::new());
                }
            }
            entry => self.entries.push(entry),
        }
    }

    fn replay(&self, Quorum { header, votes }: &Quorum, rosters: &Rosters) -> Option<Tip> {
        rosters.version(header.next_roster_version)?;
        let proposed = self.entries.iter().find_map(|entry| match entry {
            Entry::Changes(it) if hash_changes(it) == header.changes => Proposed::decode(it),
            _ => None,
        })?;
        let draft = proposed.draft((&self.tip, self.skip.as_ref()), header.time, rosters)?;
        (draft.tree.root() == header.table)
            .then(|| Tip::drafted(header.clone(), votes.clone(), draft, rosters))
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
