//! `why` over a window: the changes beside its trigger that a new value could not have done without.

use foldhash::HashSet;
use inquest_proof::Id;
use inquest_roster::{NodeId, Time};
use inquest_rules::explain::{Branch, Explanation, Observations};
use inquest_rules::{Pattern, Program, Tuple};
use itertools::Itertools;

use super::Inquiry;
use super::account::PROMPT_MS;
use super::reading::{Around, Lifetime, NodeObservation};
use super::trials::Support;

/// A change without which a rule would give a key something.
struct Loss<'w> {
    change: NodeObservation<'w>,
    /// It took only one of several tuples that the rule could pick from.
    is_backup: bool,
    /// What else the rule would need for that, and when.
    grounds: Vec<NodeObservation<'w>>,
    negated: Vec<Pattern>,
    time: Time,
}

impl<'w> Loss<'w> {
    /// None unless a branch holds.
    fn by(change: NodeObservation<'w>, branch: Branch<Lifetime<'w>>, time: Time) -> Option<Self> {
        let Branch::Holds { rows, negated, .. } = branch else { return None };
        let grounds = rows.iter().map(|it| it.start).filter(|it| !it.has_key_of(&change)).collect();
        Some(Self { change, is_backup: false, grounds, negated, time })
    }
}

/// One key has an earlier value again.
pub(super) struct Restored<'a, 'w, O> {
    pub seen: &'a mut O,
    pub value: Lifetime<'w>,
}

/// One key blocks nothing.
struct Lifted<'a, 'w, O> {
    seen: &'a mut O,
    block: NodeObservation<'w>,
}

impl<'w> Inquiry<'_, 'w> {
    pub fn follow_needs(&mut self, root: usize) {
        let since = self.start_of_difference(root).unwrap_or(self.scope.from);
        let (mut open, mut met, mut causes) = (vec![root], HashSet::default(), Vec::new());
        // The removals whose tuples would no longer bring the root's back, since something else has shut their way.
        let mut outdone = HashSet::default();
        let mut links = Vec::new();
        while let Some(at) = open.pop() {
            let change = self.observation(at).filter(|it| is_seen_since(it, since));
            let Some(change) = change.filter(|_| met.insert(at)) else { continue };
            let support = self.found.supports.get(&at).cloned();
            let mut needs = match &support {
                Some(support) => self.needs_to_come(support, (since, change.it.seen())),
                None => {
                    self.needs_to_go(at, change, since, outdone.contains(&at)).unwrap_or_default()
                }
            };
            let trigger = self.graph.vertices[at].trigger;
            let led = trigger.iter().chain(self.found.holds.get(&at).into_iter().flatten());
            let grounds = support.iter().flat_map(|it| &it.grounds);
            let led = led.filter_map(|&it| self.observation(it));
            needs.extend(led.filter(|led| !grounds.clone().any(|it| it.has_key_of(led))));
            for need in needs.into_iter().filter(|it| is_seen_since(it, since)) {
                // A rule that is `in step` may have picked another change of that key.
                let own = trigger.and_then(|it| self.observation(it));
                let is_tick = self.found.lapses.iter().any(|(_, tick)| tick.has_key_of(&need));
                let need =
                    own.filter(|it| it.has_key_of(&need)).or_else(|| self.before_blips(need));
                let need = need.filter(|it| !is_tick && is_seen_since(it, since));
                let Some(need) = need.map(|it| self.whole(it)) else { continue };
                let vertex = self.vertex(need, Some(at));
                // What the rules would give without it may rest on what a feed has missed.
                let is_in_doubt = self.graph.gaps.iter().any(|it| it.under == Some(at));
                if is_in_doubt && support.is_none() && trigger != Some(vertex) {
                    self.found.unproven.insert((at, vertex));
                }
                if outdone.contains(&at) || self.is_outdone(at, change, need) == Some(true) {
                    outdone.insert(vertex);
                }
                let cause = self.follow_trail(vertex, need);
                let cause = cause.filter(|&it| !self.has_passed(it, root));
                causes.extend(cause.filter(|&it| self.only_comes_back(it, since) != Some(true)));
                links.push((at, vertex, cause));
                open.push(vertex);
            }
        }
        self.fail_behind_guesses(root, &links);
        // What ended a block may have been undone, while something else keeps that from coming back.
        let came = self.observation(root).map_or(self.scope.to, |it| it.it.seen());
        for &at in causes.iter().filter(|it| !self.found.causes.contains(it)).collect_vec() {
            let is_undone = self.was_undone(at, came) == Some(true);
            self.found.failed.extend(is_undone.then_some(at));
        }
        // What took a tuple away may have been mended, while something else keeps it away.
        if self.observation(root).is_some_and(|it| !it.it.present) {
            for at in self
                .found
                .causes
                .clone()
                .into_iter()
                .filter(|it| !outdone.is_empty() || causes.iter().any(|other| other != it))
            {
                let is_undone = self.was_undone(at, self.scope.to) == Some(true);
                self.found.failed.extend(is_undone.then_some(at));
            }
        }
        let found = &mut self.found;
        let explained = found.net_change.as_mut().or(found.bursts.first_mut());
        explained.into_iter().for_each(|(_, own)| own.extend(&causes));
        found.causes.extend(causes);
    }

    /// Each link is a vertex, one that it needs, and the cause of that. A cause that only a guess needs is untested,
    /// although an earlier value may rest on it too.
    fn fail_behind_guesses(&mut self, root: usize, links: &[(usize, usize, Option<usize>)]) {
        let (guesses, by_vertex) = (self.guesses(), links.iter().into_group_map_by(|it| it.0));
        let (mut open, mut met, mut sure) = (vec![root], HashSet::default(), HashSet::default());
        while let Some(at) = open.pop() {
            let own = by_vertex.get(&at).filter(|_| !guesses.contains(&at) && met.insert(at));
            for &&(_, need, cause) in own.into_iter().flatten() {
                sure.extend(cause);
                open.push(need);
            }
        }
        let found = &mut self.found;
        let causes = links.iter().filter_map(|it| it.2);
        found.failed.extend(causes.filter(|it| !sure.contains(it) && !found.causes.contains(it)));
    }

    /// The change itself, unless it only undid another at once. Then it is the one before those, if any.
    pub fn before_blips(&mut self, change: NodeObservation<'w>) -> Option<NodeObservation<'w>> {
        let Some(key) = self.program.pattern_of_key(change.it.tuple.key()) else {
            return Some(change);
        };
        let mut change = change;
        loop {
            let (seen, value) = (change.it.seen(), change.it.present.then_some(&change.it.tuple));
            let near = self.aside(|this| {
                this.changes(change.node, &key, (seen.minus_ms(PROMPT_MS), seen), seen, None)
            });
            let undone = near.into_iter().rfind(|it| it.it.position < change.it.position);
            match undone.filter(|it| it.it.before.as_ref() == value) {
                Some(undone) => change = self.previous(undone)?,
                None => return Some(change),
            }
        }
    }

    /// None if that is the window's start. Between equal ends, it is the root's own change that counts.
    fn start_of_difference(&mut self, root: usize) -> Option<Time> {
        self.only_comes_back(root, self.scope.from)?.then_some(())?;
        let previous = self.previous(self.observation(root)?)?;
        Some(previous.it.seen().plus_ms(1))
    }

    /// The grounds whose earlier values would not do, and the ends of the blocks that stood then.
    fn needs_to_come(
        &mut self,
        support: &Support<'w>,
        (since, to): (Time, Time),
    ) -> Vec<NodeObservation<'w>> {
        let (program, node, mut needs) = (self.program, support.tuple.node, Vec::new());
        for &ground in support.grounds.iter().filter(|it| is_seen_since(it, since)) {
            let Some(old) = self.value_before(ground, since) else { continue };
            let would_do = support.holds_with(program, ground, old.map(|it| &it.it.tuple));
            if !would_do {
                needs.push(self.fitting_since(support, ground, since));
            }
        }
        for not in &support.negated {
            let blocks = self.stood_before(node, &not.keys_only(), since);
            for block in blocks.into_iter().filter(|it| not.matches(&it.start.it.tuple)) {
                needs.extend(self.end_of(block.start, to));
            }
        }
        needs
    }

    /// The change since which a ground's key has had values that would all do.
    fn fitting_since(
        &mut self,
        support: &Support<'w>,
        ground: NodeObservation<'w>,
        since: Time,
    ) -> NodeObservation<'w> {
        let (program, last) = (self.program, self.whole(ground));
        let is_first =
            |it: &NodeObservation| !support.holds_with(program, ground, it.it.before.as_ref());
        let Some(key) = program.pattern_of_key(ground.it.tuple.key()).filter(|_| !is_first(&last))
        else {
            return ground;
        };
        let span = (since, ground.it.seen());
        let earlier = self.aside(|this| this.changes(ground.node, &key, span, span.1, None));
        earlier
            .into_iter()
            .rfind(|it| it.it.position < ground.it.position && is_first(it))
            .unwrap_or(ground)
    }

    /// The changes without each of which the rules would still give the key a value, and those that
    /// lifted what had kept all updates from it.
    fn needs_to_go(
        &mut self,
        at: usize,
        removal: NodeObservation<'w>,
        since: Time,
        is_outdone: bool,
    ) -> Option<Vec<NodeObservation<'w>>> {
        let it = removal.it;
        let key = self.program.pattern_of_key(it.tuple.key())?;
        (!it.present && it.stamp.cites.is_empty()).then_some(())?;
        let old = self.value_before(removal, since)??;
        let mut needs = self.lifts(at, old, (since, it.seen()));
        let lost = self.rule_of_removal(at, &key).map(|rule| {
            self.aside(|this| this.losses(at, (rule, &key), removal, since, is_outdone))
        });
        for Loss { change: loss, is_backup, grounds, negated, time } in lost.unwrap_or_default() {
            self.rely_on(grounds, (removal.node, &negated), time, Some(at));
            // The rules know no preferences, so they cannot say that the key would have taken it.
            match is_backup {
                true if self.follows_from(at, loss) => {}
                true => self.suspect(at, loss),
                false => needs.push(loss),
            }
        }
        Some(needs)
    }

    fn rule_of_removal(&self, at: usize, key: &Pattern) -> Option<&'w Explanation> {
        let name = self.found.bases.get(&at)?.1?;
        self.grounding(key).find(|rule| *rule.name == *name && !rule.is_origin())
    }

    /// Whether a tuple that went with a `ground` would stay away at the window's end, even with that back.
    fn is_outdone(
        &mut self,
        at: usize,
        removal: NodeObservation<'w>,
        ground: NodeObservation<'w>,
    ) -> Option<bool> {
        (!removal.it.present && !ground.it.present).then_some(())?;
        let (node, tuple) = (removal.node, self.program.pattern_of(removal.it.subject())?);
        let rule = self.rule_of_removal(at, &tuple.keys_only())?;
        let value = Lifetime { start: self.previous(ground)?, end: None };
        let [then, now] = [ground.it.seen(), self.scope.to].map(|time| {
            let branches = self.aside(|this| {
                this.search(node, time, Some(at), |program, seen| {
                    program.explain(rule, node, &tuple, &mut Restored { seen, value })
                })
            });
            branches.iter().any(|it| matches!(it, Branch::Holds { .. }))
        });
        // A removal that had to wait was behind a block then.
        let mut held = self.found.holds.get(&at).into_iter().flatten();
        let has_waited = held.any(|&it| self.observation(it).is_some_and(|it| it.is(&ground)));
        Some((then || has_waited) && !now)
    }

    /// Whether the trail of a change comes to the vertex `at`, or to one that rests on it. A feed
    /// may see such an effect first.
    pub fn follows_from(&mut self, at: usize, change: NodeObservation<'w>) -> bool {
        let change = self.whole(change);
        let steps = self.peek(|this| this.trace(change, at)).into_iter().map(|it| it.change);
        let met = steps.filter_map(|it| self.graph.index_of(&Id::Record(it.node, it.it.position)));
        let (mut open, mut reached) = (met.collect_vec(), HashSet::default());
        while let Some(next) = open.pop() {
            if reached.insert(next) {
                open.extend(&self.graph.vertices[next].next);
            }
        }
        reached.contains(&at)
    }

    /// The changes in a span after which a tuple's rule would have let an update pass again.
    fn lifts(
        &mut self,
        at: usize,
        tuple: NodeObservation<'w>,
        (since, to): (Time, Time),
    ) -> Vec<NodeObservation<'w>> {
        let came = tuple.it.seen().max(self.scope.cutoff());
        let Some(mut support) = self.aside(|this| this.account_for_state(tuple, came, at).support)
        else {
            return Vec::new();
        };
        for (place, ground) in support.grounds.clone().into_iter().enumerate() {
            let now = self.value_before(ground, to.plus_ms(1)).flatten();
            let now = now.filter(|it| support.holds_with(self.program, ground, Some(&it.it.tuple)));
            support.grounds[place] = now.unwrap_or(ground);
        }
        let (program, carriers) = (self.program, support.carriers(self.program));
        let mut lifts = self.aside(|this| this.needs_to_come(&support, (since, to)));
        for &gate in support.grounds.iter().filter(|it| !it.is_among(&carriers)) {
            let old = self.value_before(gate, since).flatten();
            let compared = old
                .zip(program.pattern_of_key(tuple.it.tuple.key()))
                .map(|(old, head)| support.compared(program, &head, (gate, &old.it.tuple)));
            // A limit on the carrier's value keeps no removal back.
            if compared.iter().flatten().any(|it| it.is_among(&carriers)) {
                lifts.retain(|it| !it.has_key_of(&gate));
            } else if let Some(key) = program.pattern_of_key(gate.it.tuple.key()) {
                self.doubt(gate.node, &key, (since, since), Some(at));
            }
        }
        support.negated.iter().for_each(|it| self.doubt(tuple.node, it, (since, since), Some(at)));
        lifts
    }

    /// What left a rule nothing to give a key when that went, and what has kept it away since.
    fn losses(
        &mut self,
        at: usize,
        (rule, key): (&Explanation, &Pattern),
        removal: NodeObservation<'w>,
        since: Time,
        is_outdone: bool,
    ) -> Vec<Loss<'w>> {
        let (node, went) = (removal.node, removal.it.seen());
        let mut lost = self.lost_grounds(at, (rule, key), node, (since, went));
        let root = self.graph.root.and_then(|it| self.observation(it));
        // After the root, only what keeps the very same tuple away is known to keep the root's away too.
        let same = self.program.pattern_of(removal.it.subject()).filter(|_| !is_outdone);
        let last = root.filter(|it| !it.it.present && since <= self.scope.from).and(same.as_ref());
        let times = root.map(|it| (it.it.seen(), key)).into_iter();
        for (end, head) in times.chain(last.map(|it| (self.scope.to, it))) {
            let is_away = |this: &mut Self| {
                this.last(node, key, end, None).pop().is_some_and(|it| it.is(&removal))
            };
            if end.ms_since(went) > PROMPT_MS && is_away(self) {
                lost.extend(self.lost_grounds(at, (rule, head), node, (since, end)));
            }
        }
        lost
    }

    /// The changes in a span, each of which alone leaves a rule nothing to give a key.
    fn lost_grounds(
        &mut self,
        at: usize,
        (rule, key): (&Explanation, &Pattern),
        node: NodeId,
        (since, time): (Time, Time),
    ) -> Vec<Loss<'w>> {
        let (mut lookups, mut lost) = (Vec::new(), Vec::new());
        let mut around =
            Around { inquiry: self, span: (time, time), under: Some(at), lookups: &mut lookups };
        let branches = around.run(node, |it, seen| it.explain(rule, node, key, seen));
        let is_due = branches.iter().any(|it| matches!(it, Branch::Holds { .. }));
        for (place, keys) in lookups.into_iter().map(|it| (it.node, it.keys)).unique() {
            if is_due && keys.is_exact() {
                continue;
            }
            let spells = self.covered(place, &keys, since.minus_ms(1), time, None);
            for spells in
                spells.into_iter().into_group_map_by(|it| it.start.it.tuple.key()).into_values()
            {
                let (first, last) = (spells[0], spells[spells.len() - 1]);
                if is_seen_since(&first.start, since) {
                    let block = last.start;
                    let may_block = !is_due && last.end.is_none();
                    let lifted = |program: &'w Program, seen: &mut Around<'_, '_, 'w>| {
                        program.explain(rule, node, key, &mut Lifted { seen, block })
                    };
                    let branches = if may_block {
                        self.search(node, time, Some(at), lifted)
                    } else {
                        Vec::new()
                    };
                    lost.extend(branches.into_iter().find_map(|it| Loss::by(block, it, time)));
                    continue;
                }
                // If the key came back to its first value, its own causes may differ all the same.
                let came_back = last.end.is_none() && last.start.it.tuple == first.start.it.tuple;
                let earlier = if came_back { spells.iter().rev().nth(1) } else { Some(&first) };
                let Some(&value) = earlier.filter(|it| it.end.is_some()) else { continue };
                let branches = self.search(node, time, Some(at), |program, seen| {
                    program.explain(rule, node, key, &mut Restored { seen, value })
                });
                let uses_it = |it: &Branch<Lifetime>| matches!(it, Branch::Holds { rows, .. } if rows.iter().any(|it| it.start.is(&value.start)));
                let change = last.end.unwrap_or(last.start);
                let loss =
                    branches.into_iter().find(uses_it).and_then(|it| Loss::by(change, it, time));
                lost.extend(loss.map(|it| Loss { is_backup: !keys.is_exact(), ..it }));
            }
        }
        lost.sort_by_key(|it| it.change.order());
        lost
    }

    /// The last change of a tuple's key by some time, unless that is the tuple itself.
    fn end_of(&mut self, tuple: NodeObservation<'w>, by: Time) -> Option<NodeObservation<'w>> {
        let key = self.program.pattern_of_key(tuple.it.tuple.key())?;
        self.aside(|this| this.last(tuple.node, &key, by, None)).pop().filter(|it| !it.is(&tuple))
    }

    /// Whether a change came after the root and was itself replaced in the window. Edits add up, so none is.
    fn has_passed(&mut self, at: usize, root: usize) -> bool {
        let is_guess =
            self.found.guesses.iter().any(|&it| self.graph.vertices[it].trigger == Some(at));
        self.observation(at).zip(self.observation(root)).is_some_and(|(change, root)| {
            !is_guess
                && change.order() > root.order()
                && self.next_change(change, self.scope.to).is_some()
        })
    }

    /// Whether a change leaves its key as it was before some time.
    fn only_comes_back(&mut self, at: usize, since: Time) -> Option<bool> {
        let change @ NodeObservation { it, .. } = self.observation(at)?;
        let old = self.value_before(change, since)?.map(|old| &old.it.tuple);
        Some(it.seen() >= since && old == it.present.then_some(&it.tuple))
    }

    fn value_before(
        &mut self,
        of: NodeObservation,
        time: Time,
    ) -> Option<Option<NodeObservation<'w>>> {
        let key = self.program.pattern_of_key(of.it.tuple.key())?;
        Some(self.stood_before(of.node, &key, time).pop().map(|it| it.start))
    }

    fn stood_before(&mut self, node: NodeId, keys: &Pattern, time: Time) -> Vec<Lifetime<'w>> {
        self.aside(|this| this.standing(node, keys, time.minus_ms(1)))
    }
}

impl<'w, O: Observations<Row = Lifetime<'w>>> Observations for Restored<'_, 'w, O> {
    type Row = Lifetime<'w>;

    fn rows(&mut self, node: NodeId, keys: &Pattern, changed: bool) -> Vec<(Lifetime<'w>, Tuple)> {
        let (mut rows, earlier) = (self.seen.rows(node, keys, changed), self.value.start);
        if node == earlier.node && keys.matches(&earlier.it.tuple) {
            rows.retain(|it| !it.0.start.has_key_of(&earlier));
            rows.push((self.value, earlier.it.tuple.clone()));
        }
        rows
    }

    fn blockers(&mut self, node: NodeId, pattern: &Pattern) -> Vec<Lifetime<'w>> {
        self.seen.blockers(node, pattern)
    }
}

impl<'w, O: Observations<Row = Lifetime<'w>>> Observations for Lifted<'_, 'w, O> {
    type Row = Lifetime<'w>;

    fn rows(&mut self, node: NodeId, keys: &Pattern, changed: bool) -> Vec<(Lifetime<'w>, Tuple)> {
        self.seen.rows(node, keys, changed)
    }

    fn blockers(&mut self, node: NodeId, pattern: &Pattern) -> Vec<Lifetime<'w>> {
        let mut blockers = self.seen.blockers(node, pattern);
        blockers.retain(|it| !it.start.has_key_of(&self.block));
        blockers
    }
}

fn is_seen_since(change: &NodeObservation, since: Time) -> bool {
    change.it.seen() >= since && !change.it.stamp.is_found
}
