//! `lab up`, `lab start` and `lab down`.

use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use inquest_net::Dir;
use inquest_roster::{NodeId, Time};
use tokio::signal::unix::{SignalKind, signal};

use super::{Blueprint, Lab, POLL, Plan, STEP_WAIT, Site, process};
use crate::orders::Order;

/// Ends the nodes that run from `dir`, and returns how many there were. Their data stays.
pub async fn down(dir: &Dir) -> Result<usize> {
    process::stop(dir, &Plan::read(dir)?.names()).await
}

/// Prepares a cluster in a folder of its own under `parent`, for `task` to bring up and use. Then
/// ends the nodes and removes the folder, even after an error or Ctrl-C.
pub async fn with_scratch<T>(
    parent: &Path,
    blueprint: &Blueprint,
    task: impl AsyncFnOnce(Lab) -> Result<T>,
) -> Result<T> {
    let made = std::fs::create_dir_all(parent)
        .and_then(|()| tempfile::Builder::new().prefix("inquest-").tempdir_in(parent));
    let folder =
        made.with_context(|| format!("cannot write in {}; set --dir", parent.display()))?;
    let dir = Dir::new(std::path::absolute(folder.path())?);
    let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
    let mut signals = kinds.into_iter().map(signal).collect::<Result<Vec<_>, _>>()?;
    let stop = futures::future::select_all(signals.iter_mut().map(|one| Box::pin(one.recv())));
    let result = tokio::select! {
        result = async { blueprint.write(&dir)?; task(Lab::open(&dir)?).await } => result,
        _ = stop => Err(Interrupted.into()),
    };
    process::kill(&dir, &blueprint.plan.names()).await?;
    result
}

#[derive(Debug, thiserror::Error)]
#[error("interrupted")]
pub struct Interrupted;

impl Lab {
    /// Makes the cluster and starts this machine's share of it. Returns once the links are sealed.
    pub async fn up(dir: &Dir, blueprint: &Blueprint) -> Result<Self> {
        blueprint.write(dir)?;
        let lab = Self::open(dir)?;
        if let Err(error) = lab.bring_up().await {
            down(dir).await?;
            return Err(error);
        }
        Ok(lab)
    }

    /// The nodes that run from this folder.
    pub fn share(&self) -> Vec<NodeId> {
        self.nodes().into_iter().filter(|&node| self.is_local(node)).collect()
    }

    pub fn is_running(&self, node: NodeId) -> bool {
        process::is_running(&self.dir, &self.name(node))
    }

    /// Starts nodes that are down, and returns once they answer. They record a seal later.
    pub async fn start(&self, nodes: &[NodeId]) -> Result<()> {
        for &node in nodes {
            let name = self.name(node);
            ensure!(self.is_local(node), "{name} belongs to another machine; start it there");
            process::spawn(&self.dir, &name).await?;
        }
        let answers =
            |node| self.wait_for(node, async move || self.status(node).await.map(|_| true));
        self.each(nodes, answers).await.into_iter().collect()
    }

    pub async fn recording(&self, nodes: &[NodeId]) -> Result<()> {
        let records =
            |node| self.wait_for(node, async move || Ok(self.status(node).await?.recording));
        self.each(nodes, records).await.into_iter().collect()
    }

    /// Kills nodes without warning, wherever they run.
    pub(crate) async fn kill(&self, nodes: &[NodeId]) -> Result<()> {
        let (local, remote): (Vec<_>, Vec<_>) =
            nodes.iter().partition(|&&node| self.is_local(node));
        let names: Vec<_> = local.into_iter().map(|node| self.name(node)).collect();
        process::kill(&self.dir, &names.iter().map(String::as_str).collect::<Vec<_>>()).await?;
        // A node that obeys never replies.
        self.each(&remote, |node| self.order(node, &Order::Die)).await;
        Ok(())
    }

    /// Polls until `ready` says yes, and gives up early if the process of `node` ends.
    pub(super) async fn wait_for(
        &self,
        node: NodeId,
        ready: impl AsyncFn() -> Result<bool>,
    ) -> Result<()> {
        let (name, started) = (self.name(node), Instant::now());
        loop {
            let ready = ready().await;
            if matches!(ready, Ok(true)) {
                return Ok(());
            }
            if self.is_local(node) && !self.is_running(node) {
                let (log, words) =
                    (self.dir.log_path(&name), process::last_words(&self.dir, &name));
                bail!("{name} has stopped; {} ends with:\n{words}", log.display());
            }
            if started.elapsed() > STEP_WAIT {
                ready?;
                bail!(
                    "{name} saw no new seal in {} s; are two thirds of the notaries up, and can \
                     they reach one another?",
                    STEP_WAIT.as_secs()
                );
            }
            tokio::time::sleep(POLL + started.elapsed() / 50).await;
        }
    }

    fn is_local(&self, node: NodeId) -> bool {
        let member = self.roster().member(node);
        match &self.plan.site {
            Site::All => true,
            Site::Host(host) => member.is_some_and(|member| member.host() == host),
            Site::Driver => false,
        }
    }

    /// Starts the nodes of a prepared folder, with their links, load and lies.
    pub async fn bring_up(&self) -> Result<()> {
        let share = self.share();
        self.start(&share).await?;
        self.recording(&share).await?;
        let neighbours = self.plan.topology.neighbours();
        let linked = self.each(&share, |node| self.give_links(node, &neighbours[node.index()]));
        let linked: Vec<_> = linked.await.into_iter().collect::<Result<_>>()?;
        if let Some((&node, time)) = share.first().zip(linked.into_iter().max()) {
            self.sealed(node, time).await?;
        }
        self.each(&share, |node| self.give_first_orders(node)).await.into_iter().collect()
    }

    /// The inputs that put up a node's links to `peers`.
    pub(crate) fn links(&self, peers: &[(usize, u32)]) -> Vec<String> {
        // A program of the user's own need not have links, or costs on them.
        let columns = self.program.table_named("link").map_or(0, |table| table.columns.len());
        let names = &self.plan.topology.names;
        let link = |&(peer, cost): &(usize, u32)| match columns {
            1 => Some(format!("link({})", names[peer])),
            2 => Some(format!("link({}, {cost})", names[peer])),
            _ => None,
        };
        peers.iter().filter_map(link).collect()
    }

    async fn give_links(&self, node: NodeId, peers: &[(usize, u32)]) -> Result<Time> {
        let links = self.links(peers);
        if links.is_empty() {
            return Ok(self.status(node).await?.clock);
        }
        self.write(node, &links, true).await
    }

    async fn give_first_orders(&self, node: NodeId) -> Result<()> {
        if self.plan.rate > 0 {
            self.order(node, &Order::Rate(self.plan.rate)).await?;
        }
        if let Some(lie) = self.plan.lie_of(node) {
            self.order(node, &Order::Lie(lie)).await?;
        }
        Ok(())
    }
}
