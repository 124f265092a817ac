//! The log's pages, and a tree of them over sorted entries. A tree is never changed.

use std::collections::BTreeSet;
use std::sync::Arc;

use inquest_roster::short::Short;
use inquest_roster::{Hash, decode, encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::entry::{Coder, Entry};
use crate::page::{Kind, hash_of};
use crate::pages::fetch;
use crate::wire::Input;
use crate::{Packed, Page, PageId, PageRef, Pages, Read, Unread};

pub(super) const MALFORMED: Unread =
    Unread::Malformed("a page of the fleet's notes does not decode");
/// A lookup of one topic reads the least with about these.
const LEAF_BYTES: usize = 1 << 10;
pub(super) const FANOUT: usize = 8;
/// A branch has only so much of a topic.
const BOUND_BYTES: usize = 22;

/// The second byte of a page. The first is that of all notes.
#[derive(Clone, Copy)]
pub(super) enum Part {
    Leaf = 0,
    Branch = 1,
    Contents = 2,
    Head = 3,
}

/// The pages that one seal adds. Their block is its height.
pub(super) struct Writer {
    pub height: u64,
    pub pages: Vec<Packed>,
}

/// A page with all that are below it, as a builder keeps them.
#[derive(Clone, Debug)]
pub(super) struct Tree {
    pub top: PageRef,
    /// By id, and not compressed. So the leaves are in order.
    pub pages: Arc<[Packed]>,
    pub bytes: usize,
}

/// It was written with its parent.
#[derive(Serialize, Deserialize)]
struct Child {
    first: Short,
    last: Short,
    index: u32,
    hash: Hash,
}

impl Writer {
    pub fn put(&mut self, part: Part, body: &[u8]) -> PageRef {
        let id = PageId::new(self.height, self.pages.len() as u32);
        let bytes = [&[0, Kind::Notes as u8, part as u8], body].concat();
        let hash = hash_of(id, &bytes[1..]);
        self.pages.push(Packed { id, bytes: bytes.into() });
        PageRef { id, hash }
    }

    /// A tree of one page.
    pub fn single(&mut self, part: Part, value: &impl Serialize) -> Tree {
        let top = self.put(part, &encode(value));
        Tree::of(top, self.pages[top.id.index as usize..].into())
    }

    /// None if there are no entries.
    pub fn tree<'a>(&mut self, sorted: impl IntoIterator<Item = &'a Entry>) -> Option<Tree> {
        let bound = |entry: &Entry| Short::from(bounded(&entry.topic));
        let (start, mut level, mut body) = (self.pages.len(), Vec::new(), Vec::new());
        let mut entries = sorted.into_iter();
        while let Some(first) = entries.next() {
            let (mut coder, mut last) = (Coder::new(), first);
            body.clear();
            coder.write(first, &mut body);
            while body.len() < LEAF_BYTES
                && let Some(entry) = entries.next()
            {
                coder.write(entry, &mut body);
                last = entry;
            }
            level.push(Child::of(self.put(Part::Leaf, &body), bound(first), bound(last)));
        }
        while level.len() > 1 {
            let parent = |all: &[Child]| {
                let page = self.put(Part::Branch, &encode(&all));
                Child::of(page, all[0].first.clone(), all[all.len() - 1].last.clone())
            };
            level = level.chunks(FANOUT).map(parent).collect();
        }
        Some(Tree::of(level.first()?.within(self.height), self.pages[start..].into()))
    }
}

impl Tree {
    fn of(top: PageRef, pages: Arc<[Packed]>) -> Self {
        Self { top, bytes: pages.iter().map(|page| page.bytes.len()).sum(), pages }
    }

    /// Takes the whole tree from pages that need not be believed. No page may be among those `seen`.
    pub fn read(pages: &dyn Pages, top: PageRef, seen: &mut BTreeSet<PageId>) -> Read<Self> {
        let mut all = Vec::new();
        descend(pages, top, &[Short::default()], &mut |page| {
            seen.insert(page.id()).then_some(()).ok_or(MALFORMED)?;
            all.push(Packed { id: page.id(), bytes: [&[0], page.content()].concat().into() });
            Ok(())
        })?;
        all.sort_by_key(|page| page.id);
        Ok(Self::of(top, all.into()))
    }

    pub fn add_entries(&self, out: &mut Vec<Entry>) -> Read<()> {
        self.pages
            .iter()
            .try_for_each(|page| each_entry(&page.bytes[1..], |it| out.push(it.clone())))
    }

    pub fn value<T: DeserializeOwned>(&self, part: Part) -> Read<T> {
        value_in(&self.pages[0].bytes[1..], part)
    }
}

impl Child {
    fn of(page: PageRef, first: Short, last: Short) -> Self {
        Self { first, last, index: page.id.index, hash: page.hash }
    }

    fn within(&self, height: u64) -> PageRef {
        PageRef { id: PageId::new(height, self.index), hash: self.hash }
    }

    /// `prefixes` are sorted, and none starts with another.
    fn may_have(&self, prefixes: &[Short]) -> bool {
        let is_before = |it: &Short| bounded(it) < &self.first[..] && !self.first.starts_with(it);
        let next = prefixes.get(prefixes.partition_point(is_before));
        next.is_some_and(|it| bounded(it) <= &self.last[..])
    }
}

/// Visits the pages that may have a topic which starts with one of the prefixes, leaves in their order.
pub(super) fn descend(
    pages: &dyn Pages,
    top: PageRef,
    prefixes: &[Short],
    visit: &mut dyn FnMut(&Page) -> Read<()>,
) -> Read<()> {
    let mut pending = vec![top];
    while let Some(next) = pending.pop() {
        let page = fetch(pages, &next)?;
        visit(&page)?;
        if body_in(page.content(), Part::Branch).is_some() {
            let children: Vec<Child> = value_in(page.content(), Part::Branch)?;
            let wanted = children.iter().rev().filter(|child| child.may_have(prefixes));
            pending.extend(wanted.map(|child| child.within(top.id.block)));
        }
    }
    Ok(())
}

/// Visits nothing unless the content is a leaf's.
pub(super) fn each_entry(content: &[u8], mut visit: impl FnMut(&Entry)) -> Read<()> {
    let mut input = Input(body_in(content, Part::Leaf).unwrap_or_default());
    let mut coder = Coder::new();
    while !input.is_empty() {
        visit(coder.read(&mut input).ok_or(MALFORMED)?);
    }
    Ok(())
}

pub(super) fn value_in<T: DeserializeOwned>(content: &[u8], part: Part) -> Read<T> {
    body_in(content, part).and_then(|body| decode(body).ok()).ok_or(MALFORMED)
}

fn body_in(content: &[u8], part: Part) -> Option<&[u8]> {
    content.strip_prefix(&[Kind::Notes as u8, part as u8])
}

fn bounded(topic: &[u8]) -> &[u8] {
    &topic[..topic.len().min(BOUND_BYTES)]
}
