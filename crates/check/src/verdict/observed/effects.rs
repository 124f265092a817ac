//! What an observation went on to cause: the changes whose own trails pass through it.

use inquest_roster::{NodeId, Time};
use inquest_rules::explain::{Branch, Claim, Observations};
use inquest_rules::{Pattern, Tuple};
use itertools::Itertools;

use super::Inquiry;
use super::reading::{Around, Lookup, Sighting};
use crate::answer::Basis;
use crate::observed::AFTER_MS;
use crate::verdict::gaps::GapReason;
use crate::verdict::graph::Id;

/// Observations under which every `not` holds.
struct Unblocked<'a, O>(&'a mut O);

impl<O: Observations> Observations for Unblocked<'_, O> {
    type Row = O::Row;

    fn rows(&mut self, node: NodeId, keys: &Pattern, changed: bool) -> Vec<(O::Row, Tuple)> {
        self.0.rows(node, keys, changed)
    }

    fn blockers(&mut self, _: NodeId, _: &Pattern) -> Vec<O::Row> {
        Vec::new()
    }
}

impl<'w> Inquiry<'_, 'w> {
    pub fn follow_effects(&mut self, change: Sighting<'w>) {
        self.graph.root = Some(self.vertex(change, None));
        let (fleet, mut at) = (self.graph.fleet(), 0);
        while at < self.graph.vertices.len() && self.has_room(at) {
            let Some(cause) = self.observation(at) else { break };
            let key = self.program.pattern_of_key(cause.it.tuple.key());
            let last =
                key.and_then(|key| self.last(cause.node, &key, self.scope.to, Some(at)).pop());
            self.graph.vertices[at].live = last.map(|last| last.is(&cause) && cause.it.present);
            self.found
                .lost
                .extend(last.filter(|it| !it.it.present && !cause.it.present).map(|_| at));
            for effect in self.may_follow(at, cause, &fleet) {
                if effect.it.stamp.is_found
                    || self.graph.has(&Id::Record(effect.node, effect.it.position))
                {
                    continue;
                }
                let mut account = self.account_for_change(effect, effect.it.seen(), &[effect], at);
                if account.has_rivals {
                    account = self.trace(effect, at).swap_remove(0).account;
                }
                if account.fellows.iter().any(|fellow| fellow.is(&cause)) {
                    (account.trigger, account.basis) = (Some(cause), Basis::Possible);
                }
                if account.trigger.iter().chain(&account.held).any(|it| it.is(&cause)) {
                    let vertex = self.vertex(effect, Some(at));
                    self.graph.vertices[vertex].trigger = Some(at);
                    self.found.guesses.extend(account.is_guess.then_some(vertex));
                    self.found.bases.insert(vertex, (account.basis, account.rule));
                }
            }
            at += 1;
        }
    }

    /// The changes that may be linked to `cause`, at once or after a hold.
    fn may_follow(
        &mut self,
        at: usize,
        cause: Sighting<'w>,
        fleet: &[NodeId],
    ) -> Vec<Sighting<'w>> {
        let (mut releases, mut next) = (Vec::new(), 0);
        let mut changes = self.may_follow_soon(at, cause, fleet, &mut releases);
        while let Some(&release) = releases.get(next) {
            changes.extend(self.may_follow_soon(at, release, &[release.node], &mut releases));
            next += 1;
        }
        changes.into_iter().sorted_by_key(Sighting::order).dedup_by(Sighting::is).collect()
    }

    /// The changes that end the matches which a `not` has at some time.
    fn releases(
        &mut self,
        at: usize,
        node: NodeId,
        not: &Pattern,
        time: Time,
    ) -> Vec<Sighting<'w>> {
        let (blocks, _) = self.quietly(|this| this.standing(node, &not.keys_only(), time));
        let (span, mut ends) = ((time, self.scope.to.max(time)), Vec::new());
        for block in blocks.iter().map(|it| it.start.it).filter(|it| not.matches(&it.tuple)) {
            let Some(key) = self.program.pattern_of_key(block.tuple.key()) else { continue };
            let (later, mut gaps) =
                self.quietly(|this| this.changes(node, &key, span, time, Some(at)));
            let end = later.into_iter().find(|Sighting { it, .. }| {
                it.position > block.position && !(it.present && not.matches(&it.tuple))
            });
            gaps.retain(|_| end.is_none_or(|end| end.it.stamp.is_found));
            self.graph.gaps.extend(gaps);
            ends.extend(end);
        }
        ends
    }

    /// Those that a rule or a citation may link to it at once. Adds the ends of what holds others up.
    fn may_follow_soon(
        &mut self,
        at: usize,
        cause: Sighting<'w>,
        fleet: &[NodeId],
        releases: &mut Vec<Sighting<'w>>,
    ) -> Vec<Sighting<'w>> {
        let (seen, to, table) = (cause.it.seen(), self.scope.to, cause.it.tuple.table());
        let mut places: Vec<(NodeId, Pattern, _)> = Vec::new();
        for rule in self.program.explanations().iter().filter(|rule| rule.claim != Claim::Doubt) {
            let span = (seen.minus_ms(AFTER_MS), seen.plus_ms(rule.within_ms).min(to));
            let nodes = fleet.iter().filter(|&&node| rule.reads(table, node != cause.node));
            let sides = cause.it.before.iter().chain(cause.it.present.then_some(&cause.it.tuple));
            for (&node, side) in nodes.cartesian_product(sides) {
                let mut lookups = Vec::new();
                let around = Around { inquiry: self, span, under: Some(at), lookups: &mut lookups };
                let branches = around.run(node, |program, around| {
                    let cause = (cause.node, side);
                    match rule.can_hold_up() {
                        true => program.explained_by(rule, node, cause, &mut Unblocked(around)),
                        false => program.explained_by(rule, node, cause, around),
                    }
                });
                for Lookup { node, keys, seen: found, .. } in lookups {
                    self.note_unseen(node, &keys, found, (seen, span.1), Some(at));
                }
                for branch in branches {
                    let Branch::Holds { head, negated, .. } = branch else { continue };
                    places.push((node, head.keys_only(), span));
                    for not in negated.iter().filter(|_| rule.can_hold_up()) {
                        let mut ends = self.releases(at, node, not, seen);
                        ends.retain(|end| !releases.iter().any(|it| it.is(end)));
                        releases.extend(ends);
                    }
                }
            }
        }
        let mut changes = Vec::new();
        for (node, keys, span) in places.into_iter().unique() {
            self.doubt_during(node, &keys, (seen, span.1.max(seen)), Some(at));
            changes.extend(self.changes(node, &keys, span, seen, Some(at)));
        }
        let citing = self.program.tables().iter().filter(|table| table.cites);
        let citing =
            citing.filter_map(|table| self.program.pattern(table.id, &[]).ok()).collect_vec();
        // One lookup serves every vertex.
        let since = self.observation(0).map_or(seen, |root| root.it.seen());
        for (&node, keys) in fleet.iter().cartesian_product(&citing) {
            let cites = |it: &Sighting| {
                let mut cited = it.it.stamp.cites.iter();
                cited.any(|(node, key)| *node == cause.node && key[..] == *cause.it.tuple.key())
            };
            changes.extend(
                self.changes(node, keys, (since, to), since, None).into_iter().filter(cites),
            );
        }
        if std::mem::take(&mut self.found.more_changes) {
            let reason = "it may have led to too many changes to follow; narrow the window";
            self.graph.gap(cause.node, Some(at), GapReason::Limit(reason));
        }
        changes
    }
}
