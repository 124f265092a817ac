//! Spans of a log's time.

use inquest_check::LostSpan;
use inquest_roster::Time;

use super::survey::{KnownCopy, KnownLog};

/// The start of a branch, unless that has expired, and its restarts. Those are on the owner's word if it has
/// a whole copy, so that a lying keeper cannot spoil a correct node's log.
pub(super) fn breaks_in<'a>(
    log: &KnownLog,
    copies: impl Iterator<Item = &'a KnownCopy> + Clone,
) -> Vec<LostSpan> {
    let own = log.own_copy().filter(|it| it.whole_from == 0);
    let restarts = match own.filter(|&own| copies.clone().any(|it| std::ptr::eq(it, own))) {
        Some(own) => joined(own.restarts.iter().copied()),
        None => joined(copies.clone().flat_map(|it| &it.restarts).copied()),
    };
    let first = copies.clone().find_map(|copy| copy.head_at(1));
    let start = first.map(|head| LostSpan { from: Time(0), until: head.closed });
    start.into_iter().chain(restarts).collect()
}

pub(super) fn joined(spans: impl IntoIterator<Item = LostSpan>) -> Vec<LostSpan> {
    let mut spans: Vec<_> = spans.into_iter().filter(|span| span.from < span.until).collect();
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
