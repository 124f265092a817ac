//! Which feeds have stopped, by their leases in the sealed logs.

use std::time::Duration;

use inquest_check::{Answer, Certified, Question, Scope, Subject};
use inquest_roster::Time;
use inquest_rules::{Observed, Value};
use serde::{Deserialize, Serialize};

use crate::Asker;

/// A lease that ends longer before the horizon has lapsed.
const LAPSED_MS: u64 = 3_000;
/// `status` waits no longer for the leases of one feed.
const WAIT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LapsedFeed {
    pub node: String,
    pub feed: String,
    /// How far it had got. None if it has never run, or if its log could not be read.
    pub until: Option<String>,
}

impl Asker {
    /// For each feed of the rules, the active nodes at which it is not known to keep up.
    pub(crate) async fn lapsed_feeds(&self, seal: &Certified) -> Vec<LapsedFeed> {
        let (cluster, at, mut lapsed) = (self.cluster(), seal.horizon(), Vec::new());
        let (program, roster) = (cluster.latest_program(), cluster.roster());
        for feed in program.tables().iter().filter(|it| it.observed == Some(Observed::Lease)) {
            let Ok(pattern) = program.pattern(feed.id, &[]) else { continue };
            let scope = Scope { from: at, to: at, lookback_ms: roster.timing.lookback_ms };
            let asked = self.ask(Question { subject: Subject::Find { pattern }, scope });
            let found = tokio::time::timeout(WAIT, asked).await.ok().and_then(Result::ok);
            let Answer { nodes, tuples, .. } =
                found.map(|it| it.answer.clone()).unwrap_or_default();
            let until = |tuple: &String| match program
                .values(&program.parse_tuple(tuple, roster).ok()?)[..]
            {
                [_, Some(Value::Int(until)), _] => Some(Time(until)),
                _ => None,
            };
            let leases: foldhash::HashMap<_, _> =
                nodes.iter().zip(tuples.iter().map(until)).collect();
            for node in roster.active().map(|node| roster.name(node)) {
                let until = leases.get(&node).copied().flatten();
                if until.is_none_or(|until| at.ms_since(until) > LAPSED_MS) {
                    let until = until.map(|until| until.to_string());
                    lapsed.push(LapsedFeed { node, feed: feed.name.clone(), until });
                }
            }
        }
        lapsed
    }
}
