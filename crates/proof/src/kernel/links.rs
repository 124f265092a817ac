//! Whether a link holds. A vertex with one that does not is unverified.
//!
//! | from an effect   | to a cause                                                                            |
//! |------------------|---------------------------------------------------------------------------------------|
//! | a step           | a record that it cites, or an earlier one of its key with a replay of the time between |
//! | a send           | a later one of its key that is in flight                                              |
//! | a receive        | its send                                                                              |
//! | a choice         | the change that allowed it, or that ended the choice before it                        |
//! | an absence       | the same keys at the sender, what its rules read, or a record that ends or blocks it  |
//! | an observation   | one that it cites, or that an `explain` rule reads for it                             |
//!
//! Any other link is *tried*: a search has found it by running the rules with a change undone. The kernel does
//! not run that again. It demands that the rules can carry a change from the one end to the other, and that the
//! cause is no later than the question. Only absences, waits and effects can have such edges.

use foldhash::{HashMap, HashSet};
use inquest_log::{Entry, Record};
use inquest_lookups::{Finding, Observation, Received, Step, Task, TrailFinding, TrailQuery};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Pattern, Program, Tuple};
use inquest_sealed::observed::AFTER_MS;
use inquest_sealed::view::message_in;
use inquest_sealed::{Follow, Window};
use itertools::Itertools;

use super::{Checked, Draft};
use crate::parallel::map;
use crate::prover::{Body, Id, Prover, Trust};
use crate::receives::is_prompt;

const DOES_NOT_HOLD: &str = "one of its links does not hold";

#[derive(Default)]
pub(super) struct Ledger {
    /// Each receive that has been held against its signed batch, and the vertex of its send.
    matched: HashMap<usize, usize>,
    /// The spans of more than an instant that have passed a replay.
    spans: HashMap<NodeId, Vec<Window>>,
    /// What can bear on some keys, at any node.
    upstream: HashMap<Pattern, Vec<Pattern>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Held {
    Proven,
    Tried,
    No,
}

impl Held {
    fn proven_if(holds: bool) -> Self {
        if holds { Self::Proven } else { Self::No }
    }

    fn tried_if(holds: bool) -> Self {
        if holds { Self::Tried } else { Self::No }
    }
}

impl Ledger {
    pub fn note_span(&mut self, node: NodeId, window: &Window) {
        if window.from < window.to {
            self.spans.entry(node).or_default().push(window.clone());
        }
    }
}

impl<'w> Prover<'w> {
    /// "Matches": the vertex of the send that a receive logs.
    pub fn send_of(&mut self, at: usize) -> Option<usize> {
        let (node, receive) = (self.vertices[at].id.node(), self.step_at(at)?);
        let send = self.match_receive(at, node, receive, message_in(&receive.record)?)?;
        if !self.is_prompt_send(send, at) {
            self.ledger.links.matched.insert(at, send);
        }
        Some(send)
    }

    pub(super) fn check_links(&mut self, draft: &Draft, checked: &mut Checked) {
        checked.edges = self.vertices.iter().map(|it| it.next.len()).collect();
        let is_plain =
            map(&self.vertices, |at, _| self.has_plain_edges(at) && self.has_plain_trigger(at));
        let gaps =
            HashSet::from_iter(self.gaps.iter().filter_map(|gap| Some((gap.under?, gap.node))));
        for near in is_plain.into_iter().positions(|it| !it) {
            for far in self.vertices[near].next.clone() {
                let (effect, cause) = if self.forward { (far, near) } else { (near, far) };
                if self.vertices[effect].trust == Trust::Verified {
                    match self.edge(effect, cause) {
                        Held::Proven => {}
                        Held::Tried => checked.tried.push((near, far)),
                        Held::No => self.refuse(effect),
                    }
                }
            }
            let is_whole = self.shows_its_causes(near, |node| gaps.contains(&(near, node)));
            if self.vertices[near].trust == Trust::Verified
                && !(is_whole && self.has_true_trigger(near))
            {
                self.refuse(near);
            }
        }
        for &(from, to) in &draft.behind {
            if self.vertices[from].next.contains(&to) {
                checked.behind.insert((from, to));
            } else if self.may_lie_behind(from, to) {
                checked.behind.insert((from, to));
                checked.tried.push((from, to));
            } else if [from, to].iter().all(|&at| self.vertices[at].trust == Trust::Verified) {
                self.refuse(to);
            }
        }
    }

    fn refuse(&mut self, at: usize) {
        self.vertices[at].trust.lower_to(Trust::unverified(DOES_NOT_HOLD));
    }

    /// A quick test for most vertices of a large answer: its edges are just those that its record has.
    fn has_plain_edges(&self, at: usize) -> bool {
        let (vertex, Some(step)) = (&self.vertices[at], self.step_at(at)) else { return false };
        let mut next = vertex.next.iter().copied();
        if self.forward {
            next.all(|effect| self.is_prompt_send(at, effect) || self.cites(effect, at))
        } else if message_in(&step.record).is_some() && !step.standing {
            next.exactly_one().is_ok_and(|send| self.is_prompt_send(send, at))
        } else {
            let causes = step.local_causes().into_iter().map(|it| Id::Record(vertex.id.node(), it));
            next.len() == causes.len()
                && next.zip(causes).all(|(at, id)| self.vertices[at].id == id)
        }
    }

    fn is_prompt_send(&self, send: usize, receive: usize) -> bool {
        let steps = self.step_at(send).zip(self.step_at(receive));
        steps.is_some_and(|(sent, received)| is_prompt(sent, received))
            && self.quotes(receive, send)
    }

    /// Whether a receive logs just what a send does.
    fn quotes(&self, receive: usize, send: usize) -> bool {
        let message = self.step_at(receive).and_then(|it| message_in(&it.record));
        message.zip(self.step_at(send)).is_some_and(|(message, sent)| {
            message.tuple.peer() == self.vertices[send].id.node()
                && message.sent_at == sent.record.position
                && Received { receiver: self.vertices[receive].id.node(), message }
                    .was_sent_by(&sent.record)
        })
    }

    fn cites(&self, effect: usize, cause: usize) -> bool {
        let (Some(step), &Id::Record(node, position)) =
            (self.step_at(effect), &self.vertices[cause].id)
        else {
            return false;
        };
        node == self.vertices[effect].id.node() && step.cites(position)
    }

    /// Whether a step has an edge to each cause that its kind of question shows, or a gap at that log.
    /// [`super::trace`] takes the others.
    fn shows_its_causes(&self, at: usize, has_gap: impl Fn(NodeId) -> bool) -> bool {
        let Some(step) = self.step_at(at).filter(|it| !self.forward && !it.standing) else {
            return true;
        };
        let next =
            HashSet::from_iter(self.vertices[at].next.iter().map(|&it| &self.vertices[it].id));
        let node = self.vertices[at].id.node();
        match message_in(&step.record).map(|it| it.tuple.peer()) {
            Some(sender) => has_gap(sender) || next.iter().any(|it| it.node() == sender),
            None => {
                has_gap(node)
                    || step
                        .local_causes()
                        .into_iter()
                        .all(|it| next.contains(&Id::Record(node, it)))
            }
        }
    }

    /// Whether it has no trigger, or one that is on an edge and is not among its mere conditions.
    fn has_plain_trigger(&self, at: usize) -> bool {
        self.vertices[at].trigger.is_none_or(|trigger| {
            let is_named =
                |step: &Step| step.trigger() == self.step_at(trigger).map(|it| it.record.position);
            self.has_edge(at, trigger)
                && (self.step_at(at).is_some_and(is_named) || !self.cites(at, trigger))
        })
    }

    fn has_true_trigger(&mut self, at: usize) -> bool {
        let trigger = self.vertices[at].trigger.filter(|&it| self.has_edge(at, it));
        let steps = self.step_at(at).zip(trigger.and_then(|it| self.step_at(it)));
        self.has_plain_trigger(at)
            || steps.is_some_and(|(step, by)| self.led_to(at, step, by.record.position) != Held::No)
    }

    fn has_edge(&self, effect: usize, cause: usize) -> bool {
        match self.forward {
            // A search through a wide vertex's edges for each of them would take their square.
            true => self.cites(effect, cause) || self.vertices[cause].next.contains(&effect),
            false => self.vertices[effect].next.contains(&cause),
        }
    }

    fn edge(&mut self, effect: usize, cause: usize) -> Held {
        let (id, other) = (self.vertices[effect].id.clone(), &self.vertices[cause].id);
        match (&id, &self.vertices[effect].body, &self.vertices[cause].body) {
            _ if self.cites(effect, cause) => Held::Proven,
            (&Id::InFlight(node, send), ..) => Held::proven_if(*other == Id::Record(node, send)),
            (_, &Body::Step(step), &Body::Step(earlier))
                if id.node() == other.node() && !self.quotes(effect, cause) =>
            {
                self.edge_in_log(effect, step, cause, &earlier.record)
            }
            (&Id::Record(node, position), Body::Step(_), Body::Message { .. })
                if other.node() == node =>
            {
                let is_later = matches!(*other, Id::InFlight(_, later) if later > position);
                Held::proven_if(is_later && self.keys_of(effect) == self.keys_of(cause))
            }
            (_, Body::Step(_), Body::Step(_) | Body::Message { .. }) => {
                Held::proven_if(self.is_its_send(effect, cause))
            }
            (Id::Absent(node, keys) | Id::Still(node, keys), ..) => {
                match self.explains_absence((*node, keys), cause) {
                    true => Held::Proven,
                    false => Held::tried_if(
                        self.may_bear_on(cause, keys)
                            || self.is_asked_about(effect) && self.may_bear_on_the_question(cause),
                    ),
                }
            }
            (_, &Body::Observed(it), &Body::Observed(earlier)) => {
                match self.explains_observation((id.node(), it), (other.node(), earlier)) {
                    true => Held::Proven,
                    false => Held::tried_if(
                        self.keys_of(effect).is_some_and(|it| self.may_bear_on(cause, &it)),
                    ),
                }
            }
            _ => Held::No,
        }
    }

    fn is_its_send(&mut self, receive: usize, send: usize) -> bool {
        let message = self.step_at(receive).and_then(|it| message_in(&it.record));
        let Some(named) = message.map(|it| Id::Record(it.tuple.peer(), it.sent_at)) else {
            return false;
        };
        match self.ledger.links.matched.get(&receive) {
            // If the sender signed one thing and logged another, `effects` shows both.
            Some(&matched) => matched == send || self.forward && self.vertices[send].id == named,
            None if self.forward => self.quotes(receive, send),
            None => self.send_of(receive) == Some(send),
        }
    }

    /// To a record of the same log that the step does not cite.
    fn edge_in_log(&mut self, at: usize, step: &Step, cause: usize, earlier: &Record) -> Held {
        let [key, other] =
            [&step.record, earlier].map(|it| it.entry.event().map(|it| it.tuple.key()));
        let keys =
            self.keys_of(at).filter(|_| earlier.position < step.record.position && !step.standing);
        let Some(keys) = keys else { return Held::No };
        if key == other && !self.forward {
            let span = Window { keys, from: earlier.time, to: step.record.time };
            return Held::proven_if(self.passes_once(self.vertices[at].id.node(), &span, at));
        }
        match self.led_to(at, step, earlier.position) {
            _ if message_in(&step.record).is_some() => Held::No,
            Held::No if !matches!(self.question.follow(), Follow::Triggers | Follow::Effects) => {
                Held::No
            }
            Held::Proven => Held::Proven,
            _ => Held::tried_if(self.may_bear_on(cause, &keys)),
        }
    }

    fn passes_once(&mut self, node: NodeId, span: &Window, under: usize) -> bool {
        let covers = |it: &Window| {
            it.from <= span.from && span.to <= it.to && it.keys.common_keys(&span.keys).is_some()
        };
        self.ledger.links.spans.get(&node).is_some_and(|all| all.iter().any(covers))
            || self.verify_span(node, &span.keys, span.from, span.to, Some(under))
                == Trust::Verified
    }

    /// Whether a record was the occasion of a choice or, in `why-late`, went into a send.
    fn led_to(&mut self, at: usize, step: &Step, position: Position) -> Held {
        let query = match step.record.entry.event() {
            Some(it) if matches!(it.cause, Cause::Choice { .. }) && !self.forward => {
                TrailQuery::Occasion
            }
            Some(it) if it.tuple.is_outgoing() && self.question.follow() == Follow::Triggers => {
                TrailQuery::Carried
            }
            _ => return Held::No,
        };
        let task = Task::Query(query(step.record.position).into());
        let is_it = |it: &Record| it.position == position;
        match self.find(self.vertices[at].id.node(), &task) {
            Some(Ok(Finding::Trail(TrailFinding::Occasion(it)))) => {
                let lifts = it.bans.iter().map(|it| &it.lifted_by);
                Held::proven_if(it.met.iter().chain(&it.lapse).chain(lifts).any(is_it))
            }
            Some(Ok(Finding::Trail(TrailFinding::Records(all)))) => {
                Held::proven_if(all.iter().any(is_it))
            }
            _ => Held::Tried,
        }
    }

    /// Whether a vertex is one step behind an absence, or behind a tuple that stayed.
    fn explains_absence(&self, (node, keys): (NodeId, &Pattern), cause: usize) -> bool {
        let (vertex, tuple) = (&self.vertices[cause], self.tuple_of(cause));
        let Some(other) = self.keys_of(cause).filter(|_| !self.is_after_the_window(cause)) else {
            return false;
        };
        let meets = |it: &Pattern| it.common_keys(&other).is_some();
        let (holder, is_absence) = (vertex.id.node(), matches!(vertex.body, Body::Absence));
        if holder != node || matches!(vertex.id, Id::InFlight(..)) {
            let is_peer = keys.is_message() && keys.peer().is_none_or(|it| it == holder);
            return is_peer && !keys.is_outgoing() && meets(&keys.mirrored(node));
        }
        meets(keys)
            || self.programs().any(|rules| {
                (is_absence || tuple.is_some_and(|it| rules.may_hinder(keys, it)))
                    && rules.read_for(node, keys).iter().any(meets)
            })
    }

    fn explains_observation(
        &self,
        (node, effect): (NodeId, &Observation),
        (holder, cause): (NodeId, &Observation),
    ) -> bool {
        let (key, mut sides) = (cause.tuple.key(), cause.before.iter().chain([&cause.tuple]));
        let is_read = |tuple: &Tuple| {
            self.programs().any(|rules| {
                let heads = rules
                    .explanations()
                    .iter()
                    .flat_map(|it| rules.heads_by(it, node, (holder, tuple)));
                heads.into_iter().any(|it| it.matches_key(effect.tuple.key()))
            })
        };
        effect.stamp.cites.iter().any(|it| it.0 == holder && it.1[..] == *key)
            || (holder, key) == (node, effect.tuple.key()) && cause.position < effect.position
            || sides.any(is_read)
    }

    /// Whether the rules can carry a change between a vertex and the question, or a choice that it lies behind.
    fn may_lie_behind(&mut self, from: usize, to: usize) -> bool {
        let is_choice = |it: &Step| {
            it.record.entry.event().is_some_and(|it| matches!(it.cause, Cause::Choice { .. }))
        };
        let earlier = if self.forward {
            self.root.or(Some(from))
        } else {
            Some(from).filter(|&it| self.step_at(it).is_some_and(is_choice))
        };
        let follows =
            earlier.zip(self.keys_of(to)).is_some_and(|(at, keys)| self.may_bear_on(at, &keys));
        follows || !self.forward && self.may_bear_on_the_question(to)
    }

    /// Of an address, that is on any prefix that covers it.
    fn may_bear_on_the_question(&mut self, cause: usize) -> bool {
        let asked = match self.question.subject.about().1 {
            Some(pattern) => pattern.covering(),
            None => Vec::from_iter(self.root.and_then(|root| self.keys_of(root))),
        };
        asked.iter().any(|keys| self.may_bear_on(cause, keys))
    }

    fn may_bear_on(&mut self, cause: usize, keys: &Pattern) -> bool {
        if self.is_after_the_window(cause) {
            return false;
        }
        // A new session or a reset can bear on any message, and new rules on anything.
        let is_general = self.step_at(cause).is_some_and(|it| match &it.record.entry {
            Entry::Event { event, .. } => matches!(event.cause, Cause::Reset { .. }),
            entry => matches!(
                entry,
                Entry::Reset { .. } | Entry::Open { .. } | Entry::Upgrade { .. } | Entry::Lost
            ),
        });
        let Some(other) = self.keys_of(cause).filter(|_| !is_general) else { return is_general };
        let keys = keys.at_any_node();
        if !self.ledger.links.upstream.contains_key(&keys) {
            let found = Program::upstream(&self.programs().collect_vec(), &keys);
            self.ledger.links.upstream.insert(keys.clone(), found);
        }
        self.ledger.links.upstream[&keys].iter().any(|it| it.common_keys(&other).is_some())
    }

    pub(super) fn is_after_the_window(&self, at: usize) -> bool {
        let time: Option<Time> = match self.vertices[at].body {
            Body::Step(step) => Some(step.record.time),
            Body::Observed(it) => Some(it.seen()),
            _ => None,
        };
        // A sender's clock may be ahead of its receiver's.
        time > Some(self.question.scope.to.plus_ms(AFTER_MS))
    }

    pub(super) fn keys_of(&self, at: usize) -> Option<Pattern> {
        match (&self.vertices[at].id, &self.vertices[at].body) {
            (Id::Absent(_, keys) | Id::Still(_, keys), _) => Some(keys.keys_only()),
            (_, Body::Message { message, receiver, .. }) => self
                .cluster
                .latest_program()
                .pattern_of_key(message.tuple.mirrored(*receiver).key()),
            _ => self.cluster.latest_program().pattern_of_key(self.tuple_of(at)?.key()),
        }
    }

    fn tuple_of(&self, at: usize) -> Option<&'w Tuple> {
        match self.vertices[at].body {
            Body::Step(step) => Some(&step.record.entry.event()?.tuple),
            Body::Observed(it) => Some(&it.tuple),
            _ => None,
        }
    }

    /// Each version of the rules, once.
    fn programs(&self) -> impl Iterator<Item = &'w Program> + use<'w> {
        let cluster = self.cluster;
        let all = (0..).map_while(|version| Some(&**cluster.program(version)?));
        all.dedup_by(|one, other| std::ptr::eq(*one, *other))
    }
}
