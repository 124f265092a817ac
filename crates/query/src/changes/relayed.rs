//! `changes` through a gateway, which may misstate the counts and nothing else.

use inquest_check::Cluster;
use inquest_check::answer::Asked;
use inquest_find::KeyCount;
use inquest_log::LinkKey;
use inquest_rules::find_node;

use super::report::command;
use super::{ChangedKey, ChangedTuple, Changes, ChangesQuestion, RESET};

impl Changes {
    /// A gateway's reply, written anew from its numbers. None if it is about another question, or
    /// lists a node or key that this one is not about.
    pub fn relayed(self, question: &ChangesQuestion, cluster: &Cluster) -> Option<Self> {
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
            notes: vec![
                "the gateway passed these counts on, and they were not checked here".into(),
            ],
            question: asked,
            ..self
        })
    }
}

impl ChangedKey {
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
