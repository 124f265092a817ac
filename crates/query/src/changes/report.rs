//! The answer to `changes` as clients see it. docs/reference.md describes each field.

use std::cmp::Reverse;

use inquest_check::answer::{ANSWER_VERSION, Asked, Gap, SealUsed, event_id};
use inquest_check::{Certified, Cluster};
use inquest_find::{KeyCount, reset_peer};
use inquest_roster::NodeId;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{ChangesQuestion, Tally};
use crate::dating::as_typed_again;
use crate::screen::{repeat_command, shell_line};

/// For each table.
const MAX_KEYS: usize = 1000;
pub(super) const MAX_TUPLES: usize = 100;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Changes {
    pub version: u32,
    pub question: Asked,
    pub complete: bool,
    pub keys: Vec<ChangedKey>,
    pub tuples: Vec<ChangedTuple>,
    /// Of all keys, listed or not.
    pub change_count: u64,
    pub key_count: u64,
    /// The nodes whose logs were counted, and those of them at which something changed.
    pub nodes_counted: usize,
    pub nodes_changed: usize,
    /// If all inputs are asked about.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub new_rules: Vec<NewRules>,
    pub missing: Vec<Gap>,
    pub seal: SealUsed,
    /// The command that repeats the question.
    pub command: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub notes: Vec<String>,
}

/// A roster version that changed the rules, and how many nodes came under it in the window.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NewRules {
    pub version: u32,
    pub nodes: usize,
}

/// One key at one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangedKey {
    pub node: String,
    pub tuple: String,
    pub count: u64,
    /// The id of its last change.
    pub last: String,
    /// That change was at this time, or up to about a second before.
    pub until: String,
    /// False once the count is proven from the sealed log.
    pub self_reported: bool,
    /// The witness whose word it is, if the node was silent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub counted_by: Option<String>,
    /// The command that explains it.
    pub command: String,
}

/// One key, over the nodes that list it among their busiest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangedTuple {
    pub tuple: String,
    pub count: u64,
    pub nodes: usize,
    pub busiest: ChangedKey,
}

pub(super) type Listed<'a> = (NodeId, &'a KeyCount);

impl Tally {
    /// The nodes of each key. Keys and nodes are both busiest first. An input or a reset is its own
    /// node's affair, and is not joined with its namesakes.
    pub(super) fn by_tuple(&self) -> Vec<Vec<Listed<'_>>> {
        let tuples =
            self.listed().into_group_map_by(|&(node, it)| (&it.key, self.is_local.then_some(node)));
        let mut tuples = tuples.into_values().collect_vec();
        tuples.sort_by_cached_key(|nodes| (Reverse(sum(nodes)), rank(&nodes[0])));
        tuples
    }

    /// The first of those, down to where a busier key could be missing.
    pub(super) fn ranked(&self) -> impl Iterator<Item = Vec<Listed<'_>>> {
        self.by_tuple().into_iter().take_while(|nodes| sum(nodes) >= self.least_ranked)
    }

    pub(super) fn report(
        &self,
        question: &ChangesQuestion,
        cluster: &Cluster,
        seal: &Certified,
    ) -> Changes {
        let (roster, asked) = (cluster.roster(), question.typed_again(cluster));
        let key = |listed| self.describe(listed, &asked, cluster);
        let tuple = |nodes: Vec<Listed>| {
            let busiest = self.describe(nodes[0], &asked, cluster)?;
            Some(ChangedTuple {
                tuple: busiest.tuple.clone(),
                count: sum(&nodes),
                nodes: nodes.len(),
                busiest,
            })
        };
        let gap = |(&node, (reason, retry)): (&NodeId, &(String, bool))| Gap {
            node: roster.name(node),
            under: None,
            reason: reason.clone(),
            on_trigger_path: true,
            retry: *retry,
        };
        let counts = || self.counts.values().map(|it| &it.counts);
        let keys = at_most_per_table(self.listed(), MAX_KEYS, |(_, it)| it.key[0]);
        let tuples = at_most_per_table(self.ranked(), MAX_TUPLES, |nodes| nodes[0].1.key[0]);
        Changes {
            version: ANSWER_VERSION,
            complete: self.gaps.is_empty(),
            keys: keys.filter_map(key).collect(),
            tuples: tuples.filter_map(tuple).collect(),
            change_count: counts().fold(0, |all, it| all.saturating_add(it.changes)),
            key_count: counts().fold(0, |all, it| all.saturating_add(it.keys)),
            nodes_counted: self.counts.len(),
            nodes_changed: counts().filter(|it| it.changes > 0).count(),
            missing: self.gaps.iter().map(gap).collect(),
            seal: SealUsed {
                height: seal.height(),
                horizon: seal.horizon().to_string(),
                roster: cluster.rosters().fingerprint().to_string(),
            },
            command: command(&asked),
            notes: self.new_rules.iter().map(NewRules::note).collect(),
            new_rules: self.new_rules.clone(),
            question: question.asked(cluster),
        }
    }

    fn listed(&self) -> impl Iterator<Item = Listed<'_>> {
        let all = self
            .counts
            .iter()
            .flat_map(|(&node, it)| it.counts.busiest.iter().map(move |key| (node, key)));
        all.sorted_unstable_by_key(rank)
    }

    fn describe(&self, (node, it): Listed, asked: &Asked, cluster: &Cluster) -> Option<ChangedKey> {
        let by = self.counts[&node].by;
        Some(ChangedKey {
            self_reported: !self.checked.contains_key(&(node, it.key.clone())),
            ..ChangedKey::new(node, it, by, asked, cluster)?
        })
    }
}

impl ChangesQuestion {
    pub(super) fn typed_again(&self, cluster: &Cluster) -> Asked {
        as_typed_again(&self.asked(cluster), self.names_clock)
    }

    pub(super) fn asked(&self, cluster: &Cluster) -> Asked {
        Asked {
            verb: "changes".to_owned(),
            node: self.node.map(|node| cluster.roster().name(node)),
            tuple: Some(self.tuple.clone()),
            from: self.scope.from.to_string(),
            to: self.scope.to.to_string(),
            lookback_ms: self.scope.lookback_ms,
            ..Asked::default()
        }
    }
}

impl NewRules {
    pub(super) fn note(&self) -> String {
        let Self { version, nodes } = self;
        let nodes = if *nodes == 1 { "1 node".to_owned() } else { format!("{nodes} nodes") };
        format!(
            "the rules changed in this window: {nodes} took up those of roster version {version}"
        )
    }
}

impl ChangedKey {
    /// A count on the word of `by`. None for bytes that are no key of the program.
    pub(super) fn new(
        node: NodeId,
        it: &KeyCount,
        by: NodeId,
        asked: &Asked,
        cluster: &Cluster,
    ) -> Option<Self> {
        let (program, roster) = (cluster.latest_program(), cluster.roster());
        let (name, last) =
            (roster.name(node), event_id(cluster.rosters(), roster.version, node, it.last));
        let why = Asked { verb: "why".to_owned(), node: Some(name.clone()), ..asked.clone() };
        let (tuple, why) = match reset_peer(&it.key) {
            Some(peer) => {
                let why = Asked { event: Some(last.clone()), tuple: None, ..why };
                (format!("reset({})", roster.name(peer)), why)
            }
            None => {
                let tuple = program.show_pattern(&program.pattern_of_key(&it.key)?, roster);
                (tuple.clone(), Asked { tuple: Some(tuple), burst: true, ..why })
            }
        };
        Some(Self {
            node: name,
            tuple,
            count: it.count,
            last,
            until: it.until.to_string(),
            self_reported: true,
            counted_by: (by != node).then(|| roster.name(by)),
            command: repeat_command(&why),
        })
    }
}

/// The command that repeats a `changes`.
pub(super) fn command(asked: &Asked) -> String {
    let by_node = asked.node.iter().flat_map(|node| ["--node", node]);
    let words = ["inquest", "changes"].into_iter().chain(asked.tuple.as_deref()).chain(by_node);
    shell_line(words.chain(["--from", &asked.from, "--to", &asked.to]))
}

/// Busiest first, and of equals the latest, to the second.
fn rank(&(node, it): &Listed) -> impl Ord + use<> {
    (Reverse((it.count, it.until.0 / 1000)), node, Reverse(it.last))
}

pub(super) fn sum(nodes: &[Listed]) -> u64 {
    nodes.iter().fold(0, |sum, (_, it)| sum.saturating_add(it.count))
}

fn at_most_per_table<T>(
    items: impl IntoIterator<Item = T>,
    most: usize,
    space: impl Fn(&T) -> u8,
) -> impl Iterator<Item = T> {
    let mut taken = [0; 256];
    items.into_iter().filter(move |item| {
        let taken = &mut taken[usize::from(space(item))];
        *taken += 1;
        *taken <= most
    })
}
