//! Where each kind of question starts, and the lists of changes and tuples that it shows.

use foldhash::HashSet;
use inquest_roster::NodeId;
use inquest_rules::{Cause, Event, Pattern};

use super::gaps::GapReason;
use super::graph::Graph;
use crate::queries::{Changes, Finding};
use crate::{ChangeKind, LogQuery, Scope, Subject, Task};

/// How many of a window's changes `why` lists, and how many `history` does.
pub(super) const CHANGES_BESIDE: u16 = 10;
pub(super) const CHANGES_IN_HISTORY: u16 = Changes::IN_HISTORY;

impl<'w> Graph<'w> {
    /// Finds the vertices that the question starts from.
    pub fn start(&mut self) -> Option<()> {
        match &self.question.subject {
            Subject::Why { node, pattern, change } => self.start_at_change(*node, pattern, *change),
            Subject::Burst { node, pattern } => self.start_at_burst(*node, pattern),
            Subject::WhyLate { node, pattern }
            | Subject::Effects { node, pattern: Some(pattern) } => {
                self.start_at_change(*node, pattern, None)
            }
            &Subject::Event { node, position } => {
                let dated = LogQuery::Dated { position, kept_from: self.verifier.kept_from };
                let Finding::Dated(Some(_)) = self.query(node, dated, None)? else { return None };
                self.root = self.record(node, position, None);
                Some(())
            }
            Subject::Effects { node, pattern: None } => {
                let Finding::Effects(sends) = self.query(*node, LogQuery::Sends, None)? else {
                    return None;
                };
                self.starts =
                    sends.records.iter().filter_map(|&p| self.record(*node, p, None)).collect();
                Some(())
            }
            Subject::WhyNot { node, pattern } => self.start_absent(*node, pattern),
            Subject::WhyStill { node, pattern } => self.start_still(*node, pattern),
            Subject::History { node, pattern } => self.list_history(*node, pattern),
            Subject::Get { node, pattern } => self.list_held(&[*node], pattern),
            Subject::Find { pattern } => {
                let nodes = self.fleet();
                self.list_held(&nodes, pattern)
            }
            Subject::Unseen { .. } => Some(()),
            Subject::OnBranch { .. } => unreachable!("the verifier has chosen the branch"),
            Subject::Members => {
                self.list_members();
                Some(())
            }
        }
    }

    pub fn start_at_change(
        &mut self,
        node: NodeId,
        pattern: &'w Pattern,
        kind: Option<ChangeKind>,
    ) -> Option<()> {
        let (to, in_force) = (self.question.scope.to, self.resolve(node, pattern));
        // Asked for together, so that both travel in the first request.
        if let Some((keys, _)) = in_force.filter(|(keys, _)| keys.is_exact()) {
            self.find(node, &Task::Query(LogQuery::interval(keys, to, to)));
        }
        let query =
            LogQuery::Changes { pattern: Box::new(pattern.clone()), kind, limit: CHANGES_BESIDE };
        let changes = self.list_changes(node, query, self.question.scope)?;
        let change = changes.latest.iter().find(|change| Some(change.position) == changes.lead);
        let late = change.filter(|_| matches!(self.question.subject, Subject::WhyLate { .. }));
        let lead = late.map_or(changes.lead, |last| self.late_change(node, pattern, last));
        self.root = lead.and_then(|position| self.record(node, position, None));
        // A record must read the same as where it is a cause.
        let keeps_old = |&at: &usize| match self.step_at(at).and_then(|it| it.record.entry.event())
        {
            Some(Event { cause: Cause::Receive { .. }, .. }) => false,
            Some(Event { cause: Cause::Input | Cause::Choice { .. }, present: true, .. }) => {
                self.forward
            }
            _ => true,
        };
        if let Some(root) = self.root.filter(|at| lead == changes.lead && keeps_old(at)) {
            self.vertices[root].before = change.and_then(|change| change.before.as_ref());
        }
        // Of many keys, the answer speaks of what lies upstream only for the one that it explains.
        let (keys, program) = (in_force?.0, self.cluster.latest_program());
        let explained = change.filter(|_| !keys.is_exact());
        let explained = explained.and_then(|change| program.pattern_of_key(change.tuple.key()));
        self.question_state(node, explained.as_ref().unwrap_or(keys))
    }

    /// Of a log that ends within the window, the sealed part is listed and the rest is a gap.
    fn list_history(&mut self, node: NodeId, pattern: &Pattern) -> Option<()> {
        let (scope, limit) = (self.question.scope, CHANGES_IN_HISTORY);
        let pattern = Box::new(pattern.clone());
        match self.sealed_until(node).filter(|&closed| scope.from < closed && closed < scope.to) {
            Some(closed) => {
                self.unsealed(node, None);
                let query = LogQuery::SealedChanges { pattern, limit };
                self.list_changes(node, query, scope.until(closed))
            }
            None => {
                self.list_changes(node, LogQuery::Changes { pattern, kind: None, limit }, scope)
            }
        }
        .map(drop)
    }

    /// `scope` is the part of the window that the query covers.
    fn list_changes(&mut self, node: NodeId, query: LogQuery, scope: Scope) -> Option<&'w Changes> {
        let Finding::Changes(changes) = self.query(node, query, None)? else { return None };
        if let Some(claim) = &changes.offence {
            let trust = self.convict(node, claim, None);
            self.doubt_question(node, trust);
        }
        if let Some(loss) = changes.loss {
            self.gap(node, None, GapReason::LoggedLoss(loss));
        }
        if changes.more && !changes.latest.iter().any(|change| change.is_real()) {
            self.gap(node, None, GapReason::Limit("too many changes to search; narrow the window"));
        }
        self.verify_list(node, changes, &scope);
        self.unsearched = self.unsearched.max(changes.unsearched);
        self.changes = Some((node, changes));
        self.nearest.extend(changes.nearest.iter().map(|change| (node, change)));
        Some(changes)
    }

    /// Checks that the listed changes are all that there were, from the oldest of them on.
    fn verify_list(&mut self, node: NodeId, changes: &Changes, scope: &Scope) {
        // What came before the lookback may have expired.
        let from = changes.checked_from(scope).max(scope.cutoff());
        let oldest = changes.latest.first().map(|oldest| oldest.time);
        let claimed_from = if scope.is_instant() { oldest.unwrap_or_default() } else { scope.from };
        self.checked_from = self.checked_from.max((from > claimed_from).then_some(from));
        changes.keys.iter().for_each(|keys| _ = self.verify_pattern(node, keys, from, scope.to));
    }

    fn list_held(&mut self, nodes: &[NodeId], pattern: &'w Pattern) -> Option<()> {
        let resolved = nodes.iter().filter_map(|&node| Some((node, self.resolve(node, pattern)?)));
        let resolved: Vec<_> = resolved.collect();
        // Where the whole fleet is asked, a prefix that nobody has is in no message either.
        let matches: HashSet<_> = resolved.iter().map(|(_, (pattern, _))| *pattern).collect();
        let can_be_hidden = |prefix: &&Pattern| nodes.len() == 1 || matches.contains(prefix);
        for &(node, (pattern, others)) in &resolved {
            let Some(state) = self.state(node, pattern, None) else { continue };
            let held = state.held.iter().filter_map(|record| record.entry.event());
            self.held.extend(held.map(|event| (node, &event.tuple)));
            self.question_state(node, pattern);
            self.prover.verify_patterns(
                node,
                others.iter().filter(can_be_hidden),
                self.prover.question.scope.to,
            );
        }
        Some(())
    }

    /// Checks what the node held at the end of the window, here and upstream.
    pub fn question_state(&mut self, node: NodeId, pattern: &Pattern) -> Option<()> {
        let trust = self.prover.verify_upstream(
            node,
            pattern,
            self.prover.question.scope.to,
            self.prover.root,
        );
        self.doubt_question(node, trust);
        Some(())
    }
}
