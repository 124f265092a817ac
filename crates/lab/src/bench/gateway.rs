//! A real `inquest serve` for a benchmark to ask through.

use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use inquest_check::Cluster;
use inquest_gateway::{Remote, Token};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use crate::cluster::Lab;

const START_WAIT: Duration = Duration::from_secs(60);
/// For its handshakes with the nodes, which start with it.
const WARM_UP: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Gateway {
    pub remote: Remote,
    /// Ends with the last clone.
    process: Option<Arc<Child>>,
    /// The CPU time that it took to start.
    cpu_at_start: Duration,
}

impl Gateway {
    /// One that is running, with the token in `INQUEST_TOKEN` if it needs one.
    pub async fn at(lab: &Lab, url: &str) -> Result<Self> {
        let token = std::env::var("INQUEST_TOKEN").ok().filter(|text| !text.is_empty());
        Self::ready(lab, url, token.as_deref().map(Token::new).transpose()?, None).await
    }

    pub async fn start(lab: &Lab) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["serve", "--listen", "127.0.0.1:0", "--json", "--dir"]).arg(lab.dir.path());
        command.env_remove("INQUEST_TOKEN").stdout(Stdio::piped()).kill_on_drop(true);
        command.env("INQUEST_LOG", std::env::var_os("INQUEST_LOG").unwrap_or("warn".into()));
        let mut process = command.spawn()?;
        let mut lines = BufReader::new(process.stdout.take().context("no pipe")?).lines();
        let said = lines.next_line().await?.context("the gateway did not start")?;
        let said: serde_json::Value = serde_json::from_str(&said)?;
        let url = said["url"].as_str().context("the gateway gave no URL")?;
        Self::ready(lab, url, None, Some(process)).await
    }

    async fn ready(lab: &Lab, url: &str, token: Option<Token>, own: Option<Child>) -> Result<Self> {
        let remote = Remote::new(url, token, Cluster::new(lab.rosters.clone())?)?;
        let ready = async {
            while !remote.is_ready().await {
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(START_WAIT, ready)
            .await
            .with_context(|| format!("no gateway at {url} has a fresh seal"))?;
        sleep(WARM_UP).await;
        let gateway = Self { remote, process: own.map(Arc::new), cpu_at_start: Duration::ZERO };
        Ok(Self { cpu_at_start: gateway.cpu().await.unwrap_or_default(), ..gateway })
    }

    /// The CPU time since it was ready.
    pub async fn cpu(&self) -> Option<Duration> {
        let seconds = self.remote.metric("inquest_gateway_cpu_seconds_total").await?;
        Some(Duration::try_from_secs_f64(seconds).ok()?.saturating_sub(self.cpu_at_start))
    }

    /// Only Linux tells, and only of a gateway that was started here.
    pub fn peak_memory_bytes(&self) -> Option<u64> {
        let pid = self.process.as_ref()?.id()?;
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
        Some(peak.split_whitespace().next()?.parse::<u64>().ok()? * 1_024)
    }
}
