//! Roster versions to and from a running cluster.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use inquest_net::{CallError, Client, Dir, Request, Response};
use inquest_roster::{NodeId, Roster, Rosters};
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Outcome;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// How many nodes are sent the roster at first. Gossip takes it to the rest.
const SEEDS: usize = 16;
const GOSSIP_TIME: Duration = Duration::from_millis(500);
/// How long a node that must stop for a new key gets to tell its peers, before they drop it.
const HEAD_START: Duration = Duration::from_millis(300);

pub struct Caller(Client);

pub struct Pushed {
    version: u32,
    adopted: usize,
    /// The active nodes that are not known to have it.
    missed: Vec<String>,
}

impl Caller {
    pub fn new(dir: &Dir, rosters: Rosters) -> Result<Self> {
        Ok(Self(Client::new(rosters, dir.operator_key()?)))
    }

    /// The longest chain that this folder or any notary has, saved to the folder. `None` if no
    /// notary answers.
    pub async fn pull(&self, dir: &Dir) -> Result<Option<Rosters>> {
        let own = self.0.rosters();
        let notaries = own.duties().notaries().iter().copied();
        let versions = self.versions(notaries).await;
        let ahead = versions.iter().filter(|(_, version)| *version > own.latest().version);
        for &(node, version) in ahead {
            if version > self.0.rosters().latest().version {
                let _ = timeout(CALL_TIMEOUT, self.0.refresh_rosters(node)).await;
            }
        }
        let longest = self.0.rosters();
        if longest.supersedes(&own) {
            dir.keep_rosters(&longest)?;
        }
        Ok((!versions.is_empty()).then_some(longest))
    }

    /// Calls nodes by the keys and addresses that they had before `next`.
    pub async fn push(&self, next: &Rosters) -> Result<Pushed> {
        let (before, roster) = (self.0.rosters(), next.latest());
        let (notaries, adopt) = (before.duties().notaries(), Request::Adopt(next.to_json()));
        // Nobody gossips with a node whose key or standing has changed, so it is told directly.
        let changed =
            before.latest().members().filter(|&(node, old)| roster.member(node) != Some(old));
        let changed: Vec<_> = changed.map(|(node, _)| node).collect();
        let is_rotated = |&node: &NodeId| {
            let key_in =
                |it: &Roster| it.member(node).filter(|_| it.is_active(node)).map(|it| it.key);
            key_in(before.latest()).zip(key_in(roster)).is_some_and(|(old, new)| old != new)
        };
        let (rotated, told): (Vec<_>, Vec<_>) = changed.iter().copied().partition(is_rotated);
        let others = notaries.iter().copied().filter(|node| !changed.contains(node));
        let seeds = others.clone().step_by(others.count().div_ceil(SEEDS).max(1));
        let rest = async {
            sleep(if rotated.is_empty() { Duration::ZERO } else { HEAD_START }).await;
            self.call_each(seeds.chain(told), &adopt).await
        };
        let (mut replies, first) =
            tokio::join!(rest, self.call_each(rotated.iter().copied(), &adopt));
        replies.extend(first);

        sleep(GOSSIP_TIME).await;
        let took = |replies: &[(NodeId, Result<_, _>)], node| {
            replies.iter().any(|(from, reply)| *from == node && reply.is_ok())
        };
        let versions = self.versions(roster.active().filter(|&node| !took(&replies, node))).await;
        let (current, behind): (Vec<_>, Vec<_>) =
            versions.into_iter().partition(|&(_, version)| version >= roster.version);
        replies.extend(self.call_each(behind.into_iter().map(|(node, _)| node), &adopt).await);

        let has_it =
            |&node: &NodeId| took(&replies, node) || current.iter().any(|&(at, _)| at == node);
        let (adopted, missed): (Vec<_>, Vec<_>) = roster.active().partition(has_it);
        if let ([], Some((node, Err(error)))) = (&adopted[..], replies.first()) {
            let (version, name) = (roster.version, roster.name(*node));
            bail!("version {version} is saved here, but no node took it; {name}: {error}");
        }
        let missed = missed.into_iter().map(|node| roster.name(node)).collect();
        Ok(Pushed { version: roster.version, adopted: adopted.len(), missed })
    }

    /// The roster version of each of `nodes` that answers.
    async fn versions(&self, nodes: impl Iterator<Item = NodeId>) -> Vec<(NodeId, u32)> {
        let replies = self.call_each(nodes, &Request::Status).await.into_iter();
        let versions = replies.filter_map(|reply| match reply {
            (node, Ok(Response::Status(status))) => Some((node, status.roster_version)),
            _ => None,
        });
        versions.collect()
    }

    async fn call_each(
        &self,
        nodes: impl Iterator<Item = NodeId>,
        request: &Request,
    ) -> Vec<(NodeId, Result<Response, CallError>)> {
        let calls = nodes.map(|node| {
            let (client, request) = (self.0.clone(), request.clone());
            async move {
                let reply = timeout(CALL_TIMEOUT, client.call(node, &request)).await;
                (node, reply.unwrap_or_else(|_| Err(CallError::Unreachable("timed out".into()))))
            }
        });
        calls.collect::<JoinSet<_>>().join_all().await
    }
}

impl Pushed {
    pub fn outcome(self) -> Result<Outcome> {
        const NAMED: usize = 8;
        let Self { version, adopted, missed } = self;
        ensure!(adopted > 0, "version {version} is saved here, but no node took it");
        let mut text =
            format!("{adopted} of {} nodes have version {version}", adopted + missed.len());
        if !missed.is_empty() {
            let more = if missed.len() > NAMED { ", ..." } else { "" };
            let names = missed[..missed.len().min(NAMED)].join(", ");
            text +=
                &format!("\nnot reached: {names}{more}; a listed node gets it when it connects");
        }
        Ok((text, json!({"version": version, "adopted": adopted, "missed": missed})))
    }
}
