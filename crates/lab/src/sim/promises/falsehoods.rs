//! All that one answer shows and that is not so, whether or not the answer vouches for it.

use std::collections::{BTreeMap, BTreeSet};

use inquest_check::answer::{Change, Kind, Outcome, Status, Vertex};
use inquest_check::{Answer, ChangeKind, Question, Subject};
use inquest_roster::{NodeId, Position};
use inquest_rules::{Cause, Pattern, Tuple};

use crate::sim::truth::{Comparison, Truth, support};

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
    /// Whether one of its senders is a gap. What that one offered is then the node's word.
    has_unheard_sender: bool,
    is_a_gap: bool,
    found: Vec<Falsehood>,
}

/// Each node is held to one run for the whole answer: the one that leaves the least to complain of.
pub(super) fn falsehoods<'a>(
    truth: &'a Truth<'a>,
    question: &Question,
    answer: &Answer,
) -> Vec<Falsehood> {
    let roster = truth.cluster.roster();
    let by_id = answer.vertices.iter().map(|vertex| (vertex.id.as_str(), vertex)).collect();
    let unheard: BTreeSet<_> =
        answer.missing.iter().filter_map(|gap| roster.find(&gap.node).ok()).collect();
    let mut shown = BTreeMap::<NodeId, BTreeSet<Position>>::new();
    let ids = answer.vertices.iter().map(|it| &it.id).chain(listed(answer).map(|it| &it.id));
    for (node, position) in ids.filter_map(|id| record_of(truth, id)) {
        shown.entry(node).or_default().insert(position);
    }
    let asked = question.subject.about().0.map_or(roster.active().collect(), |node| vec![node]);
    let owners = answer.vertices.iter().filter_map(|vertex| roster.find(&vertex.node).ok());
    let mut found = Vec::new();
    for node in owners.chain(asked).collect::<BTreeSet<_>>() {
        let is_sender = |&peer: &NodeId| !truth.wire.sessions(peer, node).is_empty();
        let (has_unheard_sender, is_a_gap) =
            (unheard.iter().any(is_sender), unheard.contains(&node));
        let judge = |comparison| {
            let (by_id, found) = (&by_id, Vec::new());
            Part { question, answer, by_id, comparison, has_unheard_sender, is_a_gap, found }
                .judge()
        };
        let comparisons = truth.comparisons(node, shown.entry(node).or_default(), &unheard);
        let weight =
            |all: &Vec<Falsehood>| (all.iter().filter(|it| it.is_vouched).count(), all.len());
        found.extend(comparisons.into_iter().map(judge).min_by_key(weight).unwrap_or_default());
    }
    found
}

/// The record that an id names, also as a message in flight. Absences name none.
pub(super) fn record_of(truth: &Truth, id: &str) -> Option<(NodeId, Position)> {
    let (name, position) = id.split_once('@')?;
    Some((truth.cluster.roster().find(name).ok()?, position.trim_end_matches('>').parse().ok()?))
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
                None if vertex.kind == Kind::Absent => self.absence(vertex).map(rival),
                None => None,
            };
            if let Some((what, may_hinge_on_a_rival)) = wrong {
                let is_excused = may_hinge_on_a_rival && self.has_unheard_sender;
                self.note(&vertex.id, what, vertex.status == Status::Verified && !is_excused);
            }
        }
        let is_vouched = !(self.has_unheard_sender || self.is_a_gap)
            && answer.faults.iter().all(|fault| fault.node != name)
            && own.iter().all(|vertex| vertex.status == Status::Verified);
        for (list, what) in [("`tuples`", self.tuples()), ("`changes`", self.changes())] {
            what.inspect(|what| self.note(list, what.to_string(), is_vouched));
        }
        self.found
    }

    fn note(&mut self, subject: &str, what: String, is_vouched: bool) {
        let (node, subject) = (self.comparison.node, subject.to_owned());
        let is_behind_a_gap = self.has_unheard_sender || self.is_a_gap;
        self.found.push(Falsehood { node, subject, what, is_vouched, is_behind_a_gap });
    }

    fn record(&self, vertex: &Vertex, position: Position) -> Option<(String, bool)> {
        let comparison = &self.comparison;
        if vertex.kind == Kind::Standing {
            return self.standing(position).map(rival);
        }
        if let Some(flaw) = comparison.flaw(position) {
            return Some((flaw.to_string(), flaw.may_hinge_on_a_rival()));
        }
        let (event, moment) = (comparison.event(position)?, comparison.moment(position)?);
        let before = comparison.before(position).map(|tuple| self.show(tuple));
        let gone = (!event.present).then_some(&vertex.tuple);
        let is_key = |shown: &&String| **shown == self.show(&event.tuple.key_only());
        if vertex.before.iter().chain(gone).any(|it| !is_key(&it) && Some(it) != before.as_ref()) {
            return Some(rival("shows a `before` that did not stand"));
        }
        let causes = vertex.causes.iter().filter_map(|id| self.by_id.get(id.as_str()));
        for cause in causes.filter(|it| it.status == Status::Verified && it.node == vertex.node) {
            let cited = record_of(comparison.truth, &cause.id).map(|(_, at)| at);
            let cited = cited.filter(|cited| support(event).contains(cited));
            let Some(renewed) = cited.and_then(|cited| comparison.renewed_at(cited, moment)) else {
                continue;
            };
            // A standing leaf says only that its tuple has stood since before the lookback.
            let is_old = comparison.run.moments[renewed].time <= self.question.scope.cutoff();
            if !(cause.kind == Kind::Standing && is_old) {
                return Some(rival("cites a record that had ended"));
            }
        }
        self.runner_up(vertex, position).map(rival)
    }

    fn standing(&self, position: Position) -> Option<&'static str> {
        let (run, event) = (&self.comparison.run, self.comparison.event(position)?);
        let made = self.comparison.moment(position)?;
        let changes = run.changes.get(event.tuple.key()).map_or(&[][..], Vec::as_slice);
        let mut moments = changes.iter().map(|change| change.moment.max(made));
        let stood = moments.any(|at| run.value(event.tuple.key(), at) == Some(&event.tuple));
        (event.present && !stood).then_some("is shown as standing, and never stood")
    }

    fn runner_up(&self, vertex: &Vertex, position: Position) -> Option<&'static str> {
        let (shown, comparison) = (&vertex.runner_up.as_ref()?.tuple, &self.comparison);
        let candidates = comparison.candidates(position);
        let second = candidates.iter().find(|it| it.tuple != candidates[0].tuple);
        let Some(second) = second.filter(|second| self.show(&second.tuple) == *shown) else {
            return Some("shows a runner-up that was not second");
        };
        let (truth, node) = (comparison.truth, comparison.node);
        let is_disowned = |(since, key): &(usize, Vec<u8>)| {
            let mut steps = comparison.run.steps.iter();
            let receive =
                steps.find(|(_, at)| *at == since).and_then(|(&at, _)| comparison.event(at));
            receive.filter(|it| it.tuple.key() == key).is_some_and(|receive| {
                let sender = truth.cluster.roster().name(receive.tuple.peer());
                matches!(receive.cause, Cause::Receive { .. })
                    && truth.liars.contains(&receive.tuple.peer())
                    && !truth.liars.contains(&node)
                    && !truth.was_sent(node, receive)
                    && self.answer.faults.iter().all(|fault| fault.node != sender)
            })
        };
        second
            .support
            .iter()
            .any(is_disowned)
            .then_some("shows a runner-up that its sender's log denies")
    }

    fn absence(&self, vertex: &Vertex) -> Option<&'static str> {
        let (cluster, run) = (self.comparison.truth.cluster, &self.comparison.run);
        // A liar can make a correct node's peer, and so its patterns, name a node that does not exist.
        let pattern = match cluster.latest_program().parse_pattern(&vertex.tuple, cluster.roster())
        {
            Ok(pattern) => pattern,
            Err(_) => return (!vertex.tuple.contains('#')).then_some("names no pattern"),
        };
        let scope = self.question.scope;
        let (starts, mut ends) = (run.moments_at(scope.from)?, run.moments_at(scope.to)?);
        let is_held = |moment| !run.held(&pattern, moment).is_empty();
        if vertex.withdrawal {
            let is_root = self.answer.root.as_ref() == Some(&vertex.id);
            let says_held = !is_root || self.answer.outcome != Some(Outcome::NeverHeld);
            let went = is_root
                && self
                    .differences(&pattern, *starts.end(), *ends.start())
                    .any(|it| it.2.is_none());
            return (went || !ends.any(|end| is_held(end) == says_held))
                .then_some("is shown as never gone, but the rules say otherwise");
        }
        let says_held =
            vertex.note.as_ref().is_some_and(|it| it.contains("for part of the window"));
        let mut widest = *starts.start()..=*ends.end();
        let mut narrowest = *starts.end()..=*ends.start();
        let is_so = match says_held {
            true => widest.any(is_held),
            false if narrowest.is_empty() => !widest.all(is_held),
            false => !narrowest.any(is_held),
        };
        (!is_so).then_some("is shown as absent, but the rules say otherwise")
    }

    fn tuples(&self) -> Option<&'static str> {
        let (answer, name, run) = (self.answer, self.name(), &self.comparison.run);
        let (pattern, mut shown): (_, Vec<_>) = match &self.question.subject {
            Subject::Get { node, pattern } if *node == self.comparison.node => {
                (pattern, answer.tuples.clone())
            }
            Subject::Find { pattern } => {
                let own = answer.tuples.iter().zip(&answer.nodes).filter(|(_, it)| **it == name);
                (pattern, own.map(|(tuple, _)| tuple.clone()).collect())
            }
            _ => return None,
        };
        shown.sort_unstable();
        let is_so = run.moments_at(self.question.scope.to)?.any(|moment| {
            let mut held: Vec<_> =
                run.held(pattern, moment).into_iter().map(|it| self.show(it)).collect();
            held.sort_unstable();
            held == shown
        });
        (!is_so).then_some("is not what the node should have held")
    }

    fn changes(&self) -> Option<&'static str> {
        let (answer, comparison, scope) = (self.answer, &self.comparison, self.question.scope);
        let (Subject::Why { node, pattern, change: None } | Subject::History { node, pattern }) =
            &self.question.subject
        else {
            return None;
        };
        let run = (*node == comparison.node).then_some(&comparison.run)?;
        let mut moments = Vec::new();
        for change in &answer.changes {
            let (_, position) = record_of(comparison.truth, &change.id)?;
            if !self.is_true(change, position)? {
                return Some("lists a change that the rules do not give");
            }
            moments.push(comparison.moment(position)?);
        }
        let is_instant = scope.from >= scope.to;
        let from = if is_instant { scope.cutoff() } else { scope.from.minus_ms(1) };
        let mut start = *run.moments_at(from)?.end();
        if is_instant || answer.more_changes || answer.change_count > moments.len() as u64 {
            start = start.max(moments.first().copied().unwrap_or(0));
        }
        let mut due = self.differences(pattern, start, *run.moments_at(scope.to)?.start());
        let is_searched = answer.searched_from.is_none();
        (is_searched && due.any(|(moment, ..)| !moments.contains(&moment)))
            .then_some("leaves out a change")
    }

    /// None if no disk has the record.
    fn is_true(&self, change: &Change, position: Position) -> Option<bool> {
        let comparison = &self.comparison;
        let (event, moment) = (comparison.event(position)?, comparison.moment(position)?);
        if comparison.run.moments[moment].time <= self.question.scope.cutoff() {
            return Some(self.standing(position).is_none());
        }
        let before = comparison.before(position).map(|tuple| self.show(tuple));
        let after = comparison.run.value(event.tuple.key(), moment).map(|tuple| self.show(tuple));
        let shown_after = (change.change != ChangeKind::Disappear).then_some(&change.tuple);
        Some(change.before == before && shown_after == after.as_ref())
    }

    /// The changes of value in `start + 1..=end`: the moment, the value before and the value after.
    fn differences<'p>(
        &'p self,
        pattern: &'p Pattern,
        start: usize,
        end: usize,
    ) -> impl Iterator<Item = (usize, Option<&'p Tuple>, Option<&'p Tuple>)> {
        let run = &self.comparison.run;
        let keys = run.changes.iter().filter(|(key, _)| pattern.matches_key(key));
        let all = keys.flat_map(|(key, changes)| {
            changes.iter().map(|it| (it.moment, run.value(key, it.moment - 1), it.tuple.as_ref()))
        });
        all.filter(move |(moment, before, after)| {
            (start + 1..=end).contains(moment)
                && before != after
                && before.iter().chain(after).any(|tuple| pattern.matches(tuple))
        })
    }

    fn name(&self) -> String {
        self.comparison.truth.cluster.roster().name(self.comparison.node)
    }

    fn show(&self, tuple: &Tuple) -> String {
        let cluster = self.comparison.truth.cluster;
        cluster.latest_program().show(tuple, cluster.roster())
    }
}

/// A falsehood that it may take the word of an uncited peer to see.
fn rival(what: &str) -> (String, bool) {
    (what.to_owned(), true)
}
