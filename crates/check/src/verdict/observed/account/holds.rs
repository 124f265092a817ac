//! The changes that had to wait for an observation's trigger.

use inquest_roster::Time;
use inquest_rules::explain::Branch;
use itertools::Itertools;

use super::{Search, Way};
use crate::Subject;
use crate::observed::AFTER_MS;
use crate::verdict::observed::reading::{Around, Sighting, Spell};
use crate::verdict::observed::trials::Support;

/// A tuple outlived a ground while its rule was blocked, and went when that block did.
pub(super) struct Release<'w> {
    pub way: Way<'w>,
    pub ending: Sighting<'w>,
    pub lift: Sighting<'w>,
}

impl<'w> Search<'_, '_, 'w> {
    /// The grounds that waited, latest first: one for the trigger, and each further one for that
    /// before it. A ground from before the key's previous change has had its effect.
    pub(super) fn held(
        &mut self,
        support: &Support<'w>,
        trigger: Sighting<'w>,
    ) -> Vec<Sighting<'w>> {
        let is_earlier = |it: &Sighting| !it.it.stamp.is_found && it.it.seen() < trigger.it.seen();
        let mut grounds = support.grounds.iter().copied().filter(is_earlier).collect_vec();
        if !grounds.iter().any(|&it| self.waits_for(support, it, trigger)) {
            return Vec::new();
        }
        let Some(previous) = self.inquiry.previous(self.change) else { return Vec::new() };
        let is_new =
            |it: &Sighting| previous.is_none_or(|previous| previous.it.seen() < it.it.seen());
        grounds.retain(is_new);
        let ready = grounds.into_iter().filter_map(|it| self.ready_since(support, it));
        let ready = ready.filter(is_new).filter(is_earlier).sorted_by_key(Sighting::order);
        let mut held = Vec::new();
        for ground in ready.rev() {
            if self.waits_for(support, ground, *held.last().unwrap_or(&trigger)) {
                held.push(ground);
            }
        }
        held
    }

    /// Every tuple has some ground that came last. Unless that ended a block, only a window says
    /// that it was awaited.
    fn waits_for(&self, support: &Support, ground: Sighting, later: Sighting) -> bool {
        if !support.grounds.iter().any(|it| it.has_key_of(&later)) {
            return true;
        }
        let (program, scope) = (self.inquiry.program, self.inquiry.scope);
        let [own, other] = [ground, later].map(|it| support.share(program, &it));
        let is_asked = matches!(self.inquiry.graph.question.subject, Subject::Effects { .. })
            || !scope.is_instant() && scope.from <= ground.it.seen();
        own > other && later.it.before.is_some() || own >= other && own.contains(&true) && is_asked
    }

    /// The change since which a ground's key has had values that would all do.
    fn ready_since(&mut self, support: &Support, ground: Sighting<'w>) -> Option<Sighting<'w>> {
        let (program, under, last) = (self.inquiry.program, self.under, self.inquiry.whole(ground));
        let is_first = |it: &Sighting| !support.holds_with(program, ground, it.it.before.as_ref());
        if is_first(&last) {
            return Some(last);
        }
        let earlier = self.inquiry.aside(|it| it.history(under, last))?.into_iter();
        earlier.filter(|it| it.it.position < last.it.position).rfind(is_first)
    }

    /// None unless the old tuple went much sooner after the lift than after the end of its ground.
    pub(super) fn release(&mut self) -> Option<Release<'w>> {
        let (ways, at) = (self.ways_of_old()?, self.at);
        let first_end = |way: &Way| way.rows.iter().filter_map(|it| Some(it.end?.it.seen())).min();
        let has_stood = |way: &&Way| {
            let end = first_end(way).unwrap_or(at);
            way.rows.iter().all(|it| it.start.it.seen() <= end)
        };
        let way =
            ways.iter().filter(has_stood).rev().max_by_key(|it| first_end(it).unwrap_or(at))?;
        let (mut endings, mut lifts) = (Vec::new(), Vec::new());
        for (place, row) in way.rows.iter().enumerate() {
            let fitting = ways.iter().filter_map(|other| way.substitute(place, other));
            let fitting = fitting.sorted_by_key(|it| it.start.order()).collect_vec();
            let mut runs = fitting.chunk_by(|a, b| a.end.is_some_and(|end| end.is(&b.start)));
            match runs.find(|run| run.last().is_some_and(|it| it.end.is_none())) {
                Some(standing) => lifts.push(standing[0].start),
                None => endings.extend(row.end),
            }
        }
        for vacancy in &way.vacancies {
            endings.extend(vacancy.end);
            lifts.extend(vacancy.start.filter(|_| vacancy.end.is_none()));
        }
        let ending = endings.into_iter().min_by_key(Sighting::order)?;
        let lift = lifts.into_iter().max_by_key(Sighting::order)?;
        let (lifted, delay_ms) = (lift.it.seen(), at.ms_since(lift.it.seen()));
        let is_hold = lifted.ms_since(ending.it.seen()) > delay_ms;
        (is_hold && delay_ms <= way.rule.within_ms && !lift.it.stamp.is_found).then_some(())?;
        Some(Release { way: way.clone(), ending: self.final_ending(way, ending, lifted)?, lift })
    }

    /// A tuple that goes did not wait with a change that would only have given it another value.
    fn final_ending(
        &mut self,
        way: &Way<'w>,
        first: Sighting<'w>,
        by: Time,
    ) -> Option<Sighting<'w>> {
        let row = way.rows.iter().find(|row| row.end.is_some_and(|end| end.is(&first)));
        let Some(row) = row.filter(|_| !self.change.it.present) else { return Some(first) };
        let (program, span) = (self.inquiry.program, (first.it.seen(), by));
        let key = program.pattern_of_key(first.it.tuple.key())?;
        let later = self.inquiry.aside(|this| this.changes(first.node, &key, span, by, None))?;
        let support = way.support(self.inquiry.previous(self.change)??);
        let gives = |value| support.value_with(program, row.start, value).is_some();
        Some(later.into_iter().rfind(|it| gives(it.it.before.as_ref())).unwrap_or(first))
    }

    /// By all that stood while the old tuple did, each with the last vacancy of each `not`.
    fn ways_of_old(&mut self) -> Option<Vec<Way<'w>>> {
        let head = self.inquiry.program.pattern_of(self.change.it.before.as_ref()?)?;
        let rules = self.inquiry.grounding(&head).filter(|it| it.can_hold_up()).collect_vec();
        rules.first()?;
        let span = (self.inquiry.previous(self.change)??.it.seen().minus_ms(AFTER_MS), self.at);
        let (node, under, mut ways) = (self.change.node, Some(self.under), Vec::new());
        self.inquiry.unless_older(|inquiry| {
            let lookups = &mut Vec::new();
            for (rank, rule) in rules.into_iter().enumerate() {
                let around = Around { inquiry, span, under, lookups };
                for branch in around.run(node, |it, seen| it.explain(rule, node, &head, seen)) {
                    let Branch::Holds { rows, negated, .. } = branch else { continue };
                    let mut around = Around { inquiry, span, under, lookups };
                    let last = negated.iter().filter_map(|it| around.vacancies(node, it).pop());
                    ways.push(Way { rule, rank, rows, vacancies: last.collect(), negated });
                }
            }
        })?;
        Some(ways)
    }
}

impl<'w> Way<'w> {
    /// The row at a `place` of the `other` way, if that has the same rows elsewhere.
    fn substitute(&self, place: usize, other: &Self) -> Option<Spell<'w>> {
        let mut pairs = self.rows.iter().zip(&other.rows).enumerate();
        let is_like = pairs.all(|(at, (own, their))| at == place || own.start.is(&their.start));
        other.rows.get(place).copied().filter(|_| self.rank == other.rank && is_like)
    }
}
