//! How one node is set up.

use std::net::SocketAddr;
use std::path::PathBuf;

use inquest_net::Dir;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Config {
    /// The node's name in the roster.
    pub name: String,
    pub roster: PathBuf,
    pub key: PathBuf,
    pub data: PathBuf,
    /// Where to listen, if not at the roster's address.
    pub listen: Option<SocketAddr>,
    /// The Unix socket of the application stream.
    pub socket: Option<PathBuf>,
    /// Where to serve `/metrics` and `/ready`.
    pub metrics: Option<SocketAddr>,
}

impl Config {
    /// The node `name` with its files where `dir` lays them out, and no metrics.
    pub fn in_dir(dir: &Dir, name: &str) -> Self {
        Self {
            name: name.to_owned(),
            roster: dir.roster_path(),
            key: dir.key_path(name),
            data: dir.data_path(name),
            listen: None,
            socket: Some(dir.socket_path(name)),
            metrics: None,
        }
    }
}
