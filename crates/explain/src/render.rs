//! The graph as the [`Answer`] that clients see.

mod trails;

use std::sync::Arc;

use inquest_log::{Entry, Note, ResetReason};
use inquest_lookups::{Changed, Step};
use inquest_proof::{Body, Gap, Id, Trust, Vertex, map};
use inquest_roster::{Hash, NodeId, Position, Roster, Time};
use inquest_rules::{Cause, Event, Program, Tuple};
use inquest_sealed::answer::{
    self, ANSWER_VERSION, Accusation, Asked, Kind, Outcome, RunnerUp, SealUsed, Status, event_id,
};
use inquest_sealed::{Answer, KnownLie, Subject, notes};
use itertools::Itertools;

use crate::Verdict;
use crate::draft::is_self_reported;
use crate::graph::Graph;

impl Graph<'_> {
    /// New rules may word a tuple otherwise, so the answer goes by those of its own time.
    pub fn find_wording(&mut self) {
        let (node, time) = (self.vertices.first().map(|it| it.id.node()), self.question.scope.to);
        if let Some(program) = node.and_then(|node| self.program_at(node, time, None)) {
            self.wording = program;
        }
    }

    pub fn into_verdict(self) -> Verdict {
        let ids = map(&self.vertices, |_, vertex| self.id(&vertex.id));
        let paths = self.cause_paths();
        let mut on_path = vec![false; ids.len()];
        paths.iter().for_each(|&at| on_path[at] = true);
        let on_path = |under: Option<usize>| under.is_none_or(|at| on_path[at]);
        let roster = self.roster();
        let gap = |gap: &Gap| answer::Gap {
            node: roster.name(gap.node),
            under: gap.under.map(|at| ids[at].clone()),
            reason: gap.reason.to_string(),
            on_trigger_path: on_path(gap.under),
            retry: gap.retry(),
        };
        let accusation = |(fault, _, under): &(inquest_sealed::Fault, _, Option<usize>)| {
            let served_falsely =
                || paths.iter().any(|&at| self.vertices[at].id.node() == fault.node);
            // The evidence may be from the background, although the trail ends at the same liar.
            let ends_there = paths.iter().map(|&at| &self.vertices[at]).any(|vertex| {
                vertex.id.node() == fault.node && matches!(*vertex.trust, Trust::Faulty(_))
            });
            let on_trigger_path =
                ends_there || if under.is_some() { on_path(*under) } else { served_falsely() };
            Accusation { on_trigger_path, ..Accusation::of(fault, roster) }
        };
        let changes =
            self.changes.iter().flat_map(|(node, found)| found.latest.iter().map(|c| (*node, c)));
        let fallback = |&(node, position, tuple)| answer::Fallback {
            after: self.event_id(node, position),
            tuple: self.show(tuple),
        };
        let finds = matches!(self.question.subject, Subject::Find { .. });
        let holders = self.held.iter().filter(|_| finds).map(|(node, _)| node);
        let outcome = self.outcome();
        let rests_on_search =
            outcome.is_some_and(|outcome| outcome != Outcome::Happened) || self.changes.is_some();
        let owners = self.owners();
        let known_liar = |lie: &Arc<KnownLie>| Accusation {
            on_trigger_path: paths
                .iter()
                .any(|&at| self.vertices[at].id.node() == lie.fault().node),
            ..Accusation::of(lie.fault(), roster)
        };
        let causes = self.root_causes(&paths);
        let mut cures = self.render_cures(&causes, &ids).into_iter();
        let mut answer = Answer {
            version: ANSWER_VERSION,
            question: self.asked(),
            complete: self.checked.is_complete(&self),
            root: self.root.map(|at| ids[at].clone()),
            root_causes: causes.iter().map(|&at| ids[at].clone()).collect(),
            outcome,
            cure: cures.next().unwrap_or_default(),
            other_cures: cures.collect(),
            searched_from: self.unsearched.filter(|_| rests_on_search).map(|time| time.to_string()),
            tuples: self.held.iter().map(|(_, tuple)| self.show(tuple)).collect(),
            nodes: holders.chain(&self.members).map(|&node| roster.name(node)).collect(),
            leavers: self.leavers.clone(),
            new_rules: self.new_rules.clone(),
            changes: changes.map(|change| self.change(change)).collect(),
            fallbacks: self.fallbacks.iter().map(fallback).collect(),
            change_count: self.changes.map_or(0, |(_, found)| found.count),
            more_changes: self.changes.is_some_and(|(_, found)| found.more),
            nearest: self.nearest.iter().map(|&change| self.change(change)).collect(),
            vertices: self.render_vertices(&ids),
            missing: self.gaps.iter().unique().map(gap).collect(),
            faults: self.faults.iter().map(accusation).collect(),
            known_liars: Some(self.known_liars(&owners).into_iter().map(known_liar).collect()),
            checked_from: self.checked_from.map(|time| time.to_string()),
            late: self.late(),
            cut_off: self.cut_off_members().map(|(node, _)| roster.name(node)).collect(),
            silent_since: self
                .cut_off_members()
                .map(|(node, since)| (roster.name(node), since.to_string()))
                .collect(),
            seal: SealUsed {
                height: self.seal.height(),
                horizon: self.seal.horizon().to_string(),
                roster: self.cluster.rosters().fingerprint().to_string(),
            },
            ..Answer::default()
        };
        answer.stats.nodes = self.read.len();
        if let Some(claimed) = &self.claimed {
            let named = |all: &[usize]| all.iter().map(|&at| ids[at].clone()).collect();
            let tried = self.checked.tried().iter();
            answer.drawn = answer::Drawn {
                tried: tried.map(|&(near, far)| (ids[near].clone(), ids[far].clone())).collect(),
                passed: named(&self.vertices.iter().positions(|it| it.tested).collect_vec()),
                bystanders: named(&claimed.bystanders),
                silent_since: (self.seal.cut_off_at(self.question.scope.to))
                    .map(|(node, since)| (roster.name(node), since.to_string()))
                    .collect(),
            };
        }
        self.render_trails(&mut answer, &ids);
        answer.digest = answer.digest().to_string();
        Verdict {
            answer,
            evidence: self.faults.iter().map(|(_, proof, _)| (*proof).clone()).collect(),
        }
    }

    fn render_vertices(&self, ids: &[String]) -> Vec<answer::Vertex> {
        let mut causes = vec![Vec::new(); if self.forward { ids.len() } else { 0 }];
        for (at, vertex) in self.vertices.iter().enumerate().filter(|_| self.forward) {
            vertex.next.iter().for_each(|&effect| causes[effect].push(at));
        }
        map(&self.vertices, |at, vertex| {
            let causes = causes.get(at).map_or(&vertex.next[..], Vec::as_slice);
            let (status, reason) = self.checked.status(self, at);
            let mut rendered = answer::Vertex {
                id: ids[at].clone(),
                node: self.roster().name(vertex.id.node()),
                time: self.date(vertex).to_string(),
                kind: Kind::Absent,
                tuple: String::new(),
                before: vertex.before.map(|tuple| self.show(tuple)),
                rule: None,
                status,
                reason,
                self_reported: false,
                tested: None,
                trigger: vertex.trigger.map(|trigger| ids[trigger].clone()),
                causes: causes.iter().unique().map(|&cause| ids[cause].clone()).collect(),
                withdrawal: false,
                sentence: None,
                sentence_before: (self.before_root().filter(|_| self.root == Some(at)))
                    .and_then(|tuple| self.wording.sentence(tuple, self.roster())),
                note: vertex.note.clone(),
                runner_up: vertex.runner_up.map(|(rival, decided_by)| RunnerUp {
                    tuple: self.show(&rival.tuple),
                    sentence: self.wording.sentence(&rival.tuple, self.roster()),
                    decided_by: decided_by.clone(),
                    status: Some(Status::Unverified),
                }),
                live: vertex.live,
                folded: None,
                folded_causes: Vec::new(),
                behind: None,
                ran_out: self.ran_out(at).map(|time| time.to_string()),
                observed: None,
            };
            self.describe(vertex, &mut rendered);
            rendered
        })
    }

    /// What the root replaced. For an input or a choice, only the list of changes has that.
    fn before_root(&self) -> Option<&Tuple> {
        let root = self.root?;
        let listed = || {
            let (_, position) = self.place_of(self.direct_cause(&[root])?)?;
            self.changes?.1.latest.iter().find(|it| it.position == position)?.before.as_ref()
        };
        self.vertices[root].before.or_else(listed)
    }

    fn describe(&self, vertex: &Vertex, out: &mut answer::Vertex) {
        match (&vertex.id, &vertex.body) {
            (_, Body::Step(step)) => self.describe_step(step, vertex.before, out),
            (_, Body::Noted(noted)) => {
                if let notes::Note::Input { tuple, present, before } = &noted.what {
                    out.kind = if *present { Kind::Input } else { Kind::Retract };
                    out.self_reported = true;
                    self.describe_tuple(before.as_ref().filter(|_| !present).unwrap_or(tuple), out);
                }
            }
            (id, Body::Message { message, receiver, .. }) => {
                out.kind = if matches!(id, Id::InFlight(..)) { Kind::InFlight } else { Kind::Send };
                out.withdrawal = !message.present;
                self.describe_tuple(&message.tuple.mirrored(*receiver), out);
            }
            (Id::Absent(_, pattern) | Id::Still(_, pattern), Body::Absence) => {
                out.tuple = self.program().show_pattern(pattern, self.roster());
                out.withdrawal = matches!(vertex.id, Id::Still(..));
                out.rule = pattern.is_outgoing().then(|| "send".to_owned());
            }
            _ => {}
        }
    }

    fn describe_step(&self, step: &Step, before: Option<&Tuple>, out: &mut answer::Vertex) {
        let entry = &step.record.entry;
        out.self_reported = is_self_reported(entry);
        out.rule = step.rule.as_deref().map(str::to_owned);
        if let Entry::Event { event, note } = entry {
            out.kind = kind_of(event);
            out.withdrawal = !event.present && matches!(out.kind, Kind::Send | Kind::Receive);
            self.describe_tuple(before.filter(|_| !event.present).unwrap_or(&event.tuple), out);
            if let Some(Note { who, why }) = note.as_deref() {
                out.note = Some([who, why].iter().filter(|part| !part.is_empty()).join(": "));
            }
        } else {
            let (kind, tuple, note) = describe_link(entry, self.roster());
            (out.kind, out.tuple, out.note) = (kind, tuple, out.note.take().or(Some(note)));
        }
        if step.standing {
            out.kind = Kind::Standing;
        }
    }

    fn describe_tuple(&self, tuple: &Tuple, out: &mut answer::Vertex) {
        out.tuple = self.show(tuple);
        out.sentence = self.wording.sentence(tuple, self.roster());
    }

    pub fn event_id(&self, node: NodeId, position: Position) -> String {
        event_id(self.cluster.rosters(), self.seal.version_of_log(node), node, position)
    }

    pub fn id(&self, id: &Id) -> String {
        let roster = self.roster();
        match id {
            Id::Record(node, position) => self.event_id(*node, *position),
            Id::Unlogged(node, position, to) => {
                format!("{}>{}", self.event_id(*node, *position), roster.name(*to))
            }
            Id::InFlight(node, position) => format!("{}>", self.event_id(*node, *position)),
            Id::Absent(node, pattern) | Id::Still(node, pattern) => {
                let hash = Hash::of_value("absence", &(matches!(id, Id::Still(..)), pattern));
                format!("{}!{}", roster.name(*node), hex::encode(&hash.0[..8]))
            }
        }
    }

    pub fn date(&self, vertex: &Vertex) -> Time {
        match &vertex.body {
            Body::Step(step) => step.record.time,
            Body::Message { time, .. } => *time,
            Body::Observed(it) => it.seen(),
            Body::Noted(it) => it.time,
            Body::Absence => self.question.scope.to,
        }
    }

    fn late(&self) -> Vec<String> {
        let was_late = |(node, time): &(NodeId, Time)| {
            self.seal.row(*node).is_some_and(|row| row.was_late(*time, *time))
        };
        let asked = self.question.subject.about().0.map(|node| (node, self.question.scope.to));
        let dated = self.vertices.iter().map(|vertex| (vertex.id.node(), self.date(vertex)));
        let late = dated.chain(asked).filter(was_late).map(|(node, _)| node);
        late.sorted().dedup().map(|node| self.roster().name(node)).collect()
    }

    fn asked(&self) -> Asked {
        let (subject, scope, roster) = (&self.question.subject, self.question.scope, self.roster());
        let (node, pattern) = subject.about();
        Asked {
            verb: subject.verb().to_owned(),
            node: node.map(|node| roster.name(node)),
            tuple: pattern.map(|pattern| self.program().show_pattern(pattern, roster)),
            event: match *subject {
                Subject::Event { node, position } => Some(self.event_id(node, position)),
                _ => None,
            },
            change: if let Subject::Why { change, .. } = subject { *change } else { None },
            gone: matches!(subject, Subject::WhyStill { .. }),
            burst: matches!(subject, Subject::Burst { .. }),
            from: scope.from.to_string(),
            to: scope.to.to_string(),
            lookback_ms: scope.lookback_ms,
        }
    }

    fn change(&self, (node, change): (NodeId, &Changed)) -> answer::Change {
        answer::Change {
            id: self.event_id(node, change.position),
            time: change.time.to_string(),
            change: change.kind,
            tuple: self.show(&change.tuple),
            before: change.before.as_ref().map(|tuple| self.show(tuple)),
        }
    }

    fn show(&self, tuple: &Tuple) -> String {
        self.program().show(tuple, self.roster())
    }

    fn program(&self) -> &Program {
        self.cluster.latest_program()
    }

    fn roster(&self) -> &Roster {
        self.cluster.roster()
    }
}

fn kind_of(event: &Event) -> Kind {
    match (&event.cause, event.present) {
        (Cause::Input, true) => Kind::Input,
        (Cause::Choice { .. }, true) => Kind::Choice,
        (Cause::Input | Cause::Choice { .. }, false) => Kind::Retract,
        (Cause::Receive { .. }, _) => Kind::Receive,
        (Cause::Rule { .. }, _) if event.tuple.is_outgoing() => Kind::Send,
        (Cause::Rule { replaces: None, .. }, true) => Kind::Appear,
        (Cause::Rule { .. }, true) => Kind::Replace,
        (Cause::Rule { .. } | Cause::Reset { .. }, _) => Kind::Disappear,
    }
}

/// The kind, tuple and note of a record that is not an event.
fn describe_link(entry: &Entry, roster: &Roster) -> (Kind, String, String) {
    let (peer, note) = match *entry {
        Entry::Reset { peer, reason } => {
            let name = roster.name(peer);
            let note = match reason {
                ResetReason::Silent => format!("it heard nothing from {name} within the hold time"),
                ResetReason::Reopened => format!("{name} started its messages afresh"),
                ResetReason::Restarted => "it restarted".to_owned(),
                ResetReason::Excluded => format!("the roster excluded {name}"),
                ResetReason::Away => format!(
                    "it was not running itself, and so heard nothing from {name} within the hold time"
                ),
            };
            (name, note)
        }
        Entry::Open { peer } => {
            (roster.name(peer), format!("it started its messages to {} afresh", roster.name(peer)))
        }
        Entry::Upgrade { roster_version } => {
            return (
                Kind::Input,
                format!("rules({roster_version})"),
                "the rules changed".to_owned(),
            );
        }
        Entry::Lost => (String::new(), "it lost its whole log".to_owned()),
        _ => {
            let note = "bookkeeping, which cannot be a cause".to_owned();
            return (Kind::Reset, "a tick or a peer's commitment".to_owned(), note);
        }
    };
    (Kind::Reset, format!("reset({peer})"), note)
}
