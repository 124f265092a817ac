//! The pages behind a finding, which a proof needs.
//!
//! Most of them are behind other findings too. So a cache has each page once, in the list that first brought it,
//! and a finding only says where.

use std::sync::{Arc, Weak};

use foldhash::HashMap;
use inquest_log::Hashed;
use inquest_roster::NodeId;

use crate::{Cache, PageList};

/// A list, and a place in it.
pub type Place = (Arc<PageList>, u32);

/// Places in some lists. They keep no list alive.
pub struct Places {
    lists: Box<[Weak<PageList>]>,
    /// For each page, the number of its list and its place there.
    pages: Box<[(u32, u32)]>,
}

/// The same with the lists themselves.
pub(crate) struct Needed {
    pub places: Arc<Places>,
    lists: Vec<Arc<PageList>>,
}

/// Pages that were read together.
#[derive(Default)]
pub(crate) struct Reads {
    /// The lists of those that came from the cache, and the number of each by its address.
    lists: Vec<Arc<PageList>>,
    numbers: HashMap<usize, u32>,
    /// As in [`Places`].
    placed: Vec<(u32, u32)>,
    pub others: PageList,
}

impl Reads {
    pub fn add(&mut self, page: Hashed) {
        self.others.push(page);
    }

    /// For a page at that place in the cache.
    pub fn add_placed(&mut self, (list, at): &Place) {
        let number = *self.numbers.entry(Arc::as_ptr(list).addr()).or_insert_with(|| {
            self.lists.push(list.clone());
            self.lists.len() as u32 - 1
        });
        self.placed.push((number, *at));
    }

    fn and_all_of(mut self, list: Option<Arc<PageList>>) -> Needed {
        let (number, length) = (self.lists.len() as u32, list.as_ref().map_or(0, |it| it.len()));
        let pages = self.placed.iter().copied().chain((0..length as u32).map(|at| (number, at)));
        self.lists.extend(list);
        let lists = self.lists.iter().map(Arc::downgrade).collect();
        Needed { places: Places { lists, pages: pages.collect() }.into(), lists: self.lists }
    }
}

impl From<PageList> for Reads {
    fn from(others: PageList) -> Self {
        Self { others, ..Self::default() }
    }
}

impl Places {
    pub fn lists(&self) -> impl Iterator<Item = &Weak<PageList>> {
        self.lists.iter()
    }

    /// About the memory that it takes.
    pub(crate) fn bytes(&self) -> usize {
        size_of_val(&*self.lists) + size_of_val(&*self.pages)
    }
}

impl Needed {
    /// None once one of the lists is gone.
    pub fn at(places: Arc<Places>) -> Option<Self> {
        Some(Self { lists: places.lists().map(Weak::upgrade).collect::<Option<_>>()?, places })
    }

    /// Pages that no cache is to have.
    pub fn apart(pages: PageList) -> Self {
        Reads::default().and_all_of(Some(pages.into()))
    }

    /// Gives the cache those of the pages that it lacks.
    pub fn cached(cache: &dyn Cache, log: NodeId, mut pages: Reads) -> Self {
        let mut new = std::mem::take(&mut pages.others);
        if !new.is_empty() {
            let mut places = cache.places(log, &new).into_iter();
            new.retain(|_| places.next().flatten().map(|place| pages.add_placed(&place)).is_none());
        }
        pages.lists.iter().for_each(|list| cache.note_use(list));
        let new = (!new.is_empty()).then(|| {
            new.shrink_to_fit();
            Hashed::gather(&mut new);
            let list = Arc::new(new);
            cache.keep_pages(log, list.clone());
            list
        });
        pages.and_all_of(new)
    }

    pub fn pages(&self) -> impl Iterator<Item = &Hashed> {
        self.each().map(|(list, at)| &list[at as usize])
    }

    /// The place of each page.
    pub fn each(&self) -> impl Iterator<Item = (&Arc<PageList>, u32)> {
        self.places.pages.iter().map(|&(list, at)| (&self.lists[list as usize], at))
    }
}
