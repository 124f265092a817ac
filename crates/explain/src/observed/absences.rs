//! Why an observed tuple never came, or never went.
//!
//! The rules are run backwards from the missing tuple, until they meet a node that had all that it
//! would rest on, a tuple that is in the way, or an origin that was withdrawn.

use inquest_proof::{Body, Id, Trust};
use inquest_roster::{NodeId, Time};
use inquest_rules::Pattern;
use inquest_rules::explain::{Branch, Explanation};
use inquest_sealed::answer::Outcome;
use itertools::Itertools;

use super::Inquiry;
use super::alternatives::{Keys, Ways};
use super::pending::Update;
use super::reading::{Lifetime, NodeObservation};
use super::trials::Support;

/// So many of a key's last changes are searched for one that gave up an origin.
const MAX_CHANGES_SINCE_ORIGIN: usize = 16;

/// What keeps the tuple away, and the cause of that if it is known.
pub(super) type Obstacle = (Outcome, Option<usize>);

impl<'w> Inquiry<'_, 'w> {
    pub fn explain_absence(&mut self, node: NodeId, pattern: &Pattern) {
        let (from, to, prefixes) = (self.scope.from, self.scope.to, pattern.covering());
        if let Some(stood) = self.last_in_force(node, &prefixes, (from, to)) {
            self.found.outcome = Some(Outcome::Happened);
            let whole = self.whole(stood);
            return self.explain_root(whole);
        }
        let root = self.absence(node, pattern, None);
        self.graph.root = Some(root);
        let (mut obstacles, mut beside, mut at) = (Vec::new(), Vec::new(), 0);
        if prefixes.len() > 1 {
            (obstacles, at) = (self.absent_prefixes(root, node, &prefixes), 1);
        }
        while at < self.graph.vertices.len() && self.has_room(at) {
            if let Id::Absent(node, lacked) = self.graph.vertices[at].id.clone() {
                let own = self.standing_obstacles(at, node, &lacked);
                beside.extend(
                    own.iter().filter(|_| self.only_lets_pass(&lacked, pattern)).map(|it| it.1),
                );
                obstacles.extend(own);
            }
            at += 1;
            if at == self.graph.vertices.len() && obstacles.is_empty() {
                for (under, (node, lacked)) in std::mem::take(&mut self.unopened) {
                    self.absence(node, &lacked, Some(under));
                }
            }
        }
        // Of several obstacles, the one that took the tuple away comes first.
        let (mut has_stood, suspects) = (false, self.suspects.len());
        let (took, _) = self.quietly(|this| {
            let removal =
                prefixes.iter().flat_map(|it| this.removals(root, node, it)).collect_vec();
            has_stood = !removal.is_empty();
            this.cause_of(root, removal.into_iter().max_by_key(NodeObservation::order)?)
        });
        let mut rests_on_removal = obstacles.is_empty();
        if rests_on_removal && self.graph.gaps.is_empty() {
            obstacles.extend(took.map(|cause| (Outcome::Withdrawn, Some(cause))));
        }
        obstacles.sort_by_key(|&(_, cause)| (cause.is_none(), cause != took));
        self.follow_conditions();
        let is_echo = |it: &Obstacle| it.1.is_some_and(|at| self.is_echo(at, node, &prefixes));
        let (echoes, obstacles): (Vec<_>, Vec<_>) = obstacles.into_iter().partition(is_echo);
        let is_far_fetched = |it: &Obstacle| it.1.is_some_and(|at| self.far_fetched.contains(&at));
        let mut obstacles = obstacles.into_iter().min_set_by_key(is_far_fetched);
        if obstacles.is_empty() && !echoes.is_empty() {
            rests_on_removal = true;
            obstacles = took.map_or(echoes, |cause| vec![(Outcome::Withdrawn, Some(cause))]);
        }
        if !rests_on_removal || obstacles.is_empty() {
            self.suspects.truncate(suspects);
        }
        if obstacles.is_empty() && self.graph.gaps.is_empty() {
            obstacles = self.ways_never_opened(&prefixes);
        }
        self.found.causes.splice(..0, obstacles.iter().filter_map(|&(_, cause)| cause));
        self.found.outcome = Some(match obstacles.first() {
            // Nothing was taken from a tuple that came only after its way was shut.
            Some((Outcome::Withdrawn, cause @ Some(_))) if !has_stood && beside.contains(cause) => {
                Outcome::Filtered
            }
            Some(&(outcome, Some(_))) => outcome,
            _ if !self.graph.gaps.is_empty() => Outcome::Unknown,
            _ if self.found.unsearched.is_some() => Outcome::NotOriginated,
            _ => Outcome::NeverOriginated,
        });
        if obstacles.is_empty() && self.graph.gaps.is_empty() {
            self.found.causes.push(root);
        }
    }

    /// The absences that keep a node from passing on what was `asked` about, which it has.
    fn ways_never_opened(&mut self, asked: &[Pattern]) -> Vec<Obstacle> {
        let (mut obstacles, to) = (Vec::new(), self.scope.to);
        for at in 0..self.graph.vertices.len() {
            if let Id::Absent(node, lacked) = self.graph.vertices[at].id.clone()
                && self.graph.vertices[at].next.is_empty()
            {
                let has = |this: &mut Self, asked: &Pattern| {
                    let standing = this.aside(|this| this.standing(node, &asked.keys_only(), to));
                    standing.iter().any(|it| asked.matches(&it.start.it.tuple))
                };
                if asked.iter().any(|it| self.only_lets_pass(&lacked, it) && has(self, it)) {
                    obstacles.push((Outcome::Unreachable, Some(at)));
                }
            }
        }
        obstacles
    }

    /// Whether a lacking ground has none of the values that were `asked` about, as a session has no prefix.
    fn only_lets_pass(&self, lacked: &Pattern, asked: &Pattern) -> bool {
        let [own, theirs] = [lacked, asked].map(|it| self.program.pattern_values(it));
        let mut given = theirs.iter().flatten().peekable();
        !asked.address()
            && given.peek().is_some()
            && own.iter().any(Option::is_some)
            && given.all(|it| !own.iter().flatten().contains(it))
    }

    /// Whether what an absence withholds rests on one of the keys that were `asked` about at a node. A
    /// key has one value at a time, so that could not give it another.
    fn is_echo(&self, at: usize, node: NodeId, asked: &[Pattern]) -> bool {
        let is_own = |&at: &usize| {
            let own = self.observation(at).filter(|it| it.node == node);
            own.is_some_and(|own| asked.iter().any(|keys| keys.matches_key(own.it.tuple.key())))
        };
        // The change that took the asked tuple away is under the root too, and is no ground.
        let is_ground = |it: &usize| {
            self.observation(*it).is_some() && !(self.graph.root == Some(at) && is_own(it))
        };
        let grounds = self.graph.vertices[at].next.iter().copied().filter(is_ground);
        let grounds = grounds.filter(|_| self.observation(at).is_none());
        let (mut below, mut next) = (grounds.collect_vec(), 0);
        while let Some(&at) = below.get(next) {
            let new = self.graph.vertices[at].next.iter().copied();
            below.extend(
                new.filter(|&it| self.observation(it).is_some() && !below.contains(&it))
                    .collect_vec(),
            );
            next += 1;
        }
        below.iter().any(is_own)
    }

    /// The change that last gave a match in a span. Of the `prefixes` of an address, the longest counts.
    pub fn last_in_force(
        &mut self,
        node: NodeId,
        prefixes: &[Pattern],
        (from, to): (Time, Time),
    ) -> Option<NodeObservation<'w>> {
        let mut longer = Vec::<Lifetime>::new();
        for (place, prefix) in prefixes.iter().enumerate() {
            let keys = prefix.keys_only();
            let spells = self.covered(node, prefix, from, to, None);
            for spell in spells.iter().rev().filter(|it| prefix.matches(&it.start.it.tuple)) {
                let gives_it = |change: &NodeObservation| {
                    let at = change.it.seen().max(from);
                    let since = if change.is(&spell.start) { from } else { at };
                    spell.distance_ms(since, at) == 0
                        && longer.iter().all(|it| it.distance_ms(at, at) > 0)
                };
                let ends = longer.iter().filter_map(|it| it.end);
                if let Some(change) = [spell.start].into_iter().chain(ends).find(gives_it) {
                    return Some(change);
                }
            }
            // An address in a value has one key for all of its prefixes.
            if prefixes.get(place + 1).is_some_and(|next| next.keys_only() != keys) {
                longer.extend(spells);
            }
        }
        None
    }

    /// An address lacks every prefix that covers it, and that any node has or had. Returns the longer
    /// prefixes that hide a match.
    fn absent_prefixes(
        &mut self,
        root: usize,
        node: NodeId,
        prefixes: &[Pattern],
    ) -> Vec<Obstacle> {
        let (fleet, to) = (self.graph.fleet(), self.scope.to);
        let (mut longer, mut obstacles) = (Vec::new(), Vec::new());
        for prefix in prefixes {
            let keys = prefix.keys_only();
            let standing = self.standing(node, &keys, to);
            if standing.iter().any(|it| prefix.matches(&it.start.it.tuple)) {
                obstacles = self.in_the_way(root, &longer, Outcome::LostSelection);
                break;
            } else if fleet.iter().flat_map(|&it| self.last(it, &keys, to, Some(root))).count() > 0
            {
                self.absence(node, prefix, Some(root));
            }
            longer.extend(standing);
        }
        obstacles
    }

    /// Adds the absences that one rests on, and returns the obstacles at it. What took the tuple away and has been
    /// lifted since gives way to a switch that keeps it away.
    fn standing_obstacles(&mut self, at: usize, node: NodeId, pattern: &Pattern) -> Vec<Obstacle> {
        let mut obstacles = self.obstacles(at, node, pattern);
        let removals = self.removals(at, node, pattern);
        let switches = self.switches(at, &(node, pattern.clone()), &removals);
        let switches = self.in_the_way(at, &switches, Outcome::Filtered);
        if !switches.is_empty() {
            obstacles.retain(|it| it.1.is_none_or(|cause| !self.was_lifted_under(at, cause)));
        }
        let outcome = if removals.is_empty() { Outcome::Filtered } else { Outcome::Withdrawn };
        obstacles.extend(switches.into_iter().map(|(_, cause)| (outcome, cause)));
        obstacles
    }

    fn obstacles(&mut self, at: usize, node: NodeId, pattern: &Pattern) -> Vec<Obstacle> {
        let (to, keys) = (self.scope.to, pattern.keys_only());
        let standing = self.covered(node, pattern, to, to, Some(at));
        let other =
            standing.iter().find(|it| it.end.is_none() && keys.is_exact()).map(|it| it.start);
        let removals = self.removals(at, node, pattern);
        self.graph.check_observed(at);
        if let Some(ended) = self.end_of_attempt(at, node, pattern, !removals.is_empty()) {
            return ended;
        }

        if self.follow_former_matches(at, node, pattern, &removals) {
            return Vec::new();
        }

        let (mut obstacles, mut failed, asked) = (Vec::new(), Vec::new(), (node, pattern.clone()));
        let (mut is_lacking, mut has_grounds, mut begins_here) = (false, false, false);
        for rule in self.grounding(&keys) {
            if rule.is_origin() {
                let ended = removals.iter().filter(|_| other.is_none());
                obstacles.extend(ended.filter_map(|&it| self.last_ended_origin(at, rule, it)));
                begins_here |= other.is_some() && self.is_origin_here(at, rule, node, pattern);
                continue;
            }
            let (lacked, mut due, mut blockers) = (is_lacking, None, Vec::new());
            let mut fails = Vec::new();
            let Ways { branches, open, has_unopened } = self.ways_to(at, rule, &asked);
            is_lacking |= has_unopened && !has_grounds;
            for branch in branches {
                match branch {
                    Branch::Holds { rows, .. } => due = due.or(Some(rows)),
                    _ if has_grounds => {}
                    Branch::Lacks { node, pattern, .. } => {
                        is_lacking = true;
                        self.absence(node, &pattern, Some(at));
                    }
                    Branch::Blocked { by } => blockers.extend(by),
                    // Beside a rule that would give the asked value, one that compares with it only picks.
                    Branch::Fails { on } if !lacked || keys == *pattern => fails.extend(on),
                    Branch::Fails { .. } | Branch::TooLarge => {}
                }
            }
            if due.is_none() {
                for update in self.awaited_updates(at, (rule, pattern), &mut fails, &mut blockers) {
                    is_lacking = true;
                    obstacles.extend(self.kept_from(at, &update));
                }
                is_lacking |= !blockers.is_empty();
                obstacles.extend(self.in_the_way(at, &blockers, Outcome::Filtered));
            }
            failed.extend(fails.into_iter().map(|row| (row, rule)));
            // A ground that stands in vain hides none that is missing beside it.
            let mut missing = Vec::new();
            for ground in open.iter().filter(|_| keys == *pattern && !has_grounds && !lacked) {
                let mut own = if due.is_some() { self.lacked_keys(at, ground) } else { Vec::new() };
                let mut lost = self.lost_keys(at, (rule, &asked), ground);
                lost.retain(|it| own.iter().all(|own| own.common_keys(it).is_none()));
                own.append(&mut lost);
                missing.extend(own.into_iter().map(|it| (ground.0, it)));
            }
            missing.iter().for_each(|(node, lacked)| _ = self.absence(*node, lacked, Some(at)));
            // A later rule is another way to the tuple, and says nothing while the first is blocked.
            if let Some(rows) =
                due.filter(|_| !std::mem::replace(&mut has_grounds, true) && !lacked)
            {
                let ended =
                    other.map(|it| self.whole(it)).into_iter().chain(removals.iter().copied());
                let ended = ended.max_by_key(NodeObservation::order);
                let ended = ended.filter(|&it| !self.went_with(at, it, &missing));
                obstacles.push(self.withheld(at, node, &rows, ended));
                // It does pass its grounds on, and nothing says that it would do so with the asked value.
                let has_other = ended.is_none() && standing.iter().any(|it| it.end.is_none());
                self.far_fetched.extend(has_other.then_some(at));
            }
        }
        if has_grounds {
            return obstacles;
        }
        let rows = failed.iter().map(|it| it.0).collect_vec();
        match removals.is_empty().then(|| self.missed_deadline(at, node, pattern, &rows)).flatten()
        {
            Some(missed) => obstacles.extend(missed),
            None => obstacles.extend(self.turned_down((at, pattern), failed, &removals)),
        }
        if obstacles.is_empty() {
            let bars = self.bars_to_origins(at, node, pattern);
            obstacles = self.in_the_way(at, &bars.unwrap_or_default(), Outcome::Filtered);
        }
        if (begins_here || !is_lacking) && obstacles.is_empty() {
            let is_origin = other.is_some() || self.grounding(&keys).next().is_none();
            for &removal in removals.iter().filter(|_| is_origin) {
                obstacles.push((Outcome::Withdrawn, self.cause_of_removal(at, removal)));
            }
            if let Some(other) = other.filter(|_| removals.is_empty()).map(|it| self.whole(it)) {
                obstacles.push((Outcome::Filtered, self.cause_of(at, other)));
            }
        }
        obstacles
    }

    /// Whether a tuple `ended` with one of some grounds. That says nothing of why it does not take another.
    fn went_with(&mut self, at: usize, ended: NodeObservation<'w>, grounds: &[Keys]) -> bool {
        let trigger = |this: &mut Self| this.trace(ended, at).swap_remove(0).account.trigger;
        let is_among = |it: NodeObservation| {
            grounds
                .iter()
                .any(|(node, keys)| *node == it.node && keys.matches_key(it.it.tuple.key()))
        };
        !grounds.is_empty() && self.aside(trigger).is_some_and(is_among)
    }

    /// If a lacking ground may have any of several keys, and some of those once had the asked value, only
    /// they are followed: a next hop is sought at the peer that gave it. Returns whether that is so.
    fn follow_former_matches(
        &mut self,
        at: usize,
        node: NodeId,
        asked: &Pattern,
        removals: &[NodeObservation],
    ) -> bool {
        let (program, keys) = (self.program, asked.keys_only());
        let is_explained = self.grounding(asked).any(|it| !it.is_origin());
        if keys.is_exact() || keys == *asked || !is_explained || self.graph.root == Some(at) {
            return false;
        }
        let narrowed = removals.iter().filter_map(|removal| {
            let key = program.pattern_values(&program.pattern_of_key(removal.it.tuple.key())?);
            let values = key.into_iter().zip(program.pattern_values(asked));
            program
                .pattern(asked.table(), &values.map(|(key, asked)| key.or(asked)).collect_vec())
                .ok()
        });
        let narrowed = narrowed.collect_vec();
        narrowed.iter().for_each(|it| _ = self.absence(node, it, Some(at)));
        !narrowed.is_empty()
    }

    /// None unless the tuple can only be an origin, and a `not` is in the way of each rule for that.
    fn bars_to_origins(
        &mut self,
        at: usize,
        node: NodeId,
        head: &Pattern,
    ) -> Option<Vec<Lifetime<'w>>> {
        self.grounding(head).all(Explanation::is_origin).then_some(())?;
        let branches = self
            .grounding(head)
            .flat_map(|it| self.hindrances(it, node, head, self.scope.to, Some(at)));
        let bars = branches.map(|it| if let Branch::Blocked { by } = it { Some(by) } else { None });
        Some(bars.collect::<Option<Vec<_>>>()?.concat())
    }

    /// Whether the `not` of a rule for origins singles this node out.
    fn is_origin_here(
        &mut self,
        at: usize,
        rule: &Explanation,
        node: NodeId,
        head: &Pattern,
    ) -> bool {
        let branches = self.hindrances(rule, node, head, self.scope.to, Some(at));
        branches.iter().any(|it| matches!(it, Branch::Holds { negated, .. } if !negated.is_empty()))
    }

    /// Adds the absences that keep an update away, and returns the obstacles to a removal.
    fn kept_from(&mut self, at: usize, update: &Update<'w>) -> Vec<Obstacle> {
        let Update { stale, value, blocks, lacks, steps } = update;
        if let Some(value) = value.as_ref().and_then(|it| self.program.pattern_of(it)) {
            self.absence(stale.node, &value, Some(at));
            return Vec::new();
        }
        let kept = self.vertex(*stale, Some(at));
        // A feed may have missed what keeps the removal back.
        for Support { tuple, grounds, negated, .. } in steps {
            self.rely_on(grounds.clone(), (tuple.node, negated), self.scope.to, Some(at));
        }
        if blocks.is_empty() && lacks.is_empty() {
            return vec![(Outcome::Filtered, Some(kept))];
        }
        lacks.iter().for_each(|(node, pattern)| _ = self.absence(*node, pattern, Some(at)));
        self.in_the_way(at, blocks, Outcome::Filtered)
    }

    /// A node that gives up an origin may learn that key from a peer, and then lose that too.
    fn last_ended_origin(
        &mut self,
        at: usize,
        rule: &Explanation,
        last: NodeObservation<'w>,
    ) -> Option<Obstacle> {
        self.ended_origin(at, rule, last).or_else(|| {
            let Id::Absent(_, asked) = self.graph.vertices[at].id.clone() else { return None };
            let is_origin = |this: &mut Self, change: &NodeObservation| {
                let old = change.it.before.as_ref().filter(|it| asked.matches(it));
                old.and_then(|it| this.program.pattern_of(it)).is_some_and(|old| {
                    let branches = this.at_instant(rule, last.node, &old, this.scope.to, None);
                    branches.iter().any(|it| matches!(it, Branch::Holds { .. }))
                })
            };
            let removal = self.aside(|this| {
                let earlier = this.history(at, last).into_iter().rev();
                earlier.take(MAX_CHANGES_SINCE_ORIGIN).find(|it| is_origin(this, it))
            })?;
            self.ended_origin(at, rule, removal)
        })
    }

    /// None unless a `removal` took away what a rule calls an origin.
    fn ended_origin(
        &mut self,
        at: usize,
        rule: &Explanation,
        removal: NodeObservation<'w>,
    ) -> Option<Obstacle> {
        let old = self.program.pattern_of(removal.it.before.as_ref()?)?;
        let outcome =
            match self.hindrances(rule, removal.node, &old, self.scope.to, Some(at)).pop()? {
                Branch::Holds { .. } => Outcome::Withdrawn,
                Branch::Blocked { by } => {
                    let trigger = self.trace(removal, at).swap_remove(0).account.trigger?;
                    by.iter().any(|it| it.start.is(&trigger)).then_some(Outcome::Filtered)?
                }
                _ => return None,
            };
        Some((outcome, self.cause_of_removal(at, removal)))
    }

    /// Conditions have `failed` on some rows. If the tuple has stood, only those count that changed since, or
    /// whose value before would pass.
    fn turned_down(
        &mut self,
        (at, head): (usize, &Pattern),
        failed: Vec<(Lifetime<'w>, &Explanation)>,
        removals: &[NodeObservation<'w>],
    ) -> Vec<Obstacle> {
        let removal = removals.iter().copied().max_by_key(NodeObservation::order);
        let removal = removal.filter(|_| !failed.is_empty());
        let earlier = removal.map(|it| (it, self.history(at, it)));
        let came = earlier.and_then(|(removal, all)| {
            all.into_iter().rfind(|it| it.it.position < removal.it.position)
        });
        // That is enough only if the tuple would do further up.
        let came = came.filter(|_| {
            self.aside(|this| removal.and_then(|it| this.would_fail(at, it))) != Some(true)
        });
        let is_new = |row: &Lifetime| came.is_some_and(|came| row.start.it.seen() > came.it.seen());
        let (mut rows, has_new) = (Vec::new(), failed.iter().any(|it| is_new(&it.0)));
        for (row, rule) in failed {
            if !has_new || is_new(&row) || self.would_pass_undone(at, (rule, head), &row) {
                rows.push(row.start);
            }
        }
        // Of a clock and a deadline that it has passed, the cause is the deadline.
        let lapse = removal.and_then(|it| {
            self.aside(|this| this.account_for_change(it, it.it.seen(), &[it], at)).lapse
        });
        let rows = rows
            .into_iter()
            .map(|row| lapse.filter(|it| it.tick.has_key_of(&row)).map_or(row, |it| it.renewal));
        let rows = rows
            .sorted_by_key(NodeObservation::order)
            .rev()
            .dedup_by(NodeObservation::is)
            .collect_vec();
        rows.into_iter().map(|it| (Outcome::Filtered, self.cause_of_value(at, it))).collect()
    }

    /// The causes of some tuples that stand, the newest first.
    fn in_the_way(&mut self, at: usize, rows: &[Lifetime<'w>], outcome: Outcome) -> Vec<Obstacle> {
        let starts = rows.iter().map(|it| it.start).sorted_by_key(NodeObservation::order).rev();
        starts
            .dedup_by(NodeObservation::is)
            .map(|it| (outcome, self.cause_of_obstacle(at, it)))
            .collect()
    }

    pub fn cause_of_obstacle(&mut self, at: usize, start: NodeObservation<'w>) -> Option<usize> {
        let start = self.whole(start);
        // It is in the way, whatever gave it before the feed began.
        if start.it.stamp.is_found {
            let vertex = self.vertex(start, Some(at));
            self.conditions.push((vertex, self.scope.to));
            return Some(vertex);
        }
        self.cause_of(at, start)
    }

    /// The same for a tuple whose value is in the way. A change that only let that pass is no cause of it.
    fn cause_of_value(&mut self, under: usize, tuple: NodeObservation<'w>) -> Option<usize> {
        let (program, mut cause) = (self.program, self.cause_of_obstacle(under, tuple));
        let (mut at, mut met) = (self.vertex(tuple, Some(under)), vec![tuple]);
        while let Some((support, next)) =
            self.found.supports.get(&at).zip(self.graph.vertices[at].trigger)
        {
            let (trigger, carriers) = (self.observation(next)?, support.carriers(program));
            let is_ground = trigger.is_among(&support.grounds);
            let is_gate = match is_ground {
                true => carriers
                    .iter()
                    .all(|it| !it.is(&trigger) && !support.picks(program, &trigger, it)),
                false => support.negated.iter().any(|it| it.matches(trigger.it.subject())),
            };
            let is_gate = is_gate && !self.found.guesses.contains(&at);
            let source = carriers.into_iter().exactly_one().ok().filter(|_| is_gate);
            let step = source.unwrap_or(trigger);
            if step.is_among(&met) {
                break;
            }
            met.push(step);
            if source.is_some() {
                cause = self.cause_of_obstacle(at, step);
            }
            at = self.vertex(step, Some(at));
        }
        cause
    }

    /// All that a tuple would rest on stood, and yet it was not seen. It may have `ended` since.
    fn withheld(
        &mut self,
        at: usize,
        node: NodeId,
        rows: &[Lifetime<'w>],
        ended: Option<NodeObservation<'w>>,
    ) -> Obstacle {
        for row in rows {
            let vertex = self.vertex(row.start, Some(at));
            self.conditions.push((vertex, self.scope.to));
        }
        let (roster, first) = (self.graph.cluster.roster(), rows.first().map(|row| row.start));
        let had = first.map(|it| {
            format!(
                "although {} had {}",
                roster.name(it.node),
                self.program.show(&it.it.tuple, roster)
            )
        });
        self.graph.vertices[at].note = had;
        let outcome = match ended {
            _ if rows.iter().any(|row| row.start.node != node) => Outcome::SentNotReceived,
            Some(other) if other.it.present => Outcome::LostSelection,
            _ => Outcome::Filtered,
        };
        let is_later =
            |it: &NodeObservation| rows.iter().all(|row| row.start.it.seen() <= it.it.seen());
        let cause = ended.filter(is_later).and_then(|ended| self.cause_of(at, ended));
        if let Some(removal) = ended.filter(|it| !it.it.present) {
            let vertex = self.graph.index_of(&Id::Record(node, removal.it.position));
            if cause.is_none() || vertex.is_some_and(|it| self.was_refusal(it)) {
                self.suspect_edits(at, removal);
            }
            // That the trigger also stands as a ground makes a guess no surer.
            let guess = vertex.filter(|it| self.found.guesses.contains(it));
            let trigger = guess.and_then(|it| self.graph.vertices[it].trigger);
            self.found.unproven.extend(trigger.map(|it| (at, it)));
        }
        if cause.is_none() {
            self.found.failed.insert(at);
        }
        (outcome, cause.or(Some(at).filter(|&at| self.graph.vertices[at].trust == Trust::Verified)))
    }

    pub fn cause_of(&mut self, under: usize, change: NodeObservation<'w>) -> Option<usize> {
        let vertex = self.vertex(change, Some(under));
        self.follow_trail(vertex, change)
    }

    /// The last changes that took a match away.
    fn removals(
        &mut self,
        under: usize,
        node: NodeId,
        pattern: &Pattern,
    ) -> Vec<NodeObservation<'w>> {
        let last = self.without_doubts(|this| {
            this.last_of_each(node, &pattern.keys_only(), this.scope.to, under)
        });
        last.into_iter().filter_map(|it| self.end_of_match(under, it, pattern)).collect()
    }

    /// Given a key's `last` change, the one that ended its last match. It may have had other values since.
    pub fn end_of_match(
        &mut self,
        under: usize,
        last: NodeObservation<'w>,
        pattern: &Pattern,
    ) -> Option<NodeObservation<'w>> {
        let ends_one =
            |it: &NodeObservation| it.it.before.as_ref().is_some_and(|it| pattern.matches(it));
        match last {
            _ if last.it.present && pattern.matches(&last.it.tuple) => None,
            _ if ends_one(&last) => Some(last),
            _ => self.history(under, last).into_iter().rfind(ends_one),
        }
    }

    /// The same record, with the tuple that it replaced.
    pub fn whole(&mut self, start: NodeObservation<'w>) -> NodeObservation<'w> {
        let key = self.program.pattern_of_key(start.it.tuple.key());
        let last =
            self.peek(|this| key.map(|key| this.last(start.node, &key, start.it.seen(), None)));
        last.into_iter().flatten().find(|last| last.is(&start)).unwrap_or(start)
    }

    fn absence(&mut self, node: NodeId, pattern: &Pattern, under: Option<usize>) -> usize {
        let (id, count) = (Id::Absent(node, Box::new(pattern.clone())), self.graph.vertices.len());
        let at = self.graph.add(id, Body::Absence, under);
        // Absences lean on one another in circles, so each keeps only the edge that found it.
        if at == count {
            if pattern.address() {
                self.graph.check_observed(at);
            }
            self.lacked_by.extend(under.map(|under| (at, under)));
            under.into_iter().for_each(|under| self.graph.vertices[under].next.push(at));
        }
        at
    }
}
