//! The spans in which a log may lack confirmed writes.
//!
//! | span | is in doubt unless |
//! |---|---|
//! | From the head to the era | The head is [known to be the last](History::is_last) that was sealed. |
//! | A [break](super::outages) before the head | The node's disk has survived, or the seals show that no history was left there. |
//! | From a break after an outage to the era | Likewise. The lost history can have any dates, since clocks may have been behind. |
//! | From a fork to the end of the other branch | That branch cannot have been sealed. |

use std::collections::BTreeSet;

use inquest_check::LostSpan;
use inquest_log::Head;
use inquest_roster::{COPIES, Doubt, LeftBranch, NodeId, Signed, Time, encode};
use itertools::Itertools;

use super::SPARE_HEIGHTS;
use super::branch::Branch;
use super::history::History;
use super::outages::{OPEN, breaks_in, joined, overlap};
use super::survey::{KnownCopy, KnownSeal, Survey};

/// For one log in one era.
const MAX_LEFT_BRANCHES: usize = 8;

/// What the rollbacks that release 0.3.0 dealt with may have cost.
pub fn inherited_doubts(survey: &Survey) -> Vec<Doubt> {
    let (rosters, mut doubts) = (&survey.rosters, Vec::new());
    let shown_by: BTreeSet<_> = survey.rollbacks.iter().flat_map(|(_, nodes)| nodes).collect();
    let are_many = survey.backed(shown_by.into_iter().map(|&node| (node, ()))).is_some();
    let rollbacks = survey.rollbacks.iter().map(|(it, _)| it);
    let rollbacks: Vec<_> = rollbacks.filter(|it| are_many || it.is_genuine(rosters)).collect();
    for log in &survey.logs {
        let (mut restarts, mut spans) = (breaks_in(log, log.copies.iter()), Vec::new());
        restarts.retain(|it| it.from > Time(0));
        let end = log.rows.values().flatten().map(|row| row.head.body.closed).max();
        for rollback in rollbacks.iter().filter(|it| it.may_concern(log.node, rosters)) {
            let lost = rollback.lost_seal();
            spans.extend(restarts.iter().filter(|it| it.from < lost.reach && lost.time < it.until));
            let from = Some(end.unwrap_or_default()).filter(|&end| end < lost.reach);
            let from = from.filter(|_| rosters.latest().is_active(log.node));
            spans.extend(from.map(|from| LostSpan { from, until: lost.proven }));
        }
        doubts.extend(as_doubts(log.node, spans));
    }
    doubts
}

impl History<'_> {
    /// All doubts about this log, and those of them that the roster lacks.
    pub fn doubts(&self, branch: &Branch) -> (Vec<Doubt>, Vec<Doubt>) {
        let tail = LostSpan { from: branch.head().closed, until: self.until };
        let mut spans = Vec::from_iter((!self.is_last(branch)).then_some(tail));
        spans.extend(self.restores(branch));
        spans.extend(self.erased_branch(branch, &spans));
        spans.extend(self.before_exclusion(branch));
        spans.extend(self.missed_by_last_era(branch));
        spans.extend(branch.log.copies.iter().filter_map(|copy| self.other_branch(branch, copy)));
        spans.extend(self.unheld_branches(branch));
        spans.iter_mut().for_each(|span| span.until = span.until.min(self.until));
        let (earlier, mut new) = (self.carried(branch), as_doubts(branch.log.node, spans));
        new.retain(|it| !earlier.iter().any(|old| old.from <= it.from && it.until <= old.until));
        (as_doubts(branch.log.node, earlier.iter().chain(&new).map(span_of).collect()), new)
    }

    /// The other branches of the log, as far as they are known to be its owner's.
    pub fn left_branches(&self, branch: &Branch) -> Vec<LeftBranch> {
        let (rosters, node, copies) = (&self.survey.rosters, branch.log.node, &branch.log.copies);
        let left = |copy| {
            // Above a hole, nothing may show whether sealed blocks follow the log or part from it.
            let beyond = || {
                let head =
                    branch.vouched_in(copy).filter(|it| it.body.blocks > branch.head().blocks)?;
                let is_unlinked = copy.has(&branch.head()).is_none();
                is_unlinked
                    .then(|| LostSpan { from: branch.head().closed, until: head.body.closed })
            };
            let LostSpan { from, until } = self.other_branch(branch, copy).or_else(beyond)?;
            let is_own = |it: &&Signed<Head>| branch.is_listed(it) && it.body.closed == until;
            let head = Some(&copy.tail).filter(is_own).or(branch.vouched_in(copy))?;
            let keepers = copies.iter().filter(|it| it.has(&head.body) == Some(true));
            let from = keepers.clone().map(|it| branch.ran_before(it, from)).max().unwrap_or(from);
            let keepers = keepers.map(|it| it.keeper).unique().collect();
            (head.body.closed > from).then(|| LeftBranch {
                node,
                from,
                head: encode(head),
                keepers,
            })
        };
        let all = copies.iter().filter_map(left).unique_by(|it| it.head.clone());
        let news = all.filter(|it| rosters.left_branches(node).all(|old| old.head != it.head));
        news.take(MAX_LEFT_BRANCHES).collect()
    }

    /// Whether no seal can have had more of this log.
    fn is_last(&self, branch: &Branch) -> bool {
        let (rosters, node, head) = (&self.survey.rosters, branch.log.node, branch.head());
        let mut sealed =
            branch.sealed.iter().map(|it| it.body.closed).chain(rosters.once_sealed(node));
        let is_admitted =
            |closed| rosters.doubt_about(node, closed).is_some_and(|it| it.from <= head.closed);
        if sealed.any(|closed| closed > head.closed && !is_admitted(closed)) {
            return false;
        }
        let has = |head: &Head| branch.has(head) == Some(true);
        let horizon =
            self.horizon.max(self.orders.stopped.unwrap_or_default().minus_ms(self.grace_ms));
        // The seals of a second history have the row of a node that is away as the backup had it.
        let may_be_cut = self.has_forked && head.closed < horizon;
        let knows_end = self.knows_end && !self.may_end_later;
        let rows = branch
            .rows()
            .filter(|(seal, row)| self.survey.is_true(seal) && row.is_none_or(|it| has(&it.body)));
        let is_final = rows.clone().any(|(seal, _)| {
            rosters.is_excluded_since(node, seal.header.next_roster_version)
                && !(self.has_forked && self.may_be_second(seal, branch))
        });
        let is_in_last_seal =
            rows.clone().any(|(seal, _)| Some(seal.header.time) >= self.last_seal);
        let has_run_through = self.survey.has_started(node)
            && self.has_survived(node)
            && self.possible_restores(node).next().is_none();
        let owner_agrees = (has_run_through || self.current.contains(&node))
            && self.possible_restores(node).all(|it| it.until <= head.closed)
            && branch.seen_by_owner().is_none_or(|it| has(&it.body));
        if self.is_intact || is_final || owner_agrees {
            return true;
        }
        // All else rests on what other nodes saw last, and they may have seen only the second history.
        let next_block = head.closed.plus_ms(rosters.latest().timing.block_ms);
        if self.has_forked
            && self.may_have_sealed_unseen
            && self.orders.stopped.is_none_or(|it| next_block < it)
        {
            return false;
        }
        let sound = branch.log.copies.iter().filter(|copy| {
            copy.keeper != node && self.has_survived(copy.keeper) && copy.tail.body == head
        });
        let sound: BTreeSet<_> = sound.map(|copy| copy.keeper).collect();
        let witnesses = branch.witnesses().into_iter();
        let witnesses = witnesses.filter(|it| sound.contains(it) && self.current.contains(it));
        knows_end && is_in_last_seal && !self.may_lack_a_seal && !may_be_cut
            || knows_end && !sound.is_empty() && head.closed >= horizon
            || !self.ends_at_backup
                && !self.may_end_later
                && witnesses.count() > rosters.duties().max_liars().min(COPIES - 1)
    }

    /// Whether the seal may be of the second history, and the node excluded only after the backup.
    fn may_be_second(&self, seal: &KnownSeal, branch: &Branch) -> bool {
        let is_lost = self.lost.iter().any(|it| it.header == seal.header);
        let is_noted = branch.log.noted.iter().any(|it| branch.has(&it.body) == Some(true));
        !is_lost && (!branch.untrusted().is_empty() || !is_noted)
    }

    /// A log that ends before a restore may have gone on in the first history, and been excluded only in
    /// the second. The roster then notes the backup's head.
    fn before_exclusion(&self, branch: &Branch) -> Option<LostSpan> {
        let (survey, node, end) = (self.survey, branch.log.node, branch.head().closed);
        let excluding = survey.seals.values().filter(|it| {
            survey.is_true(it)
                && survey.rosters.is_excluded_since(node, it.header.next_roster_version)
        });
        let excluded_by = excluding.clone().map(|it| it.header.time).min()?;
        let is_in_first =
            excluding.clone().any(|it| self.lost.iter().any(|lost| lost.header == it.header));
        let outage =
            self.rollbacks.iter().filter(|it| self.has_forked && end < it.until).find(|it| {
                let backup = it.from.minus_ms(self.grace_ms)..=it.from.plus_ms(self.grace_ms);
                // After two restores, a lost seal can be of the second history.
                it.from < excluded_by && (!is_in_first || backup.contains(&end))
            });
        let from = end.max(outage?.from.minus_ms(self.grace_ms));
        Some(LostSpan { from, until: self.until })
    }

    /// With clocks behind, a second history has dates at which a keeper still has the first. A second restore
    /// may have left no copy of it.
    fn erased_branch(&self, branch: &Branch, doubted: &[LostSpan]) -> Option<LostSpan> {
        // A named node may have been put on an older backup than the one that shows last.
        let is_named = self.orders.restored.contains(&branch.log.node);
        let from = if is_named { self.resumed? } else { self.last_resumed?.max(self.backup?) };
        let until = doubted.iter().map(|it| it.from).max()?;
        let has_one_branch = branch.log.copies.iter().all(|it| branch.fork_with(it).is_none());
        (has_one_branch && !self.has_survived(branch.log.node)).then_some(LostSpan { from, until })
    }

    fn has_survived(&self, node: NodeId) -> bool {
        !self.orders.restored.contains(&node) && !self.unnamed.contains_key(&node)
    }

    /// Each break at which the node may have gone on from an old or empty disk, and the dates that the lost
    /// blocks may bear.
    fn restores(&self, branch: &Branch) -> Vec<LostSpan> {
        let (foundings, outages): (Vec<&LostSpan>, _) =
            self.rollbacks.iter().partition(|it| it.from == Time(0));
        let is_founding = |it: &LostSpan| foundings.iter().any(|one| overlap(it, one));
        let follows_outage = |it: &LostSpan| {
            outages.iter().any(|one| one.from <= it.until) || it.from > Time(0) && is_founding(it)
        };
        let mut breaks = self.unproven_breaks(branch);
        breaks.retain(|it| {
            let may_be_alone = it.from > Time(0) || self.rollbacks.is_empty();
            follows_outage(it)
                || is_founding(it)
                || (self.has_forked || self.is_unvouched(it)) && may_be_alone
        });
        let known_end = self.lost.iter().filter(|it| self.survey.is_true(it));
        let known_end = known_end.map(|it| it.header.time.plus_ms(self.grace_ms)).max();
        let first = breaks.iter().find(|it| follows_outage(it));
        let end = branch.head().closed.plus_ms(2 * self.grace_ms);
        let has_gone_on = foundings.iter().all(|it| end >= it.until.min(self.horizon));
        let last = breaks.last().filter(|_| outages.is_empty() && has_gone_on);
        let is_refounded = self.has_forked
            && (foundings.iter().any(|it| it.until != OPEN)
                || self.until > self.now && self.survey.has_started(branch.log.node));
        let dates = first.or(last).and_then(|&LostSpan { from, .. }| {
            // Until empty notaries have sealed again, all blocks are of the first history.
            let is_start = first.is_none() && from == Time(0) && !is_refounded;
            let end = self.orders.stopped.unwrap_or(self.until);
            Some(LostSpan { from, until: known_end.max((!is_start).then_some(end))? })
        });
        breaks.extend(dates);
        breaks
    }

    /// A restored node can begin an incarnation on the word of an old seal, and a witness can have that block.
    /// And a restore erases from the notaries' logs any earlier one since its backup.
    fn is_unvouched(&self, restart: &LostSpan) -> bool {
        Some(restart.until) > self.last_seal
            || self.backup.is_some_and(|it| it < restart.from)
                && !self.survey.has_a_log_through(restart)
    }

    /// Those that neither the operator's times nor a surviving disk show to be of the first history.
    fn unproven_breaks(&self, branch: &Branch) -> Vec<LostSpan> {
        let (node, head) = (branch.log.node, branch.head());
        let forks = branch.log.copies.iter().filter_map(|copy| {
            branch.fork_with(copy).filter(|&fork| self.is_of_lost_history(copy, fork))
        });
        let is_first_history = !self.has_forked && head.closed >= self.horizon;
        let whole_until = forks.min();
        let lost = self.lost.iter().map(|it| it.header.time);
        let stopped = self.orders.stopped.map(|it| lost.fold(it, Time::max).plus_ms(self.grace_ms));
        let mut breaks = branch.breaks();
        breaks.retain(|it| {
            let mut alike = self.possible_restores(node);
            (self.orders.restored.contains(&node) || alike.any(|one| overlap(it, one)))
                && (!is_first_history || self.is_unvouched(it))
                && whole_until.is_none_or(|time| it.from >= time)
                && self.orders.allow_restore(it)
                // The operator may have given the time of an earlier stop.
                && (stopped.is_none_or(|time| it.from <= time)
 || self.rollbacks.iter().any(|one| overlap(it, one)))
        });
        breaks
    }

    /// A late disk shows that sealing went on for longer than the last era's survey found.
    fn missed_by_last_era(&self, branch: &Branch) -> Vec<LostSpan> {
        let rosters = &self.survey.rosters;
        let Some(((version, era), late)) = rosters.era().zip(self.late) else { return Vec::new() };
        let mut spans = breaks_in(branch.log, branch.copies());
        let has_restarted = spans.iter().any(|it| it.from > Time(0));
        spans.push(LostSpan { from: branch.head().closed, until: era.time });
        let is_beyond = late.horizon.ms_since(era.horizon) > self.grace_ms;
        let reached = late.horizon.min(era.time);
        spans.retain(|it| is_beyond && it.from < reached && reached <= it.until);

        // With clocks behind, the era's doubts end before the lost history does.
        let older = rosters.up_to(version - 1).map(|it| it.doubts().to_vec()).unwrap_or_default();
        let own =
            rosters.doubts().iter().filter(|it| it.node == branch.log.node && !older.contains(it));
        let own = own.filter(|it| it.from > Time(0) || !has_restarted);
        let own: Vec<_> = own.filter(|it| it.from < late.time).collect();
        if late.height.saturating_add(SPARE_HEIGHTS) > era.height
            && own.iter().all(|it| it.until < late.time)
        {
            spans.extend(own.iter().map(|it| span_of(it)));
        }
        let short = spans.iter_mut().filter(|span| span.until < late.time);
        short.for_each(|span| span.until = late.time.plus_ms(self.grace_ms));
        spans
    }

    fn other_branch<'b>(&self, branch: &Branch<'b>, copy: &'b KnownCopy) -> Option<LostSpan> {
        let fork = branch.fork_with(copy)?;
        let vouched = branch.vouched_in(copy).filter(|it| branch.has(&it.body) == Some(false));
        // Its owner's word proves nothing if that is excluded, but the operator has named it.
        let seen = branch.seen_by_owner().filter(|it| {
            self.orders.restored.contains(&branch.log.node) && copy.has(&it.body) == Some(true)
        });
        let end = self.is_of_lost_history(copy, fork).then_some(&copy.tail).or(vouched).or(seen)?;
        Some(LostSpan { from: fork, until: end.body.closed })
    }

    /// Whether a copy that parts from the log at `fork` reaches a lost seal.
    fn is_of_lost_history(&self, copy: &KnownCopy, fork: Time) -> bool {
        let reaches =
            |it: &&KnownSeal| fork < it.header.time && copy.tail.body.closed >= it.header.horizon;
        !self.orders.restored.contains(&copy.keeper) && self.lost.iter().any(reaches)
    }

    /// Sealed heads that are not in this branch, and that no copy has to show where it parted.
    fn unheld_branches(&self, branch: &Branch) -> Vec<LostSpan> {
        let (sealed, end) = (branch.sealed.iter().map(|it| it.body), branch.head());
        let kept = sealed.clone().filter(|it| branch.has(it) == Some(true));
        let may_follow = |head: &Head| head.blocks > end.blocks && head.closed > end.closed;
        let is_left = |head: &Head| match branch.has(head) {
            Some(has) => !has && (self.has_parted || !may_follow(head)),
            None => !kept.clone().any(|it| it.blocks > head.blocks),
        };
        let is_held = |head: &Head| {
            let mut holders = branch.log.copies.iter().filter(|it| it.has(head) == Some(true));
            holders.any(|copy| branch.fork_with(copy).is_some())
        };
        let is_doubted = |head: &Head| self.survey.is_doubted(branch.log.node, head);
        let left = sealed
            .clone()
            .filter(|it| !branch.has_expired(it) && is_left(it) && !is_held(it) && !is_doubted(it));
        let restores = self.restores(branch);
        let spans = left.filter(|head| !may_follow(head)).map(|head| {
            let restarts = restores.iter().map(|it| it.from).filter(|&it| it > Time(0));
            let from = restarts.filter(|&it| it < head.closed).min();
            LostSpan { from: from.unwrap_or_default(), until: head.closed }
        });
        spans.collect()
    }

    /// A doubt goes once the blocks after it have expired, which no clock alone shows. It shrinks if its log has stood still since,
    /// and a late disk has more of it. One about the time before the log goes if that disk's branch has the same start.
    fn carried(&self, branch: &Branch) -> Vec<Doubt> {
        let rosters = &self.survey.rosters;
        let has_stood_still = rosters.era().is_some_and(|(version, _)| branch.version() < version);
        let rows =
            branch.rows().filter(|(it, _)| it.is_vouched && !it.header.is_superseded(rosters));
        let ends = rows.map(|(_, head)| head.map_or(Head::EMPTY, |it| it.body));
        let ends: Vec<_> = ends
            .filter(|it| has_stood_still && branch.has(it).unwrap_or(branch.has_expired(it)))
            .collect();
        let breaks = branch.breaks();
        // What the late disk has may itself have gone on from a backup.
        let shrunk = |doubt: &Doubt| match ends.iter().any(|end| end.closed == doubt.from) {
            true => {
                let (starts, restarts): (Vec<&LostSpan>, _) = breaks
                    .iter()
                    .filter(|it| {
                        it.from >= doubt.from || it.from > Time(0) && it.until > doubt.from
                    })
                    .partition(|it| it.from == Time(0));
                let others = rosters.doubts().iter();
                let is_at_backup = |it: &LostSpan| {
                    others.clone().any(|one| one.from.0.abs_diff(it.from.0) <= self.grace_ms)
                };
                let may_be_refounded =
                    others.clone().any(|it| it.from == Time(0) && it.until < doubt.until);
                let restores = restarts
                    .iter()
                    .filter(|it| is_at_backup(it) || !self.survey.has_a_log_through(it));
                let is_witnessed = |it: &LostSpan| {
                    branch
                        .copies()
                        .any(|copy| self.survey.logs[copy.keeper.index()].runs_through(it))
                };
                let restores = restores.filter(|it| !is_witnessed(it));
                let from = restores
                    .map(|it| it.from)
                    .fold(branch.head().closed, Time::min)
                    .max(doubt.from);
                let starts = starts.iter().map(|it| Doubt { until: it.until, ..*doubt });
                starts.filter(|_| may_be_refounded).chain([Doubt { from, ..*doubt }]).collect()
            }
            false => vec![*doubt],
        };
        let own = rosters.doubts().iter().filter(|it| it.node == branch.log.node);
        let forks = branch.log.copies.iter().filter_map(|copy| branch.fork_with(copy));
        let is_start_shared = self.late.is_some() && forks.min() > Some(Time(0));
        let start = breaks.first().filter(|it| is_start_shared && it.from == Time(0));
        let own = own.filter(|it| start != Some(&span_of(it)));
        let is_gone = |it: &&Head| branch.has_expired(it) && branch.has(it).is_none();
        let gone =
            branch.sealed.iter().map(|it| &it.body).filter(is_gone).map(|it| it.closed).max();
        let gone = gone.filter(|_| branch.copies().any(|it| it.whole_from == 0));
        own.flat_map(shrunk).filter(|it| it.from < it.until && Some(it.until) > gone).collect()
    }
}

fn span_of(&Doubt { from, until, .. }: &Doubt) -> LostSpan {
    LostSpan { from, until }
}

fn as_doubts(node: NodeId, spans: Vec<LostSpan>) -> Vec<Doubt> {
    joined(spans).into_iter().map(|LostSpan { from, until }| Doubt { node, from, until }).collect()
}
