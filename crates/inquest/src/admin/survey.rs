//! Which nodes run, which roster version each has, and what they have sealed.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use inquest_check::Certified;
use inquest_net::{CallError, Client, Dir, Holdings, Refusal, Request, Response};
use inquest_query::Asker;
use inquest_roster::{Format, NodeId, Roster, Rosters, SecretKey};
use rand::seq::IteratorRandom;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// For replies that take much reading.
const BULK_TIMEOUT: Duration = Duration::from_secs(60);
/// Versions can be long, and come in several replies.
const PULL_TIMEOUT: Duration = Duration::from_secs(60);
/// Liars may claim a version and then say nothing, so the next node is asked after this long.
const PULL_HEDGE: Duration = Duration::from_millis(25);
/// How many notaries are asked for their seal. Any of them may give an old one.
const SEAL_SOURCES: usize = 8;

type Reply = (NodeId, Request, Result<Response, CallError>);

pub struct Survey {
    /// The chain that the nodes were compared with.
    pub rosters: Rosters,
    key: SecretKey,
    pub running: BTreeMap<NodeId, Running>,
    /// The nodes that have another version under one of its numbers.
    pub forked: Vec<NodeId>,
    pub seal: Option<Certified>,
}

pub struct Running {
    /// Knows the node by the key and address at which it answered.
    pub client: Client,
    pub holdings: Holdings,
    /// The last roster format that it says it reads.
    newest_format: u32,
}

impl Running {
    pub fn version(&self) -> u32 {
        self.holdings.roster_version
    }
}

impl Survey {
    /// First brings the folder's roster up to the longest that any node has.
    pub async fn take(dir: &Dir) -> Result<Self> {
        let mut survey = Self::of(dir.rosters()?, dir.operator_key()?).await?;
        while let Some(longer) = survey.longer_chain().await {
            dir.keep_rosters(&longer)?;
            survey = Self::of(longer, survey.key).await?;
        }
        Ok(survey)
    }

    pub async fn again(&self) -> Result<Self> {
        Self::of(self.rosters.clone(), self.key.clone()).await
    }

    /// The version whose notaries sign the next seal.
    pub fn in_office(&self) -> u32 {
        let sealed = self.seal.as_ref().map(|seal| seal.seal().header.next_roster_version);
        // Notaries show no seal once too many of its signers are out or have new keys.
        let said = |it: &Running| it.holdings.sealed_version;
        sealed.unwrap_or_else(|| self.median(self.rosters.latest(), said))
    }

    /// The version that the cluster goes by.
    pub fn in_force(&self) -> u32 {
        let in_office = self.in_office();
        self.median(self.roster(in_office), Running::version).max(in_office)
    }

    /// Under the keys of the version in force.
    pub async fn proven_liars(&self) -> Result<Vec<NodeId>> {
        let rosters = self.rosters.up_to(self.in_force()).unwrap_or_else(|| self.rosters.clone());
        let asker = Asker::with_client(Client::new(rosters, self.key.clone()), self.key.clone())?;
        Ok(asker.proven_liars().await)
    }

    pub fn roster(&self, version: u32) -> &Roster {
        self.rosters.version(version).unwrap_or(self.rosters.latest())
    }

    /// The nodes that `roster` lists as active, and whose release cannot read `format`. None can
    /// take part once the cluster is in that format, whatever a liar pretends.
    pub fn on_old_release(&self, roster: &Roster, format: Format) -> Vec<NodeId> {
        let may_take_part = !self.rosters.has_format(self.in_force(), format);
        let is_old = |it: &Running| may_take_part && it.newest_format < format as u32;
        let old = self.running.iter().filter(|(_, it)| is_old(it));
        old.map(|(&node, _)| node).filter(|&node| roster.is_active(node)).collect()
    }

    /// The active nodes that run, and do not say that they read a format which the cluster has yet to use.
    pub async fn unable_to_read(&self, format: Format) -> Vec<NodeId> {
        let asked = self.rosters.latest().active().filter(|_| self.rosters.format() < format);
        self.lacking(format, asked).await
    }

    /// Those of `asked` that do not say that they read a roster format.
    pub async fn lacking(
        &self,
        format: Format,
        asked: impl Iterator<Item = NodeId>,
    ) -> Vec<NodeId> {
        let mut replies = self.call_each(asked.map(|node| (node, Request::NewestFormat))).await;
        replies.retain(|it| !matches!(it.2, Ok(Response::NewestFormat(it)) if it >= format as u32));
        replies.into_iter().map(|(node, ..)| node).collect()
    }

    /// Asks notaries of `version` for a later seal.
    pub async fn fetch_seal(&mut self, version: u32) {
        let duties = self.rosters.duties_at(version).unwrap_or(self.rosters.duties());
        let notaries = duties.notaries().iter().filter(|it| self.running.contains_key(it));
        let asked = notaries.choose_multiple(&mut rand::rng(), SEAL_SOURCES);
        let after = self.seal.as_ref().map(Certified::height);
        let calls = asked.into_iter().map(|&node| (node, Request::Seal { after }));
        let seals = self.call_each(calls).await.into_iter().filter_map(|reply| match reply {
            (.., Ok(Response::Seal(Some(seal)))) => seal.certify(&self.rosters).ok(),
            _ => None,
        });
        let rank = |seal: &Certified| (seal.seal().header.roster_version, seal.height());
        self.seal = seals.chain(self.seal.clone()).max_by_key(rank);
    }

    /// Makes the calls all at once, to those of the nodes that run.
    pub async fn call_each(&self, calls: impl Iterator<Item = (NodeId, Request)>) -> Vec<Reply> {
        self.call_within(CALL_TIMEOUT, calls).join_all().await
    }

    /// The same for large replies, which can be taken as they come.
    pub fn call_patiently(&self, calls: impl Iterator<Item = (NodeId, Request)>) -> JoinSet<Reply> {
        self.call_within(BULK_TIMEOUT, calls)
    }

    fn call_within(
        &self,
        limit: Duration,
        calls: impl Iterator<Item = (NodeId, Request)>,
    ) -> JoinSet<Reply> {
        let calls = calls.filter_map(|(node, request)| {
            let client = self.running.get(&node)?.client.clone();
            Some(async move {
                let reply = call_within(limit, &client, node, &request).await;
                (node, request, reply)
            })
        });
        calls.collect()
    }

    /// Asks nodes that are out too: one that still runs must learn of a revocation.
    async fn of(rosters: Rosters, key: SecretKey) -> Result<Self> {
        let client = Client::new(rosters.clone(), key.clone());
        let nodes = rosters.latest().members().map(|(node, _)| node);
        let found = nodes.map(|node| find(client.clone(), key.clone(), node));
        let found = found.collect::<JoinSet<_>>().join_all().await.into_iter().flatten();
        let (running, forked): (BTreeMap<_, _>, _) = found.partition(|(_, running)| {
            let own = rosters.fingerprint_at(running.version());
            own.is_none_or(|own| own == running.holdings.fingerprint)
        });
        let active =
            |all: &BTreeMap<_, _>| all.keys().filter(|&&it| rosters.latest().is_active(it)).count();
        if active(&forked) > active(&running) {
            bail!(
                "this folder's roster.json and the cluster's have different versions under one \
                 number, and nothing was sent; replace it with a roster.json that the cluster has \
                 taken, run `inquest roster pull`, and make the change again"
            );
        }
        let forked = forked.into_keys().collect();
        let mut survey = Self { rosters, key, running, forked, seal: None };
        survey.fetch_seal(survey.median(survey.rosters.latest(), Running::version)).await;
        Ok(survey)
    }

    /// Of a version among the active nodes of `roster`, which a few liars cannot move far.
    fn median(&self, roster: &Roster, version: impl Fn(&Running) -> u32) -> u32 {
        let listed = self.running.iter().filter(|&(&node, _)| roster.is_active(node));
        let mut versions: Vec<_> = listed.map(|(_, running)| version(running)).collect();
        versions.sort_unstable();
        let median = versions.get(versions.len().saturating_sub(1) / 2);
        median.map_or(0, |&version| version.min(self.rosters.latest().version))
    }

    async fn longer_chain(&self) -> Option<Rosters> {
        let own = self.rosters.latest().version;
        let ahead: Vec<_> =
            self.running.iter().filter(|(_, running)| running.version() > own).collect();
        let patience =
            if 2 * ahead.len() > self.running.len() { PULL_TIMEOUT } else { CALL_TIMEOUT };
        let pulls = ahead.into_iter().zip(0..).map(|((&node, running), turn)| {
            let client = running.client.clone();
            async move {
                sleep(PULL_HEDGE * turn).await;
                timeout(patience, client.refresh_rosters(node)).await.ok()?.ok()?
            }
        });
        let mut pulls: JoinSet<_> = pulls.collect();
        while let Some(pulled) = pulls.join_next().await {
            if let Some(longer) = pulled.ok().flatten().filter(|it| it.supersedes(&self.rosters)) {
                return Some(longer);
            }
        }
        None
    }
}

pub async fn call(client: &Client, node: NodeId, request: &Request) -> Result<Response, CallError> {
    call_within(CALL_TIMEOUT, client, node, request).await
}

async fn call_within(
    limit: Duration,
    client: &Client,
    node: NodeId,
    request: &Request,
) -> Result<Response, CallError> {
    let reply = timeout(limit, client.call(node, request)).await;
    reply.unwrap_or_else(|_| Err(CallError::Unreachable("timed out".into())))
}

/// A node that lacks the latest versions may have an earlier key or address.
async fn find(mut client: Client, key: SecretKey, node: NodeId) -> Option<(NodeId, Running)> {
    let all = client.rosters();
    loop {
        let rosters = client.rosters();
        let member = rosters.latest().member(node)?;
        if let Some(running) = ask_version(&client, node).await {
            let listed = all.version(running.version()).unwrap_or(all.latest()).member(node);
            // Only a thief goes on with a key that it knows to be replaced.
            let counts =
                [listed, all.latest().member(node)].iter().flatten().any(|it| it.key == member.key);
            return counts.then_some((node, running));
        }
        let earlier = rosters.versions().rev().find(|roster| {
            roster
                .member(node)
                .is_some_and(|it| (it.key, &it.address) != (member.key, &member.address))
        });
        client = Client::new(rosters.up_to(earlier?.version)?, key.clone());
    }
}

async fn ask_version(client: &Client, node: NodeId) -> Option<Running> {
    let Ok(Response::Holdings(holdings)) = call(client, node, &Request::Holdings).await else {
        return None;
    };
    let newest_format = match client.rosters().format_at(holdings.roster_version) {
        Some(Format::LATEST) => Format::LATEST as u32,
        used => match call(client, node, &Request::NewestFormat).await {
            Ok(Response::NewestFormat(format)) => format,
            Err(CallError::Refused(refusal)) if refusal == Refusal::unreadable() => {
                used.unwrap_or(Format::Second).max(Format::Second) as u32
            }
            _ => return None,
        },
    };
    Some(Running { client: client.clone(), holdings, newest_format })
}
