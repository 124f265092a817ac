//! `effects`: that none is left out, where a log's sealed part ends, and what rests on a liar's false steps.

use std::collections::BTreeMap;

use inquest_log::Record;
use inquest_lookups::{Finding, LogQuery, Received};
use inquest_proof::{Id, Named, Trust};
use inquest_roster::{NodeId, Time};
use inquest_rules::{Kind, Pattern, Program};
use inquest_sealed::rule::UNCHANGED_MS;
use inquest_sealed::{Subject, Window};
use itertools::Itertools;

use crate::graph::Graph;

const EARLIER_LIE: &str = "its sends were false before the window, and what it withdrew or kept back \
                           by then is not listed; give an earlier --from";

impl<'w> Graph<'w> {
    /// Call this once all effects are there, and before they are held to be connected.
    pub fn finish_effects(&mut self) {
        if self.root.iter().chain(&self.starts).any(|&start| self.is_standing(start)) {
            let limit = "effects from before the lookback are left out; give a longer --lookback";
            self.trails.limits.insert(limit.to_owned());
        }
        self.add_dependents();
        self.add_waiting();
        let mut disputed = Vec::new();
        if let Subject::Effects { node, pattern: None } = self.question.subject {
            disputed = self.unlogged_beliefs(node);
            self.trails.stale = self.stale_sends().unwrap_or_default();
        }
        disputed.extend((0..self.vertices.len()).filter(|&at| self.is_misquoted(at)));
        disputed.into_iter().for_each(|at| _ = self.settle_receive(at));
        self.verify_reach();
        self.list_unsealed();
        self.doubt_starts();
        self.doubt_tried();
    }

    /// The vertices that follow from a false step or a stale send, and still stand or took a tuple away for good.
    pub fn tainted(&self) -> Vec<usize> {
        let is_faulty = |&at: &usize| matches!(*self.vertices[at].trust, Trust::Faulty(_));
        let mut queue = self.trails.stale.clone();
        queue.extend((0..self.vertices.len()).filter(is_faulty));
        let mut is_tainted = vec![false; self.vertices.len()];
        while let Some(at) = queue.pop() {
            if !std::mem::replace(&mut is_tainted[at], true) {
                queue.extend(&self.vertices[at].next);
            }
        }
        let stands = |at: usize| {
            self.vertices[at].live == Some(true) && !self.trails.onward.superseded.contains(&at)
        };
        (0..self.vertices.len())
            .filter(|&at| is_tainted[at] && (stands(at) || self.is_last_removal(at)))
            .collect()
    }

    /// Replays the keys that each vertex can affect, and its own, from its time on. An old one is
    /// checked in its own step, and then only in the last part of the window.
    fn verify_reach(&mut self) {
        let mut reach = BTreeMap::<(NodeId, Pattern, Time), (Time, usize)>::new();
        for at in 0..self.vertices.len() {
            let node = self.vertices[at].id.node();
            let Some(Record { time, entry, .. }) = self.step_at(at).map(|it| &it.record) else {
                continue;
            };
            let Some((event, (from, to))) = entry.event().zip(self.sealed_since(node, *time))
            else {
                continue;
            };
            let recent = from.max(to.minus_ms(UNCHANGED_MS));
            let first = (from < recent).then_some((from, from));
            self.checked_from = self.checked_from.max(first.map(|_| recent));
            for program in self.programs_during(node, from, to, Some(at)) {
                let own = program.pattern_of_key(event.tuple.key());
                for keys in program.affected(node, event).into_iter().chain(own) {
                    for (from, to) in first.into_iter().chain([(recent, to)]) {
                        let widest = reach.entry((node, keys.clone(), to)).or_insert((from, at));
                        *widest = (from, at).min(*widest);
                    }
                }
            }
        }
        let spans = reach
            .into_iter()
            .map(|((node, keys, to), (from, at))| (node, Window { keys, from, to }, at));
        self.verify_spans(spans.collect());
    }

    /// The rules that a node can have been under between two times.
    fn programs_during(
        &mut self,
        node: NodeId,
        from: Time,
        to: Time,
        under: Option<usize>,
    ) -> Vec<&'w Program> {
        let cluster = self.cluster;
        if let Some(program) = cluster.only_program() {
            return vec![program];
        }
        let version = |time| match self.query(node, LogQuery::Version(time), under)? {
            &Finding::Version(earlier, version) => Some(version.unwrap_or(earlier)),
            _ => None,
        };
        let [Some(first), Some(last)] = [from, to].map(version) else { return Vec::new() };
        let versions = first.min(last)..=last.max(first).min(cluster.roster().version);
        let programs = versions.filter_map(|version| cluster.rules(version)).map(|(it, _)| it);
        programs.dedup_by(|one, next| std::ptr::eq(*one, *next)).collect()
    }

    /// Effects are followed through the sealed part of each log. The rest of the window is a gap,
    /// and nothing counts as standing at a node that was out by its end.
    fn list_unsealed(&mut self) {
        let asked = self.question.subject.about().0.map(|node| (node, None));
        let met = self.vertices.iter().enumerate().map(|(at, vertex)| (vertex.id.node(), Some(at)));
        let nodes: Vec<_> = asked.into_iter().chain(met).unique_by(|(node, _)| *node).collect();
        let (end, mut out) = (self.question.scope.to, Vec::new());
        for (node, under) in nodes {
            if self.sealed_until(node).is_some_and(|closed| closed < end) {
                self.unsealed(node, under);
                // What the asked node left standing is the question itself.
                out.extend((under.is_some() && self.is_out(node)).then_some(node));
            }
        }
        for vertex in self.vertices.iter_mut().filter(|it| out.contains(&it.id.node())) {
            vertex.live = vertex.live.filter(|&live| !live);
        }
    }

    /// The rest of the asked node's log may have a later change, or end a send before the window.
    fn doubt_starts(&mut self) -> Option<()> {
        let closed = self.prover.sealed_until(self.prover.question.subject.about().0?)?;
        let scope = self.question.scope;
        let sends = self.prover.starts.iter().filter(|_| closed < scope.from);
        for &at in self.prover.root.iter().filter(|_| closed < scope.to).chain(sends) {
            let reason = "authentic, but what its node logged next is not sealed";
            self.prover.vertices[at].trust.lower_to(Trust::unverified(reason));
        }
        Some(())
    }

    /// The receives of what the asked node never logged as sent. Its own log is no guide to who
    /// has those, so the whole fleet is asked. A node that left in the window answers for its part.
    fn unlogged_beliefs(&mut self, sender: NodeId) -> Vec<usize> {
        let (first, mut found) = (self.vertices.len(), Vec::new());
        let (fleet, leavers) = (self.fleet(), self.leavers().into_iter());
        let seal = self.seal;
        let closed = |node| seal.row(node).map(|row| row.head.body.closed);
        let from = self.question.scope.from;
        let leavers = leavers.filter(|&(_, end)| end >= from).map(|(node, end)| (node, Some(end)));
        let all = fleet.into_iter().map(|node| (node, None)).chain(leavers);
        for (node, end) in all.filter(|&(node, _)| node != sender) {
            let query = LogQuery::Heard { peer: sender, end };
            let Some(Finding::Heard(heard)) = self.query(node, query, None) else { continue };
            if closed(node) < Some(self.question.scope.to) && end.is_none() {
                self.unsealed(node, None);
            }
            for (position, message) in heard {
                let received = Received { receiver: node, message: message.clone() };
                if !self.has(&Id::Record(node, *position))
                    && let Some(Ok(Named::Other(_)) | Err(_)) = self.named_send(&received)
                {
                    found.extend(self.record(node, *position, None));
                }
            }
        }
        self.expand_from(first);
        found
    }

    /// The sends that were true once, and that the node should have withdrawn since. Each is
    /// checked only if its table as a whole is false.
    fn stale_sends(&mut self) -> Option<Vec<usize>> {
        let (node, program) = (self.question.subject.about().0?, self.cluster.latest_program());
        let time = self.question.scope.to.min(self.sealed_until(node)?);
        let mut stale = Vec::new();
        for table in program.tables().iter().filter(|table| table.kind == Kind::Message) {
            let send = |&at: &usize| {
                let tuple = &self.step_at(at)?.record.entry.event()?.tuple;
                let stands = self.vertices[at].live == Some(true) && tuple.table() == table.id;
                Some(at).filter(|_| stands).zip(program.pattern_of_key(tuple.key()))
            };
            let sends: Vec<_> = self.starts.iter().filter_map(send).collect();
            let all = program.pattern(table.id, &[]).ok()?.outgoing();
            let opened = self.question.scope.from.minus_ms(1).max(self.question.scope.cutoff());
            let mut is_false = |keys: &_, time| {
                matches!(self.verify_span(node, keys, time, time, None), Trust::Faulty(_))
            };
            if is_false(&all, time) {
                stale
                    .extend(sends.iter().filter(|(_, key)| is_false(key, time)).map(|(at, _)| *at));
                if is_false(&all, opened.min(time)) {
                    self.trails.limits.insert(EARLIER_LIE.to_owned());
                }
            }
        }
        Some(stale)
    }
}
