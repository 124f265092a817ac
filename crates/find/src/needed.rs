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
pub struct Places(Vec<(Weak<PageList>, Vec<u32>)>);

/// The same with the lists themselves.
pub(crate) struct Needed {
    pub places: Arc<Places>,
    lists: Vec<Arc<PageList>>,
}

/// Pages that were read together.
#[derive(Default)]
pub(crate) struct Reads {
    /// Those that came from the cache, by the address of their list.
    placed: HashMap<usize, (Arc<PageList>, Vec<u32>)>,
    others: PageList,
}

impl Reads {
    pub fn add(&mut self, page: Hashed) {
        self.others.push(page);
    }

    /// For a page at that place in the cache.
    pub fn add_placed(&mut self, (list, at): &Place) {
        let known = self.placed.entry(Arc::as_ptr(list).addr());
        known.or_insert_with(|| (list.clone(), Vec::new())).1.push(*at);
    }
}

impl From<PageList> for Reads {
    fn from(others: PageList) -> Self {
        Self { others, ..Self::default() }
    }
}

impl Places {
    pub fn lists(&self) -> impl Iterator<Item = &Weak<PageList>> {
        self.0.iter().map(|(list, _)| list)
    }

    /// About the memory that it takes.
    pub(crate) fn bytes(&self) -> usize {
        self.0.iter().map(|it| size_of_val(it) + size_of_val(&it.1[..])).sum()
    }
}

impl Needed {
    /// None once one of the lists is gone.
    pub fn at(places: Arc<Places>) -> Option<Self> {
        Some(Self { lists: places.lists().map(Weak::upgrade).collect::<Option<_>>()?, places })
    }

    /// Pages that no cache is to have.
    pub fn apart(pages: PageList) -> Self {
        Self::of([whole(pages.into())])
    }

    /// Gives the cache those of the pages that it lacks.
    pub fn cached(cache: &dyn Cache, log: NodeId, mut pages: Reads) -> Self {
        let mut new = std::mem::take(&mut pages.others);
        if !new.is_empty() {
            let mut places = cache.places(log, &new).into_iter();
            new.retain(|_| places.next().flatten().map(|place| pages.add_placed(&place)).is_none());
        }
        pages.placed.values().for_each(|(list, _)| cache.note_use(list));
        let new = (!new.is_empty()).then(|| {
            new.shrink_to_fit();
            Hashed::gather(&mut new);
            let list = Arc::new(new);
            cache.keep_pages(log, list.clone());
            whole(list)
        });
        Self::of(pages.placed.into_values().chain(new))
    }

    fn of(all: impl IntoIterator<Item = (Arc<PageList>, Vec<u32>)>) -> Self {
        let (lists, places) = all
            .into_iter()
            .map(|(list, mut places)| {
                places.shrink_to_fit();
                (list.clone(), (Arc::downgrade(&list), places))
            })
            .unzip();
        Self { places: Places(places).into(), lists }
    }

    pub fn pages(&self) -> impl Iterator<Item = &Hashed> {
        self.each().map(|(list, at)| &list[at as usize])
    }

    /// The place of each page.
    pub fn each(&self) -> impl Iterator<Item = (&Arc<PageList>, u32)> {
        let lists = self.lists.iter().zip(&self.places.0);
        lists.flat_map(|(list, (_, places))| places.iter().map(move |&at| (list, at)))
    }
}

fn whole(list: Arc<PageList>) -> (Arc<PageList>, Vec<u32>) {
    let places = (0..).take(list.len()).collect();
    (list, places)
}
