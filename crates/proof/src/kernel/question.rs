//! What a question asks for: its root, and the lists of changes and tuples that it shows.

use foldhash::HashSet;
use inquest_lookups::{Changes, Finding, LogQuery, Task};
use inquest_roster::{NodeId, Position};
use inquest_rules::Pattern;
use inquest_sealed::{ChangeKind, Scope, Subject};

use crate::gaps::GapReason;
use crate::prover::{Body, Id, Prover, Trust};

/// How many of a window's changes `why` lists, and how many `history` does.
pub const CHANGES_BESIDE: u16 = 10;
pub const CHANGES_IN_HISTORY: u16 = Changes::IN_HISTORY;

const NOT_ASKED: &str = "it is not what was asked about";

#[derive(Default)]
pub(super) struct Ledger<'w> {
    is_listed: bool,
    /// The keys whose state has yet to be checked upstream.
    in_force: Option<&'w Pattern>,
    sends: &'w [Position],
    has_checked_directories: bool,
}

impl<'w> Prover<'w> {
    /// Reads and checks the question's changes, tuples or members, once.
    pub fn list(&mut self) -> Option<()> {
        (!std::mem::replace(&mut self.ledger.question.is_listed, true)).then_some(())?;
        match &self.question.subject {
            Subject::Why { node, pattern, change } => self.list_beside(*node, pattern, *change),
            Subject::Burst { node, pattern }
            | Subject::WhyLate { node, pattern }
            | Subject::Effects { node, pattern: Some(pattern) } => {
                self.list_beside(*node, pattern, None)
            }
            Subject::History { node, pattern } => self.list_history(*node, pattern),
            Subject::Get { node, pattern } => self.list_held(&[*node], pattern),
            Subject::Find { pattern } => {
                let nodes = self.fleet();
                self.list_held(&nodes, pattern)
            }
            Subject::Members => {
                self.list_members();
                Some(())
            }
            Subject::Effects { node, pattern: None } => {
                let Finding::Effects(sends) = self.query(*node, LogQuery::Sends, None)? else {
                    return None;
                };
                self.ledger.question.sends = &sends.records;
                Some(())
            }
            _ => Some(()),
        }
    }

    /// Where the sends are, if the question is about the effects of all that a node has sent.
    pub fn asked_sends(&self) -> &'w [Position] {
        self.ledger.question.sends
    }

    /// Checks what lies upstream of the changed key, once. Of many keys, that is the one whose change leads.
    pub fn check_changed_state(&mut self) -> Option<()> {
        let (keys, (node, changes)) = self.ledger.question.in_force.take().zip(self.changes)?;
        let change =
            changes.latest.iter().find(|it| Some(it.position) == changes.lead && !keys.is_exact());
        let explained =
            change.and_then(|it| self.cluster.latest_program().pattern_of_key(it.tuple.key()));
        self.question_state(node, explained.as_ref().unwrap_or(keys))
    }

    pub fn check_directories_once(&mut self) {
        let is_done = std::mem::replace(&mut self.ledger.question.has_checked_directories, true);
        if !is_done && !self.is_about_observations() {
            self.check_directories();
        }
    }

    /// Gives those of the `starts` that are what the question asks about.
    pub(super) fn check_question(&mut self, starts: &[usize]) -> HashSet<usize> {
        if !self.is_about_observations() {
            self.list();
            self.check_changed_state();
        }
        let has_one = match self.question.subject {
            Subject::WhyNot { .. } | Subject::WhyStill { .. } | Subject::Event { .. } => true,
            _ => {
                self.changes.is_some_and(|it| it.1.lead.is_some())
                    && self.question.subject.verb() != "history"
            }
        };
        let is_left_out = |&node: &NodeId| {
            has_one && self.root.is_none()
                || self.asked_sends().iter().any(|&it| !self.has(&Id::Record(node, it)))
        };
        if let Some(node) = self.question.subject.about().0.filter(is_left_out) {
            self.doubt_question(node, Trust::unverified("what was asked about is not shown"));
        }
        let is_sound = |&at: &usize| {
            self.is_asked_about(at)
                && !self.is_after_the_window(at)
                && (self.root != Some(at) || self.may_be_root(at))
        };
        let (sound, stray): (HashSet<_>, _) = starts.iter().copied().partition(is_sound);
        for at in stray {
            self.vertices[at].trust.lower_to(Trust::unverified(NOT_ASKED));
        }
        sound
    }

    /// Whether a vertex is at the asked node, and has one of the asked keys.
    pub fn is_asked_about(&self, at: usize) -> bool {
        let (id, keys) = (&self.vertices[at].id, self.keys_of(at));
        match (&self.question.subject, self.question.subject.about()) {
            (&Subject::Event { node, position }, _) => *id == Id::Record(node, position),
            (_, (node, _)) if node != Some(id.node()) => false,
            (_, (_, None)) => {
                matches!(id, Id::Record(_, it) if self.asked_sends().binary_search(it).is_ok())
            }
            (_, (_, Some(asked))) => keys.is_some_and(|keys| {
                asked.covering().iter().any(|it| it.common_keys(&keys).is_some())
            }),
        }
    }

    pub(super) fn is_about_an_address(&self) -> bool {
        self.question.subject.about().1.is_some_and(Pattern::address)
    }

    pub fn is_about_observations(&self) -> bool {
        self.question.subject.about().1.is_some_and(|it| self.is_observed(it))
            || self.root.is_some_and(|root| matches!(self.vertices[root].body, Body::Observed(_)))
    }

    fn may_be_root(&self, at: usize) -> bool {
        match (&self.question.subject, &self.vertices[at].id) {
            (
                Subject::WhyNot { pattern, .. } | Subject::WhyStill { pattern, .. },
                id @ (Id::Absent(_, keys) | Id::Still(_, keys)),
            ) => {
                let is_its_kind = matches!(id, Id::Absent(..))
                    || matches!(self.question.subject, Subject::WhyStill { .. });
                is_its_kind && (**keys == *pattern || pattern.covering().contains(keys))
            }
            (
                Subject::Why { .. } | Subject::Burst { .. } | Subject::Effects { .. },
                &Id::Record(_, position),
            ) => {
                self.is_about_observations()
                    || self.changes.is_some_and(|it| it.1.lead == Some(position))
            }
            (_, id) => matches!(id, Id::Record(..)),
        }
    }

    fn list_beside(
        &mut self,
        node: NodeId,
        pattern: &'w Pattern,
        kind: Option<ChangeKind>,
    ) -> Option<()> {
        let (to, in_force) = (self.question.scope.to, self.resolve(node, pattern).map(|it| it.0));
        // Asked for together, so that both travel in the first request.
        if let Some(keys) = in_force.filter(|keys| keys.is_exact()) {
            self.find(node, &Task::Query(LogQuery::interval(keys, to, to)));
        }
        self.ledger.question.in_force = in_force;
        let query =
            LogQuery::Changes { pattern: Box::new(pattern.clone()), kind, limit: CHANGES_BESIDE };
        self.list_changes(node, query, self.question.scope).map(drop)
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
            let wanted = self.wanted.len();
            let Some(state) = self.state(node, pattern, None) else {
                // Its check reads the same pages, so both travel in one request.
                if self.wanted.len() > wanted {
                    let to = self.question.scope.to;
                    self.find(node, &Task::Query(LogQuery::interval(pattern, to, to)));
                }
                continue;
            };
            let held = state.held.iter().filter_map(|record| record.entry.event());
            self.held.extend(held.map(|event| (node, &event.tuple)));
            self.question_state(node, pattern);
            self.verify_patterns(node, others.iter().filter(can_be_hidden), self.question.scope.to);
        }
        Some(())
    }

    /// Checks what the node held at the end of the window, here and upstream.
    pub fn question_state(&mut self, node: NodeId, pattern: &Pattern) -> Option<()> {
        let trust = self.verify_upstream(node, pattern, self.question.scope.to, self.root);
        self.doubt_question(node, trust);
        Some(())
    }
}
