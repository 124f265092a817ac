//! Why no tuple matched a pattern during a window, one level down.
//!
//! These are plain reads of a node's index. `verdict::absences` has them checked.

mod ahead;
mod deciding;
mod departed;
mod history;
mod holding;
mod outset;
mod premises;
mod relied;
mod severed;
mod spare;
mod sweep;
mod ways;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use inquest_log::{LinkKey, Reach, Read, Record, Unread};
use inquest_roster::{NodeId, Position, Roster, Time};
use inquest_rules::{Cause, Kind, Obstacle, Pattern, Tuple};
use inquest_sealed::history::{SNAPSHOTS_FOR_ONE, all_versions, under_prefix};
use inquest_sealed::{Scope, View};

pub use self::departed::Left;
use self::history::{History, replaced_by, row_of};
pub use self::holding::Holding;
pub use self::outset::{Fate, WhyNotFinding, WhyNotQuery, WhyNotStart, covering_inputs};
pub use self::premises::{LastChange, Premises};
pub use self::severed::Dropped;
use self::spare::floods_at;
pub use self::spare::{SMALL_FLEET, floods, spreads};
use self::sweep::{Instant, Sweep};
use self::ways::Ways;
pub use self::ways::{Contest, LoggedObstacle, Way};
use super::changes::{SNAPSHOTS_FOR_ALL, is_quiet};
use super::state::held_before;
use super::{LogQuery, TrailQuery};

#[derive(Debug, Default)]
pub struct Absence {
    /// Whether a match stood at some time in the window.
    pub was_held: bool,
    /// Those that still stood at its end.
    pub standing: Vec<Record>,
    pub ever_absent: bool,
    /// Whether it is the application's to give, as an input or a choice.
    pub is_given: bool,
    /// For such a tuple, the record that held its key with another value at the window's end, and
    /// whether the key had matched before.
    pub rival: Option<(Position, bool)>,
    /// For a belief, each peer that could have sent it, with the send as that peer has it.
    pub senders: Vec<(NodeId, Pattern)>,
    /// The peer that it names, if the roster excluded that at the window's end.
    pub excluded: Option<NodeId>,
    /// The record with which it went, if that was in a reset and no session has opened since.
    pub reset: Option<(NodeId, Position)>,
    /// For a send: it was withdrawn, and the receiver had not acknowledged that by the window.
    pub is_unacknowledged: bool,
    /// The sends of other nodes that the standing ones rest on. If the rules no longer give those, what
    /// the node itself lacks for them.
    pub rests_on: Vec<(NodeId, Pattern)>,
    /// The keys that keep the rules from giving a send that still stands.
    pub forbidden_by: Vec<Pattern>,
    /// What the rules lacked at some time in the window, and the records that blocked them.
    pub missing: BTreeSet<Pattern>,
    pub blockers: BTreeSet<Position>,
    /// How it could come about at the end of the window.
    pub ways: Vec<Way>,
    /// What changed at or before this time may be missing from all of this.
    pub unsearched: Option<Time>,
    /// The tuples that the rules read to find those, unless it is wide.
    pub read: Vec<(Position, Tuple)>,
    /// The inputs that its rules range over.
    pub ranges: BTreeSet<Pattern>,
    /// False if all of this follows from the node's own inputs and choices, from `missing`, and from
    /// the `deciding` beliefs.
    pub needs_replay: bool,
    pub deciding: BTreeSet<Pattern>,
    /// The beliefs and derived tuples that [keep a match away](relied) at the end of the window.
    pub relied_on: BTreeMap<Position, Tuple>,
    /// Those that did so only before that.
    pub once_relied_on: BTreeSet<Position>,
    /// The records under each value that outranks a match. None if the rules give one, by the log.
    outranked_by: Option<BTreeSet<Position>>,
    /// For a message in a large fleet, the record that matched when the question's tuple stood.
    pub former: Option<Position>,
    /// What to ask further up the paths that it lacks.
    ahead: Vec<(NodeId, LogQuery)>,
    /// The messages that it lacks, and that are [followed only if need be](spare).
    pub spare: BTreeSet<Pattern>,
}

/// The record that last took a match away, unless there has been one since.
#[derive(Debug)]
pub struct Removal {
    pub position: Option<Position>,
    /// Whether there would be a match again if that were undone, with any changes of an input's value
    /// before it. An earlier attempt at a task, which the rules no longer allow, would be none.
    pub took_a_match: bool,
    /// Set if none was found, and the search stopped at this time, short of the lookback.
    pub unsearched: Option<Time>,
}

impl Absence {
    /// Up to this many missing tuples, other than messages, are always followed.
    pub const FEW: usize = 16;

    /// With the time at which the question's tuple `stood`, it is for [`LogQuery::Lacking`].
    pub(super) fn read(
        view: &View,
        scope: &Scope,
        pattern: &Pattern,
        stood: Option<Time>,
    ) -> Read<Self> {
        let swept = &if stood.is_some() { scope.end() } else { *scope };
        let (mut absence, end) = Sweep::new(view, swept, pattern).with_ways(stood).run()?;
        if absence.was_held {
            absence.standing = held_before(view, pattern, end)?;
        }
        if swept.from > scope.from {
            absence.widen_to(Sweep::new(view, scope, pattern).run()?.0, pattern);
        }
        if stood.is_some() && !absence.ways.is_empty() && floods_at(view, scope, pattern)? {
            absence.narrow(view.node(), view.program_at_time(scope.to)?);
            if !deciding::is_as_ruled(view, scope, pattern, end)? {
                absence.needs_replay = true;
            } else if absence.needs_replay
                && let Some(deciding) = absence.deciding(view, scope, pattern, end)?
            {
                (absence.needs_replay, absence.deciding) = (false, deciding);
            }
            // Nobody asks the sender of a spare message why it has sent another value.
            for belief in absence.spare.iter().filter(|it| absence.missing.contains(it)) {
                let held = held_before(view, &belief.keys_only(), end)?;
                absence.relied_on.extend(held.iter().filter_map(row_of));
            }
            let beliefs =
                absence.lacking().filter(|it| it.is_message() && !absence.spare.contains(it));
            absence.ahead = beliefs
                .flat_map(|it| ahead::along(view.cluster.latest_program(), it, stood))
                .collect();
        }
        if let Some(stood) =
            stood.filter(|_| pattern.is_message() && pattern.keys_only() != *pattern)
        {
            absence.former =
                History::new(view, scope, end).match_at(pattern, stood)?.map(|it| it.position);
        }
        if pattern.is_outgoing() {
            absence.find_grounds(view, scope, end)?;
        } else if pattern.is_message() {
            let sends = |peer| (peer, pattern.with_peer(peer).mirrored(view.node()));
            absence.senders = senders(view, scope, pattern)?.into_iter().map(sends).collect();
            let roster = roster_at(view, scope.to)?;
            let is_excluded = |&it: &NodeId| roster.member(it).is_some() && !roster.is_active(it);
            absence.excluded = pattern.peer().filter(is_excluded);
            absence.find_reset(view, scope, pattern, end)?;
        } else if absence.is_given && absence.standing.is_empty() {
            absence.find_rival(view, scope, pattern, end)?;
        }
        Ok(absence)
    }

    /// What is missing at the window's end says where to go on. Its vertex speaks for the `whole` window.
    fn widen_to(&mut self, whole: Self, pattern: &Pattern) {
        // Where any value would do, those that were refused on the way are the dead paths of a hunt.
        if pattern.keys_only() != *pattern {
            self.once_relied_on = whole.once_relied_on;
        }
        (self.was_held, self.outranked_by) = (whole.was_held, whole.outranked_by);
        self.is_unacknowledged |= whole.is_unacknowledged;
        self.needs_replay |= whole.needs_replay || whole.missing != self.missing;
    }

    fn find_grounds(&mut self, view: &View, scope: &Scope, end: Position) -> Read<()> {
        let Some(send) = self.standing.first().and_then(|it| it.entry.event()) else {
            return Ok(());
        };
        if let Some(derivation) = holding::derivation_now(view, &send.tuple, end)? {
            self.rests_on = holding::sends_under(view, &derivation.support, end)?;
            return Ok(());
        }
        let mut state = Instant::new(view, scope, end)?;
        let Some(key) = state.program.pattern_of_key(send.tuple.key()) else { return Ok(()) };
        let ways = state.program.ways(view.node(), &key, &mut state)?;
        let is_cited = |it| matches!(send.cause, Cause::Rule { rule, .. } if rule == it);
        let way = ways.into_iter().min_by_key(|it| (!is_cited(it.rule), it.obstacles.len()));
        let Some(way) = way else { return Ok(()) };
        self.rests_on = way.missing().map(|it| (view.node(), it.clone())).collect();
        for obstacle in &way.obstacles {
            if let Obstacle::Blocked { by, .. } = obstacle {
                self.forbidden_by.extend(holding::keys_of(view, &[*by], end)?);
            }
        }
        if way.obstacles.iter().any(|it| matches!(it, Obstacle::Condition { .. })) {
            let mut search = Ways::new(view, scope, &key, &mut state);
            for hindrance in search.behind_condition(&way)? {
                match hindrance {
                    LoggedObstacle::Missing { pattern, .. } => {
                        self.rests_on.push((view.node(), pattern))
                    }
                    LoggedObstacle::BlockedBy(keys) => self.forbidden_by.push(keys),
                    LoggedObstacle::Blocked { by } => {
                        self.forbidden_by.extend(holding::keys_of(view, &[by], end)?);
                    }
                    _ => {}
                }
            }
            self.unsearched = self.unsearched.max(search.history.unsearched);
        }
        Ok(())
    }

    fn find_rival(
        &mut self,
        view: &View,
        scope: &Scope,
        pattern: &Pattern,
        end: Position,
    ) -> Read<()> {
        if pattern.is_exact()
            && pattern.keys_only() != *pattern
            && let Some(rival) = view.indexed(pattern, end)?.pop()
        {
            let mut history = History::new(view, scope, end);
            self.rival = Some((rival.position, !history.last_matches(pattern, None)?.is_empty()));
            self.unsearched = self.unsearched.max(history.unsearched);
        }
        Ok(())
    }

    fn find_reset(
        &mut self,
        view: &View,
        scope: &Scope,
        belief: &Pattern,
        end: Position,
    ) -> Read<()> {
        let is_linked = |peer| Ok(view.log.version(&LinkKey::Incoming.of(peer), end)?.is_some());
        if !self.standing.is_empty() || belief.peer().map(is_linked).transpose()? == Some(true) {
            return Ok(());
        }
        let mut history = History::new(view, scope, end);
        let last = history
            .last(belief, SNAPSHOTS_FOR_ONE)?
            .map(|it| view.cause(it.position))
            .transpose()?;
        self.unsearched = self.unsearched.max(history.unsearched);
        if let Some(last) = last
            && let Some(event) = last.entry.event()
            && matches!(event.cause, Cause::Reset { .. })
            && !is_linked(event.tuple.peer())?
        {
            self.reset = Some((event.tuple.peer(), last.position));
        }
        Ok(())
    }

    /// What its ways lack at the end of the window, but for those that may lead down a dead path.
    fn lacking(&self) -> impl Iterator<Item = &Pattern> {
        self.ways.iter().filter(|way| way.refused.is_none()).flat_map(Way::missing)
    }

    /// Whether it lacks so many tuples that the verdict may not follow them all.
    pub fn is_wide(&self) -> bool {
        self.missing.iter().filter(|it| !it.is_message()).nth(Self::FEW).is_some()
    }

    pub(super) fn follow_ups(
        &self,
        view: &View,
        pattern: &Pattern,
        scope: &Scope,
        stood: Option<Time>,
    ) -> Vec<(NodeId, LogQuery)> {
        let (node, names) = (view.node(), view.cluster.latest_program());
        if !self.ever_absent {
            return Vec::new();
        }
        let absence = |pattern: &Pattern| LogQuery::absence(pattern, stood);
        let mut own = Vec::new();
        own.extend(self.is_given.then(|| LogQuery::Removal(Box::new(pattern.clone()))));
        own.extend(self.needs_replay.then(|| LogQuery::interval(pattern, scope.from, scope.to)));
        own.extend(self.deciding.iter().map(|it| LogQuery::interval(it, scope.from, scope.to)));
        own.extend(self.reset.map(|(_, went)| LogQuery::step(went)));
        own.extend(
            self.blockers.iter().copied().chain(self.rival.map(|it| it.0)).flat_map(obstacle),
        );
        if !self.is_wide() {
            own.extend(self.missing.difference(&self.spare).map(absence));
            let is_new = |it: &&Pattern| !self.missing.contains(it) && !self.spare.contains(it);
            own.extend(self.lacking().filter(is_new).map(absence));
            let is_refused =
                |it: &Tuple| self.ways.iter().any(|way| way.refused.as_ref() == Some(it));
            let relied_on = self.relied_on.values().filter(|it| !is_refused(it));
            let relied_on = relied_on.filter_map(|it| names.pattern_of_key(it.key()));
            own.extend(relied_on.map(|it| LogQuery::interval(&it, scope.to, scope.to)));
            for hindrance in self.ways.iter().flat_map(|way| &way.hindrances) {
                let keys = match hindrance {
                    LoggedObstacle::Outranked(contest) => &contest.winner,
                    LoggedObstacle::BlockedBy(keys) => keys,
                    _ => continue,
                };
                own.push(WhyNotQuery::Holding(Box::new(keys.clone())).into());
            }
        }
        let senders = self.senders.iter().map(|(peer, sent)| (*peer, absence(sent)));

        own.into_iter()
            .map(|query| (node, query))
            .chain(senders)
            .chain(self.ahead.clone())
            .collect()
    }
}

impl Removal {
    pub(super) fn follow_ups(&self, node: NodeId) -> Vec<(NodeId, LogQuery)> {
        self.position.into_iter().flat_map(obstacle).map(|query| (node, query)).collect()
    }
}

/// The queries about an input or a choice that is in the way.
fn obstacle(position: Position) -> impl Iterator<Item = LogQuery> {
    trail(position).into_iter().chain([WhyNotQuery::Standstill.into()])
}

/// The queries that explain a record.
fn trail(position: Position) -> [LogQuery; 2] {
    [LogQuery::step(position), TrailQuery::Trigger(position).into()]
}

/// The blocks around the window, if the pattern's keys were absent throughout them.
///
/// At most nodes of a why-not, nothing that matters changes in those. Then the end of the last one
/// speaks for all of the window. That takes no page of records to find the window's ends, and the
/// runs that show the state there also show that nothing changed.
fn quiet_blocks(view: &View, scope: &Scope, pattern: &Pattern) -> Read<Option<Range<Position>>> {
    let Some(blocks) = whole_blocks(view, scope)? else { return Ok(None) };
    let is_absent =
        is_quiet(view, pattern, blocks.clone())? && view.indexed(pattern, blocks.end)?.is_empty();
    Ok(is_absent.then_some(blocks))
}

/// The blocks that the window touches, unless the rules changed or the state was lost in them.
fn whole_blocks(view: &View, scope: &Scope) -> Read<Option<Range<Position>>> {
    let blocks = view.block_by_time(scope.from)?.start..view.block_by_time(scope.to)?.end;
    let Some(last) = blocks.end.checked_sub(1) else { return Ok(None) };
    let (first, last) = (view.log.block_at(blocks.start.min(last))?, view.log.block_at(last)?);
    let goes_on = first.roster_version == last.roster_version
        && (last.origin == 0 || last.origin < blocks.start);
    Ok(goes_on.then_some(blocks))
}

/// The roster that the node had at a time. Going by that, a later one changes no answer.
fn roster_at<'a>(view: &View<'a>, time: Time) -> Read<&'a Roster> {
    let version = view.log.block_by_time(time)?.roster_version;
    view.cluster.rosters().version(version).ok_or(Unread::Unsealed)
}

fn senders(view: &View, scope: &Scope, belief: &Pattern) -> Read<Vec<NodeId>> {
    if !belief.is_message() || belief.is_outgoing() {
        return Ok(Vec::new());
    }
    // A node takes nothing from a peer that its roster has excluded.
    let (first, last) = (roster_at(view, scope.from)?, roster_at(view, scope.to)?);
    let mut peers: Vec<_> = match belief.peer() {
        None => itertools::merge(first.active(), last.active()).collect(),
        Some(peer) => {
            [peer].into_iter().filter(|&p| first.is_active(p) || last.is_active(p)).collect()
        }
    };
    peers.dedup();
    peers.retain(|&peer| peer != view.node());
    Ok(peers)
}

/// No message is on its way for longer than the longest transit, which may pass the lookback.
fn is_unacknowledged(view: &View, scope: &Scope, send: &Pattern) -> Read<bool> {
    let Some(peer) = send.peer().filter(|_| send.is_outgoing()) else { return Ok(false) };
    let since = scope.from.minus_ms(view.longest_transit_at(scope.to)?);
    let is_lost = view.log.loss_before(scope.to)?.is_some_and(|lost_until| since <= lost_until);
    let start = if is_lost { 0 } else { view.block_by_time(since)?.start };
    let (end, reach) = (view.block_by_time(scope.to)?.end, Reach { only_last: true, ..Reach::ALL });
    let Some(last) = under_prefix(view, send, start..end, 1, reach)?.versions.pop() else {
        return Ok(false);
    };
    let progress = view.progress(peer, view.position_after(scope.from)?)?;
    Ok(progress.is_none_or(|progress| !progress.covers(last.position)))
}

fn is_given(view: &View, pattern: &Pattern) -> bool {
    let table = view.cluster.latest_program().table(pattern.table());
    table.is_none_or(|table| matches!(table.kind, Kind::Input | Kind::Choice))
}

pub(super) fn removal(view: &View, scope: &Scope, pattern: &Pattern) -> Read<Removal> {
    let end = match whole_blocks(view, scope)? {
        Some(blocks) if is_quiet(view, pattern, blocks.clone())? => blocks.end,
        _ => view.position_after(scope.to)?,
    };
    // Every node that an absence reaches is asked about the inputs that it lacked.
    let snapshots = if is_given(view, pattern) { SNAPSHOTS_FOR_ALL } else { SNAPSHOTS_FOR_ONE };
    let mut history = History::new(view, scope, end);
    let (last, unsearched) = (history.last(pattern, snapshots)?, history.unsearched);
    let Some(last) = last.filter(|last| !last.live) else {
        return Ok(Removal { position: None, took_a_match: false, unsearched });
    };
    let before = replaced_by(view, &last)?.as_ref().and_then(row_of);
    let before = before.map(|(_, tuple)| tuple).filter(|tuple| pattern.matches(tuple));
    let program = view.cluster.latest_program();
    let is_choice = program.table(pattern.table()).is_some_and(|it| it.kind == Kind::Choice);
    let mut took_a_match = before.is_some();
    // An input may have had another value in between.
    if !took_a_match && !is_choice && is_given(view, pattern) && pattern.is_exact() {
        took_a_match = !history.last_matches(pattern, None)?.is_empty();
    }
    if let Some(choice) = before.filter(|_| is_choice).and_then(|it| program.pattern_of(&it)) {
        let mut state = Instant::new(view, scope, view.position_after(scope.to)?)?;
        took_a_match = state.program.obstacles(view.node(), &choice, &mut state)?.is_empty();
    }
    Ok(Removal { position: Some(last.position), took_a_match, unsearched })
}

fn held_during(view: &View, scope: &Scope, pattern: &Pattern) -> Read<Vec<Record>> {
    let standing = view.live(pattern, view.position_after(scope.from)?)?;
    let mut held: Vec<_> = standing.into_iter().map(|(_, record)| record).collect();
    let later = all_versions(view, pattern, logged_during(view, scope)?)?;
    for version in later.iter().filter(|version| version.live) {
        held.push(view.log.record(version.position)?);
    }
    held.retain(|record| record.entry.event().is_some_and(|event| pattern.matches(&event.tuple)));
    held.sort_by_key(|record| record.position);
    held.dedup_by_key(|record| record.position);
    Ok(held)
}

/// The records of a window, with those of its first millisecond. An instant is a state, and has none.
fn logged_during(view: &View, scope: &Scope) -> Read<Range<Position>> {
    let before = scope.from.minus_ms((!scope.is_instant()).into());
    Ok(view.position_after(before)?..view.position_after(scope.to)?)
}
