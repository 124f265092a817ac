//! One checker for each promise. Each returns the ways in which a run broke it.

mod answers;
mod falsehoods;
mod leads;
mod lies_have_names;
mod no_false_green;
mod no_silent_gaps;
mod past_holds_still;
mod recorded_stays;
mod rollbacks;
#[cfg(test)]
mod tests;

use inquest_check::{Certified, Fault, FaultKind, LostSpan, lost_spans};
use inquest_roster::{NodeId, Time};

pub(super) use self::answers::Answers;
pub(super) use self::lies_have_names::EXPOSURE_LIMIT_MS;
pub(crate) use self::past_holds_still::other_statuses;
use super::asking::Asked;
use super::truth::Truth;
use super::world::World;
use super::{Tally, Violation};
use crate::lies::Told;

type Checker = fn(&Case) -> Vec<String>;

/// Those that judge the fleet, and not one answer.
const CHECKERS: [(&str, Checker); 6] = [
    ("recorded stays", recorded_stays::check),
    ("lies have names", lies_have_names::check),
    ("the past holds still", past_holds_still::check),
    ("no silent gaps", no_silent_gaps::needless_doubts),
    ("progress", |case| case.world.history.stalls.clone()),
    ("correct nodes obey the rules", correct_nodes_obey),
];

/// A finished run, with its ground truth.
pub(super) struct Case<'a> {
    world: &'a World,
    seal: &'a Certified,
    truth: &'a Truth<'a>,
    answers: Answers<'a>,
    /// When the last fault ended.
    healed: Time,
    /// The published evidence that checks, and when it came.
    proven: Vec<(Time, Fault)>,
}

/// What is wrong with one part of an answer.
struct Finding {
    subject: String,
    /// Names no node and no record, so that like findings can be counted.
    what: String,
}

impl Finding {
    fn new(subject: impl Into<String>, what: impl Into<String>) -> Self {
        Self { subject: subject.into(), what: what.into() }
    }
}

impl<'a> Case<'a> {
    pub fn new(
        world: &'a World,
        seal: &'a Certified,
        truth: &'a Truth<'a>,
        asked: &'a [Asked],
        healed: Time,
    ) -> Self {
        let published = world.history.published.iter();
        let proven = published
            .filter_map(|(time, _, evidence)| Some((*time, evidence.verify(&world.cluster).ok()?)));
        let answers = Answers::new(truth, &world.history.damaged, asked);
        Self { world, seal, truth, answers, healed, proven: proven.collect() }
    }

    /// The answers from `before_rollback` are of a history that was lost.
    pub fn violations(&self, before_rollback: &[Asked]) -> Vec<Violation> {
        let mut found = self.answers.violations();
        found.extend(self.answers.each("no silent gaps", |_, it| no_silent_gaps::check(self, it)));
        found.extend(self.answers.each("the past holds still", |answers, it| {
            past_holds_still::across_a_rollback(answers, before_rollback, it)
        }));
        for (promise, check) in CHECKERS {
            found.extend(check(self).into_iter().map(|it| Violation::of_the_fleet(promise, it)));
        }
        found
    }

    fn lost_spans(&self, node: NodeId) -> impl Iterator<Item = LostSpan> {
        lost_spans(node, self.world.cluster.rosters().doubts(), self.seal)
    }

    pub fn tally(&self) -> Tally {
        let answers = || self.answers.all.iter().map(|judged| judged.answer);
        let liars: Vec<_> =
            self.world.nodes().filter(|&node| !self.told(node).is_empty()).collect();
        let count = |holds: &dyn Fn(NodeId) -> bool| {
            liars.iter().filter(|&&node| holds(node)).count() as u64
        };
        let (touched, named) = (self.answers.touched(), self.answers.named());
        Tally {
            runs: 1,
            lies: liars.iter().map(|&node| self.told(node).len() as u64).sum(),
            liars: liars.len() as u64,
            touched: count(&|node| touched.contains(&node)),
            named: count(&|node| named.contains(&node)),
            exposed: count(&|node| self.exposed_at(node).is_some()),
            answers: answers().count() as u64,
            complete: answers().filter(|answer| answer.complete).count() as u64,
            vertices: answers().map(|answer| answer.vertices.len() as u64).sum(),
            confirmed_writes: self.world.history.confirmed.len() as u64,
        }
    }

    fn told(&self, node: NodeId) -> Vec<Told> {
        let lives = self.world.hosts[node.index()].liar.iter().flat_map(|liar| &liar.lives);
        lives.flat_map(|life| life.told()).collect()
    }

    /// When evidence against the node was first published, with no question asked.
    fn exposed_at(&self, node: NodeId) -> Option<Time> {
        self.proven
            .iter()
            .find(|(_, fault)| fault.node == node && fault.kind == FaultKind::Lied)
            .map(|(time, _)| *time)
    }
}

/// The engine and the truth's evaluator check each other, on every record of every correct node.
fn correct_nodes_obey(case: &Case) -> Vec<String> {
    let departure = |node: NodeId| {
        let what = case.truth.comparison(node).first_departure()?;
        Some(format!("r-{}{what}", node.0))
    };
    // One that has lost the end of its log takes that time for an absence.
    let false_absence = |node: NodeId| {
        let position = case.truth.false_absence(node)?;
        let has_lost_data = case.world.history.damaged.contains(&node);
        (!has_lost_data)
            .then(|| format!("r-{}@{position} is an absence in which it signed", node.0))
    };
    case.world.correct_nodes().filter_map(|node| departure(node).or(false_absence(node))).collect()
}
