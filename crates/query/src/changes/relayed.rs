//! `changes` through a gateway, which may misstate the counts and nothing else.

use std::time::Duration;

use futures_util::future::join_all;
use inquest_check::answer::Asked;
use inquest_check::{Cluster, Scope};
use inquest_find::KeyCount;
use inquest_log::LinkKey;
use inquest_rules::find_node;
use itertools::Itertools;
use tokio::time::timeout;

use super::report::command;
use super::{
    ChangedKey, ChangedTuple, Changes, ChangesQuestion, NewRules, PROVEN, RESET, SealedCount,
};
use crate::Source;

/// A correct gateway proves the counts of a few leaders, and of those that take a liar's place.
const MAX_CLAIMS: usize = 4 * PROVEN;
/// The gateway has just read the same pages.
const PROOF_WAIT: Duration = Duration::from_secs(5);
const PASSED_ON: &str =
    "the gateway passed these counts on, and only those marked as verified were checked here";

/// That a key changed so often at a node.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Claim {
    node: String,
    tuple: String,
    count: u64,
}

impl Changes {
    /// A gateway's reply, written anew from its numbers. None if it is about another question, or
    /// lists a node or key that this one is not about.
    ///
    /// The counts that it calls proven are proven again through `source`.
    pub async fn relayed(self, question: &ChangesQuestion, source: &impl Source) -> Option<Self> {
        let keys = self.tuples.iter().map(|it| &it.busiest).chain(&self.keys);
        let claimed = keys.filter(|it| !it.self_reported).map(ChangedKey::claim);
        let claimed = claimed.unique().take(MAX_CLAIMS).collect_vec();
        let mut changes = self.rewritten(question, &source.cluster())?;
        let prove = async |claim: Claim| {
            let is_proven = timeout(PROOF_WAIT, claim.holds(source, question.scope)).await;
            is_proven.ok().flatten()?.then_some(claim)
        };
        let proven = join_all(claimed.into_iter().map(prove)).await;
        let keys = changes.tuples.iter_mut().map(|it| &mut it.busiest).chain(&mut changes.keys);
        keys.for_each(|key| key.self_reported = !proven.contains(&Some(key.claim())));
        Some(changes)
    }

    fn rewritten(self, question: &ChangesQuestion, cluster: &Cluster) -> Option<Self> {
        let asked = question.asked(cluster);
        if asked != (Asked { lookback_ms: asked.lookback_ms, ..self.question }) {
            return None;
        }
        let typed = question.typed_again(cluster);
        let key = |key: &ChangedKey| key.relayed(question, &typed, cluster);
        let tuple = |it: &ChangedTuple| {
            let busiest = key(&it.busiest)?;
            Some(ChangedTuple { tuple: busiest.tuple.clone(), busiest, ..*it })
        };
        Some(Self {
            complete: self.complete && self.missing.is_empty(),
            keys: self.keys.iter().map(key).collect::<Option<_>>()?,
            tuples: self.tuples.iter().map(tuple).collect::<Option<_>>()?,
            command: command(&typed),
            notes: self
                .new_rules
                .iter()
                .map(NewRules::note)
                .chain([PASSED_ON.to_owned()])
                .collect(),
            question: asked,
            ..self
        })
    }
}

impl Claim {
    /// None if the node's history cannot be had.
    async fn holds(&self, source: &impl Source, window: Scope) -> Option<bool> {
        let cluster = source.cluster();
        let node = find_node(cluster.roster(), &self.node).ok()?;
        let key = cluster.latest_program().parse_pattern(&self.tuple, cluster.roster()).ok()?;
        let sealed = SealedCount::read(source, node, key, window).await?;
        Some([sealed.least, sealed.most] == [self.count; 2])
    }
}

impl ChangedKey {
    fn claim(&self) -> Claim {
        Claim { node: self.node.clone(), tuple: self.tuple.clone(), count: self.count }
    }

    fn relayed(
        &self,
        question: &ChangesQuestion,
        asked: &Asked,
        cluster: &Cluster,
    ) -> Option<Self> {
        let roster = cluster.roster();
        let node = find_node(roster, &self.node).ok()?;
        let by = self.counted_by.as_ref().map_or(Ok(node), |by| find_node(roster, by)).ok()?;
        let of_table = || {
            let pattern = cluster.latest_program().parse_pattern(&self.tuple, roster).ok()?;
            pattern.exact_key().map(Into::into)
        };
        let of_reset = || {
            let peer = self.tuple.strip_prefix(RESET)?.strip_prefix('(')?.strip_suffix(')')?;
            Some(LinkKey::Incoming.of(find_node(roster, peer).ok()?)[..].into())
        };
        let is_asked = |key: &inquest_log::Key| question.keys.has(key);
        let count = KeyCount {
            key: of_table().filter(is_asked).or_else(|| of_reset().filter(is_asked))?,
            count: self.count,
            last: inquest_check::answer::parse_event_id(&self.last)?.1,
            until: self.until.parse::<jiff::Timestamp>().ok()?.into(),
        };
        Self::new(node, &count, by, asked, cluster)
            .filter(|_| question.node.is_none_or(|asked| asked == node))
    }
}
