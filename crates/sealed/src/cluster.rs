use std::collections::HashMap;
use std::sync::Arc;

use inquest_log::notes::{NoteShelf, Plan};
use inquest_roster::{Format, NodeId, Roster, Rosters, Signed, Timing};
use inquest_rules::{ParseError, Program};

use crate::notes::FleetPages;
use crate::{Answer, Memo};

/// The most pages of notes that an asker keeps. Once they are read, they take about four times as much.
const NOTES_BYTES: usize = 256 << 20;
const NOTES_OVERFLOW_BYTES: usize = 128 << 20;
/// The same for the notaries' log. Each request names them all.
const FLEET_PAGES_BYTES: usize = 16 << 20;
const MOST_OBSERVED: usize = 16_384;

/// The rosters with their programs parsed: all that a checker takes on trust. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Cluster {
    rosters: Rosters,
    programs: Vec<Arc<Program>>,
    memo: Memo,
    notes: Arc<NoteShelf>,
    fleet_pages: Arc<FleetPages>,
    pub(crate) highest_cap: usize,
    /// The most changes of an observed table that one read gives.
    pub most_observed: usize,
    /// See [`Cluster::proving`].
    pub claims: Option<Arc<Answer>>,
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("the program in roster version {version} is invalid: {error}")]
pub struct BadProgram {
    pub(crate) version: u32,
    pub(crate) error: ParseError,
}

impl Cluster {
    pub fn new(rosters: Rosters) -> Result<Self, BadProgram> {
        let mut parsed: HashMap<&str, Arc<Program>> = HashMap::new();
        let mut programs = Vec::new();
        for Roster { version, program: text, .. } in rosters.versions() {
            if !parsed.contains_key(text.as_str()) {
                let program = Program::parse(text);
                let program = program.map_err(|error| BadProgram { version: *version, error })?;
                parsed.insert(text, Arc::new(program));
            }
            programs.push(parsed[text.as_str()].clone());
        }
        let notes = NoteShelf::new(NOTES_BYTES / rosters.latest().nodes.len().max(1));
        let notes = Arc::new(notes.with_overflow(NOTES_OVERFLOW_BYTES));
        let (memo, fleet_pages) = (Memo::default(), Arc::new(FleetPages::new(FLEET_PAGES_BYTES)));
        Ok(Self {
            rosters,
            programs,
            memo,
            notes,
            fleet_pages,
            highest_cap: usize::MAX,
            most_observed: MOST_OBSERVED,
            claims: None,
        })
    }

    /// The same cluster, in which no search goes further than this. It lets small tests meet every cap.
    pub fn with_caps_of(self, highest_cap: usize) -> Self {
        Self { highest_cap, memo: Memo::default(), ..self }
    }

    /// The same for the reads of observed tables.
    pub fn with_reads_of(self, most_observed: usize) -> Self {
        Self { most_observed, memo: Memo::default(), ..self }
    }

    /// The same cluster with nothing at hand, and with room for so many bytes of each node's notes.
    pub fn with_room_for_notes(self, bytes: usize) -> Self {
        let fleet_pages = Arc::new(FleetPages::new(bytes));
        Self { notes: Arc::new(NoteShelf::new(bytes)), fleet_pages, memo: Memo::default(), ..self }
    }

    /// For an asker: the same cluster, which remembers the signatures that have passed.
    pub fn remembering(self) -> Self {
        Self { rosters: self.rosters.remembering_signatures(), ..self }
    }

    /// The same cluster, under which a question gets no search, and has the graph of this answer proven.
    pub fn proving(self, saved: Arc<Answer>) -> Self {
        Self { claims: Some(saved), memo: Memo::default(), ..self }
    }

    /// What all questions under this cluster and its clones share.
    pub fn memo(&self) -> &Memo {
        &self.memo
    }

    /// The pages of notes that they have fetched.
    pub fn notes(&self) -> &NoteShelf {
        &self.notes
    }

    /// The same of the notaries' log.
    pub fn fleet_pages(&self) -> &FleetPages {
        &self.fleet_pages
    }

    pub fn rosters(&self) -> &Rosters {
        &self.rosters
    }

    /// The cluster as it was at a roster version.
    pub fn up_to(&self, version: u32) -> Option<Self> {
        let programs = self.programs.get(..=version as usize)?.to_vec();
        Some(Self {
            highest_cap: self.highest_cap,
            most_observed: self.most_observed,
            claims: self.claims.clone(),
            rosters: self.rosters.up_to(version)?,
            programs,
            memo: self.memo.clone(),
            notes: self.notes.clone(),
            fleet_pages: self.fleet_pages.clone(),
        })
    }

    /// The latest roster.
    pub fn roster(&self) -> &Roster {
        self.rosters.latest()
    }

    /// Whether the roster and the seal tell of every loss. Before format 3, the notaries' lists do.
    pub fn seals_losses(&self) -> bool {
        self.rosters.format() >= Format::Third
    }

    /// Versions with the same text share one `Arc`.
    pub fn program(&self, version: u32) -> Option<&Arc<Program>> {
        self.programs.get(version as usize)
    }

    pub fn has_same_rules(&self, one: u32, other: u32) -> bool {
        self.program(one).zip(self.program(other)).is_some_and(|(a, b)| Arc::ptr_eq(a, b))
    }

    pub fn rules(&self, version: u32) -> Option<(&Program, Timing)> {
        Some((self.program(version)?, self.rosters.version(version)?.timing))
    }

    /// What a block under this roster version notes. None before format 3.
    pub fn plan_for_notes(&self, version: u32) -> Option<Plan> {
        let plan = Plan {
            checkpoints_versions: self.rosters.has_format(version, Format::Fifth),
            ..Plan::of(self.program(version)?, self.rosters.version(version)?)
        };
        self.rosters.has_format(version, Format::Third).then_some(plan)
    }

    /// The hold time may change with the roster, so a node is held to the longest that it knew.
    pub fn longest_hold_ms(&self, version: u32) -> u64 {
        let known = self.rosters.versions().filter(|roster| roster.version <= version);
        known.map(|roster| roster.timing.hold_ms).max().unwrap_or(u64::MAX)
    }

    /// The longest hold time that a node knew, if that is the same all through a log under `version`.
    pub fn unraised_hold_ms(&self, version: u32) -> Option<u64> {
        let [first, last] = [0, version].map(|it| self.longest_hold_ms(it));
        (first == last).then_some(last)
    }

    /// For a receiver that knew the rosters up to `version`.
    pub fn longest_transit_under(&self, version: u32) -> u64 {
        longest_transit_ms(self.longest_hold_ms(version))
    }

    /// Whether the key of a statement had been replaced by `version`, so that a thief may hold it.
    pub fn key_was_replaced<T>(&self, statement: &Signed<T>, version: u32) -> bool {
        self.key_changed(statement.signer, statement.roster_version, version)
    }

    /// Whether `later` is the later roster version, and gives the node another key.
    pub fn key_changed(&self, node: NodeId, earlier: u32, later: u32) -> bool {
        let key_in = |version| Some(self.rosters.version(version)?.member(node)?.key);
        later > earlier && key_in(later) != key_in(earlier)
    }

    /// The one program, if the rules have never changed.
    pub fn only_program(&self) -> Option<&Program> {
        let latest = self.latest_program();
        self.programs.iter().all(|program| Arc::ptr_eq(program, latest)).then_some(latest)
    }

    /// For names, kinds, keys and columns, which no later version may change. Rules, preferences and
    /// sentences do change, so an answer takes those from [`View::program_at`](crate::View::program_at).
    pub fn latest_program(&self) -> &Arc<Program> {
        self.programs.last().expect("a chain is never empty")
    }
}

/// The longest that a correct node's send can take to be logged: its wait in the queue, the age at
/// which its batch is refused, and as much again for a wrong clock.
pub fn longest_transit_ms(hold_ms: u64) -> u64 {
    hold_ms.saturating_mul(inquest_log::MAX_LAG_HOLDS + 2)
}
