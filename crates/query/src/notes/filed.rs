//! Fetching pages of the notaries' log of the fleet's notes, while a question reads its logs.

use std::panic::resume_unwind;
use std::sync::Arc;

use inquest_check::Cluster;
use inquest_check::notes::{FleetFetch, Lookup};
use inquest_find::Walk;
use inquest_net::{Request, Response};
use tokio::task::JoinSet;

use super::{Fetched, HEAD_START, Notes, PATIENCE};
use crate::hedge::{Race, Turn};

/// Liars are under a third of the notaries, and others may be down or lack old pages.
const MAX_ASKED: usize = 24;
/// A notary that has sent this much may have had no room for more.
const FULL_BYTES: usize = 8 << 20;
const MAX_FULL_REPLIES: usize = 32;

/// One walk's fetches that are under way.
pub(crate) struct Lookups {
    notes: Arc<Notes>,
    out: JoinSet<(FleetFetch, Fetched)>,
    /// Whether the walk has had nothing else to wait for since they began.
    is_idle: bool,
}

impl Lookups {
    /// Begins with what the question will probably need.
    pub fn ahead_of(walk: &Walk, notes: Arc<Notes>) -> Self {
        let mut lookups = Self { notes, out: JoinSet::new(), is_idle: false };
        lookups.start(walk.cluster(), walk.likely_lookups());
        lookups
    }

    /// Begins on what the walk has lacked. Call it whenever that has made jobs, or none.
    pub fn follow(&mut self, walk: &mut Walk, has_jobs: bool) {
        let lookups = walk.take_lookups();
        self.is_idle = !has_jobs && (self.is_idle || !lookups.is_empty());
        self.start(walk.cluster(), lookups);
    }

    /// Call it before the walk concludes.
    pub async fn finish(&mut self, walk: &mut Walk) {
        while let Some(ended) = self.out.join_next().await {
            let (fetch, fetched) = ended.unwrap_or_else(|it| resume_unwind(it.into_panic()));
            walk.give_notes(&fetch);
            walk.count_notes(fetched.round_trips * u32::from(self.is_idle), fetched.bytes);
        }
        self.is_idle = false;
    }

    fn start(&mut self, cluster: &Arc<Cluster>, lookups: Vec<Lookup>) {
        if !lookups.is_empty() {
            self.out.spawn(self.notes.clone().look_up(cluster.clone(), lookups));
        }
    }
}

impl Notes {
    async fn look_up(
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
        while let Some(wanted) = request.clone() {
            match race.turn(!notaries.is_empty()).await {
                Turn::Start => notaries.pop().into_iter().for_each(|notary| {
                    race.start(
                        call(notary, wanted.clone(), fetched.round_trips + 1),
                        HEAD_START,
                        PATIENCE,
                    )
                }),
                Turn::Reply((notary, Ok(Response::FleetNotes(pages)), trips)) => {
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
                Turn::Reply(_) => {}
                Turn::Over => break,
            }
        }
        drop(race);
        (fetch, fetched)
    }
}
