//! Nodes that lie.

use std::sync::Arc;

use anyhow::Result;
use inquest_net::{Dir, Request, Response};
use inquest_node::{Desk, Hooks, Reply, Serving};
use inquest_roster::NodeId;
use inquest_rules::Pattern;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Stonewall,
}

impl Kind {
    pub const ALL: [Self; 1] = [Self::Stonewall];
}

impl std::str::FromStr for Kind {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Self::ALL.into_iter().find(|kind| kind.to_string() == text).ok_or("no such lie".into())
    }
}

impl std::fmt::Display for Kind {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("stonewall")
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lie {
    pub kind: Kind,
    pub about: Option<Pattern>,
    pub to: Option<NodeId>,
}

/// Honest until it is told a lie. Clones share their lies.
#[derive(Clone)]
pub struct Liar(Arc<Mutex<Vec<Lie>>>);

impl Liar {
    pub fn new(_dir: &Dir, _me: NodeId) -> Result<Self> {
        Ok(Self(Arc::default()))
    }

    pub fn tell(&self, lie: Lie) {
        self.0.lock().push(lie);
    }

    pub fn hooks(&self) -> Hooks {
        Hooks::default()
    }
}

impl Serving for Liar {
    fn reply(&self, _: &Desk, request: &Request, response: Response) -> Reply {
        match request {
            Request::Read(_) if !self.0.lock().is_empty() => Reply::Never,
            _ => Reply::Now(response),
        }
    }
}
