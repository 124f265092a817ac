//! Where each kind of question starts.

use inquest_lookups::{Finding, LogQuery};
use inquest_roster::NodeId;
use inquest_rules::{Cause, Event, Pattern};
use inquest_sealed::Subject;

use crate::graph::Graph;

impl<'w> Graph<'w> {
    /// Finds the vertices that the question starts from.
    pub fn start(&mut self) -> Option<()> {
        self.list();
        self.unsearched = self.unsearched.max(self.changes.and_then(|it| it.1.unsearched));
        match &self.question.subject {
            Subject::Burst { node, pattern } => self.start_at_burst(*node, pattern),
            Subject::Why { node, pattern, .. }
            | Subject::WhyLate { node, pattern }
            | Subject::Effects { node, pattern: Some(pattern) } => {
                self.start_at_change(*node, pattern)
            }
            &Subject::Event { node, position } => {
                let dated = LogQuery::Dated { position, kept_from: self.verifier.kept_from };
                let Finding::Dated(Some(_)) = self.query(node, dated, None)? else { return None };
                self.root = self.record(node, position, None);
                Some(())
            }
            Subject::Effects { node, pattern: None } => {
                let sends = self.asked_sends();
                self.starts = sends.iter().filter_map(|&p| self.record(*node, p, None)).collect();
                Some(())
            }
            Subject::WhyNot { node, pattern } => self.start_absent(*node, pattern),
            Subject::WhyStill { node, pattern } => self.start_still(*node, pattern),
            Subject::History { .. } => self.find_fallbacks(),
            Subject::Get { .. }
            | Subject::Find { .. }
            | Subject::Members
            | Subject::Unseen { .. } => Some(()),
            Subject::OnBranch { .. } => unreachable!("the verifier has chosen the branch"),
        }
    }

    pub fn start_at_change(&mut self, node: NodeId, pattern: &'w Pattern) -> Option<()> {
        let changes = self.changes?.1;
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
        self.check_changed_state()
    }
}
