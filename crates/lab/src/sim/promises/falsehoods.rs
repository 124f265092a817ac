//! All that one answer shows and that is not so, whether or not the answer vouches for it.

mod effects;
mod lists;
mod vertices;

use std::collections::{BTreeMap, BTreeSet};

use inquest_check::answer::{Change, Kind, Status, Vertex};
use inquest_check::answer::{event_id, parse_event_id};
use inquest_check::{Answer, Question};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Pattern, Tuple};
use itertools::Itertools;

use crate::sim::asking::Asked;
use crate::sim::truth::{Comparison, Truth};

/// The pause that ends a burst.
pub(super) const QUIET_MS: u64 = 5_000;
const EFFECTS: &str = "`effects`";
const TOLD_OTHERWISE: &str = "is not what its receiver was sent";

pub(super) struct Falsehood {
    pub node: NodeId,
    /// A vertex's id, or the name of a list.
    pub subject: String,
    /// What is wrong with it. Runs are counted by this.
    pub what: String,
    /// Whether the answer shows it with no mark of doubt.
    pub is_vouched: bool,
    /// Whether a log that it takes to see this could not be read.
    pub is_behind_a_gap: bool,
}

/// One node's part of an answer, beside one of its lawful runs.
struct Part<'a> {
    question: &'a Question,
    answer: &'a Answer,
    by_id: &'a BTreeMap<&'a str, &'a Vertex>,
    comparison: Comparison<'a>,
    sealed: &'a BTreeMap<NodeId, Position>,
    /// Whether it or one of its senders is a gap. That is the only mark that a list can have.
    is_behind_a_gap: bool,
    /// Whether a node that it sent to is a gap. That hides only what became of its sends.
    has_unheard_receiver: bool,
    found: Vec<Falsehood>,
}

/// Each node is held to one run for the whole answer: the one that leaves the least to complain of.
pub(super) fn falsehoods<'a>(
    truth: &'a Truth<'a>,
    Asked { question, verdict, sealed, .. }: &Asked,
) -> Vec<Falsehood> {
    let (roster, answer) = (truth.cluster.roster(), &verdict.answer);
    let by_id = answer.vertices.iter().map(|vertex| (vertex.id.as_str(), vertex)).collect();
    let unheard: BTreeSet<_> =
        answer.missing.iter().filter_map(|gap| roster.find(&gap.node).ok()).collect();
    let mut shown = BTreeMap::<NodeId, BTreeSet<Position>>::new();
    // Of a node that it names, the answer vouches only for the verified vertices.
    let is_named = |node| answer.faults.iter().any(|fault| Some(&fault.node) == node);
    let vertices = answer.vertices.iter();
    let vertices = vertices.filter(|it| it.status == Status::Verified || !is_named(Some(&it.node)));
    let listed = listed(answer).filter(|_| !is_named(answer.question.node.as_ref()));
    let ids = vertices.map(|it| &it.id).chain(listed.map(|it| &it.id));
    for (node, position) in ids.filter_map(|id| record_of(truth, id)) {
        shown.entry(node).or_default().insert(position);
    }
    let asked = question.subject.about().0.map_or(roster.active().collect(), |node| vec![node]);
    let owners = answer.vertices.iter().filter_map(|vertex| roster.find(&vertex.node).ok());
    let until = window_end(question, answer);
    let mut found = Vec::new();
    let receivers = answer.vertices.iter().filter_map(|it| Some(on_its_way(truth, answer, it)?.1));
    for node in owners.chain(asked).chain(receivers).collect::<BTreeSet<_>>() {
        let has_sent = |from, to| !truth.wire.sessions(from, to).is_empty();
        let is_behind_a_gap = unheard.iter().any(|&gap| gap == node || has_sent(gap, node));
        let has_unheard_receiver = unheard.iter().any(|&gap| has_sent(node, gap));
        let judge = |comparison| {
            let (by_id, found) = (&by_id, Vec::new());
            Part {
                question,
                answer,
                by_id,
                comparison,
                sealed,
                is_behind_a_gap,
                has_unheard_receiver,
                found,
            }
            .judge()
        };
        let weight = |all: &[Falsehood]| (all.iter().filter(|it| it.is_vouched).count(), all.len());
        let comparisons = truth.comparisons(node, shown.entry(node).or_default(), sealed, until);
        let judged = comparisons.map(judge).take_while_inclusive(|all| !all.is_empty());
        found.extend(judged.min_by_key(|all| weight(all)).unwrap_or_default());
    }
    found
}

/// A question about one record takes its window from that record.
pub(super) fn window_end(question: &Question, answer: &Answer) -> Time {
    let end = answer.question.to.parse();
    end.map_or(question.scope.to, |to: jiff::Timestamp| Time(to.as_millisecond() as u64))
}

/// The record that an id names, also as a message in flight. Absences name none.
pub(super) fn record_of(truth: &Truth, id: &str) -> Option<(NodeId, Position)> {
    let (name, position, _) = parse_event_id(id.trim_end_matches('>'))?;
    Some((truth.cluster.roster().find(name).ok()?, position))
}

/// The id of the trigger that a vertex's record names. A vertex under the digest may lack that edge.
pub(super) fn logged_trigger(truth: &Truth, vertex: &Vertex) -> Option<String> {
    let (node, position) = record_of(truth, &vertex.id)?;
    match truth.event(node, position)?.cause {
        Cause::Rule { trigger, .. } | Cause::Reset { reset: trigger } => {
            let rosters = truth.cluster.rosters();
            Some(event_id(rosters, rosters.latest().version, node, trigger))
        }
        _ => None,
    }
}

/// The send that a vertex shows as not yet received, and the member that it is for.
pub(super) fn on_its_way(
    truth: &Truth,
    answer: &Answer,
    vertex: &Vertex,
) -> Option<((NodeId, Position), NodeId)> {
    let is_news = answer.in_flight.iter().any(|news| news.vertex == vertex.id);
    let send = record_of(truth, &vertex.id).filter(|_| is_news || vertex.kind == Kind::InFlight)?;
    let receiver = truth.event(send.0, send.1)?.tuple.peer();
    truth.cluster.roster().member(receiver).map(|_| (send, receiver))
}

fn listed(answer: &Answer) -> impl Iterator<Item = &Change> {
    answer.changes.iter().chain(&answer.nearest)
}

impl Part<'_> {
    fn judge(mut self) -> Vec<Falsehood> {
        let (answer, name) = (self.answer, self.name());
        let own: Vec<_> = answer.vertices.iter().filter(|vertex| vertex.node == name).collect();
        for vertex in &own {
            let wrong = match record_of(self.comparison.truth, &vertex.id) {
                Some((_, position)) => self.record(vertex, position),
                None if vertex.kind == Kind::Absent => self.absence(vertex).map(String::from),
                None => None,
            };
            if let Some(what) = wrong {
                self.note(&vertex.id, what, vertex.status == Status::Verified);
            }
        }
        for vertex in answer.vertices.iter().filter(|it| self.had_arrived(it)).collect_vec() {
            let what = "is shown on its way, and had arrived".into();
            self.note(&vertex.id, what, vertex.status == Status::Verified);
        }
        let is_unmarked = answer.faults.iter().all(|fault| fault.node != name)
            && own.iter().all(|vertex| vertex.status == Status::Verified);
        let lists = [
            ("`tuples`", self.tuples()),
            ("`changes`", self.changes()),
            ("`bursts`", self.bursts()),
            (EFFECTS, self.effects()),
        ];
        for (list, what) in lists {
            let Some(what) = what else { continue };
            self.note(list, what.into(), is_unmarked && !self.is_hidden_by_a_gap(list, what));
        }
        self.found
    }

    fn note(&mut self, subject: &str, what: String, is_vouched: bool) {
        let (node, subject) = (self.comparison.node, subject.to_owned());
        let is_behind_a_gap = self.is_hidden_by_a_gap(&subject, &what);
        self.found.push(Falsehood { node, subject, what, is_vouched, is_behind_a_gap });
    }

    fn is_hidden_by_a_gap(&self, subject: &str, what: &str) -> bool {
        let takes_a_receiver = subject == EFFECTS || what == TOLD_OTHERWISE;
        self.is_behind_a_gap || takes_a_receiver && self.has_unheard_receiver
    }

    /// The changes of value in `start + 1..=end`: the moment, and the key. For an
    /// address, those of a prefix that no longer one hid.
    fn differences<'p>(
        &'p self,
        pattern: &'p Pattern,
        start: usize,
        end: usize,
    ) -> impl Iterator<Item = (usize, &'p [u8])> {
        let run = &self.comparison.run;
        let (covering, mut found) = (pattern.covering(), Vec::new());
        for (length, pattern) in covering.iter().enumerate() {
            for (key, changes) in run.changes.iter().filter(|(key, _)| pattern.matches_key(key)) {
                for change in changes.iter().filter(|it| (start + 1..=end).contains(&it.moment)) {
                    let (before, after) =
                        (run.value(key, change.moment - 1), change.tuple.as_ref());
                    let is_hidden = |longer: &Pattern| {
                        [change.moment - 1, change.moment]
                            .iter()
                            .any(|&at| !run.held(&longer.keys_only(), at).is_empty())
                    };
                    if before != after
                        && before.iter().chain(&after).any(|tuple| pattern.matches(tuple))
                        && !covering[..length].iter().any(is_hidden)
                    {
                        found.push((change.moment, &key[..]));
                    }
                }
            }
        }
        found.into_iter()
    }

    fn name(&self) -> String {
        self.comparison.truth.cluster.roster().name(self.comparison.node)
    }

    fn show(&self, tuple: &Tuple) -> String {
        let cluster = self.comparison.truth.cluster;
        cluster.latest_program().show(tuple, cluster.roster())
    }
}
