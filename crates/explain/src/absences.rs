//! Why-not: absences explained by other absences, across nodes, down to what stood in the way.
//!
//! Whatever was missing during the window is a vertex. The causes come from its end alone: each
//! vertex notes the ways in which it could have been otherwise then, and `cures` picks among them.

mod contests;
mod cures;
mod departed;
mod fleet;
mod messages;
mod missed;
mod nominees;
mod outset;
mod prefixes;
mod reasons;
mod rehearsal;
mod revisions;
mod rules;
mod runner;
mod silent;
mod sources;
mod spare;
mod still;
mod trials;

use foldhash::HashSet;
use inquest_lookups::{
    Absence, Finding, LogQuery, LoggedObstacle, Removal, WhyNotFinding, WhyNotQuery, WhyNotStart,
};
use inquest_proof::{Body, GapReason, Id, Trust};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Kind, Pattern, Tuple, Type, Value};
use inquest_sealed::answer::Outcome;
use itertools::Itertools;

use self::contests::Selection;
use self::cures::{CureCost, Goal, Way};
use self::nominees::HonestTrials;
use self::prefixes::Address;
pub(crate) use self::reasons::Reason;
use self::spare::{Spare, lacks_any};
pub(crate) use self::trials::Omitted;
use self::trials::Tests;
use crate::graph::Graph;

/// How many tuples one answer follows from absences that each lack more than a few. In a shuffle,
/// those are the maps times the reduces.
const MAX_WIDELY_MISSING: usize = 20_000;

/// How many failed conditions and lost selections the note of one absence spells out.
const MAX_NOTES: usize = 3;

/// A why-not while it is being built.
#[derive(Default)]
pub(crate) struct WhyNot<'w> {
    pub outset: Option<&'w WhyNotStart>,
    /// Set if other prefixes than that of the root bear on the question.
    address: Option<Address<'w>>,
    /// The vertex of the record that ended the last match.
    ending: Option<usize>,
    /// The drop or other value that ended the asked choice, which the rules do not allow now.
    ended_choice: Option<(Reason, usize)>,
    /// The prefix that holds an address, if the root is that address.
    in_force: Option<&'w Pattern>,
    /// See [`WhyNotStart::stood`].
    pub stood: Option<Time>,
    ways: Vec<Way>,
    spare: Spare<'w>,
    selections: Vec<Selection>,
    /// Whether the trials were those of a lost selection.
    has_tried_sides: bool,
    /// The nodes at which a condition fails on a tuple that could have another value.
    refusers: HashSet<NodeId>,
    /// Each absence at which a condition on no path fails, whether that holds back a tuple, and its values.
    refusals: Vec<(usize, bool, Vec<Value>)>,
    /// The absent inputs that kept a rule from passing on a thing that it had.
    unmet: HashSet<usize>,
    /// Each absence, with another that is all that one of its rules lacks for a thing which it has.
    sole_lacks: Vec<(usize, usize)>,
    /// The inputs that stand for all that a count lacks, or for a condition which none can lift.
    stand_ins: HashSet<usize>,
    /// The vertices that the question needs, whichever keys its rules range over.
    needed: HashSet<usize>,
    /// The causes that are absent inputs, and that are looked for at other nodes too.
    sources: Vec<usize>,
    /// The causes whose cures worked when they were rehearsed.
    rehearsed: HashSet<usize>,
    /// What the question's key would hold without each.
    would_give: Vec<(usize, Tuple)>,
    /// One of those is a single change. In a large fleet it came since the tuple stood, and may be a link's two ends.
    has_sure_cure: bool,
    /// The tuple has stood, and there is no such cure.
    needs_trials: bool,
    /// A liar made up the value that was asked about.
    is_made_up: bool,
    /// The search proposed the withdrawal of some other key, and the trials found no cure.
    has_guessed_wrong: bool,
    /// The planner has made all its attempts in vain.
    is_incurable: bool,
    /// The absences with a rule that would cite too many records.
    too_wide: HashSet<usize>,
    /// The nodes that lack a message which any node could have sent.
    open_to: HashSet<NodeId>,
    /// Each absent message from a node that the roster excludes, and the leaf that stands for that.
    excluded: Vec<(usize, usize)>,
    /// Those that it would not send if it were back, each with its receiver.
    unmissed: Vec<(NodeId, Pattern)>,
    /// The nodes that a choice was awaited from, or through, and that were paused or down.
    stood_still: HashSet<NodeId>,
    widely_missing: usize,
    /// The caps that count if going back to when the tuple stood finds no cure.
    unrewound: inquest_sealed::cap::Limits,
    /// An input that nobody is said to have given was not sought at every node.
    has_unsearched_nodes: bool,
    /// A trial ran out of work. Unless the answer says so already, it gets a `LIMIT` line for that.
    is_cut_short: bool,
    /// The edges that link nothing to the question, since the complete answer may lack them.
    pub tentative: HashSet<(usize, usize)>,
    /// The causes, the most direct first.
    reasons: Vec<(Reason, Outcome, usize)>,
    /// The outcome, if it takes no cause.
    settled: Option<Outcome>,
    tests: Tests<'w>,
    honest: Option<HonestTrials<'w>>,
}

impl<'w> Graph<'w> {
    pub fn expand_absent(&mut self, at: usize, pattern: &Pattern) {
        if self.why_not.settled.is_some() {
            return;
        }
        let Some(absence) = self.prover.check_absent(at, self.why_not.stood) else {
            return self.why_not.ways.push(Way::to(at).at_a_cost(CureCost::Unknown));
        };
        self.unsearched = self.unsearched.max(absence.unsearched);
        let mut notes = Vec::new();
        notes.extend(absence.was_held.then(|| "for part of the window".to_owned()));
        let spare = self.set_aside(at, absence);
        let followed = self.follow_missing(at, absence, &spare);
        absence.blockers.iter().for_each(|&by| _ = self.cause(at, by));
        let ways = absence.ways.iter().filter(|way| !lacks_any(way, &spare));
        let is_left_out = |it: &Pattern| absence.missing.contains(it) && !followed.contains(it);
        notes.extend(self.follow_ways(at, ways, is_left_out));
        if self.root == Some(at) {
            self.follow_former(at);
        }
        let mut notes = notes.into_iter().unique().collect_vec();
        if notes.len() > MAX_NOTES + 1 {
            let more = notes.split_off(MAX_NOTES).len();
            notes.push(format!("and {more} more like that"));
        }
        notes.extend(self.follow_senders(at, pattern, absence));
        if absence.is_given && absence.standing.is_empty() {
            self.not_given(at, pattern, absence);
        }
        notes.extend(self.vertices[at].note.take());
        self.vertices[at].note = (!notes.is_empty()).then(|| notes.iter().unique().join("; "));
    }

    /// Returns notes on them, if their vertices do not say all.
    fn follow_ways<'a>(
        &mut self,
        at: usize,
        ways: impl Iterator<Item = &'a inquest_lookups::Way>,
        is_left_out: impl Fn(&Pattern) -> bool,
    ) -> Vec<String> {
        let (node, mut notes) = (self.vertices[at].id.node(), Vec::new());
        for found in ways {
            let is_dead = found.refused.as_ref().is_some_and(|it| self.is_dead_path(it, at));
            let dead = found.refused.iter().filter(|_| is_dead);
            self.trails.dead_ends.refused.extend(dead.map(|it| (at, it.clone())));
            if is_dead && found.tested.is_empty() {
                continue;
            }
            let mut way = Way::to(at);
            if found.is_guess {
                way = way.at_a_cost(CureCost::Doubtful);
            }
            if found.is_aside {
                way = way.at_a_cost(CureCost::Aside).at_a_cost(CureCost::Aside);
            }
            for hindrance in &found.hindrances {
                if !matches!(hindrance, LoggedObstacle::Missing { pattern, .. } if is_left_out(pattern))
                {
                    notes.extend(self.follow_hindrance(at, &mut way, hindrance));
                }
            }
            let lack = way.needs.first().filter(|_| found.is_nearly_met);
            self.why_not.sole_lacks.extend(lack.and_then(|it| Some((at, it.0.vertex()?))));
            for keys in found.tested.iter().filter(|_| !is_dead) {
                self.still_vertex(at, node, keys);
                self.why_not.refusers.insert(node);
            }
            // A choice that the rules allow still has to be made.
            if !found.hindrances.is_empty() {
                self.why_not.ways.push(way);
            }
        }
        notes
    }

    /// Adds what the rules lacked at some time in the window, and returns as much as it followed.
    fn follow_missing(
        &mut self,
        at: usize,
        absence: &'w Absence,
        spare: &[&Pattern],
    ) -> HashSet<&'w Pattern> {
        let node = self.vertices[at].id.node();
        let mut missing = absence.missing.iter().filter(|it| !spare.contains(it)).collect_vec();
        if absence.is_wide() {
            let room = MAX_WIDELY_MISSING.saturating_sub(self.why_not.widely_missing);
            if missing.len() > room.max(Absence::FEW) {
                missing.truncate(room.max(Absence::FEW));
                self.gap(
                    node,
                    Some(at),
                    GapReason::Limit("too much is missing to follow; narrow the question"),
                );
            }
            self.why_not.widely_missing += missing.len();
        }
        for pattern in &missing {
            self.absent_cause(at, node, pattern);
        }
        missing.into_iter().collect()
    }

    /// Whether only one path to each cause is followed, since the fleet is large.
    fn floods(&self) -> bool {
        self.why_not.stood.is_some()
    }

    /// Returns a note on it, if its vertices do not say all.
    fn follow_hindrance(
        &mut self,
        at: usize,
        way: &mut Way,
        hindrance: &LoggedObstacle,
    ) -> Option<String> {
        let node = self.vertices[at].id.node();
        match hindrance {
            LoggedObstacle::Missing { pattern, is_unmet } => {
                let cause = self.lacked(at, node, pattern, way)?;
                self.why_not.unmet.extend(is_unmet.then_some(cause));
            }
            LoggedObstacle::Blocked { by } => self.blame(at, *by, Reason::Blocked, way),
            LoggedObstacle::BlockedBy(keys) => {
                let blocker = Goal::Vertex(self.still_vertex(at, node, keys));
                way.needs.push((blocker, Some(Outcome::Filtered)));
            }
            LoggedObstacle::Outranked(contest) => {
                way.needs.push((self.selection(at, contest), Some(Outcome::LostSelection)));
                return Some(format!("it lost on {}", contest.decided_by));
            }
            LoggedObstacle::Condition { text, on, values } => {
                way.leaves.push((Reason::Condition, at));
                let tested = values.iter().map(|it| it.1.clone()).collect_vec();
                if tested.iter().all(|it| it.ty() != Type::Path) {
                    self.why_not.refusals.push((at, on.is_some(), tested));
                }
                let (program, roster) = (self.cluster.latest_program(), self.cluster.roster());
                let on = on.iter().map(|it| format!(" for {}", program.show(it, roster))).join("");
                let values =
                    values.iter().map(|(name, it)| format!("{name} = {}", it.show(roster)));
                let with = values.reduce(|one, other| format!("{one} and {other}"));
                let with = with.map(|values| format!(", with {values}")).unwrap_or_default();
                return Some(format!("`{text}` did not hold{on}{with}"));
            }
            LoggedObstacle::TooWide(text) => {
                way.leaves.push((Reason::Condition, at));
                self.why_not.too_wide.insert(at);
                return Some(format!("`{text}` did not hold"));
            }
            LoggedObstacle::WasFalse(position) => self.blame(at, *position, Reason::WasFalse, way),
            LoggedObstacle::Owed { rests_on } => {
                self.follow_stale(at, rests_on, way);
                return self.owed(at, way);
            }
        }
        None
    }

    /// The rules want a vertex's tuple to come or go, and the node has not logged that.
    fn owed(&mut self, at: usize, way: &mut Way) -> Option<String> {
        let (Id::Absent(node, pattern) | Id::Still(node, pattern)) = &self.vertices[at].id else {
            return None;
        };
        let is_upstream = self.question.subject.about().0 != Some(*node);
        match *self.vertices[at].trust {
            Trust::Faulty(_) if pattern.is_outgoing() || is_upstream => {
                way.leaves.push((Reason::KeptBack, at));
            }
            _ if pattern.is_outgoing() => {
                way.leaves.push((Reason::InFlight, at));
                let node = *node;
                let name = self.cluster.roster().name(node);
                return Some(match self.why_not_query(node, WhyNotQuery::Standstill, Some(at)) {
                    Some(WhyNotFinding::Standstill(Some(_))) => {
                        format!("it was not sent, since {name} was paused or down")
                    }
                    _ => "it waited for the end of a tick".to_owned(),
                });
            }
            _ => way.cost.add(CureCost::Unknown),
        }
        None
    }

    /// The reason that the application did not give an input or make a choice.
    fn not_given(&mut self, at: usize, pattern: &Pattern, absence: &Absence) {
        let (node, mut way) = (self.vertices[at].id.node(), Way::to(at));
        let removal = self.removal(node, pattern, at);
        let retraction =
            removal.and_then(|it| Some((self.cause(at, it.position?)?, it.took_a_match)));
        let is_choice = self.is_choice_table(pattern);
        if is_choice && !absence.ways.iter().any(|way| way.hindrances.is_empty()) {
            // If a drop or another value ended the last match, it is not enough that the rules allow it again.
            let rival = absence.rival.filter(|it| it.1).and_then(|it| self.cause(at, it.0));
            let change = rival
                .map(|it| (Reason::Replaced, it))
                .or(retraction.map(|it| (Reason::Withdrawn, it.0)));
            let change = change
                .filter(|it| self.vertices[it.1].before.is_some_and(|it| pattern.matches(it)));
            let has_ended_it = |&(_, at): &(Reason, usize)| {
                self.step_at(at).map(|it| it.record.time) <= self.ended()
            };
            if self.root == Some(at) {
                self.why_not.ended_choice = rival.map(|it| (Reason::Replaced, it)).or(change);
            } else if let Some(leaf) = change.filter(has_ended_it) {
                let own = self.why_not.ways.iter_mut().rev().take_while(|it| it.goal == way.goal);
                own.for_each(|way| way.leaves.push(leaf));
            }
            return;
        }
        match (retraction, absence.rival) {
            (Some((retraction, true)), _) => way.leaves.push((Reason::Withdrawn, retraction)),
            (_, Some((rival, true))) => self.blame(at, rival, Reason::Replaced, &mut way),
            (_, rival) if is_choice => {
                rival.filter(|_| self.root == Some(at)).and_then(|it| self.cause(at, it.0));
                way.leaves.push((Reason::NotChosen, at));
            }
            (_, Some((rival, _))) => self.blame(at, rival, Reason::Blocked, &mut way),
            _ if removal.is_none() => way.cost.add(CureCost::Unknown),
            _ => way.leaves.push((Reason::NeverGiven, at)),
        }
        self.why_not.ways.push(way);
    }

    fn absence(
        &mut self,
        node: NodeId,
        keys: &Pattern,
        under: Option<usize>,
    ) -> Option<&'w Absence> {
        self.prover.absence_with(node, keys, self.why_not.stood, under)
    }

    pub(crate) fn removal(
        &mut self,
        node: NodeId,
        pattern: &Pattern,
        under: usize,
    ) -> Option<&'w Removal> {
        match self.query(node, LogQuery::Removal(Box::new(pattern.clone())), Some(under))? {
            Finding::Removal(removal) => {
                self.unsearched = self.unsearched.max(removal.unsearched);
                Some(removal)
            }
            _ => None,
        }
    }

    /// None unless the pattern was absent at some time in the window.
    fn absent_cause(&mut self, at: usize, node: NodeId, pattern: &Pattern) -> Option<usize> {
        let is_absent = self.absence(node, pattern, Some(at))?.ever_absent;
        is_absent.then(|| self.deeper(at, Id::Absent(node, Box::new(pattern.clone()))))
    }

    /// Makes a way need a pattern, if that was absent at the end of the window.
    fn lacked(
        &mut self,
        at: usize,
        node: NodeId,
        pattern: &Pattern,
        way: &mut Way,
    ) -> Option<usize> {
        let Some(absence) = self.absence(node, pattern, Some(at)) else {
            way.cost.add(CureCost::Unknown);
            return None;
        };
        let id = Id::Absent(node, Box::new(pattern.clone()));
        let cause = absence.standing.is_empty().then(|| self.deeper(at, id))?;
        way.needs.push((Goal::Vertex(cause), None));
        Some(cause)
    }

    /// Absences explain one another in circles. Only edges that lead away from the question are
    /// kept, so that the explanation has none.
    fn deeper(&mut self, at: usize, id: Id) -> usize {
        let cause = self.add(id, Body::Absence, Some(at));
        if self.vertices[cause].depth > self.vertices[at].depth {
            self.vertices[at].next.push(cause);
        }
        cause
    }

    /// Gives a vertex a record of the same node as a cause.
    fn cause(&mut self, at: usize, position: Position) -> Option<usize> {
        self.cause_at(at, self.vertices[at].id.node(), position)
    }

    fn cause_at(&mut self, at: usize, node: NodeId, position: Position) -> Option<usize> {
        let cause = self.record(node, position, Some(at))?;
        self.vertices[at].next.push(cause);
        Some(cause)
    }

    fn blame(&mut self, at: usize, position: Position, reason: Reason, way: &mut Way) {
        match self.cause(at, position) {
            Some(cause) => way.leaves.push((reason, cause)),
            None => way.cost.add(CureCost::Unknown),
        }
    }

    fn is_choice_table(&self, pattern: &Pattern) -> bool {
        self.kind_of(pattern) == Some(Kind::Choice)
    }

    fn is_message_table(&self, key: &Tuple) -> bool {
        self.cluster.latest_program().table(key.table()).is_some_and(|it| it.kind == Kind::Message)
    }

    fn kind_of(&self, pattern: &Pattern) -> Option<Kind> {
        Some(self.cluster.latest_program().table(pattern.table())?.kind)
    }
}
