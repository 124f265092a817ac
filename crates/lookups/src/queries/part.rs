//! One core's way to a log's pages, while many work on that log.
//!
//! Each read counts against a shared meter, looks at a clock and takes a lock. Cores that do so for
//! every page mostly wait for one another.

use std::sync::Arc;

use foldhash::HashMap;
use inquest_log::{Page, PageRef, Pages, Read};
use inquest_sealed::meter::PAGE_WORK;
use parking_lot::Mutex;

/// How much work it passes on at a time.
pub(crate) const BATCH_WORK: usize = 1 << 11;
const MAX_PAGES: usize = 1 << 10;

/// It counts the same work as the pages behind it would.
pub(super) struct Part<'a> {
    pages: &'a dyn Pages,
    read: Mutex<HashMap<PageRef, Arc<Page>>>,
    owed: Mutex<usize>,
}

impl<'a> Part<'a> {
    pub fn of(pages: &'a dyn Pages) -> Self {
        Self { pages, read: Mutex::default(), owed: 0.into() }
    }
}

impl Pages for Part<'_> {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        let read = &mut *self.read.lock();
        if let Some(page) = read.get(reference) {
            return self.spend(PAGE_WORK).map(|()| page.clone());
        } else if read.len() == MAX_PAGES {
            read.clear();
        }
        self.pages.page(reference).inspect(|page| _ = read.insert(*reference, page.clone()))
    }

    fn spend(&self, work: usize) -> Read<()> {
        let owed = &mut *self.owed.lock();
        *owed = owed.saturating_add(work);
        if *owed < BATCH_WORK { Ok(()) } else { self.pages.spend(std::mem::take(owed)) }
    }
}

impl Drop for Part<'_> {
    fn drop(&mut self) {
        let _the_next_task_meets_the_limit = self.pages.spend(*self.owed.get_mut());
    }
}
