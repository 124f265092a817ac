//! Why no tuple matched a pattern during a window, one level down.

mod sweep;

use std::collections::BTreeSet;
use std::ops::Range;

use inquest_log::{Read, Record, Unread};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Kind, Pattern, Support};

use self::sweep::Sweep;
use super::LogQuery;
use super::changes::{SNAPSHOTS_FOR_ALL, SNAPSHOTS_FOR_ONE, is_quiet, recent_versions};
use super::effects::all_versions;
use crate::{Scope, View};

#[derive(Debug)]
pub(crate) struct Absence {
    pub pattern: Pattern,
    /// Every matching record that stood at some time in the window, oldest first.
    pub held: Vec<Record>,
    pub ever_absent: bool,
    /// Whether it is the application's to give, as an input or a choice.
    pub is_given: bool,
    /// For a belief, each peer that could have sent it, with the send as that peer has it.
    pub senders: Vec<(NodeId, Pattern)>,
    pub hindrances: Vec<Hindrance>,
    /// Inputs that were taken back at or before this time may be missing from `hindrances`.
    pub unsearched: Option<Time>,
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
    Missing(Pattern),
    /// An input that a rule would have ranged over, had it not been taken back.
    Retracted(Pattern),
    Condition {
        text: String,
        on: Support,
    },
}

impl Absence {
    pub(super) fn read(view: &View, scope: &Scope, pattern: &Pattern) -> Read<Self> {
        let mut absence = match Self::in_whole_blocks(view, scope, pattern)? {
            Some(absence) => absence,
            None => {
                let window = view.position_after(scope.from)?..view.position_after(scope.to)?;
                let held = held_during(view, pattern, window.clone())?;
                Sweep::new(view, pattern, held).across(window, scope.from)?
            }
        };
        absence.senders = senders(view, scope, pattern)?;
        Ok(absence)
    }

    /// At most nodes of a why-not, nothing that matters changes in the blocks around the window.
    /// Then the end of the last one speaks for all of it. That takes no page of records to find the
    /// window's ends, and the runs that show the state there also show that nothing changed.
    fn in_whole_blocks(view: &View, scope: &Scope, pattern: &Pattern) -> Read<Option<Self>> {
        match whole_blocks(view, scope)? {
            Some(blocks)
                if is_quiet(view, pattern, blocks.clone())?
                    && view.indexed(pattern, blocks.end)?.is_empty() =>
            {
                Sweep::new(view, pattern, Vec::new()).if_quiet(blocks, scope.to)
            }
            _ => Ok(None),
        }
    }

    pub(super) fn follow_ups(&self, view: &View) -> Vec<(NodeId, LogQuery)> {
        let node = view.node();
        let absence = |pattern| LogQuery::Absence(Box::new(pattern));
        let mut leads: Vec<_> = Vec::new();
        if self.ever_absent {
            leads.extend(self.senders.iter().map(|(peer, sent)| (*peer, absence(sent.clone()))));
            leads.extend(
                self.is_given.then(|| (node, LogQuery::Removal(Box::new(self.pattern.clone())))),
            );
        }
        leads.extend(self.hindrances.iter().filter_map(|hindrance| match hindrance {
            Hindrance::Missing(pattern) | Hindrance::Retracted(pattern) => {
                Some((node, absence(pattern.clone())))
            }
            Hindrance::Blocked { by } => Some((node, LogQuery::step(*by))),
            _ => None,
        }));
        leads
    }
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

/// Goes by the rosters that the node had during the window, so that a later one changes no answer.
fn senders(view: &View, scope: &Scope, belief: &Pattern) -> Read<Vec<(NodeId, Pattern)>> {
    if !belief.is_message() || belief.is_outgoing() {
        return Ok(Vec::new());
    }
    let roster_at = |time| {
        let version = view.log.block_by_time(time)?.roster_version;
        view.cluster.rosters().version(version).ok_or(Unread::Unsealed)
    };
    let peers: BTreeSet<_> = match belief.peer() {
        None => roster_at(scope.from)?.active().chain(roster_at(scope.to)?.active()).collect(),
        Some(peer) => roster_at(scope.to)?.member(peer).map(|_| peer).into_iter().collect(),
    };
    let others = peers.into_iter().filter(|&peer| peer != view.node());
    Ok(others.map(|peer| (peer, belief.with_peer(peer).mirrored(view.node()))).collect())
}

pub(super) fn removal(view: &View, scope: &Scope, pattern: &Pattern) -> Read<Removal> {
    let end = match whole_blocks(view, scope)? {
        Some(blocks) if is_quiet(view, pattern, blocks.clone())? => blocks.end,
        _ => view.position_after(scope.to)?,
    };
    // Every node that an absence reaches is asked about the inputs that it lacked.
    let table = view.cluster.latest_program().table(pattern.table());
    let is_given = table.is_none_or(|table| matches!(table.kind, Kind::Input | Kind::Choice));
    let snapshots = if is_given { SNAPSHOTS_FOR_ALL } else { SNAPSHOTS_FOR_ONE };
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
