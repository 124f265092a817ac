//! Why a tuple stood at the end of a window, one level down.

use std::collections::BTreeSet;

use inquest_log::{Reach, Read, Record, Unread};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Derivation, Event, Pattern, Tuple};
use inquest_sealed::history::{MAX_VERSIONS, SNAPSHOTS_FOR_ONE, versions};
use inquest_sealed::view::message_in;
use inquest_sealed::{Scope, View};
use itertools::Itertools;

use super::super::Loss;
use super::super::changes::longest_match;
use super::super::state::held_before;
use super::ahead::along;
use super::outset::premises_ahead;
use super::{LogQuery, WhyNotQuery, is_given, obstacle};

#[derive(Debug, Default)]
pub struct Holding {
    /// In key order.
    pub held: Vec<Record>,
    /// The keys that these rest on.
    pub supports: Vec<Pattern>,
    /// What their rules need to be absent.
    pub negated: Vec<Pattern>,
    /// For one choice, the keys that allow it. None if nothing does any more.
    pub grounds: Option<Vec<Pattern>>,
    /// The rules no longer give one of them.
    pub is_due_to_go: bool,
    /// For a send that does not stand, its withdrawal.
    pub withdrawal: Option<Record>,
    /// The loss after which an input or a choice among them was logged again.
    pub loss: Option<Loss>,
    pub(super) follow_ups: Vec<(NodeId, LogQuery)>,
}

impl Holding {
    pub(super) fn read(view: &View, scope: &Scope, pattern: &Pattern) -> Read<Self> {
        let end = view.position_after(scope.to)?;
        let Some(last) = end.checked_sub(1) else { return Ok(Self::default()) };
        let (program, held) = (view.program_at(last)?, held_before(view, pattern, end)?);
        let mut holding = Self::default();
        for event in held.iter().filter_map(|record| record.entry.event()) {
            if !matches!(event.cause, Cause::Rule { .. }) {
                continue;
            }
            let derivation = derivation_now(view, &event.tuple, end)?;
            let Some(derivation) = derivation.filter(|it| pattern.matches(&it.tuple)) else {
                holding.is_due_to_go = true;
                continue;
            };
            holding.supports.extend(keys_of(view, &derivation.support, end)?);
            holding.negated.extend(program.negated_by(
                view.node(),
                &derivation,
                &mut view.facts(end),
            )?);
        }
        if let Some(key) = pattern.exact_key().filter(|_| held.is_empty() && pattern.is_outgoing())
        {
            let reach = Reach { only_last: true, whole_key: true, snapshots: SNAPSHOTS_FOR_ONE };
            let last =
                view.log.changes_within(key, view.floor.min(end)..end, 1, reach)?.versions.pop();
            holding.withdrawal = last.map(|last| view.cause(last.position)).transpose()?;
        }
        if let [choice] = &held[..]
            && let Some(event) = choice.entry.event()
            && matches!(event.cause, Cause::Choice { .. })
            && let Some(choice) = program.pattern_of(&event.tuple)
        {
            let ways = program.ways(view.node(), &choice, &mut view.facts(end))?;
            let allowed = ways.iter().find(|way| way.obstacles.is_empty());
            holding.grounds = allowed.map(|way| keys_of(view, &way.on, end)).transpose()?;
        }
        holding.supports = holding.supports.into_iter().unique().collect();
        holding.held = held;
        if let Some(since) = holding.given_since() {
            holding.loss = Loss::during(view, since, scope.to)?;
        }
        holding.follow_ups = holding.next(view, scope, pattern);
        if !holding.supports.is_empty() {
            holding
                .follow_ups
                .extend(premises_ahead(view, scope, pattern)?.map(|it| (view.node(), it)));
        }
        Ok(holding)
    }

    fn next(&self, view: &View, scope: &Scope, pattern: &Pattern) -> Vec<(NodeId, LogQuery)> {
        let (node, names) = (view.node(), view.cluster.latest_program());
        let holding = |keys: &Pattern| WhyNotQuery::Holding(Box::new(keys.keys_only())).into();
        let (mut own, mut others) = (self.supports.iter().map(holding).collect_vec(), Vec::new());
        let lifted = self.negated.iter().filter(|it| is_given(view, it));
        own.extend(lifted.map(|it| LogQuery::Removal(Box::new(it.clone()))));
        for record in &self.held {
            if pattern.is_outgoing() {
                own.push(LogQuery::interval(pattern, scope.to, scope.to));
            } else if is_given(view, pattern) {
                own.extend(obstacle(record.position));
            } else if let Some(belief) =
                message_in(record).and_then(|it| names.pattern_of(&it.tuple))
            {
                others.extend(belief.peer().map(|peer| (peer, holding(&belief.mirrored(node)))));
                others.extend(along(names, &belief, None));
            }
        }
        own.into_iter().map(|query| (node, query)).chain(others).collect()
    }

    /// The time of the oldest input or choice that is held.
    pub fn given_since(&self) -> Option<Time> {
        let is_given = |it: &Event| matches!(it.cause, Cause::Input | Cause::Choice { .. });
        let given = self.held.iter().filter(|it| it.entry.event().is_some_and(is_given));
        given.map(|it| it.time).min()
    }
}

/// What the rules give for a tuple's key. A send lags the state, and a liar can cite anything, so
/// what a record cites is not what holds it up.
pub(super) fn derivation_now(
    view: &View,
    tuple: &Tuple,
    end: Position,
) -> Read<Option<Derivation>> {
    let program = view.program_at(end.saturating_sub(1))?;
    let Some(key) = program.pattern_of_key(tuple.key()) else { return Ok(None) };
    Ok(program.evaluate(view.node(), &key, &mut view.facts(end))?.into_iter().next())
}

/// The keys of those records that come before `end`.
pub(super) fn keys_of(view: &View, records: &[Position], end: Position) -> Read<Vec<Pattern>> {
    let (program, mut keys) = (view.cluster.latest_program(), Vec::new());
    for &position in records.iter().filter(|&&position| position < end) {
        let key = view.cause(position)?.entry.key();
        keys.extend(key.and_then(|(key, _)| program.pattern_of_key(&key)));
    }
    Ok(keys)
}

/// The sends of other nodes that some records rest on, as their senders have them. A choice outlives
/// what it rested on.
pub(super) fn sends_under(
    view: &View,
    records: &[Position],
    end: Position,
) -> Read<Vec<(NodeId, Pattern)>> {
    let (mut queue, mut sends) = (keys_of(view, records, end)?, BTreeSet::new());
    let mut seen = BTreeSet::new();
    while let Some(key) = queue.pop() {
        if !seen.insert(key.clone()) {
            continue;
        }
        for record in held_before(view, &key, end)? {
            if let Some(message) = message_in(&record) {
                sends.insert((message.tuple.peer(), key.mirrored(view.node())));
            } else if let Some(event) = record.entry.event()
                && let Some(derivation) = derivation_now(view, &event.tuple, end)?
            {
                queue.extend(keys_of(view, &derivation.support, end)?);
            }
        }
    }
    Ok(sends.into_iter().collect())
}

/// The last record of the window that took a match away. A new value that matches too takes nothing
/// away, and nor does a longer prefix of an address.
pub(super) fn last_to_go(view: &View, scope: &Scope, pattern: &Pattern) -> Read<Option<Position>> {
    let window = view.position_after(scope.from.minus_ms(1))?..view.position_after(scope.to)?;
    let (changes, cut_at) = versions(view, pattern, window, MAX_VERSIONS)?.with_cut();
    let (program, has_values) = (view.cluster.latest_program(), pattern.keys_only() != *pattern);
    for change in changes.iter().rev().filter(|change| has_values || !change.live) {
        let matches_before = |position| {
            let (in_force, key) = match pattern.address() {
                true => longest_match(view, pattern, position)?.map(|it| (it.clone(), it)).unzip(),
                false => (Some(pattern.clone()), program.pattern_of_key(&change.key)),
            };
            let Some((in_force, key)) = in_force.zip(key) else { return Read::Ok(false) };
            let held = held_before(view, &key, position)?;
            Ok(held.iter().filter_map(|it| it.entry.event()).any(|it| in_force.matches(&it.tuple)))
        };
        if matches_before(change.position)? && !matches_before(change.position + 1)? {
            return Ok(Some(change.position));
        }
    }
    cut_at.map_or(Ok(None), |_| Err(Unread::TooLarge))
}
