//! Why an observed tuple never went: what still holds it up, or the node that kept it without grounds.

use std::cmp::Reverse;

use inquest_roster::{NodeId, Time};
use inquest_rules::Pattern;
use inquest_rules::explain::Branch;
use itertools::Itertools;

use super::Inquiry;
use super::account::PATIENCE_MS;
use super::reading::Sighting;
use crate::answer::{Basis, Outcome};
use crate::verdict::graph::{Body, Id};

impl<'w> Inquiry<'_, 'w> {
    pub fn explain_stay(&mut self, node: NodeId, pattern: &Pattern) {
        if let Some(removal) = self.went(node, pattern) {
            self.found.outcome = Some(Outcome::Happened);
            return self.explain_root(removal);
        }
        let root = self.graph.add(Id::Still(node, Box::new(pattern.clone())), Body::Absence, None);
        let held = self.held(node, pattern, Some(root));
        self.graph.root = Some(root);
        self.check_absence(root);
        let is_seen = self.graph.gaps.is_empty();
        held.iter().for_each(|&it| _ = self.vertex(it, Some(root)));
        let stale = self.stale_holders(root, pattern);
        let mut outcome = match held.is_empty() {
            _ if !is_seen => Outcome::Unknown,
            true => Outcome::NeverHeld,
            false if self.found.bases.values().any(|it| it.0 == Basis::Unknown) => Outcome::Unknown,
            false => Outcome::NeverRetracted,
        };
        let origins = self.origins();
        for &(at, ending) in stale.iter().rev() {
            let is_local = self.graph.vertices[at].id.node() == ending.node;
            outcome = if is_local { Outcome::NotChosen } else { Outcome::SentNotReceived };
            self.found.causes.insert(0, at);
            self.found.outlived.push((at, ending));
            self.cause_of(at, ending);
        }
        self.found.causes.extend(origins.into_iter().filter(|_| stale.is_empty()));
        self.found.outcome = Some(outcome);
    }

    /// The window's last change that took a match away.
    fn went(&mut self, node: NodeId, pattern: &Pattern) -> Option<Sighting<'w>> {
        let (span, prefixes) = ((self.scope.from, self.scope.to), pattern.covering());
        let mut changes = Vec::new();
        for keys in self.prefixes(node, pattern).iter().map(Pattern::keys_only) {
            self.doubt_during(node, &keys, span, None);
            changes.extend(self.changes(node, &keys, span, span.0, None));
        }
        changes.into_iter().sorted_by_key(Sighting::order).rfind(|change| {
            let matches = |tuple| prefixes.iter().any(|it| it.matches(tuple));
            let had = match &change.it.before {
                Some(before) => matches(before),
                None => {
                    pattern.address()
                        && self.has_match(node, &prefixes, change.it.seen().minus_ms(1))
                }
            };
            had && !match change.it.present {
                true => matches(&change.it.tuple),
                false => pattern.address() && self.has_match(node, &prefixes, change.it.seen()),
            }
        })
    }

    fn has_match(&mut self, node: NodeId, prefixes: &[Pattern], at: Time) -> bool {
        self.last_in_force(node, prefixes, (at, at)).is_some()
    }

    /// As [`Self::follow_holders`]. One that only missed an update is held up by the grounds of its new value.
    fn stale_holders(&mut self, root: usize, asked: &Pattern) -> Vec<(usize, Sighting<'w>)> {
        let (mut stale, mut updated, mut first) = (Vec::new(), Vec::new(), root + 1);
        while first < self.graph.vertices.len() {
            stale.extend(self.follow_holders(first));
            first = self.graph.vertices.len();
            updated = self.missed_updates(root, asked, &stale.iter().map(|it| it.0).collect_vec());
            for (at, grounds) in &updated {
                grounds.iter().for_each(|it| self.new_ground(*at, it.start));
            }
        }
        let is_updated = |it: &mut (usize, _)| updated.iter().any(|update| update.0 == it.0);
        self.found.outlived.extend(stale.extract_if(.., is_updated));
        self.found.causes.retain(|&at| updated.iter().all(|update| update.0 != at));
        stale
    }

    /// Copies may lean on one another in a circle, so only a ground with no vertex yet gets an edge.
    fn new_ground(&mut self, at: usize, ground: Sighting<'w>) {
        if !self.graph.has(&Id::Record(ground.node, ground.it.position)) {
            self.vertex(ground, Some(at));
        }
    }

    /// Gives the vertices from `at` on the grounds that stood at the window's end. Returns those that
    /// have outlived theirs, each with the change that ended the last.
    fn follow_holders(&mut self, mut at: usize) -> Vec<(usize, Sighting<'w>)> {
        let (to, mut stale) = (self.scope.to, Vec::new());
        while at < self.graph.vertices.len() && self.has_room(at) {
            let Some(held) = self.observation(at) else { break };
            let mut account = self.account_for_instant(held, to, at);
            if account.basis == Basis::Unexplained {
                match self.end_of_grounds(at, held) {
                    Some(ending) => {
                        stale.push((at, ending));
                        if to.ms_since(ending.it.seen()) < PATIENCE_MS {
                            account.basis = Basis::Explained;
                        }
                    }
                    // Its grounds may be seen a moment later.
                    None => account = self.account_for_state(held, to, at),
                }
            }
            self.found.causes.extend((account.basis == Basis::Unexplained).then_some(at));
            self.link(at, account, to);
            at += 1;
        }
        stale
    }

    /// None if a proof from before checker 5 lacks a page for it.
    pub fn unless_older<T>(&mut self, look: impl FnOnce(&mut Self) -> T) -> Option<T> {
        let (found, gaps) = self.quietly(look);
        self.graph.since_checker(5, |graph| graph.gaps.extend(gaps)).map(|()| found)
    }

    /// The last change before which some rule gave a tuple that none gives now.
    fn end_of_grounds(&mut self, at: usize, held: Sighting<'w>) -> Option<Sighting<'w>> {
        let tuple = self.program.pattern_of(&held.it.tuple)?;
        let mut changes = Vec::new();
        for rule in self.grounding(&tuple) {
            for branch in self.hindrances(rule, held.node, &tuple, Some(at)) {
                match branch {
                    Branch::Lacks { node, pattern } => {
                        for last in self.last_of_each(node, &pattern.keys_only(), at) {
                            changes.extend(self.end_of_match(at, last, &pattern));
                        }
                    }
                    Branch::Blocked { by: rows } | Branch::Fails { on: rows } => {
                        for row in rows {
                            changes.extend(self.history(at, row.start));
                        }
                    }
                    Branch::Holds { .. } | Branch::TooLarge => {}
                }
            }
        }
        // Feeds see a tuple and its grounds in either order.
        changes.retain(|it| held.it.seen().ms_since(it.it.seen()) < PATIENCE_MS);
        let mut changes = changes.into_iter().sorted_by_key(Sighting::order);
        changes.rfind(|it| self.has_grounds(at, held.node, &tuple, it.it.seen().minus_ms(1)))
    }

    fn has_grounds(&mut self, under: usize, node: NodeId, tuple: &Pattern, at: Time) -> bool {
        let rules = self.grounding(tuple);
        let mut branches = rules.flat_map(|it| self.at_instant(it, node, tuple, at, Some(under)));
        branches.any(|it| matches!(it, Branch::Holds { .. }))
    }

    /// The furthest first. If some are of a table that others can explain, such as a route, the rest
    /// only let those pass.
    fn origins(&self) -> Vec<usize> {
        let origins = self.found.bases.iter().filter(|(_, basis)| basis.0 == Basis::Origin);
        let origins = origins.max_set_by_key(|(_, (_, rule))| rule.is_some());
        let depth = |&at: &usize| (Reverse(self.graph.vertices[at].depth), at);
        origins.into_iter().map(|(&at, _)| at).sorted_by_key(depth).collect()
    }
}
