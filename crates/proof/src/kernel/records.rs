//! Applies the rule to each vertex, and to each claim about an interval.

use std::collections::VecDeque;

use foldhash::HashMap;
use inquest_lookups::{Finding, LogQuery, Step};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::Pattern;
use inquest_sealed::Window;
use inquest_sealed::rule::{Beliefs, Cursors, Replay, Replayed, UnknownSenders};
use inquest_sealed::view::message_out;
use itertools::Itertools;

use crate::gaps::{Gap, GapReason};
use crate::parallel::map;
use crate::prover::{Body, Doubt, DoubtKind, Id, Prover, Trust};
use crate::retry::Retry;
use crate::screen::Screened;

/// How many states are checked upstream of one tuple, or of all that one `find` lists. A job
/// that is done rests on two for each task.
const MAX_UPSTREAM: usize = 300_000;

/// The reasons of a step that contradicts its own log, where no evidence proves it.
pub(crate) const NOT_BY_THE_RULES: &str = "it is not what the rules give for the node's state";
pub(crate) const NO_EVIDENCE: &str = "it contradicts its log, but the evidence is out of reach";

/// An account of beliefs that has been compared with its sender's.
pub struct Compared<'w> {
    pub(crate) beliefs: &'w Beliefs,
    /// The first send that had not arrived by its end.
    pub(crate) waiting: Option<Position>,
    pub(crate) under: Option<usize>,
    /// The cell that it is part of, in place of a vertex.
    pub cell: Option<usize>,
}

/// A node's keys at a time.
type State = (NodeId, Pattern, Time);

#[derive(Default)]
pub(super) struct Ledger {
    /// The states that have been checked upstream of another.
    upstream: HashMap<State, Trust>,
    /// For each node at which one of those was read, whether any contradicts its log.
    pub has_false_state: HashMap<NodeId, bool>,
}

impl<'w> Prover<'w> {
    /// The states that [`Self::verify_upstream`] has checked.
    pub fn upstream(&self) -> &HashMap<State, Trust> {
        &self.ledger.records.upstream
    }

    /// Checks the records among the vertices from `first` on.
    pub fn check_records(&mut self, first: usize) {
        self.open_blocks(first);
        for at in first..self.vertices.len() {
            let Body::Step(step) = self.vertices[at].body else { continue };
            if self.vertices[at].trust == Trust::Verified {
                continue;
            }
            match self.verify_in_cell(at, step) {
                Some(trust) => self.vertices[at].trust.settle(trust),
                None => self.check_alone(at),
            }
        }
    }

    pub(crate) fn check_alone(&mut self, at: usize) {
        let Some(step) = self.step_at(at) else { return };
        let node = self.vertices[at].id.node();
        let retry = || Retry::Record(node, step.record.position);
        let trust = self.or_retry(retry, |it| it.verify_record(at, step));
        self.vertices[at].trust.settle(trust);
    }

    /// Any message may be delayed, so one in flight is as true as its send.
    pub(crate) fn check_in_flight(&mut self, at: usize) {
        let Id::InFlight(sender, position) = self.vertices[at].id else { return };
        let trust = match self.query(sender, LogQuery::step(position), Some(at)) {
            Some(Finding::Step(send)) if self.is_message_of(at, send) => {
                self.verify_record(at, send)
            }
            Some(_) => Trust::unverified("it is not what was sent"),
            None => Trust::unverified("its send could not be read"),
        };
        self.vertices[at].trust.settle(trust);
    }

    fn is_message_of(&self, at: usize, Step { node, record, .. }: &Step) -> bool {
        let Body::Message { message, receiver, time } = &self.vertices[at].body else {
            return false;
        };
        message_out(*node, record).as_ref() == Some(message)
            && record.entry.event().is_some_and(|it| it.tuple.peer() == *receiver)
            && record.time == *time
    }

    /// The trust due to the node's index of `pattern`, at every instant from `from` to `to`.
    pub fn verify_span(
        &mut self,
        node: NodeId,
        pattern: &Pattern,
        from: Time,
        to: Time,
        under: Option<usize>,
    ) -> Trust {
        self.verify_replay(node, LogQuery::interval(pattern, from, to), under).0
    }

    /// The trust due to what a node held at one time, and to the sends that this rests on, all the
    /// way up. Every record may be true although a node has since kept back a withdrawal.
    pub fn verify_upstream(
        &mut self,
        node: NodeId,
        pattern: &Pattern,
        time: Time,
        under: Option<usize>,
    ) -> Trust {
        let (mut trust, mut is_cut) = (Trust::Verified, false);
        let mut queue = VecDeque::from([((node, pattern.keys_only(), time), None)]);
        let (mut resting_on, mut doubted) = (HashMap::<_, Vec<_>>::default(), Vec::new());
        let mut left_in_level = 0;
        while !queue.is_empty() {
            if left_in_level == 0 {
                left_in_level = queue.len();
                let new = queue
                    .iter()
                    .map(|(state, _)| state)
                    .filter(|it| !self.ledger.records.upstream.contains_key(it));
                let new = new.take(MAX_UPSTREAM.saturating_sub(self.ledger.records.upstream.len()));
                let states =
                    new.map(|(node, keys, at)| (*node, LogQuery::interval(keys, *at, *at)));
                self.screen_all(&states.collect_vec());
            }
            left_in_level -= 1;
            let Some((state, below)) = queue.pop_front() else { break };
            let holder = state.0;
            let found = match self.ledger.records.upstream.get(&state) {
                Some(known) => known.clone(),
                None if self.ledger.records.upstream.len() >= MAX_UPSTREAM => {
                    if !std::mem::replace(&mut is_cut, true) {
                        let reason = "too much lies upstream; narrow the question";
                        self.gap(holder, under, GapReason::Limit(reason));
                    }
                    Trust::listed("what it rests on is too much to follow")
                }
                None => {
                    let query = LogQuery::interval(&state.1, state.2, state.2);
                    let (found, replay) = self.verify_replay(holder, query, under);
                    self.ledger.records.upstream.insert(state.clone(), found.clone());
                    self.relied_on.insert(holder);
                    if let Some(Replay { offence, .. }) = replay {
                        *self.ledger.records.has_false_state.entry(holder).or_default() |=
                            offence.is_some();
                    }
                    let program = self.cluster.latest_program();
                    let sends = replay.into_iter().flat_map(|it| it.relied_sends(program));
                    for (peer, keys) in sends {
                        let at = self.last_state_by(peer, state.2);
                        queue.push_back(((peer, keys, at), Some(state.clone())));
                    }
                    found
                }
            };
            let passed_on = self.downstream(holder, &found);
            trust.lower_to(if holder == node { found } else { passed_on.clone() });
            match below {
                Some(below) if passed_on > Trust::Verified => doubted.push((below, passed_on)),
                Some(below) => resting_on.entry(state).or_default().push(below),
                None => {}
            }
        }
        // A state is followed only once, so whoever meets it again must find what lies above it.
        while let Some((state, doubt)) = doubted.pop() {
            let below = resting_on.remove(&state).into_iter().flatten();
            doubted.extend(below.map(|below| (below, doubt.clone())));
            self.ledger.records.upstream.entry(state).and_modify(|known| known.lower_to(doubt));
        }
        trust
    }

    /// An excluded node has no state after its log's end. Whether a belief could outlast that log, as in
    /// an absence, is checked with the belief.
    fn last_state_by(&mut self, node: NodeId, time: Time) -> Time {
        let has_ended = time == self.question.scope.to && self.stays_out(node);
        has_ended.then(|| self.sealed_until(node)).flatten().map_or(time, |end| end.min(time))
    }

    /// What the trust due to a state of `holder` leaves to the states that rest on it.
    fn downstream(&self, holder: NodeId, trust: &Trust) -> Trust {
        match trust {
            Trust::Faulty(_) => Trust::listed("what it rests on is false"),
            Trust::Unverified(Doubt { reason, kind, upstream: None })
                if *kind != DoubtKind::Listed =>
            {
                let reason =
                    format!("what it rests on at {} is in doubt: {reason}", self.name(holder));
                Trust::Unverified(Doubt { reason, kind: *kind, upstream: Some(holder) })
            }
            other => other.clone(),
        }
    }

    /// The question has no vertex to mark, so a doubt that no fault or gap stands for becomes a gap,
    /// at the node where it arose.
    pub fn doubt_question(&mut self, node: NodeId, trust: Trust) {
        let Trust::Unverified(Doubt { reason, kind, upstream }) = trust else { return };
        let node = upstream.unwrap_or(node);
        let stands_for_it = |gap: &Gap| {
            gap.node == node
                || matches!(&gap.reason, GapReason::Doubt { reason: it, .. } if *it == reason)
        };
        if kind != DoubtKind::Listed && !self.gaps.iter().any(stands_for_it) {
            // A log that could not be read may settle the doubt.
            let retry = kind != DoubtKind::Loss && self.gaps.iter().any(|gap| gap.retry());
            self.gap(node, self.root, GapReason::Doubt { reason, retry });
        }
    }

    /// Lowers a vertex, or else the question.
    pub(crate) fn doubt(&mut self, node: NodeId, under: Option<usize>, trust: Trust) {
        match under {
            Some(at) => self.vertices[at].trust.lower_to(trust),
            None => self.doubt_question(node, trust),
        }
    }

    /// Clause 4, once every claim has been compared.
    pub(crate) fn agree_on_cursors(&mut self) {
        let overtaken = loop {
            let cursors = Cursors::of(&self.compared, |compared| compared.beliefs);
            let overtaken = map(&self.compared, |_, it| cursors.overtaken(it.beliefs, it.waiting));
            let doubted = self.compared.iter().zip(&overtaken).filter(|(_, it)| !it.is_empty());
            let cells = doubted.filter_map(|(it, _)| it.cell).sorted().dedup().collect_vec();
            if cells.is_empty() {
                break overtaken;
            }
            self.reopen_cells(&cells);
        };
        let compared = std::mem::take(&mut self.compared);
        for (Compared { beliefs, under, .. }, overtaken) in compared.into_iter().zip(overtaken) {
            for (moment, arrived) in overtaken {
                let retry = || Retry::Overtaken(beliefs.clone(), moment, arrived);
                let confront = |it: &mut Self| it.confront(beliefs, moment, Some(arrived), under);
                let trust = self.or_retry(retry, |it| it.in_full(confront));
                self.doubt(beliefs.node, under, trust);
            }
        }
    }

    fn verify_record(&mut self, at: usize, step: &'w Step) -> Trust {
        let (node, under) = (self.vertices[at].id.node(), Some(at));
        if let Some(claim) = &step.offence {
            return self.convict(node, claim, under);
        } else if step.is_misplaced {
            return Trust::unverified("the rules did not change there");
        } else if let Some(query) = step.replay() {
            let (trust, replay) = self.verify_replay(node, query, under);
            self.vertices[at].runner_up =
                replay.and_then(|replay| replay.steps.first()?.runner_up.as_deref());
            return trust;
        }
        // What a record before the lookback cites may have expired, but what it rests on stands.
        let key = step.record.entry.event().filter(|event| step.standing && event.present);
        // In `effects`, what led to it can be as old.
        let time = self.vertices[at].cited_at.max(self.question.scope.cutoff());
        match key.and_then(|it| self.cluster.latest_program().pattern_of_key(it.tuple.key())) {
            Some(keys) => self.verify_upstream(node, &keys, time, under),
            None => Trust::Verified,
        }
    }

    pub fn verify_replay(
        &mut self,
        node: NodeId,
        query: LogQuery,
        under: Option<usize>,
    ) -> (Trust, Option<&'w Replay>) {
        let Some(Finding::Replay(replay)) = self.query(node, query.clone(), under) else {
            return (Trust::listed("the state that it rests on could not be read"), None);
        };
        let trust = self.in_full(|it| match &replay.offence {
            Some(claim) => it.convict(node, claim, under),
            None => {
                let screened = it.screened(node, &query, replay).unwrap_or_default();
                it.judge(node, replay, &screened, under)
            }
        });
        if let (LogQuery::Interval(window), Trust::Verified) = (&query, &trust) {
            self.ledger.links.note_span(node, window);
        }
        (trust, Some(replay))
    }

    /// Compares all that has not passed its screening.
    fn judge(
        &mut self,
        node: NodeId,
        replay: &'w Replay,
        screened: &Screened,
        under: Option<usize>,
    ) -> Trust {
        let mut trust = Trust::Verified;
        if replay.is_false {
            trust = Trust::unverified(NOT_BY_THE_RULES);
        }
        for (index, beliefs) in replay.beliefs.iter().enumerate() {
            let (found, waiting) = match screened.accounts.get(index) {
                Some(&Some(waiting)) => (Trust::Verified, waiting),
                _ => self.verify_beliefs(beliefs, under),
            };
            if found == Trust::Verified {
                self.compared.push(Compared { beliefs, waiting, under, cell: None });
            }
            trust.lower_to(found);
        }
        for step in &replay.steps {
            trust.lower_to(self.verify_conditions(node, step, under));
        }
        for (index, strangers) in replay.strangers.iter().enumerate() {
            if screened.strangers.get(index) != Some(&true) {
                trust.lower_to(self.verify_strangers(strangers, under));
            }
        }
        trust
    }

    pub(crate) fn verify_conditions(
        &mut self,
        node: NodeId,
        step: &Replayed,
        under: Option<usize>,
    ) -> Trust {
        let mut trust = Trust::Verified;
        self.checked_from = self.checked_from.max(step.checked_from);
        for Window { keys, from, to } in &step.conditions {
            trust.lower_to(self.verify_span(node, keys, *from, *to, under));
        }
        trust
    }

    pub(crate) fn verify_strangers(
        &mut self,
        strangers: &UnknownSenders,
        under: Option<usize>,
    ) -> Trust {
        let mut trust = Trust::Verified;
        for peer in self.unquiet_among(strangers) {
            trust.lower_to(self.verify_beliefs(&strangers.beliefs(peer), under).0);
        }
        trust
    }
}
