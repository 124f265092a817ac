//! The requests that a task waits for on its own thread.

use std::sync::Arc;
use std::time::{Duration, Instant};

use inquest_find::Call;
use inquest_net::Response;
use parking_lot::Mutex;
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::time::timeout;

use super::Fetcher;
use crate::read::{Served, read};

/// A job waits so for this long, and for half of its time since. Its other sources then get their turn.
const PATIENCE: Duration = Duration::from_secs(1);

impl Fetcher {
    pub(super) fn blocking_call(self) -> Call {
        let (runtime, began) = (Handle::current(), Instant::now());
        let waited = Mutex::new(Duration::ZERO);
        Arc::new(move |source, request| {
            let left = (PATIENCE + began.elapsed() / 2).checked_sub(*waited.lock());
            let left = left.filter(|_| runtime.runtime_flavor() == RuntimeFlavor::MultiThread)?;
            self.lane.set_large();
            drop(self.gate.try_read().ok()?);
            let (asked, client) = (Instant::now(), self.sources.client().clone());
            let reply = async { timeout(left, read(client, source, request, Vec::new())).await };
            let reply = tokio::task::block_in_place(|| runtime.block_on(reply));
            *waited.lock() += asked.elapsed();
            let Served::Pages(exchange) = reply.ok()?.1.ok()? else { return None };
            self.note_received(exchange.bytes);
            if let Ok(Response::Read(reply)) = exchange.open() { Some(*reply) } else { None }
        })
    }
}
