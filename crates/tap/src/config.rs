//! The tap's own configuration file.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

const MIN_SPOOL_BYTES: u64 = 1 << 20;

/// `deploy/tap.toml` is an example. Relative paths start at the file's folder.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The node's socket.
    pub socket: PathBuf,
    /// A folder for what the node has yet to confirm.
    pub spool: PathBuf,
    #[serde(default = "default_spool_bytes")]
    pub spool_bytes: u64,
    /// An address of this machine on which the daemon listens.
    pub router: IpAddr,
    /// From where the tap connects to it.
    #[serde(default = "default_source")]
    pub source: IpAddr,
    #[serde(default = "default_port")]
    pub port: u16,
    /// A command, with its arguments, that prints the daemon's configuration.
    #[serde(default)]
    pub show_config: Vec<String>,
    /// The peers that are nodes of the roster.
    #[serde(default)]
    pub peers: BTreeMap<IpAddr, String>,
}

impl Config {
    /// `path` is where `text` was read.
    pub fn parse(text: &str, path: &Path) -> Result<Self> {
        let attempt = || {
            let mut config: Self = toml::from_str(text)?;
            ensure!(
                config.router.is_ipv4() == config.source.is_ipv4(),
                "`router` and `source` must both be IPv4, or both IPv6"
            );
            ensure!(config.port != 0, "`port` must not be 0");
            ensure!(
                config.spool_bytes >= MIN_SPOOL_BYTES,
                "`spool_bytes` must be at least {MIN_SPOOL_BYTES}"
            );
            for (name, path) in [("socket", &config.socket), ("spool", &config.spool)] {
                ensure!(!path.as_os_str().is_empty(), "`{name}` is empty; give it a path");
            }
            let folder = path.parent().unwrap_or(Path::new(""));
            (config.socket, config.spool) =
                (folder.join(&config.socket), folder.join(&config.spool));
            Ok(config)
        };
        attempt().with_context(|| format!("in {}", path.display()))
    }
}

fn default_spool_bytes() -> u64 {
    1 << 30
}

fn default_source() -> IpAddr {
    Ipv4Addr::new(127, 0, 0, 2).into()
}

fn default_port() -> u16 {
    179
}
