//! An answer as clients see it. docs/reference.md describes each field.

mod cures;
mod trails;

use std::collections::BTreeMap;

use foldhash::HashSet;
use inquest_roster::{Hash, NodeId, Position, Roster, Rosters};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

pub use self::cures::{Action, Edit};
pub use self::trails::{Burst, Folded, InFlight, Replaced, Retry, Wait, WaitKind, Work};
use crate::{ChangeKind, Fault, FaultKind};

pub const ANSWER_VERSION: u32 = 1;
/// The note of a lead, in place of its author.
pub const ONLY_NOTED: &str = "its log could not be read, so only its node's sealed notes show it";
/// Only the node that served a page can be caught at these.
const OFFENCES_IN_SERVING: [&str; 2] = ["false-reply", "damage"];
/// The digest hashes vertices in runs of this many, which cores can share.
const DIGEST_RUN: usize = 2048;

/// Times are RFC 3339 in UTC. Older files must still parse, so a new field needs a default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub version: u32,
    pub question: Asked,
    pub digest: String,
    /// Set if the digest covers only so many of the vertices, from the first on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub digested: Option<usize>,
    pub complete: bool,
    pub root: Option<String>,
    pub root_causes: Vec<String>,
    /// Authentic inputs, choices and resets behind a fault or a gap. They are never verified.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leads: Option<Vec<String>>,
    /// `why`: the window's bursts, latest first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bursts: Option<Vec<Burst>>,
    /// `why`: from the value at the window's start to another at its end, unless that is the last burst.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub net_change: Option<Burst>,
    /// Whether the window has earlier bursts than those.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub more_bursts: bool,
    /// `why`: news on its way that will end something that the new value rests on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub in_flight: Vec<InFlight>,
    /// `why`: choices near the root that took the place of earlier ones.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retries: Vec<Retry>,
    /// `why-late`: longest first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waits: Option<Vec<Wait>>,
    /// When the first wait began, if `waits` has only the longest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waits_from: Option<String>,
    /// Whether something may have waited before the first of `waits`, as behind a liar or a gap.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub more_waits: bool,
    /// `effects`: the removals of derived tuples whose keys still had no value at the end of the window.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost: Vec<String>,
    /// `effects` of a liar: the vertices that rest on a false step and still stand.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tainted: Option<Vec<String>>,
    /// The observations that nothing accounts for. That is no fault: a daemon may have a bug.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unexplained: Vec<String>,
    /// Why-not only.
    pub outcome: Option<Outcome>,
    /// Why-not: edits that were run and gave the tuple, or with `--gone` ended it. None of them can be dropped.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cure: Vec<Edit>,
    /// Those that were run for the tested causes which `cure` lacks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_cures: Vec<Vec<Edit>>,
    /// Set if the answer rests on finding no earlier change, and the search for one stopped at this
    /// time, short of the lookback.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub searched_from: Option<String>,
    /// A sentence for each search for further causes or effects that stopped early.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub limits: Vec<String>,
    /// Set if the list of changes, an old condition or the reach of an old event was held against
    /// the node's peers only from this time on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checked_from: Option<String>,
    /// `get` and `find`: what was held.
    pub tuples: Vec<String>,
    /// `find`: who held each of `tuples`.
    pub nodes: Vec<String>,
    /// Of the members: those that are out but whose logs reach into the window, and how far their logs count.
    #[serde(skip)]
    pub leavers: Vec<(inquest_roster::NodeId, inquest_roster::Time)>,
    /// Of the members: the roster versions with other rules that they came under in the window.
    #[serde(skip)]
    pub new_rules: Vec<(inquest_roster::NodeId, u32)>,
    #[serde(skip)]
    pub drawn: Drawn,
    /// The latest changes in the window, oldest first.
    pub changes: Vec<Change>,
    /// `history` of an address: what took over at those of them that took its longest match away.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fallbacks: Vec<Fallback>,
    pub change_count: u64,
    /// Whether the window has more changes than could be counted.
    pub more_changes: bool,
    /// Changes outside the window that may be the one that was meant. This is the only field that
    /// later events can change, and it is not under the digest.
    pub nearest: Vec<Change>,
    /// Nearest to the question first.
    pub vertices: Vec<Vertex>,
    pub missing: Vec<Gap>,
    /// Nodes that were silent at the end of the window, and whose unsealed ends the answer did not need.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cut_off: Vec<String>,
    /// For each of those, the time as of which its inputs count.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub silent_since: BTreeMap<String, String>,
    pub faults: Vec<Accusation>,
    /// Proven liars whose records it shows, although none of those is disproved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub known_liars: Option<Vec<Accusation>>,
    /// Nodes that sealed a part of the explanation more than 10 s after the fact.
    pub late: Vec<String>,
    pub seal: SealUsed,
    pub stats: Stats,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Asked {
    pub verb: String,
    pub node: Option<String>,
    pub tuple: Option<String>,
    pub event: Option<String>,
    pub change: Option<ChangeKind>,
    pub gone: bool,
    /// A `why` about the last burst, and not one change. Left out otherwise, also of the digest.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub burst: bool,
    pub from: String,
    pub to: String,
    pub lookback_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    NeverOriginated,
    /// Not since [`Answer::searched_from`], or not at the nodes to which one of [`Answer::limits`] confines the search.
    NotOriginated,
    /// It was there before the window, and went away.
    Withdrawn,
    Filtered,
    NeverSent,
    SentNotReceived,
    LostSelection,
    /// Only in files that release 1 saved. What came after the window is in [`Answer::nearest`].
    ArrivedLate,
    Happened,
    /// `--gone`: what it rests on was never taken back.
    NeverRetracted,
    /// `--gone`: it was not there to go away.
    NeverHeld,
    /// The rules allowed a choice that it needs, and the application did not make it.
    NotChosen,
    /// The input existed, but only at nodes from which nothing leads here.
    Unreachable,
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// For `why --event`.
    pub id: String,
    pub time: String,
    pub change: ChangeKind,
    pub tuple: String,
    pub before: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fallback {
    /// The id of a change.
    pub after: String,
    pub tuple: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vertex {
    pub id: String,
    pub node: String,
    pub time: String,
    pub kind: Kind,
    pub tuple: String,
    pub before: Option<String>,
    pub rule: Option<String>,
    pub status: Status,
    pub reason: Option<String>,
    pub self_reported: bool,
    /// Whether it passed the test of docs/causes.md. Only causes have this, and what `effects` lists.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tested: Option<bool>,
    pub trigger: Option<String>,
    pub causes: Vec<String>,
    /// A send, receive or message in flight that takes its tuple back.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub withdrawal: bool,
    /// The tuple in words, if its table has a template.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sentence: Option<String>,
    /// The same for `before`, on the vertex that was asked about.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sentence_before: Option<String>,
    /// Who gave an input and why, why a link was reset, or what stood in the way of an absence.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub note: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub runner_up: Option<RunnerUp>,
    /// `effects`: whether it still stood at the end of the window.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub live: Option<bool>,
    /// Set if `trigger` is an earlier change to the same key, with a hunt in between.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub folded: Option<Folded>,
    /// The ids of the records that a passing fallback rested on. They are not among its `causes`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub folded_causes: Vec<String>,
    /// The vertex behind which this one was found, although no edge leads here from there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub behind: Option<String>,
    /// For a renewal that no other followed in time: when a clock passed its deadline.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ran_out: Option<String>,
    /// Set if a feed saw it. `time` is then the feed's own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub observed: Option<Box<Observed>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observed {
    pub logged: String,
    /// The feed did not see the change, but found that it had been made.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub found: bool,
    /// Only time speaks for its trigger, and another change, seen or not, would fit as well.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub guessed: bool,
    /// None for the start of `effects`.
    pub basis: Option<Basis>,
}

/// How an observation is accounted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Basis {
    /// By what another node signed for.
    Matched,
    /// By other observations, under a rule.
    Explained,
    /// By what its feed cites.
    Cited,
    /// The rules ask for no cause.
    Origin,
    /// It has its grounds, but nothing that was seen set it off.
    Unprompted,
    Unexplained,
    /// A gap hides it.
    Unknown,
    /// It fits the same rule as a trigger, and may be the cause in its place, or with it. In
    /// `effects`, it has such a cause.
    Possible,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunnerUp {
    pub tuple: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sentence: Option<String>,
    pub decided_by: String,
    /// Always unverified: the node had this candidate, but what its peers said is not followed up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub status: Option<Status>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Input,
    Retract,
    Choice,
    Appear,
    Replace,
    Disappear,
    Send,
    Receive,
    Reset,
    Absent,
    Standing,
    InFlight,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Verified,
    Unverified,
    Faulty,
}

/// A subtree that could not be read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub node: String,
    /// The vertex that needs it; none if the question itself does.
    pub under: Option<String>,
    pub reason: String,
    pub on_trigger_path: bool,
    /// Whether asking again can fill it.
    pub retry: bool,
}

/// A proven fault, in words.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accusation {
    pub node: String,
    pub kind: FaultKind,
    pub offence: String,
    pub summary: String,
    pub statements: Vec<String>,
    pub on_trigger_path: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealUsed {
    pub height: u64,
    pub horizon: String,
    /// The fingerprint of the roster that the answer was checked against.
    pub roster: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// The logs that were read, confronted peers included.
    pub nodes: usize,
    pub round_trips: u32,
    pub bytes: u64,
}

impl Change {
    /// Whether only the causes of its tuple changed.
    pub fn is_renewal(&self) -> bool {
        self.change == ChangeKind::Flip && self.before.as_ref() == Some(&self.tuple)
    }
}

impl Vertex {
    /// Whether only the causes of its tuple changed.
    pub fn is_renewal(&self) -> bool {
        self.kind == Kind::Replace && self.before.as_ref() == Some(&self.tuple)
    }

    /// Whether it is named as a cause or an effect, and failed its test or could not be tested.
    pub fn is_untested(&self) -> bool {
        self.tested == Some(false)
    }
}

/// What came of the checks and tests of a saved answer's own graph, by the ids of its vertices.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Drawn {
    /// The links that only a trial can show in full.
    pub tried: Vec<(String, String)>,
    /// The causes and effects that have passed their test.
    pub passed: Vec<String>,
    /// Those that have failed a test which lacked no page.
    pub bystanders: Vec<String>,
    /// Each node that the seal shows to be cut off, whether or not the graph needs its end.
    pub silent_since: BTreeMap<String, String>,
}

impl Answer {
    pub fn names_a_liar(&self) -> bool {
        self.faults.iter().any(|fault| fault.kind == FaultKind::Lied)
    }

    /// Whether it names a liar that [bears on it](Self::is_affected_by).
    pub fn meets_a_liar(&self) -> bool {
        self.faults.iter().any(|fault| fault.kind == FaultKind::Lied && self.is_affected_by(fault))
    }

    /// False if the node has only served bad pages, and the answer shows nothing of its log. Whether it
    /// is caught at that depends on who was asked for the pages.
    pub(crate) fn is_affected_by(&self, Accusation { node, offence, .. }: &Accusation) -> bool {
        !OFFENCES_IN_SERVING.contains(&offence.as_str())
            || self.question.node.as_ref() == Some(node)
            || self.nodes.iter().take(self.tuples.len()).any(|holder| holder == node)
            || self.vertices.iter().any(|vertex| vertex.node == *node)
    }

    /// Complete, with no fault that bears on it, and with every vertex verified.
    pub fn is_clean(&self) -> bool {
        let verified = self.vertices.iter().all(|vertex| vertex.status == Status::Verified);
        self.complete && verified && !self.faults.iter().any(|fault| self.is_affected_by(fault))
    }

    /// Gives `tested` to each cause and each effect. `passed` is in the order of the vertices.
    pub fn mark_tests(&mut self, passed: &[bool]) {
        let bursts = self.bursts.iter().flatten().chain(&self.net_change);
        let causes: HashSet<_> =
            bursts.flat_map(|it| &it.causes).chain(&self.root_causes).collect();
        let lists_effects = self.question.verb == "effects";
        for (vertex, &passed) in self.vertices.iter_mut().zip(passed) {
            vertex.tested = match lists_effects {
                // The change that is asked about is given, so there is nothing to test.
                true => Some(passed || self.root.as_ref() == Some(&vertex.id)),
                false => causes.contains(&vertex.id).then_some(passed),
            };
        }
    }

    /// Covers the question and what was found, but not how far it is trusted.
    pub fn digest(&self) -> Hash {
        let digested = self.digested.unwrap_or(self.vertices.len());
        let run = |run: &[Vertex]| {
            let facts = run.iter().map(|v| {
                (&v.id, &v.time, v.kind, &v.tuple, &v.before, v.withdrawal, &v.trigger, &v.causes)
            });
            Hash::of_value("vertices", &facts.collect::<Vec<_>>())
        };
        let vertices: Vec<_> = match digested {
            ..=DIGEST_RUN => self.vertices[..digested].chunks(DIGEST_RUN).map(run).collect(),
            _ => self.vertices[..digested].par_chunks(DIGEST_RUN).map(run).collect(),
        };
        let listed = (&self.tuples, &self.nodes, &self.changes, self.change_count);
        let digest = Hash::of_value("answer", &(&self.question, &self.root, vertices, listed));
        let Some(bursts) = &self.bursts else { return digest };
        let bursts: Vec<_> = bursts.iter().map(|b| (&b.first, &b.last, b.changes)).collect();
        Hash::of_value("bursts", &(digest, bursts))
    }
}

impl Accusation {
    pub fn of(fault: &Fault, roster: &Roster) -> Self {
        Self {
            node: roster.name(fault.node),
            kind: fault.kind,
            offence: fault.offence.to_owned(),
            summary: fault.summary.clone(),
            statements: fault.statements.clone(),
            on_trigger_path: false,
        }
    }
}

/// The id of a record, as `why --event` takes it: `r-3@1207`, or `r-3@1207e4` if the era of roster version 4
/// has used that position again. The log is read as of a roster `version`.
pub fn event_id(rosters: &Rosters, version: u32, node: NodeId, position: Position) -> String {
    let name = rosters.latest().name(node);
    match rosters.era_of_position(version, node, position) {
        0 => format!("{name}@{position}"),
        era => format!("{name}@{position}e{era}"),
    }
}

/// The name, the position and the era in an [`event_id`].
pub fn parse_event_id(id: &str) -> Option<(&str, Position, u32)> {
    let (name, place) = id.rsplit_once('@')?;
    let (position, era) = place.split_once(['e', 'E']).unwrap_or((place, "0"));
    Some((name, position.parse().ok()?, era.parse().ok()?))
}
