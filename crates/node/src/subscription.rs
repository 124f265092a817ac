//! Changes on their way to the application. A slow subscriber never holds up the recorder: it
//! misses changes, and is given the whole state again.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use foldhash::HashMap;
use inquest_proto::{Change, Input};
use inquest_rules::TableId;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::inboxes::Inboxes;
use crate::stop::Stopped;

/// How far a subscriber may fall behind.
const MAX_UNREAD_CHANGES: usize = 200_000;

pub struct Subscription {
    subscribers: Arc<Subscribers>,
    inboxes: Arc<Inboxes>,
    stopped: Stopped,
    id: u64,
    feed: Arc<Feed>,
}

#[derive(Clone, Debug)]
pub enum Update {
    /// All that stands in the followed tables: forget everything earlier. It comes first, and again
    /// if the subscriber falls too far behind.
    State(Vec<Change>),
    Changes(Vec<Change>),
}

#[derive(Default)]
pub(crate) struct Subscribers {
    last_id: AtomicU64,
    feeds: Mutex<HashMap<u64, Arc<Feed>>>,
    queue: Mutex<Queue>,
}

/// Subscribers that wait for the state. The recorder does nothing else while it copies that, so it
/// is asked for one copy a tick, and for none that a subscriber has not stayed for.
#[derive(Default)]
struct Queue {
    asked: Option<u64>,
    waiting: VecDeque<(u64, Vec<TableId>)>,
}

struct Feed {
    tables: Vec<TableId>,
    unread: Mutex<Unread>,
    filled: Notify,
}

enum Unread {
    /// The state is to be asked for when the subscriber next reads.
    Behind,
    Asked,
    Following {
        state: Option<Vec<Change>>,
        changes: Vec<Change>,
    },
}

impl Subscription {
    pub(crate) fn new(
        subscribers: Arc<Subscribers>,
        inboxes: Arc<Inboxes>,
        stopped: Stopped,
        tables: &[TableId],
    ) -> Self {
        let id = subscribers.last_id.fetch_add(1, Relaxed);
        let unread = Mutex::new(Unread::Behind);
        let tables = tables.iter().copied().unique().collect();
        let feed = Arc::new(Feed { tables, unread, filled: Notify::new() });
        subscribers.feeds.lock().insert(id, feed.clone());
        let subscription = Self { subscribers, inboxes, stopped, id, feed };
        subscription.take();
        subscription
    }

    /// `None` once the node has stopped. Cancel-safe.
    pub async fn next(&mut self) -> Option<Update> {
        loop {
            if let Some(update) = self.take() {
                return Some(update);
            }
            tokio::select! {
                () = self.feed.filled.notified() => {}
                () = self.stopped.wait() => return None,
            }
        }
    }

    fn take(&self) -> Option<Update> {
        match &mut *self.feed.unread.lock() {
            unread @ Unread::Behind => {
                *unread = Unread::Asked;
                let mut queue = self.subscribers.queue.lock();
                queue.waiting.push_back((self.id, self.feed.tables.clone()));
                queue.ask_for_next(&self.inboxes);
                None
            }
            Unread::Asked => None,
            Unread::Following { state, changes } => state.take().map(Update::State).or_else(|| {
                (!changes.is_empty()).then(|| Update::Changes(std::mem::take(changes)))
            }),
        }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.subscribers.feeds.lock().remove(&self.id);
        self.subscribers.queue.lock().waiting.retain(|(id, _)| *id != self.id);
    }
}

impl Queue {
    fn ask_for_next(&mut self, inboxes: &Inboxes) {
        if let Some((id, tables)) = self.waiting.pop_front_if(|_| self.asked.is_none()) {
            self.asked = Some(id);
            inboxes.tell(&Input::Watch { id, tables });
        }
    }
}

impl Subscribers {
    pub fn start(&self, id: u64, state: Vec<Change>, inboxes: &Inboxes) {
        if let Some(feed) = self.feeds.lock().get(&id) {
            *feed.unread.lock() = Unread::Following { state: Some(state), changes: Vec::new() };
            feed.filled.notify_one();
        }
        let mut queue = self.queue.lock();
        queue.asked.take_if(|asked| *asked == id);
        queue.ask_for_next(inboxes);
    }

    /// Makes every subscriber start again from the whole state.
    pub fn interrupt(&self) {
        *self.queue.lock() = Queue::default();
        for feed in self.feeds.lock().values() {
            *feed.unread.lock() = Unread::Behind;
            feed.filled.notify_one();
        }
    }

    pub fn publish(&self, new: &[Change]) {
        for feed in self.feeds.lock().values() {
            let mut unread = feed.unread.lock();
            let Unread::Following { changes, .. } = &mut *unread else { continue };
            let before = changes.len();
            if before > MAX_UNREAD_CHANGES {
                *unread = Unread::Behind;
                feed.filled.notify_one();
                continue;
            }
            let followed = new.iter().filter(|change| feed.tables.contains(&change.tuple.table()));
            changes.extend(followed.cloned());
            if changes.len() > before {
                feed.filled.notify_one();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use inquest_proto::Role;

    use super::*;
    use crate::app::Writes;
    use crate::inboxes::Job;
    use crate::stop::Stopper;

    #[derive(Default)]
    struct Node(Arc<Subscribers>, Arc<Inboxes>);

    impl Node {
        fn subscribe(&self) -> Subscription {
            let stopped = Stopper::new(self.1.clone(), Arc::new(Writes::new())).stopped();
            Subscription::new(self.0.clone(), self.1.clone(), stopped, &[TableId(1)])
        }

        /// The subscribers whose state the recorder has been asked for since the last call.
        fn asked(&self) -> Vec<u64> {
            let jobs = std::iter::from_fn(|| self.1.machine(Role::Owner).pop());
            jobs.map(|job| match job {
                Job::Input(Input::Watch { id, .. }) => id,
                _ => unreachable!(),
            })
            .collect()
        }
    }

    #[test]
    fn the_state_is_copied_for_one_subscriber_at_a_time_and_not_for_those_that_left() {
        let node = Node::default();
        let first = node.subscribe().id;
        (0..100).for_each(|_| drop(node.subscribe()));
        let staying = [node.subscribe(), node.subscribe()];
        for id in [first, staying[0].id, staying[1].id] {
            assert_eq!(node.asked(), [id]);
            node.0.start(id, Vec::new(), &node.1);
        }
        assert!(node.asked().is_empty());
        assert!(staying.iter().all(|it| matches!(it.take(), Some(Update::State(_)))));
    }

    #[test]
    fn a_copy_that_was_lost_with_its_recorder_holds_up_nobody() {
        let node = Node::default();
        let (first, second) = (node.subscribe(), node.subscribe());
        assert_eq!(node.asked(), [first.id]);
        node.0.interrupt();
        assert!(second.take().is_none());
        assert_eq!(node.asked(), [second.id]);
    }

    #[test]
    #[should_panic(expected = "copies of one table")]
    fn known_issue_watchers_that_read_nothing_share_one_copy_of_the_state() {
        let node = Node::default();
        let idle: Vec<_> = (0..64).map(|_| node.subscribe()).collect();
        let mut copies = 0;
        while let [id] = node.asked()[..] {
            node.0.start(id, Vec::new(), &node.1);
            copies += 1;
        }
        assert_eq!(copies, 1, "{} watchers hold {copies} copies of one table", idle.len());
    }
}
