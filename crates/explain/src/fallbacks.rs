//! `history` of an address: the shorter prefix that took over when its longest match went.

use inquest_lookups::{Period, TrailFinding, TrailQuery};
use inquest_roster::{NodeId, Position};
use inquest_rules::Tuple;
use inquest_sealed::ChangeKind;
use inquest_sealed::history::is_in_key;
use itertools::Itertools;

use crate::graph::Graph;

/// The record of a removal, and what the address had after it.
pub(crate) type Fallback<'w> = (NodeId, Position, &'w Tuple);

impl Graph<'_> {
    pub fn find_fallbacks(&mut self) -> Option<()> {
        let address = self.question.subject.about().1.filter(|it| is_in_key(it))?;
        let (node, changes) = self.changes?;
        let ends = changes.latest.iter().filter(|it| it.kind == ChangeKind::Disappear);
        let (first, last) = ends.clone().map(|it| it.time).minmax().into_option()?;
        let period = Period { since: first.minus_ms(1), until: last };
        let prefixes = address.keys_only().covering();
        let shorter =
            |tuple: &Tuple| prefixes.iter().position(|it| it.matches(tuple)).map(|it| it + 1);
        let longest = ends.clone().filter_map(|it| shorter(&it.tuple)).min()?;
        let found = prefixes[longest..].iter().map(|keys| {
            self.trail_query(node, TrailQuery::Courses(Box::new((keys.clone(), period))), None)
        });
        // All are asked for at once.
        let found = found.collect_vec().into_iter().map(|it| match it? {
            TrailFinding::Courses(courses) => Some(courses),
            _ => None,
        });
        let found = found.collect::<Option<Vec<_>>>()?;
        for end in ends {
            let held = found.iter().skip(shorter(&end.tuple)? - longest).map(|courses| {
                let held = courses.values().filter_map(|course| {
                    // A step may change a shorter prefix just after the longer one.
                    let last = course.turns.iter().rfind(|it| it.time <= end.time);
                    last.map_or(course.first.as_ref(), |it| it.tuple.as_ref())
                });
                held.collect_vec()
            });
            let tuples = held.into_iter().find(|it| !it.is_empty()).unwrap_or_default();
            self.fallbacks.extend(tuples.into_iter().map(|it| (node, end.position, it)));
        }
        Some(())
    }
}
