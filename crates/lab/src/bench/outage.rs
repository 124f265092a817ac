//! Machines that fail while questions are asked.

use std::time::Duration;

use anyhow::{Result, ensure};
use inquest_roster::{NodeId, Time};

use super::Bench;
use crate::load::BURST_PERIOD_S;
use crate::orders::Order;

/// The nodes that went away, and when.
pub type Outage = (Vec<NodeId>, Time);

/// Silent machines stay so for this long after the last question is due.
const SILENCE_MARGIN_S: u32 = 5;

impl Bench {
    /// Kills the nodes of one machine in the middle of the next burst, if that was asked for.
    pub(super) async fn kill_machine(&self) -> Result<Option<Outage>> {
        if !self.options.kill_machine {
            return Ok(None);
        }
        let nodes = self.neighbouring_machines(|_| 1)?;
        let period_ms = BURST_PERIOD_S * 1_000;
        let until_burst = period_ms - Time::now().minus_ms(500).0 % period_ms;
        tokio::time::sleep(Duration::from_millis(until_burst)).await;
        let time = Time::now();
        self.lab.kill(&nodes).await?;
        Ok(Some((nodes, time)))
    }

    /// Freezes a quarter of the machines for the whole run, if that was asked for.
    pub(super) async fn silence_quarter(&self) -> Result<Option<Outage>> {
        if !self.options.silence_quarter {
            return Ok(None);
        }
        let nodes = self.neighbouring_machines(|machines| (machines / 4).max(1))?;
        let order = Order::Freeze { seconds: self.options.seconds + SILENCE_MARGIN_S };
        let time = Time::now();
        // One that is down already is as silent as it can be.
        self.lab.each(&nodes, |node| self.lab.order(node, &order)).await;
        tokio::time::sleep(crate::agent::FREEZE_DELAY).await;
        Ok(Some((nodes, time)))
    }

    /// The nodes of `count` machines that follow one another in the roster, and so witness one
    /// another.
    fn neighbouring_machines(&self, count: impl Fn(usize) -> usize) -> Result<Vec<NodeId>> {
        let host = |node: NodeId| self.lab.roster().nodes[node.index()].host();
        let (mut nodes, mut hosts) = (self.lab.nodes(), Vec::new());
        for &node in &nodes {
            if !hosts.contains(&host(node)) {
                hosts.push(host(node));
            }
        }
        ensure!(
            hosts.len() > 1,
            "this cluster is one machine; start it with --machines or --hosts"
        );
        let first = self.seed as usize % hosts.len();
        hosts.rotate_left(first);
        hosts.truncate(count(hosts.len()));
        nodes.retain(|&node| hosts.contains(&host(node)));
        Ok(nodes)
    }
}
