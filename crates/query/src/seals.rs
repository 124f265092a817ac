//! Getting a recent seal. Any later seal gives the same past, so the newest is the best, unless the
//! notaries have lost it.
//!
//! The asker's roster may be old, and its notaries all liars by now. They cannot make up a correct
//! node's head, so a seal in which most nodes have a recent one shows that the roster is current.
//! Failing that, the nodes are asked for a newer roster.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use inquest_check::seal::Header;
use inquest_check::{Certified, Cluster, Seal};
use inquest_net::{Client, Dir, Request, Response};
use inquest_roster::{NodeId, Time};
use parking_lot::Mutex;
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::time::Instant;

use crate::AskError;
use crate::hedge::{Race, Turn};
use crate::lane::{Size, in_lane};
use crate::liveness::{draw_in_reach, is_down};
use crate::rollbacks::sealing_at;

/// A seal that is older than this, and two seal intervals, may be a liar's pick.
const FRESH_MS: u64 = 1_000;
/// A question that is this far ahead of the asker's clock and of every log is refused without waiting.
const FUTURE_MS: u64 = 3_000;
/// No correct node dates a record this long after the time of the next seal.
pub(crate) const MAX_LOG_LEAD_MS: u64 = 4_000;
/// How long a seal that covers a question is used without asking for a newer one.
const REUSE: Duration = Duration::from_secs(1);
/// How long it is used while a refresh is taking long, which it does when sealing stalls.
const REUSE_MEANWHILE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(40);
const HEAD_START: Duration = Duration::from_millis(60);
const PATIENCE: Duration = Duration::from_secs(2);
/// How long the rest are waited for, once most of the notaries that are asked have replied.
const GRACE: Duration = Duration::from_millis(100);
/// How many notaries a refresh asks, and asks more if too few reply. Liars are under a third of the notaries.
const MAX_ASKED: usize = 16;
/// A head that closed within this long counts as recent.
const RECENT_MS: u64 = 10_000;
/// While no newer seal comes, one of any height is asked for this often. Notaries that are restored
/// from a backup seal lower heights again.
const ANY_HEIGHT_EVERY: Duration = Duration::from_secs(5);
/// How many nodes are asked for a newer roster, how long they get, and how often that happens.
const MAX_CANVASSED: usize = 64;
const CANVASS_WAIT: Duration = Duration::from_millis(500);
const CANVASS_EVERY: Duration = Duration::from_secs(30);

pub(crate) struct Seals {
    known: Mutex<Known>,
    /// Held during a refresh, so that many questions share one.
    refreshing: tokio::sync::Mutex<()>,
    /// Where to save the roster versions that it learns.
    dir: Option<Dir>,
}

struct Known {
    cluster: Arc<Cluster>,
    seal: Option<Certified>,
    refreshed: Option<Instant>,
    refreshing_since: Option<Instant>,
    is_refresh_taken: bool,
    canvassed: Option<Instant>,
    /// When a refresh last gave a newer seal, or asked for one of any height.
    height_tried: Instant,
    /// The notary that last gave a newer seal.
    helpful: Option<NodeId>,
    /// The latest seal that a node has proven to exist.
    seen: Option<Header>,
}

impl Seals {
    pub fn new(cluster: Cluster, dir: Option<Dir>) -> Self {
        let (seal, refreshed, is_refresh_taken, canvassed, helpful) = Default::default();
        let known = Known {
            cluster: Arc::new(cluster.remembering()),
            seal,
            refreshed,
            refreshing_since: None,
            is_refresh_taken,
            canvassed,
            height_tried: Instant::now(),
            helpful,
            seen: None,
        };
        Self { known: Mutex::new(known), refreshing: tokio::sync::Mutex::default(), dir }
    }

    /// The rosters, with any newer versions that a seal has led to.
    pub fn cluster(&self) -> Arc<Cluster> {
        self.known.lock().cluster.clone()
    }

    /// A seal whose horizon is at or after `time` or, once `wait` has passed, the newest there is.
    pub async fn covering(
        &self,
        client: &Client,
        time: Time,
        wait: Duration,
    ) -> Result<Certified, AskError> {
        let deadline = Instant::now() + wait;
        let covers = |seal: &Certified| {
            seal.horizon() >= time
                && !seal.seal().header.is_superseded_at(time, self.cluster().rosters())
        };
        if let Some(seal) = self.at_hand().filter(covers) {
            return Ok(seal);
        }
        let is_future = |seal: &Certified| {
            time > Time::now().plus_ms(FUTURE_MS).max(seal.time().plus_ms(MAX_LOG_LEAD_MS))
        };
        loop {
            let Some(seal) = self.latest(client).await else {
                return self.held_by_others(client, time).await;
            };
            if covers(&seal) || is_future(&seal) || Instant::now() >= deadline {
                return Ok(seal);
            }
            tokio::time::sleep(POLL).await;
        }
    }

    /// Whether a refresh now would spare a later question the wait for one. True once a refresh.
    pub fn take_refresh(&self) -> bool {
        let mut known = self.known.lock();
        let is_ageing = known.refreshed.is_some_and(|at| at.elapsed() > REUSE / 2);
        is_ageing && !std::mem::replace(&mut known.is_refresh_taken, true)
    }

    /// The newest seal that the notaries will give.
    pub async fn latest(&self, client: &Client) -> Option<Certified> {
        let _turn = self.refreshing.lock().await;
        if self.known.lock().refreshed.is_none_or(|at| at.elapsed() > POLL) {
            self.known.lock().refreshing_since = Some(Instant::now());
            self.refresh(client).await;
            while self.doubts_roster() && self.canvass(client).await {
                self.refresh(client).await;
            }
            let mut known = self.known.lock();
            (known.refreshed, known.is_refresh_taken) = (Some(Instant::now()), false);
            known.refreshing_since = None;
        }
        self.known.lock().seal.clone()
    }

    /// No earlier seal passes for fresh any more, whatever the asker's clock says.
    pub fn note_seen(&self, header: Header) {
        let known = &mut *self.known.lock();
        let both = known.seen.take().into_iter().chain([header]);
        known.seen = both.max_by_key(|it| it.rank(known.cluster.rosters()));
        known.refreshed = None;
    }

    /// Learns any newer roster from `node` or, if it cannot be reached as listed, from others.
    pub async fn locate(&self, client: &Client, node: NodeId) {
        let _turn = self.refreshing.lock().await;
        let reply = || tokio::time::timeout(PATIENCE, client.refresh_rosters(node));
        while !matches!(reply().await, Ok(Ok(_))) && self.canvass(client).await {}
        self.learn(client);
    }

    /// Takes up the client's roster.
    pub async fn catch_up(&self, client: &Client) {
        let _turn = self.refreshing.lock().await;
        self.learn(client);
    }

    pub fn at_hand(&self) -> Option<Certified> {
        let known = self.known.lock();
        let is_slow = known.refreshing_since.is_some_and(|since| since.elapsed() > HEAD_START);
        let age = if is_slow { REUSE_MEANWHILE } else { REUSE };
        known.seal.clone().filter(|_| known.refreshed.is_some_and(|at| at.elapsed() <= age))
    }

    async fn refresh(&self, client: &Client) {
        let (mut rest, after) = self.sources(client);
        let first = rest.split_off(rest.len().saturating_sub(MAX_ASKED));
        if !self.ask_in_turn(client, first, after).await {
            rest.retain(|&node| !is_down(client, node));
            self.ask_in_turn(client, draw_in_reach(client, rest, MAX_ASKED).await, after).await;
        }
    }

    /// Begins with the last. True if a fresh seal came, or most of them replied.
    async fn ask_in_turn(
        &self,
        client: &Client,
        mut sources: Vec<NodeId>,
        after: Option<u64>,
    ) -> bool {
        // While seals are late, each notary would otherwise send the one that the first has sent.
        let known = || self.known.lock().seal.as_ref().map(Certified::height);
        let call = async |node| {
            let request = Request::Seal { after: after.and_then(|_| known()) };
            (node, client.call(node, &request).await)
        };
        let (mut race, mut most) = (Race::new(), sources.len() * 2 / 3 + 1);
        // As of a full sample: the few that a second try reaches may all lie.
        let sample = self.cluster().rosters().duties().notaries().len().min(MAX_ASKED);
        let (mut offers, liars) = (Vec::new(), sample.saturating_sub(1) / 3);
        loop {
            match race.turn(!sources.is_empty()).await {
                Turn::Start => sources.pop().into_iter().for_each(|node| {
                    race.start(call(node), HEAD_START, PATIENCE);
                }),
                Turn::Reply((node, Ok(Response::Seal(seal)))) => {
                    if let Some(seal) = seal {
                        offers.extend(after.is_none().then(|| (node, Seal::clone(&seal))));
                        self.adopt(client, node, *seal).await;
                    }
                    if self.is_fresh() {
                        return true;
                    }
                    most = most.saturating_sub(1);
                    if most == 0 {
                        race.end_within(GRACE);
                    }
                }
                Turn::Reply(_) => {}
                Turn::Over => break,
            }
        }
        self.give_up_lost_seal(client, offers, liars).await;
        most == 0
    }

    /// Goes back to the best of the notaries' `offers`, if none is as late as the known seal, and more of them
    /// have halted than may be `liars`. The logs may no longer reach its heads.
    async fn give_up_lost_seal(
        &self,
        client: &Client,
        mut offers: Vec<(NodeId, Seal)>,
        liars: usize,
    ) {
        let cluster = self.cluster();
        let rank = |seal: &Seal| seal.header.rank(cluster.rosters());
        let known = self.known.lock().seal.as_ref().map(|it| rank(it.seal()));
        if offers.iter().any(|(_, seal)| Some(rank(seal)) == known) {
            return;
        }
        offers.retain(|(_, seal)| Some(rank(seal)) < known);
        let sealing =
            |it: &(NodeId, Seal)| tokio::time::timeout(CANVASS_WAIT, sealing_at(client, it.0));
        let sealing = join_all(Vec::from_iter(offers.iter().map(sealing))).await;
        if sealing.into_iter().filter_map(|it| it.ok()??.halt).count() <= liars {
            return;
        }
        offers.sort_by_key(|(_, seal)| rank(seal));
        while let Some((_, seal)) = offers.pop() {
            if let Some(seal) = self.checked(seal).await {
                self.known.lock().seal = Some(seal);
                return;
            }
        }
    }

    /// Whom to ask, the best last, and the height that is known already.
    fn sources(&self, client: &Client) -> (Vec<NodeId>, Option<u64>) {
        let mut known = self.known.lock();
        let mut notaries = known.cluster.rosters().duties().notaries().to_vec();
        notaries.shuffle(&mut rand::rng());
        notaries.sort_by_cached_key(|&node| (is_down(client, node), Some(node) != known.helpful));
        notaries.reverse();
        if known.height_tried.elapsed() > ANY_HEIGHT_EVERY {
            known.height_tried = Instant::now();
            return (notaries, None);
        }
        (notaries, known.seal.as_ref().map(Certified::height))
    }

    async fn adopt(&self, client: &Client, from: NodeId, seal: Seal) {
        let known = self.cluster().roster().version;
        if seal.header.roster_version.max(seal.header.next_roster_version) > known
            && let Ok(Ok(_)) = tokio::time::timeout(PATIENCE, client.refresh_rosters(from)).await
        {
            self.learn(client);
        }
        let cluster = self.cluster();
        let rank = |seal: &Seal| seal.header.rank(cluster.rosters());
        if Some(rank(&seal)) <= self.known.lock().seal.as_ref().map(|it| rank(it.seal())) {
            return;
        }
        if let Some(seal) = self.checked(seal).await {
            let mut known = self.known.lock();
            (known.seal, known.helpful) = (Some(seal), Some(from));
            known.height_tried = Instant::now();
        }
    }

    async fn checked(&self, seal: Seal) -> Option<Certified> {
        let cluster = self.cluster();
        let size = Size::Findings(cluster.roster().nodes.len());
        let check = move || {
            let (rosters, seal) = (cluster.rosters(), seal.certify(cluster.rosters()).ok()?);
            let is_sound = seal.seal().has_correct_signer(rosters)
                && seal.check_heads(seal.rows().map(|row| row.head.signer), rosters).is_ok();
            is_sound.then_some(seal)
        };
        in_lane(size, check).await
    }

    /// A seal that covers `time`, from a node that is no notary. It may be minutes old, so it is not
    /// kept as the newest.
    async fn held_by_others(&self, client: &Client, time: Time) -> Result<Certified, AskError> {
        let (cluster, request) = (self.cluster(), Request::Seal { after: None });
        let others =
            cluster.roster().active().filter(|&it| !cluster.rosters().duties().is_notary(it));
        let others = draw_in_reach(client, others.collect(), MAX_CANVASSED).await;
        let call = |node| tokio::time::timeout(PATIENCE, client.call(node, &request));
        let mut calls: FuturesUnordered<_> = others.into_iter().map(call).collect();
        let mut error = AskError::NoSeal;
        while let Some(reply) = calls.next().await {
            if matches!(reply, Ok(Ok(_))) {
                error = AskError::Unsealed(time);
            }
            if let Ok(Ok(Response::Seal(Some(seal)))) = reply
                && seal.header.horizon >= time
                && let Some(seal) = self.checked(*seal).await
            {
                return Ok(seal);
            }
        }
        Err(error)
    }

    /// Whether a third of the nodes may have moved on to a newer roster, and were not lately asked.
    fn doubts_roster(&self) -> bool {
        let known = self.known.lock();
        let (roster, since) = (known.cluster.roster(), Time::now().minus_ms(RECENT_MS));
        let closed = |node| Some(known.seal.as_ref()?.row(node)?.head.body.closed);
        let absent = roster.active().filter(|&node| closed(node) < Some(since));
        known.canvassed.is_none_or(|at| at.elapsed() > CANVASS_EVERY)
            && 3 * absent.count() > roster.active().count()
    }

    /// Asks nodes, notaries or not, for a newer roster. True if one had it.
    async fn canvass(&self, client: &Client) -> bool {
        let nodes =
            self.cluster().roster().active().choose_multiple(&mut rand::rng(), MAX_CANVASSED);
        let calls: FuturesUnordered<_> =
            nodes.into_iter().map(|n| client.refresh_rosters(n)).collect();
        let first = calls.any(|reply| std::future::ready(matches!(reply, Ok(Some(_)))));
        let _in_time = tokio::time::timeout(CANVASS_WAIT, first).await;
        let learned = self.learn(client);
        // A liar may have given only some of the newer versions.
        self.known.lock().canvassed = (!learned).then(Instant::now);
        learned
    }

    /// Takes up the client's roster, if that is newer.
    fn learn(&self, client: &Client) -> bool {
        let newer = Some(client.rosters()).filter(|own| own.supersedes(self.cluster().rosters()));
        let Some(Ok(cluster)) = newer.map(Cluster::new) else { return false };
        // The folder may be read-only, and then the next command learns them again.
        let _best_effort = self.dir.as_ref().map(|dir| dir.keep_rosters(cluster.rosters()));
        let mut known = self.known.lock();
        known.seal.take_if(|seal| !seal.seal().has_correct_signer(cluster.rosters()));
        known.cluster = Arc::new(cluster.remembering());
        true
    }

    pub fn is_fresh(&self) -> bool {
        let known = self.known.lock();
        let fresh_ms = FRESH_MS + 2 * known.cluster.roster().timing.seal_ms;
        let rank = |header: &Header| header.rank(known.cluster.rosters());
        known.seal.as_ref().is_some_and(|seal| {
            Time::now().0.abs_diff(seal.time().0) <= fresh_ms
                && known.seen.as_ref().map(rank) <= Some(rank(&seal.seal().header))
        })
    }
}

#[cfg(test)]
mod tests;
