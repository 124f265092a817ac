//! Feeds the blocks of each copy to its [`Auditor`], in order.
//!
//! This is a machine of its own because replaying a large block can take seconds. A witness that
//! spent them without acknowledging would be replaced, and its successor would have to do the same.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use inquest_check::{Claim, Cluster, Evidence, Lookup};
use inquest_log::{Head, Log, Opened, PageSet, Pages, Unread};
use inquest_roster::{NodeId, Signed, Time};
use inquest_store::{LogStore, Shelf};

use crate::Auditor;

/// How far the owner may get past a gap in the copy before the audit jumps over it.
const MAX_WAIT_BLOCKS: u64 = 256;
/// The state of a replay is dropped once its copy has not grown for this long.
const IDLE_MS: u64 = 30_000;

/// The replays of all the logs that a node witnesses.
pub struct Audits {
    cluster: Arc<Cluster>,
    shelf: Shelf,
    audits: BTreeMap<NodeId, Audit>,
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

struct Audit {
    auditor: Auditor,
    store: LogStore,
    grown: Grown,
    heard: Time,
    next: u64,
    /// The head that ends with the block last audited.
    last: Option<Head>,
}

impl Audits {
    pub fn new(cluster: Arc<Cluster>, shelf: Shelf) -> Self {
        Self { cluster, shelf, audits: BTreeMap::new() }
    }

    pub fn grown(&mut self, now: Time, grown: Grown) {
        let Some(store) = self.shelf.pages(grown.owner) else { return };
        let start = grown.start();
        let audit = self.audits.entry(grown.owner).or_insert_with(|| {
            let (auditor, grown) = (Auditor::new(grown.owner), grown.clone());
            Audit { auditor, store, grown, heard: now, next: start, last: None }
        });
        let rolled_back = audit.last.take_if(|last| !audit.store.has(last)).is_some();
        let stuck = audit.next < audit.store.whole_from()
            && audit.next.saturating_add(MAX_WAIT_BLOCKS) < start;
        if rolled_back || stuck {
            audit.next = start;
        }
        (audit.grown, audit.heard) = (grown, now);
    }

    /// Audits one block of each log that has one waiting.
    pub fn tick(&mut self, now: Time, found: &mut Vec<Evidence>) {
        self.audits.retain(|_, audit| audit.has_work() || now.ms_since(audit.heard) < IDLE_MS);
        for audit in self.audits.values_mut().filter(|audit| audit.has_work()) {
            audit.step(&self.cluster, found);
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
    fn has_work(&self) -> bool {
        let (from, blocks) =
            (self.store.whole_from(), self.store.head().map_or(0, |h| h.body.blocks));
        (self.last.is_some() || from <= self.grown.base) && (from..blocks).contains(&self.next)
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
        let pages = self.grown.unpacked.upgrade().filter(has_block).or_else(stored);
        let Some(block) = pages.and_then(|pages| open(cluster, &head, &pages, found)) else {
            return;
        };
        match self.auditor.block(cluster, &head, &self.store, &block) {
            Ok(evidence) => found.extend(evidence),
            Err(error) => tracing::debug!(owner = head.signer.0, number, "cannot audit: {error}"),
        }
    }
}

/// Decodes the block that ends in `head`. Wrong pages prove nothing, but a head that commits to an
/// invalid tree convicts its signer.
pub(super) fn open(
    cluster: &Cluster,
    head: &Signed<Head>,
    pages: &PageSet,
    found: &mut Vec<Evidence>,
) -> Option<Opened> {
    let (log, number) = (Log::new(&head.body, pages), head.body.blocks.checked_sub(1)?);
    let opened = log.open(number);
    if let Err(Unread::TooLarge) = opened {
        tracing::warn!(owner = head.signer.0, number, "a block is too large to replay");
    }
    if let Err(Unread::Malformed(_)) = opened {
        let claim = Claim::Malformed(Lookup::Page(log.find_flaw(number).ok()??));
        found.extend(Evidence::prove(cluster, head, pages, claim).ok()?);
    }
    opened.ok()
}
