//! Which of a why-not's obstacles are its causes, and so what its outcome is.
//!
//! Most of what a why-not meets is absent for no reason worth telling: every node but one never
//! originated a prefix. So obstacles have ranks, and only those of the best rank are causes.

use inquest_rules::{Pattern, Type, Value};
use itertools::Itertools;

use crate::Subject;
use crate::answer::Outcome;
use crate::verdict::graph::{Body, Graph, Id, Trust};
use crate::verdict::trust::is_self_reported;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::verdict) enum Reason {
    /// The thing existed, and got no further than here.
    Stopped(Outcome),
    /// An absent input that alone kept a rule from passing the thing on.
    Unmet {
        was_held: bool,
    },
    /// The record that ended the last match. The vertex `by` set that off, and still stands.
    Ended {
        outcome: Outcome,
        by: Option<usize>,
    },
    /// The same, but what set it off has been undone.
    Undone,
    /// The retraction of an input or a choice that is needed.
    Withdrawn,
    NotChosen,
    /// An input or a choice that holds up a tuple.
    Holds,
    /// An absence for which a rule's condition was false.
    Condition,
    /// An input at a node that nothing leads to.
    Unreachable,
    NeverGiven,
}

/// Best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Stopped,
    /// What ended it, where nothing else can have repaired that.
    Ended,
    Unmet,
    Lacking,
    /// What ended it, although a retry may have made up for that since.
    EndedOnce,
    Condition,
    Unreachable,
    /// From here on, it is the reason only if nothing was hidden.
    Undone,
    NoSubject,
    NoSource,
    /// An input that names a node, such as a link, and that was never given.
    NoPath,
}

impl Graph<'_> {
    pub(in crate::verdict) fn outcome(&self) -> Option<Outcome> {
        if !matches!(self.question.subject, Subject::WhyNot { .. } | Subject::WhyStill { .. }) {
            return None;
        }
        let is_trusted = |&(outcome, at): &(Outcome, usize)| {
            matches!(outcome, Outcome::NeverSent | Outcome::Happened)
                || self.vertices[at].trust == Trust::Verified
        };
        // With no obstacle at all, what a rule needs was never there at one time.
        let otherwise = if self.is_doubted() { Outcome::Unknown } else { Outcome::Filtered };
        Some(self.reasons().into_iter().find(is_trusted).map_or(otherwise, |(outcome, _)| outcome))
    }

    /// The vertices that are the reasons for the absence, the most direct first.
    pub(in crate::verdict) fn reasons(&self) -> Vec<(Outcome, usize)> {
        let subject = self.subject();
        let endings = self.obstacles.iter().filter_map(|(reason, _)| match reason {
            Reason::Ended { by, .. } => *by,
            _ => None,
        });
        let endings: Vec<_> = endings.collect();
        let ranked = self.obstacles.iter().filter_map(|&(reason, at)| {
            let (rank, outcome) = self.rank(reason, at, &endings, &subject)?;
            let is_aside = match reason {
                Reason::Withdrawn | Reason::Holds => !self.mentions(at, &subject),
                Reason::Ended { by: Some(by), .. } => !self.mentions(by, &subject),
                _ => reason == Reason::NotChosen,
            };
            let order = (rank, !endings.contains(&at), is_aside, reason == Reason::NotChosen);
            Some((order, reason, outcome, at))
        });
        let ranked: Vec<_> = ranked.sorted_by_key(|&(order, ..)| order).collect();
        let best = ranked.first().map(|&((rank, ..), ..)| rank);
        if best >= Some(Rank::Undone) && self.is_doubted() {
            return Vec::new();
        }
        // Beside a filter, what ended the last match counts only if it is still what is lacking.
        let is_shown =
            |rank, reason| Some(rank) == best || (rank, reason) == (Rank::Ended, Reason::Withdrawn);
        let shown = ranked.into_iter().filter(|&((rank, ..), reason, ..)| is_shown(rank, reason));
        // One absent key is one cause, whichever values were wanted of it.
        let key = |&(_, at): &(Outcome, usize)| match &self.vertices[at].id {
            Id::Absent(node, pattern) => Id::Absent(*node, Box::new(pattern.keys_only())),
            other => other.clone(),
        };
        shown.map(|(.., outcome, at)| (outcome, at)).unique_by(key).collect()
    }

    /// The absences under which a gap or a fault may hide a cause. A route that is explained by one
    /// way to its origin does not need all of the others.
    pub(in crate::verdict) fn open_absences(&self) -> Vec<usize> {
        let program = self.cluster.latest_program();
        let is_recursive = self.asked_about().is_none_or(|it| program.is_recursive(it.table()));
        let is_open = !is_recursive || self.outcome() == Some(Outcome::Unknown);
        let is_absence = |&at: &usize| matches!(self.vertices[at].body, Body::Absence);
        (0..self.vertices.len()).filter(|_| is_open).filter(is_absence).collect()
    }

    /// The rules, and not a liar's word, led to each obstacle. So one that only a doubted absence
    /// links to the question is still a lead.
    pub(in crate::verdict) fn keep_as_leads(&mut self, connected: &[bool]) {
        let is_lead = |&at: &usize| {
            let is_given = self.step_at(at).is_some_and(|it| is_self_reported(&it.record.entry));
            is_given && !connected[at] && self.vertices[at].trust == Trust::Verified
        };
        let trails = self.reasons().into_iter().filter_map(|(_, at)| self.trails.from.get(&at));
        let sound = trails.filter(|trail| self.first_doubt(trail).is_none());
        let leads: Vec<_> = sound.flatten().copied().filter(is_lead).collect();
        self.trails.leads.extend(leads);
    }

    /// Call this once the absent inputs are expanded, and so have their retractions.
    pub(super) fn settle_unmet(&mut self) {
        for index in 0..self.obstacles.len() {
            let (Reason::Unmet { .. }, at) = self.obstacles[index] else { continue };
            if let Some(&retraction) = self.vertices[at].next.first() {
                self.obstacles[index] = (Reason::Stopped(Outcome::Withdrawn), retraction);
            }
        }
    }

    /// Whether an input's vertex is about the thing that was asked for, as an origin is and a link
    /// is not.
    pub(super) fn is_on_subject(&self, at: usize) -> bool {
        self.root == Some(at) || self.mentions(at, &self.subject())
    }

    fn rank(
        &self,
        reason: Reason,
        at: usize,
        endings: &[usize],
        subject: &[Value],
    ) -> Option<(Rank, Outcome)> {
        let not_given =
            self.unsearched.map_or(Outcome::NeverOriginated, |_| Outcome::NotOriginated);
        let program = self.cluster.latest_program();
        Some(match reason {
            Reason::Stopped(outcome) => (Rank::Stopped, outcome),
            Reason::Unmet { was_held: true } => return None,
            Reason::Unmet { was_held: false } => (Rank::Unmet, Outcome::Filtered),
            Reason::Ended { outcome, by } => {
                let is_final = by.is_some() && program.is_recursive(self.asked_about()?.table());
                (if is_final { Rank::Ended } else { Rank::EndedOnce }, outcome)
            }
            Reason::Undone => (Rank::Undone, Outcome::Withdrawn),
            Reason::Withdrawn if endings.contains(&at) => (Rank::Ended, Outcome::Withdrawn),
            Reason::Withdrawn => (Rank::Lacking, Outcome::Withdrawn),
            Reason::NotChosen => (Rank::Lacking, Outcome::NotChosen),
            Reason::Holds => (Rank::Lacking, Outcome::NeverRetracted),
            Reason::Condition => (Rank::Condition, Outcome::Filtered),
            Reason::Unreachable => (Rank::Unreachable, Outcome::Unreachable),
            Reason::NeverGiven if self.root == Some(at) || self.mentions(at, subject) => {
                (Rank::NoSubject, not_given)
            }
            Reason::NeverGiven => {
                let Id::Absent(_, input) = &self.vertices[at].id else { return None };
                match program.table(input.table())?.columns.iter().any(|it| it.ty == Type::Node) {
                    true => (Rank::NoPath, Outcome::Filtered),
                    false => (Rank::NoSource, not_given),
                }
            }
        })
    }

    fn is_doubted(&self) -> bool {
        !self.gaps.is_empty() || self.vertices.iter().any(|it| it.trust != Trust::Verified)
    }

    fn asked_about(&self) -> Option<&Pattern> {
        match &self.vertices[self.root?].id {
            Id::Absent(_, pattern) | Id::Still(_, pattern) => Some(pattern),
            _ => None,
        }
    }

    /// The values in the key that was asked about, such as a prefix or a job. A node is one only if
    /// nothing else is, and a message's peer never is.
    fn subject(&self) -> Vec<Value> {
        let Some(asked) = self.asked_about() else { return Vec::new() };
        let values = self.cluster.latest_program().pattern_values(&asked.keys_only()).into_iter();
        let values = values.skip(usize::from(asked.is_message())).flatten();
        let (nodes, things): (Vec<_>, Vec<_>) = values.partition(|it| it.ty() == Type::Node);
        if things.is_empty() { nodes } else { things }
    }

    fn mentions(&self, at: usize, subject: &[Value]) -> bool {
        let (program, vertex) = (self.cluster.latest_program(), &self.vertices[at]);
        let values = match (&vertex.id, &vertex.body) {
            (Id::Absent(_, pattern), _) => program.pattern_values(pattern),
            (_, Body::Step(step)) => {
                step.record.entry.event().map(|it| program.values(&it.tuple)).unwrap_or_default()
            }
            _ => Vec::new(),
        };
        values.iter().flatten().any(|value| subject.contains(value))
    }
}
