//! Why no tuple matched a pattern during a window, one level down.
//!
//! The rules name the obstacles at one instant. Those can only change when something that the
//! rules read changes, so the window is covered by visiting just those instants.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashSet;
use inquest_log::{Read, Record, Unread};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Kind, Obstacle, Pattern, Support};

use super::changes::{SNAPSHOTS_FOR_ALL, SNAPSHOTS_FOR_ONE, recent_versions};
use super::effects::all_versions;
use super::scrutiny::{Scrutinised, Scrutiny};
use super::{Look, Rigour, state};
use crate::{Scope, View};

/// The most instants that one window may need. Beyond that it must be narrowed.
const MAX_INSTANTS: usize = 20_000;
/// And the most lookups and records, over all of its instants.
const MAX_COST: usize = 1 << 23;
/// How many of the latest changes to an input table are searched for retractions.
const MAX_RETRACTIONS: usize = 64;

#[derive(Debug)]
pub(crate) struct Absence {
    pub pattern: Pattern,
    /// Every matching record that stood at some time in the window, oldest first.
    pub held: Vec<Record>,
    pub ever_absent: bool,
    /// Whether it is the application's to give, as an input or a choice.
    pub is_given: bool,
    /// For a belief, each peer that could have sent it, with the send as that peer has it.
    pub senders: Vec<(NodeId, Pattern)>,
    pub hindrances: Vec<Hindrance>,
    /// Inputs that were taken back at or before this time may be missing from `hindrances`.
    pub unsearched: Option<Time>,
    pub checked: Scrutinised,
}

/// The record that last took a match away, unless there has been one since.
#[derive(Debug)]
pub(crate) struct Removal {
    pub position: Option<Position>,
    /// Set if none was found, and the search stopped at this time, short of the lookback.
    pub unsearched: Option<Time>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Hindrance {
    Blocked {
        by: Position,
    },
    Outranked {
        by: Position,
        decided_by: String,
    },
    /// The rules gave a send, and the tick had not ended yet.
    Pending,
    Missing(Pattern),
    /// An input that a rule would have ranged over, had it not been taken back.
    Retracted(Pattern),
    Condition {
        text: String,
        on: Support,
    },
}

struct Sweep<'a> {
    view: &'a View<'a>,
    pattern: &'a Pattern,
    kind: Kind,
    end: Position,
    /// The patterns whose changes are in `changes`.
    watched: HashSet<Pattern>,
    changes: BTreeSet<Position>,
    hindrances: BTreeSet<Hindrance>,
    /// The latest instance of each failed condition.
    conditions: BTreeMap<String, Support>,
    /// The latest record that was the only obstacle.
    blocker: Option<Position>,
    unsearched: Option<Time>,
}

impl Absence {
    pub(super) fn read(view: &View, scope: &Scope, pattern: &Pattern) -> Read<Self> {
        let start = view.position_after(scope.from)?;
        let end = view.position_after(scope.to)?;
        let table = view.cluster.latest_program().table(pattern.table());
        let mut sweep = Sweep {
            view,
            pattern,
            kind: table.map_or(Kind::Input, |table| table.kind),
            end,
            watched: HashSet::default(),
            changes: BTreeSet::new(),
            hindrances: BTreeSet::new(),
            conditions: BTreeMap::new(),
            blocker: None,
            unsearched: None,
        };
        let mut absence = Self {
            pattern: pattern.clone(),
            held: held_during(view, pattern, start, end)?,
            ever_absent: false,
            is_given: matches!(sweep.kind, Kind::Input | Kind::Choice),
            senders: senders(view, scope, pattern)?,
            hindrances: Vec::new(),
            unsearched: None,
            checked: Scrutinised::default(),
        };
        if absence.held.is_empty() && !sweep.has_rules() {
            absence.ever_absent = true;
        } else {
            sweep.run(scope, start, &mut absence)?;
        }
        absence.unsearched = sweep.unsearched;
        let conditions = sweep.conditions.into_iter();
        let conditions = conditions.map(|(text, on)| Hindrance::Condition { text, on });
        absence.hindrances = sweep.hindrances.into_iter().chain(conditions).collect();
        Ok(absence)
    }

    pub(super) fn leads(&self, view: &View) -> Vec<(NodeId, Look)> {
        let node = view.node();
        let absence = |pattern| Look::Absence(Box::new(pattern));
        let mut leads: Vec<_> = self.checked.leads(node).collect();
        if self.ever_absent {
            leads.extend(self.senders.iter().map(|(peer, sent)| (*peer, absence(sent.clone()))));
            leads.extend(
                self.is_given.then(|| (node, Look::Removal(Box::new(self.pattern.clone())))),
            );
        }
        leads.extend(self.hindrances.iter().filter_map(|hindrance| match hindrance {
            Hindrance::Missing(pattern) | Hindrance::Retracted(pattern) => {
                Some((node, absence(pattern.clone())))
            }
            Hindrance::Blocked { by } => Some((node, Look::step(*by))),
            _ => None,
        }));
        leads
    }
}

/// Goes by the rosters that the node had during the window, so that a later one changes no answer.
fn senders(view: &View, scope: &Scope, belief: &Pattern) -> Read<Vec<(NodeId, Pattern)>> {
    if !belief.is_message() || belief.is_outgoing() {
        return Ok(Vec::new());
    }
    let mut peers = BTreeSet::from_iter(belief.peer());
    for time in [scope.from, scope.to].into_iter().filter(|_| belief.peer().is_none()) {
        let version = view.log.block_by_time(time)?.roster_version;
        peers.extend(view.cluster.rosters().version(version).ok_or(Unread::Unsealed)?.active());
    }
    let others = peers.into_iter().filter(|&peer| peer != view.node());
    Ok(others.map(|peer| (peer, belief.with_peer(peer).mirrored(view.node()))).collect())
}

impl Sweep<'_> {
    fn run(&mut self, scope: &Scope, start: Position, absence: &mut Absence) -> Read<()> {
        let (mut at, mut time, mut cost) = (start, scope.from, 0);
        let mut has_confronted = false;
        for _ in 0..MAX_INSTANTS {
            let mut scrutiny = Scrutiny::between_steps(self.view, at, time, Rigour::Thorough)?;
            let matches =
                |r: &&Record| r.entry.event().is_some_and(|e| self.pattern.matches(&e.tuple));
            let held = scrutiny.live(self.pattern)?.iter().filter(matches);
            // What is missing is an absence of its own. What stands in the way is checked here.
            let relied = match held.map(|record| record.position).min() {
                Some(held) => Vec::from_iter((held < self.view.floor).then_some(held)),
                None => {
                    absence.ever_absent = true;
                    self.obstacles(&mut scrutiny, at)?
                }
            };
            for pattern in scrutiny.patterns_read() {
                if self.watched.insert(pattern.clone()) {
                    let later = all_versions(self.view, pattern, at..self.end)?;
                    self.changes.extend(later.iter().map(|version| version.position));
                }
            }
            cost += scrutiny.cost();
            let next = self.changes.range(at..).next().copied();
            let confronts = (!has_confronted || next.is_none()) && self.any_but_inputs(&relied)?;
            has_confronted |= confronts;
            let checked = if confronts { scrutiny.finish(&relied)? } else { scrutiny.offences() };
            absence.checked.heard.extend(checked.heard);
            absence.checked.offence = absence.checked.offence.take().or(checked.offence);
            absence.checked.doubtful |= checked.doubtful;
            let Some(change) = next else { return Ok(()) };
            if cost > MAX_COST {
                break;
            }
            (at, time) =
                (self.view.step_end(change)?.min(self.end), self.view.log.record(change)?.time);
        }
        Err(Unread::TooLarge)
    }

    fn any_but_inputs(&self, records: &[Position]) -> Read<bool> {
        for &position in records {
            if self.view.cause(position)?.entry.event().is_none_or(|e| e.cause != Cause::Input) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn has_rules(&self) -> bool {
        self.kind != Kind::Input && (self.kind != Kind::Message || self.pattern.is_outgoing())
    }

    /// Notes the obstacles at one instant, and returns the records that they rest on.
    fn obstacles(&mut self, scrutiny: &mut Scrutiny, at: Position) -> Read<Vec<Position>> {
        let mut relied = Vec::new();
        if !self.has_rules() {
            return Ok(relied);
        }
        let obstacles = scrutiny.program.obstacles(self.view.node(), self.pattern, scrutiny)?;
        let is_moot = self.follow_blocker(scrutiny, &obstacles)?;
        for obstacle in obstacles {
            let hindrance = match obstacle {
                Obstacle::Missing(_) if is_moot => continue,
                Obstacle::Missing(pattern) => Hindrance::Missing(pattern),
                Obstacle::Blocked { by, .. } => Hindrance::Blocked { by },
                Obstacle::Condition { text, on, .. } => {
                    relied.extend(&on);
                    self.conditions.insert(text, on);
                    continue;
                }
                Obstacle::Outranked { candidate, winner } => {
                    let Some(by) = self.view.log.version(winner.tuple.key(), at)? else { continue };
                    let decided_by = scrutiny.program.decided_by(&winner, &candidate);
                    self.hindrances.retain(|h| !matches!(h, Hindrance::Outranked { .. }));
                    Hindrance::Outranked { by: by.position, decided_by }
                }
                Obstacle::Owed(owed) if owed.tuple.is_outgoing() => {
                    match state::unflushed(self.view, &owed.tuple, at)? {
                        Some(claim) => scrutiny.accuse([claim]).map(|()| Hindrance::Pending)?,
                        None => Hindrance::Pending,
                    }
                }
                Obstacle::Owed(owed) => {
                    scrutiny.accuse_key(owed.tuple.key(), at.saturating_sub(1))?;
                    continue;
                }
            };
            if let Hindrance::Blocked { by } | Hindrance::Outranked { by, .. } = hindrance {
                relied.push(by);
            }
            self.hindrances.insert(hindrance);
        }
        self.retracted_inputs(scrutiny, at).map(|()| relied)
    }

    /// A filter that blocks the key whenever there is something to block explains the whole window.
    /// That there was nothing yet, or nothing any more, is then beside the point, and following it
    /// would take in every node upstream. Returns whether this instant is such a one.
    fn follow_blocker(&mut self, scrutiny: &mut Scrutiny, obstacles: &[Obstacle]) -> Read<bool> {
        if let [Obstacle::Blocked { by, .. }] = obstacles
            && self.pattern.is_exact()
        {
            if self.blocker.replace(*by).is_none() {
                self.hindrances.retain(|earlier| !matches!(earlier, Hindrance::Missing(_)));
            }
            return Ok(false);
        }
        self.blocker.map_or(Ok(false), |by| scrutiny.stood(by))
    }

    /// A rule that ranges over an input table cannot name the rows that are no longer there, such
    /// as the one link that led to the origin. The log can.
    fn retracted_inputs(&mut self, scrutiny: &Scrutiny, at: Position) -> Read<()> {
        let program = scrutiny.program;
        for pattern in scrutiny.patterns_read() {
            let is_input = program.table(pattern.table()).is_some_and(|t| t.kind == Kind::Input);
            if !is_input || pattern.exact_key().is_some() || self.watched.contains(pattern) {
                continue;
            }
            let (latest, unsearched) =
                recent_versions(self.view, pattern, at, MAX_RETRACTIONS, SNAPSHOTS_FOR_ALL)?;
            self.unsearched = self.unsearched.max(unsearched);
            let last: BTreeMap<_, _> = latest.into_iter().map(|v| (v.key, v.live)).collect();
            let gone = last.iter().filter(|(_, live)| !**live);
            let gone = gone.filter_map(|(key, _)| program.pattern_of_key(key));
            self.hindrances.extend(gone.map(Hindrance::Retracted));
        }
        Ok(())
    }
}

pub(super) fn removal(view: &View, scope: &Scope, pattern: &Pattern) -> Read<Removal> {
    let end = view.position_after(scope.to)?;
    // Every node that an absence reaches is asked about the inputs that it lacked.
    let table = view.cluster.latest_program().table(pattern.table());
    let is_given = table.is_none_or(|table| matches!(table.kind, Kind::Input | Kind::Choice));
    let snapshots = if is_given { SNAPSHOTS_FOR_ALL } else { SNAPSHOTS_FOR_ONE };
    let (mut last, unsearched) = recent_versions(view, pattern, end, 1, snapshots)?;
    let position = last.pop().filter(|last| !last.live).map(|last| last.position);
    Ok(Removal { position, unsearched })
}

fn held_during(
    view: &View,
    pattern: &Pattern,
    start: Position,
    end: Position,
) -> Read<Vec<Record>> {
    let mut held: Vec<_> = view.live(pattern, start)?.iter().map(|(_, r)| r.clone()).collect();
    for version in all_versions(view, pattern, start..end)?.iter().filter(|version| version.live) {
        held.push(view.log.record(version.position)?);
    }
    held.retain(|record| record.entry.event().is_some_and(|event| pattern.matches(&event.tuple)));
    held.sort_by_key(|record| record.position);
    Ok(held)
}
