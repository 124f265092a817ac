//! Whether a node could hear a peer, by its own log.

use inquest_log::{Entry, Key, Record, ResetReason};
use inquest_lookups::{Course, LogQuery, Period, Task, TrailFinding, TrailQuery, is_exclusion};
use inquest_roster::{NodeId, Position};
use inquest_rules::Tuple;
use inquest_sealed::notes::{Note, Noted, Unknown};
use itertools::Itertools;

use super::{Keys, Past, Unfit};
use crate::graph::Graph;

/// How long after the end of its sealed log a node may have stopped.
const UNSEALED_MS: u64 = 2_000;

/// A belief on which the value of some trial rested.
#[derive(Clone)]
pub(in crate::differences) struct SupportingBelief {
    pub receiver: NodeId,
    pub belief: Tuple,
    /// Its sender gave something else.
    pub is_pinned: bool,
}

#[derive(Clone)]
pub(super) struct Link<'w> {
    /// The reset of the period that left it without a session, unless that can make no difference.
    pub reset: Option<&'w Record>,
    /// Whether the receiver would have taken what the sender's rules give.
    pub is_followed: bool,
}

impl<'w> Past<'w> {
    /// Whether a receiver follows a sender's rules. False also while that is not known.
    pub fn hears(
        &mut self,
        graph: &mut Graph<'w>,
        receiver: NodeId,
        sender: NodeId,
    ) -> Result<bool, Unfit> {
        if !self.links.contains_key(&(receiver, sender)) {
            match self.link(graph, receiver, sender) {
                Ok(link) => _ = self.links.insert((receiver, sender), link),
                Err(Unfit::TooLarge) => return Err(Unfit::TooLarge),
                Err(_) => return Ok(false),
            }
        }
        Ok(self.links[&(receiver, sender)].is_followed)
    }

    /// Has no node hear a `sender`.
    pub fn cut_off(&mut self, graph: &Graph, sender: NodeId) {
        for receiver in self.named_by(graph, sender) {
            self.links.insert((receiver, sender), Link { reset: None, is_followed: false });
        }
    }

    pub fn knows_link(&self, receiver: NodeId, sender: NodeId) -> bool {
        self.links.contains_key(&(receiver, sender))
    }

    /// Whether some node had heard a peer in the period whose own inputs are left out.
    pub fn leaves_out_a_sender(&self) -> bool {
        self.links.values().any(|it| !it.is_followed && it.reset.is_some())
    }

    /// Reads from the logs what the `asked` keys rest on at their node, and at both ends of the links
    /// that have upheld them. Returns whether any of that is new.
    pub fn check(
        &mut self,
        graph: &mut Graph<'w>,
        asked: &Keys,
        upholders: &[SupportingBelief],
    ) -> Result<bool, Unfit> {
        let known = |it: &Self| (it.heard.len(), it.given.len(), it.links.len(), it.read.len());
        let (before, names) = (known(self), graph.cluster.latest_program());
        let has_read = self.read_upstream(graph, asked.clone());
        self.ask_for_courses(graph, asked);
        let mut beliefs = self.unsealed_neighbours(graph);
        let outlived =
            Vec::from_iter(graph.trails.outlived.iter().map(|&at| graph.vertices[at].id.node()));
        for SupportingBelief { receiver, belief, is_pinned } in upholders {
            let Some(key) = names.pattern_of_key(belief.key()) else { continue };
            // A message with a path tells where to look next, which saves a trial for each hop.
            let path = if *is_pinned { graph.nodes_in(belief) } else { Vec::new() };
            // Beyond a send that has been outlived, the path is dead.
            let path = path.into_iter().take_while_inclusive(|it| !outlived.contains(it));
            for node in path.filter(|&it| !self.is_unknown(it)).collect_vec() {
                self.read_upstream(graph, (node, key.mirrored(*receiver))).ok();
            }
            beliefs.push((*receiver, key));
        }
        for (receiver, key) in beliefs {
            let Some(sender) = key.peer().filter(|_| !self.is_unknown(receiver)) else {
                continue;
            };
            // Behind a link that is down, a node that cannot be read is no gap.
            if self.hears(graph, receiver, sender)? || !self.is_unknown(sender) {
                self.read_upstream(graph, (sender, key.mirrored(receiver)))?;
            }
        }
        has_read.map(|()| known(self) != before || !graph.wanted.is_empty())
    }

    /// The nodes that are named by what a node believed at the end, besides what it does in a model.
    pub fn off_the_model(
        &mut self,
        graph: &mut Graph<'w>,
        node: NodeId,
        modelled: &[Tuple],
    ) -> Vec<NodeId> {
        let (end, mut named) = (Period { since: self.period.until, ..self.period }, Vec::new());
        if self.is_unknown(node) {
            return named;
        }
        for keys in self.slice.messages() {
            let held = self.courses_in(graph, &(node, keys), end).into_iter().flatten();
            let others = held.filter_map(|it| it.1.last()).filter(|it| !modelled.contains(it));
            named.extend(others.flat_map(|it| graph.nodes_in(it)));
        }
        named
    }

    /// What a node believed when the period began, and when it ended.
    pub fn beliefs_at_ends(
        &mut self,
        graph: &mut Graph<'w>,
        node: NodeId,
    ) -> Result<[Vec<&'w Tuple>; 2], Unfit> {
        let messages = self.slice.messages().into_iter();
        let all = messages.map(|keys| self.ends(graph, &(node, keys))).collect_vec();
        let all: Vec<_> = all.into_iter().try_collect()?;
        Ok([0, 1]
            .map(|end| all.iter().flat_map(|it| it[end].values()).flat_map(Course::last).collect()))
    }

    /// The record of the period since which a belief has had other values.
    pub fn end_of(
        &mut self,
        graph: &mut Graph<'w>,
        node: NodeId,
        belief: &Tuple,
    ) -> Option<Position> {
        let keys = graph.cluster.latest_program().pattern_of_key(belief.key())?;
        let course = self.courses(graph, &(node, keys)).ok()?.values().next()?;
        Some(
            course
                .turns
                .iter()
                .rev()
                .take_while(|it| it.tuple.as_ref() != Some(belief))
                .last()?
                .position,
        )
    }

    /// Has the trials take one belief from its receiver's log. False if that cannot be read.
    pub fn hear(&mut self, graph: &mut Graph<'w>, node: NodeId, key: &Tuple) -> bool {
        let keys = graph.cluster.latest_program().pattern_of_key(key.key()).map(|it| (node, it));
        let ends = keys.as_ref().and_then(|keys| self.ends(graph, keys).ok());
        keys.zip(ends).is_some_and(|(keys, ends)| self.heard.insert(keys, ends).is_none())
    }

    /// The same for all of a node's beliefs.
    pub fn hear_all(&mut self, graph: &mut Graph<'w>, node: NodeId) {
        for keys in self.slice.messages().into_iter().map(|keys| (node, keys)) {
            if let Ok(ends) = self.ends(graph, &keys) {
                self.heard.insert(keys, ends);
            }
        }
    }

    /// The same for one belief at each peer of its sender.
    pub fn hear_everywhere(&mut self, graph: &mut Graph<'w>, key: &Tuple) {
        for peer in self.named_by(graph, key.peer()) {
            if !self.is_unknown(peer) {
                self.hear(graph, peer, key);
            }
        }
    }

    /// The peers that the asked node's inputs name, and whose logs end before the period. Nothing
    /// tells what they held.
    pub fn unsealed_neighbours(&self, graph: &Graph) -> Vec<Keys> {
        let is_unsealed = |&peer: &NodeId| match self.unknown.get(&peer) {
            Some(&Unknown::Unsealed { end }) => end < self.period.since,
            _ => graph.seal.row(peer).is_none(),
        };
        let neighbours =
            self.named_by(graph, self.node).into_iter().filter(is_unsealed).collect_vec();
        let messages = if neighbours.is_empty() { Vec::new() } else { self.slice().messages() };
        let from = |peer| messages.iter().map(move |keys| (self.node, keys.with_peer(peer)));
        neighbours.into_iter().flat_map(from).collect()
    }

    /// The nodes in a node's inputs.
    pub(super) fn named_by(&self, graph: &Graph, node: NodeId) -> Vec<NodeId> {
        let named = self.noted_by(node).flat_map(|noted| match &noted.what {
            Note::Input { tuple, present: true, .. } => graph.nodes_in(tuple),
            _ => Vec::new(),
        });
        named.sorted().dedup().collect()
    }

    pub(super) fn noted_by(&self, node: NodeId) -> impl DoubleEndedIterator<Item = &Noted> {
        self.notes.iter().flat_map(move |it| it.by(node))
    }

    /// Whether a node's log ends before the period, so that it can have had no part in it.
    pub fn has_ended(&self, graph: &mut Graph, node: NodeId) -> bool {
        let alive_at = if graph.is_out(node) { self.period.until } else { self.period.since };
        graph.sealed_until(node).is_none_or(|closed| closed.min(graph.noted_until(node)) < alive_at)
    }

    /// In a try that is lost: asks for what tells whom a node hears.
    pub(super) fn ask_for_links(&self, graph: &mut Graph, node: NodeId) {
        for query in [TrailQuery::Sessions(self.period.until), TrailQuery::Reopened(self.period)] {
            graph.find(node, &Task::Query(query.into()));
        }
    }

    /// For courses that would otherwise take a wave of their own.
    fn ask_for_courses(&self, graph: &mut Graph, (node, keys): &Keys) {
        let query = TrailQuery::Courses(Box::new((keys.clone(), self.period)));
        graph.find(*node, &Task::Query(query.into()));
    }

    fn link(
        &mut self,
        graph: &mut Graph<'w>,
        node: NodeId,
        peer: NodeId,
    ) -> Result<Link<'w>, Unfit> {
        let queries = [
            TrailQuery::LastReset(Box::new((peer, self.period))),
            TrailQuery::GivenUp(peer, self.period.until),
        ];
        let wanted = graph.wanted.len();
        let is_cut_off = self.was_cut_off(graph, node, peer);
        // Such a peer has mostly been given up.
        if self.has_notes() && (self.is_unknown(peer) || graph.wanted.len() > wanted) {
            queries.iter().for_each(|it| _ = graph.find(node, &Task::Query(it.clone().into())));
            for keys in self.slice.messages() {
                self.ask_for_courses(graph, &(node, keys.with_peer(peer)));
            }
            if !graph.wanted.is_empty() {
                self.was_running(graph, peer);
            }
        }
        let sessions = self.finding(graph, node, TrailQuery::Sessions(self.period.until))?;
        if is_cut_off? && !self.was_heard(graph, node, peer) {
            return Ok(Link { reset: None, is_followed: false });
        }
        if matches!(sessions, TrailFinding::Senders(it, _) if it.binary_search(&peer).is_ok()) {
            return Ok(Link { reset: None, is_followed: true });
        }
        let [reset, given_up] = queries.map(|query| self.finding(graph, node, query));
        let (TrailFinding::Record(reset), TrailFinding::Record(given_up)) = (reset?, given_up?)
        else {
            return Err(Unfit::Unlike);
        };
        let was_heard = self.was_heard(graph, node, peer);
        let is_followed = !reset.as_ref().is_some_and(is_exclusion)
            && !given_up.as_ref().is_some_and(|it| {
                self.was_down(graph, node, it, was_heard)
                    && !((was_heard || reset.is_some()) && self.ran_on(graph, node, peer, it))
            })
            && (was_heard || self.was_running(graph, peer));
        // To follow a peer that may have been cut off would change the answer once it is back.
        if let Some(reset) = reset.as_ref().filter(|it| !is_followed && !is_exclusion(it))
            && !was_heard
            && self.counts_to_the_end(graph, peer)
        {
            let [own, other] = [node, peer].map(|it| graph.cluster.roster().name(it));
            self.limits.insert(format!(
                "{own} gave {other} up at {}, and what {other} would have sent since was not weighed, so that reset may be a cause",
                reset.time
            ));
        }
        Ok(Link { reset: reset.as_ref().filter(|_| is_followed || was_heard), is_followed })
    }

    /// Whether a peer that the node gave up with `reset` was silent for all of the focus. One that was
    /// cut off is sealed only once it is back, so the node's own log must say that it does not count.
    fn was_down(&self, graph: &mut Graph, node: NodeId, reset: &Record, was_heard: bool) -> bool {
        let Period { since, until } = self.focus;
        graph.silent_from(node, reset.time, None).is_none_or(|silent| {
            until < silent || (if was_heard { reset.time } else { silent }) < since
        })
    }

    /// Whether a peer that was given up shows by its log that only the link was down. The `reset` may then have
    /// taken the place of a cause that the peer undid, or kept its news away.
    fn ran_on(
        &mut self,
        graph: &mut Graph<'w>,
        node: NodeId,
        peer: NodeId,
        reset: &Record,
    ) -> bool {
        let time = reset.time;
        self.period.since < time
            && self.counts_to_the_end(graph, peer)
            && (self.focus.until < time || self.went_on_hearing(graph, peer, node))
            && matches!(
                self.finding(graph, peer, TrailQuery::Stall(time)),
                Ok(&TrailFinding::Stall { until, had_begun }) if !had_begun || until < time
            )
    }

    /// Whether a peer's log counts for all of the period. That of one which is cut off never does. One that is only
    /// overdue may be back first, so it is a gap until the seal says which.
    fn counts_to_the_end(&self, graph: &mut Graph<'w>, peer: NodeId) -> bool {
        let until = Some(self.period.until);
        let counts = graph.sealed_until(peer).min(Some(graph.noted_until(peer))) >= until;
        if !counts && !graph.is_out(peer) && !graph.prover.spares(peer, graph.prover.root) {
            graph.prover.unsealed(peer, graph.prover.root);
        }
        counts
    }

    fn went_on_hearing(&mut self, graph: &mut Graph<'w>, node: NodeId, peer: NodeId) -> bool {
        let reset = self.finding(graph, node, TrailQuery::LastReset(Box::new((peer, self.period))));
        matches!(reset, Ok(TrailFinding::Record(None)))
    }

    /// As [`Self::was_down`], for a peer that had offered the node nothing, so that no reset took anything. It must have
    /// left the node's messages unanswered, and another node must have logged that it gave it up for the same silence.
    fn was_cut_off(
        &mut self,
        graph: &mut Graph<'w>,
        node: NodeId,
        peer: NodeId,
    ) -> Result<bool, Unfit> {
        let (mut given_up, until) = (Vec::<&Noted>::new(), self.period.until);
        let notes = self.notes.first().cloned();
        for it in notes.iter().flat_map(|it| it.eventful().chain(&it.changes)) {
            match it.what {
                Note::Reset { peer: sender, reason: ResetReason::Silent } if sender == peer => {
                    given_up.push(it);
                }
                Note::Opened { peer: sender } if sender == peer => {
                    given_up.retain(|reset| reset.node != it.node);
                }
                _ => {}
            }
        }
        if given_up.is_empty() {
            return Ok(false);
        }
        let TrailFinding::Record(Some(send)) =
            self.finding(graph, node, TrailQuery::Unanswered(peer, until))?
        else {
            return Ok(false);
        };
        // A sender gives its session up after two hold times.
        let a_hold_before = graph.silent_from(node, send.time, None).ok_or(Unfit::Unread)?;
        let patience_ms = send.time.ms_since(a_hold_before).saturating_mul(2);
        if send.time >= self.focus.since || send.time.plus_ms(patience_ms) >= until {
            return Ok(false);
        }
        given_up.retain(|it| it.time.0.abs_diff(send.time.0) <= patience_ms);
        given_up.sort_by_key(|it| self.is_unknown(it.node));
        for reset in given_up {
            if self.is_logged(graph, reset, peer)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the log has a noted reset for silence. If not, its node is named.
    fn is_logged(
        &mut self,
        graph: &mut Graph<'w>,
        reset: &Noted,
        peer: NodeId,
    ) -> Result<bool, Unfit> {
        let period = Period { since: reset.time.minus_ms(1), until: reset.time };
        let query = TrailQuery::LastReset(Box::new((peer, period)));
        let is_logged = matches!(self.finding(graph, reset.node, query)?,
            TrailFinding::Record(Some(it)) if it.entry == Entry::Reset { peer, reason: ResetReason::Silent });
        let proof = LogQuery::Misnoted(reset.position, [self.period.since, self.period.until]);
        graph.misnoted.extend((!is_logged).then_some((reset.node, proof)));
        Ok(is_logged)
    }

    /// Whether a node believed anything that matters from a peer in the period.
    fn was_heard(&mut self, graph: &mut Graph<'w>, node: NodeId, peer: NodeId) -> bool {
        if !self.has_notes() {
            let is_from_peer = |key: &Key| Tuple::new(key, &[]).peer() == peer;
            let mut heard = self.heard.iter().filter(|(keys, _)| keys.0 == node);
            return heard.any(|(_, [_, courses])| courses.keys().any(is_from_peer));
        }
        let mut was_heard = false;
        for keys in self.slice().messages().iter().map(|it| (node, it.with_peer(peer))) {
            if let Some(courses) = self.courses(graph, &keys).ok().filter(|it| !it.is_empty()) {
                // It also has what stood just before a reset.
                self.heard.insert(keys, [courses; 2]);
                was_heard = true;
            }
        }
        was_heard
    }

    /// A node that was down must count the same before and after it has come back and sealed more.
    /// Until then nothing tells it from one that is cut off, so it is a gap.
    fn was_running(&mut self, graph: &mut Graph<'w>, node: NodeId) -> bool {
        let Period { since, until: end } = self.focus;
        let time = since.plus_ms(UNSEALED_MS).min(end);
        !(graph.is_out(node) && self.has_ended(graph, node))
            && matches!(
                self.finding(graph, node, TrailQuery::Stall(time)),
                Ok(&TrailFinding::Stall { until, had_begun }) if !had_begun || until < end
            )
    }
}
