//! What a notary keeps on disk: its latest seal, its part in the next one, and what its node has seen.
//!
//! The base holds a seal. The journal holds what happened since, and is folded into a new base once
//! it is a few times as large, so storage stays within a small multiple of one seal. Votes are not
//! saved: a notary that restarts never signs again in a round that it had wished for or entered.

use std::sync::Arc;

use bytes::Bytes;
use inquest_check::seal::{Excerpt, Seal};
use inquest_roster::{Rosters, decode, encode};
use serde::{Deserialize, Serialize};

use crate::ledger::{Changes, Ledger, Tip, hash_changes};
use crate::{Conflict, FleetLog, Mark, Milestone, Quorum, Rollback, WitnessedRow};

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
    /// From release 0.3.0: a seal whose table was lost. The next one follows it, with the rows of an earlier one.
    Skipped(Arc<Excerpt>),
    /// This and those below hold at every height.
    Seen(Arc<Excerpt>),
    /// These two come from release 0.3.0.
    Rollback(Arc<Rollback>),
    LastRow(Arc<Excerpt>),
    Conflict(Arc<Conflict>),
    /// An era, and a seal that its survey has missed.
    Late(u32, Arc<Excerpt>),
    Milestone(Milestone),
    /// The table that was on its disk at a start, or that it left for an era.
    Earlier(Arc<Seal>),
    /// The first seal after a pause.
    Resumed(Arc<Excerpt>),
    /// The row of a log that this node witnesses.
    Witnessed(Arc<Excerpt>),
    /// More of those, in the seal of the last [`Self::Seen`].
    WitnessedRows(Vec<WitnessedRow>),
    /// It goes with the first base that lacks it.
    Mark(Mark),
}

pub(crate) struct Loaded {
    pub tip: Tip,
    /// Those of the height after the tip.
    pub entries: Vec<Entry>,
    /// Those that hold at every height.
    pub remembered: Vec<Entry>,
    /// As of each seal that the journal has.
    pub fleet_logs: Vec<FleetLog>,
    /// See [`Entry::Skipped`].
    skipped: Option<Arc<Excerpt>>,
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
    /// What to append to a stopped notary's journal, to say that its disk is from a backup.
    pub fn restore_mark() -> Vec<u8> {
        encode(&(0_u64, Entry::Mark(Mark::Restored)))
    }

    /// What does not check is left out: a notary never relies on its disk alone.
    pub(crate) fn load(&self, rosters: &Rosters) -> Loaded {
        let base = self.base.as_ref().and_then(|base| decode::<(_, Vec<Entry>)>(base).ok());
        let (ledger, in_base) = base.unzip();
        let genesis = Tip::genesis(rosters);
        let is_genesis = ledger.as_ref() == Some(&genesis.ledger);
        let tip = ledger.and_then(|ledger| Tip::checked(ledger, rosters));
        let is_sound = is_genesis || tip.is_some();
        let (entries, remembered) =
            (Vec::new(), Vec::from_iter((!is_sound).then_some(Entry::Mark(Mark::Empty))));
        let tip = tip.unwrap_or(genesis);
        let fleet_logs = Vec::from_iter(tip.fleet_log.clone());
        let mut loaded = Loaded { tip, entries, remembered, fleet_logs, skipped: None };
        for entry in in_base.unwrap_or_default() {
            loaded.take(entry, is_sound, rosters);
        }
        for (height, entry) in
            self.appended.iter().filter_map(|bytes| decode::<(u64, _)>(bytes).ok())
        {
            let last = loaded.skipped.as_ref().map_or(loaded.tip.header(), |to| &to.header);
            loaded.take(entry, Some(height) == last.height.checked_add(1), rosters);
        }
        if let Some(to) = loaded.skipped.take() {
            loaded.entries.clear();
            loaded.remembered.push(Entry::Seen(to));
        }
        loaded
    }
}

impl Loaded {
    fn take(&mut self, entry: Entry, follows_tip: bool, rosters: &Rosters) {
        match entry {
            Entry::Seen(_) | Entry::Rollback(_) | Entry::Conflict(_) | Entry::Late(..) => {
                self.remembered.push(entry)
            }
            Entry::Milestone(_) | Entry::Earlier(_) | Entry::Resumed(_) => {
                self.remembered.push(entry)
            }
            Entry::Witnessed(_) | Entry::WitnessedRows(_) => self.remembered.push(entry),
            Entry::Mark(mark) if mark.bars_votes() || follows_tip => self.remembered.push(entry),
            Entry::LastRow(_) | Entry::Mark(_) => {}
            _ if !follows_tip => {}
            Entry::Skipped(to) => self.skipped = Some(to),
            Entry::Decided(decided) => {
                if let Some(next) = self.replay(&decided, rosters) {
                    self.fleet_logs.extend(next.fleet_log.clone());
                    (self.tip, self.skipped, self.entries) = (next, None, Vec::new());
                }
            }
            entry => self.entries.push(entry),
        }
    }

    fn replay(&self, Quorum { header, votes }: &Quorum, rosters: &Rosters) -> Option<Tip> {
        rosters.version(header.next_roster_version)?;
        let changes = self.entries.iter().find_map(|entry| match entry {
            Entry::Changes(it) if hash_changes(it) == header.changes => Some(it),
            _ => None,
        })?;
        let Some(changes) = Changes::decode(changes) else {
            // After a skip, release 0.3.0 proposed no heads and no holdings, but a whole ledger.
            let (_, _, _, base): (u8, u8, Vec<u8>, Ledger) = decode(changes).ok()?;
            let (header, certificate) = (header.clone(), votes.clone());
            let seal = Arc::new(Seal { header, certificate, table: base.seal.table.clone() });
            return Tip::checked(Arc::new(Ledger { seal, ..base }), rosters);
        };
        let draft = self.tip.draft(&changes, header.time)?;
        draft.fits(header).then(|| Tip::drafted(header.clone(), votes.clone(), draft, rosters))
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
