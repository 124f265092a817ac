//! The renewals that ran out without changing the result, as a standby's does while the leader lives.
//!
//! No trail leads to one, and a silence is no change that a trial could undo. So the tables that an answer has are
//! searched for what has run out, and each find is tried with a renewal.

use inquest_lookups::{Overdue, TrailFinding, TrailQuery};
use inquest_proof::{Body, Id};
use inquest_roster::{NodeId, Time};
use inquest_rules::{Pattern, TableId};
use inquest_sealed::cap::Cap;
use inquest_sealed::{Follow, Subject};
use itertools::Itertools;

use super::Lapse;
use crate::graph::Graph;

const LAPSES: Cap = Cap::new(64, "only {} of the renewals that had run out were tried");

impl<'w> Graph<'w> {
    pub(super) fn find_unnoticed(&mut self) -> Option<()> {
        let (root, is_absence) = (self.root?, self.is_about_an_absence());
        (is_absence || self.question.follow() == Follow::Standing).then_some(())?;
        let on_trails = self.trails.from.values().flatten().copied();
        let absences = (0..self.vertices.len()).take_while(|_| is_absence);
        let absences = absences.filter(|&it| matches!(self.vertices[it].body, Body::Absence));
        let places = absences.chain(on_trails).filter_map(|at| Some((at, self.comparing(at)?)));
        let places = places.unique_by(|it| it.1).collect_vec();
        let asked = self.keys_of(root).filter(|_| !places.is_empty())?;
        let (slice, mut found) = (self.slice(&asked), Vec::new());
        let time = self.record_at(root).map_or(self.question.scope.to, |it| it.time);
        for (at, (node, table)) in places {
            for keys in slice.keys().filter(|it| it.table() == table) {
                let all = self.ran_out_by(node, keys, time, at).iter();
                found.extend(all.filter(|it| it.is_likely).map(|it| (at, node, it)));
            }
        }
        // A search of the whole table does not come to a key that lacks something else too.
        for at in self.refused_absences().into_iter().filter(|_| is_absence) {
            let own = self.comparing(at).zip(self.keys_of(at).filter(Pattern::is_exact));
            let Some(((node, _), keys)) = own else { continue };
            let all = self.ran_out_by(node, &keys, time, at).iter();
            found.extend(all.filter(|it| it.is_likely).map(|it| (at, node, it)));
        }
        let mut found = found.into_iter().unique_by(|it| (it.1, it.2.last.position)).collect_vec();
        found.retain(|&(at, _, overdue)| !self.has_missed(at, overdue.tick.time));
        found.retain(|&(_, node, overdue)| {
            let start = self.index_of(&Id::Record(node, overdue.last.position));
            let known = self.deadlines.lapses.iter().map(|it| it.cause).collect_vec();
            let trail = start.and_then(|it| self.trails.from.get(&it));
            trail.is_none_or(|trail| trail.iter().all(|it| !known.contains(it)))
        });
        let mut lapses = Vec::new();
        for (step, _, overdue) in LAPSES.take(found, self.cluster, &mut self.trails.limits) {
            let was_followed = self.trails.from.keys().copied().collect_vec();
            if let Some((start, cause)) = self.last_renewal(step, overdue) {
                let start = Some(start).filter(|it| !was_followed.contains(it));
                lapses.push((start, Lapse { tick: None, step, cause, overdue }));
            }
        }
        // A why-not tries them with its other causes.
        let causes = lapses.iter().map(|it| it.1.cause).collect_vec();
        let mattered = match is_absence || causes.is_empty() {
            true => causes,
            false => self.renewals_that_mattered(root, &asked, causes).unwrap_or_default(),
        };
        for (start, lapse) in lapses {
            let has_mattered = mattered.contains(&lapse.cause);
            self.vertices[lapse.cause].tested |= has_mattered && !is_absence;
            self.trails.replaced.extend(start.filter(|_| is_absence || !has_mattered));
            self.deadlines.lapses.extend(has_mattered.then_some(lapse));
        }
        Some(())
    }

    pub(super) fn is_about_an_absence(&self) -> bool {
        matches!(self.question.subject, Subject::WhyNot { .. } | Subject::WhyStill { .. })
            && self.root.is_some_and(|it| matches!(self.vertices[it].body, Body::Absence))
    }

    /// The node and table of a vertex, if its rules may have a deadline.
    fn comparing(&self, at: usize) -> Option<(NodeId, TableId)> {
        let keys = self.keys_of(at).filter(|it| !it.is_message() || it.is_outgoing())?;
        let table_of = |it: &Lapse| self.keys_of(it.step).map(|it| it.table());
        let has_lapsed = self.deadlines.lapses.iter().any(|it| table_of(it) == Some(keys.table()));
        ((has_lapsed || self.rules.may_have_deadline(keys.table()))
            && !self.rules.is_recursive(keys.table()))
        .then(|| (self.vertices[at].id.node(), keys.table()))
    }

    fn keys_of(&self, at: usize) -> Option<Pattern> {
        match &self.vertices[at].id {
            Id::Absent(_, keys) | Id::Still(_, keys) => Some(keys.keys_only()),
            _ => self.rules.pattern_of_key(self.record_at(at)?.entry.event()?.tuple.key()),
        }
    }

    fn ran_out_by(&mut self, node: NodeId, keys: &Pattern, time: Time, at: usize) -> &'w [Overdue] {
        let is_written = !keys.is_message() || keys.is_outgoing();
        let query = is_written.then(|| TrailQuery::RanOut(Box::new(keys.clone()), time));
        match query.and_then(|it| self.trail_query(node, it, Some(at))) {
            Some(TrailFinding::Overdue(all)) => all,
            _ => &[],
        }
    }
}
