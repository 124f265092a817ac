//! Holds answers back while witnesses look at what a rollback of the notaries has left of each log.
//!
//! A liar can get another past sealed at once. A witness that runs has published its old heads a few
//! seconds later, or else seen them sealed again.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use inquest_check::Certified;
use inquest_net::{Client, Request, Response};
use inquest_proto::SETTLING_MS;
use inquest_roster::Time;
use rand::seq::IndexedRandom;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout_at};

const SETTLING: Duration = Duration::from_millis(SETTLING_MS);
/// So many notaries are asked, and so many must say the same. Under a third of them lie.
const ASKED: usize = 6;
const AGREEING: usize = 3;
/// How long the first reply is waited for, and each further one.
const PATIENCE: Duration = Duration::from_secs(2);
const GRACE: Duration = Duration::from_millis(400);

/// The latest seal that the notaries were asked about, and when it may be used.
#[derive(Default)]
pub(crate) struct Settling(Mutex<Option<(Time, Instant)>>);

impl Settling {
    pub async fn wait(&self, client: &Client, seal: &Certified) {
        let mut last = self.0.lock().await;
        let until = match *last {
            Some((time, until)) if time >= seal.time() => until,
            _ => last.insert((seal.time(), Instant::now() + ask(client).await)).1,
        };
        drop(last);
        if until > Instant::now() {
            sleep_until(until).await;
        }
    }
}

/// How much longer to wait.
async fn ask(client: &Client) -> Duration {
    let call = async |notary| match client.call(notary, &Request::RollbackAge).await {
        Ok(Response::RollbackAge(age_ms)) => {
            Some(SETTLING.saturating_sub(age_ms.map_or(SETTLING, Duration::from_millis)))
        }
        _ => None,
    };
    let rosters = client.rosters();
    let asked = rosters.duties().notaries().choose_multiple(&mut rand::rng(), ASKED);
    let mut calls: FuturesUnordered<_> = asked.copied().map(call).collect();
    let (mut settled, mut waits, mut deadline) = (0, Vec::new(), Instant::now() + PATIENCE);
    while settled.max(waits.len()) < AGREEING
        && let Ok(Some(reply)) = timeout_at(deadline, calls.next()).await
    {
        deadline = reply.map_or(deadline, |_| Instant::now() + GRACE);
        settled += usize::from(reply == Some(Duration::ZERO));
        waits.extend(reply.filter(|wait| !wait.is_zero()));
    }
    let is_unsettled = waits.len() > settled;
    waits.into_iter().max().filter(|_| is_unsettled).unwrap_or_default()
}
