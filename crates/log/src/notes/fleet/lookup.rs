//! Reads some topics over a period. The pages that it touches are the proof.

use std::ops::RangeInclusive;

use inquest_roster::short::Short;
use inquest_roster::{NodeId, Time};
use serde::{Deserialize, Serialize};

use super::contents::{Below, Head, Item};
use super::entry::{self, Entry, Fact, Filed, Topic};
use super::tree::{MALFORMED, Part, add_entries, descend, value_in};
use crate::pages::fetch;
use crate::{Packed, Page, PageId, PageRef, Pages, Read, Touched, Unread};

/// One lookup reads at most this much. A page counts for at least [`MIN_PAGE_BYTES`].
const MAX_READ_BYTES: usize = 64 << 20;
const MIN_PAGE_BYTES: usize = 256;
/// A reply ends at the first page beyond this.
const REPLY_BYTES: usize = 12 << 20;
const MAX_HELD: usize = 1 << 10;
const MAX_TOPICS: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lookup {
    /// From a certified seal.
    pub head: PageRef,
    pub topics: Vec<Topic>,
    pub from: Time,
    pub to: Time,
}

/// Both lists are by topic, and then by node and time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Found {
    /// The last entry of each topic and node up to `from`, unless that says that something has ended.
    pub standing: Vec<Filed>,
    /// All after `from` and up to `to`.
    pub later: Vec<Filed>,
}

/// A time for which the log lacks a node's notes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lag {
    pub node: NodeId,
    pub after: Time,
    /// None if it outlasts the lookup.
    pub until: Option<Time>,
    /// Whether the node fell silent at `after`, and the log has all its notes as of then throughout.
    pub is_frozen: bool,
}

/// Asks one source for the pages of some lookups.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FleetRequest {
    lookups: Vec<Lookup>,
    /// In order: pages that the asker has.
    held: Vec<RangeInclusive<PageId>>,
}

impl Lookup {
    /// None if the log began after `from`.
    pub fn read(&self, pages: &dyn Pages) -> Read<Option<Found>> {
        let (prefixes, mut entries) = (self.prefixes(), Vec::new());
        let is_wanted = |entry: &Entry| {
            let nearest = prefixes[..prefixes.partition_point(|it| *it <= entry.topic)].last();
            entry.at <= self.to && nearest.is_some_and(|it| entry.topic.starts_with(it))
        };
        let mut left = MAX_READ_BYTES;
        let mut visit = |page: &Page| add_entries(page.content(), is_wanted, &mut entries);
        if !self.walk(pages, &prefixes, &mut left, &mut visit)? {
            return Ok(None);
        }
        entry::sort(&mut entries);
        let standing = filed(entry::standing(&entries, self.from))?;
        Ok(Some(Found { standing, later: filed(entries.iter().filter(|it| it.at > self.from))? }))
    }

    /// Touches the pages that [`Self::read`] does, and decodes no entries.
    pub fn touch(&self, pages: &dyn Pages) -> Read<()> {
        self.walk(pages, &self.prefixes(), &mut { MAX_READ_BYTES }, &mut |_| Ok(())).map(drop)
    }

    /// Sorted, and none starts with another.
    fn prefixes(&self) -> Vec<Short> {
        let mut all = Vec::from_iter(self.topics.iter().map(Topic::prefix));
        all.sort_unstable();
        all.dedup_by(|longer, shorter| longer.starts_with(shorter));
        all
    }

    /// Visits the snapshot before `from`, and then the changes in their order. False if there is none.
    fn walk(
        &self,
        pages: &dyn Pages,
        prefixes: &[Short],
        left: &mut usize,
        visit: &mut dyn FnMut(&Page) -> Read<()>,
    ) -> Read<bool> {
        let mut visit = |page: &Page| {
            let bytes = page.content().len().max(MIN_PAGE_BYTES);
            *left = left.checked_sub(bytes).ok_or(Unread::TooLarge)?;
            visit(page)
        };
        let mut read = |reference: &PageRef| {
            fetch(pages, reference).and_then(|page| {
                visit(&page)?;
                Ok(page)
            })
        };
        let head: Head = value_in(read(&self.head)?.content(), Part::Head)?;
        if self.from < head.times.since {
            return Ok(false);
        }
        let mut items_in = |list: &PageRef| {
            let all: Vec<Item> = value_in(read(list)?.content(), Part::Contents)?;
            let bears =
                |it: &Item| self.from < it.end && (it.start < self.to || it.start <= self.from);
            Read::Ok(all.into_iter().filter(bears).rev())
        };
        let (start, mut trees, mut pending) = (head.times.start, Vec::new(), Vec::new());
        if let Some(contents) = head.contents.filter(|_| self.from < start) {
            pending.extend(items_in(&contents)?);
        }
        while let Some(item) = pending.pop() {
            match item.below {
                Below::List { page, .. } => pending.extend(items_in(&page)?),
                Below::Segment { snapshot, changes } => {
                    trees.extend(snapshot.filter(|_| item.start <= self.from));
                    trees.extend(changes);
                }
            }
        }
        trees.extend(head.snapshot.filter(|_| start <= self.from));
        trees.extend(head.runs.iter().filter(|_| start < self.to));
        trees.into_iter().try_for_each(|top| descend(pages, top, prefixes, &mut visit))?;
        Ok(true)
    }
}

impl Found {
    /// By node and time: those that overlap the period. The lookup must have had [`Topic::Lags`].
    pub fn lags(&self) -> Vec<Lag> {
        let is_lag = |it: &&Filed| matches!(it.fact, Fact::Lag { .. } | Fact::CaughtUp);
        let mut all = Vec::from_iter(self.standing.iter().take_while(is_lag));
        all.extend(self.later.iter().take_while(is_lag));
        all.sort_by_key(|it| it.node);
        let mut lags = Vec::<Lag>::new();
        for &Filed { node, at, ref fact } in all {
            match (fact, lags.last_mut()) {
                (&Fact::Lag { is_frozen }, _) => {
                    lags.push(Lag { node, after: at.minus_ms(1), until: None, is_frozen })
                }
                (_, Some(last)) if last.node == node => last.until = Some(at),
                _ => {}
            }
        }
        lags
    }
}

impl FleetRequest {
    /// Pages that are `held` are not sent. Another history may have used their ids, so an asker that
    /// gets no further should name none.
    pub fn new(lookups: Vec<Lookup>, held: impl IntoIterator<Item = PageId>) -> Self {
        let mut ids = Vec::from_iter(held);
        ids.sort_unstable();
        let follows = |a: &PageId, b: &PageId| a.block == b.block && b.index - a.index <= 1;
        let runs = ids.chunk_by(follows).map(|run| run[0]..=run[run.len() - 1]);
        let mut held = Vec::from_iter(runs);
        if held.len() > MAX_HELD {
            held.sort_by_key(|run| std::cmp::Reverse(run.end().index - run.start().index));
            held.truncate(MAX_HELD);
            held.sort_by_key(|run| *run.start());
        }
        Self { lookups, held }
    }

    pub fn lookups(&self) -> &[Lookup] {
        &self.lookups
    }

    /// As far as `pages` go, and as fits in one reply.
    pub fn serve(&self, pages: &dyn Pages) -> Vec<Packed> {
        let is_held = |id: PageId| {
            let next = self.held.get(self.held.partition_point(|run| *run.end() < id));
            next.is_some_and(|run| run.contains(&id))
        };
        let (touched, mut sent) = (Touched::new(pages), foldhash::HashSet::default());
        let (mut reply, mut room, mut left) = (Vec::new(), REPLY_BYTES, MAX_READ_BYTES);
        let mut send = |page: &Page| {
            if !is_held(page.id()) && sent.insert(page.id()) {
                reply.push(page.packed().clone());
                room = room.checked_sub(page.content().len()).ok_or(Unread::TooLarge)?;
            }
            Ok(())
        };
        for lookup in self.lookups.iter().filter(|it| it.topics.len() <= MAX_TOPICS) {
            if lookup.walk(&touched, &lookup.prefixes(), &mut left, &mut send)
                == Err(Unread::TooLarge)
            {
                break;
            }
        }
        reply
    }
}

fn filed<'a>(entries: impl Iterator<Item = &'a Entry>) -> Read<Vec<Filed>> {
    let (mut all, mut last) =
        (Vec::with_capacity(entries.size_hint().1.unwrap_or(0).min(1 << 12)), None);
    for entry in entries {
        let filed = entry.filed(last.replace(entry).zip(all.last()));
        all.push(filed.ok_or(MALFORMED)?);
    }
    Ok(all)
}
