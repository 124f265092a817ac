//! Shares the rebuilding of a compacted log among its keepers, a span each.
//!
//! Blocks still come in order, and are checked as any others. So a false list of spans only costs time.

use std::collections::{BTreeMap, VecDeque};

use inquest_log::Head;
use inquest_roster::{NodeId, Position};

/// What one keeper is asked to have ready at most. More would not fit its cache.
pub(super) const MAX_SPANS_EACH: usize = 3;
const MAX_RECORDS_EACH: Position = 7 << 20;
/// What a span counts for until it has come. Waits vary by less, so sound keepers take turns.
const SPAN_MS: u64 = 5_000;
/// A keeper that has cost this much more waiting than another loses its spans.
const MAX_EXCESS_MS: u64 = 60_000;
const FAILURE_MS: u64 = 2 * MAX_EXCESS_MS;

#[derive(Default)]
pub(super) struct Stripes {
    /// The newest first.
    spans: VecDeque<Span>,
    /// How long each keeper has been waited for.
    waited_ms: BTreeMap<NodeId, u64>,
    /// Who has just given blocks, and so may list the spans below them.
    informant: Option<NodeId>,
}

struct Span {
    end: Head,
    records: Position,
    keeper: NodeId,
}

impl Stripes {
    /// Whose turn it is to give the block that ends in `head`.
    pub fn keeper_of(&mut self, head: &Head) -> Option<NodeId> {
        while self.spans.get(1).is_some_and(|next| head.blocks <= next.end.blocks) {
            self.spans.pop_front();
        }
        let keeper = self.spans.front().filter(|span| head.blocks <= span.end.blocks)?.keeper;
        let least_ms = self.waited_ms.values().min()?;
        (self.waited_ms.get(&keeper)? - least_ms <= MAX_EXCESS_MS).then_some(keeper)
    }

    pub fn answered(&mut self, keeper: NodeId, after_ms: u64) {
        self.waited_ms.entry(keeper).and_modify(|ms| *ms += after_ms);
        self.informant = Some(keeper);
    }

    /// Its spans go to those that have not failed. If there are none, nobody's turn is known.
    pub fn failed(&mut self, keeper: NodeId) {
        self.waited_ms.entry(keeper).and_modify(|ms| *ms += FAILURE_MS);
        let failed_ms = self.waited_ms.get(&keeper).copied().unwrap_or(0);
        let others = self.waited_ms.iter().filter(|&(_, ms)| ms + MAX_EXCESS_MS < failed_ms);
        let others: Vec<_> = others.map(|(&other, _)| other).collect();
        self.spans.retain(|_| !others.is_empty());
        let orphaned = self.spans.iter_mut().filter(|span| span.keeper == keeper);
        orphaned.zip(others.iter().cycle()).for_each(|(span, &other)| span.keeper = other);
    }

    /// Takes the `ends` of the next spans, the newest first. Gives who is to start on which.
    pub fn share(
        &mut self,
        from: NodeId,
        ends: &[Head],
        keepers: &[NodeId],
    ) -> Vec<(NodeId, Head)> {
        let is_due = self.informant.take_if(|it| *it == from).is_some();
        let is_sound = is_due && ends.is_sorted_by(|a, b| a.blocks > b.blocks);
        let Some(next) = ends.first().filter(|_| is_sound) else { return Vec::new() };
        self.waited_ms.retain(|keeper, _| keepers.contains(keeper));
        let least_ms = self.waited_ms.values().min().copied().unwrap_or(0);
        keepers.iter().for_each(|&keeper| _ = self.waited_ms.entry(keeper).or_insert(least_ms));

        let current = self.spans.pop_front_if(|span| span.end.blocks > next.blocks);
        let known = self.spans.iter().zip(ends).take_while(|(span, end)| span.end == **end).count();
        self.spans.truncate(known);
        current.into_iter().for_each(|span| self.spans.push_front(span));
        let bounds = ends.iter().zip(&ends[1..]).skip(known);
        bounds.map_while(|(&end, start)| Some((self.assign(end, start)?, end))).collect()
    }

    /// None while the keeper whose turn it is has no room.
    fn assign(&mut self, end: Head, start: &Head) -> Option<NodeId> {
        let of = |keeper| self.spans.iter().filter(move |span| span.keeper == keeper);
        let busy_ms = |&(&keeper, ms): &(&NodeId, &u64)| ms + SPAN_MS * of(keeper).count() as u64;
        let keeper = *self.waited_ms.iter().min_by_key(busy_ms)?.0;
        let records = end.end.saturating_sub(start.end);
        let all_records = of(keeper).map(|span| span.records).fold(records, u64::saturating_add);
        (of(keeper).count() < MAX_SPANS_EACH && all_records <= MAX_RECORDS_EACH).then_some(())?;
        self.spans.push_back(Span { end, records, keeper });
        Some(keeper)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEEPERS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
    const SPANS: u64 = 900;

    fn end_of(span: u64) -> Head {
        Head { blocks: 40 * span, end: 700_000 * span, ..Head::EMPTY }
    }

    fn ends_below(span: u64) -> Vec<Head> {
        (0..span).rev().take(10).map(end_of).collect()
    }

    /// How many spans each keeper gives. The last takes `last_ms` for one, and lists `last_list`.
    fn shares(last_ms: Option<u64>, last_list: fn(u64) -> Vec<Head>) -> [u64; 3] {
        let (mut stripes, mut shares) = (Stripes::default(), [0; 3]);
        for span in (1..=SPANS).rev() {
            let (keeper, ms, ends) = match (stripes.keeper_of(&end_of(span)), last_ms) {
                (Some(NodeId(2)), Some(ms)) => (KEEPERS[2], ms, last_list(span)),
                (Some(NodeId(2)), None) => {
                    stripes.failed(KEEPERS[2]);
                    let other = stripes.keeper_of(&end_of(span)).filter(|&it| it != KEEPERS[2]);
                    (other.unwrap(), 300, ends_below(span))
                }
                (keeper, _) => (keeper.unwrap_or(KEEPERS[0]), 300, ends_below(span)),
            };
            shares[keeper.index()] += 1;
            stripes.answered(keeper, ms);
            stripes.share(keeper, &ends, &KEEPERS);
            assert!(stripes.spans.len() <= KEEPERS.len() * MAX_SPANS_EACH);
        }
        shares
    }

    #[test]
    fn sound_keepers_give_equal_shares() {
        let shares = shares(Some(300), ends_below);
        assert!(shares.iter().all(|share| share.abs_diff(SPANS / 3) <= 2), "{shares:?}");
    }

    #[test]
    fn the_others_share_the_spans_of_a_silent_keeper() {
        let [first, second, last] = shares(None, ends_below);
        assert!(last == 0 && first.abs_diff(second) <= 20, "{first} and {second}");
    }

    #[test]
    fn a_slow_keeper_at_most_doubles_the_wait_whatever_it_lists() {
        let far_off = |_| ends_below(11);
        let each_next = |span| vec![Head { blocks: 40 * span - 1, ..end_of(span) }, end_of(0)];
        for list in [ends_below, |_| Vec::new(), far_off, each_next] {
            let [.., last] = shares(Some(14_000), list);
            assert!(last * 14_000 <= SPANS * 300, "it gave {last} spans");
        }
    }

    #[test]
    fn only_the_keeper_that_gave_blocks_lists_spans_and_only_once() {
        let mut stripes = Stripes::default();
        stripes.answered(KEEPERS[0], 1);
        assert_eq!(stripes.share(KEEPERS[1], &ends_below(50), &KEEPERS), []);
        assert_eq!(stripes.share(KEEPERS[0], &ends_below(50), &KEEPERS).len(), 9);
        assert_eq!(stripes.share(KEEPERS[0], &ends_below(30), &KEEPERS), []);
    }
}
