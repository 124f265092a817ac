//! Reads some topics over a period. The pages that it touches are the proof.

use std::ops::RangeInclusive;
use std::sync::Arc;

use inquest_roster::short::Short;
use inquest_roster::{NodeId, Time};
use serde::{Deserialize, Serialize};

use super::contents::{Below, Head, Item};
use super::entry::{self, Entry, Fact, Filed, Topic};
use super::tree::{MALFORMED, Part, descend, each_entry, value_in};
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

/// The top pages of a snapshot, and of the changes since in their order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trees {
    pub snapshot: Option<PageRef>,
    pub changes: Vec<PageRef>,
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
        let Some(trees) = self.trees(pages)? else { return Ok(None) };
        let (prefixes, mut entries) = (prefixes(&self.topics), Vec::new());
        let mut visit = bounded(|page| self.add_entries(page, &prefixes, |_| true, &mut entries));
        trees.all().try_for_each(|top| descend(pages, top, &prefixes, &mut visit))?;
        drop(visit);
        entry::sort(&mut entries);
        let standing = filed(entry::standing(&entries, self.from))?;
        Ok(Some(Found { standing, later: filed(entries.iter().filter(|it| it.at > self.from))? }))
    }

    /// Those that tell about the period. None if the log began after `from`.
    pub fn trees(&self, pages: &dyn Pages) -> Read<Option<Trees>> {
        self.find_trees(pages, &mut bounded(|_| Ok(())))
    }

    /// The entries of the topics up to `to`, with only the inputs whose keys are wanted. They are by topic, and then by
    /// node and time, if the leaves are in the order of their trees and then of their ids.
    pub fn entries_in(
        &self,
        leaves: &[Arc<Page>],
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> Read<Vec<Filed>> {
        let (prefixes, mut entries) = (prefixes(&self.topics), Vec::new());
        leaves
            .iter()
            .try_for_each(|page| self.add_entries(page, &prefixes, &is_wanted, &mut entries))?;
        entry::sort(&mut entries);
        filed(entries.iter())
    }

    /// Touches the pages that [`Self::read`] does, and decodes no entries.
    pub fn touch(&self, pages: &dyn Pages) -> Read<()> {
        self.walk(pages, &mut bounded(|_| Ok(())))
    }

    fn add_entries(
        &self,
        page: &Page,
        prefixes: &[Short],
        is_wanted: impl Fn(&[u8]) -> bool,
        out: &mut Vec<Entry>,
    ) -> Read<()> {
        each_entry(page.content(), |entry| {
            let nearest = prefixes[..prefixes.partition_point(|it| *it <= entry.topic)].last();
            if entry.at <= self.to
                && nearest.is_some_and(|it| entry.topic.starts_with(it))
                && entry.input_key().is_none_or(&is_wanted)
            {
                out.push(entry.clone());
            }
        })
    }

    fn walk(&self, pages: &dyn Pages, visit: &mut dyn FnMut(&Page) -> Read<()>) -> Read<()> {
        let (trees, prefixes) = (self.find_trees(pages, visit)?, prefixes(&self.topics));
        trees.iter().flat_map(Trees::all).try_for_each(|top| descend(pages, top, &prefixes, visit))
    }

    fn find_trees(
        &self,
        pages: &dyn Pages,
        visit: &mut dyn FnMut(&Page) -> Read<()>,
    ) -> Read<Option<Trees>> {
        let &Self { from, to, .. } = self;
        let mut read = |at: &PageRef| fetch(pages, at).and_then(|page| visit(&page).map(|()| page));
        let head: Head = value_in(read(&self.head)?.content(), Part::Head)?;
        if from < head.times.since {
            return Ok(None);
        }
        let mut items_in = |list: &PageRef| {
            let all: Vec<Item> = value_in(read(list)?.content(), Part::Contents)?;
            let bears = |it: &Item| from < it.end && (it.start < to || it.start <= from);
            Read::Ok(all.into_iter().filter(bears).rev())
        };
        let (start, mut pending) = (head.times.start, Vec::new());
        let mut trees = Trees { snapshot: head.snapshot, changes: Vec::new() };
        if let Some(contents) = head.contents.filter(|_| from < start) {
            pending.extend(items_in(&contents)?);
        }
        while let Some(item) = pending.pop() {
            match item.below {
                Below::List { page, .. } => pending.extend(items_in(&page)?),
                Below::Segment { snapshot, changes } => {
                    trees.snapshot = if item.start <= from { snapshot } else { trees.snapshot };
                    trees.changes.extend(changes);
                }
            }
        }
        trees.changes.extend(head.runs.iter().filter(|_| start < to));
        Ok(Some(trees))
    }
}

impl Topic {
    /// Touches the pages of one tree that may have some of these.
    pub fn touch(all: &[Self], top: PageRef, pages: &dyn Pages) -> Read<()> {
        descend(pages, top, &prefixes(all), &mut bounded(|_| Ok(())))
    }
}

/// Visits the key of each entry that is about an input, if the page is a leaf.
pub fn input_keys(page: &Page, mut visit: impl FnMut(&[u8])) -> Read<()> {
    each_entry(page.content(), |entry| entry.input_key().into_iter().for_each(&mut visit))
}

/// Sorted, and none starts with another.
fn prefixes(topics: &[Topic]) -> Vec<Short> {
    let mut all = Vec::from_iter(topics.iter().map(Topic::prefix));
    all.sort_unstable();
    all.dedup_by(|longer, shorter| longer.starts_with(shorter));
    all
}

impl Trees {
    fn all(&self) -> impl Iterator<Item = PageRef> {
        self.snapshot.iter().chain(&self.changes).copied()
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
        for &Filed { node, at, ref fact, .. } in all {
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

    /// As far as `pages` go, and as fits in one reply.
    pub fn serve(&self, pages: &dyn Pages) -> Vec<Packed> {
        let is_held = |id: PageId| {
            let next = self.held.get(self.held.partition_point(|run| *run.end() < id));
            next.is_some_and(|run| run.contains(&id))
        };
        let (touched, mut sent) = (Touched::new(pages), foldhash::HashSet::default());
        let (mut reply, mut room) = (Vec::new(), REPLY_BYTES);
        let mut send = bounded(|page| {
            if !is_held(page.id()) && sent.insert(page.id()) {
                reply.push(page.packed().clone());
                room = room.checked_sub(page.content().len()).ok_or(Unread::TooLarge)?;
            }
            Ok(())
        });
        let mut lookups = self.lookups.iter().filter(|it| it.topics.len() <= MAX_TOPICS);
        lookups.find(|lookup| lookup.walk(&touched, &mut send) == Err(Unread::TooLarge));
        drop(send);
        reply
    }
}

fn bounded(mut visit: impl FnMut(&Page) -> Read<()>) -> impl FnMut(&Page) -> Read<()> {
    let mut left = MAX_READ_BYTES;
    move |page| {
        left =
            left.checked_sub(page.content().len().max(MIN_PAGE_BYTES)).ok_or(Unread::TooLarge)?;
        visit(page)
    }
}

fn filed<'a>(entries: impl Iterator<Item = &'a Entry>) -> Read<Vec<Filed>> {
    let (mut all, mut last) = (Vec::with_capacity(entries.size_hint().0), None);
    for entry in entries {
        let filed = entry.filed(last.replace(entry).zip(all.last()));
        all.push(filed.ok_or(MALFORMED)?);
    }
    Ok(all)
}
