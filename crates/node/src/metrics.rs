//! What a node reports to its monitoring.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use inquest_check::FaultKind;
use inquest_proto::Phase;
use inquest_roster::Time;
use inquest_rules::Observed;
use itertools::Itertools;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::board::Board;
use crate::gauges::Gauges;
use crate::monitor::{self, Monitored, Page};
use crate::{App, Update};

/// A notary whose log has not been sealed for this long is taken to be down. So the margin is
/// negative once sealing has stopped.
const NOTARY_SILENCE_MS: u64 = 10_000;
const MAX_CONNECTIONS: usize = 64;
const MAX_REQUEST_BYTES: usize = 64 << 10;
/// For the request and its answer together.
const CONNECTION_TIME: Duration = Duration::from_secs(10);

/// Each connection gets one request answered. The oldest gives way, so idle ones block no scraper.
pub(crate) async fn serve(process: Arc<impl Monitored>, mut listener: TcpListener) {
    let service = TowerToHyperService::new(monitor::routes(process));
    let mut open = VecDeque::<JoinHandle<_>>::new();
    loop {
        let (stream, _) = Listener::accept(&mut listener).await;
        open.retain(|task| !task.is_finished());
        if open.len() == MAX_CONNECTIONS {
            open.pop_front().inspect(JoinHandle::abort);
        }
        let connection = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MAX_REQUEST_BYTES)
            .serve_connection(TokioIo::new(stream), service.clone());
        open.push_back(tokio::spawn(timeout(CONNECTION_TIME, connection)));
    }
}

impl Monitored for Gauges {
    fn readiness(&self) -> Result<&'static str, String> {
        self.board.unreadiness().map_or(Ok("recording"), Err)
    }

    fn measure(&self, page: &mut Page) {
        own_log(&self.board, page);
        feeds(&self.board, page);
        cluster(self, page);
        machine(self, page);
        self.board.archiving.measure(page);
    }
}

/// A feed that ran before this start counts as behind since the start, until it is heard from.
pub(crate) async fn recall_feeds(app: App) {
    let cluster = app.cluster();
    let tables = cluster.latest_program().tables().iter();
    let feeds =
        tables.filter(|it| it.observed == Some(Observed::Lease)).map(|it| it.id).collect_vec();
    if !feeds.is_empty()
        && let Some(Update::State(leases)) = app.subscribe(&feeds).next().await
    {
        for lease in leases {
            app.board().leases.lock().entry(lease.tuple.table()).or_insert(app.board().started);
        }
    }
}

fn feeds(board: &Board, page: &mut Page) {
    let oldest = board.leases.lock().values().copied().min();
    let lag_s = oldest.map_or(0.0, |oldest| Time::now().ms_since(oldest) as f64 / 1e3);
    page.add("feed_lag_seconds", "How far the slowest feed is behind", lag_s);
}

fn own_log(board: &Board, page: &mut Page) {
    let status = board.status.borrow().clone();
    let lacks_own = board.refilling.lock().as_ref().is_some_and(|logs| logs.contains(&board.me));
    let missing = board.cluster().rosters().duties().missing_copies(board.me, &status.holders)
        + usize::from(lacks_own);
    let unconfirmed = status.blocks.saturating_sub(status.confirmed_blocks);
    let counters = status.counters;
    page.add(
        "recording",
        "1 if the node takes inputs",
        u8::from(status.phase == Phase::Recording && !board.is_stalled()),
    );
    page.add("events_total", "Events in the node's log", status.events);
    page.add("blocks_total", "Blocks in the node's log", status.blocks);
    page.add("unconfirmed_blocks", "Blocks that too few witnesses hold", unconfirmed);
    page.add("missing_copies", "How many whole copies the log is short of", missing);
    let adopted = board.keeping.lock().missing_adopted_copies;
    page.add("missing_adopted_copies", "The same for logs of gone owners that it keeps", adopted);
    page.add("incoming_links", "Peers whose messages may stand", status.incoming_links);
    page.add("unacknowledged_messages", "Messages awaiting a peer's word", status.unacknowledged);
    page.add(
        "most_standing_bytes",
        "The most that stands from one peer",
        status.most_standing_bytes,
    );
    page.add("state_percent", "How close the state is to its limit", status.state_percent);
    page.add("link_resets_total", "Links reset, retracting their beliefs", counters.resets);
    page.add("rejected_batches_total", "Batches no correct peer sends", counters.batches_rejected);
    page.add("journal_syncs_total", "Syncs of the journal", counters.journal_syncs);
    let offset = status.clock_offset_ms as f64 / 1e3;
    page.add("clock_offset_seconds", "Log time minus this machine's clock", offset);
}

fn cluster(gauges: &Gauges, page: &mut Page) {
    let (cluster, status) = (gauges.board.cluster(), gauges.board.status.borrow().clone());
    page.add("roster_version", "The latest roster version here", cluster.roster().version);
    page.add("seal_height", "The latest seal that the node has heard of", status.seal_height);
    let now = Time(Time::now().0.saturating_add_signed(status.clock_offset_ms));
    if status.horizon > Time(0) {
        let lag = now.ms_since(status.horizon) as f64 / 1e3;
        page.add("horizon_lag_seconds", "How far that seal's horizon is behind now", lag);
    }
    let duties = cluster.rosters().duties();
    let seal = gauges.board.seal.borrow().clone().filter(|_| duties.is_notary(gauges.board.me));
    if let Some(seal) = seal {
        let since = seal.time().max(now).minus_ms(NOTARY_SILENCE_MS);
        let (voters, at) = (gauges.board.voters.lock(), Instant::now());
        let voting = duties.notaries().iter().filter(|&&notary| !voters.abstains(notary, at));
        let rows = voting.filter_map(|&notary| seal.row(notary));
        let up = rows.filter(|row| row.head.body.closed >= since).count();
        let margin = up as i64 - duties.quorum() as i64;
        page.add("quorum_margin", "Notaries that can still fail before sealing stops", margin);
    }
    let nodes_with = |kind| gauges.faults.nodes_with(kind, &cluster);
    page.add("liars", "Active nodes proven to have lied", nodes_with(FaultKind::Lied).len());
    let mut lost = nodes_with(FaultKind::LostData);
    lost.extend(cluster.rosters().doubts().iter().map(|doubt| doubt.node));
    if let Some(seal) = &*gauges.board.seal.borrow() {
        lost.extend(seal.rows().filter(|row| !row.lost.is_empty()).map(|row| row.head.signer));
    }
    page.add("nodes_with_lost_data", "Nodes that have lost data, or may have", lost.len());
}

fn machine(gauges: &Gauges, page: &mut Page) {
    let traffic = gauges.mesh.traffic();
    page.add("connections", "Connections to other nodes", traffic.connections.load(Relaxed));
    page.add("sent_bytes_total", "Bytes sent", traffic.bytes_sent.load(Relaxed));
    page.add("received_bytes_total", "Bytes received", traffic.bytes_received.load(Relaxed));
    let dropped = traffic.dropped.load(Relaxed);
    page.add("dropped_messages_total", "Messages that met a full queue", dropped);
    let footprint = gauges.footprint();
    page.add("state_bytes", "Roughly the memory of the node's own state", footprint.state_bytes);
    page.add("replay_bytes", "The same for the logs that it witnesses", footprint.replay_bytes);
    page.add("cached_bytes", "The memory of decoded pages", footprint.cached_bytes);
    page.add(
        "unreplayed_blocks",
        "Copied blocks that wait for replay",
        footprint.unreplayed_blocks,
    );
    let replays = *gauges.board.replays.lock();
    page.add(
        "replayed_spans_total",
        "Spans of others' logs, drawn and replayed",
        replays.replayed_spans,
    );
    page.add("missed_spans_total", "Those that were not replayed whole", replays.missed_spans);
    if let Ok(disk) = rustix::fs::statvfs(&gauges.data_path) {
        let free = disk.f_bavail.saturating_mul(disk.f_frsize);
        page.add("disk_free_bytes", "Free space on the data folder's disk", free);
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;

    struct Ready;

    impl Monitored for Ready {
        fn readiness(&self) -> Result<&'static str, String> {
            Ok("recording")
        }

        fn measure(&self, _: &mut Page) {}
    }

    #[tokio::test]
    async fn clients_that_never_finish_a_request_block_no_other_and_are_cut_off() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve(Arc::new(Ready), listener));
        let send = async |request: &str| {
            let mut stream = TcpStream::connect(address).await.unwrap();
            stream.write_all(request.as_bytes()).await.unwrap();
            stream
        };
        let mut idle = Vec::new();
        for _ in 0..MAX_CONNECTIONS + 10 {
            idle.push(send("GET /ready HTTP/1.1\r\n").await);
        }
        let mut answer = String::new();
        send("GET /ready HTTP/1.1\r\n\r\n").await.read_to_string(&mut answer).await.unwrap();
        assert!(answer.ends_with("recording\n"), "{answer}");

        tokio::time::pause();
        tokio::time::advance(CONNECTION_TIME * 2).await;
        tokio::time::resume();
        for mut stream in idle {
            let read = timeout(CONNECTION_TIME / 2, stream.read(&mut [0])).await.unwrap();
            assert_eq!(read.unwrap_or(0), 0);
        }
    }
}
