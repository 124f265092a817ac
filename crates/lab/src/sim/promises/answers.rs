//! A run's answers beside its ground truth: all that it takes to judge what they show.

use std::collections::BTreeSet;

use inquest_check::Answer;
use inquest_roster::NodeId;

use super::falsehoods::{Falsehood, falsehoods};
use super::{Finding, leads, lies_have_names, no_false_green, no_silent_gaps, past_holds_still};
use crate::sim::Violation;
use crate::sim::asking::Asked;
use crate::sim::truth::Truth;

pub(in crate::sim) struct Answers<'a> {
    pub truth: &'a Truth<'a>,
    /// Nodes whose disk was wiped, rolled back or damaged.
    pub damaged: &'a BTreeSet<NodeId>,
    pub(super) all: Vec<Judged<'a>>,
}

pub(super) struct Judged<'a> {
    pub asked: &'a Asked,
    pub answer: &'a Answer,
    pub falsehoods: Vec<Falsehood>,
}

impl<'a> Answers<'a> {
    pub fn new(truth: &'a Truth<'a>, damaged: &'a BTreeSet<NodeId>, asked: &'a [Asked]) -> Self {
        let judge = |asked: &'a Asked| {
            let answer = &asked.verdict.answer;
            Judged { asked, answer, falsehoods: falsehoods(truth, asked) }
        };
        Self { truth, damaged, all: asked.iter().map(judge).collect() }
    }

    pub fn violations(&self) -> Vec<Violation> {
        let mut found = self.each("no false green", no_false_green::check);
        found.extend(self.each("no false green", leads::check));
        found.extend(self.each("lies have names", lies_have_names::in_answer));
        found.extend(self.each("the past holds still", past_holds_still::in_answer));
        found.extend(self.each("no silent gaps", no_silent_gaps::only_fills_in));
        found
    }

    /// Where nobody has lied and nothing has failed, every answer is complete and all verified.
    pub fn unclean(&self) -> Vec<Violation> {
        self.each("no silent gaps", |_, judged| {
            let finding = Finding::new("it", "is not clean, although nobody lied");
            Vec::from_iter((!judged.answer.is_clean()).then_some(finding))
        })
    }

    /// The liars of which an answer showed something false.
    pub fn touched(&self) -> BTreeSet<NodeId> {
        let shown = self.all.iter().flat_map(|it| &it.falsehoods);
        let nodes = shown.filter(|it| it.is_vouched || !it.is_behind_a_gap).map(|it| it.node);
        nodes.filter(|node| self.truth.liars.contains(node)).collect()
    }

    pub fn named(&self) -> BTreeSet<NodeId> {
        let faults = self.all.iter().flat_map(|it| &it.answer.faults);
        faults.filter_map(|fault| self.node(&fault.node)).collect()
    }

    /// Runs `check` on each answer, and keeps the first finding of each kind.
    pub(super) fn each(
        &self,
        promise: &'static str,
        check: impl Fn(&Self, &Judged) -> Vec<Finding>,
    ) -> Vec<Violation> {
        let mut found = Vec::new();
        for judged @ Judged { asked, answer, .. } in &self.all {
            let mut kinds = BTreeSet::new();
            for Finding { subject, what } in check(self, judged) {
                let (number, verb) = (asked.number, &answer.question.verb);
                let detail = format!("question {number} ({verb}): {subject} {what}");
                if kinds.insert(what.clone()) {
                    tracing::debug!("{detail}: {}", outline(answer));
                    found.push(Violation { promise, kind: what, detail });
                }
            }
        }
        found
    }

    /// The first complete answer to a question.
    pub(super) fn complete_answer(&self, number: usize) -> Option<&Judged<'a>> {
        self.all.iter().find(|judged| judged.asked.number == number && judged.answer.complete)
    }

    pub(super) fn node(&self, name: &str) -> Option<NodeId> {
        self.truth.cluster.roster().find(name).ok()
    }

    pub(super) fn names(&self, answer: &Answer, node: NodeId) -> bool {
        answer.faults.iter().any(|fault| self.node(&fault.node) == Some(node))
    }
}

/// The answer with a line for each vertex.
pub(super) fn outline(answer: &Answer) -> String {
    let head = Answer { vertices: Vec::new(), ..answer.clone() };
    let lines = std::iter::once(serde_json::to_string(&head));
    let lines = lines.chain(answer.vertices.iter().map(serde_json::to_string));
    lines.flatten().collect::<Vec<_>>().join("\n    ")
}
