//! Which nodes a question about the whole fleet covers.
//!
//! A roster bears no date, and the latest one says nothing of the past. So what counts is the roster
//! that most logs were under at the time.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_log::Unread;
use inquest_lookups::{Finding, LogQuery, Task};
use inquest_roster::{Format, NodeId, Roster, Time};
use itertools::Itertools;

use crate::gaps::GapReason;
use crate::prover::Prover;

/// What a log shows of the roster version that its node was under at some time.
#[derive(Clone, Copy)]
enum Vote {
    Under(u32),
    /// The log ends earlier, under this version.
    AtLeast(u32),
    /// The log begins later, under this version.
    AtMost(u32),
    Unread(Unread),
}

/// The rosters that give the members of a time. They differ while a change spreads.
#[derive(Clone, Copy)]
struct InForce<'w> {
    /// What most nodes were under.
    common: &'w Roster,
    /// What the notaries may have been under, who confirm the writes of the nodes that it adds.
    newest: &'w Roster,
}

impl InForce<'_> {
    fn has(self, node: NodeId) -> bool {
        self.common.is_active(node) || self.newest.is_active(node)
    }
}

impl Vote {
    fn has_reached(self, roster: &Roster) -> bool {
        matches!(self, Self::Under(it) | Self::AtLeast(it) if it >= roster.version)
    }
}

impl<'w> Prover<'w> {
    /// The nodes that were active at the end of the window. Empty while a finding is wanted.
    pub fn fleet(&mut self) -> Vec<NodeId> {
        let Some(last) = self.in_force(self.question.scope.to) else { return Vec::new() };
        last.newest.members().map(|(node, _)| node).filter(|&node| last.has(node)).collect()
    }

    /// The nodes that are out at the end of the window and whose logs reach into it, each with its
    /// [end](Prover::end_of_excluded).
    pub fn leavers(&mut self) -> Vec<(NodeId, Time)> {
        let (scope, rosters) = (self.question.scope, self.cluster.rosters());
        let Some(last) = self.in_force(scope.to) else { return Vec::new() };
        let version = last.newest.version;
        let mut out = rosters.left_between(0, version);
        out.retain(|&node| !last.has(node));
        // A log that goes on after a readmission does not show where it had ended.
        let has_end = |&node: &NodeId| {
            rosters.is_excluded_since(node, version)
                || rosters.end_before_return(node, version).is_some()
        };
        if !out.iter().all(has_end) {
            let Some(first) = self.in_force(scope.from) else { return Vec::new() };
            let left = rosters.left_between(first.common.version, version);
            out.retain(|node| has_end(node) || left.contains(node));
        }
        let ends = out.into_iter().map(|it| (it, self.end_of_excluded(it, version, scope.from)));
        ends.filter(|&(_, end)| end >= scope.from.max(Time(1))).collect()
    }

    /// How far the log goes of a node that `version` excludes: what it seals after a readmission does
    /// not count. It is a gap if the notaries have lost a part that matters, from `since` on.
    pub fn end_of_excluded(&mut self, node: NodeId, version: u32, since: Time) -> Time {
        let (rosters, until) = (self.cluster.rosters(), self.question.scope.to);
        let closed = self.seal.row(node).map_or(Time(0), |row| row.head.body.closed);
        let end = rosters.end_before_return(node, version);
        let sealed = end.or_else(|| rosters.once_sealed(node)).unwrap_or_default();
        if closed < sealed.min(until) && since <= sealed {
            self.gap(node, None, GapReason::LostSeal(sealed));
        }
        self.doubt_end(node, version, since);
        end.unwrap_or(closed).min(closed)
    }

    /// How far a log is sealed, as far as this question goes.
    pub fn sealed_until(&mut self, node: NodeId) -> Option<Time> {
        let closed = self.seal.row(node)?.head.body.closed;
        Some(self.end_before_return(node).map_or(closed, |end| end.min(closed)))
    }

    /// Whether the roster excludes a node, or did at the end of the window.
    pub fn is_out(&mut self, node: NodeId) -> bool {
        !self.cluster.roster().is_active(node) || self.end_before_return(node).is_some()
    }

    /// Whether no more of a node's log will ever count for the end of the window. A quarantine ensures
    /// that only from when the fleet took it up, and only if a readmission has a place for the log's end.
    pub fn stays_out(&mut self, node: NodeId) -> bool {
        let (rosters, to) = (self.cluster.rosters(), self.question.scope.to);
        !self.may_seal_more(node)
            || self.end_before_return(node).is_some()
            || (!rosters.latest().is_active(node)
                && rosters.format() > Format::First
                && self.in_force(to).is_some_and(|last| !last.has(node)))
    }

    pub fn may_seal_more(&self, node: NodeId) -> bool {
        let roster = self.cluster.roster();
        roster.member(node).is_some() && !roster.is_retired(node)
    }

    /// Where the log ended of a node that was out at the end of the window, and has been let back in.
    /// None also while a finding is wanted.
    pub fn end_before_return(&mut self, node: NodeId) -> Option<Time> {
        if let Some(&end) = self.ends.get(&node) {
            return end;
        }
        let (rosters, to) = (self.cluster.rosters(), self.question.scope.to);
        rosters.once_sealed(node)?;
        let end_under = |version| rosters.end_before_return(node, version).filter(|&end| end < to);
        let last_out = (0..rosters.latest().version).rfind(|&it| end_under(it).is_some())?;
        // The search below can come back here, to list a gap.
        self.ends.insert(node, None);
        let wanted = self.wanted.len();
        let end = self.excluded_by(node, last_out).and_then(end_under);
        match self.wanted.len() == wanted {
            true => self.ends.insert(node, end),
            false => self.ends.remove(&node),
        };
        end
    }

    /// The version in force at the end of the window, if it excludes a node that was back after `last_out`.
    fn excluded_by(&mut self, node: NodeId, last_out: u32) -> Option<u32> {
        let to = self.question.scope.to;
        // Its own log shows most cheaply that it was back.
        self.version_before(node, to).filter(|&version| version <= last_out)?;
        self.in_force(to).filter(|last| !last.has(node)).map(|last| last.newest.version)
    }

    /// A node that was out at the end of the window stays a gap, even if its readmission noted no end.
    pub(crate) fn doubt_return(&mut self, node: NodeId, under: Option<usize>) -> Option<()> {
        let (rosters, to) = (self.cluster.rosters(), self.question.scope.to);
        let lacks_end =
            |&version: &u32| rosters.return_without_end(node, version).is_some_and(|it| it.1 < to);
        let last_out = (0..rosters.latest().version).rfind(lacks_end)?;
        self.excluded_by(node, last_out).filter(lacks_end)?;
        self.gap(node, under, GapReason::ExcludedWithoutEnd);
        Some(())
    }

    /// A log that has grown since a readmission which noted no end is read whole. That is a gap if an
    /// answer from before the readmission may have read something else.
    fn doubt_end(&mut self, node: NodeId, version: u32, since: Time) -> Option<()> {
        let without_end = self.cluster.rosters().return_without_end(node, version);
        let (back, after) = without_end.or_else(|| self.return_on_a_cut_row(node, version))?;
        let head = &self.seal.row(node).filter(|row| row.head.roster_version >= back)?.head;
        let until = self.question.scope.to.min(head.body.closed);
        let query = LogQuery::FirstRecord { after, until };
        let is_in_doubt = after < until
            && (after < since
                || matches!(self.query(node, query, None)?, Finding::Position(Some(_))));
        is_in_doubt.then(|| self.gap(node, None, GapReason::ReadmittedWithoutEnd))
    }

    /// The version that has let the node back in and the end that it notes, if a seal was lost between
    /// that end and the node's return. The command may not have known of that.
    fn return_on_a_cut_row(&mut self, node: NodeId, version: u32) -> Option<(u32, Time)> {
        let rosters = self.cluster.rosters();
        let end = rosters.end_before_return(node, version)?;
        let back = (version..).find(|&it| !rosters.excludes(node, it))?;
        let lost = self.lost_seals_of(node).map(|it| it.time).filter(|&time| time > end).min()?;
        (self.version_before(node, lost)? < back).then_some((back, end))
    }

    /// Lists the fleet and its leavers, with a gap for each node of the fleet whose log ends early.
    pub(crate) fn list_members(&mut self) {
        self.members = self.fleet();
        for node in self.members.clone() {
            if self.seal.row(node).is_none_or(|row| row.head.body.closed < self.question.scope.to) {
                self.unsealed(node, None);
            }
        }
        self.leavers = self.leavers();
        self.members.extend(self.leavers.iter().map(|(node, _)| node));
        self.new_rules = self.rules_taken_up().unwrap_or_default();
    }

    /// The roster versions with other rules that each node came under in the window. None while a finding is wanted.
    fn rules_taken_up(&mut self) -> Option<Vec<(NodeId, u32)>> {
        let (cluster, scope) = (self.cluster, self.question.scope);
        if cluster.only_program().is_some() {
            return Some(Vec::new());
        }
        let times = [scope.from.minus_ms(1), scope.to];
        let [first, last] = times.map(|time| self.votes(time));
        let (ends, mut taken) = ([first?, last?], Vec::new());
        for node in self.members.clone() {
            let versions = [0, 1].map(|end| match *ends[end].get(&node)? {
                Vote::Under(it) | Vote::AtLeast(it) | Vote::AtMost(it) => Some(it),
                unread => {
                    self.list_unread(&[(node, unread)], times[end]);
                    None
                }
            });
            let [Some(first), Some(last)] = versions else { continue };
            let program = |version| cluster.program(version).map(Arc::as_ptr);
            let later = (first..last.min(cluster.roster().version))
                .filter(|&it| program(it) != program(it + 1));
            taken.extend(later.map(|before| (node, before + 1)));
        }
        Some(taken)
    }

    /// None while a finding is wanted.
    ///
    /// Each change of members holds once most of the nodes that it keeps have taken it up. A node that
    /// it adds counts sooner, once more of them have than can be liars. An answer is complete only with
    /// all of their logs, so no later node or roster can turn that vote.
    fn in_force(&mut self, time: Time) -> Option<InForce<'w>> {
        let rosters = self.cluster.rosters();
        let mut common = rosters.versions().next()?;
        let changes = rosters.versions().tuple_windows();
        let changes = changes.filter(|(old, new)| !old.active().eq(new.active()));
        let mut changes = changes.map(|(_, new)| new).peekable();
        let votes = if changes.peek().is_none() { BTreeMap::new() } else { self.votes(time)? };
        let cast = |roster: &Roster| {
            roster.active().filter_map(|node| Some((node, *votes.get(&node)?))).collect_vec()
        };
        while let Some(next) = changes.next_if(|next| self.is_carried(next, &cast(common), time)) {
            common = next;
        }
        let (votes, liars) = (cast(common), rosters.duties_at(common.version)?.max_liars());
        let mut newest = common;
        for next in changes {
            let reached = votes.iter().filter(|(_, vote)| vote.has_reached(next)).count();
            if reached <= liars {
                let unread = votes.iter().filter(|(_, vote)| matches!(vote, Vote::Unread(_)));
                if reached + unread.count() > liars {
                    self.list_unread(&votes, time);
                }
                break;
            }
            newest = next;
        }
        Some(InForce { common, newest })
    }

    /// Where the running nodes that it keeps have no majority, any log that is known to have been
    /// under an earlier roster decides against it.
    fn is_carried(&mut self, next: &Roster, votes: &[(NodeId, Vote)], time: Time) -> bool {
        let (mut lead, mut is_opposed, mut unread) = (0_isize, false, 0);
        for &(node, vote) in votes {
            let weight = isize::from(next.is_active(node));
            match vote {
                _ if vote.has_reached(next) => lead += weight,
                Vote::Under(_) => (lead, is_opposed) = (lead - weight, true),
                Vote::AtMost(version) => is_opposed |= version < next.version,
                Vote::Unread(_) => unread += weight,
                Vote::AtLeast(_) => {}
            }
        }
        if lead.abs() <= unread && (unread > 0 || !is_opposed) {
            self.list_unread(votes, time);
        }
        lead > 0 || !is_opposed
    }

    fn list_unread(&mut self, votes: &[(NodeId, Vote)], time: Time) {
        for &(node, vote) in votes {
            if let Vote::Unread(error) = vote {
                self.unread(node, Task::Query(LogQuery::Version(time)), error, None);
            }
        }
    }

    fn votes(&mut self, time: Time) -> Option<BTreeMap<NodeId, Vote>> {
        let (task, wanted) = (Task::Query(LogQuery::Version(time)), self.wanted.len());
        let (mut votes, noted) = (BTreeMap::new(), self.versions_at(time)?);
        for head in self.seal.rows().map(|row| &row.head) {
            let vote = if head.body.closed < time {
                Vote::AtLeast(head.roster_version)
            } else if let Some(version) = noted.of(head.signer) {
                Vote::Under(version)
            } else {
                match self.find(head.signer, &task) {
                    Some(Ok(&Finding::Version(_, Some(version)))) => Vote::Under(version),
                    Some(Ok(&Finding::Version(first, None))) => Vote::AtMost(first),
                    Some(Err(error)) => Vote::Unread(error),
                    _ => continue,
                }
            };
            votes.insert(head.signer, vote);
        }
        (self.wanted.len() == wanted).then_some(votes)
    }
}
