//! The branches whose writes are back only in part.
//!
//! The state then lacks writes that the node knows of, so all that time must be a gap. A head is reported
//! only once the node's row shows its gaps, so the gap is admitted some seconds ahead. The list outlasts a
//! restart. If no keeper shows a branch again, only an operator can give the rest up.
//!
//! Those that are back are listed too. Each start reads them again, for their conflicts, and lacks nothing meanwhile.

use std::io;

use inquest_check::LostSpan;
use inquest_log::Head;
use inquest_roster::{Incarnation, NodeId, Time, decode, encode};
use inquest_store::Folder;
use serde::{Deserialize, Serialize};

const FILE: &str = "late-writes";
/// The gap runs ahead by half of the time that the work has taken, within these bounds.
const MIN_AHEAD_MS: u64 = 4_000;
const MAX_AHEAD_MS: u64 = 20_000;
const MAX_FINISHED: usize = 256;

pub(super) struct Unfinished {
    folder: Folder,
    branches: Vec<Begun>,
    /// The end of each, and who wrote that.
    finished: Vec<(Head, Option<Incarnation>)>,
    /// When the gap was first admitted ahead, and where it ends now.
    ahead: Option<(Time, Time)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Begun {
    pub end: Head,
    pub keeper: NodeId,
    /// Since when the log has lacked its writes.
    pub from: Time,
    /// Then the log has always gone on from its end.
    pub is_lost_log: bool,
}

impl Unfinished {
    pub fn load(folder: &Folder) -> io::Result<Self> {
        let (branches, finished) =
            folder.load(FILE)?.and_then(|it| decode(&it).ok()).unwrap_or_default();
        Ok(Self { folder: folder.clone(), branches, finished, ahead: None })
    }

    pub fn keeper(&self) -> Option<NodeId> {
        self.branches.first().map(|it| it.keeper)
    }

    pub fn has(&self, end: &Head) -> bool {
        self.branches.iter().any(|it| it.end == *end)
    }

    pub fn add(&mut self, branch: Begun) -> io::Result<()> {
        if self.has(&branch.end) {
            return Ok(());
        }
        self.branches.push(branch);
        self.save()
    }

    pub fn remove(&mut self, is_done: impl Fn(&Begun) -> bool) -> io::Result<()> {
        match self.branches.extract_if(.., |it| is_done(it)).count() {
            0 => Ok(()),
            _ => self.save(),
        }
    }

    /// Whether the branch that ends there has been gone through before. An incarnation writes one branch.
    pub fn was_finished(&self, end: &Head, writer: Option<Incarnation>) -> bool {
        let covers = |(last, by): &(Head, _)| {
            last == end || writer.is_some() && *by == writer && end.blocks <= last.blocks
        };
        self.finished.iter().any(covers)
    }

    pub fn note_finished(&mut self, end: Head, writer: Option<Incarnation>) -> io::Result<()> {
        if self.was_finished(&end, writer) {
            return Ok(());
        }
        self.finished.drain(..self.finished.len().saturating_sub(MAX_FINISHED - 1));
        self.finished.push((end, writer));
        self.save()
    }

    /// The span to admit before a head of `now` is reported, leaving out the branch that `is_given` whole.
    pub fn gap(&mut self, now: Time, is_given: Option<Head>) -> Option<LostSpan> {
        let open = self.branches.iter().filter(|it| Some(it.end) != is_given);
        let Some(from) = open.map(|it| it.from).min() else {
            self.ahead.take_if(|(_, until)| *until < now);
            return None;
        };
        let (since, until) = self.ahead.get_or_insert((now, now));
        let ahead_ms = (now.ms_since(*since) / 2).clamp(MIN_AHEAD_MS, MAX_AHEAD_MS);
        if until.ms_since(now) < ahead_ms / 2 {
            *until = now.plus_ms(ahead_ms);
        }
        Some(LostSpan { from: from.min(now), until: *until })
    }

    /// Whether answers about now are partial for it.
    pub fn is_in_gap(&self) -> bool {
        self.ahead.is_some()
    }

    fn save(&self) -> io::Result<()> {
        self.folder.save(FILE, &encode(&(&self.branches, &self.finished)))
    }
}
