//! The parts of a proof that its client can collect while the walk goes on.
//!
//! The client names its question with a random ticket, and asks for parts under that. What it has not
//! collected when the walk ends comes with the reply. So a slow client, or a proxy, delays nothing.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use inquest_check::{LogPart, Proof, Task};
use inquest_find::Outlet;
use inquest_log::Hashed;
use inquest_query::{Size, in_lane};
use inquest_roster::{Hash, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::format::only_name_seal;

/// The request's header with the ticket, and the reply's with the number of parts that were collected.
pub(crate) const TICKET: &str = "inquest-ticket";
pub(crate) const PARTS: &str = "inquest-parts";
/// The request's header with the client's release, and this release. See [`Collected::knows_tasks`].
pub(crate) const RELEASE: (&str, &str) = ("inquest-release", env!("CARGO_PKG_VERSION"));
/// A part waits for this many bytes of pages, and ends with the first log past the second number.
const PART_BYTES: [usize; 2] = [128 << 10, 512 << 10];
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// How long the first request for a part may come before its question.
const QUESTION_WAIT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(crate) struct Part {
    /// The question and the seal, in the first part alone.
    pub blank: Option<Proof>,
    pub logs: Vec<LogPart>,
}

#[derive(Default)]
pub(crate) struct Outboxes {
    all: Arc<ByTicket>,
    /// How many parts have been collected.
    pub parts: AtomicU64,
}

type ByTicket = Mutex<HashMap<u64, Weak<Outbox>>>;

pub(crate) struct Outbox {
    state: watch::Sender<State>,
    listed: (Arc<ByTicket>, u64),
}

/// The question's own hold on its outbox, which closes with it.
pub(crate) struct Open(pub Arc<Outbox>);

/// What a client has.
#[derive(Clone, Default)]
pub(crate) struct Collected {
    /// Whether it is of this release. Any other is sent no tasks, since it could not decode a reply that has
    /// a kind it does not know. Tasks only save time: it finds its own, as it does for a saved answer.
    pub knows_tasks: bool,
    pub parts: usize,
    pub seals: Vec<Hash>,
    pub pages: HashMap<NodeId, HashSet<Hash>>,
}

#[derive(Default)]
struct State {
    phase: Phase,
    blank: Option<Proof>,
    queue: VecDeque<Read>,
    queued_bytes: usize,
    /// Whether the walk puts nothing more, so that no part waits to fill.
    has_ended: bool,
    collected: Collected,
}

#[derive(Default, PartialEq)]
enum Phase {
    #[default]
    Unasked,
    Open,
    Closed,
}

type Read = (NodeId, Vec<Hashed>, Vec<Task>);

impl Outboxes {
    /// None if another question has this ticket.
    pub fn open(&self, ticket: u64, client: Collected) -> Option<Open> {
        let outbox = self.get(ticket);
        let is_new = outbox.state.send_if_modified(|state| {
            let is_new = state.phase == Phase::Unasked;
            if is_new {
                (state.phase, state.collected) = (Phase::Open, client);
            }
            is_new
        });
        is_new.then(|| Open(outbox))
    }

    /// None once the walk has ended.
    pub async fn next_part(&self, ticket: u64, is_first: bool) -> Option<Part> {
        let outbox = self.get(ticket);
        let (mut changes, mut taken) = (outbox.state.subscribe(), None);
        let patience = QUESTION_WAIT * u32::from(is_first);
        timeout(patience, changes.wait_for(|it| it.phase != Phase::Unasked)).await.ok()?.ok()?;
        while taken.is_none() {
            let is_due = |it: &State| it.phase == Phase::Closed || it.has_part();
            changes.wait_for(is_due).await.ok().filter(|it| it.phase == Phase::Open)?;
            outbox.state.send_if_modified(|state| {
                taken = state.has_part().then(|| state.take_part());
                false
            });
        }
        let (blank, reads) = taken?;
        self.parts.fetch_add(1, Relaxed);
        let size = Size::Bytes(reads.iter().map(bytes).sum());
        let pack = |(log, pages, tasks): Read| LogPart::new(log, &pages.iter().collect(), tasks);
        let logs = in_lane(size, move || reads.into_iter().map(pack).collect()).await;
        Some(Part { blank, logs })
    }

    fn get(&self, ticket: u64) -> Arc<Outbox> {
        let all = &mut *self.all.lock();
        all.get(&ticket).and_then(Weak::upgrade).unwrap_or_else(|| {
            let outbox =
                Arc::new(Outbox { state: <_>::default(), listed: (self.all.clone(), ticket) });
            all.insert(ticket, Arc::downgrade(&outbox));
            outbox
        })
    }
}

impl Open {
    pub fn close(&self) -> Collected {
        self.0.state.send_replace(State { phase: Phase::Closed, ..State::default() }).collected
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        self.close();
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        self.listed.0.lock().remove(&self.listed.1);
    }
}

impl Outlet for Outbox {
    fn begin(&self, blank: Proof) {
        self.state.send_if_modified(|state| {
            if state.phase == Phase::Open && state.collected.parts == 0 {
                state.blank = Some(blank);
            }
            (state.queue, state.queued_bytes, state.has_ended) = Default::default();
            state.has_part()
        });
    }

    fn put(&self, log: NodeId, pages: Vec<Hashed>, tasks: Vec<Task>) {
        self.state.send_if_modified(|state| {
            if state.phase == Phase::Open && state.queued_bytes < MAX_QUEUED_BYTES {
                let read =
                    (log, pages, if state.collected.knows_tasks { tasks } else { Vec::new() });
                state.queued_bytes += bytes(&read);
                state.queue.push_back(read);
            }
            state.has_part()
        });
    }

    fn end(&self) {
        self.state.send_modify(|state| state.has_ended = true);
    }
}

impl State {
    /// A new seal that cannot be abridged goes at once, since the client has to check it and then fetch its notes.
    fn has_part(&self) -> bool {
        let is_new = |Proof { seal, .. }: &Proof| {
            seal.header.summary.is_none() && !self.collected.seals.contains(&seal.header.hash())
        };
        let is_rest = self.has_ended && (self.blank.is_some() || !self.queue.is_empty());
        is_rest || self.queued_bytes >= PART_BYTES[0] || self.blank.as_ref().is_some_and(is_new)
    }

    fn take_part(&mut self) -> (Option<Proof>, Vec<Read>) {
        let (mut blank, mut reads, mut taken) = (self.blank.take(), Vec::new(), 0);
        if let Some(blank) = &mut blank {
            only_name_seal(blank, &self.collected.seals);
            self.collected.seals.push(blank.seal.header.hash());
        }
        while let Some(mut read) = self.queue.pop_front_if(|_| taken < PART_BYTES[1]) {
            self.queued_bytes -= bytes(&read);
            let has = self.collected.pages.entry(read.0).or_default();
            has.reserve(read.1.len());
            read.1.retain(|page| has.insert(page.reference().hash));
            taken += bytes(&read);
            reads.push(read);
        }
        self.collected.parts += 1;
        (blank, reads)
    }
}

fn bytes((_, pages, _): &Read) -> usize {
    pages.iter().map(|page| page.packed().bytes.len()).sum()
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use inquest_log::{Packed, Page, PageId};

    use super::*;

    /// Each has a thousand bytes.
    fn pages(count: u32) -> Vec<Hashed> {
        let page = |index| {
            let bytes = [&[0][..], &[4; 999]].concat().into();
            Hashed::of(&Page::unpack(&Packed { id: PageId::new(1, index), bytes }).unwrap())
        };
        (0..count).map(page).collect()
    }

    #[tokio::test]
    async fn each_page_is_collected_once_or_left_for_the_reply() {
        let all = Outboxes::default();
        let mut first = all.next_part(7, true).boxed();
        assert!((&mut first).now_or_never().is_none(), "it may come before its question");
        let open = all.open(7, Collected::default()).unwrap();
        assert!(all.open(7, Collected::default()).is_none());
        open.0.put(NodeId(1), pages(10), Vec::new());
        assert!((&mut first).now_or_never().is_none(), "so little waits for the reply");
        open.0.put(NodeId(1), pages(200), Vec::new());
        open.0.put(NodeId(2), pages(5), Vec::new());
        assert_eq!(first.await.unwrap().logs.len(), 3);

        let mut last = all.next_part(7, false).boxed();
        assert!((&mut last).now_or_never().is_none());
        open.0.put(NodeId(3), pages(900), Vec::new());
        let collected = open.close();
        assert!(last.await.is_none());
        assert_eq!((collected.parts, collected.pages.values().map(HashSet::len).sum()), (1, 205));
        drop(open);
        assert!(all.all.lock().is_empty());
    }

    #[test]
    fn parts_have_tasks_only_for_a_client_of_this_release() {
        for knows_tasks in [false, true] {
            let all = Outboxes::default();
            let open = all.open(1, Collected { knows_tasks, ..Collected::default() }).unwrap();
            open.0.put(NodeId(1), pages(200), vec![Task::ConfirmLoss]);
            let part = all.get(1).state.send_replace(State::default()).take_part();
            let (_, pages, tasks) = &part.1[0];
            assert_eq!((pages.len(), tasks.len()), (200, usize::from(knows_tasks)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_waits_for_a_question_that_is_abandoned_or_never_comes() {
        let all = Outboxes::default();
        let (open, mut waiting) =
            (all.open(1, Collected::default()), all.next_part(1, true).boxed());
        assert!((&mut waiting).now_or_never().is_none());
        drop(open);
        assert!(waiting.await.is_none() && all.next_part(2, true).await.is_none());
        assert!(all.all.lock().is_empty());
    }
}
