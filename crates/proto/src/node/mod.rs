//! The composition of a node's machines.

use std::sync::Arc;

use inquest_check::Cluster;
use inquest_roster::{NodeId, SecretKey};

use inquest_store::{Folder, Shelf};

use crate::{Conduct, Machine, Now};

pub struct Config {
    pub me: NodeId,
    pub key: SecretKey,
    pub cluster: Arc<Cluster>,
    /// Fresh at each start: incarnations are drawn from it.
    pub seed: [u8; 32],
    pub conduct: Arc<dyn Conduct>,
}

/// A node's machines, one for each [`Role`](crate::Role).
pub struct Node {
    pub owner: Box<dyn Machine>,
    pub witness: Box<dyn Machine>,
    pub notary: Box<dyn Machine>,
    /// Every log that the node stores. It can be read at once, and from any thread.
    pub shelf: Shelf,
}

impl Node {
    pub fn start(_config: Config, _data: &Folder, _now: Now) -> std::io::Result<Self> {
        todo!()
    }
}
