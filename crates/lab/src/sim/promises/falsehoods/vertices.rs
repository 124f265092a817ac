//! Whether a vertex, and all that is shown with it, is what the lawful run has there.

use inquest_check::answer::{Kind, Outcome, RunnerUp, Status, Vertex};
use inquest_roster::Position;
use inquest_rules::Cause;

use super::{Part, TOLD_OTHERWISE, record_of};
use crate::sim::truth::support;

impl Part<'_> {
    pub(super) fn record(&self, vertex: &Vertex, position: Position) -> Option<String> {
        let comparison = &self.comparison;
        if vertex.kind == Kind::Standing {
            return self.standing(position).map(String::from);
        }
        if let Some(flaw) = comparison.flaw(position) {
            return Some(flaw.to_string());
        }
        if comparison.truth.was_told_otherwise(comparison.node, position, self.sealed) == Some(true)
        {
            return Some(TOLD_OTHERWISE.into());
        }
        let (event, moment) = (comparison.event(position)?, comparison.moment(position)?);
        let before = comparison.before(position).map(|tuple| self.show(tuple));
        let gone = (!event.present).then_some(&vertex.tuple);
        let is_key = |shown: &&String| **shown == self.show(&event.tuple.key_only());
        if vertex.before.iter().chain(gone).any(|it| !is_key(&it) && Some(it) != before.as_ref()) {
            return Some("shows a `before` that did not stand".into());
        }
        let causes = vertex.causes.iter().filter_map(|id| self.by_id.get(id.as_str()));
        for cause in causes.filter(|it| it.status == Status::Verified && it.node == vertex.node) {
            let cited = record_of(comparison.truth, &cause.id).map(|(_, at)| at);
            let cited = cited.filter(|cited| support(event).contains(cited));
            let Some(renewed) = cited.and_then(|cited| comparison.renewed_at(cited, moment)) else {
                continue;
            };
            // A standing leaf says only that its tuple has stood since before the lookback.
            let is_old = comparison.run.moments[renewed].time <= self.question.scope.cutoff();
            if !(cause.kind == Kind::Standing && is_old) {
                return Some("cites a record that had ended".into());
            }
        }
        self.fold(vertex, position).or_else(|| self.runner_up(vertex, position)).map(String::from)
    }

    pub(super) fn standing(&self, position: Position) -> Option<&'static str> {
        let (run, event) = (&self.comparison.run, self.comparison.event(position)?);
        let made = self.comparison.moment(position)?;
        let changes = run.changes.get(event.tuple.key()).map_or(&[][..], Vec::as_slice);
        let mut moments = changes.iter().map(|change| change.moment.max(made));
        let stood = moments.any(|at| run.value(event.tuple.key(), at) == Some(&event.tuple));
        (event.present && !stood).then_some("is shown as standing, and never stood")
    }

    fn runner_up(&self, vertex: &Vertex, position: Position) -> Option<&'static str> {
        let (RunnerUp { tuple: shown, status, .. }, comparison) =
            (vertex.runner_up.as_ref()?, &self.comparison);
        // One that is marked is only the node's own word.
        let is_marked = *status == Some(Status::Unverified);
        if is_marked && comparison.truth.liars.contains(&comparison.node) {
            return None;
        }
        let candidates = comparison.candidates(position);
        let second = candidates.iter().find(|it| it.tuple != candidates[0].tuple);
        let Some(second) = second.filter(|second| self.show(&second.tuple) == *shown) else {
            return Some("shows a runner-up that was not second");
        };
        let (truth, node) = (comparison.truth, comparison.node);
        let is_disowned = |(since, key): &(usize, Vec<u8>)| {
            let mut steps = comparison.run.steps.iter();
            let receive =
                steps.find(|(_, at)| *at == since).and_then(|(&at, _)| comparison.event(at));
            receive.filter(|it| it.tuple.key() == key).is_some_and(|receive| {
                let sender = truth.cluster.roster().name(receive.tuple.peer());
                !is_marked
                    && matches!(receive.cause, Cause::Receive { .. })
                    && truth.liars.contains(&receive.tuple.peer())
                    && !truth.liars.contains(&node)
                    && !truth.was_sent(node, receive)
                    && self.answer.faults.iter().all(|fault| fault.node != sender)
            })
        };
        second
            .support
            .iter()
            .any(is_disowned)
            .then_some("shows a runner-up that its sender's log denies")
    }

    pub(super) fn absence(&self, vertex: &Vertex) -> Option<&'static str> {
        let (cluster, run) = (self.comparison.truth.cluster, &self.comparison.run);
        // A liar can make a correct node's peer, and so its patterns, name a node that does not exist.
        let pattern = match cluster.latest_program().parse_pattern(&vertex.tuple, cluster.roster())
        {
            Ok(pattern) => pattern,
            Err(_) => return (!vertex.tuple.contains('#')).then_some("names no pattern"),
        };
        let scope = self.question.scope;
        let is_liar = self.comparison.truth.liars.contains(&self.comparison.node);
        let (starts, mut ends) = (run.moments_at(scope.from)?, run.moments_at(scope.to)?);
        let is_held = |moment| !run.held(&pattern, moment).is_empty();
        if vertex.withdrawal {
            let is_root = self.answer.root.as_ref() == Some(&vertex.id);
            let says_held = !is_root || self.answer.outcome != Some(Outcome::NeverHeld);
            let went = is_root
                && self
                    .differences(&pattern, *starts.end(), *ends.start())
                    .any(|(moment, _)| !is_held(moment));
            // A liar that has logged no flush since a send became due could have logged one.
            let key = cluster.latest_program().parse_key(&vertex.tuple, cluster.roster()).ok();
            let send = key.filter(|key| is_liar && says_held && key.is_outgoing());
            let owed = |end| self.comparison.owed(send.as_ref()?, end);
            let is_due = |end| owed(end).is_some_and(|it| pattern.matches(&it));
            return (went || !ends.any(|end| is_held(end) == says_held || is_due(end)))
                .then_some("is shown as never gone, but the rules say otherwise");
        }
        let says_held =
            vertex.note.as_ref().is_some_and(|it| it.contains("for part of the window"));
        let mut widest = *starts.start()..=*ends.end();
        let mut narrowest = *starts.end()..=*ends.start();
        // A liar that has logged no flush since a send lost its grounds could have logged one.
        let must_hold = |moment| {
            let mut held = run.held(&pattern, moment).into_iter();
            held.any(|it| {
                !it.is_outgoing()
                    || !is_liar
                    || self.comparison.owed(it, moment).as_ref() == Some(it)
            })
        };
        let is_so = match says_held {
            true => widest.any(is_held),
            false if narrowest.is_empty() => !widest.all(must_hold),
            false => !narrowest.any(must_hold),
        };
        (!is_so).then_some("is shown as absent, but the rules say otherwise")
    }

    /// A folded edge says how many changes it skips, all of its own key.
    fn fold(&self, vertex: &Vertex, position: Position) -> Option<&'static str> {
        let (folded, comparison) = (vertex.folded.as_ref()?, &self.comparison);
        let target = self.by_id.get(vertex.trigger.as_ref()?.as_str())?;
        let (_, first) = record_of(comparison.truth, &target.id)?;
        let (event, skipped) = (
            comparison.event(position)?,
            comparison.moment(first)? + 1..=comparison.moment(position)?,
        );
        let changes = comparison.run.changes.get(event.tuple.key())?.iter();
        let is_so = comparison.event(first)?.tuple.key() == event.tuple.key()
            && changes.filter(|change| skipped.contains(&change.moment)).count() == folded.changes;
        (!is_so && target.status == Status::Verified)
            .then_some("folds other changes than the rules give")
    }
}
