//! The obstacles to a pattern throughout a window.
//!
//! The rules name the obstacles at one instant. Those can only change when something that the
//! rules read changes, so the window is covered by visiting just those instants.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use foldhash::HashSet;
use inquest_log::{Read, Record, Unread};
use inquest_roster::{Position, Time};
use inquest_rules::{Cause, Kind, Obstacle, Pattern, Support};

use super::{Absence, Hindrance};
use crate::View;
use crate::queries::changes::{SNAPSHOTS_FOR_ALL, is_quiet, recent_versions};
use crate::queries::effects::all_versions;

struct Scrutiny<'a> {
    view: &'a View<'a>,
    at: Position,
    program: &'a inquest_rules::Program,
    read: Vec<Pattern>,
}
impl<'a> Scrutiny<'a> {
    fn between_steps(view: &'a View<'a>, at: Position, _: Time) -> Read<Self> {
        Ok(Self {
            view,
            at,
            program: if view.head.body.end > 0 {
                view.rules_at(at.saturating_sub(1))?.0
            } else {
                view.cluster.latest_program()
            },
            read: vec![],
        })
    }
    fn patterns_read(&self) -> impl Iterator<Item = &Pattern> {
        self.read.iter()
    }
    fn live(&mut self, p: &Pattern) -> Read<Vec<Record>> {
        self.read.push(p.keys_only());
        Ok(self.view.live(&p.keys_only(), self.at)?.into_iter().map(|x| x.1).collect())
    }
    fn stood(&mut self, by: Position) -> Read<bool> {
        let k = self.view.cause(by)?.entry.key().unwrap().0;
        Ok(self.live(&self.program.pattern_of_key(&k).unwrap())?.iter().any(|r| r.position == by))
    }
}
impl inquest_rules::Facts for Scrutiny<'_> {
    type Error = Unread;
    fn matching(&mut self, p: &Pattern) -> Read<Vec<(Position, inquest_rules::Tuple)>> {
        Ok(crate::view::tuples_matching(p, &self.live(p)?))
    }
}
/// The most instants that one window may need. Beyond that it must be narrowed.
const MAX_INSTANTS: usize = 20_000;
/// And the most lookups and records, over all of its instants.
const MAX_COST: usize = 1 << 23;
/// How many of the latest changes to an input table are searched for retractions.
const MAX_RETRACTIONS: usize = 64;

pub(super) struct Sweep<'a> {
    view: &'a View<'a>,
    pattern: &'a Pattern,
    kind: Kind,
    held: Vec<Record>,
    ever_absent: bool,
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

impl<'a> Sweep<'a> {
    pub fn new(view: &'a View<'a>, pattern: &'a Pattern, held: Vec<Record>) -> Self {
        let table = view.cluster.latest_program().table(pattern.table());
        Self {
            view,
            pattern,
            kind: table.map_or(Kind::Input, |table| table.kind),
            held,
            ever_absent: false,
            watched: HashSet::default(),
            changes: BTreeSet::new(),
            hindrances: BTreeSet::new(),
            conditions: BTreeMap::new(),
            blocker: None,
            unsearched: None,
        }
    }

    /// Visits each instant of a window that starts at `time`.
    pub fn across(mut self, window: Range<Position>, time: Time) -> Read<Absence> {
        if self.held.is_empty() && !self.has_rules() {
            self.ever_absent = true;
        } else {
            self.run(window, time)?;
        }
        Ok(self.finish())
    }

    /// Visits only the end of `blocks`, in which no tuple matched. None if something that the rules
    /// read changed in them, or if anything is amiss or needs a peer's side, which takes exact times.
    pub fn if_quiet(mut self, blocks: Range<Position>, time: Time) -> Read<Option<Absence>> {
        self.ever_absent = true;
        if self.has_rules() {
            let mut scrutiny = Scrutiny::between_steps(self.view, blocks.end, time)?;
            let relied = self.obstacles(&mut scrutiny, blocks.end)?;
            for pattern in scrutiny.patterns_read().filter(|&read| read != self.pattern) {
                if !is_quiet(self.view, pattern, blocks.clone())? {
                    return Ok(None);
                }
            }
            if self.any_but_inputs(&relied)? || self.hindrances.contains(&Hindrance::Pending) {
                return Ok(None);
            }
        }
        Ok(Some(self.finish()))
    }

    fn finish(self) -> Absence {
        let conditions = self.conditions.into_iter();
        let conditions = conditions.map(|(text, on)| Hindrance::Condition { text, on });
        Absence {
            pattern: self.pattern.clone(),
            held: self.held,
            ever_absent: self.ever_absent,
            is_given: matches!(self.kind, Kind::Input | Kind::Choice),
            senders: Vec::new(),
            hindrances: self.hindrances.into_iter().chain(conditions).collect(),
            unsearched: self.unsearched,
        }
    }

    fn run(&mut self, window: Range<Position>, mut time: Time) -> Read<()> {
        let (mut at, mut cost) = (window.start, 0);
        for _ in 0..MAX_INSTANTS {
            let mut scrutiny = Scrutiny::between_steps(self.view, at, time)?;
            let matches =
                |r: &&Record| r.entry.event().is_some_and(|e| self.pattern.matches(&e.tuple));
            let live = scrutiny.live(self.pattern)?;
            let held = live.iter().filter(matches);
            // What is missing is an absence of its own. What stands in the way is checked here.
            let relied = match held.map(|record| record.position).min() {
                Some(held) => Vec::from_iter((held < self.view.floor).then_some(held)),
                None => {
                    self.ever_absent = true;
                    self.obstacles(&mut scrutiny, at)?
                }
            };
            for pattern in scrutiny.patterns_read() {
                if self.watched.insert(pattern.clone()) {
                    let later = all_versions(self.view, pattern, at..window.end)?;
                    self.changes.extend(later.iter().map(|version| version.position));
                }
            }
            cost += 1 + relied.len() + live.len();
            let next = self.changes.range(at..).next().copied();
            let Some(change) = next else { return Ok(()) };
            if cost > MAX_COST {
                break;
            }
            (at, time) =
                (self.view.step_end(change)?.min(window.end), self.view.log.record(change)?.time);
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
                Obstacle::Missing(pattern) | Obstacle::Unmet(pattern) => {
                    Hindrance::Missing(pattern)
                }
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
                Obstacle::Owed(owed) if owed.tuple.is_outgoing() => Hindrance::Pending,
                Obstacle::Owed(_) => {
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
