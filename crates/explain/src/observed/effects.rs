//! What an observation went on to cause: the changes whose own trails pass through it.

use foldhash::HashMap;
use inquest_proof::{Gap, Id};
use inquest_roster::{NodeId, Time};
use inquest_rules::explain::{Branch, Claim, Explanation, Observations};
use inquest_rules::{Pattern, Tuple};
use inquest_sealed::answer::Basis;
use inquest_sealed::observed::AFTER_MS;
use itertools::Itertools;

use super::Inquiry;
use super::account::Attribution;
use super::reading::{Around, Lifetime, Lookup, NodeObservation};

/// The observations of an instant, but with every gate open: each `not` holds, and a single key also has each value
/// that it took up to some later time.
struct Opened<'s, 'a, 'g, 'w>(&'s mut Around<'a, 'g, 'w>, Time);

impl<'w> Observations for Opened<'_, '_, '_, 'w> {
    type Row = Lifetime<'w>;

    fn rows(&mut self, node: NodeId, keys: &Pattern, changed: bool) -> Vec<(Lifetime<'w>, Tuple)> {
        let instant = self.0.span;
        self.0.span.1 = if keys.is_exact() && !changed { self.1.max(instant.1) } else { instant.1 };
        let rows = self.0.rows(node, keys, changed);
        self.0.span = instant;
        rows
    }

    fn blockers(&mut self, _: NodeId, _: &Pattern) -> Vec<Lifetime<'w>> {
        Vec::new()
    }
}

impl<'w> Inquiry<'_, 'w> {
    pub fn follow_effects(&mut self, change: NodeObservation<'w>) {
        self.graph.root = Some(self.vertex(change, None));
        let (fleet, mut at) = (self.graph.fleet(), 0);
        let mut accounts = HashMap::default();
        while at < self.graph.vertices.len() && self.has_room(at) {
            let Some(cause) = self.observation(at) else { break };
            let key = self.program.pattern_of_key(cause.it.tuple.key());
            let last =
                key.and_then(|key| self.last(cause.node, &key, self.scope.to, Some(at)).pop());
            self.graph.vertices[at].live = last.map(|last| last.is(&cause) && cause.it.present);
            self.found
                .lost
                .extend(last.filter(|it| !it.it.present && !cause.it.present).map(|_| at));
            let soon = self.may_follow_soon(at, cause, &fleet).into_iter().map(|it| (it, true));
            let later = self.may_follow_a_hold(at, cause, &fleet).into_iter().map(|it| (it, false));
            let effects = soon.chain(later).sorted_by_key(|it| it.0.order());
            for (effect, is_near) in effects.dedup_by(|a, b| a.0.is(&b.0)) {
                if effect.it.stamp.is_found
                    || self.graph.has(&Id::Record(effect.node, effect.it.position))
                {
                    continue;
                }
                let (account, gaps) = &*accounts
                    .entry(effect.order())
                    .or_insert_with(|| self.quietly(|this| this.account_for_effect(at, effect)));
                let is_possible = account.fellows.iter().any(|fellow| fellow.is(&cause));
                let follows = is_possible
                    || account.occasion().iter().chain(&account.held).any(|it| it.is(&cause));
                let gaps = gaps.iter().map(|gap| Gap { under: Some(at), ..gap.clone() });
                match is_near || follows || account.is_guess || account.basis == Basis::Unknown {
                    true => self.graph.gaps.extend(gaps),
                    false => self.aside(|this| this.graph.gaps.extend(gaps)),
                }
                if follows {
                    let basis = if is_possible { Basis::Possible } else { account.basis };
                    let vertex = self.vertex(effect, Some(at));
                    self.graph.vertices[vertex].trigger = Some(at);
                    self.found.guesses.extend(account.is_guess.then_some(vertex));
                    self.found.bases.insert(vertex, (basis, account.rule));
                }
            }
            at += 1;
        }
    }

    fn account_for_effect(&mut self, at: usize, effect: NodeObservation<'w>) -> Attribution<'w> {
        let account = self.account_for_change(effect, effect.it.seen(), &[effect], at);
        let is_sure =
            account.trigger.is_none_or(|it| account.is_needed && it.order() < effect.order());
        if is_sure && account.rivals.is_empty() {
            account
        } else {
            self.trace(effect, at).swap_remove(0).account
        }
    }

    /// What a hold delays is the next change of a key. So these are the next changes of the keys
    /// that `cause` may have waited to reach, and the removals that may have waited for it.
    fn may_follow_a_hold(
        &mut self,
        at: usize,
        cause: NodeObservation<'w>,
        fleet: &[NodeId],
    ) -> Vec<NodeObservation<'w>> {
        let (program, seen, mut all) = (self.program, cause.it.seen(), Vec::new());
        // One lookup serves every vertex.
        let since = self.observation(0).map_or(seen, |root| root.it.seen());
        let (to, table) = (self.scope.to.max(since), cause.it.tuple.table());
        let sides = cause.it.before.iter().map(|it| (it, seen.minus_ms(1)));
        let sides = sides.chain(cause.it.present.then_some((&cause.it.tuple, seen)));
        for rule in program.explanations().iter().filter(|rule| rule.can_hold_up()) {
            let Ok(any) = program.pattern(rule.table(), &[]) else { continue };
            let nodes = fleet.iter().filter(|&&node| rule.reads(table, node != cause.node));
            for (&node, (side, stood)) in nodes.cartesian_product(sides.clone()) {
                let holds = |this: &mut Self, is_opened| {
                    this.holds_by(rule, node, (cause.node, side), stood, is_opened)
                };
                for keys in program.heads_by(rule, node, (cause.node, side)) {
                    let is_narrow = keys.is_exact() || keys.prefix() != any.prefix();
                    let may_wait = is_narrow || !holds(self, false) && holds(self, true);
                    let span = match may_wait {
                        true => (since, to),
                        false if node != cause.node => continue,
                        false => (seen.min(to), seen.plus_ms(rule.within_ms).min(to)),
                    };
                    let (changes, gaps) =
                        self.quietly(|this| this.changes(node, &keys, span, span.1, Some(at)));
                    let later = changes.into_iter().filter(|it| it.it.seen() >= seen);
                    let next = later.unique_by(|it| it.it.tuple.key());
                    let next = next.filter(|it| may_wait || !it.it.present).collect_vec();
                    let is_cut = std::mem::take(&mut self.found.more_changes);
                    let missed = next.iter().find(|it| it.it.stamp.is_found);
                    let is_open = !gaps.is_empty() && (next.is_empty() || !keys.is_exact());
                    // A feed that is blind may also have missed a removal that had waited for the cause.
                    if (is_open || may_wait && (is_cut || missed.is_some())) && !holds(self, false)
                    {
                        self.graph.gaps.extend(gaps);
                        missed.into_iter().for_each(|&it| self.note_found(it, at));
                    } else {
                        self.aside(|this| this.graph.gaps.extend(gaps));
                    }
                    all.extend(next);
                }
            }
        }
        all
    }

    /// Whether a rule gave a node anything by one tuple at some time, or would have with its gates [open](Opened).
    fn holds_by(
        &mut self,
        rule: &Explanation,
        node: NodeId,
        tuple: (NodeId, &Tuple),
        time: Time,
        is_opened: bool,
    ) -> bool {
        let to = self.scope.to;
        let branches = self.aside(|this| {
            this.search(node, time, None, |program, seen| match is_opened {
                true => program.explained_by(rule, node, tuple, &mut Opened(seen, to)),
                false => program.explained_by(rule, node, tuple, seen),
            })
        });
        branches.iter().any(|it| matches!(it, Branch::Holds { .. }))
    }

    /// The changes that a rule or a citation may link to `cause` at once.
    fn may_follow_soon(
        &mut self,
        at: usize,
        cause: NodeObservation<'w>,
        fleet: &[NodeId],
    ) -> Vec<NodeObservation<'w>> {
        let (seen, to, table) = (cause.it.seen(), self.scope.to, cause.it.tuple.table());
        let mut places: Vec<(NodeId, Pattern, _)> = Vec::new();
        for rule in self.program.explanations().iter().filter(|rule| rule.claim != Claim::Doubt) {
            let span = (seen.minus_ms(AFTER_MS), seen.plus_ms(rule.within_ms).min(to));
            let nodes = fleet.iter().filter(|&&node| rule.reads(table, node != cause.node));
            let sides = cause.it.before.iter().chain(cause.it.present.then_some(&cause.it.tuple));
            for (&node, side) in nodes.cartesian_product(sides) {
                let mut lookups = Vec::new();
                let mut around =
                    Around { inquiry: self, span, under: Some(at), lookups: &mut lookups };
                let branches = around.run(node, |program, around| {
                    program.explained_by(rule, node, (cause.node, side), around)
                });
                for Lookup { node, keys, seen: found, .. } in lookups {
                    self.note_unseen(node, &keys, found, (seen, span.1), Some(at));
                    self.rely_on([], (node, &[keys]), seen, Some(at));
                }
                for branch in branches {
                    let Branch::Holds { head, .. } = branch else { continue };
                    places.push((node, head.keys_only(), span));
                }
            }
        }
        let mut changes = Vec::new();
        for (node, keys, span) in places.into_iter().unique() {
            changes.extend(self.changes(node, &keys, span, seen, Some(at)));
        }
        let citing = self.program.tables().iter().filter(|table| table.cites);
        let citing =
            citing.filter_map(|table| self.program.pattern(table.id, &[]).ok()).collect_vec();
        // One lookup serves every vertex.
        let since = self.observation(0).map_or(seen, |root| root.it.seen());
        for (&node, keys) in fleet.iter().cartesian_product(&citing) {
            let cites = |it: &NodeObservation| {
                let mut cited = it.it.stamp.cites.iter();
                cited.any(|(node, key)| *node == cause.node && key[..] == *cause.it.tuple.key())
            };
            // The cause may have been reported late.
            let before = (since.minus_ms(AFTER_MS), since);
            let early = self.changes(node, keys, before, since, None);
            let later = self.changes(node, keys, (since, to), since, None);
            changes.extend(early.into_iter().chain(later).filter(cites));
        }
        self.found.more_changes = false;
        changes
    }
}
