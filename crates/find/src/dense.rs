//! Logs with a tuple that rests on very many, such as that of a large job's coordinator.
//!
//! A node picks pages by running the tasks, and an asker starts a task again if it lacks one. Both take
//! seconds there, and whole blocks take milliseconds to send. So the node stops early, and the asker's
//! tasks wait for each block that they lack.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use inquest_check::{LogQuery, Task};
use inquest_log::{PageId, PageRef, PageSet, Pages};
use inquest_roster::NodeId;

use crate::{Reply, Request};

/// Blocks may take so many times the bytes of the pages that are needed, and this many more.
const FETCHED_PER_NEEDED: usize = 3;
const FREE_BYTES: usize = 4 << 20;
/// About the memory that a page takes beside its bytes.
const PAGE_BYTES: usize = 128;
/// A search that only passes a block reads fewer of its pages.
const FEW_PAGES: u64 = 4;

/// Waits for a source's reply.
pub type Call = Arc<dyn Fn(NodeId, Request) -> Option<Reply> + Send + Sync>;

/// The blocks that one log's tasks have waited for.
#[derive(Default)]
pub(crate) struct Waited {
    pub call: Option<Call>,
    /// Who has last served the log, and a request without tasks. None once that has failed.
    pub source: Option<(NodeId, Request)>,
    sent: HashMap<u64, Vec<PageId>>,
    weight: usize,
    /// What its job has yet to count.
    pub round_trips: u32,
    pub bytes: u64,
}

/// The blocks that have a quarter of their pages among these, going by the highest index in each. The next
/// tasks would lack one of the others, and then run again at both ends.
pub(crate) fn mostly_read(pages: impl Iterator<Item = PageId>) -> impl Iterator<Item = u64> {
    let mut blocks = BTreeMap::<u64, (u64, u64)>::new();
    for page in pages {
        let (count, highest) = blocks.entry(page.block).or_default();
        (*count, *highest) = (*count + 1, u64::from(page.index).max(*highest));
    }
    blocks
        .into_iter()
        .filter(|&(_, (count, highest))| count >= FEW_PAGES.max(highest / 4))
        .map(|it| it.0)
}

impl Waited {
    /// Adds more of a page's block to `blocks`, but for the pages that the job has.
    pub fn fetch(
        &mut self,
        page: &PageRef,
        blocks: &PageSet,
        has: &[PageId],
        needed_bytes: usize,
    ) -> Option<()> {
        while blocks.page(page).is_err() {
            let is_thrifty = self.weight <= FREE_BYTES + FETCHED_PER_NEEDED * needed_bytes;
            let call = self.call.as_ref().filter(|_| is_thrifty)?;
            let (source, bare) = self.source.take()?;
            let sent = self.sent.entry(page.id.block).or_default();
            let mut have = [has, sent].concat();
            have.sort_unstable();
            let tasks = vec![Task::Query(LogQuery::Block(page.id.block))];
            let pages = call(source, Request { tasks, have, ..bare.clone() })?.pages;
            let bytes: usize = pages.iter().map(|page| page.bytes.len()).sum();
            self.weight += bytes + PAGE_BYTES * pages.len();
            self.bytes += bytes as u64;
            self.round_trips += 1;
            sent.extend(pages.iter().map(|page| page.id));
            pages.iter().for_each(|page| _ = blocks.insert(page.clone()));
            let is_of_use = bytes > crate::MAX_REPLY_BYTES || blocks.page(page).is_ok();
            self.source = is_of_use.then_some((source, bare));
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_made_whole_only_if_much_of_it_is_read() {
        let read =
            |block, pages, every| (1..=pages).step_by(every).map(move |it| PageId::new(block, it));
        let (dense, sparse, passed) = (read(1, 400, 3), read(2, 400, 5), read(3, 3, 1));
        assert!(mostly_read(dense.chain(sparse).chain(passed)).eq([1]));
    }
}
