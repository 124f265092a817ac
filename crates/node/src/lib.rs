//! Sockets, disks and timers around the state machines.

mod app;
mod config;
mod serving;

pub use app::{App, Applied, Author, Changed, Subscription, Update};
pub use config::Config;
pub use serving::{Desk, Plainly, Reply, Serving};

use std::sync::Arc;

/// Runs a node until it fails or the process is told to stop.
pub fn run(config: Config) -> anyhow::Result<()> {
    start(config, Hooks::default())?.wait()
}

/// Starts a node on threads of its own. Returns once it listens; recording begins a seal later.
pub fn start(_config: Config, _hooks: Hooks) -> anyhow::Result<Node> {
    todo!()
}

/// Where a program that embeds a node can change what it does. The default changes nothing.
pub struct Hooks {
    pub serving: Arc<dyn Serving>,
}

impl Default for Hooks {
    fn default() -> Self {
        Self { serving: Arc::new(Plainly) }
    }
}

/// A running node. Dropping it stops the node.
pub struct Node {}

impl Node {
    pub fn app(&self) -> App {
        todo!()
    }

    /// The node's network thread, for light tasks that never block.
    pub fn runtime(&self) -> &tokio::runtime::Handle {
        todo!()
    }

    /// Blocks until the node fails, or the process gets SIGTERM or SIGINT.
    pub fn wait(self) -> anyhow::Result<()> {
        todo!()
    }
}
