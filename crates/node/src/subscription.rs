//! Changes on their way to the application. A slow subscriber never holds up the recorder: it
//! misses changes, and is given the whole state again.
//!
//! Subscribers share each copy of the state and each batch of changes, so the memory that they
//! hold does not grow with their number.

mod feed;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use inquest_proto::{Change, Input};
use inquest_rules::TableId;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::Notify;

pub(crate) use self::feed::Part;
use self::feed::{Feed, Slice};
use crate::inboxes::Inboxes;
use crate::stop::Stopped;

/// No copy of the state is made while there are so many unread ones, with so many tuples in all.
const MAX_COPIES: usize = 2;
const MAX_COPIED_TUPLES: usize = 1_000_000;
/// A running node has a review about once a second. Nobody could read in any time beyond this.
const REVIEWS_APART: Duration = Duration::from_secs(2);

pub struct Subscription {
    subscribers: Arc<Subscribers>,
    inboxes: Arc<Inboxes>,
    stopped: Stopped,
    id: u64,
    tables: Vec<TableId>,
    filled: Arc<Notify>,
}

#[derive(Clone, Debug)]
pub enum Update {
    /// All that stands in the followed tables: forget everything earlier. It comes first, and again
    /// if the subscriber falls too far behind.
    State(Vec<Change>),
    Changes(Vec<Change>),
}

#[derive(Default)]
pub(crate) struct Subscribers(Mutex<Feeds>);

#[derive(Default)]
struct Feeds {
    last_id: u64,
    by_id: BTreeMap<u64, Feed>,
    /// The copy that the recorder is making. It is asked for one at a time, which has the tables of
    /// all who wait. With the subscribers that waited then.
    asked: Option<(u64, Vec<TableId>, BTreeSet<u64>)>,
    copies: Vec<Weak<Vec<Change>>>,
    /// How many changes there have been.
    published: usize,
    reviewed: Option<Instant>,
}

impl Subscription {
    pub(crate) fn new(
        subscribers: Arc<Subscribers>,
        inboxes: Arc<Inboxes>,
        stopped: Stopped,
        tables: &[TableId],
    ) -> Self {
        let (tables, filled) =
            (tables.iter().copied().unique().collect_vec(), Arc::<Notify>::default());
        let mut feeds = subscribers.0.lock();
        let id = feeds.next_id();
        feeds.by_id.insert(id, Feed::new(tables.clone(), filled.clone()));
        feeds.ask_for_copy(&inboxes);
        drop(feeds);
        Self { subscribers, inboxes, stopped, id, tables, filled }
    }

    /// `None` once the node has stopped. Cancel-safe.
    pub async fn next(&mut self) -> Option<Update> {
        Some(match self.next_part(usize::MAX).await? {
            Part::State { changes, .. } => Update::State(changes),
            Part::Changes(changes) => Update::Changes(changes),
            Part::Abandoned => unreachable!("a state that is taken whole is never half read"),
        })
    }

    /// The same, with at most so many changes. The rest stay shared with other subscribers.
    pub(crate) async fn next_part(&mut self, most: usize) -> Option<Part<Change>> {
        loop {
            if let Some(part) = self.take(most) {
                return Some(part);
            }
            tokio::select! {
                () = self.filled.notified() => {}
                () = self.stopped.wait() => return None,
            }
        }
    }

    fn take(&self, most: usize) -> Option<Part<Change>> {
        self.take_at(most, Instant::now())
    }

    /// Changes are cloned outside the lock, which the recorder needs too.
    fn take_at(&self, most: usize, now: Instant) -> Option<Part<Change>> {
        let followed = |slices: Vec<Slice>| {
            let changes = slices.iter().flat_map(Slice::changes);
            changes.filter(|it| self.tables.contains(&it.tuple.table())).cloned().collect_vec()
        };
        loop {
            let part = self.subscribers.0.lock().take(self.id, most, &self.inboxes, now)?;
            return Some(match part {
                Part::State { changes, more } => Part::State { changes: followed(changes), more },
                Part::Changes(changes) => match followed(changes) {
                    none if none.is_empty() => continue,
                    changes => Part::Changes(changes),
                },
                Part::Abandoned => Part::Abandoned,
            });
        }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let _freed_outside_the_lock = self.subscribers.0.lock().by_id.remove(&self.id);
    }
}

impl Subscribers {
    /// Hands out the copy that the recorder has made, and the changes that were published `since`.
    pub fn start(&self, id: u64, state: Vec<Change>, since: Vec<Change>, inboxes: &Inboxes) {
        let (feeds, now) = (&mut *self.0.lock(), Instant::now());
        let Some((_, copied, waiting)) = feeds.asked.take_if(|(asked, ..)| *asked == id) else {
            return;
        };
        let copy = Arc::new(state);
        feeds.copies.push(Arc::downgrade(&copy));
        let tables = Slice::of_each_table(copy);
        let counts = since.iter().counts_by(|change| change.tuple.table());
        let (published, since) = (feeds.published.saturating_sub(since.len()), Slice::whole(since));
        for (subscriber, feed) in &mut feeds.by_id {
            // One that came later may know of a newer state.
            if (counts.is_empty() || waiting.contains(subscriber))
                && feed.start(&copied, &tables, now)
            {
                feed.add(&since, &counts, published);
            }
        }
        drop(tables);
        feeds.ask_for_copy(inboxes);
    }

    /// Call about once a second, for subscribers that wait until others have read their copies.
    pub fn review(&self, inboxes: &Inboxes, now: Instant) {
        let feeds = &mut *self.0.lock();
        if let Some(stopped) = feeds.reviewed.replace(now).map(|last| last + REVIEWS_APART) {
            feeds.by_id.values_mut().for_each(|feed| feed.excuse(stopped, now));
        }
        let is_awaited = feeds.by_id.values().any(|feed| feed.awaited_tables().is_some());
        if is_awaited && feeds.asked.is_none() && !feeds.has_room() {
            // One copy leaves room for another. Sparing it keeps slow readers from ousting each
            // other for ever.
            let spared = feeds.by_id.values().filter_map(|feed| feed.copy_being_read(now)).min();
            feeds.by_id.values_mut().for_each(|feed| feed.drop_state_if_overdue(spared, now));
        }
        feeds.ask_for_copy(inboxes);
    }

    /// Makes every subscriber start again from the whole state.
    pub fn interrupt(&self) {
        let feeds = &mut *self.0.lock();
        feeds.asked = None;
        feeds.by_id.values_mut().for_each(Feed::interrupt);
    }

    pub fn publish(&self, new: Vec<Change>) {
        let counts = new.iter().counts_by(|change| change.tuple.table());
        let (feeds, new) = (&mut *self.0.lock(), Slice::whole(new));
        feeds.by_id.values_mut().for_each(|feed| feed.add(&new, &counts, feeds.published));
        feeds.published += new.changes().len();
    }
}

impl Feeds {
    fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn take(
        &mut self,
        id: u64,
        most: usize,
        inboxes: &Inboxes,
        now: Instant,
    ) -> Option<Part<Slice>> {
        let feed = self.by_id.get_mut(&id)?;
        let part = feed.take(most, now);
        if feed.awaited_tables().is_some() {
            self.ask_for_copy(inboxes);
        }
        part
    }

    fn ask_for_copy(&mut self, inboxes: &Inboxes) {
        let mut awaited = self.by_id.values().filter_map(Feed::awaited_tables).peekable();
        if self.asked.is_some() || awaited.peek().is_none() {
            return;
        }
        let tables = awaited.flatten().copied().unique().collect_vec();
        if self.has_room() {
            let id = self.next_id();
            let waiting = self.by_id.iter().filter(|(_, feed)| feed.awaited_tables().is_some());
            self.asked = Some((id, tables.clone(), waiting.map(|(&it, _)| it).collect()));
            inboxes.tell(&Input::Watch { id, tables });
        }
    }

    fn has_room(&mut self) -> bool {
        self.copies.retain(|copy| copy.strong_count() > 0);
        let tuples = self.copies.iter().filter_map(Weak::upgrade).map(|copy| copy.len());
        self.copies.len() < MAX_COPIES || tuples.sum::<usize>() < MAX_COPIED_TUPLES
    }
}

#[cfg(test)]
mod tests;
