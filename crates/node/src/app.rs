//! An application's handle on its node: inputs and choices in, changes out.

use std::sync::Arc;

use inquest_net::{Change, Refusal, Written};
use inquest_roster::Rosters as Cluster; // Stand-in until it lands.
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{TableId, Tuple};

/// Cheap to clone. Its futures run on any tokio runtime.
#[derive(Clone)]
pub struct App {}

/// Who gave a batch of changes, and why. Logged with each.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Author {
    pub who: String,
    pub why: String,
}

#[derive(Clone, Debug)]
pub struct Applied {
    pub written: Written,
    /// The changes that the rules turned down, by their place in the batch. The rest were made.
    pub rejected: Vec<(usize, String)>,
}

/// One event of a table that the application follows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Changed {
    pub position: Position,
    pub time: Time,
    /// The key alone unless `present`.
    pub tuple: Tuple,
    pub present: bool,
}

#[derive(Clone, Debug)]
pub enum Update {
    /// All that stands in the followed tables: forget everything earlier. It comes first, and again
    /// if the subscriber falls too far behind.
    State(Vec<Changed>),
    Changes(Vec<Changed>),
}

pub struct Subscription {}

#[allow(unused_variables)]
impl App {
    pub fn node(&self) -> NodeId {
        todo!()
    }

    /// The roster and programs as they are now.
    pub fn cluster(&self) -> Arc<Cluster> {
        todo!()
    }

    /// The same as [`Request::Status`](inquest_net::Request::Status) gives. Cheap.
    pub fn status(&self) -> inquest_net::Status {
        todo!()
    }

    /// Waits until the node records.
    pub async fn recording(&self) {
        todo!()
    }

    /// Logs `changes` in order, each as a step. Waits only for this node's own recorder, never for
    /// a peer, so it returns in a partition too.
    pub async fn apply(
        &self,
        changes: Vec<Change>,
        author: Option<Author>,
    ) -> Result<Applied, Refusal> {
        todo!()
    }

    /// Waits until witnesses hold the log up to `written`. With `hurry`, the node closes its block
    /// early for it.
    pub async fn confirmed(&self, written: Written, hurry: bool) -> Result<(), Refusal> {
        todo!()
    }

    /// Follows `tables`: derived tuples, beliefs, inputs and choices, but not outgoing messages.
    pub fn subscribe(&self, tables: &[TableId]) -> Subscription {
        todo!()
    }
}

impl Subscription {
    /// `None` once the node has stopped. Cancel-safe.
    pub async fn next(&mut self) -> Option<Update> {
        todo!()
    }
}
