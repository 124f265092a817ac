//! What one subscriber has yet to read.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use inquest_proto::Change;
use inquest_rules::TableId;
use tokio::sync::Notify;

/// How far a subscriber may fall behind: in its own tables, and in all that are watched.
pub(super) const MAX_UNREAD_CHANGES: usize = 200_000;
pub(super) const MAX_KEPT_CHANGES: usize = 1_000_000;
/// While others wait for its memory, a state must be read within this time, and so much more for
/// each tuple that has been.
pub(super) const READING_TIME: Duration = Duration::from_secs(10);
pub(super) const TIME_PER_TUPLE: Duration = Duration::from_micros(100);

/// A piece of an update.
#[derive(Debug)]
pub(crate) enum Part<T> {
    State {
        changes: Vec<T>,
        more: bool,
    },
    Changes(Vec<T>),
    /// The rest of a state will not come, since it was read too slowly. Nothing else follows.
    Abandoned,
}

/// Some of a copy of the state, or of a batch of changes.
#[derive(Clone)]
pub(super) struct Slice {
    shared: Arc<Vec<Change>>,
    range: Range<usize>,
}

pub(super) struct Feed {
    tables: Vec<TableId>,
    filled: Arc<Notify>,
    phase: Phase,
    state: Option<State>,
    /// The changes that it is reading, and those that have come since it began on them.
    reading: Backlog,
    waiting: Backlog,
}

#[derive(PartialEq, Eq)]
enum Phase {
    /// The state is to be asked for when the subscriber next reads.
    Behind,
    Asked,
    Following,
    Abandoned,
}

struct State {
    unread: VecDeque<Slice>,
    copied: Instant,
    last_read: Option<Instant>,
    due: Instant,
}

#[derive(Default)]
struct Backlog {
    unread: VecDeque<Slice>,
    /// How many changes had been published with its first batch.
    since: usize,
    /// How many of those that it has been given are in the subscriber's tables.
    followed: usize,
}

impl Slice {
    pub fn whole(changes: Vec<Change>) -> Self {
        Self { range: 0..changes.len(), shared: Arc::new(changes) }
    }

    /// A copy has one table after another.
    pub fn of_each_table(copy: Arc<Vec<Change>>) -> HashMap<TableId, Self> {
        let mut start = 0;
        let next = || {
            let table = copy.get(start)?.tuple.table();
            let range =
                start..start + copy[start..].partition_point(|it| it.tuple.table() == table);
            start = range.end;
            Some((table, Self { shared: copy.clone(), range }))
        };
        std::iter::from_fn(next).collect()
    }

    pub fn changes(&self) -> &[Change] {
        &self.shared[self.range.clone()]
    }
}

impl Feed {
    pub fn new(tables: Vec<TableId>, filled: Arc<Notify>) -> Self {
        let (state, reading, waiting) = Default::default();
        Self { tables, filled, phase: Phase::Asked, state, reading, waiting }
    }

    /// None unless it waits for a copy of the state.
    pub fn awaited_tables(&self) -> Option<&[TableId]> {
        (self.phase == Phase::Asked).then_some(&self.tables)
    }

    /// Takes a copy of the `copied` tables, if that has all that it waits for. Says whether it did.
    pub fn start(
        &mut self,
        copied: &[TableId],
        copy: &HashMap<TableId, Slice>,
        now: Instant,
    ) -> bool {
        let is_taken =
            self.phase == Phase::Asked && self.tables.iter().all(|table| copied.contains(table));
        if is_taken {
            let unread = self.tables.iter().filter_map(|table| copy.get(table)).cloned().collect();
            let due = now + READING_TIME;
            self.state = Some(State { unread, copied: now, last_read: None, due });
            self.phase = Phase::Following;
            self.filled.notify_one();
        }
        is_taken
    }

    /// `new` has so many changes in each table, and follows so many `published` ones.
    pub fn add(&mut self, new: &Slice, counts: &HashMap<TableId, usize>, published: usize) {
        if self.phase != Phase::Following {
            return;
        }
        let is_old =
            |it: &Backlog| !it.unread.is_empty() && published - it.since > MAX_KEPT_CHANGES;
        if self.waiting.followed > MAX_UNREAD_CHANGES
            || is_old(&self.reading)
            || is_old(&self.waiting)
        {
            return self.interrupt();
        }
        let followed: usize = self.tables.iter().filter_map(|table| counts.get(table)).sum();
        if followed > 0 {
            if self.waiting.unread.is_empty() {
                self.waiting.since = published + new.range.len();
            }
            self.waiting.unread.push_back(new.clone());
            self.waiting.followed += followed;
            self.filled.notify_one();
        }
    }

    /// A state that it has begun to read is finished before the next.
    pub fn interrupt(&mut self) {
        if self.phase != Phase::Abandoned {
            self.state.take_if(|state| state.last_read.is_none());
            self.stop_following(Phase::Behind);
        }
    }

    /// The node did not run from `stopped` until `now`, so that is no part of the time to read.
    pub fn excuse(&mut self, stopped: Instant, now: Instant) {
        let Some(state) = &mut self.state else { return };
        let lost_since = |time: Instant| now.saturating_duration_since(stopped.max(time));
        state.due += lost_since(state.copied);
        state.last_read = state.last_read.map(|read| read + lost_since(read));
    }

    /// When its copy was made, unless it has stalled.
    pub fn copy_being_read(&self, now: Instant) -> Option<Instant> {
        let state = self.state.as_ref()?;
        (now < state.last_read? + READING_TIME).then_some(state.copied)
    }

    /// `spared` is when the copy was made that may take any time.
    pub fn drop_state_if_overdue(&mut self, spared: Option<Instant>, now: Instant) {
        if let Some(state) = self.state.take_if(|it| it.due < now && Some(it.copied) != spared) {
            self.stop_following(state.last_read.map_or(Phase::Behind, |_| Phase::Abandoned));
        }
    }

    pub fn take(&mut self, most: usize, now: Instant) -> Option<Part<Slice>> {
        if let Some(mut state) = self.state.take() {
            let changes = take_first(&mut state.unread, most);
            let tuples: usize = changes.iter().map(|slice| slice.range.len()).sum();
            let (due, more) =
                (state.due + TIME_PER_TUPLE * tuples as u32, !state.unread.is_empty());
            self.state = more.then_some(State { last_read: Some(now), due, ..state });
            return Some(Part::State { changes, more });
        }
        if self.phase == Phase::Behind {
            self.phase = Phase::Asked;
        } else if self.phase == Phase::Abandoned {
            return Some(Part::Abandoned);
        }
        if self.reading.unread.is_empty() {
            self.reading = std::mem::take(&mut self.waiting);
        }
        let changes = take_first(&mut self.reading.unread, most);
        (!changes.is_empty()).then_some(Part::Changes(changes))
    }

    fn stop_following(&mut self, phase: Phase) {
        (self.phase, self.reading, self.waiting) = (phase, Backlog::default(), Backlog::default());
        self.filled.notify_one();
    }
}

fn take_first(unread: &mut VecDeque<Slice>, mut most: usize) -> Vec<Slice> {
    let mut taken = Vec::new();
    while most > 0
        && let Some(Slice { shared, range }) = unread.pop_front()
    {
        let end = range.start + range.len().min(most);
        if end < range.end {
            unread.push_front(Slice { shared: shared.clone(), range: end..range.end });
        }
        most -= end - range.start;
        taken.push(Slice { shared, range: range.start..end });
    }
    taken
}
