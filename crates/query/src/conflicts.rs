//! The keys that two histories have written, as `inquest status` lists them.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use inquest_check::{Certified, Conflict, Conflicts, lost_spans};
use inquest_net::{Request, Response};
use inquest_roster::NodeId;
use inquest_rules::Tuple;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Asker;
use crate::own_reports::OwnReport;

const PATIENCE: Duration = Duration::from_secs(2);

/// The keys of one node that may hold an overwritten value, on its own word.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeConflicts {
    pub node: String,
    /// The first few of `count`.
    pub keys: Vec<KeyConflict>,
    pub count: u64,
}

/// A tuple is None if its key was dropped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyConflict {
    pub kept: Option<String>,
    pub other: Option<String>,
    pub other_given: String,
}

impl Asker {
    /// Only a log with a lost span can have any. Nodes that gave no report are not waited for again.
    pub(crate) async fn conflicts(
        &self,
        seal: &Certified,
        reports: &BTreeMap<NodeId, OwnReport>,
    ) -> Vec<NodeConflicts> {
        let cluster = &self.cluster();
        let show = |tuple: Tuple| cluster.latest_program().show(&tuple, cluster.roster());
        let describe = |Conflict { kept, other, other_given }| KeyConflict {
            kept: kept.map(show),
            other: other.map(show),
            other_given: other_given.to_string(),
        };
        let ask = async |node| {
            let reply = timeout(PATIENCE, self.client().call(node, &Request::Conflicts)).await;
            let Ok(Ok(Response::Conflicts(Conflicts { listed, count }))) = reply else {
                return None;
            };
            let keys = listed.into_iter().take(Conflicts::MAX_LISTED).map(describe).collect();
            (count > 0).then(|| NodeConflicts { node: cluster.roster().name(node), keys, count })
        };
        let has_lost =
            |node: &NodeId| lost_spans(*node, cluster.rosters().doubts(), seal).next().is_some();
        let replies = join_all(reports.keys().copied().filter(has_lost).map(ask)).await;
        replies.into_iter().flatten().collect()
    }
}
