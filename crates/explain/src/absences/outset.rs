//! How a why-not begins and ends: what it is about, what ended that, and where else to look.

use inquest_lookups::{
    Finding, LogQuery, SMALL_FLEET, Task, WhyNotFinding, WhyNotQuery, WhyNotStart,
};
use inquest_proof::{Body, Id, Trust};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Pattern, Type, Value};
use inquest_sealed::answer::Outcome;
use itertools::Itertools;

use super::Reason;
use crate::draft::is_self_reported;
use crate::graph::Graph;

const CUT_SHORT: &str = "its trials ran out of work, so a cause may be missing or may not matter";
const ONLY_LINKED: &str =
    "only the nodes that links lead to were searched, so another may have the input";

impl<'w> Graph<'w> {
    pub(crate) fn start_absent(&mut self, node: NodeId, asked: &'w Pattern) -> Option<()> {
        let later = self.find(node, &Task::Query(LogQuery::Later(Box::new(asked.clone()))));
        let outset = self.outset(node, asked)?;
        (self.why_not.outset, self.why_not.stood) = (Some(outset), outset.stood);
        match outset.held {
            Some(held) => self.happened(node, held),
            None => self.add_root(node, asked, outset),
        };
        if let (None, Some(Ok(Finding::Later(Some(change))))) = (outset.held, later) {
            self.nearest.push((node, change));
        }
        self.prover.verify_patterns(node, &outset.address, self.prover.question.scope.from);
        outset.checks_upstream().then(|| self.question_state(node, &outset.pattern))?
    }

    pub(super) fn outset(&mut self, node: NodeId, asked: &Pattern) -> Option<&'w WhyNotStart> {
        match self.why_not_query(node, WhyNotQuery::WhyNotStart(Box::new(asked.clone())), None)? {
            WhyNotFinding::WhyNotStart(outset) => Some(outset),
            _ => None,
        }
    }

    fn add_root(
        &mut self,
        node: NodeId,
        asked: &'w Pattern,
        outset: &'w WhyNotStart,
    ) -> Option<()> {
        let mut own = outset;
        if asked.address() {
            let address = self.address(node, asked, outset)?;
            let longest = address.prefixes.first().filter(|_| outset.is_unmatched);
            own = self.outset(node, longest.unwrap_or(outset.first_prefix()))?;
            (self.why_not.outset, self.why_not.stood) = (Some(own), own.stood);
            self.why_not.address = Some(address).filter(|it| it.prefixes.len() > 1);
        }
        let pattern = &own.pattern;
        let root = self.add(Id::Absent(node, Box::new(pattern.clone())), Body::Absence, None);
        self.root = Some(root);
        self.unsearched = self.unsearched.max(outset.unsearched);
        self.prover.replay_absent(root, self.why_not.stood);
        self.show_ending(root, outset.shown_ending());
        Some(())
    }

    fn show_ending(&mut self, root: usize, ending: Option<Position>) {
        self.why_not.ending = ending.and_then(|ending| self.cause(root, ending));
        self.obstacles.extend(self.why_not.ending.map(|ending| (Reason::Ended, ending)));
    }

    /// When the last match went.
    pub(super) fn ended(&self) -> Option<Time> {
        self.why_not.outset?.ended
    }

    /// Whether the tuple has stood, a false step lies on its way, and no cause has been found that came since.
    pub(super) fn has_ended_behind_a_liar(&self) -> bool {
        let stood = self.why_not.outset.and_then(|it| it.stood);
        let is_since = |at| self.step_at(at).map(|step| step.record.time) > stood;
        stood > Some(Time(0))
            && !self.why_not.reasons.iter().any(|it| is_since(it.2))
            && self.vertices.iter().any(|it| matches!(*it.trust, Trust::Faulty(_)))
    }

    pub(super) fn happened(&mut self, node: NodeId, position: Position) -> Option<()> {
        self.root = self.record(node, position, None);
        self.obstacles.push((Reason::Happened, self.root?));
        self.why_not.reasons.push((Reason::Happened, Outcome::Happened, self.root?));
        Some(())
    }

    /// A liar may have kept the asked tuple although its own beliefs give another. These are the sends that
    /// the other rests on, as their senders have them, each with the root.
    pub(crate) fn hidden_news(&mut self) -> Option<Vec<(NodeId, Position, usize)>> {
        let (root, keys) =
            (self.root?, self.why_not.outset.filter(|it| it.held.is_some())?.pattern.keys_only());
        let node = Some(self.vertices[root].id.node()).filter(|&it| self.has_lied(it))?;
        let sends = self.holding(node, &keys, Some(root))?.supports.iter().filter_map(|belief| {
            let peer = belief.peer().filter(|&it| self.cluster.roster().member(it).is_some())?;
            Some((
                peer,
                self.state(peer, &belief.mirrored(node), Some(root))?.held.first()?.position,
                root,
            ))
        });
        Some(sends.collect())
    }

    /// Call this once the absences are expanded.
    pub(crate) fn finish_absent(&mut self) -> Option<()> {
        let root = self.root.filter(|&root| matches!(self.vertices[root].body, Body::Absence))?;
        let is_address = self.question.subject.about().1.is_some_and(Pattern::address);
        match self.why_not.address.take() {
            Some(address) if self.is_about_staying() => self.weigh_longer_prefixes(root, &address),
            Some(address) => self.weigh_prefixes(root, &address),
            None if is_address && self.is_about_staying() && self.why_not.settled.is_none() => {
                self.why_not.reasons = self.holders_of_address(root, &mut Vec::new());
            }
            None => {
                self.finish_search(root);
                if self.wanted.is_empty() {
                    self.conclude(root);
                    self.name_omitted(root);
                }
            }
        }
        self.note_if_cut_short();
        Some(())
    }

    pub(super) fn note_if_cut_short(&mut self) {
        if self.why_not.is_cut_short && self.trails.limits.is_empty() && self.gaps.is_empty() {
            self.trails.limits.insert(CUT_SHORT.to_owned());
        }
    }

    /// Follows what the expansion of the absences has left for last.
    pub(super) fn finish_search(&mut self, root: usize) {
        if self.wanted.is_empty() {
            self.follow_spare(root);
        }
        if self.wanted.is_empty() {
            self.follow_severed_links();
        }
        self.ask_ahead_of_trials(root);
    }

    /// Finds the causes. Whatever is added here because nothing else was found waits for a graph
    /// without gaps, so that asking again only ever adds to an answer.
    pub(super) fn conclude(&mut self, root: usize) -> Option<()> {
        self.find_reasons(root);
        self.look_behind_deadlines();
        let outset = self.why_not.outset?;
        self.blame_new_rules(root, outset);
        let reason = self.why_not.reasons.first().map(|it| it.0);
        let true_reason = self.why_not.reasons.iter().find(|it| it.0 != Reason::WasFalse);
        if self.floods()
            && true_reason.is_none_or(|it| {
                it.0 == Reason::NeverGiven || reason != Some(it.0) && self.step_at(it.2).is_none()
            })
            && self.lead_to_withdrawals(root).is_none()
            || self.has_ended_behind_a_liar()
        {
            let first = self.vertices.len();
            self.show_ending(root, outset.ending);
            self.expand_from(first);
            self.note_tentative(first);
        }
        if reason? != Reason::NeverGiven {
            return None;
        }
        let mut found = Vec::from_iter(self.older_withdrawal().map(|at| (Reason::Withdrawn, at)));
        if found.is_empty() && self.gaps.is_empty() && self.wanted.is_empty() {
            found = self.look_elsewhere(outset);
            let was_given = !found.is_empty();
            self.keep_helpful(root, &mut found);
            if was_given && found.is_empty() {
                return self.blame_refusal();
            }
            if !found.is_empty() && outset.is_recursive && self.unsearched.is_some() {
                found.splice(..0, self.older_cuts(&outset.pattern));
            }
        }
        if !found.is_empty() {
            // To give it again where nothing has ever led from would not be enough.
            let is_cut_off = |&(reason, at): &(Reason, usize)| {
                reason == Reason::Withdrawn
                    && outset.fleet.contains(&self.prover.vertices[at].id.node())
            };
            let is_known =
                self.unsearched.is_none() && self.ended().is_none() && !self.is_doubted();
            let own = std::mem::take(&mut self.why_not.reasons).into_iter();
            let own = own.filter(|_| is_known && found.iter().all(is_cut_off));
            let with_outcome = |&(reason, at): &(Reason, _)| (reason, reason.outcome(), at);
            self.why_not.reasons = found.iter().map(with_outcome).chain(own).collect();
        }
        Some(())
    }

    /// The node that is asked searches further back than the others. So what ended its last match
    /// can be a retraction that they did not get to, and that still stands.
    fn older_withdrawal(&mut self) -> Option<usize> {
        let ending = self.why_not.ending.filter(|_| self.unsearched.is_some())?;
        let cause = *self.trail_from(ending).last()?;
        let record = &self.step_at(cause)?.record;
        record.entry.event().filter(|event| !event.present && is_self_reported(&record.entry))?;
        let (node, query) = (self.vertices[cause].id.node(), WhyNotQuery::IsLast(record.position));
        let is_last = self.why_not_query(node, query, Some(cause))?;
        matches!(is_last, WhyNotFinding::IsLast(true)).then_some(cause)
    }

    /// The thing exists, and nothing leads to it. So the nodes that lack it search further back, for a
    /// retracted input that names a node that has it, as a link does.
    fn older_cuts(&mut self, asked: &Pattern) -> Vec<(Reason, usize)> {
        let (first, keys, mut cuts) = (self.vertices.len(), asked.keys_only(), Vec::new());
        for at in 0..first {
            let Id::Absent(node, pattern) = self.vertices[at].id.clone() else { continue };
            let Some(absence) = self.absence(node, &pattern, Some(at)) else { continue };
            for inputs in absence.ranges.iter().filter(|_| absence.unsearched.is_some()) {
                let query = WhyNotQuery::Retractions(Box::new(inputs.clone()));
                if let Some(WhyNotFinding::Retractions(found)) =
                    self.why_not_query(node, query, Some(at))
                {
                    cuts.extend(found.iter().filter_map(|&cut| self.cause(at, cut)));
                }
            }
        }
        self.expand_from(first);
        cuts.retain(|&cut| self.is_held_beyond(cut, &keys));
        cuts.into_iter().unique().map(|cut| (Reason::Withdrawn, cut)).collect()
    }

    /// Whether a node that the record `at` names held one of some keys at the end of the window.
    fn is_held_beyond(&mut self, at: usize, keys: &Pattern) -> bool {
        let event = self.step_at(at).and_then(|step| step.record.entry.event());
        let values = event.map(|event| self.cluster.latest_program().values(&event.tuple));
        let fleet = self.why_not.outset.map_or(&[][..], |outset| &outset.fleet);
        values.into_iter().flatten().any(|value| match value {
            Some(Value::Node(other)) if fleet.contains(&other) => {
                self.absence(other, keys, Some(at)).is_some_and(|it| !it.standing.is_empty())
            }
            _ => false,
        })
    }

    /// Whether a rule lacks a message, and takes its senders from a table of inputs.
    fn could_be_rewired(&mut self) -> bool {
        let names = self.cluster.latest_program();
        let is_wiring = |keys: &Pattern| {
            names
                .table(keys.table())
                .is_some_and(|it| it.columns.iter().any(|it| it.ty == Type::Node))
        };
        let is_incoming = |it: &Pattern| it.is_message() && !it.is_outgoing();
        !self.why_not.sources.is_empty()
            && (0..self.vertices.len()).any(|at| {
                let Id::Absent(node, keys) = self.vertices[at].id.clone() else { return false };
                self.absence(node, &keys, Some(at)).is_some_and(|it| {
                    it.ranges.iter().any(is_wiring) && it.missing.iter().any(is_incoming)
                })
            })
    }

    /// What can travel any distance was never originated only if no node had it, even one that
    /// nothing leads to. In a large fleet, the notes say which nodes to ask. What
    /// travels less far can have come from an excluded node only if a rule takes it from anyone, and from any other
    /// node only over a new link. No notes tell of that, so it is sought only in a small fleet.
    fn look_elsewhere(&mut self, outset: &WhyNotStart) -> Vec<(Reason, usize)> {
        let is_wired = !outset.is_recursive && self.could_be_rewired();
        let may_be_anywhere = outset.is_recursive || is_wired && outset.fleet.len() <= SMALL_FLEET;
        let asked_at = self.question.subject.about().0;
        let first_at = self.why_not.reasons.first().map(|it| self.vertices[it.2].id.node());
        if is_wired && !may_be_anywhere && first_at != asked_at {
            self.why_not.has_unsearched_nodes = true;
            self.trails.limits.insert(ONLY_LINKED.to_owned());
        }
        let sources = self.why_not.sources.iter().filter_map(|&at| match &self.vertices[at].id {
            Id::Absent(node, input)
                if may_be_anywhere || self.why_not.open_to.iter().any(|it| it != node) =>
            {
                Some((at, input.clone()))
            }
            _ => None,
        });
        let sources: Vec<_> = sources.unique_by(|(_, input)| input.clone()).collect();
        let (first, mut found) = (self.vertices.len(), Vec::new());
        let mut fleet = outset.fleet.iter().copied().filter(|_| may_be_anywhere).collect_vec();
        if let Some(roster) = asked_at.and_then(|node| self.large_fleet(node, &outset.pattern)) {
            let noted =
                self.noted_by_members(roster, sources.iter().map(|it| it.1.keys_only()).collect());
            fleet = noted.into_iter().flatten().map(|it| it.0).dedup().collect();
        }
        fleet.retain(|&it| Some(it) != asked_at);
        for ((at, input), &node) in sources.iter().cartesian_product(&fleet) {
            let held = self.absence(node, input, Some(*at)).and_then(|it| it.standing.first());
            let (reason, had) = match held {
                Some(held) => (Reason::Unreachable, Some(held.position)),
                None => {
                    (Reason::Withdrawn, self.removal(node, input, *at).and_then(|it| it.position))
                }
            };
            if let Some(cause) = had.and_then(|had| self.record(node, had, Some(*at))) {
                self.vertices[*at].next.push(cause);
                found.push((reason, cause));
            }
        }
        for ((at, input), node) in sources.iter().cartesian_product(self.departed(outset)) {
            found.extend(self.left_at(node, input, *at));
        }
        self.expand_from(first);
        found.sort_by_key(|(reason, _)| *reason != Reason::Unreachable);
        found
    }
}
