//! Fetching the fleet's notes from notaries. They serve their own log of them, and for the time before that
//! the recent pages of every node's chain.

mod filed;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use inquest_check::notes::{Chains, NotesRequest, Span};
use inquest_check::{Certified, Cluster, Question, Scope, Subject};
use inquest_net::{Client, Request, Response};
use inquest_roster::{Hash, NodeId, Time};
use inquest_rules::{Kind, Table};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rand::seq::SliceRandom;

pub(crate) use self::filed::Lookups;
use crate::hedge::{Race, Turn};
use crate::lane::{Size, in_lane};
use crate::liveness::is_down;

/// A notary has this long before the next is asked, and so much more for each walk in the request.
const HEAD_START: Duration = Duration::from_millis(40);
const PER_WALK: Duration = Duration::from_micros(40);
const PATIENCE: Duration = Duration::from_secs(1);
/// Liars are under a third of the notaries.
const MAX_ASKED: usize = 8;
/// After so many replies that bring nothing, the pages are taken to be too old for any notary.
const MAX_FRUITLESS: usize = 3;
/// A request with no more walks than this is cheap enough to send to several notaries at once.
const FEW_WALKS: usize = 256;
/// Following starts with this much of the past, which most questions are about.
const FOLLOWED_MS: u64 = 120_000;
/// A step's check looks about so far back for who may have sent to it.
const IN_TRANSIT_MS: u64 = 90_000;
const SPANS_KEPT: usize = 1_024;

pub(crate) struct Notes {
    client: Client,
    has_any: AtomicBool,
    /// Spans, each with its seal's table.
    fetched_ahead: Cache<(Hash, Span), ()>,
    /// What was fetched ahead for a question, and is yet to be counted as its own.
    bytes_ahead: AtomicUsize,
    /// Held during a fetch, so that many questions share one. It says how far the chains have been followed.
    turn: tokio::sync::Mutex<Time>,
    /// The notary that last had all that was asked for.
    helpful: Mutex<Option<NodeId>>,
}

/// What a fetch took.
#[derive(Default)]
pub(crate) struct Fetched {
    pub round_trips: u32,
    pub bytes: usize,
}

impl Notes {
    pub fn new(client: Client) -> Arc<Self> {
        let (has_any, bytes_ahead, turn, helpful) = Default::default();
        let fetched_ahead = Cache::new(SPANS_KEPT);
        Arc::new(Self { client, has_any, fetched_ahead, bytes_ahead, turn, helpful })
    }

    /// Call this when a question starts, so that its notes come while it reads its trail.
    pub fn prepare(
        self: &Arc<Self>,
        cluster: &Arc<Cluster>,
        seal: &Certified,
        question: &Question,
    ) {
        let program = cluster.latest_program();
        let is_from_anyone =
            |it: &Table| it.kind == Kind::Message && program.is_taken_from_anyone(it.id);
        if let Some(span) = Span::of_trials(question, cluster, seal) {
            self.fetch_ahead(cluster, seal, span, true);
        } else if matches!(question.subject, Subject::Burst { .. } | Subject::WhyNot { .. })
            && program.tables().iter().any(is_from_anyone)
        {
            self.guess(cluster, seal, question.scope, 0);
        }
    }

    /// The same once it has turned out wide. Some rule on its way then probably takes a message from anyone.
    pub fn prepare_large(
        self: &Arc<Self>,
        cluster: &Arc<Cluster>,
        seal: &Certified,
        question: &Question,
    ) {
        let is_short = question.scope.to.ms_since(question.scope.from) <= FOLLOWED_MS;
        if is_short && matches!(question.subject, Subject::Why { .. }) {
            self.guess(cluster, seal, question.scope, IN_TRANSIT_MS);
        }
    }

    /// Only an asker with no notes at all fetches some that it may not need.
    fn guess(
        self: &Arc<Self>,
        cluster: &Arc<Cluster>,
        seal: &Certified,
        scope: Scope,
        earlier_ms: u64,
    ) {
        if !self.has_any.load(Relaxed) {
            let span =
                Span::under(seal, [scope.from.minus_ms(earlier_ms), scope.to], scope.cutoff());
            self.fetch_ahead(cluster, seal, span, false);
        }
    }

    fn fetch_ahead(
        self: &Arc<Self>,
        cluster: &Arc<Cluster>,
        seal: &Certified,
        span: Span,
        is_for_trials: bool,
    ) {
        if seal.fleet_notes().is_some() {
            return;
        }
        self.has_any.store(true, Relaxed);
        let key = (seal.seal().header.table, span);
        let _once = self.fetched_ahead.get_or_insert_with(&key, || {
            let (notes, cluster, seal) = (self.clone(), cluster.clone(), seal.clone());
            tokio::spawn(async move {
                let fetched = notes.fetch(&cluster, &seal, vec![span]).await;
                notes.bytes_ahead.fetch_add(fetched.bytes, Relaxed);
                if is_for_trials && let Some(chains) = Chains::known(&cluster, &seal, span) {
                    in_lane(size(&cluster), move || chains.prepare(&cluster)).await;
                }
            });
            Ok::<_, Infallible>(())
        });
    }

    pub fn take_bytes_ahead(&self) -> usize {
        self.bytes_ahead.swap(0, Relaxed)
    }

    /// Puts the pages of some spans on the cluster's shelf, as far as notaries have them.
    pub async fn fetch(
        &self,
        cluster: &Arc<Cluster>,
        seal: &Certified,
        spans: Vec<Span>,
    ) -> Fetched {
        let _turn = self.turn.lock().await;
        self.fetch_in_turn(cluster, seal, spans, Chains::on_shelf).await
    }

    /// Fetches what has come with the seals up to this one, before any question needs it.
    pub async fn follow(&self, cluster: &Arc<Cluster>, seal: &Certified) {
        self.has_any.store(true, Relaxed);
        let followed = &mut *self.turn.lock().await;
        let (from, to) = ((*followed).max(seal.time().minus_ms(FOLLOWED_MS)), seal.horizon());
        if from < to && seal.fleet_notes().is_none() {
            let span = Span::under(seal, [from, seal.time()], from);
            self.fetch_in_turn(cluster, seal, vec![span], Chains::in_passing).await;
            *followed = to;
        }
    }

    async fn fetch_in_turn(
        &self,
        cluster: &Arc<Cluster>,
        seal: &Certified,
        spans: Vec<Span>,
        walk: fn(&Cluster, &Certified, Span) -> Arc<Chains>,
    ) -> Fetched {
        let lacking = |accepted: Option<(Arc<NotesRequest>, _)>| {
            let (cluster, seal, spans) = (cluster.clone(), seal.clone(), spans.clone());
            in_lane(size(&cluster), move || {
                let new =
                    accepted.map_or(0, |(request, reply)| request.accept(&reply, cluster.notes()));
                let chains = spans.iter().map(|&span| walk(&cluster, &seal, span));
                (Chains::request(&Vec::from_iter(chains), &cluster).map(Arc::new), new)
            })
        };
        let (mut request, _) = lacking(None).await;
        let mut notaries = self.notaries(cluster, MAX_ASKED);
        let call = async |notary, request: Arc<NotesRequest>, trips: u32| {
            (
                notary,
                self.client.call(notary, &Request::Notes((*request).clone())).await,
                request,
                trips,
            )
        };
        let (mut race, mut fetched) = (Race::new(), Fetched::default());
        let (mut fruitless, mut together) = (0, 0);
        while let Some(wanted) = request.clone().filter(|_| fruitless < MAX_FRUITLESS) {
            match race.turn(!notaries.is_empty()).await {
                Turn::Start => notaries.pop().into_iter().for_each(|notary| {
                    let head_start = HEAD_START + PER_WALK * wanted.walks() as u32;
                    // What one notary lacks, the others probably lack too. So they are asked together.
                    let is_rest = fetched.round_trips > 0 && wanted.walks() <= FEW_WALKS;
                    together += usize::from(is_rest);
                    let alone = head_start * u32::from(!is_rest || together >= MAX_FRUITLESS);
                    let call = call(notary, wanted.clone(), fetched.round_trips + 1);
                    race.start(call, alone, PATIENCE + head_start);
                }),
                Turn::Reply((notary, Ok(Response::Notes(reply)), asked, trips)) => {
                    (fetched.round_trips, fetched.bytes) =
                        (fetched.round_trips.max(trips), fetched.bytes + reply.bytes());
                    let new;
                    (request, new) = lacking(Some((asked, reply))).await;
                    fruitless += usize::from(new == 0);
                    *self.helpful.lock() = request.is_none().then_some(notary);
                }
                Turn::Reply(_) => {}
                Turn::Over => break,
            }
        }
        fetched
    }

    /// The best to ask come last.
    fn notaries(&self, cluster: &Cluster, most: usize) -> Vec<NodeId> {
        let (mut all, helpful) =
            (cluster.rosters().duties().notaries().to_vec(), *self.helpful.lock());
        all.shuffle(&mut rand::rng());
        all.sort_by_cached_key(|&it| (is_down(&self.client, it), Some(it) != helpful));
        all.into_iter().take(most).rev().collect()
    }
}

fn size(cluster: &Cluster) -> Size {
    Size::Findings(cluster.roster().nodes.len())
}
