//! Losses that a log does not show: spans that the roster doubts, or that its node has admitted.
//!
//! Each is a gap in an answer that covers it, and in one that has searched back through it.

mod listed;

use std::sync::Arc;

use inquest_log::{PageRef, Unread};
use inquest_lookups::{Finding, Holding, Left, LogQuery, Task, WhyNotFinding};
use inquest_roster::{NodeId, Position, Time};
use inquest_sealed::losses::{loss_of_page, loss_of_window, raises_of_retention, span_at};
use inquest_sealed::{FaultKind, KnownLie, LostSpan, Scope, Subject, lost_spans};
use itertools::Itertools;

use crate::Verifier;
use crate::gaps::GapReason;
use crate::prover::{Body, Prover, Trust};

/// How many times of a log are read to tell when it took up a roster version.
const MAX_HALVINGS: usize = 16;

impl<'w> Prover<'w> {
    /// Lists the losses in the window, at the nodes that the question or the answer is about.
    pub(crate) fn note_losses(&mut self) {
        let Verifier { doubts, lost_seals, .. } = self.verifier;
        let listed =
            self.known.iter().map(|it| it.fault().node).chain(lost_seals.iter().map(|it| it.0));
        let named = doubts.keys().chain(self.seal.with_losses()).copied().chain(listed);
        let members =
            named.filter(|&it| self.cluster.roster().member(it).is_some()).sorted().dedup();
        let mut nodes = members.filter(|&node| self.may_have_lost(node)).collect_vec();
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

    /// Any log may lack writes while a rollback awaits recovery. So may one whose admissions are unknown.
    pub(crate) fn note_unknown_losses(&mut self) {
        let (asked, verifier) = (self.question.subject.about().0, self.verifier);
        let nodes = match verifier.is_rolled_back {
            true => self.seal.rows().map(|row| row.head.signer).collect(),
            false => verifier.unknown_losses.clone(),
        };
        for node in nodes {
            let matters = asked.is_none_or(|asked| asked == node)
                || self.has_asked_fleet
                || self.read.contains(&node);
            let is_gap = || self.gaps.iter().any(|gap| gap.node == node && gap.retry());
            if matters && !is_gap() && self.seal.row(node).is_some() {
                let reason = if verifier.is_rolled_back {
                    GapReason::RolledBack
                } else {
                    GapReason::LossesUnknown
                };
                self.gap(node, None, reason);
            }
        }
    }

    /// Lists the losses in the time that a finding speaks for.
    pub(crate) fn note_losses_under(&mut self, node: NodeId, query: &LogQuery, finding: &Finding) {
        if self.may_have_lost(node)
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

    fn lost_spans(&self, node: NodeId) -> impl Iterator<Item = LostSpan> + use<'w> {
        lost_spans(node, self.verifier.doubts_of(node), self.seal)
    }

    pub fn may_have_lost(&self, node: NodeId) -> bool {
        let has_any = !self.verifier.doubts.is_empty() || !self.seal.with_losses().is_empty();
        has_any && self.lost_spans(node).next().is_some()
            || !self.cluster.seals_losses()
                && (self.losses_of(node).next().is_some()
                    || self.lost_seals_of(node).next().is_some())
    }

    pub fn note_losses_in(&mut self, node: NodeId, scope: Scope) {
        if !self.cluster.seals_losses() {
            self.note_listed_losses(node, scope);
        }
        for span in self.lost_spans(node).filter(|span| span.bears_on(&scope)) {
            self.note_lost_span(node, span);
            // A proof has a node's admissions only beside its pages, and the seal lists the loss without them.
            if self.cluster.seals_losses() && !self.read.contains(&node) {
                continue;
            }
            // Only its own signature can name a node.
            let mut signed = self.losses_of(node).filter(|it| !it.is_under_former_key());
            let bears = |it: &&Arc<KnownLie>| {
                it.evidence().lost_span().is_some_and(|it| it.bears_on(&scope))
            };
            if let Some(admission) = signed.find(bears) {
                self.admit_fault(admission.fault().clone(), admission.evidence(), None);
            }
        }
    }

    /// Releases up to 0.4.0 left a loss out of the seal, and a node that is out cannot make up for that. An
    /// unread log is no gap here, or each retirement would add one to answers about the time before it.
    pub fn note_unsealed_loss(&mut self, node: NodeId) {
        if let Some(Ok(&Finding::Lost(loss))) = self.find(node, &Task::Query(LogQuery::Loss)) {
            self.gap(node, None, GapReason::LoggedLoss(loss));
        }
    }

    fn note_lost_span(&mut self, node: NodeId, span: LostSpan) {
        self.gap(node, None, GapReason::LostWrites(span));
    }

    /// Why nobody will ever serve a page, if that is known.
    pub(crate) fn fate_of_page(&mut self, node: NodeId, page: PageRef) -> Option<GapReason> {
        let (row, rosters) = (self.seal.row(node)?, self.cluster.rosters());
        if let Some(span) = loss_of_page(row, page).or(loss_of_window(row, &self.question.scope)) {
            return Some(GapReason::LostPages(span));
        }
        if self.seal.reads_left_branch()
            && page != PageRef::NONE
            && (Some(page) != row.head.body.root_page()
                || self.find(node, &Task::ConfirmLoss)?.is_ok())
        {
            return span_at(node, self.question.scope.to, rosters, self.seal)
                .map(GapReason::LostPages);
        }
        // Every lookup starts in the last block, so whoever lacks that has served nothing.
        if page == PageRef::NONE || page.id.block >= row.head.body.blocks.saturating_sub(1) {
            return None;
        }
        let cutoff = self.question.scope.cutoff();
        let kept_from = raises_of_retention(rosters).filter_map(|(version, kept_ms)| {
            let span = (cutoff.plus_ms(kept_ms).plus_ms(1), row.head.body.closed);
            let end =
                rosters.noted_end(node, version).or_else(|| self.time_before(node, version, span));
            Some(end?.minus_ms(kept_ms))
        });
        kept_from.max().filter(|&kept_from| cutoff < kept_from).map(GapReason::Expired)
    }

    /// A time of a span at which a node had yet to take up a roster version, by its own log. The
    /// start of the span may have expired too.
    fn time_before(&mut self, node: NodeId, version: u32, span: (Time, Time)) -> Option<Time> {
        let ((mut first, mut last), mut time) = (span, span.0);
        for _ in (0..MAX_HALVINGS).take_while(|_| span.0 <= span.1) {
            match self.find(node, &Task::Query(LogQuery::Version(time)))? {
                Ok(&Finding::Version(then, _)) if then < version => return Some(time),
                Ok(_) if first < time => last = time,
                Err(Unread::Missing(_)) => first = time,
                _ => break,
            }
            time = Time(first.0.midpoint(last.0));
        }
        None
    }
}
