//! A node lists only its busiest keys, so a key's sum over the fleet can be short, and the fleet's
//! busiest key need not lead at any node. The keys in doubt are counted again by name.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};

use inquest_find::{Counted, Counts, KEYS_PER_TABLE};
use inquest_log::Key;
use inquest_roster::NodeId;
use inquest_rules::Program;
use itertools::Itertools;

use super::Tally;
use super::report::{MAX_TUPLES, sum};

/// Each takes as long as the first count.
const MAX_ROUNDS: usize = 8;

/// For each node that left keys out, how often one of those can have changed.
type Bounds = BTreeMap<NodeId, u64>;

/// A key that some node may have left out.
struct ShortSum {
    key: Key,
    /// By the sum so far.
    place: usize,
    most: u64,
}

impl Tally {
    /// Makes the listed sums whole, and the fleet's greatest, or else lists a gap.
    /// `count` asks some nodes about some keys. True if it was called.
    pub(super) async fn recount<F: Future<Output = Self>>(
        &mut self,
        program: &Program,
        count: impl Fn(Counted, BTreeSet<NodeId>) -> F,
    ) -> bool {
        let (bounds, mut settled) = (self.bounds(), HashSet::new());
        let Some((&fullest, _)) = bounds.iter().max_by_key(|(_, bound)| **bound) else {
            return false;
        };
        let mut doubtful = self.doubtful(&bounds, &settled);
        for _ in 0..MAX_ROUNDS {
            if doubtful.is_empty() {
                break;
            }
            doubtful.truncate(KEYS_PER_TABLE);
            let patterns = doubtful.iter().filter_map(|key| program.pattern_of_key(key)).collect();
            let nodes = bounds.keys().copied().filter(|node| self.counts.contains_key(node));
            self.merge(count(Counted { patterns, resets: false }, nodes.collect()).await);
            settled.extend(doubtful);
            doubtful = self.doubtful(&bounds, &settled);
        }
        let leader = self.by_tuple().first().map_or(0, |nodes| sum(nodes));
        if !doubtful.is_empty() || total(bounds.values()) > leader {
            let reason = "so many keys changed about as often that the busiest may be missing, or \
                          a sum short; narrow the window or the tuple";
            self.gaps.entry(fullest).or_insert((reason.to_owned(), false));
        } else {
            let short = self.short_sums(&bounds, &settled).into_iter().map(|it| it.most);
            self.least_ranked = short.fold(total(bounds.values()), u64::max);
        }
        !settled.is_empty()
    }

    /// Inputs and resets are not summed, and all other keys of a question are of one table.
    fn bounds(&self) -> Bounds {
        let bound = |Counts { busiest, keys, .. }: &Counts| {
            let least = busiest.iter().map(|it| it.count).min();
            least.filter(|_| !self.is_local && *keys > busiest.len() as u64)
        };
        self.counts.iter().filter_map(|(&node, it)| Some((node, bound(&it.counts)?))).collect()
    }

    /// The keys whose sums may be short, and that are shown or could be first. Likeliest first.
    fn doubtful(&self, bounds: &Bounds, settled: &HashSet<Key>) -> Vec<Key> {
        let leader = self.by_tuple().first().map_or(0, |nodes| sum(nodes));
        let short = self.short_sums(bounds, settled).into_iter();
        let open = short.filter(|it| it.place < MAX_TUPLES || it.most > leader);
        open.sorted_by_key(|it| Reverse(it.most)).map(|it| it.key).collect()
    }

    fn short_sums(&self, bounds: &Bounds, settled: &HashSet<Key>) -> Vec<ShortSum> {
        let all = total(bounds.values());
        let short = self.by_tuple().into_iter().enumerate().filter_map(|(place, nodes)| {
            let key = nodes[0].1.key.clone();
            let unknown = all - total(nodes.iter().filter_map(|(node, _)| bounds.get(node)));
            let most = sum(&nodes).saturating_add(unknown);
            (unknown > 0 && !settled.contains(&key)).then_some(ShortSum { key, place, most })
        });
        short.collect()
    }

    fn merge(&mut self, again: Self) {
        for (node, again) in again.counts {
            let Some(first) = self.counts.get_mut(&node) else { continue };
            let all = std::mem::take(&mut first.counts.busiest).into_iter();
            let all = all.chain(again.counts.busiest).unique_by(|it| it.key.clone());
            first.counts.busiest = all.collect();
        }
        self.gaps.extend(again.gaps);
    }
}

fn total<'a>(counts: impl Iterator<Item = &'a u64>) -> u64 {
    counts.fold(0, |all, count| all.saturating_add(*count))
}
