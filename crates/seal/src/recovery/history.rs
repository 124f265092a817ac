//! What a survey shows of the seals as a whole. Liars can raise neither its times nor its height.

use std::collections::{BTreeMap, BTreeSet};

use inquest_check::LostSpan;
use inquest_check::seal::Header;
use inquest_roster::{NodeId, Time};

use super::outages::{OPEN, Outages, overlap};
use super::survey::{KnownCopy, KnownLog, KnownSeal, Survey};
use super::suspects::Suspects;
use super::{Orders, PlanError};
use crate::conflict::headers_conflict;
use crate::intervals::Intervals;
use crate::look_restored;

/// A node that keeps up may be this many seals behind.
const LAG_SEALS: u64 = 2;
/// No doubt reaches further into the cluster's future on the word of one clock.
const MAX_CLOCK_LEAD_MS: u64 = 86_400_000;

pub(super) struct History<'a> {
    pub survey: &'a Survey,
    pub orders: &'a Orders,
    pub grace_ms: u64,
    pub now: Time,
    /// The latest date that a lost write can bear.
    pub until: Time,
    pub height: u64,
    pub horizon: Time,
    pub last_seal: Option<Time>,
    /// The nodes that are not named as restored, with the breaks in which they may have been.
    pub unnamed: BTreeMap<NodeId, Vec<LostSpan>>,
    /// Those whose disks are newer than the restored ones, and may still be backups. They vouch for what
    /// they have, but not for its being the end.
    pub maybe_later: BTreeMap<NodeId, Vec<LostSpan>>,
    /// The outages after which a second history may have been sealed.
    pub rollbacks: Vec<LostSpan>,
    /// No later than the backup that the restored nodes last started on. None if no seal can have been lost.
    pub backup: Option<Time>,
    /// See [`Outages::unsettled`].
    pub unsettled: Option<LostSpan>,
    /// What is wrong with the orders.
    pub refusal: Option<PlanError>,
    /// The nodes whose disks have survived, and saw the last seals.
    pub current: BTreeSet<NodeId>,
    /// Whether those have seen no more than a backup has, and so may have been away ever since.
    pub ends_at_backup: bool,
    /// Whether they have seen more, and one of them is correct.
    pub knows_end: bool,
    /// Whether a quorum may have sealed on without them. No disk shows whether the seals ended or only
    /// stopped coming to it, so only the operator can rule that out.
    pub may_end_later: bool,
    /// Whether they may have missed even one seal. Keepers would have its blocks all the same.
    pub may_lack_a_seal: bool,
    /// Whether a quorum could have sealed without them at all.
    pub may_have_sealed_unseen: bool,
    /// Whether nobody was restored, and the last table is there.
    pub is_intact: bool,
    /// False only if the seals show that no second history was sealed.
    pub has_forked: bool,
    /// Whether seals or logs show that they have.
    pub has_parted: bool,
    /// The earliest date of a second history, if seals or logs show one, or the clocks are behind.
    pub resumed: Option<Time>,
    /// That of one which is shown to have gone on from the latest backup.
    pub last_resumed: Option<Time>,
    /// Seals of the first history.
    pub lost: Vec<&'a KnownSeal>,
    /// The last seal before the present era on a disk that its survey missed.
    pub late: Option<&'a Header>,
}

impl<'a> History<'a> {
    pub fn of(survey: &'a Survey, orders: &'a Orders) -> Self {
        let rosters = &survey.rosters;
        let era = rosters.era().map(|(_, era)| era);
        let intervals = Intervals::of(rosters.latest());
        let grace_ms = intervals.grace_ms();
        let last_seal = latest(survey, |it| it.time);
        let sealed_until = last_seal.max(era.map(|it| it.time)).unwrap_or_default();
        let now = survey.clock().max(sealed_until.plus_ms(1));
        let mut seals: Vec<_> = survey.seals.values().filter(|it| survey.is_true(it)).collect();
        seals.sort_by_key(|seal| seal.header.rank(rosters));
        let (last, conflicts) = (seals.last().copied(), conflicts(survey, &seals));
        let unreached = last.filter(|last| !is_reached(last, survey, orders));
        let went_back = survey.replies.iter().map(|(&node, reply)| (node, reply.went_back));
        let has_parted = survey.backed(went_back) == Some(true)
            || !conflicts.is_empty()
            || survey.logs.iter().any(|it| was_sealed_twice(it, survey))
            || survey.logs.iter().any(|it| has_two_branches(it, survey, orders));
        let lost =
            conflicts.iter().map(|&[earlier, later]| match is_reached(later, survey, orders) {
                true => earlier,
                false => later,
            });
        let mut lost: Vec<_> = lost.collect();
        let outages = Outages::of(survey, orders, now);
        let may_have_lost = has_parted || may_have_lost_seals(survey, orders, &outages);
        let (mut unnamed, mut maybe_later) = Default::default();
        if may_have_lost {
            let suspects = Suspects::new(survey, orders, &outages, &lost, has_parted);
            unnamed = suspects.unnamed();
            maybe_later = suspects.maybe_later(&unnamed);
        }

        let end = last_seal.max(orders.stopped).max(last_noted(survey));
        let recent = end.unwrap_or_default().minus_ms(grace_ms);
        let saw_end = |header: &Header| header.time >= recent && !header.is_superseded(rosters);
        let has_survived = |it: &NodeId| !orders.restored.contains(it) && !unnamed.contains_key(it);
        let survivors = survey.replies.keys().copied().filter(has_survived);
        let current: BTreeSet<_> =
            survivors.clone().filter(|&it| survey.seen_by(it).is_some_and(saw_end)).collect();
        let version = rosters.latest().version;
        let mut terms = (rosters.era_of(version)..=version).filter_map(|it| rosters.duties_at(it));
        let may_have_sealed_unseen = terms.any(|duties| {
            let is_absent = |it: &&NodeId| !current.contains(it) || maybe_later.contains_key(it);
            let absent = duties.notaries().iter().filter(is_absent).count();
            absent + duties.max_liars() >= duties.quorum()
        });
        let restored = survey.replies.iter().filter(|(node, _)| orders.restored.contains(node));
        let ends_at_backup = may_have_sealed_unseen
            && restored.clone().any(|(&node, reply)| {
                !reply.has_advanced && survey.seen_by(node).map(|it| it.time) == last_seal
            });
        let is_one_correct = survey.backed(current.iter().map(|&node| (node, ()))).is_some()
            || rosters.latest().active().all(|node| current.contains(&node));
        let knows_end = is_one_correct && !ends_at_backup;
        let unseen_ms = orders.stopped.zip(last_seal).map(|(stop, seen)| stop.ms_since(seen));
        let may_go_on_for = |ms| may_have_sealed_unseen && unseen_ms.is_none_or(|it| it >= ms);

        // Sealing also goes on if a table has turned up, and the other nodes then follow it. That shows
        // it to have been the last table only if no quorum could have sealed without them.
        // And after two restores, the last seal may itself be of a second history.
        let saw_last = |it| survey.seen_by(it).map(|it| it.time.plus_ms(grace_ms)) >= last_seal;
        let are_behind = (survivors.clone().any(saw_last)
            || era.map(|it| it.time) >= last_seal
            || orders.restored.is_empty())
            && (restored.clone().next().is_some() || maybe_later.is_empty())
            && restored.clone().all(|(_, it)| {
                !it.has_advanced && Some(it.started_with.plus_ms(outages.margin_ms)) < last_seal
            });
        let has_forked = has_parted
            || !are_behind && (!knows_end || unreached.is_some() || may_have_sealed_unseen);
        lost.extend(unreached.filter(|_| has_forked));
        let shared_until = shared_until(survey, orders, &current);
        let mut rollbacks = outages.spans.clone();
        rollbacks.retain(|it| {
            // If the notaries had founded the cluster anew, a surviving log would be older than theirs.
            let began_with_it = |node| {
                outages.breaks(node).first().is_some_and(|start| {
                    start.from == Time(0) && start.until.plus_ms(grace_ms) >= it.until
                })
            };
            let is_founding = it.from == Time(0) && survivors.clone().any(began_with_it);
            let is_shared = it.from.plus_ms(outages.margin_ms) < shared_until;
            !is_founding && (has_forked || it.until != OPEN && !is_shared)
        });
        let late = seals.iter().rfind(|seal| {
            let mut unheard = era.iter().flat_map(|era| &era.unheard);
            seal.header.is_superseded(rosters) && unheard.any(|node| seal.shown_by.contains(node))
        });
        // Nodes that have run all along have kept the time of the lost history.
        let steady = current.iter().filter(|it| !maybe_later.contains_key(it));
        let is_dated =
            orders.restored.is_empty() || survey.backed(steady.map(|&node| (node, ()))).is_some();
        let clock = orders.clock.filter(|_| !is_dated);
        let likely =
            last_seal.unwrap_or_default().minus_ms(grace_ms)..=now.plus_ms(MAX_CLOCK_LEAD_MS);
        let is_behind = |clock: &Time| clock < likely.start();
        // Only a clock that is known to be behind lets `stopped` lie in its future.
        let until = clock.map(|clock| match orders.stopped {
            Some(stopped) if is_behind(&clock) || stopped < clock => stopped,
            _ => clock,
        });
        // Clocks that nearly agree count as one.
        let until =
            until.filter(|&it| Some(it) == orders.stopped || it.ms_since(now) > outages.margin_ms);
        let undated = clock.filter(|it| match orders.stopped {
            Some(stopped) => is_behind(it) && stopped > *likely.end(),
            None => !likely.contains(it),
        });
        let stopped = orders.stopped.map(|it| it.plus_ms(grace_ms));
        let stopped = stopped.filter(|&it| Some(it) < last_seal && !orders.restored.is_empty());
        let of_first = last_seal.filter(|_| !has_forked && are_behind);
        let sealed_later = stopped.and_then(|it| outages.sealed_after(it).max(of_first));
        let refusal = doubtful_names(survey, orders, &outages, may_have_lost);
        let refusal = (refusal.clone().filter(|it| matches!(it, PlanError::NoOutage(_))))
            .or(sealed_later.map(PlanError::SealedLater))
            .or(undated.map(|clock| PlanError::Undated { clock, cluster: now }))
            .or(refusal);
        let start = |backups, rollbacks| {
            second_start(survey, orders, &backups, rollbacks, outages.margin_ms)
        };
        let last_resumed = start([outages.restored_until].into(), &[]).filter(|_| has_parted);
        // A named node that has restarted since shows a later seal than its backup had.
        let resumed = start(restored.map(|(_, it)| it.started_with).collect(), &rollbacks);
        // Clocks that are behind would have dated one from the backup on, and it may have left no trace.
        let backups = rollbacks.iter().map(|it| it.from).filter(|&it| it > Time(0));
        let backups = backups.filter(|_| until > Some(now.plus_ms(grace_ms)));
        let resumed = backups.chain(resumed.filter(|_| has_parted)).min();
        Self {
            survey,
            orders,
            grace_ms,
            now,
            until: until.unwrap_or(now).max(now),
            height: latest(survey, |it| it.height).max(era.map(|it| it.height)).unwrap_or(0),
            horizon: latest(survey, |it| it.horizon)
                .max(era.map(|it| it.horizon))
                .unwrap_or_default(),
            last_seal,
            unnamed,
            maybe_later,
            rollbacks,
            backup: may_have_lost.then(|| outages.restored_until.minus_ms(outages.margin_ms)),
            unsettled: outages.unsettled,
            refusal,
            current,
            ends_at_backup,
            knows_end,
            may_end_later: may_go_on_for(intervals.seal_ms * 3 / 2),
            may_lack_a_seal: may_go_on_for(1),
            may_have_sealed_unseen,
            is_intact: orders.restored.is_empty()
                && !has_forked
                && last.is_some_and(|it| it.ledger.is_some()),
            has_forked,
            has_parted,
            resumed,
            last_resumed,
            late: late.map(|seal| &seal.header),
            lost,
        }
    }

    /// Whether nobody has the node's sealed log, and so many notaries are in that state that `status` asks for a recovery.
    pub fn is_stranded(&self, node: NodeId) -> bool {
        let lacking = self.survey.lacking_their_logs();
        self.survey.replies.get(&node).is_some_and(|it| it.lacks_sealed_log)
            && look_restored(&self.survey.rosters, lacking)
    }

    /// The breaks in which a node that is not named may have been restored.
    pub fn possible_restores(&self, node: NodeId) -> impl Iterator<Item = &LostSpan> {
        [&self.unnamed, &self.maybe_later].into_iter().filter_map(move |it| it.get(&node)).flatten()
    }
}

fn may_have_lost_seals(survey: &Survey, orders: &Orders, outages: &Outages) -> bool {
    let duties = survey.rosters.duties();
    let is_sound = |it: &&NodeId| !orders.restored.contains(it) && survey.replies.contains_key(it);
    let unsound = duties.notaries().len() - duties.notaries().iter().filter(is_sound).count();
    let has_resumed = outages.spans.iter().any(|it| it.from > Time(0) && it.until != OPEN);
    // That is reason enough to name it, with no restore of the notaries.
    let lacks_its_log = |it: &NodeId| survey.replies.get(it).is_some_and(|it| it.lacks_sealed_log);
    unsound + duties.max_liars() >= duties.quorum()
        || look_restored(&survey.rosters, survey.lacking_their_logs())
        || outages.has_a_named_restore(orders) && !orders.restored.iter().any(lacks_its_log)
        || has_resumed && unsound + duties.quorum() > duties.notaries().len()
}

/// A plan by which no seal was lost trusts every node that is not named. So no outage may be left unexplained.
fn doubtful_names(
    survey: &Survey,
    orders: &Orders,
    outages: &Outages,
    may_have_lost: bool,
) -> Option<PlanError> {
    let excluded = outages.excluded.map(PlanError::NoOutage);
    if may_have_lost || orders.restored.is_empty() {
        return excluded;
    }
    let records = |&node: &NodeId| outages.breaks(node).iter().all(|it| it.until != OPEN);
    if orders.trusted_tails.is_empty()
        && orders.restored.iter().all(records)
        && survey.replies.values().all(|it| !it.asks_for_recovery)
    {
        return excluded.or(Some(PlanError::TooFewNames));
    }
    let Some(outage) = outages.unsettled else {
        return excluded.filter(|_| survey.replies.values().any(|it| it.is_halted));
    };
    if !orders.accepts_lost_ends {
        return Some(PlanError::UnnamedOutage(outage.from));
    }
    // The outage stays unsettled. But in a new era, a lost seal on a late disk would stop no notary.
    let mut silent = survey.rosters.latest().active().filter(|it| !survey.replies.contains_key(it));
    let is_away = |node: NodeId| {
        survey.logs[node.index()].heads().all(|head| head.body.closed <= outage.until)
    };
    silent.any(is_away).then_some(PlanError::UncheckedOutage(outage.from))
}

/// How far the seals on the restored disks have the logs of the `current` nodes.
fn shared_until(survey: &Survey, orders: &Orders, current: &BTreeSet<NodeId>) -> Time {
    let seen = orders.restored.iter().filter_map(|it| survey.replies.get(it)?.seen);
    let seen: BTreeSet<_> = seen.collect();
    let rows = current.iter().flat_map(|it| &survey.logs[it.index()].rows);
    let rows = rows.filter(|(seal, _)| seen.contains(seal)).flat_map(|(_, row)| row);
    rows.map(|row| row.head.body.closed).max().unwrap_or_default()
}

/// The most that a true seal has reached.
fn latest<T: Ord>(survey: &Survey, value: impl Fn(&Header) -> T) -> Option<T> {
    let seen = survey.replies.keys().filter_map(|&it| Some((it, value(survey.seen_by(it)?))));
    let vouched = survey.seals.values().filter(|it| it.is_vouched).map(|it| value(&it.header));
    vouched.max().max(survey.backed(seen))
}

/// How far any log was sealed, by the notes of this era's roster changes. Those outlast every disk.
fn last_noted(survey: &Survey) -> Option<Time> {
    let (rosters, latest) = (&survey.rosters, survey.rosters.latest().version);
    let ends =
        |version| survey.logs.iter().filter_map(move |it| rosters.noted_end(it.node, version));
    (rosters.era_of(latest) + 1..=latest).flat_map(ends).max()
}

/// Those that nodes have seen, and those among `seals`, which are in order. The earlier seal is first.
fn conflicts<'a>(survey: &'a Survey, seals: &[&'a KnownSeal]) -> Vec<[&'a KnownSeal; 2]> {
    let found = seals.windows(2).map(|pair| [pair[0], pair[1]]).filter(|[one, next]| {
        !one.header.is_superseded(&survey.rosters) && headers_conflict(&one.header, &next.header)
    });
    let seen = survey.conflicts.iter().map(|hashes| {
        let mut pair = hashes.map(|hash| &survey.seals[&hash]);
        pair.sort_by_key(|seal| seal.header.time);
        pair
    });
    found.chain(seen).collect()
}

/// Whether most restored nodes can have come by way of this seal.
fn is_reached(seal: &KnownSeal, survey: &Survey, orders: &Orders) -> bool {
    let seen = orders.restored.iter().filter_map(|&node| survey.seen_by(node));
    let beyond = seen.clone().filter(|seen| {
        seal.header.height <= seen.height.saturating_add(LAG_SEALS)
            && !headers_conflict(&seal.header, seen)
    });
    2 * beyond.count() >= seen.count()
}

/// Whether seals of this era have heads on two branches of the log. With clocks behind, their headers may fit one history.
fn was_sealed_twice(log: &KnownLog, survey: &Survey) -> bool {
    let heads = log.rows.iter().filter_map(|(seal, row)| {
        let seal = &survey.seals[seal];
        let counts = survey.is_true(seal) && !seal.header.is_superseded(&survey.rosters);
        Some(&row.as_ref().filter(|_| counts)?.head.body)
    });
    log.copies.iter().any(|copy| {
        let held = heads.clone().filter(|it| copy.has(it) == Some(true));
        let reach = held.map(|it| it.blocks).max().unwrap_or(0);
        heads.clone().any(|it| it.blocks <= reach && copy.has(it) == Some(false))
    })
}

/// Whether a restored node has a branch of its log that parts from all that some other disk has kept.
/// That is all that shows of a second history whose clocks are still behind the first.
fn has_two_branches(log: &KnownLog, survey: &Survey, orders: &Orders) -> bool {
    let copies = log.copies.iter().filter(|it| !survey.is_doubted(log.node, &it.tail.body));
    let mut own = copies.clone().filter(|copy| copy.keeper == log.node);
    let kept = copies.filter(|copy| !orders.restored.contains(&copy.keeper));
    orders.restored.contains(&log.node)
        && own.any(|own| {
            let of = |keeper| kept.clone().filter(move |it| it.keeper == keeper);
            // The runs of one incarnation are one branch, with gaps.
            let parts = |run: &KnownCopy| {
                let mut runs =
                    of(run.keeper).filter(|it| it.tail.incarnation == run.tail.incarnation);
                runs.any(|it| it.parts_from(own).is_some())
            };
            kept.clone().any(|one| of(one.keeper).all(parts))
        })
}

/// When the first node went on from one of the `backups`, or in one of the `rollbacks`, unless the roster has that
/// restart in doubt.
fn second_start(
    survey: &Survey,
    orders: &Orders,
    backups: &BTreeSet<Time>,
    rollbacks: &[LostSpan],
    margin_ms: u64,
) -> Option<Time> {
    let block_ms = survey.rosters.latest().timing.block_ms;
    let may_be_restore = |it: &LostSpan| {
        let backup = backups.range(it.from.minus_ms(block_ms)..).next();
        backup.is_some_and(|&time| time < it.until.min(it.from.plus_ms(margin_ms)))
            || rollbacks.iter().any(|outage| overlap(it, outage))
    };
    let starts = survey.logs.iter().flat_map(|log| {
        log.copies.iter().flat_map(|it| &it.restarts).filter(|it| {
            may_be_restore(it) && survey.rosters.doubt_about(log.node, it.from.plus_ms(1)).is_none()
        })
    });
    starts.map(|it| it.until.minus_ms(block_ms).max(it.from)).min().or_else(|| {
        // Seals can outlast the notaries' logs, which would have shown where two histories part.
        let earliest = orders.backup.or(survey.rosters.era().map(|(_, era)| era.time));
        let are_logs_gone = rollbacks.contains(&LostSpan { from: Time(0), until: OPEN });
        are_logs_gone.then_some(earliest.unwrap_or_default())
    })
}
