//! Finds the leaves that have some keys in the trees of the notaries' log.
//!
//! The log is in key order, so the keys of `deny(_, 10.0.0.0/8)` can be in any leaf of that table. All those leaves are
//! the proof that there are no others. They are indexed once for all questions, and each decodes only its own.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::FixedState;
use inquest_log::notes::fleet::{Filed, Lookup, Topic, input_keys};
use inquest_log::{Key, Page, PageRef, Pages, Read, Touched};
use inquest_roster::Hash;
use inquest_rules::{Layout, Pattern, Patterns};
use itertools::Itertools;

use crate::Memo;

/// A lookup that wants only some of its topics' inputs.
#[derive(Clone, PartialEq, Eq, Hash, serde::Serialize)]
pub struct Sought {
    pub lookup: Lookup,
    /// Plain patterns, whose [prefixes](Pattern::prefix) are the lookup's topics of inputs.
    pub keys: Vec<Pattern>,
}

/// Where a reading gets its pages, and what it shares with others.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub pages: &'a dyn Pages,
    pub memo: &'a Memo,
    /// Nothing is taken from the memo unless this allows its pages.
    pub allows: &'a dyn Fn(&[Arc<Page>]) -> bool,
}

/// The pages that prove some entries.
#[derive(Debug, Default)]
pub(super) struct Proving {
    pub own: Vec<Arc<Page>>,
    indexed: Vec<Arc<Index>>,
}

/// Of one topic in one tree.
#[derive(Debug)]
struct Index {
    pages: Vec<Arc<Page>>,
    /// In order: the hash of what a layout takes from some key, and the place of a leaf with that key.
    leaves: Vec<(u32, u32)>,
}

impl Sought {
    /// The entries in some trees up to the lookup's end, by topic, and then by node and time.
    pub(super) fn entries(&self, trees: &[PageRef], from: Source) -> Read<(Vec<Filed>, Proving)> {
        let (scattered, together): (Vec<_>, Vec<_>) =
            self.keys.iter().partition(|it| it.is_scattered());
        let is_direct = |topic: &&Topic| match topic {
            Topic::Inputs(start) => together.iter().any(|it| it.prefix() == &start[..]),
            _ => true,
        };
        let direct = self.lookup.topics.iter().filter(is_direct).cloned().collect_vec();
        let groups = scattered.into_iter().into_group_map_by(|it| (it.prefix(), it.layout()));
        let (mut proving, mut leaves) = (Proving::default(), Vec::new());
        for &top in trees {
            let mut wanted = pages_of(top, &direct, from.pages)?;
            proving.own.extend_from_slice(&wanted);
            for (&(start, layout), patterns) in &groups {
                let index = Index::shared(top, start, layout, from)?;
                wanted.extend(patterns.iter().flat_map(|it| index.leaves_with(it)).cloned());
                proving.indexed.push(index);
            }
            wanted.sort_unstable_by_key(|it| it.id());
            wanted.dedup_by_key(|it| it.id());
            leaves.append(&mut wanted);
        }
        let keys = Patterns::from_iter(self.keys.iter().cloned());
        Ok((self.lookup.entries_in(&leaves, |key| keys.has_key(key))?, proving))
    }
}

impl Proving {
    pub fn lists(&self) -> impl Iterator<Item = &[Arc<Page>]> {
        self.indexed.iter().map(|it| &it.pages[..]).chain([&self.own[..]])
    }

    /// The memory that it holds, beside its indexes.
    pub fn bytes(&self) -> usize {
        self.own.iter().map(|it| it.weight()).sum()
    }
}

impl Index {
    fn shared(top: PageRef, start: &[u8], layout: Layout, from: Source) -> Read<Arc<Self>> {
        let name = Hash::of_value("index of notes", &(top, start, layout));
        if let Some(known) = from.memo.get::<Self>(name).filter(|it| (from.allows)(&it.pages)) {
            return Ok(known);
        }
        let pages = pages_of(top, &[Topic::Inputs(Key::from_slice(start))], from.pages)?;
        let mut leaves = Vec::new();
        for (page, place) in pages.iter().zip(0..) {
            input_keys(page, |key| leaves.extend(layout.take(key).map(|it| (hash(&it), place))))?;
        }
        leaves.sort_unstable();
        leaves.dedup();
        let bytes = size_of_val(&leaves[..]) + pages.iter().map(|it| it.weight()).sum::<usize>();
        Ok(from.memo.keep(name, Self { pages, leaves }, bytes))
    }

    /// All that have a matching key, and now and then another.
    fn leaves_with(&self, pattern: &Pattern) -> impl Iterator<Item = &Arc<Page>> {
        let sought = hash(pattern.given_key());
        let rest = &self.leaves[self.leaves.partition_point(|it| it.0 < sought)..];
        rest.iter().take_while(move |it| it.0 == sought).map(|it| &self.pages[it.1 as usize])
    }
}

/// By id.
fn pages_of(top: PageRef, topics: &[Topic], pages: &dyn Pages) -> Read<Vec<Arc<Page>>> {
    let touched = Touched::new(pages);
    Topic::touch(topics, top, &touched).map(|()| touched.pages())
}

fn hash(given: &[u8]) -> u32 {
    FixedState::default().hash_one(given) as u32
}
