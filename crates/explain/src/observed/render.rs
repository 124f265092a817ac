//! The parts of an answer that only observed tables have.

use std::cmp::Reverse;

use inquest_proof::Body;
use inquest_roster::{Roster, Rosters};
use inquest_rules::{Program, Tuple};
use inquest_sealed::answer::{self, Basis, Kind, Observed, Status, Wait, WaitKind, event_id};
use inquest_sealed::{Answer, ChangeKind, Subject};
use itertools::Itertools;

use super::Found;
use super::reading::NodeObservation;
use crate::Verdict;
use crate::graph::Graph;

const LISTED_BURSTS: usize = 10;

struct Wording<'w> {
    program: &'w Program,
    roster: &'w Roster,
    rosters: &'w Rosters,
    seal: &'w inquest_sealed::Certified,
}

impl<'w> Found<'w> {
    pub fn into_verdict(self, graph: Graph<'w>) -> Verdict {
        let (question, roster) = (graph.question, graph.cluster.roster());
        let (rosters, seal) = (graph.cluster.rosters(), graph.seal);
        let words = Wording { program: graph.wording, roster, rosters, seal };
        let bodies = graph.vertices.iter().map(|vertex| match vertex.body {
            Body::Observed(it) => Some(NodeObservation { node: vertex.id.node(), it }),
            _ => None,
        });
        let bodies = bodies.collect_vec();
        let renewals = self.lapses.iter().filter_map(|&(step, _)| {
            let triggers = std::iter::successors(Some(step), |&at| graph.vertices[at].trigger);
            Some((triggers.take(bodies.len()).last()?, step))
        });
        let renewals = renewals.collect_vec();
        let mut verdict = graph.into_verdict();
        let answer = &mut verdict.answer;
        for (at, body) in bodies.iter().enumerate() {
            let Some(body) = body else { continue };
            words.describe(*body, self.bases.get(&at).copied(), &mut answer.vertices[at]);
        }
        for &at in &self.guesses {
            answer.vertices[at].observed.iter_mut().for_each(|it| it.guessed = true);
        }
        for &(at, ending) in &self.outlived {
            let note = &mut answer.vertices[at].note;
            *note = Some(note.take().into_iter().chain([words.outlived(ending)]).join("; "));
        }
        for (at, step) in renewals {
            answer.vertices[at].ran_out = Some(answer.vertices[step].time.clone());
        }
        let verified = |answer: &Answer, list: &[usize]| {
            let vertices = list.iter().unique().map(|&at| &answer.vertices[at]);
            vertices
                .filter(|it| it.status == Status::Verified)
                .map(|it| it.id.clone())
                .collect_vec()
        };
        (answer.root_causes, answer.lost) =
            (verified(answer, &self.causes), verified(answer, &self.lost));
        let unexplained = self.bases.iter().filter(|(_, basis)| basis.0 == Basis::Unexplained);
        answer.unexplained =
            verified(answer, &unexplained.map(|(&at, _)| at).sorted().collect_vec());
        answer.outcome = self.outcome;
        answer.searched_from = self.unsearched.map(|time| time.to_string());
        let listed = self.changes.iter().tail(self.listed_changes);
        answer.changes = listed.map(|&change| words.change(change)).collect();
        (answer.change_count, answer.more_changes) = (self.changes.len() as u64, self.more_changes);
        answer.nearest = self.nearest.iter().map(|&change| words.change(change)).collect();
        match question.subject {
            Subject::Burst { .. } => {
                let bursts = self.bursts.iter().take(LISTED_BURSTS).enumerate();
                let bursts = bursts.filter_map(|(at, (changes, causes))| {
                    words.burst(changes, verified(answer, causes), self.is_burst_cut && at == 0)
                });
                answer.bursts = Some(bursts.collect());
                let net = self.net_change.as_ref();
                answer.net_change = net.and_then(|(changes, causes)| {
                    words.burst(changes, verified(answer, causes), false)
                });
                answer.more_bursts = self.bursts.len() > LISTED_BURSTS;
            }
            Subject::WhyLate { .. } => {
                let waits = self.delays.iter().filter_map(|delay| {
                    let wait = words.wait(bodies[delay.from]?, bodies[delay.to]?)?;
                    // The time until a renewal ran out is that of whoever gave it.
                    if delay.held.is_none() && self.lapses.iter().any(|it| it.0 == delay.to) {
                        let (kind, node) = (WaitKind::Held, roster.name(bodies[delay.from]?.node));
                        let peer = Some(wait.node.clone()).filter(|it| *it != node);
                        return Some(Wait { kind, node, peer, ..wait });
                    }
                    let Some(held) = delay.held else { return Some(wait) };
                    let (kind, vertex) = (WaitKind::Held, words.id(bodies[held]?));
                    Some(Wait { kind, vertex, peer: None, ..wait })
                });
                answer.waits = Some(waits.sorted_by_key(|wait| Reverse(wait.ms)).collect());
                answer.more_waits =
                    self.more_waits || answer.root.is_some() && answer.root_causes.is_empty();
            }
            _ => {}
        }
        answer.digest = answer.digest().to_string();
        verdict
    }
}

impl Wording<'_> {
    fn describe(
        &self,
        sighting: NodeObservation,
        basis: Option<(Basis, Option<&str>)>,
        out: &mut answer::Vertex,
    ) {
        let it = sighting.it;
        out.kind = match sighting.kind() {
            _ if it.standing => Kind::Standing,
            ChangeKind::Disappear => Kind::Retract,
            _ => Kind::Input,
        };
        (out.tuple, out.sentence) = (self.show(it.subject()), self.sentence(it.subject()));
        (out.self_reported, out.note) = (true, it.note.clone());
        out.rule = basis.and_then(|(_, rule)| rule.map(str::to_owned));
        let (logged, found) = (it.logged.to_string(), it.stamp.is_found);
        out.observed =
            Some(Box::new(Observed { logged, found, guessed: false, basis: basis.map(|it| it.0) }));
    }

    fn outlived(&self, NodeObservation { node, it }: NodeObservation) -> String {
        let (node, end) = (self.roster.name(node), if it.present { "" } else { "the end of " });
        format!("kept although {node} saw {end}{} at {}", self.show(it.subject()), it.seen())
    }

    fn change(&self, sighting @ NodeObservation { it, .. }: NodeObservation) -> answer::Change {
        answer::Change {
            id: self.id(sighting),
            time: it.seen().to_string(),
            change: sighting.kind(),
            tuple: self.show(it.subject()),
            before: it.before.as_ref().map(|tuple| self.show(tuple)),
        }
    }

    fn burst(
        &self,
        changes: &[NodeObservation],
        causes: Vec<String>,
        cut: bool,
    ) -> Option<answer::Burst> {
        let (&first, &last) = changes.first().zip(changes.last())?;
        let (before, after) = (first.it.before.as_ref(), last.it.present.then_some(&last.it.tuple));
        Some(answer::Burst {
            from: first.it.seen().to_string(),
            to: last.it.seen().to_string(),
            before: before.map(|tuple| self.show(tuple)),
            after: after.map(|tuple| self.show(tuple)),
            sentence_before: before.and_then(|tuple| self.sentence(tuple)),
            sentence_after: after.and_then(|tuple| self.sentence(tuple)),
            changes: changes.len() as u64,
            first: self.id(first),
            last: self.id(last),
            cut,
            causes,
        })
    }

    fn wait(&self, earlier: NodeObservation, later: NodeObservation) -> Option<Wait> {
        let (ms, is_local) =
            (later.it.seen().ms_since(earlier.it.seen()), earlier.node == later.node);
        (ms > 0).then(|| Wait {
            node: self.roster.name(later.node),
            peer: (!is_local).then(|| self.roster.name(earlier.node)),
            kind: if is_local { WaitKind::Choice } else { WaitKind::InFlight },
            ms,
            from: earlier.it.seen().to_string(),
            vertex: self.id(later),
            self_reported: true,
            work: None,
        })
    }

    fn id(&self, NodeObservation { node, it }: NodeObservation) -> String {
        event_id(self.rosters, self.seal.version_of_log(node), node, it.position)
    }

    fn show(&self, tuple: &Tuple) -> String {
        self.program.show(tuple, self.roster)
    }

    fn sentence(&self, tuple: &Tuple) -> Option<String> {
        self.program.sentence(tuple, self.roster)
    }
}
