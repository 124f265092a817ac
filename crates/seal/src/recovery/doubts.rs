//! The spans in which a log may lack confirmed writes.
//!
//! | span | when |
//! |---|---|
//! | From the head to the era | The head is not [known to be the last](History::is_last) that was sealed. |
//! | A restart of a restored node | The restored nodes may have sealed a second history from there. |
//! | From a fork to the end of the other branch | That branch was sealed, or may have been. |

use std::collections::BTreeSet;

use inquest_check::LostSpan;
use inquest_log::Head;
use inquest_roster::{COPIES, Doubt, NodeId, Time};

use super::branch::Branch;
use super::history::History;
use super::survey::{KnownCopy, KnownSeal, Survey};
use super::{Orders, SPARE_HEIGHTS};
use crate::expiry_ms;

/// What the rollbacks that release 0.3.0 dealt with may have cost.
pub fn inherited_doubts(survey: &Survey) -> Vec<Doubt> {
    let (rosters, mut doubts) = (&survey.rosters, Vec::new());
    let shown_by: BTreeSet<_> = survey.rollbacks.iter().flat_map(|(_, nodes)| nodes).collect();
    let are_many = survey.backed(shown_by.into_iter().map(|&node| (node, ()))).is_some();
    let rollbacks = survey.rollbacks.iter().map(|(it, _)| it);
    let rollbacks: Vec<_> = rollbacks.filter(|it| are_many || it.is_genuine(rosters)).collect();
    for log in &survey.logs {
        let (restarts, mut spans) = (restarts_in(log.copies.iter()), Vec::new());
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
        let tail = LostSpan { from: branch.head().closed, until: self.now };
        let mut spans = Vec::from_iter((!self.is_last(branch)).then_some(tail));
        spans.extend(self.restores(branch).into_iter().map(|it| self.unless_undated(branch, it)));
        spans.extend(self.missed_by_last_era(branch));
        spans.extend(branch.log.copies.iter().filter_map(|copy| self.other_branch(branch, copy)));
        spans.extend(self.unheld_branches(branch));
        spans.iter_mut().for_each(|span| span.until = span.until.min(self.now));
        let (earlier, mut new) = (self.carried(branch), as_doubts(branch.log.node, spans));
        new.retain(|it| !earlier.iter().any(|old| old.from <= it.from && it.until <= old.until));
        (as_doubts(branch.log.node, earlier.iter().chain(&new).map(span_of).collect()), new)
    }

    /// Whether no seal can have had more of this log.
    fn is_last(&self, branch: &Branch) -> bool {
        let (rosters, node, head) = (&self.survey.rosters, branch.log.node, branch.head());
        let mut sealed =
            branch.sealed.iter().map(|it| it.body.closed).chain(rosters.once_sealed(node));
        if sealed.any(|closed| closed > head.closed) {
            return false;
        }
        let has = |head: &Head| branch.has(head) == Some(true);
        let horizon =
            self.horizon.max(self.orders.stopped.unwrap_or_default().minus_ms(self.grace_ms));
        // The seals of a second history have the row of a node that is away as the backup had it.
        let may_be_cut = self.has_forked && head.closed < horizon;
        // The doubt about a restart covers the lost seals of a log that has gone on from its backup.
        let is_restart_doubted = self.has_forked
            && self.orders.restored.contains(&node)
            && !self.restarts(branch).is_empty();
        let may_end_later = self.may_end_later && !is_restart_doubted;
        let knows_end = self.knows_end && !may_end_later;
        let mut rows = branch.rows().filter(|(_, row)| row.is_none_or(|it| has(&it.body)));
        let is_in_last_seal = rows.any(|(seal, _)| {
            let is_final = rosters.is_excluded_since(node, seal.header.next_roster_version)
                && !(self.has_forked && self.may_be_second(seal, branch));
            let is_latest = knows_end
                && (is_restart_doubted || !self.may_lack_a_seal)
                && Some(seal.header.time) >= self.last_seal;
            self.survey.is_true(seal) && (is_final || is_latest && !may_be_cut)
        });
        // What a restored node has lost lies before the second history, if that has overtaken the first.
        let has_gone_on = self.survey.replies.get(&node).is_some_and(|it| it.has_advanced)
            && self.lost.iter().any(|it| self.survey.is_true(it))
            && head.closed >= horizon;
        let owner_agrees = (self.current.contains(&node) || has_gone_on)
            && branch.seen_by_owner().is_none_or(|it| has(&it.body));
        let sound = branch.log.copies.iter().filter(|copy| {
            copy.keeper != node
                && !self.orders.restored.contains(&copy.keeper)
                && copy.tail.body == head
        });
        let sound: BTreeSet<_> = sound.map(|copy| copy.keeper).collect();
        let witnesses = branch.witnesses().into_iter();
        let witnesses = witnesses.filter(|it| sound.contains(it) && self.current.contains(it));
        self.is_intact
            || is_in_last_seal
            || owner_agrees
            || knows_end && !sound.is_empty() && head.closed >= horizon
            || !self.ends_at_backup
                && !may_end_later
                && witnesses.count() > rosters.duties().max_liars().min(COPIES - 1)
    }

    /// Whether the seal may be of the second history, and the node excluded only after the backup.
    fn may_be_second(&self, seal: &KnownSeal, branch: &Branch) -> bool {
        let is_lost = self.lost.iter().any(|it| it.header == seal.header);
        let is_noted = branch.log.noted.iter().any(|it| branch.has(&it.body) == Some(true));
        !is_lost && (!branch.untrusted().is_empty() || !is_noted)
    }

    /// Where a restored node has gone on from its backup.
    fn restores(&self, branch: &Branch) -> Vec<LostSpan> {
        if !self.has_forked || !self.orders.restored.contains(&branch.log.node) {
            return Vec::new();
        }
        let seals = self.lost.iter().filter(|seal| self.survey.is_true(seal));
        let (stopped, mut spans) = (self.orders.stopped, self.restarts(branch));
        let lost = seals.clone().map(|seal| seal.header.time).chain(stopped);
        let around = lost.flat_map(|time| self.around(branch, time));
        // The operator's time may be only an upper bound, unless it falls into a restart.
        let has_stop = |it: &LostSpan| stopped.is_some_and(|at| (it.from..it.until).contains(&at));
        if seals.count() > 0 || spans.iter().any(has_stop) {
            return around.collect();
        }
        match spans.last_mut() {
            // Nothing shows that the clocks were not behind.
            Some(last) => last.until = self.now,
            None => spans.extend(before_start(branch).filter(|_| self.may_be_new(branch))),
        }
        spans.extend(around);
        spans
    }

    /// A run's first blocks keep the log's old time. So a log that ends with its restart does not show when
    /// its node was back, and lost seals may be later.
    fn unless_undated(&self, branch: &Branch, restart: LostSpan) -> LostSpan {
        let is_undated = restart.until == branch.head().closed;
        let until = if is_undated && self.may_end_later { self.now } else { restart.until };
        LostSpan { until, ..restart }
    }

    /// Whether a log without a restart may have begun on an empty disk. One that has come from a backup
    /// stands still, while others have restarted.
    fn may_be_new(&self, branch: &Branch) -> bool {
        let mut copies = self.survey.logs.iter().flat_map(|log| &log.copies);
        branch.head().closed >= self.horizon || copies.all(|copy| copy.restarts.is_empty())
    }

    /// Where a log has left a history that reached `lost`. With right clocks, that is the restart which
    /// spans it. With clocks behind, it can be any earlier one.
    fn around(&self, branch: &Branch, lost: Time) -> Vec<LostSpan> {
        let restarts = self.restarts(branch);
        let next = restarts.iter().find(|it| it.until > lost).copied();
        let earliest =
            restarts.first().map(|it| it.from).or(self.orders.backup).unwrap_or_default();
        let is_spanned = next.is_some_and(|it| it.from <= lost);
        // A log without a restart has begun anew, unless it ends before that.
        let has_gone_on =
            !restarts.is_empty() || branch.head().closed.ms_since(lost) > self.grace_ms;
        let until = if next.is_some() { lost.plus_ms(self.grace_ms) } else { self.now };
        let earlier = (!is_spanned && has_gone_on && earliest < lost)
            .then_some(LostSpan { from: earliest, until });
        next.into_iter().chain(earlier).collect()
    }

    /// Those that may be from the backup.
    fn restarts(&self, branch: &Branch) -> Vec<LostSpan> {
        let Orders { backup, restarted, .. } = *self.orders;
        let mut restarts = restarts_in(branch.copies());
        restarts
            .retain(|it| Some(it.until) > backup && restarted.is_none_or(|time| it.from < time));
        restarts
    }

    /// A late disk shows that sealing went on for longer than the last era's survey found.
    fn missed_by_last_era(&self, branch: &Branch) -> Vec<LostSpan> {
        let rosters = &self.survey.rosters;
        let Some(((version, era), late)) = rosters.era().zip(self.late) else { return Vec::new() };
        let mut spans = restarts_in(branch.copies());
        spans.push(LostSpan { from: branch.head().closed, until: era.time });
        spans.extend(before_start(branch));
        let is_beyond = late.horizon.ms_since(era.horizon) > self.grace_ms;
        let reached = late.horizon.min(era.time);
        spans.retain(|it| is_beyond && it.from < reached && reached <= it.until);

        // With clocks behind, the era's doubts end before the lost history does.
        let older = rosters.up_to(version - 1).map(|it| it.doubts().to_vec()).unwrap_or_default();
        let own =
            rosters.doubts().iter().filter(|it| it.node == branch.log.node && !older.contains(it));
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
        let is_of_lost_time = !self.orders.restored.contains(&copy.keeper)
            && self
                .lost
                .iter()
                .any(|it| fork < it.header.time && copy.tail.body.closed >= it.header.horizon);
        // Its owner's word proves nothing if that is excluded, but the operator has named it.
        let seen = branch.seen_by_owner().filter(|it| {
            self.orders.restored.contains(&branch.log.node) && copy.has(&it.body) == Some(true)
        });
        let end = is_of_lost_time.then_some(&copy.tail).or(vouched).or(seen)?;
        Some(LostSpan { from: fork, until: end.body.closed })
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
        let spans = left.flat_map(|head| {
            let spans = self.around(branch, head.closed.minus_ms(1));
            let is_placed = self.orders.restored.contains(&branch.log.node)
                && spans.iter().any(|it| it.from < head.closed);
            if is_placed || may_follow(&head) {
                spans
            } else {
                vec![LostSpan { from: Time(0), until: head.closed }]
            }
        });
        spans.collect()
    }

    /// A doubt goes once it is past retention. It shrinks if its log has stood still since, and a late
    /// disk has more of it.
    fn carried(&self, branch: &Branch) -> Vec<Doubt> {
        let rosters = &self.survey.rosters;
        let has_stood_still = rosters.era().is_some_and(|(version, _)| branch.version() < version);
        let rows =
            branch.rows().filter(|(it, _)| it.is_vouched && !it.header.is_superseded(rosters));
        let ends = rows.map(|(_, head)| head.map_or(Head::EMPTY, |it| it.body));
        let ends: Vec<_> = ends
            .filter(|it| has_stood_still && branch.has(it).unwrap_or(branch.has_expired(it)))
            .collect();
        let shrunk = |doubt: &Doubt| match ends.iter().any(|end| end.closed == doubt.from) {
            true => Doubt { from: branch.head().closed, ..*doubt },
            false => *doubt,
        };
        let oldest = self.now.minus_ms(expiry_ms(&rosters.latest().timing));
        let own = rosters.doubts().iter().filter(|it| it.node == branch.log.node);
        own.map(shrunk).filter(|it| it.from < it.until && it.until >= oldest).collect()
    }
}

/// On the owner's word if it has a copy, so that a lying keeper cannot spoil a correct node's log.
fn restarts_in<'a>(copies: impl Iterator<Item = &'a KnownCopy>) -> Vec<LostSpan> {
    let (own, others): (Vec<_>, _) =
        copies.partition(|it| it.keeper == it.tail.signer && it.whole_from == 0);
    let copies = if own.is_empty() { others } else { own };
    joined(copies.iter().flat_map(|copy| &copy.restarts).copied().collect())
}

fn before_start(branch: &Branch) -> Option<LostSpan> {
    branch.began().map(|until| LostSpan { from: Time(0), until })
}

fn span_of(&Doubt { from, until, .. }: &Doubt) -> LostSpan {
    LostSpan { from, until }
}

fn as_doubts(node: NodeId, spans: Vec<LostSpan>) -> Vec<Doubt> {
    joined(spans).into_iter().map(|LostSpan { from, until }| Doubt { node, from, until }).collect()
}

fn joined(mut spans: Vec<LostSpan>) -> Vec<LostSpan> {
    spans.retain(|span| span.from < span.until);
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
