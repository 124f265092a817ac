//! `inquest status`: the latest seal, and every fault that the notaries can prove.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use inquest_check::answer::Accusation;
use inquest_check::seal::{Excerpt, Header, LossKind, Row};
use inquest_check::{Certified, Cluster, Evidence, FaultKind, KnownLie, LostSpan, lost_spans};
use inquest_net::{Request, Response};
use inquest_roster::{COPIES, NodeId, Standing, Time};
use inquest_seal::{Halt, Rollback, Sealing};
use itertools::Itertools;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use crate::rollbacks::{Testimony, skipped_at};
use crate::{ArchiveStatus, AskError, Asker};

/// How many notaries are asked for evidence. Liars are under a third of them.
const ASKED: usize = 10;
const PATIENCE: Duration = Duration::from_secs(2);
/// How long the rest are waited for, once more than a third have replied.
const GRACE: Duration = Duration::from_millis(150);
const MAX_PAGES_OF_EVIDENCE: usize = 256;
pub const STALE_MS: u64 = 10_000;
const SKEWED_MS: u64 = 1_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fleet {
    pub horizon: String,
    /// How far the horizon is behind the asker's clock, and how far ahead of it. One of them is 0.
    pub horizon_lag_ms: u64,
    pub horizon_lead_ms: u64,
    pub horizon_state: HorizonState,
    pub seal_height: u64,
    /// The earlier seal that the rest is from, while only nodes have that one, and not its table.
    /// It is 0 if no notary has any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub table_height: Option<u64>,
    pub roster_version: u32,
    /// The earlier version that the seals go by, while they have yet to take up that one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version_in_force: Option<u32>,
    /// The fleet's total of sealed events, on each node's own word.
    pub events: u64,
    /// The active nodes that the horizon has moved on without.
    pub overdue: Vec<String>,
    /// Why those are not recording, and why any notary cannot vote, on their own word.
    pub waiting: BTreeMap<String, String>,
    /// The nodes that sealed something more than 10 s late in the last hour.
    pub late: Vec<String>,
    /// The nodes whose clocks are a second or more from the asker's.
    pub skewed: Vec<String>,
    /// The active nodes that did not serve their own sealed log just now.
    pub not_serving: Vec<String>,
    /// The nodes whose logs have too few whole copies, on their own word or their keepers'.
    #[serde(default)]
    pub short_of_copies: Vec<String>,
    /// The feeds that have stopped, or are behind.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lapsed_feeds: Vec<crate::LapsedFeed>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<ArchiveStatus>,
    /// Whether enough notaries replied for one to be correct. If not, more faults may be proven.
    pub faults_complete: bool,
    /// One for each node and kind of fault, under the key that the node has now.
    pub faults: Vec<Accusation>,
    /// The spans within the retention in which a log may lack writes.
    #[serde(default)]
    pub lost: Vec<Lost>,
    /// The nodes of those spans, unless `faults` names them for lost data.
    #[serde(default)]
    pub cut_short: Vec<String>,
    /// The keys that two histories have written, in an order that nothing proves.
    #[serde(default)]
    pub conflicts: Vec<crate::NodeConflicts>,
    /// Why an operator should run `inquest recover`.
    #[serde(default)]
    pub needs_recovery: Option<String>,
    /// The evidence for each of `faults`.
    #[serde(skip)]
    pub evidence: Vec<Evidence>,
    /// The same for keys that have been replaced, as when a rebuilt machine was readmitted.
    pub former_faults: Vec<Accusation>,
    #[serde(skip)]
    pub former_evidence: Vec<Evidence>,
    pub nodes: Vec<NodeStatus>,
}

/// The log is whole up to and with `from`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lost {
    pub node: String,
    pub from: String,
    pub until: String,
}

/// How the horizon stands to the asker's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HorizonState {
    #[default]
    Current,
    /// Further behind than a quorum of notaries lets it fall.
    Stale,
    Ahead,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub standing: Standing,
    pub notary: bool,
    pub witnesses: Vec<String>,
    pub sealed_until: Option<String>,
    pub events: u64,
    /// How far the machine's clock is ahead of the asker's, on its own word. None if it is silent.
    pub clock_skew_ms: Option<i64>,
}

impl Fleet {
    fn with_horizon(latest: &Header, roster_version: u32) -> Self {
        let now = Time::now();
        let (lag_ms, lead_ms) = (now.ms_since(latest.horizon), latest.horizon.ms_since(now));
        Self {
            horizon: latest.horizon.to_string(),
            horizon_lag_ms: lag_ms,
            horizon_lead_ms: lead_ms,
            horizon_state: match (lag_ms > STALE_MS, lead_ms > 0) {
                (true, _) => HorizonState::Stale,
                (_, true) => HorizonState::Ahead,
                _ => HorizonState::Current,
            },
            seal_height: latest.height,
            roster_version,
            version_in_force: Some(latest.next_roster_version).filter(|&it| it < roster_version),
            ..Self::default()
        }
    }
}

impl Asker {
    pub async fn status(&self) -> Result<Fleet, AskError> {
        let sealed = async {
            let seal = self.seal().await?;
            let asked = tokio::join!(self.unserved(&seal), self.seen_after(Some(&seal)));
            Ok::<_, AskError>((asked, seal))
        };
        let (sealed, (offered, faults_complete), mut reports, retired, rollbacks) = tokio::join!(
            sealed,
            self.offered_evidence(),
            self.own_reports(),
            self.sealing_at_retired(),
            self.rollbacks()
        );
        self.add_seen_seals(&mut reports).await;
        let cluster = self.cluster();
        let roster = cluster.roster();
        // A retired node has no vote to withhold.
        let retired = retired.into_iter().map(|(node, it)| (node, Sealing { halt: None, ..it }));
        let sealing = reports
            .iter()
            .map(|(&node, it)| (node, it.sealing.clone()))
            .chain(retired)
            .collect_vec();
        let is_overdue = |node| sealed.as_ref().map_or(true, |(_, seal)| seal.is_overdue(node));
        let waiting = reports
            .iter()
            .filter_map(|(&node, it)| {
                let obstacle = it.obstacle.as_ref().filter(|_| is_overdue(node));
                Some((roster.name(node), obstacle.or(it.trouble.as_ref())?.clone()))
            })
            .collect();
        let ((unserved, later), seal) = match sealed {
            Ok(sealed) => sealed,
            Err(error) => {
                let archive = ArchiveStatus::of(cluster.rosters(), &reports);
                let fleet = self.status_without_table(&sealing, waiting).await;
                return fleet.map(|it| Fleet { archive, ..it }).ok_or(error);
            }
        };
        let skews: BTreeMap<_, _> = reports.iter().map(|(&node, it)| (node, it.skew_ms)).collect();
        let (mut current, mut former) = (BTreeMap::new(), BTreeMap::new());
        let (mut listed, mut logged) = (Vec::new(), Vec::new());
        for evidence in offered.into_iter().unique_by(inquest_roster::encode) {
            if let Ok(fault) = evidence.verify(&cluster) {
                let accusation = Accusation::of(&fault, roster);
                let is_former = evidence.is_under_former_key(&cluster);
                listed.extend(evidence.lost_span().map(|span| (fault.node, span)));
                logged.extend(evidence.logged_loss().map(|span| (fault.node, span)));
                let proven = if is_former { &mut former } else { &mut current };
                proven.entry((fault.node, fault.kind)).or_insert((accusation, evidence));
            }
        }
        let ends = cluster.rosters().doubts().iter().map(|it| (it.node, it.until));
        let ends = ends.chain(listed.iter().map(|(node, span)| (*node, span.until)));
        let mut admitted = ends.map(|(node, end)| (node, end..=end)).collect_vec();
        for row in seal.rows() {
            let blocks = row.lost.iter().filter(|loss| loss.kind == LossKind::Blocks);
            admitted
                .extend(blocks.map(|loss| (row.head.signer, loss.from.plus_ms(1)..=loss.until)));
        }
        let (short, lapsed_feeds, conflicts) = tokio::join!(
            self.short_of_copies(&seal, &reports, &admitted),
            self.lapsed_feeds(&seal),
            self.conflicts(&seal, &reports)
        );
        let (faults, evidence): (Vec<Accusation>, _) = current.into_values().unzip();
        let lost = lost(&cluster, &seal, &rollbacks, &listed, logged);
        let is_named = |node: &String| {
            faults.iter().any(|it| it.node == *node && it.kind == FaultKind::LostData)
        };
        let cut_short =
            lost.iter().map(|it| it.node.clone()).dedup().filter(|it| !is_named(it)).collect();
        let (former_faults, former_evidence) = former.into_values().unzip();
        let nodes: Vec<_> = roster
            .members()
            .map(|(node, _)| describe(&cluster, seal.row(node), node, &skews))
            .collect();
        let skewed = skews.iter().filter(|(_, skew_ms)| skew_ms.unsigned_abs() >= SKEWED_MS);
        let latest = later.as_ref().unwrap_or(&seal.seal().header);
        let hour_ago = seal.time().minus_ms(3_600_000);
        let late = seal.rows().filter(|row| row.was_late(hour_ago, seal.time()));
        Ok(Fleet {
            table_height: later.is_some().then(|| seal.height()),
            events: nodes.iter().fold(0, |sum, node| sum.saturating_add(node.events)),
            overdue: roster
                .active()
                .filter(|&n| seal.is_overdue(n))
                .map(|n| roster.name(n))
                .collect(),
            waiting,
            late: late.map(|row| roster.name(row.head.signer)).collect(),
            not_serving: unserved.into_iter().map(|node| roster.name(node)).collect(),
            short_of_copies: short.into_iter().map(|node| roster.name(node)).collect(),
            skewed: skewed.map(|(&node, _)| roster.name(node)).collect(),
            lapsed_feeds,
            archive: ArchiveStatus::of(cluster.rosters(), &reports),
            faults_complete,
            faults,
            lost,
            cut_short,
            conflicts,
            needs_recovery: needs_recovery(&cluster, &sealing, self.has_fresh_seal())
                .or_else(|| lost_era(&cluster, &seal)),
            evidence,
            former_faults,
            former_evidence,
            nodes,
            ..Fleet::with_horizon(latest, roster.version)
        })
    }

    /// What can be said while the notaries have halted, and none has a seal.
    async fn status_without_table(
        &self,
        sealing: &[(NodeId, Sealing)],
        waiting: BTreeMap<String, String>,
    ) -> Option<Fleet> {
        let cluster = self.cluster();
        let (roster, why) = (cluster.roster(), needs_recovery(&cluster, sealing, false)?);
        // Only the archive may have a seal.
        let unsealed = || Fleet {
            horizon: Time(0).to_string(),
            horizon_lag_ms: Time::now().0,
            horizon_state: HorizonState::Stale,
            roster_version: roster.version,
            ..Fleet::default()
        };
        let (seen, skews) = (self.seen_after(None).await, BTreeMap::new());
        Some(Fleet {
            table_height: Some(0),
            overdue: roster.active().map(|node| roster.name(node)).collect(),
            waiting,
            needs_recovery: Some(why),
            nodes: roster
                .members()
                .map(|(node, _)| describe(&cluster, None, node, &skews))
                .collect(),
            ..seen.map_or_else(unsealed, |it| Fleet::with_horizon(&it, roster.version))
        })
    }

    /// The nodes that are proven to have lied under their present keys.
    pub async fn proven_liars(&self) -> Vec<NodeId> {
        let ((offered, _), cluster) = (self.offered_evidence().await, self.cluster());
        let lies = offered.into_iter().filter_map(|it| KnownLie::check(it, &cluster));
        lies.filter(|it| it.fault().kind == FaultKind::Lied).map(|it| it.fault().node).collect()
    }

    async fn offered_evidence(&self) -> (Vec<Evidence>, bool) {
        self.offered(|notary| self.evidence_at(notary)).await
    }

    async fn rollbacks(&self) -> Vec<Rollback> {
        let cluster = self.cluster();
        self.offered(|notary| skipped_at(self.client(), &cluster, notary)).await.0
    }

    /// All that some notaries give, and whether enough replied for one to be correct.
    async fn offered<T, F>(&self, ask: impl Fn(NodeId) -> F) -> (Vec<T>, bool)
    where
        F: Future<Output = Option<Vec<T>>>,
    {
        let notaries = self.cluster().rosters().duties().notaries().to_vec();
        let asked = notaries.choose_multiple(&mut rand::rng(), ASKED).copied().collect_vec();
        let (offered, is_enough) = gather(asked.into_iter().map(&ask).collect()).await;
        if is_enough || notaries.len() <= ASKED {
            return (offered, is_enough);
        }
        gather(notaries.into_iter().map(ask).collect()).await
    }

    async fn evidence_at(&self, notary: NodeId) -> Option<Vec<Evidence>> {
        let mut all = Vec::new();
        for _ in 0..MAX_PAGES_OF_EVIDENCE {
            let request = Request::Faults { skip: all.len() as u64 };
            let Ok(Response::Faults { evidence, total }) =
                self.client().call(notary, &request).await
            else {
                return None;
            };
            let is_last = evidence.is_empty() || (all.len() + evidence.len()) as u64 >= total;
            all.extend(evidence);
            if is_last {
                break;
            }
        }
        Some(all)
    }
}

/// What the calls give, and whether over a third replied.
async fn gather<T>(
    mut calls: FuturesUnordered<impl Future<Output = Option<Vec<T>>>>,
) -> (Vec<T>, bool) {
    let (asked, mut deadline) = (calls.len(), Instant::now() + PATIENCE);
    let (mut offered, mut replies) = (Vec::new(), 0);
    while let Ok(Some(reply)) = timeout_at(deadline, calls.next()).await {
        replies += usize::from(reply.is_some());
        offered.extend(reply.into_iter().flatten());
        if replies * 3 > asked {
            deadline = deadline.min(Instant::now() + GRACE);
        }
    }
    (offered, replies * 3 > asked)
}

/// The spans that questions can still be asked about. Before format 3, those that are `listed` count too.
/// So does the time from the end of an excluded node's log to a lost seal, since that node admits nothing.
fn lost(
    cluster: &Cluster,
    seal: &Certified,
    skipped: &[Rollback],
    listed: &[(NodeId, LostSpan)],
    logged: Vec<(NodeId, LostSpan)>,
) -> Vec<Lost> {
    let (roster, rosters) = (cluster.roster(), cluster.rosters());
    let mut spans = if cluster.seals_losses() { Vec::new() } else { listed.to_vec() };
    for (node, _) in roster.members() {
        let from = seal.row(node).map_or(Time(0), |row| row.head.body.closed);
        let skipped =
            skipped.iter().filter(|it| !roster.is_active(node) && it.may_concern(node, rosters));
        let cut = skipped.map(|it| LostSpan { from, until: it.lost.header.horizon });
        let all = lost_spans(node, rosters.doubts(), seal).chain(cut.filter(|it| from < it.until));
        spans.extend(all.map(|span| (node, span)));
    }
    // As a rule the seal has a logged loss too, but ends it before its block has closed.
    for (node, span) in logged {
        let own = spans.iter_mut().filter(|(owner, _)| *owner == node).map(|(_, it)| it);
        match own.filter(|it| (it.from..it.until).contains(&span.from)).max_by_key(|it| it.until) {
            Some(same) => same.until = same.until.max(span.until),
            None => spans.push((node, span)),
        }
    }
    let oldest = seal.time().minus_ms(roster.timing.retention_ms);
    let shown = |(node, LostSpan { from, until })| Lost {
        node: roster.name(node),
        from: from.to_string(),
        until: until.to_string(),
    };
    spans.into_iter().filter(|(_, span)| span.until >= oldest).sorted().dedup().map(shown).collect()
}

/// Why `inquest recover` is due. A liar can claim a halt, but not stop the seals from coming.
fn needs_recovery(
    cluster: &Cluster,
    sealing: &[(NodeId, Sealing)],
    is_sealing: bool,
) -> Option<String> {
    let (roster, rosters) = (cluster.roster(), cluster.rosters());
    let all = || sealing.iter().map(|(node, it)| (roster.name(*node), it));
    let halted =
        all().filter(|_| !is_sealing).filter_map(|(name, it)| Some((name, it.halt.as_ref()?)));
    // One that has only fallen behind gets its table from a correct notary that has got that far, or will. One that
    // waits in vain halts all the others.
    let voting =
        sealing.iter().filter(|(node, it)| rosters.duties().is_notary(*node) && it.halt.is_none());
    let can_go_on = voting.count() >= rosters.duties().quorum();
    let is_only_behind = |halt: &Halt| {
        let &Halt::AwaitsTable { height, time } = halt else { return false };
        let is_later = |it: &Arc<Excerpt>| it.header.height >= height && it.header.time >= time;
        let has_gone_on = |(node, it): &&(NodeId, Sealing)| {
            rosters.duties().is_notary(*node) && it.halt.is_none() && it.seen.iter().any(is_later)
        };
        can_go_on || sealing.iter().filter(has_gone_on).count() > rosters.duties().max_liars()
    };
    let most = halted
        .filter(|(_, halt)| !is_only_behind(halt))
        .into_group_map_by(|(_, halt)| discriminant(*halt))
        .into_values()
        .max_by_key(Vec::len);
    if let Some([(name, halt), ..]) = most.as_deref() {
        return Some(format!("{name} has stopped sealing: {halt}"));
    }
    if let Some((name, _)) = all().find(|(_, it)| Testimony::of(it, rosters) == Testimony::Proven) {
        return Some(format!("{name} has proof that the seals went back; run `inquest recover`"));
    }
    let lacking = || sealing.iter().filter(|(_, it)| it.lacks_sealed_log).map(|(node, _)| *node);
    if inquest_seal::look_restored(rosters, lacking()) {
        return Some(format!(
            "{} nodes lack their sealed logs; if notaries were restored, run `inquest recover`, and accept no loss",
            lacking().count()
        ));
    }
    let is_late =
        |seen: &Arc<Excerpt>| seen.header.is_superseded(rosters) && seen.verify(rosters).is_ok();
    all().find_map(|(name, it)| {
        let what = match (&it.conflict, &it.late) {
            (Some(_), _) => "it has seen the seals go back",
            (_, Some(seen)) if is_late(seen) => {
                "the last recovery missed its disk, or its last seals"
            }
            _ => return None,
        };
        Some(format!("{name} says that {what}; if so, run `inquest recover`"))
    })
}

/// An era gets this long to reach the notaries.
const ERA_SPREAD_MS: u64 = 10_000;

fn lost_era(cluster: &Cluster, seal: &Certified) -> Option<String> {
    let due = seal.time().minus_ms(ERA_SPREAD_MS);
    let advice = "the notaries seal as if the last recovery had not been; if they were restored again, run `inquest recover`";
    seal.seal().header.is_superseded_at(due, cluster.rosters()).then(|| advice.to_owned())
}

fn describe(
    cluster: &Cluster,
    row: Option<&Row>,
    node: NodeId,
    skews: &BTreeMap<NodeId, i64>,
) -> NodeStatus {
    let roster = cluster.roster();
    let holders = row.iter().flat_map(|row| &row.holders).take(COPIES);
    NodeStatus {
        name: roster.name(node),
        standing: roster.member(node).map_or(Standing::Retired, |member| member.standing),
        notary: cluster.rosters().duties().is_notary(node),
        witnesses: holders.map(|&holder| roster.name(holder)).collect(),
        sealed_until: row.map(|row| row.head.body.closed.to_string()),
        events: row.map_or(0, |row| row.head.body.events),
        clock_skew_ms: skews.get(&node).copied(),
    }
}
