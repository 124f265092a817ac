//! Changes on their way to the application. A slow subscriber never holds up the recorder: it
//! misses changes, and is given the whole state again.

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
                self.inboxes.tell(&Input::Watch { id: self.id, tables: self.feed.tables.clone() });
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
    }
}

impl Subscribers {
    pub fn start(&self, id: u64, state: Vec<Change>) {
        if let Some(feed) = self.feeds.lock().get(&id) {
            *feed.unread.lock() = Unread::Following { state: Some(state), changes: Vec::new() };
            feed.filled.notify_one();
        }
    }

    /// Makes every subscriber start again from the whole state.
    pub fn interrupt(&self) {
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
