//! Running a question here, and reading the logs through the gateway's [relay](crate::relay).
//!
//! That takes half of the CPU time of a proof, which both ends check. But each wave of reads crosses the
//! link to the gateway, so a distant client asks for a proof. So does one whose gateway or proxy has no relay.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use axum::http::{HeaderValue, Method, StatusCode, header};
use foldhash::HashSet;
use hyper_util::rt::TokioIo;
use inquest_check::{Evidence, Question};
use inquest_net::{Client, Outcome, RELAY_PROTOCOL, Tunnel};
use inquest_query::{AskError, Asker, Inquiry, Stage};
use inquest_roster::{Hash, SecretKey};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::SetOnce;
use tokio::time::timeout;

use super::{CONNECT_WAIT, Remote};

/// A question takes about a dozen round trips. At this length they take as long as a second check.
const NEAR: Duration = Duration::from_millis(8);
/// How long it tries for such a round trip, since either end may be busy for a moment.
const MEASURE_FOR: Duration = Duration::from_millis(100);
/// How long after a failed attempt the next is made.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(2);
const FLUSH_WAIT: Duration = Duration::from_millis(500);
/// Evidence is reported again once so many other pieces have been.
const MAX_REPORTED: usize = 4_096;

/// Connections to relays have one thread. In a runtime with more, each request would wake two.
static TUNNELS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut runtime = Builder::new_multi_thread();
    let runtime = runtime.worker_threads(1).thread_name("relay").enable_all().build();
    runtime.expect("the system can start a thread")
});

/// The latest attempt to reach the relay.
#[derive(Clone)]
pub(super) struct Attempt {
    /// None if it failed, with the time at which it ended.
    outcome: Arc<SetOnce<(Option<Arc<Relayed>>, Instant)>>,
    /// No question waits for an attempt that follows a failed one.
    is_awaited: bool,
}

struct Relayed {
    tunnel: Tunnel,
    asker: Asker,
    reported: Mutex<HashSet<Hash>>,
}

impl Remote {
    /// Begins to connect and to check a seal, so that the first question need not wait for that.
    pub fn prepare(&self) {
        self.attempt();
    }

    /// Waits a moment for the gateway to take what it has been told, before this process ends.
    pub async fn flush(&self) {
        let attempt = self.relay.lock().clone();
        if let Some(relayed) = attempt.and_then(|it| it.outcome.get()?.0.clone()) {
            let _best_effort = timeout(FLUSH_WAIT, relayed.tunnel.echo()).await;
        }
    }

    /// None if the gateway is to be asked for a proof.
    pub(super) async fn ask_relayed(
        &self,
        question: &Question,
        watch: impl FnMut(Stage),
    ) -> Option<Result<Inquiry, AskError>> {
        let Attempt { outcome, is_awaited } = self.attempt();
        let outcome = if is_awaited { outcome.wait().await } else { outcome.get()? };
        let Relayed { tunnel, asker, reported } = &**outcome.0.as_ref()?;
        asker.adopt(self.cluster().rosters()).await;
        let mut announced = tunnel.announce(question);
        // Without the connection, every log that is yet to be read would be a gap.
        let inquiry = tokio::select! {
            biased;
            () = tunnel.closed() => return None,
            inquiry = asker.ask_watched(question.clone(), watch) => inquiry,
        };
        self.adopt(asker.cluster());
        announced.outcome = inquiry.as_ref().map_or(Outcome::Refused, |it| Outcome::Answered {
            is_complete: it.answer.complete,
            names_a_liar: it.answer.names_a_liar(),
        });
        let found = inquiry.iter().flat_map(|it| &it.evidence);
        found.filter(|it| is_new(it, reported)).for_each(|it| tunnel.report(it.clone()));
        // A proof, or the gateway's refusal, tells why no seal passes here.
        let has_failed = tunnel.is_closed() || matches!(inquiry, Err(AskError::NoSeal));
        (!has_failed).then_some(inquiry)
    }

    /// The latest attempt, or a new one if that is due.
    fn attempt(&self) -> Attempt {
        let latest = &mut *self.relay.lock();
        let is_awaited = match latest.as_ref().map(|it| (it, it.outcome.get())) {
            None => true,
            Some((_, Some((Some(open), _)))) if open.tunnel.is_closed() => true,
            Some((_, Some((None, ended)))) if ended.elapsed() > TRY_AGAIN_AFTER => false,
            Some((attempt, _)) => return attempt.clone(),
        };
        let attempt = latest.insert(Attempt { outcome: Arc::default(), is_awaited });
        let (remote, outcome) = (self.clone(), attempt.outcome.clone());
        TUNNELS.spawn(async move {
            let relayed = timeout(CONNECT_WAIT, remote.connect()).await.ok().flatten();
            relayed.iter().for_each(|it| it.asker.prepare());
            let _first = outcome.set((relayed.map(Arc::new), Instant::now()));
        });
        attempt.clone()
    }

    async fn connect(&self) -> Option<Relayed> {
        let mut request = self.request(Method::GET, "/api/relay", Vec::new()).ok()?;
        let upgrade = [(header::CONNECTION, "upgrade"), (header::UPGRADE, RELAY_PROTOCOL)];
        request
            .headers_mut()
            .extend(upgrade.map(|(name, it)| (name, HeaderValue::from_static(it))));
        let reply = self.http.request(request).await.ok();
        let reply = reply.filter(|it| it.status() == StatusCode::SWITCHING_PROTOCOLS)?;
        let tunnel = Tunnel::open(TokioIo::new(hyper::upgrade::on(reply).await.ok()?));
        timeout(MEASURE_FOR, prompt_echo(&tunnel)).await.ok()??;
        let cluster = self.cluster();
        let client = Client::relayed(cluster.rosters().clone(), tunnel.clone());
        // The key would sign saved answers, which `Answered::save` does with the operator's.
        let asker = Asker::sharing(client, SecretKey::generate(), &cluster);
        let asker = asker.fitted_to(inquest_node::memory_bytes().unwrap_or(0));
        Some(Relayed { tunnel, asker, reported: Mutex::default() })
    }
}

/// Returns after the first round trip that shows the gateway to be near. None if the connection fails.
async fn prompt_echo(tunnel: &Tunnel) -> Option<()> {
    loop {
        let sent = Instant::now();
        tunnel.echo().await.then_some(())?;
        if sent.elapsed() <= NEAR {
            return Some(());
        }
    }
}

fn is_new(evidence: &Evidence, reported: &Mutex<HashSet<Hash>>) -> bool {
    let (name, reported) = (Hash::of_value("evidence", evidence), &mut *reported.lock());
    if reported.len() >= MAX_REPORTED {
        reported.clear();
    }
    reported.insert(name)
}
