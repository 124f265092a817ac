//! Trails: the chains of triggers that lead from a change to its causes.
//!
//! Under [`Follow::Conditions`] a vertex leads only to what it rests on. This module adds the
//! triggers, for the few vertices that are on a trail.

mod choices;
mod folds;
mod grounds;
mod links;

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashSet;
use inquest_log::Record;
use inquest_lookups::{Bursts, Finding, Fold, LogQuery, Task, TrailFinding, TrailQuery, Trigger};
use inquest_proof::{DeadEnds, GapReason, Trust};
use inquest_roster::{NodeId, Position, Time};
use inquest_sealed::Follow;
use inquest_sealed::notes::Noted;
use inquest_sealed::view::message_in;

pub(crate) use self::choices::Attempt;
use self::links::Leap;
use crate::differences::{Causes, Tests};
use crate::graph::Graph;
use crate::waits::Wait;

/// Through how many resets in a row a withdrawal is followed. Each link that stalls adds one.
pub(crate) const MAX_RESETS: usize = 128;
/// How many lookups are asked for ahead of a trail that lacks one.
const MAX_ASKED_AHEAD: usize = 256;

/// Vertices, from a change back towards its cause.
pub(crate) type Trail = Vec<usize>;

#[derive(Default)]
pub(crate) struct Trails<'w> {
    pub bursts: Option<&'w Bursts>,
    /// For each burst that is explained, the vertices of its last and first change.
    pub burst_ends: Vec<Vec<usize>>,
    /// Every trail but those to leads, by the vertex that it starts at.
    pub from: BTreeMap<usize, Trail>,
    pub folds: BTreeMap<usize, &'w Fold>,
    /// The changes whose own triggers are left out, as part of a long hunt.
    pub hunt_ends: Vec<usize>,
    /// The last burst is folded into the net change, and has no ends or causes of its own.
    pub is_one_hunt: bool,
    /// Where the root's supports had gone by the end of the window, or never had grounds.
    pub dead_ends: DeadEnds,
    /// The vertices that could do without edges to their supports, and have them.
    pub unfolded: HashSet<usize>,
    /// Messages that will end something that the root rests on.
    pub in_flight: Vec<usize>,
    /// Sends that the root still rests on, although they may have been superseded.
    pub outlived: Vec<usize>,
    /// The vertices from this one on are outside the digest, since evidence can change which
    /// there are. No earlier vertex has an edge to them.
    pub digested: Option<usize>,
    /// The first vertex of each of their trails, and the vertex that it lies behind.
    pub behind: BTreeMap<usize, usize>,
    pub leads: Vec<usize>,
    /// Further ones, which are no vertices yet.
    pub noted: Vec<Noted>,
    /// The vertices that began a hold and were replaced during it, or that turned out to be no renewal. They
    /// lead to no root cause.
    pub replaced: Vec<usize>,
    /// Each belief that went with a reset, and what its sender had logged in its place.
    pub undelivered: Vec<(usize, usize)>,
    pub leaps: Vec<Leap>,
    /// Links to the question that are not shown as edges.
    pub unshown: BTreeMap<usize, Vec<usize>>,
    /// For vertices outside the digest, how many of their first edges some trail added. Beside a gap
    /// those link nothing, since that trail may be a lead's, which the complete answer lacks.
    pub passed: BTreeMap<usize, usize>,
    /// How many vertices there were when the search for leads began.
    before_leads: usize,
    /// For each burst that is explained, what no trail shows.
    pub others: Vec<Causes>,
    pub tests: Tests<'w>,
    /// What began the last burst, and had been undone when the window opened.
    pub undone: Vec<usize>,
    /// The nodes whose passing offers were too many to follow, and the other limits that were met.
    pub hunts: BTreeSet<NodeId>,
    pub limits: BTreeSet<String>,
    /// Choices, each with the earlier ones of its key.
    pub retries: Vec<(usize, Vec<Attempt<'w>>)>,
    /// For `effects`: sends that were true once, and that their node should have withdrawn.
    pub stale: Vec<usize>,
    pub onward: crate::effects::Onward<'w>,
    /// For `why-late`, longest first.
    pub waits: Vec<Wait<'w>>,
    /// What had been ready, and was held up. A trail starts at each.
    pub held_up: Vec<usize>,
    /// When the first wait began, if some are left out.
    pub waits_from: Option<Time>,
    /// Something may have waited before the first of them.
    pub has_more_waits: bool,
}

impl<'w> Graph<'w> {
    /// Call this once all other vertices are there and expanded.
    pub fn follow_trails(&mut self) {
        if self.question.follow() == Follow::Standing {
            self.fold_hunts();
        }
        let obstacles = self.obstacles.iter().map(|&(_, at)| at);
        let starts: Vec<_> =
            self.root.iter().chain(&self.starts).copied().chain(obstacles).collect();
        match self.question.follow() {
            Follow::Conditions | Follow::Standing => {
                for &start in &starts {
                    let trail = self.trail_from(start);
                    self.trails.from.insert(start, trail);
                    self.follow_branches(start);
                }
            }
            Follow::Triggers => {
                self.guessed_from = None;
                self.follow_waits();
                self.doubt_guessed();
            }
            Follow::Effects => return self.finish_effects(),
            Follow::Causes => {
                starts.into_iter().for_each(|at| self.follow_further(at));
                self.find_overdue();
                return;
            }
        }
        self.find_in_flight();
        self.find_retries();
        self.trails.digested = Some(self.vertices.len());
        self.agree_on_sends();
        self.mark_disproved();
        // What a reset kept back in a hunt is a part of that, and trials find what began it.
        let is_tried = self.ends_in_a_hunt()
            && self.has_reset(&starts)
            && (self.lawful_runs().is_some() || !self.wanted.is_empty());
        for start in starts.into_iter().filter(|_| !is_tried) {
            // Nodes that restart in one millisecond can lead from one to the next in a circle.
            let mut seen = HashSet::default();
            let last = (0..MAX_RESETS)
                .try_fold(start, |at, _| self.follow_undelivered(at).filter(|&it| seen.insert(it)));
            let trail = last.and_then(|last| self.trails.from.get(&last).cloned());
            if let Some((_, reset, sender, _)) = trail.and_then(|trail| self.reset_of(&trail)) {
                self.gap(
                    sender,
                    Some(reset),
                    GapReason::Limit("too many resets in a row to follow"),
                );
            }
        }
        let is_checked = self.wanted.is_empty() || self.has_only_false_starts();
        self.compare_bursts();
        self.find_overdue();
        // The leads behind a checked trail need not wait for the logs that trials read.
        if is_checked {
            self.go_ahead();
        }
        self.trails.before_leads = self.vertices.len();
        self.find_leads();
    }

    /// The trails of a vertex: its own, that of a withdrawal behind its reset, and so on.
    pub fn trails_of(&self, start: usize) -> Vec<usize> {
        let (mut all, mut starts) = (Vec::new(), vec![start]);
        let mut seen: HashSet<_> = self.trails.replaced.iter().copied().collect();
        while !starts.is_empty() {
            let trails = starts.iter().filter_map(|start| self.trails.from.get(start));
            let trails: Vec<_> = trails.flatten().copied().collect();
            let behind = self.trails.behind.iter().filter(|(_, under)| trails.contains(under));
            starts = behind.map(|(&first, _)| first).filter(|&first| seen.insert(first)).collect();
            all.extend(trails);
        }
        all
    }

    /// Follows triggers from a vertex that has been expanded.
    pub fn trail_from(&mut self, start: usize) -> Trail {
        self.trail_until(start, |_| false)
    }

    /// The same, up to the first vertex whose trust `ends` it.
    pub fn trail_until(&mut self, start: usize, ends: fn(&Trust) -> bool) -> Trail {
        let (mut trail, mut seen) = (Trail::new(), HashSet::default());
        let (mut next, wanted) = (Some(start), self.wanted.len());
        while let Some(at) = next.filter(|&at| seen.insert(at)) {
            trail.push(at);
            if ends(&self.vertices[at].trust) {
                return trail;
            }
            let is_send = self.step_at(at).and_then(|it| it.foldable).is_some_and(|it| it.is_send);
            if is_send && self.can_change(at) {
                let is_for_lead =
                    at < self.trails.before_leads && self.vertices[at].next.is_empty();
                self.unfold(at);
                self.trails.passed.extend(is_for_lead.then(|| (at, self.vertices[at].next.len())));
            }
            next = match self.vertices[at].trigger {
                trigger if self.trails.hunt_ends.contains(&at) => trigger,
                _ if self.is_choice(at) => self.trigger_of_choice(at),
                None if self.question.follow() != Follow::Causes => self.add_trigger(at),
                trigger => trigger,
            };
        }
        let is_cut = self.wanted.len() > wanted && self.question.follow() == Follow::Standing;
        let last = trail.last().filter(|last| is_cut && !self.trails.hunt_ends.contains(last));
        if let Some((node, position)) = last.and_then(|&last| self.place_of(last)) {
            self.ask_along(node, position);
        }
        trail
    }

    /// Adds the trail of a vertex, and its branches.
    pub fn follow_further(&mut self, start: usize) {
        if self.add_trail(start) {
            self.follow_branches(start);
        }
    }

    /// False if the vertex has a trail already.
    fn add_trail(&mut self, start: usize) -> bool {
        if self.trails.from.contains_key(&start) {
            return false;
        }
        let trail = self.trail_from(start);
        for &[at, next] in trail.array_windows() {
            self.trails.unshown.entry(at).or_default().push(next);
        }
        self.trails.from.insert(start, trail);
        true
    }

    /// The last few records of a vertex's key before it, oldest first.
    pub fn earlier(&mut self, at: usize) -> &'w [Record] {
        let query = self.step_at(at).map(|step| TrailQuery::Earlier(step.record.position));
        match query.and_then(|query| {
            self.prover.trail_query(self.prover.vertices[at].id.node(), query, Some(at))
        }) {
            Some(TrailFinding::Records(earlier)) => earlier,
            _ => &[],
        }
    }

    /// The vertex of a record, expanded.
    pub fn expanded(&mut self, node: NodeId, position: Position, under: usize) -> Option<usize> {
        let known = self.vertices.len();
        let vertex = self.record(node, position, Some(under));
        self.expand_from(known);
        vertex
    }

    /// The same for a record whose trigger will be followed.
    pub fn start_of_trail(
        &mut self,
        node: NodeId,
        position: Position,
        under: usize,
    ) -> Option<usize> {
        let wanted = self.wanted.len();
        let vertex = self.expanded(node, position, under);
        if vertex.is_none() && self.wanted.len() > wanted {
            self.ask_along(node, position);
        }
        vertex
    }

    /// In a try that is lost: asks for the rest of a record's trail, which may lack a page at each hop.
    fn ask_along(&mut self, node: NodeId, position: Position) {
        let mut due = vec![(node, LogQuery::from(TrailQuery::Trigger(position)))];
        for _ in 0..MAX_ASKED_AHEAD {
            let Some((node, query)) = due.pop() else { break };
            if let Some(Ok(Finding::Trail(found))) = self.find(node, &Task::Query(query.clone()))
                && let LogQuery::Trail(query) = query
            {
                due.extend(query.follow_ups(found, node, self.question.follow()));
            }
        }
    }

    /// A finding about as much of `time` as the log has sealed. The rest is listed as a gap.
    pub fn sealed_part(
        &mut self,
        node: NodeId,
        query: TrailQuery,
        time: Time,
        under: usize,
    ) -> Option<&'w TrailFinding> {
        let found = self.trail_query(node, query, Some(under))?;
        // The first record of a kind stays the first, whatever is sealed after it.
        let is_settled = matches!(found, TrailFinding::Record(Some(_)));
        if !is_settled && self.seal.row(node).is_some_and(|row| row.head.body.closed < time) {
            self.unsealed_earlier(node, Some(under));
        }
        Some(found)
    }

    /// The first vertex of a trail that is not verified, as an index into it.
    pub fn first_doubt(&self, trail: &[usize]) -> Option<usize> {
        trail.iter().position(|&at| self.vertices[at].trust != Trust::Verified)
    }

    fn trigger_of(&mut self, at: usize) -> Option<&'w Trigger> {
        let step = self.step_at(at).filter(|step| !step.standing)?;
        step.record.entry.event().filter(|_| message_in(&step.record).is_none())?;
        let query = TrailQuery::Trigger(step.record.position);
        match self.prover.trail_query(self.prover.vertices[at].id.node(), query, Some(at))? {
            TrailFinding::Trigger(trigger) => Some(trigger),
            _ => None,
        }
    }

    fn add_trigger(&mut self, at: usize) -> Option<usize> {
        let trigger = self.trigger_of(at)?;
        let node = self.vertices[at].id.node();
        let next = self.expanded(node, trigger.next?, at)?;
        if self.set_trigger(at, next) {
            self.trails.folds.extend(trigger.fold.as_ref().map(|fold| (at, fold)));
        }
        if let Some(Fold { span, .. }) = &trigger.fold {
            let trust = self.verify_span(node, &span.keys, span.from, span.to, Some(at));
            self.tie(at, trust);
        }
        Some(next)
    }

    /// False once the vertex is under the digest.
    fn can_change(&self, at: usize) -> bool {
        self.trails.digested.is_none_or(|digested| at >= digested)
    }

    /// False if the vertex can get no more edges.
    fn set_trigger(&mut self, at: usize, next: usize) -> bool {
        let is_open = self.can_change(at);
        if is_open {
            self.vertices[at].trigger = Some(next);
            self.vertices[at].next.insert(0, next);
            if self.trails.digested.is_some() {
                *self.trails.passed.entry(at).or_default() += 1;
            }
        }
        is_open
    }

    /// Marks a vertex whose place on a trail rests on a span. It may be true although that is false.
    pub fn tie(&mut self, at: usize, span: Trust) {
        match span {
            Trust::Verified | Trust::Unchecked => {}
            Trust::Faulty(_) => {
                self.vertices[at].trust.lower_to(Trust::unverified("its burst has a false step"))
            }
            doubt => self.vertices[at].trust.lower_to(doubt),
        }
    }

    /// If a verified trail ends with a reset: the belief that it took away, and what the sender
    /// had logged by then in its place.
    pub fn undelivered(&mut self, trail: &[usize]) -> Option<(usize, NodeId, &'w Record)> {
        if self.likely_doubt(trail).is_some() {
            return None;
        }
        let (belief, reset, sender, query) = self.reset_of(trail)?;
        let found = self.sealed_part(sender, query, self.step_at(belief)?.record.time, reset)?;
        let TrailFinding::Record(Some(send)) = found else { return None };
        Some((belief, sender, send))
    }

    /// If a trail ends with a reset: the belief, the reset, the sender and what to ask that.
    pub fn reset_of(&mut self, trail: &[usize]) -> Option<(usize, usize, NodeId, TrailQuery)> {
        let &[.., belief, reset] = trail else { return None };
        // An application cannot have acted on news that never came.
        if self.step_at(reset)?.record.entry.event().is_some()
            || trail.iter().any(|&at| self.is_choice(at))
        {
            return None;
        }
        let (sender, query) = self.trigger_of(belief)?.undelivered.clone()?;
        Some((belief, reset, sender, query))
    }

    /// Whether there is a fault, a gap, or a doubt under the digest.
    pub fn is_broken(&self) -> bool {
        let mut digested = self.vertices.iter().take(self.trails.digested.unwrap_or(usize::MAX));
        !self.faults.is_empty()
            || !self.gaps.is_empty()
            || digested.any(|it| it.trust != Trust::Verified)
    }

    /// Whether each trail begins with a false step. No further check can then move its break.
    fn has_only_false_starts(&self) -> bool {
        let is_false = |&at: &usize| matches!(*self.vertices[at].trust, Trust::Faulty(_));
        !self.trails.from.is_empty()
            && self.trails.from.keys().all(is_false)
            && !self.wanted.iter().any(|(_, task)| task.adds_vertices())
    }

    /// Whether the trail of some of these ends at a reset.
    fn has_reset(&mut self, starts: &[usize]) -> bool {
        let trails = starts.iter().filter_map(|start| self.trails.from.get(start).cloned());
        Vec::from_iter(trails).iter().any(|trail| self.reset_of(trail).is_some())
    }

    /// Gives the send's vertex.
    fn follow_undelivered(&mut self, start: usize) -> Option<usize> {
        let trail = self.trails.from.get(&start)?.clone();
        let ((belief, sender, send), reset) = (self.undelivered(&trail)?, *trail.last()?);
        let send = self.start_of_trail(sender, send.position, reset)?;
        let trail = self.trail_from(send);
        self.starts.push(send);
        self.trails.undelivered.push((belief, send));
        self.trails.behind.insert(send, reset);
        self.trails.from.insert(send, trail);
        Some(send)
    }
}
