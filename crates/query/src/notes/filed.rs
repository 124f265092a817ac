//! Fetching pages of the notaries' log of the fleet's notes, while a question reads its logs.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use inquest_check::Cluster;
use inquest_check::notes::{FleetFetch, Lookup};
use inquest_find::{Job, Walk};
use inquest_net::{Request, Response};
use inquest_roster::NodeId;
use tokio::time::Instant;

use super::{Fetched, HEAD_START, Notes, PATIENCE};
use crate::hedge::{Race, Turn};
use crate::lane::{Lane, Spawned};

/// Liars are under a third of the notaries, and others may be down or lack old pages.
const MAX_ASKED: usize = 24;
/// A notary that has sent this much may have had no room for more.
const FULL_BYTES: usize = 8 << 20;
const MAX_FULL_REPLIES: usize = 32;
const MAX_WAIT: Duration = Duration::from_secs(15);

/// One walk's fetches that are under way.
pub(crate) struct Lookups {
    notes: Arc<Notes>,
    lane: Lane,
    out: Vec<Spawned<(FleetFetch, Fetched)>>,
    /// Whether the walk has had nothing else to wait for since they began.
    is_idle: bool,
    /// The nodes whose senders it has fetched ahead. None if no rule on its way takes a message from anyone.
    receivers: Option<HashSet<NodeId>>,
}

impl Lookups {
    /// Begins with what the question will probably need.
    pub fn ahead_of(walk: &Walk, notes: Arc<Notes>, lane: Lane) -> Self {
        let guesses = walk.guesses();
        let receivers = guesses.meets_strangers().then(HashSet::default);
        let mut lookups = Self { notes, lane, out: Vec::new(), is_idle: false, receivers };
        lookups.start(walk.cluster(), Vec::from_iter(guesses.for_trials()));
        lookups
    }

    /// Begins on what the walk has lacked, and on who has sent to the nodes of its new `jobs`.
    pub fn follow(&mut self, walk: &mut Walk, jobs: &[Job], has_more: bool) {
        let mut lookups = walk.take_lookups();
        self.is_idle = jobs.is_empty() && !has_more && (self.is_idle || !lookups.is_empty());
        if let Some(known) = &mut self.receivers {
            let shown = jobs.iter().filter(|job| job.breadth() > 0).map(Job::node);
            lookups.extend(walk.guesses().for_senders(shown.filter(|&node| known.insert(node))));
        }
        self.start(walk.cluster(), lookups);
    }

    /// Call it before the walk concludes.
    pub async fn finish(&mut self, walk: &mut Walk) {
        for fetching in self.out.drain(..) {
            let (fetch, fetched) = fetching.await;
            walk.give_notes(&fetch);
            walk.count_notes(fetched.round_trips * u32::from(self.is_idle), fetched.bytes);
        }
        self.is_idle = false;
    }

    fn start(&mut self, cluster: &Arc<Cluster>, lookups: Vec<Lookup>) {
        if !lookups.is_empty() {
            self.out.push(self.lane.spawn(self.notes.clone().look_up(cluster.clone(), lookups)));
        }
    }
}

impl Notes {
    pub async fn look_up(
        self: Arc<Self>,
        cluster: Arc<Cluster>,
        lookups: Vec<Lookup>,
    ) -> (FleetFetch, Fetched) {
        let (mut fetch, mut fetched) = (FleetFetch::new(&cluster, lookups), Fetched::default());
        let mut request = fetch.request(&cluster).map(|it| Arc::new(Request::FleetNotes(it)));
        let mut notaries =
            request.as_ref().map_or(Vec::new(), |_| self.notaries(&cluster, MAX_ASKED));
        let call = async |notary, request: Arc<Request>, trips: u32| {
            (notary, self.client.call(notary, &request).await, trips)
        };
        let (mut race, mut again) = (Race::new(), 0);
        let (mut silent, may_lie, began) = (Vec::new(), notaries.len() / 3, Instant::now());
        while let Some(wanted) = request.clone() {
            match race.turn(!notaries.is_empty()).await {
                Turn::Start => notaries.pop().into_iter().for_each(|notary| {
                    silent.push(notary);
                    race.start(
                        call(notary, wanted.clone(), fetched.round_trips + 1),
                        HEAD_START,
                        PATIENCE,
                    )
                }),
                Turn::Reply((notary, Ok(Response::FleetNotes(pages)), trips)) => {
                    silent.retain(|&it| it != notary);
                    let bytes: usize = pages.iter().map(|it| it.bytes.len()).sum();
                    (fetched.round_trips, fetched.bytes) =
                        (fetched.round_trips.max(trips), fetched.bytes + bytes);
                    let has_news = fetch.accept(&cluster, &pages);
                    request = fetch.request(&cluster).map(|it| Arc::new(Request::FleetNotes(it)));
                    *self.helpful.lock() = request.is_none().then_some(notary);
                    // The only notary has to be asked again too, without the shelf's pages.
                    if has_news && bytes >= FULL_BYTES && again < MAX_FULL_REPLIES {
                        notaries.push(notary);
                        again += 1;
                    } else if again == 0 {
                        notaries.insert(0, notary);
                        again += 1;
                    }
                }
                Turn::Reply((notary, ..)) => silent.retain(|&it| it != notary),
                Turn::Over => {
                    // So many that answer pings are busy, and are not all stalling.
                    let busy = silent.iter().filter(|&&it| self.client.silence(it) < PATIENCE);
                    if busy.count() <= may_lie || began.elapsed() > MAX_WAIT {
                        break;
                    }
                    race.extend(PATIENCE);
                }
            }
        }
        drop(race);
        (fetch, fetched)
    }
}
