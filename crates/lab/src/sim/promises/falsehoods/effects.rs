//! Whether `effects` has all that the lawful run derives from what it shows.

use std::collections::BTreeSet;

use inquest_check::Subject;
use inquest_check::answer::{Kind, Status};
use inquest_roster::{NodeId, Position};
use inquest_rules::{Cause, Event};

use super::{Part, record_of};
use crate::sim::truth::Truth;

impl Part<'_> {
    pub(super) fn effects(&self) -> Option<&'static str> {
        let Subject::Effects { .. } = self.question.subject else { return None };
        let (comparison, run, scope) =
            (&self.comparison, &self.comparison.run, self.question.scope);
        let (truth, node) = (comparison.truth, comparison.node);
        let records = self.answer.vertices.iter().filter(|it| it.kind != Kind::InFlight);
        let records = records.filter_map(|it| Some((record_of(truth, &it.id)?, it.status)));
        let records: Vec<_> = records.collect();
        let change = |at| Some((comparison.moment(at)?, comparison.event(at)?.tuple.key()));
        let own = records.iter().filter(|((owner, _), _)| *owner == node);
        let shown: BTreeSet<_> = own.filter_map(|&((_, at), _)| change(at)).collect();
        // A value that a lie has only renewed would have stood anyway, so what cites it need be no effect.
        let is_idle = |&&((owner, at), status): &&(_, _)| {
            let renews = |it: &Event| it.present && comparison.before(at) == Some(&it.tuple);
            owner == node
                && status == Status::Unverified
                && self.answer.names_a_liar()
                && comparison.event(at).is_some_and(renews)
                && is_set_off_by_a_lie(truth, (node, at))
        };
        let idle =
            BTreeSet::from_iter(records.iter().filter(is_idle).filter_map(|it| change(it.0.1)));
        let span = *run.moments_at(scope.cutoff())?.end() + 1..=*run.moments_at(scope.to)?.start();

        let changes = run.changes.iter().flat_map(|(key, all)| all.iter().map(move |it| (key, it)));
        for (key, change) in changes.filter(|(_, it)| span.contains(&it.moment)) {
            let mut support = change.derivation.iter().flat_map(|it| &it.support);
            let is_a_cause = |cited| shown.contains(&cited) && !idle.contains(&cited);
            if support.any(|(since, cited)| is_a_cause((*since, &cited[..])))
                && !shown.contains(&(change.moment, &key[..]))
            {
                return Some("leaves out an effect");
            }
        }
        let is_verified = |send| records.contains(&(send, Status::Verified));
        let mut receives = run.told.iter().filter_map(|&at| {
            let (event, change) = (comparison.event(at)?, change(at)?);
            let Cause::Receive { sent_at } = event.cause else { return None };
            let is_due = truth.was_sent(node, event) && is_verified((event.tuple.peer(), sent_at));
            (is_due && span.contains(&change.0)).then_some(change)
        });
        receives.any(|it| !shown.contains(&it)).then_some("leaves out a receive")
    }
}

/// Whether a record's chain of triggers has one that is false, or that its node's index denies.
fn is_set_off_by_a_lie(truth: &Truth, record: (NodeId, Position)) -> bool {
    let trigger = |&(node, at): &(NodeId, Position)| match truth.event(node, at)? {
        Event { cause: Cause::Rule { trigger, .. }, .. } => Some((node, *trigger)),
        Event { cause: Cause::Receive { sent_at }, tuple, .. } => Some((tuple.peer(), *sent_at)),
        _ => None,
    };
    let mut seen = BTreeSet::new();
    let chain = std::iter::successors(Some(record), trigger).take_while(|&it| seen.insert(it));
    chain.filter(|it| truth.liars.contains(&it.0)).any(|(node, at)| {
        truth.logs[node.index()].unindexed.contains(&at)
            || truth.comparison(node).flaw(at).is_some()
    })
}
