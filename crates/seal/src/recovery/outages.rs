//! Where in its logs a fleet may have been restored, and which disks are known to have survived that.
//!
//! A node that goes on from an old or empty disk begins an incarnation. So a log can have lost a branch
//! only at a *break*: before its first block, at a restart, or after its last block. Seals are lost only in
//! an *outage*, in which the logs of a quorum of notaries have a break. A power cut leaves the same.

use std::collections::BTreeMap;

use inquest_check::LostSpan;
use inquest_roster::{Duties, NodeId, Rosters, Time};
use itertools::Itertools;

use super::Orders;
use super::survey::{KnownCopy, KnownLog, Survey};
use crate::intervals::Intervals;

/// Where a break or an outage that is not over ends.
pub(super) const OPEN: Time = Time(u64::MAX);
/// How long nodes that have been started may take to found a cluster.
const START_MS: u64 = 60_000;

pub(super) struct Outages {
    /// The earliest comes first. One that is from time zero ends with a founding of the cluster.
    pub spans: Vec<LostSpan>,
    /// When the last one began, if the operator's times rule out every one.
    pub excluded: Option<Time>,
    /// The last one that those allow, unless it is a founding or an operator has since said who was restored.
    pub unsettled: Option<LostSpan>,
    /// Those of each node's log, in order.
    breaks: BTreeMap<NodeId, Vec<LostSpan>>,
    /// The restored nodes that have answered.
    restored: Vec<NodeId>,
    /// The time of the latest seal that one of them had on its disk when it last started.
    pub restored_until: Time,
    /// How far apart two disks may end that were stopped or copied together.
    pub margin_ms: u64,
    now: Time,
}

impl Outages {
    pub fn of(survey: &Survey, orders: &Orders, now: Time) -> Self {
        let (rosters, duties) = (&survey.rosters, survey.rosters.duties());
        let intervals = Intervals::of(rosters.latest());
        let (margin_ms, recent) = (intervals.lag_ms(), now.minus_ms(intervals.grace_ms()));
        let breaks: BTreeMap<_, _> =
            survey.logs.iter().map(|log| (log.node, breaks_of(log, survey, recent))).collect();

        // With clocks behind, a restart takes next to no time.
        let padded = |it: &LostSpan| match it.from {
            Time(0) => *it,
            _ => LostSpan { until: it.until.plus_ms(margin_ms), ..*it },
        };
        let absences = duties.notaries().iter().map(|it| joined(breaks[it].iter().map(padded)));
        let fewest = duties.quorum().saturating_sub(duties.max_liars()).max(1);
        let mut spans = covered(absences.flatten(), fewest);
        // The seals of an era follow from its table, so nothing before it can have been lost since.
        let is_era_sealed = survey.replies.keys().filter_map(|&it| survey.seen_by(it));
        let is_era_sealed = is_era_sealed.filter(|it| !it.is_superseded(rosters)).count()
            > survey.replies.len() / 2;
        let era = rosters.era().filter(|_| is_era_sealed).map(|(_, era)| era.time);
        let settled = last_recovery(rosters).filter(|_| is_era_sealed).unwrap_or(Time(1));
        let unsettled =
            spans.iter().copied().rfind(|it| it.from >= settled && orders.allow_restore(it));
        // Unless that era was signed for another reason, by an operator who had yet to name the restore.
        let is_for_one_log =
            rosters.era().is_some_and(|(it, _)| newly_doubted_logs(rosters, it) <= 1);
        let is_overlooked = |outage: &LostSpan| {
            orders.restored.iter().any(|&node| {
                breaks[&node].iter().rev().enumerate().any(|(later, it)| {
                    (is_for_one_log || later == 0 && it.from > Time(0))
                        && overlap(it, outage)
                        && rosters.doubt_about(node, it.from.plus_ms(1)).is_none()
                        && Some(it.until) < era
                })
            })
        };
        // Logs that are put back to before the era join the outage of that restore to the era's own.
        let named = duties.notaries().iter().filter(|it| orders.restored.contains(it));
        let hidden = spans.iter().copied().find(|one| {
            Some(one.until) > era
                && named.clone().count() + duties.quorum() > duties.notaries().len()
                && named
                    .clone()
                    .flat_map(|it| &breaks[it])
                    .any(|it| Some(it.from) > era && overlap(it, one))
        });
        spans.retain(|it| {
            Some(it.from) >= era || it.until == OPEN || is_overlooked(it) || Some(*it) == hidden
        });
        let last = spans.last().map(|it| it.from).filter(|_| !orders.restored.is_empty());
        spans.retain(|it| orders.allow_restore(it));
        let fits = |it: &LostSpan| {
            it.from > Time(0)
                || it.until == OPEN
                || orders.restarted.is_none_or(|time| it.until <= time.plus_ms(START_MS))
        };
        let excluded = last.filter(|&from| from > Time(0) && !spans.iter().any(fits));

        let restored = survey.replies.iter().filter(|(node, _)| orders.restored.contains(node));
        let restored_until = restored.clone().map(|(_, it)| it.started_with).max();
        let restored = restored.map(|(&node, _)| node).collect();
        let restored_until = restored_until.unwrap_or_default();
        Self { spans, excluded, unsettled, breaks, restored, restored_until, margin_ms, now }
    }

    pub fn breaks(&self, node: NodeId) -> &[LostSpan] {
        &self.breaks[&node]
    }

    /// The breaks in which a node looks just like the restored ones, since the last outage in which it does not.
    pub fn like_restores(&self, breaks: &[LostSpan]) -> Vec<LostSpan> {
        let alike = |outage| {
            let (backup, resumed) = self.of_restored_nodes(outage);
            let breaks = breaks.iter().copied().filter(|it| {
                it.from <= backup.plus_ms(self.margin_ms)
                    && it.until.plus_ms(self.margin_ms) >= resumed.min(self.now)
                    && (it.from > Time(0) || it.until >= outage.from)
            });
            Some(Vec::from_iter(breaks)).filter(|it| !it.is_empty())
        };
        self.spans.iter().rev().map_while(alike).flatten().collect()
    }

    /// The breaks in which a node may have gone on from a backup of any age, in an outage that lasted until
    /// `since`. A disk that was only down looks the same, whether the fleet stopped with it or sealed on.
    pub fn in_outages(&self, breaks: &[LostSpan], since: Time) -> Vec<LostSpan> {
        let outages = self.spans.iter().filter(|it| it.from > Time(0) || it.until == OPEN);
        let is_in_one = |it: &LostSpan| {
            let span = LostSpan { until: it.until.plus_ms(self.margin_ms), ..*it };
            // A node that joined after the backup begins anew.
            let mut recent = outages.clone().filter(|one| one.until >= since);
            recent.any(|one| match it.from {
                Time(0) => Time(0) < one.from && one.from < it.until,
                _ => overlap(&span, one),
            })
        };
        breaks.iter().copied().filter(is_in_one).collect()
    }

    /// A time after the last seal on the restored disks, at which a quorum was still recording. If an outage
    /// follows, that was no mere restart.
    pub fn sealed_after_backup(&self, duties: &Duties) -> Option<Time> {
        let from = self.restored_until;
        let span = LostSpan { from, until: from.plus_ms(2 * self.margin_ms) };
        let records = |it: &&NodeId| !self.breaks(**it).iter().any(|it| overlap(it, &span));
        let is_followed = self.spans.iter().any(|it| it.from >= span.until);
        (is_followed && duties.notaries().iter().filter(records).count() >= duties.quorum())
            .then_some(span.until)
    }

    /// Whether some named node has started only when the notaries did, and so was restored with them.
    pub fn has_a_named_restore(&self, orders: &Orders) -> bool {
        orders.restored.iter().any(|&node| {
            let breaks = self.breaks(node).iter().filter(|it| orders.allow_restore(it));
            let open = usize::from(breaks.clone().any(|it| it.until == OPEN));
            let mut last_two =
                breaks.rev().take(1 + open).filter(|it| open == 0 || it.from > Time(0));
            last_two.any(|last| {
                self.spans
                    .iter()
                    .any(|it| overlap(last, it) && (last.from > Time(0) || last.until != OPEN))
            })
        })
    }

    /// When the last outage began, if the notaries were sealing at `stopped` and after it.
    pub fn sealed_after(&self, stopped: Time) -> Option<Time> {
        let has_it = |it: &LostSpan| {
            it.from > Time(0) && (it.from..it.until.plus_ms(START_MS)).contains(&stopped)
        };
        let last = self.spans.last()?.from;
        (stopped < last && !self.spans.iter().any(has_it)).then_some(last)
    }

    pub fn breaks_around(&self, node: NodeId, time: Time) -> impl Iterator<Item = LostSpan> {
        self.breaks(node).iter().copied().filter(move |it| {
            (Time(1)..=time.plus_ms(self.margin_ms)).contains(&it.from)
                && time <= it.until.plus_ms(self.margin_ms)
        })
    }

    /// How far their disks reached in an outage at most, and when the first of them was back.
    fn of_restored_nodes(&self, outage: &LostSpan) -> (Time, Time) {
        let own = |&node| {
            let breaks = self.breaks(node).iter().filter(|it| overlap(it, outage));
            breaks.max_by_key(|it| it.until.ms_since(it.from) * u64::from(it.from > Time(0)))
        };
        let breaks = self.restored.iter().filter_map(own);
        let backup = breaks.clone().map(|it| it.from.min(self.restored_until)).max();
        let resumed = breaks.map(|it| it.until).min();
        // Those that are named may still wait, while forgotten ones have gone on.
        let ended = Some(outage.until.minus_ms(self.margin_ms)).filter(|_| outage.from > Time(0));
        let resumed = resumed.unwrap_or(outage.from).min(ended.unwrap_or(OPEN));
        (backup.unwrap_or(outage.from), resumed)
    }
}

/// The time of the last era that is unlike those which accept the loss of one log's end.
fn last_recovery(rosters: &Rosters) -> Option<Time> {
    let eras = (0..=rosters.latest().version).rev().map(|it| rosters.era_of(it)).dedup();
    let version = eras.filter(|&it| it > 0).find(|&it| newly_doubted_logs(rosters, it) != 1)?;
    Some(rosters.up_to(version)?.era()?.1.time)
}

fn newly_doubted_logs(rosters: &Rosters, version: u32) -> usize {
    let [older, all] = [version - 1, version]
        .map(|it| rosters.up_to(it).map(|it| it.doubts().to_vec()).unwrap_or_default());
    all.iter().filter(|it| !older.contains(it)).unique_by(|it| it.node).count()
}

/// Of the branch that the owner has, or else of the latest. A log that ends before `recent` stands still.
fn breaks_of(log: &KnownLog, survey: &Survey, recent: Time) -> Vec<LostSpan> {
    let reply = survey.replies.get(&log.node);
    let latest = || log.copies.iter().max_by_key(|it| it.tail.body.closed);
    let Some(last) = reply.map_or_else(latest, |_| log.own_copy()) else {
        return vec![LostSpan { from: Time(0), until: OPEN }];
    };
    let end = last.tail.body.closed;
    let is_running = end >= recent && reply.is_some_and(|it| it.has_advanced && !it.is_starting);
    let tail = (!is_running).then_some(LostSpan { from: end, until: OPEN });
    joined(breaks_up_to(log, last).into_iter().chain(tail))
}

/// Those of the branch that ends in `last`.
pub(super) fn breaks_up_to(log: &KnownLog, last: &KnownCopy) -> Vec<LostSpan> {
    breaks_in(log, log.copies.iter().filter(|it| it.parts_from(last).is_none()))
}

/// The start of a branch, unless that has expired, and its restarts. Those are on the owner's word if it has
/// a whole copy, so that a lying keeper cannot spoil a correct node's log.
pub(super) fn breaks_in<'a>(
    log: &KnownLog,
    copies: impl Iterator<Item = &'a KnownCopy> + Clone,
) -> Vec<LostSpan> {
    let own = log.own_copy().filter(|it| it.whole_from == 0);
    let restarts = match own.filter(|&own| copies.clone().any(|it| std::ptr::eq(it, own))) {
        Some(own) => joined(own.restarts.iter().copied()),
        None => joined(copies.clone().flat_map(|it| &it.restarts).copied()),
    };
    let first = copies.clone().find_map(|copy| copy.head_at(1));
    let start = first.map(|head| LostSpan { from: Time(0), until: head.closed });
    start.into_iter().chain(restarts).collect()
}

/// The times that at least `fewest` of the spans cover.
fn covered(spans: impl Iterator<Item = LostSpan>, fewest: usize) -> Vec<LostSpan> {
    let (mut starts, mut ends): (Vec<_>, Vec<_>) = spans.map(|it| (it.from, it.until)).unzip();
    starts.sort_unstable();
    ends.sort_unstable();
    let pairs = starts.into_iter().skip(fewest - 1).zip(ends);
    joined(pairs.map(|(from, until)| LostSpan { from, until }))
}

pub(super) fn overlap(one: &LostSpan, other: &LostSpan) -> bool {
    one.from < other.until && other.from <= one.until
}

pub(super) fn joined(spans: impl IntoIterator<Item = LostSpan>) -> Vec<LostSpan> {
    let mut spans: Vec<_> = spans.into_iter().filter(|span| span.from < span.until).collect();
    spans.sort_unstable();
    spans.dedup_by(|next, one| {
        let touches = next.from <= one.until;
        if touches {
            one.until = one.until.max(next.until);
        }
        touches
    });
    spans
}
