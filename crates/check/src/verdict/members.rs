//! Which nodes a question about the whole fleet covers.
//!
//! A roster bears no date, and the latest one says nothing of the past. So what counts is the roster
//! that most logs were under at the time.

use std::collections::BTreeMap;

use inquest_log::Unread;
use inquest_roster::{NodeId, Roster, Time};
use itertools::Itertools;

use super::graph::Graph;
use crate::queries::Finding;
use crate::{LogQuery, Task};

/// What a log shows of the roster version that its node was under at some time.
#[derive(Clone, Copy)]
enum Vote {
    Under(u32),
    /// The log ends earlier, under this version.
    AtLeast(u32),
    Unread(Unread),
}

impl<'w> Graph<'w> {
    /// The nodes that were active at the end of the window. Empty while a finding is wanted.
    pub fn fleet(&mut self) -> Vec<NodeId> {
        self.roster_at(self.question.scope.to).into_iter().flat_map(Roster::active).collect()
    }

    /// The nodes that were active in the window and no longer at its end, each with its
    /// [end](Graph::end_of_excluded).
    pub fn leavers(&mut self) -> Vec<(NodeId, Time)> {
        let (scope, rosters) = (self.question.scope, self.cluster.rosters());
        let last = self.roster_at(scope.to).filter(|it| it.active().count() < it.nodes.len());
        let Some(last) = last else { return Vec::new() };
        let Some(first) = self.roster_at(scope.from) else { return Vec::new() };
        let leavers = rosters.left_between(first.version, last.version).into_iter();
        leavers.map(|node| (node, self.end_of_excluded(node, last.version, scope.from))).collect()
    }

    /// How far the log goes of a node that `version` excludes: what it seals after a readmission does
    /// not count. It is a gap if the notaries have lost a part that matters, from `since` on.
    pub fn end_of_excluded(&mut self, node: NodeId, version: u32, since: Time) -> Time {
        let (rosters, until) = (self.cluster.rosters(), self.question.scope.to);
        let closed = self.seal.row(node).map_or(Time(0), |row| row.head.body.closed);
        let end = rosters.end_before_return(node, version);
        let sealed = end.or_else(|| rosters.once_sealed(node)).unwrap_or_default();
        if closed < sealed.min(until) && since <= sealed {
            let reason = format!("the notaries have lost the seal of its log up to {sealed}");
            self.gap(node, None, &reason, true);
        }
        end.unwrap_or(closed).min(closed)
    }

    /// Lists the fleet and its leavers, with a gap for each node of the fleet whose log ends early.
    pub fn list_members(&mut self) {
        self.members = self.fleet();
        for node in self.members.clone() {
            if self.seal.row(node).is_none_or(|row| row.head.body.closed < self.question.scope.to) {
                self.unsealed(node, None);
            }
        }
        self.leavers = self.leavers();
        self.members.extend(self.leavers.iter().map(|(node, _)| node));
    }

    /// A roster with the members of a time. None while a finding is wanted.
    ///
    /// Each change of members holds once most of the nodes that it keeps have taken it up. An answer
    /// is complete only with all of their logs, so no later node or roster can turn that vote.
    fn roster_at(&mut self, time: Time) -> Option<&'w Roster> {
        let versions = || self.cluster.rosters().versions();
        let mut roster = versions().next()?;
        let changes =
            versions().tuple_windows().filter(|(old, new)| !old.active().eq(new.active()));
        let changes = changes.map(|(_, new)| new).collect_vec();
        let votes = if changes.is_empty() { BTreeMap::new() } else { self.votes(time)? };
        for next in changes {
            let (mut lead, mut is_opposed, mut unread) = (0_isize, false, Vec::new());
            for node in roster.active().filter(|&node| next.is_active(node)) {
                match votes.get(&node) {
                    Some(&(Vote::Under(it) | Vote::AtLeast(it))) if it >= next.version => lead += 1,
                    Some(Vote::Under(_)) => (lead, is_opposed) = (lead - 1, true),
                    Some(&Vote::Unread(error)) => unread.push((node, error)),
                    Some(Vote::AtLeast(_)) | None => {}
                }
            }
            if lead.unsigned_abs() <= unread.len() {
                for (node, error) in unread {
                    self.unread(node, Task::Query(LogQuery::Version(time)), error, None);
                }
            }
            if is_opposed && lead <= 0 {
                break;
            }
            roster = next;
        }
        Some(roster)
    }

    /// A log that began later has no say, and nor has one that has lost that time.
    fn votes(&mut self, time: Time) -> Option<BTreeMap<NodeId, Vote>> {
        let (task, wanted) = (Task::Query(LogQuery::Version(time)), self.wanted.len());
        let mut votes = BTreeMap::new();
        for head in self.seal.rows().map(|row| &row.head) {
            let vote = if head.body.closed < time {
                Vote::AtLeast(head.roster_version)
            } else {
                match self.find(head.signer, &task) {
                    Some(Ok(&Finding::Version(_, Some(version)))) => Vote::Under(version),
                    Some(Err(error)) => Vote::Unread(error),
                    _ => continue,
                }
            };
            votes.insert(head.signer, vote);
        }
        (self.wanted.len() == wanted).then_some(votes)
    }
}
