//! Why no tuple matched a pattern during a window, one level down.
//!
//! These are plain reads of a node's index. `verdict::absences` has them checked.

mod alike;
mod outset;
mod sweep;

use std::collections::BTreeSet;
use std::ops::Range;

use inquest_log::{Reach, Read, Record, Unread};
use inquest_roster::{NodeId, Position, Roster, Time};
use inquest_rules::{Kind, Pattern, Tuple};

pub use self::outset::WhyNotQuery;
pub(crate) use self::outset::{Outset, WhyNotFinding, can_flood};
use self::sweep::Sweep;
use super::changes::{
    SNAPSHOTS_FOR_ALL, SNAPSHOTS_FOR_ONE, is_quiet, recent_versions, under_prefix,
};
use super::effects::all_versions;
use super::{LogQuery, TrailQuery};
use crate::{Scope, View};

#[derive(Debug)]
pub(crate) struct Absence {
    pub pattern: Pattern,
    /// Every matching record that stood at some time in the window, oldest first.
    pub held: Vec<Record>,
    pub ever_absent: bool,
    /// Whether it is the application's to give, as an input or a choice.
    pub is_given: bool,
    /// For such a tuple, the record that held its key with another value at the window's end.
    pub rival: Option<Position>,
    /// For a belief, each peer that could have sent it, with the send as that peer has it.
    pub senders: Vec<(NodeId, Pattern)>,
    /// For a send: it was withdrawn, and the receiver had not acknowledged that by the window.
    pub is_unacknowledged: bool,
    pub hindrances: Vec<Hindrance>,
    /// How many more tuples are missing in the same way as one of `hindrances`.
    pub alike: usize,
    /// Inputs that were taken back at or before this time may be missing from `hindrances`.
    pub unsearched: Option<Time>,
    /// False if all of this follows from the node's own inputs and choices, and from the absences
    /// that it names.
    pub needs_replay: bool,
}

/// The record that last took a match away, unless there has been one since.
#[derive(Debug)]
pub(crate) struct Removal {
    pub position: Option<Position>,
    /// Set if none was found, and the search stopped at this time, short of the lookback.
    pub unsearched: Option<Time>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Hindrance {
    Blocked {
        by: Position,
    },
    Outranked {
        by: Position,
        decided_by: String,
    },
    /// The rules gave a send, and the tick had not ended yet.
    Pending,
    Missing {
        pattern: Pattern,
        /// It is an input or a choice, and the rule had the thing that it would have passed on.
        is_unmet: bool,
    },
    /// An input that a rule would have ranged over, had it not been taken back.
    Retracted(Pattern),
    Condition {
        text: String,
        /// What it held back, unless that was an input.
        on: Option<Tuple>,
    },
}

impl Absence {
    pub(super) fn read(view: &View, scope: &Scope, pattern: &Pattern) -> Read<Self> {
        let in_blocks = match quiet_blocks(view, scope, pattern)? {
            Some(blocks) => Sweep::new(view, scope, pattern, Vec::new()).if_quiet(blocks)?,
            None => None,
        };
        let mut absence = match in_blocks {
            Some(absence) => absence,
            None => {
                let window = view.position_after(scope.from)?..view.position_after(scope.to)?;
                let held = held_during(view, pattern, window.clone())?;
                Sweep::new(view, scope, pattern, held).across(window)?
            }
        };
        absence.senders = senders(view, scope, pattern)?;
        absence.is_unacknowledged =
            absence.held.is_empty() && is_unacknowledged(view, scope, pattern)?;
        Ok(absence)
    }

    pub(super) fn follow_ups(&self, node: NodeId, scope: &Scope) -> Vec<(NodeId, LogQuery)> {
        if !self.ever_absent {
            return Vec::new();
        }
        let absence = |pattern: &Pattern| LogQuery::Absence(Box::new(pattern.clone()));
        let mut own = Vec::new();
        own.extend(self.is_given.then(|| LogQuery::Removal(Box::new(self.pattern.clone()))));
        own.extend(
            self.needs_replay.then(|| LogQuery::interval(&self.pattern, scope.from, scope.to)),
        );
        for hindrance in &self.hindrances {
            match hindrance {
                Hindrance::Missing { pattern, .. } | Hindrance::Retracted(pattern) => {
                    own.push(absence(pattern));
                }
                Hindrance::Blocked { by } | Hindrance::Outranked { by, .. } => {
                    own.extend(trail(*by));
                }
                Hindrance::Pending | Hindrance::Condition { .. } => {}
            }
        }
        let senders = self.senders.iter().map(|(peer, sent)| (*peer, absence(sent)));
        own.into_iter().map(|query| (node, query)).chain(senders).collect()
    }
}

impl Removal {
    pub(super) fn follow_ups(&self, node: NodeId) -> Vec<(NodeId, LogQuery)> {
        self.position.into_iter().flat_map(trail).map(|query| (node, query)).collect()
    }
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

fn senders(view: &View, scope: &Scope, belief: &Pattern) -> Read<Vec<(NodeId, Pattern)>> {
    if !belief.is_message() || belief.is_outgoing() {
        return Ok(Vec::new());
    }
    // A node takes nothing from a peer that its roster has excluded.
    let (first, last) = (roster_at(view, scope.from)?, roster_at(view, scope.to)?);
    let peers: BTreeSet<_> = match belief.peer() {
        None => first.active().chain(last.active()).collect(),
        Some(peer) => {
            [peer].into_iter().filter(|&p| first.is_active(p) || last.is_active(p)).collect()
        }
    };
    let others = peers.into_iter().filter(|&peer| peer != view.node());
    Ok(others.map(|peer| (peer, belief.with_peer(peer).mirrored(view.node()))).collect())
}

/// No message is on its way for longer than the longest transit, which may pass the lookback.
fn is_unacknowledged(view: &View, scope: &Scope, send: &Pattern) -> Read<bool> {
    let Some(peer) = send.peer().filter(|_| send.is_outgoing()) else { return Ok(false) };
    let since = scope.from.minus_ms(view.cluster.longest_transit_ms());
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
    let (mut last, unsearched) = recent_versions(view, pattern, end, 1, snapshots)?;
    let position = last.pop().filter(|last| !last.live).map(|last| last.position);
    Ok(Removal { position, unsearched })
}

fn held_during(view: &View, pattern: &Pattern, window: Range<Position>) -> Read<Vec<Record>> {
    let mut held: Vec<_> =
        view.live(pattern, window.start)?.iter().map(|(_, r)| r.clone()).collect();
    for version in all_versions(view, pattern, window)?.iter().filter(|version| version.live) {
        held.push(view.log.record(version.position)?);
    }
    held.retain(|record| record.entry.event().is_some_and(|event| pattern.matches(&event.tuple)));
    held.sort_by_key(|record| record.position);
    Ok(held)
}
