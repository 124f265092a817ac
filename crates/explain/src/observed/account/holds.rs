//! The changes that had to wait for an observation's trigger.
//!
//! A change was held up if it came after the key's previous change, and took effect only with the trigger. A ground
//! carries more of a tuple than another if it has the values of earlier columns, as a row does beside `wire("up")`.
//!
//! | the trigger | holds up |
//! |---|---|
//! | ends a match of a `not` | any ground |
//! | gives a ground a new value | a ground that carries more |
//! | gives a ground | a ground that carries at least as much, if that came in the window |
//! | lets a rule go on, and the old tuple then goes | the change that had ended its grounds |

use inquest_roster::Time;
use inquest_rules::Pattern;
use inquest_rules::explain::{Branch, Explanation};
use inquest_sealed::Subject;
use inquest_sealed::observed::AFTER_MS;
use itertools::Itertools;

use super::Search;
use crate::observed::reading::{Around, Lifetime, NodeObservation};
use crate::observed::trials::Support;
use crate::observed::ways::Way;

/// A tuple outlived a ground while its rule was blocked, and went when that block did.
pub(super) struct Release<'w> {
    pub rule: &'w Explanation,
    pub ending: NodeObservation<'w>,
    /// All ends that had to wait, latest first. Before that one, a limit may have turned the tuple down until then.
    /// After it may come one without which the rule would give the tuple again.
    pub endings: Vec<NodeObservation<'w>>,
    pub lift: NodeObservation<'w>,
}

impl<'w> Search<'_, '_, 'w> {
    /// The changes that waited, latest first, each for the one before it, or the first for the trigger.
    /// One from before the key's previous change has had its effect.
    pub(super) fn held(
        &mut self,
        way: &Way<'w>,
        trigger: NodeObservation<'w>,
    ) -> Vec<NodeObservation<'w>> {
        let support = &way.support(self.change);
        let is_earlier =
            |it: &NodeObservation| !it.it.stamp.is_found && it.it.seen() < trigger.it.seen();
        let may_hold_up_a_lift = !way.negated.is_empty()
            && way.rule.can_hold_up()
            && !support.is_carried_by(self.inquiry.program, &trigger);
        let mut grounds = support.grounds.iter().filter(|it| is_earlier(it));
        if !may_hold_up_a_lift && !grounds.any(|&it| self.waits_for(support, it, trigger)) {
            return Vec::new();
        }
        let previous = self.inquiry.previous(self.change);
        let is_new = |it: &NodeObservation| {
            previous.is_none_or(|previous| previous.it.seen() < it.it.seen())
        };
        let mut needed = self.needed(support, |it| is_new(it) && is_earlier(it));
        for (vacancy, not) in way.vacancies.iter().zip(&way.negated).filter(|_| may_hold_up_a_lift)
        {
            let lift = vacancy.start.or_else(|| self.last_lift(not, trigger.it.seen()));
            needed.extend(lift.filter(|it| is_new(it) && is_earlier(it)));
        }
        let needed = needed.into_iter().filter_map(|it| self.inquiry.before_blips(it));
        let needed = needed.filter(is_new).collect_vec();
        let mut held = vec![trigger];
        for change in needed.into_iter().sorted_by_key(NodeObservation::order).rev() {
            let is_carrier =
                support.carriers(self.inquiry.program).iter().any(|it| it.has_key_of(&change));
            let later = &held[if is_carrier { 0 } else { held.len() - 1 }..];
            if later.iter().any(|&later| self.waits_for(support, change, later)) {
                held.push(change);
            }
        }
        held.split_off(1)
    }

    /// Every tuple has some ground that came last. Unless that ended a block, only a window says
    /// that it was awaited.
    fn waits_for(
        &self,
        support: &Support,
        change: NodeObservation,
        later: NodeObservation,
    ) -> bool {
        if !support.grounds.iter().any(|it| it.has_key_of(&later)) {
            return true;
        }
        let (program, scope) = (self.inquiry.program, self.inquiry.scope);
        // A new source brings what it has.
        let is_picked = |it: &&NodeObservation| {
            !it.has_key_of(&later) && !it.has_key_of(&change) && support.picks(program, &change, it)
        };
        let brought = *support.carriers(program).iter().find(is_picked).unwrap_or(&change);
        let [own, other] = [brought, later].map(|it| support.share(program, &it));
        let is_asked = matches!(self.inquiry.graph.question.subject, Subject::Effects { .. })
            || !scope.is_instant() && scope.from <= change.it.seen();
        own > other && later.it.before.is_some() || own >= other && own.contains(&true) && is_asked
    }

    /// Undoes the changes of the grounds that `count`, the latest first, for as long as the rule gives
    /// the tuple. Returns for each ground the change that could not be undone.
    fn needed(
        &mut self,
        support: &Support<'w>,
        counts: impl Fn(&NodeObservation) -> bool,
    ) -> Vec<NodeObservation<'w>> {
        let (program, under, tuple) = (self.inquiry.program, self.under, &self.change.it.tuple);
        let grounds = support.grounds.iter().filter(|it| counts(it));
        let mut open = grounds.map(|&it| (it, vec![self.inquiry.whole(it)])).collect_vec();
        let (mut undone, mut needed) = (Vec::new(), Vec::new());
        while let Some((ground, changes)) =
            open.iter_mut().max_by_key(|it| it.1.last().map(NodeObservation::order))
            && let Some(change) = changes.pop()
        {
            let mut trial = undone.clone();
            trial.retain(|(other, _): &(NodeObservation, _)| !other.is(ground));
            trial.push((*ground, change.it.before.as_ref()));
            if !support.gives(program, tuple, &trial) {
                needed.push(change);
                changes.clear();
                continue;
            }
            undone = trial;
            if change.is(ground) {
                *changes = self.inquiry.aside(|it| it.history(under, change));
                changes.retain(|it| it.it.position < change.it.position && counts(it));
            }
        }
        needed
    }

    /// The last change by some time that ended a match of a `not`.
    fn last_lift(&mut self, not: &Pattern, by: Time) -> Option<NodeObservation<'w>> {
        let (node, under) = (self.change.node, self.under);
        let lifts = |this: &mut crate::observed::Inquiry<'_, 'w>| {
            let last = this.last(node, &not.keys_only(), by, None).into_iter();
            last.filter_map(|it| this.end_of_match(under, it, not))
                .max_by_key(NodeObservation::order)
        };
        self.inquiry.aside(lifts)
    }

    /// None unless the old tuple went much sooner after the lift than after the end of its ground.
    /// Its rule gave it until it was `closed`, if that is known.
    pub(super) fn release(&mut self, closed: Option<NodeObservation>) -> Option<Release<'w>> {
        let (ways, at) = (self.ways_of_old(closed)?, self.at);
        let first_end = |way: &Way| way.rows.iter().filter_map(|it| Some(it.end?.it.seen())).min();
        let has_stood = |way: &&Way| {
            let end = first_end(way).unwrap_or(at);
            way.rows.iter().all(|it| it.start.it.seen() <= end)
        };
        let way =
            ways.iter().filter(has_stood).rev().max_by_key(|it| first_end(it).unwrap_or(at))?;
        let (mut endings, mut lifts) = (Vec::new(), Vec::new());
        // Two new values may each fit the other's old one, and not one another. So they are taken in their order.
        let came = |&place: &usize| Some(way.standing(place, &ways)?.1.rows[place].start.order());
        let mut present = way;
        for place in (0..way.rows.len()).sorted_by_key(came) {
            match present.standing(place, &ways) {
                Some((lift, with_it)) => {
                    lifts.push(lift);
                    present = with_it;
                }
                None => endings.extend(way.rows[place].end),
            }
        }
        for vacancy in &way.vacancies {
            endings.extend(vacancy.end);
            lifts.extend(vacancy.start.filter(|_| vacancy.end.is_none()));
        }
        let ending = endings.into_iter().min_by_key(NodeObservation::order)?;
        let lifts = lifts.into_iter().filter_map(|it| self.inquiry.before_blips(it));
        let lift = lifts.max_by_key(NodeObservation::order)?;
        let (lifted, delay_ms) = (lift.it.seen(), at.ms_since(lift.it.seen()));
        let is_hold = lifted.ms_since(ending.it.seen()) > delay_ms;
        (is_hold && delay_ms <= way.rule.within_ms && !lift.it.stamp.is_found).then_some(())?;
        let ending = self.final_ending(way, ending, lifted)?;
        let alone = ways.iter().filter_map(|it| it.part_ends().flatten().exactly_one().ok());
        let later = alone.max_by_key(NodeObservation::order).filter(|it| {
            !it.has_key_of(&ending) && (ending.order()..lift.order()).contains(&it.order())
        });
        let earlier = self.limit_before(way, &ways, ending);
        let endings = [later, Some(ending), earlier].into_iter().flatten().collect();
        Some(Release { rule: way.rule, ending, endings, lift })
    }

    /// For a tuple that goes: the change since which a limit had turned it down, when the `ending` came.
    fn limit_before(
        &self,
        way: &Way<'w>,
        all: &[Way<'w>],
        ending: NodeObservation<'w>,
    ) -> Option<NodeObservation<'w>> {
        let (program, support) = (self.inquiry.program, way.support(self.change));
        let old = self.change.it.before.as_ref().filter(|_| !self.change.it.present)?;
        let (head, carriers) = (program.pattern_of(old)?, support.carriers(program));
        let limits = way.rows.iter().enumerate().filter_map(|(place, row)| {
            let mut fitting = way.alternatives(place, all).into_iter().map(|it| it.0);
            let end = fitting.rfind(|it| it.start.order() < ending.order())?.end?;
            let compared = support.compared(program, &head, (row.start, &end.it.tuple));
            let is_limit = way.rows.iter().any(|it| {
                let has_lasted = it.end.is_none_or(|end| end.order() >= ending.order());
                !it.start.is(&row.start)
                    && it.start.is_among(&compared)
                    && it.start.is_among(&carriers)
                    && has_lasted
            });
            (is_limit && end.it.present && end.order() < ending.order() && !end.has_key_of(&ending))
                .then_some(end)
        });
        limits.min_by_key(NodeObservation::order)
    }

    /// A tuple that goes did not wait with a change that would only have given it another value.
    fn final_ending(
        &mut self,
        way: &Way<'w>,
        first: NodeObservation<'w>,
        by: Time,
    ) -> Option<NodeObservation<'w>> {
        let row = way.rows.iter().find(|row| row.end.is_some_and(|end| end.is(&first)));
        let Some(row) = row.filter(|_| !self.change.it.present) else { return Some(first) };
        let program = self.inquiry.program;
        let support = way.support(self.inquiry.previous(self.change)?);
        let picks = |carrier: &NodeObservation| support.picks(program, &row.start, carrier);
        if first.it.present
            && !support.is_carried_by(program, &row.start)
            && support.carriers(program).iter().any(picks)
        {
            return self
                .loss_at_new_source(way.rule, by)
                .filter(|it| it.order() > first.order())
                .or(Some(first));
        }
        // If a condition fails on its new value, later values of the other side may have passed again.
        let head = program.pattern_of_key(self.change.it.tuple.key())?;
        let compared = support.compared(program, &head, (row.start, &first.it.tuple));
        let is_meant = |it: &&Lifetime| {
            it.start.is(&row.start) || first.it.present && it.start.is_among(&compared)
        };
        let (mut grounds, mut changes) = (Vec::new(), Vec::new());
        for (ground, end) in
            way.rows.iter().filter(is_meant).filter_map(|it| Some((it.start, it.end?)))
        {
            let (key, span) = (program.pattern_of_key(ground.it.tuple.key())?, (end.it.seen(), by));
            changes
                .extend(self.inquiry.aside(|this| this.changes(ground.node, &key, span, by, None)));
            grounds.push((ground, Some(&ground.it.tuple)));
        }
        let mut ending = first;
        for change in changes.into_iter().sorted_by_key(NodeObservation::order) {
            if change.order() > first.order() && support.value_in(program, &grounds).is_some() {
                ending = change;
            }
            for (_, value) in grounds.iter_mut().filter(|it| it.0.has_key_of(&change)) {
                *value = change.it.present.then_some(&change.it.tuple);
            }
        }
        Some(ending)
    }

    /// The last removal of what a rule lacks for the tuple's key `at` some time.
    fn loss_at_new_source(&mut self, rule: &Explanation, at: Time) -> Option<NodeObservation<'w>> {
        let (node, key) =
            (self.change.node, self.inquiry.program.pattern_of_key(self.change.it.tuple.key())?);
        self.inquiry.aside(|this| {
            let lacked =
                this.hindrances(rule, node, &key, at, None).into_iter().flat_map(|it| match it {
                    Branch::Lacks { node, pattern, .. } => {
                        this.last(node, &pattern.keys_only(), at, None)
                    }
                    _ => Vec::new(),
                });
            lacked.filter(|it| !it.it.present).max_by_key(NodeObservation::order)
        })
    }

    /// By all that stood while the old tuple did, each with the last vacancy of each `not`.
    fn ways_of_old(&mut self, closed: Option<NodeObservation>) -> Option<Vec<Way<'w>>> {
        let head = self.inquiry.program.pattern_of(self.change.it.before.as_ref()?)?;
        let rules = self.inquiry.grounding(&head).filter(|it| it.can_hold_up()).collect_vec();
        rules.first()?;
        let since = self
            .inquiry
            .previous(self.change)?
            .it
            .seen()
            .max(closed.map_or(Time(0), |it| it.it.seen()));
        let span = (since.min(self.at).minus_ms(AFTER_MS), self.at);
        let (node, under, mut ways) = (self.change.node, Some(self.under), Vec::new());
        let (inquiry, lookups) = (&mut *self.inquiry, &mut Vec::new());
        for (rank, rule) in rules.into_iter().enumerate() {
            let mut around = Around { inquiry, span, under, lookups };
            for branch in around.run(node, |it, seen| it.explain(rule, node, &head, seen)) {
                let Branch::Holds { rows, negated, .. } = branch else { continue };
                let mut around = Around { inquiry, span, under, lookups };
                let last = negated.iter().filter_map(|it| around.vacancies(node, it).pop());
                ways.push(Way { rule, rank, rows, vacancies: last.collect(), negated });
            }
        }
        Some(ways)
    }
}

impl<'w> Way<'w> {
    /// Among `all`, the way that differs only by the row that now stands at a `place`. Also the change since which
    /// that place has had rows that fit.
    fn standing<'a>(
        &self,
        place: usize,
        all: &'a [Self],
    ) -> Option<(NodeObservation<'w>, &'a Self)> {
        let fitting = self.alternatives(place, all);
        let mut runs = fitting.chunk_by(|a, b| a.0.end.is_some_and(|end| end.is(&b.0.start)));
        let run = runs.find(|run| run.last().is_some_and(|it| it.0.end.is_none()))?;
        Some((run[0].0.start, run.last()?.1))
    }

    /// Among `all`, the ways that differ only by the row at a `place`, each with that row. Oldest first.
    fn alternatives<'a>(&self, place: usize, all: &'a [Self]) -> Vec<(Lifetime<'w>, &'a Self)> {
        let is_like = |other: &&Self| {
            let mut pairs = self.rows.iter().zip(&other.rows).enumerate();
            self.rank == other.rank
                && pairs.all(|(at, (own, their))| at == place || own.start.is(&their.start))
        };
        let fitting = all.iter().filter(is_like).filter_map(|it| Some((*it.rows.get(place)?, it)));
        fitting.sorted_by_key(|it| it.0.start.order()).collect()
    }
}
