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
    pub fn cached(cache: &dyn Cache, log: NodeId, pages: PageList) -> Self {
        let (mut old, mut new) = (HashMap::<_, (_, Vec<_>)>::default(), Vec::new());
        for (place, page) in cache.places(log, &pages).into_iter().zip(pages) {
            match place {
                Some((list, at)) => {
                    old.entry(Arc::as_ptr(&list)).or_insert((list, Vec::new())).1.push(at)
                }
                None => new.push(page),
            }
        }
        let new = (!new.is_empty()).then(|| {
            new.shrink_to_fit();
            Hashed::gather(&mut new);
            let list = Arc::new(new);
            cache.keep_pages(log, list.clone());
            whole(list)
        });
        Self::of(old.into_values().chain(new))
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
        let lists = self.lists.iter().zip(&self.places.0);
        lists.flat_map(|(list, (_, places))| places.iter().map(|&at| &list[at as usize]))
    }
}

fn whole(list: Arc<PageList>) -> (Arc<PageList>, Vec<u32>) {
    let places = (0..).take(list.len()).collect();
    (list, places)
}
