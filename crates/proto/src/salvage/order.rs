//! Which of two writes of a key came first. Dates play no part, since a restore can repeat them.
//!
//! | if their | the first is |
//! |---|---|
//! | incarnation is the same | the one with the lower position |
//! | eras differ | the one of the earlier era |
//! | era is the same | the one whose incarnation the other's has gone on from |
//!
//! That leaves two starts from the same backup in one era. Nothing tells which of those ran first.

use std::iter::successors;

use inquest_log::{Head, Origin};
use inquest_roster::{Incarnation, Signed};
use inquest_store::LogStore;

use crate::copies::branches::partition_point;

/// How many of a log's latest incarnations are put in order.
const MAX_INCARNATIONS: usize = 1_024;

/// The incarnations that have written each branch that is known, the oldest first.
#[derive(Clone, Default)]
pub(super) struct Lineages(Vec<Vec<Incarnation>>);

impl Lineages {
    pub fn add(&mut self, lineage: impl IntoIterator<Item = Incarnation>) {
        let lineage = Vec::from_iter(lineage);
        if !self.0.contains(&lineage) {
            self.0.push(lineage);
        }
    }

    /// Whether `first` is proven to be `second`, or to have come before it.
    pub fn precedes(&self, first: Option<Origin>, second: Option<Origin>) -> bool {
        let Some((first, second)) = first.zip(second) else { return false };
        if first.incarnation == second.incarnation {
            return first.position <= second.position;
        }
        let is_descendant = |lineage: &Vec<Incarnation>| {
            let mut later = lineage.iter().skip_while(|&&it| it != first.incarnation);
            later.any(|&it| it == second.incarnation)
        };
        second.is_exact
            && (first.era < second.era
                || first.era == second.era && self.0.iter().any(is_descendant))
    }
}

/// The last stored head of each incarnation, the oldest first.
pub(super) fn last_heads(store: &LogStore) -> Vec<Signed<Head>> {
    let before = |number| Some(store.label(store.last_before(number)?)?.head);
    let earlier = |last: &Signed<Head>| {
        before(partition_point(0..last.body.blocks - 1, |number| {
            before(number + 1).is_none_or(|it| it.incarnation != last.incarnation)
        }))
    };
    let mut heads = Vec::from_iter(successors(store.head(), earlier).take(MAX_INCARNATIONS));
    heads.reverse();
    heads
}
