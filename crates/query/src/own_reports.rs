//! What each node says of itself: its clock, the copies of its log, and the seals that it has seen.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use inquest_net::{ArchiveReport, CallError, Refusal, Request, Response};
use inquest_roster::{NodeId, Time};
use inquest_seal::{Halt, Sealing};
use tokio::time::{Instant, timeout, timeout_at};

use crate::Asker;
use crate::rollbacks::{brief_sealing_at, sealing_at};

const PATIENCE: Duration = Duration::from_secs(2);
/// How long each further reply is waited for, once most nodes have given one.
const GRACE: Duration = Duration::from_millis(150);
/// Most retired machines are gone, and must not make every `status` slow.
const RETIRED_PATIENCE: Duration = Duration::from_millis(500);
const MAX_REASON_CHARS: usize = 300;

pub(crate) struct OwnReport {
    /// The least skew that explains the reply, so that a slow one does not look like a wrong clock.
    /// A clock that is ahead is positive.
    pub skew_ms: i64,
    /// The witnesses that have all of its log. None unless it is recording.
    pub whole_copies: Option<Vec<NodeId>>,
    pub sealing: Sealing,
    /// Why it is not recording.
    pub obstacle: Option<String>,
    /// See [`Response::Trouble`].
    pub trouble: Option<String>,
    pub archive: ArchiveReport,
}

impl Asker {
    /// For the active nodes that reply.
    pub(crate) async fn own_reports(&self) -> BTreeMap<NodeId, OwnReport> {
        let cluster = self.cluster();
        let mut calls: FuturesUnordered<_> =
            cluster.roster().active().map(|node| self.own_report(node)).collect();
        let (asked, latest) = (calls.len(), Instant::now() + PATIENCE);
        let (mut reports, mut deadline) = (BTreeMap::new(), latest);
        while let Ok(Some(report)) = timeout_at(deadline, calls.next()).await {
            reports.extend(report);
            if 2 * calls.len() < asked {
                deadline = latest.min(Instant::now() + GRACE);
            }
        }
        reports
    }

    /// Adds the seals that notaries have seen, if those show whether another that awaits a table is only behind.
    pub(crate) async fn add_seen_seals(&self, reports: &mut BTreeMap<NodeId, OwnReport>) {
        let awaits = |it: &OwnReport| matches!(it.sealing.halt, Some(Halt::AwaitsTable { .. }));
        if self.has_fresh_seal() || !reports.values().any(awaits) {
            return;
        }
        let cluster = self.cluster();
        let mut calls = Vec::new();
        for (&node, report) in reports.iter_mut() {
            if !cluster.rosters().duties().is_notary(node) {
                continue;
            }
            let sealing = timeout(PATIENCE, sealing_at(self.client(), node));
            calls.push(
                sealing.map(|it| report.sealing.seen = it.ok().flatten().and_then(|it| it.seen)),
            );
        }
        join_all(calls).await;
    }

    /// A retired node that still runs may have the only disk that has survived a rollback.
    pub(crate) async fn sealing_at_retired(&self) -> Vec<(NodeId, Sealing)> {
        let cluster = self.cluster();
        let retired = cluster
            .roster()
            .members()
            .map(|(node, _)| node)
            .filter(|&it| cluster.roster().is_retired(it));
        let ask = async |node| {
            Some((
                node,
                timeout(RETIRED_PATIENCE, brief_sealing_at(self.client(), node)).await.ok()??,
            ))
        };
        join_all(retired.map(ask)).await.into_iter().flatten().collect()
    }

    async fn own_report(&self, node: NodeId) -> Option<(NodeId, OwnReport)> {
        let asked = Time::now();
        let status = async { (self.client().call(node, &Request::Status).await, Time::now()) };
        let ((status, replied), sealing, obstacle, trouble, archive) = tokio::join!(
            status,
            brief_sealing_at(self.client(), node),
            self.obstacle(node),
            self.trouble(node),
            self.archive_report(node)
        );
        let Ok(Response::Status(status)) = status else { return None };
        let nearest = status.clock.max(asked).min(replied);
        let skew_ms = i64::try_from(status.clock.0).ok()?.saturating_sub_unsigned(nearest.0);
        let whole_copies = status.recording.then_some(status.holders);
        Some((
            node,
            OwnReport {
                skew_ms,
                whole_copies,
                sealing: sealing.unwrap_or_default(),
                obstacle,
                trouble,
                archive: archive.unwrap_or_default(),
            },
        ))
    }

    async fn obstacle(&self, node: NodeId) -> Option<String> {
        let reply = self.client().call(node, &Request::LogTime).await;
        let Err(CallError::Refused(Refusal::NotRecording(why))) = reply else { return None };
        Some(brief(&why))
    }

    async fn trouble(&self, node: NodeId) -> Option<String> {
        let reply = self.client().call(node, &Request::Trouble).await;
        let Ok(Response::Trouble(why)) = reply else { return None };
        Some(brief(&why?))
    }

    async fn archive_report(&self, node: NodeId) -> Option<ArchiveReport> {
        self.cluster().rosters().archive()?;
        let reply = self.client().call(node, &Request::Archive).await;
        let Ok(Response::Archive(report)) = reply else { return None };
        Some(ArchiveReport { trouble: report.trouble.as_deref().map(brief), ..report })
    }
}

fn brief(reason: &str) -> String {
    reason.chars().filter(|it| !it.is_control()).take(MAX_REASON_CHARS).collect()
}
