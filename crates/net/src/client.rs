//! An operator's calls to nodes.

use std::time::Duration;

use inquest_roster::{NodeId, Rosters, SecretKey};

use crate::{Refusal, Request, Response};

/// Calls nodes over one warm connection each. Cheap to clone; clones share the connections.
#[derive(Clone)]
pub struct Client {}

#[derive(Clone, Copy, Debug, Default)]
pub struct ClientOptions {
    /// Added to every round trip, handshakes included, to measure a wide network on one machine.
    pub round_trip: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error("unreachable: {0}")]
    Unreachable(String),
    #[error("sent a reply that cannot be read")]
    Garbled,
    #[error(transparent)]
    Refused(Refusal),
}

#[allow(unused_variables)]
impl Client {
    pub fn new(rosters: Rosters, key: SecretKey) -> Self {
        Self::with_options(rosters, key, ClientOptions::default())
    }

    pub fn with_options(rosters: Rosters, key: SecretKey, options: ClientOptions) -> Self {
        todo!()
    }

    /// Fails at once for a node that is down, but waits for a slow one as long as the caller does.
    /// Dropping the future cancels the call.
    pub async fn call(&self, node: NodeId, request: &Request) -> Result<Response, CallError> {
        Ok(self.call_counted(node, request).await?.0)
    }

    /// Like [`Client::call`], with the bytes moved both ways.
    pub async fn call_counted(
        &self,
        node: NodeId,
        request: &Request,
    ) -> Result<(Response, usize), CallError> {
        todo!()
    }

    /// Starts connecting, so that a later call does not wait for the handshake.
    pub fn warm(&self, node: NodeId) {
        todo!()
    }

    /// Whether the last connection to `node`, or attempt at one, failed in the last few seconds.
    pub fn lately_failed(&self, node: NodeId) -> bool {
        todo!()
    }

    pub fn rosters(&self) -> Rosters {
        todo!()
    }

    /// Asks `node` for roster versions that this client lacks, and adopts them if the root signed
    /// them. Returns the longer chain, if there is one.
    pub async fn refresh_rosters(&self, node: NodeId) -> Result<Option<Rosters>, CallError> {
        todo!()
    }
}
