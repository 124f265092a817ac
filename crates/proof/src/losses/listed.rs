//! Losses before roster format 3, which an asker learns from the notaries' lists: admitted spans, seals
//! that a rollback has lost, and heads that a witness kept.

use foldhash::HashMap;
use inquest_log::Head;
use inquest_lookups::{Finding, LogQuery, Task};
use inquest_roster::{NodeId, Time};
use inquest_sealed::{Kept, KnownLie, LostSeal, LostSpan, Scope};

use crate::gaps::GapReason;
use crate::prover::Prover;

const ALL_TIME: LostSpan = LostSpan { from: Time(0), until: Time(u64::MAX) };

impl<'w> Prover<'w> {
    pub(super) fn note_listed_losses(&mut self, node: NodeId, scope: Scope) {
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

    pub(crate) fn lost_seals_of(&self, node: NodeId) -> impl Iterator<Item = LostSeal> + use<'w> {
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
