//! Questions about observed tables. `docs/observed.md` says what the answers mean.
//!
//! An observation is its node's own word, like an input. It is verified once it is read from a
//! sealed log and linked to the question by the program's `explain` rules. Nothing here accuses a
//! node for what it saw: what no rule accounts for is marked, and ends the trail.
//!
//! For each change, the rules run on all that stood near it, up to 2 s after it, and the first that fits wins.
//! The trigger is the last change that passes its test. A change is unexplained only if the feeds ran for 5 s on
//! each side of it. Unless a rule is `in step`, time is all that links two logs, so the link is a guess if a key
//! returns to one value faster than the feeds agree on times.

mod absences;
mod account;
mod alternatives;
mod attempts;
mod backups;
mod bursts;
mod doubts;
mod echoes;
mod edits;
mod effects;
mod missed;
mod needs;
mod pending;
mod reading;
mod removals;
mod render;
mod spans;
mod stays;
mod switches;
mod tested;
mod trails;
mod trials;
mod updates;
mod vacancies;
mod waits;
mod ways;

use foldhash::{HashMap, HashSet};
use inquest_lookups::{Finding, LogQuery, Observation, ObservedQuery};
use inquest_proof::{Body, CHANGES_BESIDE, CHANGES_IN_HISTORY, GapReason, Id};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Observed, Pattern, Program};
use inquest_sealed::answer::{Basis, Outcome};
use inquest_sealed::{ChangeKind, Scope, Subject};
use itertools::Itertools;

use self::pending::Update;
use self::reading::NodeObservation;
use self::trials::Support;
use self::waits::Delay;
use crate::graph::Graph;

/// How far back a burst is followed from its last change.
const LONGEST_BURST_MS: u64 = 120_000;
const MAX_VERTICES: usize = 50_000;

struct Inquiry<'g, 'w> {
    graph: &'g mut Graph<'w>,
    program: &'w Program,
    scope: Scope,
    found: Found<'w>,
    /// The vertices whose own grounds have yet to be looked for, each with a time at which it stood.
    conditions: Vec<(usize, Time)>,
    /// By [`NodeObservation::order`] of the tuple that has yet to take them.
    pending: HashMap<(Time, NodeId, Position), Vec<Update<'w>>>,
    /// What may be a cause in place of a trigger, or with it.
    suspects: Vec<usize>,
    heeds_doubts: bool,
    /// The absences that are a cause only if there is no other.
    far_fetched: HashSet<usize>,
    /// For each absence but the root, the one that led to it.
    lacked_by: HashMap<usize, usize>,
    /// The grounds that are [put off](Self::ways_to), each with the absence that lacks it.
    unopened: Vec<(usize, (NodeId, Pattern))>,
    /// The time of the [shared reads](Self::sharing_reads).
    shared: Option<(Time, Time)>,
}

/// What an answer says beside its graph.
#[derive(Default)]
pub(crate) struct Found<'w> {
    /// By vertex, with the rule that gave it.
    bases: HashMap<usize, (Basis, Option<&'w str>)>,
    causes: Vec<usize>,
    /// The edges to suspects.
    unproven: HashSet<(usize, usize)>,
    /// The causes that are untested whatever leads to them, such as an absence that had all its grounds.
    failed: HashSet<usize>,
    /// See [`account::Attribution::is_offer`].
    offers: HashSet<usize>,
    /// The earlier changes of the asked key that left no trace. What set them off passes only if a later one needs it too.
    passing: HashSet<usize>,
    /// The changes whose triggers are renewals that ran out, each with its tick.
    lapses: Vec<(usize, NodeObservation<'w>)>,
    /// By vertex, the changes that were held up on their way to it, latest first.
    holds: HashMap<usize, Vec<usize>>,
    supports: HashMap<usize, Support<'w>>,
    delays: Vec<Delay>,
    more_waits: bool,
    /// The vertices whose triggers are guesses.
    guesses: Vec<usize>,
    /// The tuples that stay without grounds, each with the change that ended those.
    outlived: Vec<(usize, NodeObservation<'w>)>,
    outcome: Option<Outcome>,
    /// `effects`: the drops that lasted.
    lost: Vec<usize>,
    /// The window's, oldest first.
    changes: Vec<NodeObservation<'w>>,
    more_changes: bool,
    listed_changes: usize,
    nearest: Vec<NodeObservation<'w>>,
    unsearched: Option<Time>,
    /// Latest first, each with its causes if it is explained.
    bursts: Vec<(Vec<NodeObservation<'w>>, Vec<usize>)>,
    is_burst_cut: bool,
    /// The same for the way between the window's ends, if that is more than the last burst.
    net_change: Option<(Vec<NodeObservation<'w>>, Vec<usize>)>,
}

impl<'w> Graph<'w> {
    /// Builds the graph, unless the question is about another kind of table.
    pub fn explain_observed(&mut self) -> Option<Found<'w>> {
        let (program, question) = (self.cluster.latest_program(), self.question);
        let is_observed =
            |table: &inquest_rules::Table| matches!(table.observed, Some(Observed::From(_)));
        let event = match (&question.subject, question.subject.about().1) {
            (&Subject::Event { node, position }, _) if program.tables().iter().any(is_observed) => {
                let dated = LogQuery::Dated { position, kept_from: self.verifier.kept_from };
                let Finding::Dated(Some(_)) = self.query(node, dated, None)? else { return None };
                let query = LogQuery::Observed(Box::new(ObservedQuery::Record(position)));
                let Finding::Observed(seen) = self.query(node, query, None)? else { return None };
                Some(NodeObservation { node, it: seen.observations.first()? })
            }
            (_, Some(pattern)) if program.table(pattern.table()).is_some_and(is_observed) => None,
            _ => return None,
        };
        let (scope, found, conditions) = (question.scope, Found::default(), Vec::new());
        let mut inquiry = Inquiry {
            program: self.rules,
            graph: self,
            scope,
            found,
            conditions,
            pending: HashMap::default(),
            suspects: Vec::new(),
            heeds_doubts: true,
            far_fetched: HashSet::default(),
            lacked_by: HashMap::default(),
            unopened: Vec::new(),
            shared: None,
        };
        match event {
            Some(event) => inquiry.explain_root(event),
            None => inquiry.start(&question.subject),
        }
        match (&question.subject, inquiry.graph.root) {
            (Subject::WhyLate { .. }, Some(root)) => inquiry.follow_waits(root),
            (Subject::Why { .. } | Subject::Burst { .. }, Some(root)) if !scope.is_instant() => {
                inquiry.follow_needs(root);
                inquiry.suspect_edits_behind(root);
            }
            _ => {}
        }
        if let Subject::Why { .. } | Subject::Burst { .. } | Subject::Event { .. } =
            question.subject
        {
            inquiry.end_at_setback();
        }
        for at in inquiry.follow_suspects() {
            inquiry.found.causes.push(at);
            inquiry.found.bursts.iter_mut().take(1).for_each(|(_, causes)| causes.push(at));
        }
        inquiry.follow_conditions();
        match question.subject {
            Subject::Effects { .. } => inquiry.test_effects(),
            _ => inquiry.test_causes(),
        }
        Some(inquiry.found)
    }
}

impl<'w> Inquiry<'_, 'w> {
    fn start(&mut self, subject: &'w Subject) {
        match *subject {
            Subject::Get { node, ref pattern } => self.list_held(node, pattern),
            Subject::Find { ref pattern } => {
                self.graph.fleet().into_iter().for_each(|node| self.list_held(node, pattern));
            }
            Subject::History { node, ref pattern } => {
                self.list_changes(node, pattern, None);
                self.list_shorter_prefixes(node, pattern);
                self.found.listed_changes = CHANGES_IN_HISTORY.into();
            }
            Subject::Why { node, ref pattern, change } => {
                self.list_changes(node, pattern, change)
                    .into_iter()
                    .for_each(|it| self.explain_root(it));
            }
            Subject::WhyLate { node, ref pattern } => {
                if let Some(last) = self.list_changes(node, pattern, None) {
                    let change = self.late_change(last, pattern);
                    self.explain_root(change.unwrap_or(last));
                }
            }
            Subject::Burst { node, ref pattern } => {
                self.list_changes(node, pattern, None)
                    .into_iter()
                    .for_each(|it| self.explain_burst(it, pattern.keys_only() != *pattern));
            }
            Subject::Effects { node, pattern: Some(ref pattern) } => {
                self.list_changes(node, pattern, None)
                    .into_iter()
                    .for_each(|it| self.follow_effects(it));
            }
            Subject::WhyNot { node, ref pattern } => self.explain_absence(node, pattern),
            Subject::WhyStill { node, ref pattern } => self.explain_stay(node, pattern),
            Subject::Unseen { node, ref patterns } => {
                let nodes = node.map_or_else(|| self.graph.fleet(), |node| vec![node]);
                for (node, keys) in nodes.into_iter().cartesian_product(patterns) {
                    self.list_unseen(node, keys);
                }
            }
            Subject::Effects { pattern: None, .. }
            | Subject::Event { .. }
            | Subject::Members
            | Subject::OnBranch { .. } => {}
        }
    }

    fn list_held(&mut self, node: NodeId, pattern: &Pattern) {
        let held = self.held(node, pattern, None);
        self.graph.held.extend(held.iter().map(|held| (node, &held.it.tuple)));
    }

    /// What matched at the end of the window. Whatever the feed may have missed is a gap.
    fn held(
        &mut self,
        node: NodeId,
        pattern: &Pattern,
        under: Option<usize>,
    ) -> Vec<NodeObservation<'w>> {
        let to = self.scope.to;
        let mut prefixes = self.prefixes(node, pattern);
        let Some(pattern) = prefixes.pop() else { return Vec::new() };
        prefixes.iter().for_each(|it| self.doubt(node, it, (to, to), under));
        let spells = self.covered(node, &pattern, to, to, under);
        let held = spells.into_iter().filter(|spell| spell.end.is_none()).map(|spell| spell.start);
        let held = held.filter(|held| pattern.matches(&held.it.tuple));
        held.sorted_by_key(|held| held.it.tuple.key()).collect()
    }

    /// For an address, the prefixes that cover it, down to the longest that stood at the end of the window.
    fn prefixes(&mut self, node: NodeId, pattern: &Pattern) -> Vec<Pattern> {
        let (mut all, to) = (pattern.covering(), self.scope.to);
        if all.len() > 1 {
            let stands =
                |it: &Pattern| !self.without_doubts(|this| this.standing(node, it, to)).is_empty();
            let longest = all.iter().map(stands).collect_vec().iter().position(|&stands| stands);
            all.truncate(longest.map_or(all.len(), |longest| longest + 1));
        }
        all
    }

    /// Lists the window's changes or, for an instant, the last one. Returns the last.
    fn list_changes(
        &mut self,
        node: NodeId,
        pattern: &Pattern,
        kind: Option<ChangeKind>,
    ) -> Option<NodeObservation<'w>> {
        let (Scope { from, to, .. }, mut changes) = (self.scope, Vec::new());
        let prefixes = self.prefixes(node, pattern);
        let is_wanted = |change: &NodeObservation| {
            let mut sides = std::iter::once(&change.it.tuple).chain(&change.it.before);
            kind.is_none_or(|kind| kind == change.kind())
                && sides.any(|side| prefixes.iter().any(|pattern| pattern.matches(side)))
        };
        // Up to this position, some change may be missing.
        let mut cut_at = None;
        for tuples in &prefixes {
            let is_plain = kind.is_none() && pattern.keys_only() == *pattern;
            let (seen, is_cut) = match self.scope.is_instant() {
                true if is_plain => (self.last(node, tuples, to, None), false),
                true => self.latest_changes(node, tuples, (self.scope.cutoff(), to), to, None),
                false => self.latest_changes(node, tuples, (from, to), from, None),
            };
            let oldest = seen.first().map_or(Position::MAX, |it| it.it.position);
            cut_at = cut_at.max(is_cut.then_some(oldest));
            changes.extend(seen.into_iter().filter(is_wanted));
        }
        changes.retain(|change| Some(change.it.position) >= cut_at);
        if cut_at.is_some() && changes.is_empty() {
            self.note_too_many(node, None);
        }
        changes.sort_by_key(NodeObservation::order);
        if self.scope.is_instant() {
            changes.drain(..changes.len().saturating_sub(1));
        } else if changes.is_empty() {
            let earlier = self.peek(|this| {
                let keys = prefixes.iter().map(Pattern::keys_only);
                keys.flat_map(|keys| this.last(node, &keys, to, None)).collect_vec()
            });
            self.found
                .nearest
                .extend(earlier.into_iter().filter(is_wanted).max_by_key(NodeObservation::order));
            self.found.unsearched = None;
        }
        (self.found.changes, self.found.listed_changes) = (changes, CHANGES_BESIDE.into());
        self.found.changes.last().copied()
    }

    /// `history` of an address: adds what its shorter prefixes did while no longer one hid them, and which took over.
    fn list_shorter_prefixes(&mut self, node: NodeId, address: &Pattern) {
        let (Scope { from, to, .. }, keys) = (self.scope, address.keys_only().covering());
        if keys.len() == 1 {
            return;
        }
        let length =
            |change: &NodeObservation| keys.iter().position(|it| it.matches(change.it.subject()));
        let (all, listed) = (address.covering(), self.prefixes(node, address).len());
        for tuples in all.iter().skip(listed).filter(|_| from < to) {
            for change in self
                .without_doubts(|this| this.latest_changes(node, tuples, (from, to), from, None))
                .0
            {
                let (at, mut sides) =
                    (change.it.seen(), change.it.before.iter().chain([&change.it.tuple]));
                let longer = &keys[..length(&change).unwrap_or(0)];
                if sides.any(|it| tuples.matches(it))
                    && self.aside(|this| this.last_in_force(node, longer, (at, at))).is_none()
                {
                    self.found.changes.push(change);
                }
            }
        }
        self.found.changes.sort_by_key(NodeObservation::order);
        let listed = self.found.changes.iter().tail(CHANGES_IN_HISTORY.into());
        for end in listed.copied().filter(|it| !it.it.present).collect_vec() {
            let at = end.it.seen();
            let next = self.aside(|this| this.last_in_force(node, &keys, (at, at)));
            let next = next.filter(|it| length(it) > length(&end));
            self.graph.fallbacks.extend(next.map(|it| (node, end.it.position, &it.it.tuple)));
        }
        if !self.found.changes.is_empty() {
            self.found.nearest.clear();
        }
    }

    fn explain_root(&mut self, change: NodeObservation<'w>) {
        let root = self.vertex(change, None);
        self.graph.root = Some(root);
        let cause = self.follow_trail(root, change);
        self.found.causes.extend(cause);
    }

    /// The vertex of an observation, added if it is new.
    fn vertex(
        &mut self,
        NodeObservation { node, it }: NodeObservation<'w>,
        under: Option<usize>,
    ) -> usize {
        let at = self.graph.add(Id::Record(node, it.position), Body::Observed(it), under);
        let vertex = &mut self.graph.vertices[at];
        vertex.before = vertex.before.or(it.before.as_ref());
        self.graph.check_observed(at);
        if let Some(under) = under.filter(|&under| !self.graph.vertices[under].next.contains(&at)) {
            self.graph.vertices[under].next.push(at);
        }
        at
    }

    fn observation(&self, at: usize) -> Option<NodeObservation<'w>> {
        let vertex = &self.graph.vertices[at];
        let it: &'w Observation =
            if let Body::Observed(it) = vertex.body { it } else { return None };
        Some(NodeObservation { node: vertex.id.node(), it })
    }

    /// Whether the answer may grow further. If not, that is a gap.
    fn has_room(&mut self, under: usize) -> bool {
        let has_room = self.graph.vertices.len() < MAX_VERTICES;
        if !has_room {
            let node = self.graph.vertices[under].id.node();
            self.graph.gap(
                node,
                None,
                GapReason::Limit("the answer has too many observations; narrow the question"),
            );
        }
        has_room
    }
}
