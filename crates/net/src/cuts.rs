//! Notices the end of a short cut in the network.
//!
//! TCP doubles its wait between repeats, so a connection can stay silent for as long again as a cut has
//! lasted. That would take a link past its hold time. So a node that misses a heartbeat probes the path with
//! bare connections. If the first few get no answer and a later one does, the path was cut and is whole again.
//! The kernel answers for a peer that is only paused or busy, and then nothing is done.

use std::time::Duration;

use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// A heartbeat is overdue after this long, with the default hold time.
const SILENCE: Duration = Duration::from_secs(2);
const PROBE_PERIOD: Duration = Duration::from_millis(50);
/// It ends before TCP would repeat it.
const PROBE_TIMEOUT: Duration = Duration::from_millis(400);
/// They last until TCP gives up by itself.
const PROBES: u32 = 100;
/// If one of these gets an answer, any cut was so short that TCP's next repeat comes in time.
const EARLY_PROBES: u32 = 8;

/// Returns once a cut has ended that has held up a link. `heard` is told of each of the link's messages,
/// and a `probe` ends with any answer.
pub(crate) async fn mended<F>(heard: &Notify, probe: impl Fn() -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    heard.notified().await;
    loop {
        tokio::select! {
            biased;
            () = heard.notified() => {}
            () = mended_after_silence(&probe) => return,
        }
    }
}

async fn mended_after_silence<F>(probe: &impl Fn() -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    sleep(SILENCE).await;
    let mut probes = JoinSet::new();
    for number in 0..PROBES {
        let probe = probe();
        probes.spawn(async move { timeout(PROBE_TIMEOUT, probe).await.map(|()| number) });
        sleep(PROBE_PERIOD).await;
        match std::iter::from_fn(|| probes.try_join_next()).flatten().flatten().min() {
            Some(0..EARLY_PROBES) => break,
            Some(_) => return,
            None => {}
        }
    }
    drop(probes);
    std::future::pending().await
}
