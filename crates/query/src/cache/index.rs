//! Where the cached pages of one log are.

use std::sync::Arc;

use foldhash::HashMap;
use inquest_find::{Lent, PageList, Place};
use inquest_log::{Page, PageId, PageRef};

/// So many more ids may change than it has listed, before the list is brought up to date unasked.
const FEW_IDS: usize = 256;

#[derive(Default)]
pub(super) struct Index {
    slots: HashMap<PageId, Slot>,
    /// The same ids in order, as they were before those that have come or gone since.
    listed: Vec<PageId>,
    changed: Vec<PageId>,
}

/// The latest list that has an id, and the place there.
struct Slot {
    list: Arc<PageList>,
    at: u32,
    /// See [`Page::weight`].
    weight: u32,
    decoded: Option<Arc<Page>>,
    /// Whether that has been lent since it was last [aged](Index::age).
    is_in_use: bool,
}

impl Index {
    pub fn place(&self, reference: &PageRef) -> Option<Place> {
        self.slots.get(&reference.id)?.place_of(reference)
    }

    /// The page if it is at hand decoded, and otherwise its place, if any.
    pub fn lend(&mut self, reference: &PageRef) -> Result<Lent, Option<Place>> {
        let slot = self.slots.get_mut(&reference.id).ok_or(None)?;
        let page = slot.decoded.clone().filter(|page| page.hash() == reference.hash);
        let page = page.ok_or_else(|| slot.place_of(reference))?;
        slot.is_in_use = true;
        Ok(Lent { page, weight: slot.weight as usize, place: (slot.list.clone(), slot.at) })
    }

    /// False if that page is gone, or decoded already.
    pub fn keep_decoded(&mut self, Lent { page, weight, place: (list, _) }: &Lent) -> bool {
        let is_free = |it: &&mut Slot| it.decoded.is_none() && Arc::ptr_eq(&it.list, list);
        let slot = self.slots.get_mut(&page.id()).filter(is_free);
        let Some((slot, weight)) = slot.zip(u32::try_from(*weight).ok()) else { return false };
        (slot.decoded, slot.weight) = (Some(page.clone()), weight);
        true
    }

    /// Drops a decoded page, unless it has been lent since the last call. True if it stays.
    pub fn age(&mut self, id: PageId) -> bool {
        let Some(slot) = self.slots.get_mut(&id) else { return false };
        let stays = std::mem::take(&mut slot.is_in_use);
        slot.decoded.take_if(|_| !stays);
        stays
    }

    pub fn add(&mut self, list: &Arc<PageList>) {
        self.slots.reserve(list.len());
        for (id, at) in list.iter().map(|page| page.packed().id).zip(0..) {
            let slot = Slot { list: list.clone(), at, weight: 0, decoded: None, is_in_use: false };
            self.changed.extend(self.slots.insert(id, slot).is_none().then_some(id));
        }
    }

    pub fn remove(&mut self, list: &Arc<PageList>) {
        for id in list.iter().map(|page| page.packed().id) {
            if self.slots.get(&id).is_some_and(|slot| Arc::ptr_eq(&slot.list, list)) {
                self.slots.remove(&id);
                self.changed.push(id);
            }
        }
        if self.slots.len() <= self.slots.capacity() / 4 {
            self.slots.shrink_to_fit();
        }
        if self.changed.len() > FEW_IDS + self.slots.len() {
            self.ids();
            self.listed.shrink_to_fit();
        }
    }

    /// In order.
    pub fn ids(&mut self) -> &[PageId] {
        let mut changed = std::mem::take(&mut self.changed);
        changed.sort_unstable();
        let Some(first) = changed.first() else { return &self.listed };
        let later = self.listed.split_off(self.listed.partition_point(|id| id < first));
        let mut later = &later[..];
        // An id comes and goes by turns.
        for id in changed.chunk_by(PageId::eq).filter(|it| it.len() % 2 == 1).map(|it| it[0]) {
            let place = later.binary_search(&id);
            self.listed.extend_from_slice(&later[..place.unwrap_or_else(|at| at)]);
            self.listed.extend(place.is_err().then_some(id));
            later = &later[place.map_or_else(|at| at, |at| at + 1)..];
        }
        self.listed.extend_from_slice(later);
        &self.listed
    }
}

impl Slot {
    fn place_of(&self, reference: &PageRef) -> Option<Place> {
        let is_it = self.list[self.at as usize].reference() == *reference;
        is_it.then(|| (self.list.clone(), self.at))
    }
}
