//! Why an observed tuple never went: what still holds it up, or the node that kept it without grounds.

use std::cmp::Reverse;

use inquest_proof::{Body, Id};
use inquest_roster::{NodeId, Time};
use inquest_rules::Pattern;
use inquest_rules::explain::{Branch, Explanation};
use inquest_sealed::answer::{Basis, Outcome};
use itertools::Itertools;

use super::Inquiry;
use super::account::{Attribution, PATIENCE_MS};
use super::reading::{Around, Lookup, NodeObservation};
use super::trials::Support;

impl<'w> Inquiry<'_, 'w> {
    pub fn explain_stay(&mut self, node: NodeId, pattern: &Pattern) {
        if let Some(removal) = self.went(node, pattern) {
            self.found.outcome = Some(Outcome::Happened);
            return self.explain_root(removal);
        }
        let root = self.graph.add(Id::Still(node, Box::new(pattern.clone())), Body::Absence, None);
        let held = self.held(node, pattern, Some(root));
        self.graph.root = Some(root);
        self.graph.check_observed(root);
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
        let known = self.graph.vertices.len();
        self.follow_backups(root, &held, pattern);
        self.found.causes.extend(self.origins().into_iter().filter(|&at| at >= known));
    }

    /// The window's last change that took a match away.
    fn went(&mut self, node: NodeId, pattern: &Pattern) -> Option<NodeObservation<'w>> {
        let (span, prefixes) = ((self.scope.from, self.scope.to), pattern.covering());
        let mut changes = Vec::new();
        for keys in self.prefixes(node, pattern).iter().map(Pattern::keys_only) {
            changes.extend(self.changes(node, &keys, span, span.0, None));
        }
        changes.into_iter().sorted_by_key(NodeObservation::order).rfind(|change| {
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
    fn stale_holders(&mut self, root: usize, asked: &Pattern) -> Vec<(usize, NodeObservation<'w>)> {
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
    fn new_ground(&mut self, at: usize, ground: NodeObservation<'w>) {
        if !self.graph.has(&Id::Record(ground.node, ground.it.position)) {
            self.vertex(ground, Some(at));
        }
    }

    /// Gives the vertices from `at` on the grounds that stood at the window's end. Returns those that
    /// have outlived theirs, each with the change that ended the last.
    fn follow_holders(&mut self, mut at: usize) -> Vec<(usize, NodeObservation<'w>)> {
        let (to, mut stale) = (self.scope.to, Vec::new());
        while at < self.graph.vertices.len() && self.has_room(at) {
            let Some(held) = self.observation(at) else { break };
            let mut account = self.account_for_instant(held, to, at);
            let is_circular = self.has_echo(&account.grounds, held, to);
            if is_circular {
                account = Attribution::of(Basis::Unexplained);
            }
            if account.basis == Basis::Unexplained {
                match self.end_of_grounds(at, held, to) {
                    Some((ending, _)) => {
                        stale.push((at, ending));
                        if to.ms_since(ending.it.seen()) < PATIENCE_MS {
                            account.basis = Basis::Explained;
                        }
                    }
                    None if is_circular => {}
                    // Its grounds may be seen a moment later.
                    None => account = self.account_for_state(held, to, at),
                }
            }
            self.found.causes.extend((account.basis == Basis::Unexplained).then_some(at));
            let mut grounds = account.grounds.clone().into_iter();
            let has_lapsed = grounds.any(|it| self.next_change(it, to).is_some());
            self.link(at, account, to);
            // They only stood near the end, so nothing shows that they hold it up.
            let edges = self.graph.vertices[at].next.iter().map(|&next| (at, next));
            self.found.unproven.extend(edges.filter(|_| has_lapsed));
            at += 1;
        }
        stale
    }

    /// The last change by some time that left a tuple without grounds, and the rule that gave it until then.
    pub fn end_of_grounds(
        &mut self,
        under: usize,
        held: NodeObservation<'w>,
        by: Time,
    ) -> Option<(NodeObservation<'w>, &'w Explanation)> {
        let (node, tuple) = (held.node, self.program.pattern_of(&held.it.tuple)?);
        let (mut changes, mut lookups) = (Vec::new(), Vec::new());
        for rule in self.grounding(&tuple) {
            let mut around =
                Around { inquiry: self, span: (by, by), under: Some(under), lookups: &mut lookups };
            for branch in
                around.run(node, |program, seen| program.hindrances(rule, node, &tuple, seen))
            {
                match branch {
                    Branch::Lacks { node, pattern, .. } => {
                        for last in self.last_of_each(node, &pattern.keys_only(), by, under) {
                            changes.extend(self.end_of_match(under, last, &pattern));
                        }
                    }
                    Branch::Blocked { by: rows } | Branch::Fails { on: rows } => {
                        for row in rows {
                            changes.extend(self.history(under, row.start));
                        }
                    }
                    Branch::Holds { .. } | Branch::TooLarge => {}
                }
            }
        }
        // A tuple that does not fit may stand beside the one that went.
        for Lookup { node, keys, .. } in lookups.iter().filter(|it| !it.keys.is_exact()) {
            changes.extend(self.last(*node, keys, by, Some(under)));
        }
        self.last_end_among(under, held, &tuple, changes).or_else(|| {
            // A rule stops at the first ground that it lacks, and another may have gone before that one.
            let changes = self.changes_of_first_grounds(under, held, by);
            self.last_end_among(under, held, &tuple, changes)
        })
    }

    /// The changes by some time of the keys on which a tuple rested when it came.
    fn changes_of_first_grounds(
        &mut self,
        under: usize,
        held: NodeObservation<'w>,
        by: Time,
    ) -> Vec<NodeObservation<'w>> {
        let came = held.it.seen().max(self.scope.cutoff());
        let support = self.aside(|this| this.account_for_state(held, came, under).support);
        let Some(Support { grounds, negated, .. }) = support else { return Vec::new() };
        let keys = grounds
            .iter()
            .filter_map(|it| Some((it.node, self.program.pattern_of_key(it.it.tuple.key())?)));
        let keys = keys.chain(negated.iter().map(|it| (held.node, it.keys_only()))).collect_vec();
        let last = keys.iter().flat_map(|(node, keys)| self.last(*node, keys, by, Some(under)));
        let last = last.filter(|it| it.it.seen() > came).collect_vec();
        last.into_iter().flat_map(|it| self.history(under, it)).collect()
    }

    fn last_end_among(
        &mut self,
        under: usize,
        held: NodeObservation<'w>,
        tuple: &Pattern,
        changes: Vec<NodeObservation<'w>>,
    ) -> Option<(NodeObservation<'w>, &'w Explanation)> {
        // Feeds see a tuple and its grounds in either order.
        let is_later = |it: &NodeObservation| held.it.seen().ms_since(it.it.seen()) < PATIENCE_MS;
        // One that has outlived them may have changed since, as a route does that is marked as stale.
        let former = self.whole(held).it.before.as_ref().and_then(|it| self.program.pattern_of(it));
        let changes = changes
            .into_iter()
            .sorted_by_key(NodeObservation::order)
            .dedup_by(NodeObservation::is)
            .collect_vec();
        changes.into_iter().rev().find_map(|change| {
            let seen = change.it.seen();
            if !is_later(&change) {
                let former = former.as_ref()?;
                self.previous(held)?.order().lt(&change.order()).then_some(())?;
                self.rule_that_gives(under, held, former, seen.minus_ms(1))?;
            }
            let rule = self.rule_that_gives(under, held, tuple, seen.minus_ms(1))?;
            self.rule_that_gives(under, held, tuple, seen).is_none().then_some((change, rule))
        })
    }

    fn rule_that_gives(
        &mut self,
        under: usize,
        held: NodeObservation,
        tuple: &Pattern,
        at: Time,
    ) -> Option<&'w Explanation> {
        self.grounding(tuple).find(|rule| {
            let branches = self
                .without_doubts(|this| this.at_instant(rule, held.node, tuple, at, Some(under)));
            branches.iter().any(|it| self.sound_rows(it, held, at).is_some())
        })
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
