//! Feeds the blocks of each copy to its [`Auditor`], in order.
//!
//! This is a machine of its own because replaying a large block can take seconds. A witness that
//! spent them without acknowledging would be replaced, and its successor would have to do the same.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use inquest_check::{Cluster, Evidence, View};
use inquest_log::{Head, Log, PageSet, Pages};
use inquest_roster::{NodeId, Signed, Time};
use inquest_store::{LogStore, Shelf};

use crate::auditor::{self, Auditor};

/// How far the owner may get past a gap in the copy before the audit jumps over it.
const MAX_WAIT_BLOCKS: u64 = 256;
/// The state of a replay is dropped once its copy has not grown for this long.
const IDLE_MS: u64 = 30_000;
/// How long a log goes without replay once its state has been too large.
const REST_MS: u64 = 600_000;

/// The replays of all the logs that a node witnesses.
pub struct Audits {
    cluster: Arc<Cluster>,
    shelf: Shelf,
    audits: BTreeMap<NodeId, Audit>,
    max_bytes: usize,
}

/// A witness's word that a copy has grown.
#[derive(Clone, Debug)]
pub struct Grown {
    pub(super) owner: NodeId,
    /// See [`Offer::base`](super::Offer::base).
    pub(super) base: u64,
    /// The last block's pages, which the witness has unpacked already. It holds them only until
    /// the next block, so an audit that lags reads from the disk, and no memory piles up.
    pub(super) unpacked: Weak<PageSet>,
}

/// How a node's replays are doing, all together.
#[derive(Clone, Copy, Debug, Default)]
pub struct Replays {
    /// Roughly the memory that they keep.
    pub bytes: usize,
    /// Blocks that are stored and wait for their replay.
    pub waiting_blocks: u64,
}

struct Audit {
    auditor: Auditor,
    store: LogStore,
    grown: Grown,
    heard: Time,
    next: u64,
    /// The head that ends with the block last audited.
    last: Option<Head>,
    rests_until: Option<Time>,
}

impl Audits {
    /// Between blocks, the replays together keep at most `max_bytes`.
    pub fn new(cluster: Arc<Cluster>, shelf: Shelf, max_bytes: usize) -> Self {
        Self { cluster, shelf, audits: BTreeMap::new(), max_bytes }
    }

    pub fn grown(&mut self, now: Time, grown: Grown) {
        let Some(store) = self.shelf.pages(grown.owner) else { return };
        let start = grown.start();
        let audit = self.audits.entry(grown.owner).or_insert_with(|| {
            let (auditor, grown) =
                (Auditor::new(grown.owner).with_limit(self.max_bytes), grown.clone());
            Audit { auditor, store, grown, heard: now, next: start, last: None, rests_until: None }
        });
        let rolled_back = audit.last.take_if(|last| !audit.store.has(last)).is_some();
        let stuck = audit.next < audit.store.whole_from()
            && audit.next.saturating_add(MAX_WAIT_BLOCKS) < start;
        let rested = audit.rests_until.take_if(|until| *until <= now).is_some();
        if rolled_back || stuck || rested {
            audit.next = start;
        }
        (audit.grown, audit.heard) = (grown, now);
    }

    /// Audits one block of each log that has one waiting.
    pub fn tick(&mut self, now: Time, found: &mut Vec<Evidence>) {
        self.audits.retain(|_, audit| audit.has_work() || now.ms_since(audit.heard) < IDLE_MS);
        for owner in self.audits.keys().copied().collect::<Vec<_>>() {
            if let Some(audit) = self.audits.get_mut(&owner).filter(|audit| audit.has_work()) {
                audit.step(&self.cluster, found);
                if audit.auditor.is_outgrown() {
                    audit.rest(now, &self.cluster);
                }
                self.shed(now);
            }
        }
    }

    pub fn describe(&self) -> Replays {
        let waiting = |audit: &Audit| audit.stored_blocks().saturating_sub(audit.next);
        let waiting_blocks = self.audits.values().map(waiting).fold(0, u64::saturating_add);
        Replays { bytes: self.weight(), waiting_blocks }
    }

    fn weight(&self) -> usize {
        self.audits.values().map(|audit| audit.auditor.weight()).sum()
    }

    /// The heaviest gives way, so that a liar which inflates its state stops no other replay.
    fn shed(&mut self, now: Time) {
        while self.weight() > self.max_bytes
            && let Some(heaviest) = self.audits.values_mut().max_by_key(|it| it.auditor.weight())
        {
            heaviest.rest(now, &self.cluster);
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let due =
            |audit: &Audit| if audit.has_work() { Time(0) } else { audit.heard.plus_ms(IDLE_MS) };
        self.audits.values().map(due).min()
    }

    pub(crate) fn set_cluster(&mut self, cluster: Arc<Cluster>) {
        self.cluster = cluster;
    }
}

impl Grown {
    /// The snapshot in the base gives an auditor its state for the block after it.
    fn start(&self) -> u64 {
        if self.base == 0 { 0 } else { self.base.saturating_add(1) }
    }
}

impl Audit {
    fn stored_blocks(&self) -> u64 {
        self.store.head().map_or(0, |head| head.body.blocks)
    }

    fn has_work(&self) -> bool {
        let (from, blocks) = (self.store.whole_from(), self.stored_blocks());
        self.rests_until.is_none()
            && (self.last.is_some() || from <= self.grown.base)
            && (from..blocks).contains(&self.next)
    }

    fn step(&mut self, cluster: &Cluster, found: &mut Vec<Evidence>) {
        let number = self.next;
        self.next += 1;
        let Some(head) = self.store.label(number).map(|label| label.head) else { return };
        self.last = Some(head.body);
        let has_block = |pages: &Arc<PageSet>| {
            head.body.root_page().is_some_and(|root| pages.page(&root).is_ok())
        };
        let stored = || Some(Arc::new(self.store.block(number)?.pages.into_iter().collect()));
        let Some(pages) = self.grown.unpacked.upgrade().filter(has_block).or_else(stored) else {
            return;
        };
        let block = Log::new(&head.body, &*pages).open(number);
        match block.and_then(|block| self.auditor.block(cluster, &head, &self.store, &block)) {
            Ok(evidence) => found.extend(evidence),
            Err(error) => tracing::debug!(owner = head.signer.0, number, "cannot audit: {error}"),
        }
    }

    fn rest(&mut self, now: Time, cluster: &Cluster) {
        let owner = cluster.roster().name(self.store.owner());
        tracing::warn!("the state of {owner} is too large to replay; its log is still kept");
        self.auditor.forget();
        (self.last, self.rests_until) = (None, Some(now.plus_ms(REST_MS)));
    }
}

/// Evidence that the block which ends in `head` is malformed, if `pages` show that.
pub(super) fn flaw(cluster: &Cluster, head: &Signed<Head>, pages: &PageSet) -> Option<Evidence> {
    auditor::flaw(&View::new(cluster, head, pages), head.body.blocks.checked_sub(1)?).ok()?
}
