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

/// A heartbeat is overdue after a third of the hold time. With a long one, the path is probed before that.
const LONGEST_SILENCE: Duration = Duration::from_secs(2);
const PROBE_PERIOD: Duration = Duration::from_millis(50);
/// It ends before TCP would repeat it.
const PROBE_TIMEOUT: Duration = Duration::from_millis(400);
/// They last until TCP gives up by itself.
const PROBES: u32 = 100;
/// If one of these gets an answer, any cut was so short that TCP's next repeat comes in time.
const EARLY_PROBES: u32 = 8;

/// Returns once a cut has ended that has held up a link. `heard` is told of each of the link's messages,
/// and a `probe` ends with any answer.
pub(crate) async fn mended<F>(heard: &Notify, hold_ms: impl Fn() -> u64, probe: impl Fn() -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    heard.notified().await;
    loop {
        tokio::select! {
            biased;
            () = heard.notified() => {}
            () = mended_after_silence(hold_ms(), &probe) => return,
        }
    }
}

async fn mended_after_silence<F>(hold_ms: u64, probe: &impl Fn() -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    sleep(LONGEST_SILENCE.min(Duration::from_millis(hold_ms / 3))).await;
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

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// The cut begins just after a heartbeat. TCP repeats the next one after 0.2, 0.6, 1.4 s and so on.
    #[tokio::test(start_paused = true)]
    async fn the_end_of_a_cut_is_noticed_unless_tcp_repeats_within_the_hold_time() {
        for hold_ms in [3_000, 4_000, 5_000, 6_000] {
            let heartbeat_ms = hold_ms / 6;
            let repeats = (1..6).map(|count| heartbeat_ms + 200 * ((1 << count) - 1));
            let last_in_time = repeats.take_while(|&ms| ms < hold_ms).last().unwrap();
            for cut_ms in (last_in_time..=hold_ms - heartbeat_ms).step_by(100) {
                let (heard, end) = (Notify::new(), Instant::now() + Duration::from_millis(cut_ms));
                let probe = || async move {
                    if Instant::now() < end {
                        std::future::pending().await
                    }
                };
                heard.notify_one();
                let noticed =
                    timeout(Duration::from_millis(cut_ms + 200), mended(&heard, || hold_ms, probe));
                assert!(
                    noticed.await.is_ok(),
                    "a cut of {cut_ms} ms, with a hold time of {hold_ms}"
                );
            }
        }
    }
}
