//! One checker for each promise. Each returns the ways in which a run broke it.

mod lies_have_names;
mod no_false_green;
mod no_silent_gaps;
mod past_holds_still;
mod recorded_stays;

use std::collections::{BTreeMap, BTreeSet};

use inquest_check::answer::{Kind, Vertex};
use inquest_check::{Answer, Certified, Fault, FaultKind};
use inquest_log::{Entry, Key, Record, ResetReason};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Kind as TableKind, Tuple};

pub(super) use self::lies_have_names::EXPOSURE_LIMIT_MS;
use super::asking::Asked;
use super::truth::Truth;
use super::world::World;
use super::{Tally, Violation};
use crate::lies::{Kind as LieKind, Told};

type Checker = fn(&Case) -> Vec<String>;

const CHECKERS: [(&str, Checker); 6] = [
    ("recorded stays", recorded_stays::check),
    ("no false green", no_false_green::check),
    ("lies have names", lies_have_names::check),
    ("the past holds still", past_holds_still::check),
    ("no silent gaps", no_silent_gaps::check),
    ("progress", |case| case.world.history.stalls.clone()),
];

/// A finished run, with its ground truth.
pub(super) struct Case<'a> {
    world: &'a World,
    seal: &'a Certified,
    truth: &'a Truth,
    asked: &'a [Asked],
    /// When the last fault ended.
    healed: Time,
    /// For each record of a liar that an answer shows: what is wrong with it.
    shown: BTreeMap<(NodeId, Position), Falsehood>,
    /// The published evidence that checks, and when it came.
    proven: Vec<(Time, Fault)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Falsehood {
    None,
    /// Its causes are real, but a correct node would have logged something else.
    Departs,
    /// A correct node would hold the same on the same support, but its other pointers are false.
    Miscited,
    Fabricated,
}

pub(super) fn no_seal() -> Violation {
    Violation { promise: "progress", detail: "there never was a seal".into() }
}

impl<'a> Case<'a> {
    pub fn new(
        world: &'a World,
        seal: &'a Certified,
        truth: &'a Truth,
        asked: &'a [Asked],
        healed: Time,
    ) -> Self {
        let published = world.history.published.iter();
        let proven = published
            .filter_map(|(time, _, evidence)| Some((*time, evidence.verify(&world.cluster).ok()?)));
        let mut case = Self {
            world,
            seal,
            truth,
            asked,
            healed,
            shown: BTreeMap::new(),
            proven: proven.collect(),
        };
        let vertices = asked.iter().flat_map(|asked| &asked.verdict.answer.vertices);
        let records: BTreeSet<_> = vertices.filter_map(|vertex| case.record_of(vertex)).collect();
        for (node, position) in records.into_iter().filter(|&(node, _)| world.is_liar(node)) {
            let is_derived = truth
                .event(node, position)
                .is_some_and(|event| matches!(event.cause, Cause::Rule { .. }));
            let falsehood = if is_derived && case.hid_own_word(node) {
                if truth.follows(node, position) { Falsehood::None } else { Falsehood::Fabricated }
            } else if truth.is_fabricated(node, position) {
                let is_right = is_derived
                    && truth.is_supported(node, position)
                    && !truth.departs(node, position);
                if is_right { Falsehood::Miscited } else { Falsehood::Fabricated }
            } else if truth.departs(node, position) {
                Falsehood::Departs
            } else {
                Falsehood::None
            };
            case.shown.insert((node, position), falsehood);
        }
        case
    }

    pub fn violations(&self) -> Vec<Violation> {
        let broken = |&(promise, check): &(&'static str, Checker)| {
            check(self).into_iter().map(move |detail| Violation { promise, detail })
        };
        CHECKERS.iter().flat_map(broken).collect()
    }

    pub fn tally(&self) -> Tally {
        let answers = || self.asked.iter().map(|asked| &asked.verdict.answer);
        let liars: Vec<_> =
            self.world.nodes().filter(|&node| !self.told(node).is_empty()).collect();
        let count = |holds: &dyn Fn(NodeId) -> bool| {
            liars.iter().filter(|&&node| holds(node)).count() as u64
        };
        let is_named = |node| answers().any(|answer| self.names(answer, node));
        Tally {
            runs: 1,
            lies: liars.iter().map(|&node| self.told(node).len() as u64).sum(),
            liars: liars.len() as u64,
            touched: count(&|node| {
                is_named(node)
                    || self
                        .shown
                        .iter()
                        .any(|(&(shown, _), &is)| shown == node && is != Falsehood::None)
            }),
            named: count(&is_named),
            exposed: count(&|node| self.exposed_at(node).is_some()),
            answers: answers().count() as u64,
            complete: answers().filter(|answer| answer.complete).count() as u64,
            vertices: answers().map(|answer| answer.vertices.len() as u64).sum(),
            confirmed_writes: self.world.history.confirmed.len() as u64,
        }
    }

    /// The first complete answer to a question.
    fn complete_answer(&self, number: usize) -> Option<&'a Answer> {
        let answers = self.asked.iter().filter(|asked| asked.number == number);
        answers.map(|asked| &asked.verdict.answer).find(|answer| answer.complete)
    }

    fn told(&self, node: NodeId) -> Vec<Told> {
        let lives = self.world.hosts[node.index()].liar.iter().flat_map(|liar| &liar.lives);
        lives.flat_map(|life| life.told()).collect()
    }

    /// Whether the node tampered with its own inputs or choices. How long those stood is its own
    /// word, so only a replay can fault what rests on them.
    fn hid_own_word(&self, node: NodeId) -> bool {
        let is_own = |key: &Key| {
            let table = self.world.cluster.latest_program().table(Tuple::new(key, &[]).table());
            table.is_some_and(|table| matches!(table.kind, TableKind::Input | TableKind::Choice))
        };
        // What is only kept out of the index leaves the state when a restart reads that index.
        let is_restart =
            |it: &Record| matches!(it.entry, Entry::Reset { reason: ResetReason::Restarted, .. });
        let log = &self.truth.logs[node.index()];
        let restarted = log.iter().rfind(|it| is_restart(it)).map(|it| it.position);
        self.told(node).iter().any(|told| {
            let is_lost = told.kind == LieKind::FalseSnapshot && told.position < restarted;
            (told.kind == LieKind::Random || is_lost) && told.key.as_ref().is_some_and(is_own)
        })
    }

    /// When evidence against the node was first published, with no question asked.
    fn exposed_at(&self, node: NodeId) -> Option<Time> {
        self.proven
            .iter()
            .find(|(_, fault)| fault.node == node && fault.kind == FaultKind::Lied)
            .map(|(time, _)| *time)
    }

    fn node(&self, name: &str) -> Option<NodeId> {
        self.world.cluster.roster().find(name).ok()
    }

    /// The record that a vertex stands for. Absences stand for none.
    fn record_of(&self, vertex: &Vertex) -> Option<(NodeId, Position)> {
        let (name, position) = vertex.id.split_once('@')?;
        Some((self.node(name)?, position.parse().ok()?))
    }

    /// A standing leaf says that a record stood, not that it was the best when it was made. It
    /// shows no rule and no trigger either. Any other vertex answers for all of its record.
    fn falsehood(&self, vertex: &Vertex) -> Falsehood {
        match self.record_of(vertex).and_then(|record| self.shown.get(&record)) {
            Some(Falsehood::Departs | Falsehood::Miscited) if vertex.kind == Kind::Standing => {
                Falsehood::None
            }
            Some(Falsehood::Miscited) => Falsehood::Fabricated,
            shown => shown.copied().unwrap_or(Falsehood::None),
        }
    }

    fn names(&self, answer: &Answer, node: NodeId) -> bool {
        answer.faults.iter().any(|fault| self.node(&fault.node) == Some(node))
    }
}

/// Runs `check` on each answer, and says which question each finding is about.
fn each_answer(case: &Case, check: impl Fn(&Asked, &Answer, &mut Vec<String>)) -> Vec<String> {
    let mut found = Vec::new();
    for asked in case.asked {
        let (answer, mut findings) = (&asked.verdict.answer, Vec::new());
        check(asked, answer, &mut findings);
        if let Some(finding) = findings.first() {
            tracing::debug!(
                "{finding}: {}",
                serde_json::to_string_pretty(answer).unwrap_or_default()
            );
            found.push(format!("question {} ({}): {finding}", asked.number, answer.question.verb));
        }
    }
    found
}
