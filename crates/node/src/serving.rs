//! The seam through which every reply to an operator passes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use inquest_net::{Request, Response};
use inquest_roster::Rosters as Cluster; // Stand-in until it lands.
use inquest_roster::{NodeId, Signer};
use std::any::Any as Pages; // Stand-in until it lands.

pub trait Serving: Send + Sync {
    /// Decides what becomes of the response that a correct node gives. Must not block for long.
    fn reply(&self, desk: &Desk, request: &Request, response: Response) -> Reply;
}

/// Sends every response as it is.
pub struct Plainly;

impl Serving for Plainly {
    fn reply(&self, _: &Desk, _: &Request, response: Response) -> Reply {
        Reply::Now(response)
    }
}

pub enum Reply {
    Now(Response),
    After(Duration, Response),
    /// These bytes in place of an encoded response, whatever their length.
    Raw(Bytes),
    Never,
}

/// What a node answers operators from.
pub struct Desk {}

impl Desk {
    pub fn cluster(&self) -> Arc<Cluster> {
        todo!()
    }

    /// Signs under the node's present incarnation.
    pub fn signer(&self) -> Signer {
        todo!()
    }

    /// The stored pages of `owner`'s log, if the node owns or witnesses it.
    pub fn pages(&self, _owner: NodeId) -> Option<Arc<dyn Pages + Send>> {
        todo!()
    }
}
