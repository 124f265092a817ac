//! What "now" means in a question.
//!
//! Logs are dated by the cluster's time, which can be ahead of the asker's clock. A question about
//! the present must still cover every write that was confirmed before it was asked.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use inquest_check::{Certified, Refused};
use inquest_net::{Request, Response};
use inquest_roster::{NodeId, Time};
use tokio::time::{Instant, sleep, timeout};

use crate::asker::SEAL_WAIT;
use crate::seals::MAX_LOG_LEAD_MS;
use crate::{AskError, Asker};

/// How long a node has to say its time. The horizon takes longer than this to reach the present.
const PATIENCE: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(100);

impl Asker {
    /// A time at or after every write that `node` has confirmed or, with no node, that any node has.
    pub async fn present(&self, node: Option<NodeId>) -> Result<Time, AskError> {
        let Some(node) = node else {
            let cluster = self.cluster();
            let ask = async |node| Some((node, self.log_time(node).await?));
            let calls: FuturesUnordered<_> = cluster.roster().active().map(ask).collect();
            let times: Vec<_> = calls.filter_map(std::future::ready).collect().await;
            let seal = self.seal_known_to(&times).await?;
            // A write is confirmed only once it is sealed, so its row speaks for a silent node.
            let sealed = seal.rows().map(|row| row.head.body.closed);
            let times = times.into_iter().map(|(_, time)| time).chain(sealed);
            let credible = times.filter(|&it| it <= latest_date(seal.time()));
            return Ok(credible.fold(seal.time(), Time::max));
        };
        let said = self.log_time(node).await;
        let seal = self.seal_known_to(said.map(|time| (node, time)).as_slice()).await?;
        match said {
            Some(said) if said <= latest_date(seal.time()) => Ok(said.max(seal.time())),
            // Its log ends before the seal's time, so the answer will have a gap.
            None if seal.is_overdue(node) => Ok(seal.time()),
            _ => {
                let bound = latest_date(self.seal_made_after(&seal, said).await?.time());
                Ok(said.map_or(bound, |said| said.min(bound)))
            }
        }
    }

    /// The newest seal. One that looks fresh may be from a notary that is cut off, so the nodes whose
    /// logs are too far past it may prove a later one.
    async fn seal_known_to(&self, times: &[(NodeId, Time)]) -> Result<Certified, AskError> {
        let seal = self.seal().await?;
        let ahead = times.iter().filter(|(_, time)| *time > latest_date(seal.time()));
        match self.seen_by(ahead.map(|&(node, _)| node).collect(), Some(&seal)).await {
            Some(seen) => self.seal_from(seen).await,
            None => Ok(seal),
        }
    }

    async fn log_time(&self, node: NodeId) -> Option<Time> {
        match timeout(PATIENCE, self.client().call(node, &Request::LogTime)).await {
            Ok(Ok(Response::LogTime(time))) => Some(time),
            _ => None,
        }
    }

    /// The next seal may have been dated already, so this waits for the one after.
    async fn seal_made_after(
        &self,
        known: &Certified,
        said: Option<Time>,
    ) -> Result<Certified, AskError> {
        let deadline = Instant::now() + SEAL_WAIT;
        loop {
            let seal = self.seal().await?;
            if seal.height() > known.height() + 1 {
                return Ok(seal);
            } else if Instant::now() >= deadline {
                let asked = said.unwrap_or_else(Time::now).max(seal.time());
                let refused = Refused::TooNew { asked, horizon: seal.horizon() };
                return Err(AskError::Refused { refused, stalled: true });
            }
            sleep(POLL).await;
        }
    }
}

fn latest_date(sealed: Time) -> Time {
    sealed.plus_ms(MAX_LOG_LEAD_MS)
}
