//! Losses that a log does not show: spans that its node has admitted or a rollback implies, and heads that a witness kept.
//!
//! Each is a gap in an answer that covers it, and in one that has searched back through it.

use std::sync::Arc;

use foldhash::HashMap;
use inquest_log::Head;
use inquest_roster::{NodeId, Position, Time};
use itertools::Itertools;

use super::gaps::GapReason;
use super::graph::{Body, Graph, Trust};
use crate::queries::{Finding, Holding, Left, WhyNotFinding};
use crate::{FaultKind, Kept, KnownLie, LogQuery, LostSeal, LostSpan, Scope, Subject, Task};

const ALL_TIME: LostSpan = LostSpan { from: Time(0), until: Time(u64::MAX) };

impl<'w> Graph<'w> {
    /// Lists the losses in the window, at the nodes that the question or the answer is about.
    pub fn note_losses(&mut self) {
        let losses = self.known.iter().map(|it| it.fault()).filter(|it| it.kind != FaultKind::Lied);
        let rolled_back = self.verifier.lost_seals.iter().map(|&(node, _)| node);
        let mut nodes = losses.map(|fault| fault.node).merge(rolled_back).dedup().collect_vec();
        if let Some(asked) = self.question.subject.about().0.filter(|_| !nodes.is_empty()) {
            let owners = self.owners();
            nodes.retain(|node| *node == asked || owners.contains(node));
        }
        for node in nodes {
            let earlier_gaps = self.gaps.len();
            self.note_losses_in(node, self.question.scope);
            if self.gaps.len() > earlier_gaps {
                self.doubt_absences(node);
            }
        }
    }

    /// The node may have had in the window what its log now lacks.
    fn doubt_absences(&mut self, node: NodeId) {
        let own = self.vertices.iter_mut().filter(|vertex| vertex.id.node() == node);
        for absence in own.filter(|vertex| matches!(vertex.body, Body::Absence)) {
            absence.trust.lower_to(Trust::listed("its log may lack writes of that time"));
        }
    }

    /// A log may lack writes, unless the asker has learned what its node has admitted.
    pub fn note_unknown_losses(&mut self) {
        let asked = self.question.subject.about().0;
        for &node in &self.verifier.unknown_losses {
            let matters = asked.is_none_or(|asked| asked == node) || self.read.contains(&node);
            let is_gap = self.gaps.iter().any(|gap| gap.node == node && gap.retry());
            if matters && !is_gap && self.seal.row(node).is_some() {
                self.gap(node, None, GapReason::LossesUnknown);
            }
        }
    }

    /// Lists the losses in the time that a finding speaks for.
    pub fn note_losses_under(&mut self, node: NodeId, query: &LogQuery, finding: &Finding) {
        if (self.losses_of(node).next().is_some() || self.lost_seals_of(node).next().is_some())
            && let Some(from) = self.searched_from(node, query, finding)
        {
            self.note_losses_in(node, Scope { from, ..self.question.scope });
        }
        if let Some(loss) = self.kept_inputs(finding).and_then(|holding| holding.loss) {
            self.gap(node, None, GapReason::LoggedLoss(loss));
        }
    }

    /// Any lost span since a key's last change may have had another. What only says how things stand
    /// needs no search.
    fn searched_from(&mut self, node: NodeId, query: &LogQuery, finding: &Finding) -> Option<Time> {
        let scope = self.question.scope;
        let as_far_as = |cut: Option<Time>| Some(cut.unwrap_or_default().max(scope.cutoff()));
        match finding {
            Finding::Removal(removal) => match removal.position {
                Some(position) => as_far_as(Some(self.time_of(node, position)?)),
                None => as_far_as(removal.unsearched),
            },
            Finding::Changes(changes) if scope.is_instant() => match changes.latest.last() {
                Some(last) => as_far_as(Some(last.time)),
                None => as_far_as(changes.unsearched),
            },
            &Finding::WhyNot(WhyNotFinding::Left(Left::Withdrawn(position))) => {
                as_far_as(Some(self.time_of(node, position)?))
            }
            &Finding::WhyNot(WhyNotFinding::Left(Left::Nothing(cut))) => as_far_as(cut),
            Finding::WhyNot(WhyNotFinding::Prefixes(found, cut)) if found.is_empty() => {
                as_far_as(*cut)
            }
            _ => match self.kept_inputs(finding).and_then(Holding::given_since) {
                Some(since) => as_far_as(Some(since.min(scope.from))),
                None => query.spans_the_window().then_some(scope.from),
            },
        }
    }

    /// The finding, if the answer takes it to show that its inputs were never taken back.
    fn kept_inputs<'f>(&self, finding: &'f Finding) -> Option<&'f Holding> {
        match (finding, &self.question.subject) {
            (Finding::WhyNot(WhyNotFinding::Holding(it)), Subject::WhyStill { .. }) => Some(it),
            _ => None,
        }
    }

    fn time_of(&mut self, node: NodeId, position: Position) -> Option<Time> {
        match self.query(node, LogQuery::step(position), None)? {
            Finding::Step(step) => Some(step.record.time),
            _ => None,
        }
    }

    fn losses_of(&self, node: NodeId) -> impl Iterator<Item = &'w Arc<KnownLie>> + use<'w> {
        let known = &self.known[self.known.partition_point(|it| it.fault().node < node)..];
        let own = known.iter().take_while(move |it| it.fault().node == node);
        own.filter(|it| it.fault().kind != FaultKind::Lied)
    }

    pub fn note_losses_in(&mut self, node: NodeId, scope: Scope) {
        self.lost_seals_of(node).for_each(|lost| self.look_for_skipped_time(node, lost, &scope));
        let mut spans_by_key = HashMap::<_, usize>::default();
        for loss in self.losses_of(node) {
            if let Some(kept) = loss.evidence().kept() {
                self.look_for_kept_heads(kept, &scope);
            } else if let Some(span) = loss.evidence().lost_span() {
                if self.admit_lost_span(loss, span, &scope) {
                    self.note_lost_span(node, span);
                }
                let spans = spans_by_key.entry(loss.key()).or_default();
                *spans += 1;
                if *spans == LostSpan::MOST_KEPT && self.admit_lost_span(loss, ALL_TIME, &scope) {
                    self.gap(node, None, GapReason::TooManyLosses);
                }
            }
        }
    }

    fn note_lost_span(&mut self, node: NodeId, span: LostSpan) {
        self.gap(node, None, GapReason::LostWrites(span));
    }

    pub fn lost_seals_of(&self, node: NodeId) -> impl Iterator<Item = LostSeal> + use<'w> {
        let first = (node, LostSeal::default());
        let own = self.verifier.lost_seals.range(first..).take_while(move |it| it.0 == node);
        own.map(|&(_, lost)| lost)
    }

    /// Finds the span that the node would admit if it ran, unless it has.
    fn look_for_skipped_time(&mut self, node: NodeId, lost: LostSeal, scope: &Scope) {
        let current = self.losses_of(node).filter(|it| !it.is_under_former_key());
        let mut admitted = current.filter_map(|it| it.evidence().lost_span());
        let Some(row) = self.seal.row(node) else { return };
        if admitted.any(|it| it.from < lost.reach && it.until >= lost.time) {
            return;
        }
        let skipped = (row.head.body.closed > lost.time).then_some(LogQuery::Skipped(lost));
        let standstill =
            lost.standstill(row, &self.seal.seal().header).filter(|_| scope.from <= lost.time);
        let restarted = standstill.map(|sealed| LogQuery::Relogged(lost, sealed));
        for task in skipped.into_iter().chain(restarted).map(Task::Query) {
            match self.find(node, &task) {
                Some(Ok(&Finding::Skipped(Some(span)))) if span.bears_on(scope) => {
                    return self.note_lost_span(node, span);
                }
                Some(Err(_)) if self.is_well_after(node, lost, scope) => return,
                Some(Err(error)) => return self.unread(node, task, error, None),
                // If the log itself was lost then, the queries that read that time find it out.
                _ => {}
            }
        }
    }

    /// Whether the window begins after any span that the log can skip over `lost`. True also while a
    /// finding is wanted.
    fn is_well_after(&mut self, node: NodeId, lost: LostSeal, scope: &Scope) -> bool {
        let task = Task::Query(LogQuery::Parted { since: lost.reach, until: scope.from });
        scope.from > lost.time
            && matches!(self.find(node, &task), None | Some(Ok(Finding::Parted(true))))
    }

    /// Whether it bears on the window. A replaced key may be a thief's. So it names nobody, and speaks
    /// only for the time before the node's first block under a later one.
    fn admit_lost_span(&mut self, loss: &'w KnownLie, span: LostSpan, scope: &Scope) -> bool {
        let (node, from) = (loss.fault().node, span.from);
        if !span.bears_on(scope) {
            return false;
        }
        if loss.is_under_former_key() {
            let version = self.version_before(node, from.plus_ms(1).max(scope.from));
            let signed = loss.evidence().roster_version();
            if version.is_none_or(|version| self.cluster.key_changed(node, signed, version)) {
                return false;
            }
        } else {
            self.admit_fault(loss.fault().clone(), loss.evidence(), None);
        }
        true
    }

    /// That of the last block that closed before `time`. None if the log has yet to be read, or is a gap.
    pub fn version_before(&mut self, node: NodeId, time: Time) -> Option<u32> {
        match self.seal.row(node).map(|row| &row.head) {
            None => Some(0),
            Some(head) if head.body.closed < time => Some(head.roster_version),
            Some(_) => match self.query(node, LogQuery::Version(time), None)? {
                &Finding::Version(before, _) => Some(before),
                _ => None,
            },
        }
    }

    /// It is a gap if a log lacks what a witness had of it before a rollback.
    fn look_for_kept_heads(&mut self, kept: &Kept, scope: &Scope) {
        let (node, mut heads) = (kept.heads.body.owner, kept.heads_for(scope));
        if let Some(first @ Head { blocks, closed, .. }) = heads.next()
            && self.lacks_head(node, first)
            // Counted, so that they are all asked for at once.
            && heads.filter(|&later| !self.lacks_head(node, later)).count() == 0
        {
            let may_return = self
                .seal
                .row(node)
                .is_none_or(|row| row.head.body.blocks < blocks && row.head.body.closed < closed);
            self.gap(node, None, GapReason::LostBlocks { retry: may_return });
        }
    }

    fn lacks_head(&mut self, node: NodeId, Head { blocks, root, .. }: Head) -> bool {
        let finding = self.query(node, LogQuery::Extends { blocks, root }, None);
        matches!(finding, Some(Finding::Extends(false)))
    }
}
