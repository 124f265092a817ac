//! What a trial has changed at one node. A job's cure changes many keys, and many cells ask about a few each.

use inquest_rules::{Changed, Pattern};
use itertools::Itertools;

#[derive(Clone)]
pub(super) struct Changes {
    all: Vec<Changed>,
    /// Their places, in key order.
    by_key: Vec<usize>,
}

impl Changes {
    pub fn new(all: Vec<Changed>) -> Self {
        Self { by_key: (0..all.len()).sorted_by_key(|&at| all[at].key.key()).collect(), all }
    }

    /// Those that match any of some patterns, in the order in which they came.
    pub fn under<'k>(&self, patterns: impl IntoIterator<Item = &'k Pattern>) -> Vec<&Changed> {
        let key = |at: &usize| self.all[*at].key.key();
        let places = patterns.into_iter().flat_map(|keys| {
            let first = self.by_key.partition_point(|at| key(at) < keys.prefix());
            let near = self.by_key[first..]
                .iter()
                .take_while(move |at| key(at).starts_with(keys.prefix()));
            near.filter(move |at| keys.matches_key(key(at)))
        });
        places.sorted().dedup().map(|&at| &self.all[at]).collect()
    }
}
