//! Why-not: absences explained by other absences, across nodes, down to what stood in the way.

use foldhash::HashSet;
use inquest_log::Record;
use inquest_roster::{NodeId, Position};
use inquest_rules::{Kind, Pattern, Value};

use super::graph::{Body, Graph, Id, Trust};
use crate::answer::Outcome;
use crate::queries::{Absence, Finding, Hindrance};
use crate::view::message_in;
use crate::{LogQuery, Task};

/// How many unreceived sends of one peer are shown.
const MAX_IN_FLIGHT: usize = 4;

impl<'w> Graph<'w> {
    pub fn start_absent(&mut self, node: NodeId, pattern: &'w Pattern) -> Option<()> {
        // Asked for together, so that all travel in the first request.
        self.find(node, &Task::Query(LogQuery::Removal(Box::new(pattern.clone()))));
        let later = self.find(node, &Task::Query(LogQuery::Later(Box::new(pattern.clone()))));
        let absence = self.absence(node, pattern, None)?;
        if let Some(held) = absence.held.first() {
            self.happened(node, held)?;
            return Some(());
        }
        if let Some(Ok(Finding::Later(Some(change)))) = later {
            self.nearest.push((node, change));
        }
        self.root =
            Some(self.add(Id::Absent(node, Box::new(pattern.clone())), Body::Absence, None));
        Some(())
    }

    pub fn start_still(&mut self, node: NodeId, pattern: &Pattern) -> Option<()> {
        let state = self.state(node, pattern, None)?;
        if let Some(removal) = &state.removal {
            return self.happened(node, removal);
        }
        let root = self.add(Id::Still(node, Box::new(pattern.clone())), Body::Absence, None);
        self.root = Some(root);
        self.obstacles.extend(state.held.is_empty().then_some((Outcome::NeverHeld, root)));
        Some(())
    }

    pub fn expand_absent(&mut self, at: usize, node: NodeId, pattern: &Pattern) {
        let Some(absence) = self.absence(node, pattern, Some(at)) else { return };
        self.vertices[at].trust = self.verify_span(
            node,
            pattern,
            self.question.scope.from,
            self.question.scope.to,
            Some(at),
        );
        self.unsearched = self.unsearched.max(absence.unsearched);
        let mut notes = Vec::new();
        notes.extend((!absence.held.is_empty()).then(|| "for part of the window".to_owned()));
        if pattern.is_outgoing() && matches!(self.vertices[at].trust, Trust::Faulty(_)) {
            self.obstacles.push((Outcome::NeverSent, at));
        }
        for hindrance in &absence.hindrances {
            match hindrance {
                Hindrance::Missing(missing) => self.absent_cause(at, node, missing),
                Hindrance::Retracted(input) => self.retracted.push((at, input)),
                Hindrance::Blocked { by } => self.blocked(at, node, *by, Outcome::Filtered),
                Hindrance::Outranked { by, decided_by } => {
                    notes.push(format!("it lost on {decided_by}"));
                    self.blocked(at, node, *by, Outcome::LostSelection);
                }
                Hindrance::Condition { text, .. } => notes.push(format!("`{text}` did not hold")),
                Hindrance::Pending if matches!(self.vertices[at].trust, Trust::Faulty(_)) => {}
                Hindrance::Pending => {
                    notes.push("it waited for the end of a tick".to_owned());
                    let too_late = absence.held.is_empty();
                    self.obstacles.extend(too_late.then_some((Outcome::SentNotReceived, at)));
                }
            }
        }
        for (peer, sent) in &absence.senders {
            self.absent_cause(at, *peer, sent);
            self.unreceived(at, absence, *peer, sent);
        }
        let given = absence.is_given;
        if (given || self.root == Some(at))
            && let Some(removal) = self.removal(node, pattern, at)
        {
            self.blocked(at, node, removal, Outcome::Withdrawn);
        } else if given && absence.hindrances.is_empty() {
            self.obstacles.push((Outcome::NeverOriginated, at));
        }
        self.vertices[at].note = (!notes.is_empty()).then(|| notes.join("; "));
    }

    /// A retracted input that names another node, as a link does, is not the reason if the same
    /// absence is shown there. A gap can hide that absence, so the input is a vertex either way,
    /// and only its place among the obstacles depends on it.
    pub fn follow_retracted(&mut self) {
        let retracted = std::mem::take(&mut self.retracted).into_iter();
        let (idle, telling): (Vec<_>, Vec<_>) =
            retracted.partition(|&(at, input)| self.is_lacked_beyond(at, input));
        self.follow_inputs(telling);
        let obstacles = self.obstacles.len();
        self.follow_inputs(idle);
        self.obstacles.truncate(obstacles);
    }

    fn follow_inputs(&mut self, inputs: Vec<(usize, &Pattern)>) {
        let first = self.vertices.len();
        for (at, input) in inputs {
            self.absent_cause(at, self.vertices[at].id.node(), input);
        }
        self.expand_from(first);
    }

    /// Whether a node that `input` names is shown to lack what the vertex `at` lacks.
    fn is_lacked_beyond(&self, at: usize, input: &Pattern) -> bool {
        let Id::Absent(_, absent) = &self.vertices[at].id else { return false };
        let values = self.cluster.latest_program().pattern_values(input);
        values.iter().flatten().any(|value| {
            matches!(value, Value::Node(other) if self.has(&Id::Absent(*other, absent.clone())))
        })
    }

    pub fn expand_still(&mut self, at: usize, node: NodeId, pattern: &Pattern) {
        let trust = self.verify_span(
            node,
            pattern,
            self.question.scope.to,
            self.question.scope.to,
            Some(at),
        );
        let Some(state) = self.state(node, pattern, Some(at)) else {
            self.vertices[at].trust = Trust::unverified("its state could not be checked");
            return;
        };
        self.vertices[at].trust = trust;
        if pattern.is_outgoing() && matches!(self.vertices[at].trust, Trust::Faulty(_)) {
            self.obstacles.push((Outcome::NeverSent, at));
        }
        for support in &state.supports {
            self.still_cause(at, node, support);
        }
        for record in state.held.iter().take(MAX_IN_FLIGHT) {
            let Some(event) = record.entry.event() else { continue };
            let program = self.cluster.latest_program();
            if matches!(self.kind_of(pattern), Some(Kind::Input | Kind::Choice)) {
                self.blocked(at, node, record.position, Outcome::NeverRetracted);
            } else if message_in(record).is_some()
                && self.cluster.roster().member(event.tuple.peer()).is_some()
                && let Some(belief) = program.pattern_of_key(event.tuple.key())
            {
                self.still_cause(at, event.tuple.peer(), &belief.mirrored(node));
            }
        }
    }

    fn happened(&mut self, node: NodeId, record: &Record) -> Option<()> {
        self.root = self.record(node, record.position, None);
        self.obstacles.push((Outcome::Happened, self.root?));
        Some(())
    }

    fn absence(
        &mut self,
        node: NodeId,
        keys: &Pattern,
        under: Option<usize>,
    ) -> Option<&'w Absence> {
        match self.query(node, LogQuery::Absence(Box::new(keys.clone())), under)? {
            Finding::Absence(absence) => Some(absence),
            _ => None,
        }
    }

    fn removal(&mut self, node: NodeId, pattern: &Pattern, under: usize) -> Option<Position> {
        match self.query(node, LogQuery::Removal(Box::new(pattern.clone())), Some(under))? {
            Finding::Removal(removal) => {
                self.unsearched = self.unsearched.max(removal.unsearched);
                removal.position
            }
            _ => None,
        }
    }

    fn absent_cause(&mut self, at: usize, node: NodeId, pattern: &Pattern) {
        if self.absence(node, pattern, Some(at)).is_some_and(|absence| absence.ever_absent) {
            self.deeper(at, Id::Absent(node, Box::new(pattern.clone())));
        }
    }

    fn still_cause(&mut self, at: usize, node: NodeId, pattern: &Pattern) {
        let Some(state) = self.state(node, pattern, Some(at)) else { return };
        match &state.removal {
            _ if !state.held.is_empty() => {
                self.deeper(at, Id::Still(node, Box::new(pattern.clone())))
            }
            Some(withdrawal) => {
                let leaf = self.in_flight(at, node, withdrawal);
                self.obstacles.extend(leaf.map(|leaf| (Outcome::SentNotReceived, leaf)));
            }
            None => {}
        }
    }

    /// Absences explain one another in circles. Only edges that lead away from the question are
    /// kept, so that the explanation has none.
    fn deeper(&mut self, at: usize, id: Id) {
        let cause = self.add(id, Body::Absence, Some(at));
        if self.vertices[cause].depth > self.vertices[at].depth {
            self.vertices[at].next.push(cause);
        }
    }

    fn blocked(&mut self, at: usize, node: NodeId, by: Position, outcome: Outcome) {
        if let Some(cause) = self.record(node, by, Some(at)) {
            self.vertices[at].next.push(cause);
            self.obstacles.push((outcome, cause));
        }
    }

    /// The sends of `peer` that stood during the window and that the absent belief never reflected.
    fn unreceived(&mut self, at: usize, belief: &'w Absence, peer: NodeId, sent: &Pattern) {
        let node = self.vertices[at].id.node();
        let Some(sends) = self.absence(peer, sent, Some(at)) else { return };
        let from_peer =
            belief.held.iter().filter_map(message_in).filter(|m| m.tuple.peer() == peer);
        let received: HashSet<_> = from_peer.map(|message| message.sent_at).collect();
        let missed = sends.held.iter().filter(|send| !received.contains(&send.position));
        for send in missed.take(MAX_IN_FLIGHT) {
            let leaf = self.in_flight(at, peer, send);
            self.obstacles.extend(leaf.map(|leaf| (Outcome::SentNotReceived, leaf)));
        }
        // A belief that went although its send stood was reset.
        if !sends.ever_absent
            && self.root != Some(at)
            && let Some(reset) = self.removal(node, &belief.pattern, at)
        {
            self.blocked(at, node, reset, Outcome::SentNotReceived);
        }
    }

    fn kind_of(&self, pattern: &Pattern) -> Option<Kind> {
        Some(self.cluster.latest_program().table(pattern.table())?.kind)
    }
}
