//! What a log is known to lack. The roster and the seal say so, and nobody can leave a part of them out.

use inquest_log::PageRef;
use inquest_roster::{Doubt, NodeId, Rosters, Time};
use itertools::Itertools;

use crate::seal::{LossKind, SealedLoss};
use crate::{Certified, LostSpan, Row, Scope};

/// The spans in which a node's log may lack writes: those that are doubted, and those that it has admitted.
pub fn lost_spans<'a>(
    node: NodeId,
    doubts: &'a [Doubt],
    seal: &'a Certified,
) -> impl Iterator<Item = LostSpan> + 'a {
    let doubted = doubts.iter().filter(move |doubt| doubt.node == node);
    let admitted = seal.row(node).into_iter().flat_map(|row| &row.lost);
    doubted.map(|&Doubt { from, until, .. }| LostSpan { from, until }).chain(admitted.map(span_of))
}

/// The admitted loss that took a page.
pub(crate) fn loss_of_page(row: &Row, page: PageRef) -> Option<LostSpan> {
    let took = |loss: &&SealedLoss| (loss.blocks.0..loss.blocks.1).contains(&page.id.block);
    row.lost.iter().find(took).filter(|_| page != PageRef::NONE).map(span_of)
}

/// No position can be found among lost blocks. So a lookback that begins there begins after them, in that log.
pub(crate) fn readable_scope(row: &Row, scope: Scope) -> Scope {
    let has_cutoff = |loss: &&SealedLoss| {
        loss.kind != LossKind::Writes && (loss.from..=loss.until).contains(&scope.cutoff())
    };
    match row.lost.iter().find(has_cutoff) {
        Some(loss) => Scope { lookback_ms: scope.from.ms_since(loss.until.plus_ms(1)), ..scope },
        None => scope,
    }
}

/// The time before which a node's blocks may have been deleted, under a retention that was raised later.
pub(crate) fn expired_before(node: NodeId, rosters: &Rosters) -> Option<Time> {
    let changes = rosters.versions().tuple_windows();
    let raises = changes.filter(|(old, new)| old.timing.retention_ms < new.timing.retention_ms);
    let kept_from = raises.filter_map(|(old, new)| {
        let end = rosters.noted_end(node, new.version)?;
        Some(end.minus_ms(old.timing.retention_ms).minus_ms(old.timing.lookback_ms))
    });
    kept_from.max()
}

fn span_of(&SealedLoss { from, until, .. }: &SealedLoss) -> LostSpan {
    LostSpan { from, until }
}
