//! All that a node replays: the copies that it keeps, as they grow, and the spans of other logs that
//! it is [drawn](draw) for. It also serves its logs to the nodes that are drawn for them.
//!
//! This is a machine of its own because replaying a large block can take seconds. A witness that
//! spent them without acknowledging would be replaced, and its successor would have to do the same.

mod arrears;
mod draw;
mod live;
mod span;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use inquest_check::{Certified, Cluster, Evidence, Seal, View};
use inquest_log::{Head, Log, PageSet, Pages};
use inquest_roster::{COPIES, NodeId, Signed, Time};
use inquest_store::{Folder, LogStore, Shelf, SignedBlock};
use serde::{Deserialize, Serialize};

use super::Fetch;
use crate::auditor::{self, Auditor};
use arrears::ReplayBacklog;
pub use draw::DRAW_EVERY;
use draw::Draws;
pub use live::Grown;
use live::LiveReplay;
use span::{FETCH_BYTES_PER_MS, Span, SpanReplay};

/// How many of a log's keepers replay it as it grows. A liar can replay and say nothing, so a
/// correct witness cannot leave that to the others.
pub const LIVE_REPLAYS: usize = COPIES;
/// Spans that wait while the node is busy. Past this, the oldest is missed.
const MAX_WAITING_SPANS: usize = 8;
const SCRATCH_FOLDER: &str = "replay";

pub struct Audits {
    cluster: Arc<Cluster>,
    shelf: Shelf,
    data: Folder,
    max_bytes: usize,
    live: BTreeMap<NodeId, LiveReplay>,
    arrears: ReplayBacklog,
    draws: Draws,
    /// With the time at which each may start.
    waiting: VecDeque<(Span, Time)>,
    drawn: Option<SpanReplay>,
    /// When each node that has asked for something may be served again.
    served_until: BTreeMap<NodeId, Time>,
    replayed_spans: u64,
    missed_spans: u64,
}

/// What auditors say to each other. Any of these may be lost, repeated or overtaken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AuditMessage {
    /// Answered only if there has been a draw since this height.
    AskDraw {
        after: u64,
    },
    /// A notary also sends each such seal to itself.
    Draw(Arc<Seal>),
    /// Answered only for a node that is drawn for the log.
    Fetch(Fetch),
    Fetched(Fetch, Vec<SignedBlock>),
}

#[derive(Debug)]
pub enum AuditOutput {
    Send(NodeId, AuditMessage),
    Evidence(Box<Evidence>),
}

/// How a node's replays are doing, all together.
#[derive(Clone, Copy, Debug, Default)]
pub struct Replays {
    /// Roughly the memory that they keep.
    pub bytes: usize,
    /// Blocks that are stored and wait for their replay.
    pub waiting_blocks: u64,
    /// Of the spans that the node was drawn for: those that it replayed whole, and the others.
    pub replayed_spans: u64,
    pub missed_spans: u64,
}

impl Audits {
    /// Between blocks, the replays together keep at most `max_bytes`, beside one that is making up
    /// and one that was drawn or is in arrears.
    pub fn new(
        cluster: Arc<Cluster>,
        me: NodeId,
        shelf: Shelf,
        data: Folder,
        max_bytes: usize,
    ) -> Self {
        Self {
            cluster,
            shelf,
            arrears: ReplayBacklog::load(data.clone()),
            data,
            max_bytes,
            live: BTreeMap::new(),
            draws: Draws::new(me),
            waiting: VecDeque::new(),
            drawn: None,
            served_until: BTreeMap::new(),
            replayed_spans: 0,
            missed_spans: 0,
        }
    }

    pub fn grown(&mut self, now: Time, grown: Grown) {
        let Some(store) = self.shelf.pages(grown.owner) else { return };
        let start = || LiveReplay::new(store, grown.clone(), self.max_bytes, now);
        self.live.entry(grown.owner).or_insert_with(start).grown(now, grown);
    }

    fn take_draw(&mut self, now: Time, seal: Certified) {
        // A witness that replays the log anyway need not do so again.
        let is_live = |span: &Span| {
            let store =
                self.shelf.pages(span.owner).filter(|_| self.live.contains_key(&span.owner));
            store.is_some_and(|store| store.has(&span.head))
        };
        let drawn = self.draws.take(now, seal, self.cluster.rosters());
        let drawn = drawn.filter(|(span, _)| !is_live(span));
        self.waiting.extend(drawn);
        if self.waiting.len() > MAX_WAITING_SPANS
            && let Some((span, _)) = self.waiting.pop_front()
        {
            self.count_span(span.owner, false);
        }
    }

    pub fn receive(
        &mut self,
        now: Time,
        from: NodeId,
        message: AuditMessage,
        out: &mut Vec<AuditOutput>,
    ) {
        let may_ask = self.served_until.get(&from).is_none_or(|&until| now >= until);
        match message {
            AuditMessage::AskDraw { after } if may_ask => {
                if let Some(seal) = self.draws.after(after) {
                    self.served_until.insert(from, now.plus_ms(1_000));
                    out.push(AuditOutput::Send(from, AuditMessage::Draw(seal.seal().clone())));
                }
            }
            AuditMessage::Draw(seal)
                if self.draws.is_new(&seal) && self.draws.take_question(from) =>
            {
                if let Ok(seal) = Arc::unwrap_or_clone(seal).certify(self.cluster.rosters()) {
                    self.take_draw(now, seal);
                }
            }
            AuditMessage::Fetch(fetch) if may_ask && self.draws.names(from, fetch.owner) => {
                let blocks =
                    self.shelf.pages(fetch.owner).map_or(Vec::new(), |it| fetch.answer(&it));
                let bytes: usize = blocks.iter().map(SignedBlock::packed_bytes).sum();
                self.served_until.insert(from, now.plus_ms(bytes as u64 / FETCH_BYTES_PER_MS / 2));
                out.push(AuditOutput::Send(from, AuditMessage::Fetched(fetch, blocks)));
            }
            AuditMessage::Fetched(fetch, blocks) => {
                let mut found = Vec::new();
                if let Some(drawn) = &mut self.drawn {
                    drawn.fetched(now, &self.cluster, (from, fetch), blocks, &mut found);
                }
                out.extend(found.into_iter().map(|it| AuditOutput::Evidence(Box::new(it))));
            }
            _ => {}
        }
    }

    /// Replays one block of each copy that has one waiting. Drawn spans get the time that is left,
    /// and then arrears.
    pub fn tick(&mut self, now: Time, out: &mut Vec<AuditOutput>) {
        self.live.retain(|_, replay| !replay.is_over(now));
        let mut found = Vec::new();
        for owner in self.live.keys().copied().collect::<Vec<_>>() {
            let may_make_up = !self.live.values().any(LiveReplay::is_making_up);
            if let Some(replay) = self.live.get_mut(&owner) {
                replay.wake(now, may_make_up);
                replay.step(now, &self.cluster, &mut found);
            }
            self.shed(now);
        }
        self.arrears.follow(now, &self.live, &self.shelf);
        self.draws.tick(now, self.cluster.rosters(), out);
        if !self.live.values().any(LiveReplay::has_work) {
            self.work_on_span(now, out);
            match self.drawn {
                Some(_) => self.arrears.pause(),
                None => self.arrears.step(now, &self.cluster, &self.live, &mut found),
            }
        }
        out.extend(found.into_iter().map(|evidence| AuditOutput::Evidence(Box::new(evidence))));
    }

    pub fn describe(&self) -> Replays {
        let live = || self.live.values();
        Replays {
            bytes: live()
                .map(LiveReplay::weight)
                .chain(self.drawn.iter().map(SpanReplay::weight))
                .chain([self.arrears.weight()])
                .sum(),
            waiting_blocks: live().map(LiveReplay::waiting_blocks).fold(0, u64::saturating_add),
            replayed_spans: self.replayed_spans,
            missed_spans: self.missed_spans,
        }
    }

    pub fn next_deadline(&self) -> Time {
        let waiting = || self.waiting.front().map(|&(_, start)| start);
        let drawn = self.drawn.as_ref().map(SpanReplay::next_deadline).or_else(waiting);
        let live = self.live.values().map(LiveReplay::next_deadline);
        let arrears = self.arrears.next_deadline();
        live.chain(drawn).chain(arrears).fold(self.draws.next_deadline(), Time::min)
    }

    pub(crate) fn set_cluster(&mut self, cluster: Arc<Cluster>) {
        self.cluster = cluster;
    }

    /// The heaviest gives way, so that a liar which inflates its state stops no other replay.
    fn shed(&mut self, now: Time) {
        loop {
            let mut steady: Vec<_> =
                self.live.values_mut().filter(|it| !it.is_making_up()).collect();
            if steady.iter().map(|replay| replay.weight()).sum::<usize>() <= self.max_bytes {
                return;
            }
            let heaviest = steady.iter_mut().max_by_key(|replay| replay.weight());
            heaviest.expect("something has weight").rest(now, &self.cluster);
        }
    }

    fn work_on_span(&mut self, now: Time, out: &mut Vec<AuditOutput>) {
        if self.drawn.is_none()
            && let Some((span, _)) = self.waiting.pop_front_if(|(_, start)| *start <= now)
        {
            match self.empty_scratch() {
                Ok(store) => self.drawn = Some(SpanReplay::new(span, store, self.max_bytes, now)),
                Err(_) => self.count_span(span.owner, false),
            }
        }
        let Some(drawn) = &mut self.drawn else { return };
        // The disk's last room is for the node's own log.
        let outcome =
            if self.shelf.has_room() { drawn.step(now, &self.cluster, out) } else { Some(false) };
        if let Some(is_whole) = outcome {
            let owner = drawn.owner();
            self.drawn = None;
            self.count_span(owner, is_whole);
            let _ = self.empty_scratch();
        }
    }

    /// Its page cache goes with it.
    fn empty_scratch(&self) -> io::Result<LogStore> {
        let store = Shelf::open(&self.data.subfolder(SCRATCH_FOLDER)?)?.log(NodeId(0))?;
        store.expire(u64::MAX).map(|()| store)
    }

    fn count_span(&mut self, owner: NodeId, is_whole: bool) {
        self.replayed_spans += u64::from(is_whole);
        self.missed_spans += u64::from(!is_whole);
        if !is_whole {
            let owner = self.cluster.roster().name(owner);
            tracing::warn!("could not fetch and replay all of a recent span of {owner}'s log");
        }
    }
}

impl AuditMessage {
    pub(crate) fn is_bulk(&self) -> bool {
        matches!(self, Self::Draw(_) | Self::Fetched(..))
    }
}

/// Replays the block that ends in `head`, from `unpacked` if those are its pages. None if it could
/// not be read.
fn replay_block(
    auditor: &mut Auditor,
    cluster: &Cluster,
    store: &LogStore,
    head: &Signed<Head>,
    unpacked: Option<Arc<PageSet>>,
) -> Option<Vec<Evidence>> {
    let number = head.body.blocks.saturating_sub(1);
    let has_block =
        |pages: &Arc<PageSet>| head.body.root_page().is_some_and(|root| pages.page(&root).is_ok());
    let stored = || Some(Arc::new(store.block(number)?.pages.into_iter().collect()));
    let pages = unpacked.filter(has_block).or_else(stored)?;
    let block = Log::new(&head.body, &*pages).open(number);
    let found = block.and_then(|block| auditor.block(cluster, head, &store.in_passing(), &block));
    let owner = head.signer.0;
    found.inspect_err(|error| tracing::debug!(owner, number, "cannot audit: {error}")).ok()
}

/// Evidence that the block which ends in `head` is malformed, if `pages` show that.
pub(super) fn flaw(cluster: &Cluster, head: &Signed<Head>, pages: &PageSet) -> Option<Evidence> {
    // The block is refused whatever this finds.
    const MAX_BYTES: usize = 32 << 20;
    auditor::flaw(&View::new(cluster, head, pages), head.body.blocks.checked_sub(1)?, MAX_BYTES)
        .ok()?
}
