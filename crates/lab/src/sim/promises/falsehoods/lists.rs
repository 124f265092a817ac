//! Whether an answer's lists are those of the lawful run.

use inquest_check::answer::{Burst, Change, Vertex};
use inquest_check::{ChangeKind, Subject};
use inquest_roster::{NodeId, Position, Roster};
use inquest_rules::Tuple;
use itertools::Itertools;

use super::{Part, QUIET_MS, on_its_way, record_of};

impl Part<'_> {
    pub(super) fn tuples(&self) -> Option<&'static str> {
        let (answer, name, run) = (self.answer, self.name(), &self.comparison.run);
        let (pattern, mut shown): (_, Vec<_>) = match &self.question.subject {
            Subject::Get { node, pattern } if *node == self.comparison.node => {
                (pattern, answer.tuples.clone())
            }
            Subject::Find { .. } if self.may_be_out() && !answer.nodes.contains(&name) => {
                return None;
            }
            Subject::Find { pattern } => {
                let own = answer.tuples.iter().zip(&answer.nodes).filter(|(_, it)| **it == name);
                (pattern, own.map(|(tuple, _)| tuple.clone()).collect())
            }
            _ => return None,
        };
        shown.sort_unstable();
        let is_liar = self.comparison.truth.liars.contains(&self.comparison.node);
        let is_so = run.moments_at(self.question.scope.to)?.any(|moment| {
            let held = run.held(pattern, moment);
            let is_shown = |held: &[&Tuple]| {
                held.iter().map(|it| self.show(it)).sorted_unstable().eq(shown.iter().cloned())
            };
            // A liar that has logged no flush since a send lost its grounds could have logged one.
            // That would have brought every other send up to date too.
            let is_shown_after_flush = |flush| {
                let owed = self.comparison.owed_under(pattern, flush);
                owed.iter().all(|it| held.contains(&it)) && is_shown(&owed.iter().collect_vec())
            };
            let mut unflushed = run.moments[moment].last_flush..=moment;
            is_shown(&held)
                || is_liar && pattern.is_outgoing() && unflushed.any(is_shown_after_flush)
        });
        (!is_so).then_some("is not what the node should have held")
    }

    /// Whether the window ends after most other nodes took up a roster that excludes this one, and before its return.
    fn may_be_out(&self) -> bool {
        let (truth, node, to) =
            (self.comparison.truth, self.comparison.node, self.question.scope.to);
        let (rosters, blocks) =
            (truth.cluster.rosters(), |it: NodeId| &truth.logs[it.index()].blocks);
        let is_taken_up = |roster: &Roster| {
            let vote = |other| {
                let block = blocks(other).iter().rfind(|block| block.opened < to)?;
                let is_under_it = block.roster_version >= roster.version;
                (is_under_it || to <= block.closed).then_some(if is_under_it { 1 } else { -1 })
            };
            roster.active().filter_map(vote).sum::<i32>() > 0
        };
        let own = blocks(node).iter().rfind(|block| block.closed < to);
        let mut later = rosters.versions().skip(own.map_or(0, |it| it.roster_version as usize));
        later.any(|roster| !roster.is_active(node) && is_taken_up(roster))
    }

    pub(super) fn changes(&self) -> Option<&'static str> {
        let (answer, comparison, scope) = (self.answer, &self.comparison, self.question.scope);
        let (Subject::Why { node, pattern, change: None }
        | Subject::Burst { node, pattern }
        | Subject::History { node, pattern }) = &self.question.subject
        else {
            return None;
        };
        let run = (*node == comparison.node).then_some(&comparison.run)?;
        let mut moments = Vec::new();
        for change in &answer.changes {
            let (_, position) = record_of(comparison.truth, &change.id)?;
            if !self.is_true(change, position)? {
                return Some("lists a change that the rules do not give");
            }
            moments.push(comparison.moment(position)?);
        }
        let is_instant = scope.from >= scope.to;
        let from = if is_instant { scope.cutoff() } else { scope.from.minus_ms(1) };
        let mut start = *run.moments_at(from)?.end();
        if is_instant || answer.more_changes || answer.change_count > moments.len() as u64 {
            start = start.max(moments.first().copied().unwrap_or(0));
        }
        let due = self.differences(pattern, start, *run.moments_at(scope.to)?.start());
        let mut due = due.filter(|&(moment, key)| !self.could_have_gone_by(key, moment, start));
        let is_searched = answer.searched_from.is_none();
        (is_searched && due.any(|(moment, ..)| !moments.contains(&moment)))
            .then_some("leaves out a change")
    }

    /// Whether a liar's change of a send was owed from `start` until its `moment`. It logged no flush
    /// in between, and could have logged one before `start`.
    fn could_have_gone_by(&self, key: &[u8], moment: usize, start: usize) -> bool {
        let (comparison, send) = (&self.comparison, Tuple::new(key, &[]));
        let is_owed = |at| comparison.owed(&send, at).as_ref() == comparison.run.value(key, moment);
        send.is_outgoing()
            && comparison.truth.liars.contains(&comparison.node)
            && (start..moment).all(is_owed)
    }

    /// None if no disk has the record.
    fn is_true(&self, change: &Change, position: Position) -> Option<bool> {
        let comparison = &self.comparison;
        let (event, moment) = (comparison.event(position)?, comparison.moment(position)?);
        if comparison.run.moments[moment].time <= self.question.scope.cutoff() {
            return Some(self.standing(position).is_none());
        }
        let before = comparison.before(position).map(|tuple| self.show(tuple));
        let after = comparison.run.value(event.tuple.key(), moment).map(|tuple| self.show(tuple));
        let shown_after = (change.change != ChangeKind::Disappear).then_some(&change.tuple);
        Some(change.before == before && shown_after == after.as_ref())
    }

    pub(super) fn bursts(&self) -> Option<&'static str> {
        let is_asked = self.question.subject.about().0 == Some(self.comparison.node);
        self.answer.bursts.iter().flatten().filter(|_| is_asked).find_map(|burst| self.burst(burst))
    }

    fn burst(&self, burst: &Burst) -> Option<&'static str> {
        let (comparison, run, scope) =
            (&self.comparison, &self.comparison.run, self.question.scope);
        let position = |id| record_of(comparison.truth, id).map(|(_, position)| position);
        let (first, last) = (position(&burst.first)?, position(&burst.last)?);
        let key = comparison.event(last)?.tuple.key();
        let (start, end) = (comparison.moment(first)?, comparison.moment(last)?);
        if run.moments[start].time <= scope.cutoff() {
            return None;
        }
        // An address has its longest match, which need not be the burst's own key.
        let address =
            self.question.subject.about().1.filter(|it| it.address()).map(|it| it.keys_only());
        let value = |at| match &address {
            Some(address) if address.address() => run.held(address, at).pop(),
            _ => run.value(key, at).or_else(|| run.held(address.as_ref()?, at).pop()),
        };
        let [before, after] = [start - 1, end].map(|at| value(at).map(|it| self.show(it)));
        let changes = run.changes.get(key).into_iter().flatten();
        let count = changes.filter(|change| (start..=end).contains(&change.moment)).count();
        if (&before, &after, count as u64) != (&burst.before, &burst.after, burst.changes) {
            return Some("lists a burst that the rules do not give");
        }
        let pattern = comparison.truth.cluster.latest_program().pattern_of_key(key)?;
        let quiet_from = run.moments[start].time.minus_ms(QUIET_MS - 1).max(scope.cutoff());
        let quiet = *run.moments_at(quiet_from)?.end();
        let mut earlier = self.differences(&pattern, quiet, start - 1);
        (!burst.cut && earlier.any(|(moment, key)| !self.could_have_gone_by(key, moment, quiet)))
            .then_some("leaves out the start of a burst")
    }

    /// Whether a vertex shows a message on its way to this node, which had taken it.
    pub(super) fn had_arrived(&self, vertex: &Vertex) -> bool {
        let (comparison, run) = (&self.comparison, &self.comparison.run);
        let send = on_its_way(comparison.truth, self.answer, vertex);
        let taken = send.filter(|it| it.1 == comparison.node).and_then(|it| run.taken.get(&it.0));
        taken.zip(run.moments_at(self.question.scope.to)).is_some_and(|(at, end)| at <= end.start())
    }
}
