//! The limit on a search. Nothing can read its number, so a search cannot stop at it and look finished.

use std::collections::BTreeSet;

use crate::Cluster;

/// The sentences of an answer's `LIMIT` lines.
pub type Limits = BTreeSet<String>;

pub struct Cap {
    most: usize,
    /// What the answer says. `{}` stands for the number.
    line: &'static str,
}

impl Cap {
    pub const fn new(most: usize, line: &'static str) -> Self {
        Self { most, line }
    }

    /// Adds its line to `limits` if so.
    #[must_use]
    pub fn is_exceeded_by(&self, count: usize, cluster: &Cluster, limits: &mut Limits) -> bool {
        let most = self.most.min(cluster.highest_cap);
        limits.extend((count > most).then(|| self.line.replace("{}", &most.to_string())));
        count > most
    }

    /// The first items. Adds its line to `limits` if there are more.
    pub fn take<T>(
        &self,
        items: impl IntoIterator<Item = T>,
        cluster: &Cluster,
        limits: &mut Limits,
    ) -> Vec<T> {
        let counted = (1..).zip(items);
        counted
            .take_while(|it| !self.is_exceeded_by(it.0, cluster, limits))
            .map(|it| it.1)
            .collect()
    }
}
