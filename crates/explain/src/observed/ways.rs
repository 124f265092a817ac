//! The ways in which a rule gave a tuple over some time, and the periods that they make together.
//!
//! Undoing a change alters what a rule gives only if that change opens or closes a period. Any other
//! change merely leads from one way to the next, as the tick of a clock does.

use inquest_roster::{NodeId, Time};
use inquest_rules::Pattern;
use inquest_rules::explain::{Branch, Claim, Explanation};
use inquest_sealed::observed::AFTER_MS;
use itertools::Itertools;

use super::reading::{Around, Lifetime, NodeObservation};
use super::trials::Support;
use super::vacancies::Vacancy;

/// Of the times for which one `not` held, only so many are tried, the nearest first.
const MAX_VACANCIES: usize = 4;

/// One way in which a rule holds. Its parts need not have stood at one time.
#[derive(Clone)]
pub(super) struct Way<'w> {
    pub rule: &'w Explanation,
    /// The rule's place among the others.
    pub rank: usize,
    pub rows: Vec<Lifetime<'w>>,
    /// One for each `not`.
    pub vacancies: Vec<Vacancy<'w>>,
    pub negated: Vec<Pattern>,
}

/// A time throughout which one rule gave a tuple.
pub(super) struct Period<'a, 'w> {
    /// By their starts.
    pub ways: Vec<&'a Way<'w>>,
    /// The one that ends last.
    pub closing: &'a Way<'w>,
}

impl<'w> Around<'_, '_, 'w> {
    /// With those times of each `not` that are nearest to `at`.
    pub fn ways(
        &mut self,
        (rank, rule): (usize, &'w Explanation),
        node: NodeId,
        head: &Pattern,
        at: Time,
    ) -> Vec<Way<'w>> {
        let mut ways = Vec::new();
        for branch in self.run(node, |program, seen| program.explain(rule, node, head, seen)) {
            let Branch::Holds { rows, negated, .. } = branch else { continue };
            let near = |not| {
                let all = self.vacancies(node, not).into_iter();
                all.k_smallest_by_key(MAX_VACANCIES, |it| it.distance_ms(at, at)).collect_vec()
            };
            ways.extend(negated.iter().map(near).multi_cartesian_product().map(|vacancies| Way {
                rule,
                rank,
                rows: rows.clone(),
                vacancies,
                negated: negated.clone(),
            }));
        }
        ways
    }
}

impl<'w> Way<'w> {
    pub fn support(&self, tuple: NodeObservation<'w>) -> Support<'w> {
        let grounds = self.rows.iter().map(|row| row.start).collect();
        Support { tuple, rule: self.rule, grounds, negated: self.negated.clone() }
    }

    /// The changes that gave what it rests on.
    pub fn starts(&self) -> impl Iterator<Item = NodeObservation<'w>> {
        self.rows.iter().map(|it| it.start).chain(self.vacancies.iter().filter_map(|it| it.start))
    }

    /// For each row and then each `not`, the change that ended it.
    pub fn part_ends(&self) -> impl Iterator<Item = Option<NodeObservation<'w>>> {
        self.rows.iter().map(|it| it.end).chain(self.vacancies.iter().map(|it| it.end))
    }

    /// In the same order, how far each part is from having held in a span.
    pub fn part_distances_ms(&self, from: Time, to: Time) -> impl Iterator<Item = u64> {
        let rows = self.rows.iter().map(move |it| it.distance_ms(from, to));
        rows.chain(self.vacancies.iter().map(move |it| it.distance_ms(from, to)))
    }

    /// The change that completed it.
    pub fn start(&self) -> Option<NodeObservation<'w>> {
        self.starts().max_by_key(NodeObservation::order)
    }

    /// The first change that ended a part of it.
    pub fn end(&self) -> Option<NodeObservation<'w>> {
        self.part_ends().flatten().min_by_key(NodeObservation::order)
    }

    /// Whether there was a time at which all of its parts held.
    pub fn has_stood(&self) -> bool {
        self.start().is_none_or(|start| self.outlasts(&start))
    }

    /// How long before its last part came its first had ended. None if it has stood.
    pub fn missed_by_ms(&self) -> Option<u64> {
        let (start, end) = self.start().zip(self.end()).filter(|_| !self.has_stood())?;
        Some(start.it.seen().ms_since(end.it.seen()))
    }

    /// Whether it held just after a change.
    pub fn stands_after(&self, change: &NodeObservation) -> bool {
        self.start().is_none_or(|it| it.order() <= change.order()) && self.outlasts(change)
    }

    /// That of the part that is furthest from having held in a span.
    pub fn distance_ms(&self, from: Time, to: Time) -> u64 {
        self.part_distances_ms(from, to).max().unwrap_or(0)
    }

    /// Whether each `not` held in a span. Where it only says when a rule applies, near is not enough.
    pub fn is_open(&self, from: Time, to: Time) -> bool {
        let is_guard = self.rule.is_origin() || self.rule.claim != Claim::RestsOn;
        let slack_ms = if is_guard { 0 } else { AFTER_MS };
        self.vacancies.iter().all(|it| it.distance_ms(from, to) <= slack_ms)
    }

    fn outlasts(&self, change: &NodeObservation) -> bool {
        self.end().is_none_or(|end| change.order() < end.order())
    }
}

impl<'a, 'w> Period<'a, 'w> {
    /// Oldest first for each rule. Clocks differ, so `nearest` makes one if its parts nearly met.
    pub fn all(ways: &'a [Way<'w>], nearest: Option<&'a Way<'w>>) -> Vec<Self> {
        let stood = ways.iter().filter(|it| it.has_stood());
        let stood =
            stood.chain(nearest.filter(|it| it.missed_by_ms().is_some_and(|ms| ms <= AFTER_MS)));
        let mut periods = Vec::<Self>::new();
        for way in stood.sorted_by_cached_key(|it| (it.rank, it.start().map(|it| it.order()))) {
            match periods.last_mut().filter(|it| it.goes_on_with(way)) {
                Some(period) => {
                    period.ways.push(way);
                    if period.closer().is_some_and(|closer| way.outlasts(&closer)) {
                        period.closing = way;
                    }
                }
                None => periods.push(Self { ways: vec![way], closing: way }),
            }
        }
        periods
    }

    pub fn rank(&self) -> usize {
        self.closing.rank
    }

    /// The change without which the rule would not have given the tuple yet.
    pub fn opener(&self) -> Option<NodeObservation<'w>> {
        self.ways[0].start()
    }

    /// The change without which it would still give it.
    pub fn closer(&self) -> Option<NodeObservation<'w>> {
        self.closing.end()
    }

    pub fn stands_after(&self, change: &NodeObservation) -> bool {
        self.ways.iter().any(|it| it.stands_after(change))
    }

    fn goes_on_with(&self, way: &Way) -> bool {
        let ends = self.closer().zip(way.start());
        self.rank() == way.rank && ends.is_none_or(|(end, start)| start.order() <= end.order())
    }
}
