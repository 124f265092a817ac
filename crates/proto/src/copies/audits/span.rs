//! The replay of a span that this node was drawn for. It fetches the span into a scratch store, back
//! to the snapshot before it, replays it, and deletes it.

use std::ops::Range;

use inquest_check::{Cluster, Evidence};
use inquest_log::Head;
use inquest_roster::{NodeId, Position, Time};
use inquest_store::{LogStore, SignedBlock};

use super::{AuditMessage, AuditOutput, flaw, replay_block};
use crate::auditor::Auditor;
use crate::copies::Fetch;

/// About the rate of the fastest log, and half of what a keeper serves.
pub(super) const FETCH_BYTES_PER_MS: u64 = 16_000;
/// It doubles with each round of the sources, so a busy fleet is asked less.
const FETCH_TIMEOUT_MS: u64 = 2_000;
const MAX_ROUNDS: usize = 5;
/// Sources that drip must not hold up later spans for good.
const MAX_FETCH_MS: u64 = 600_000;

/// Records of a sealed log, and who should have them.
pub(super) struct Span {
    pub owner: NodeId,
    pub head: Head,
    pub positions: Range<Position>,
    pub sources: Vec<NodeId>,
}

pub(super) struct SpanReplay {
    span: Span,
    store: LogStore,
    auditor: Auditor,
    /// None once all is fetched that can be.
    fetching: Option<Fetching>,
    /// The lowest block that can be replayed, and later the next to replay.
    next: u64,
    is_whole: bool,
}

struct Fetching {
    wanted: Head,
    /// Picks the source. Each is asked for as long as it delivers.
    turn: usize,
    failures: usize,
    is_asked: bool,
    due: Time,
    until: Time,
}

impl SpanReplay {
    /// `store` must be empty.
    pub fn new(span: Span, store: LogStore, max_bytes: usize, now: Time) -> Self {
        let (wanted, until) = (span.head, now.plus_ms(MAX_FETCH_MS));
        let turn = usize::from(wanted.root.0[0]);
        let fetching = Fetching { wanted, turn, failures: 0, is_asked: false, due: now, until };
        let auditor = Auditor::new(span.owner).with_limit(max_bytes);
        Self {
            store,
            auditor,
            fetching: Some(fetching),
            next: wanted.blocks,
            is_whole: false,
            span,
        }
    }

    pub fn owner(&self) -> NodeId {
        self.span.owner
    }

    pub fn weight(&self) -> usize {
        self.auditor.weight()
    }

    pub fn next_deadline(&self) -> Time {
        self.fetching.as_ref().map_or(Time(0), |fetching| fetching.due)
    }

    /// Sends a fetch, or replays a block. At the end, says whether all of the span was replayed.
    pub fn step(
        &mut self,
        now: Time,
        cluster: &Cluster,
        out: &mut Vec<AuditOutput>,
    ) -> Option<bool> {
        if self.fetching.is_some() {
            self.fetch(now, out);
            return None;
        }
        let Range { start, end } = self.span.positions;
        let mut labels = (self.next..self.span.head.blocks).map_while(|it| self.store.label(it));
        let label = labels.find(|label| label.head.body.end > start);
        let Some(label) = label.filter(|label| label.previous.end < end) else {
            return Some(self.is_whole);
        };
        self.next = label.head.body.blocks;
        let found = replay_block(&mut self.auditor, cluster, &self.store, &label.head, None)
            .unwrap_or_default();
        out.extend(found.into_iter().map(|evidence| AuditOutput::Evidence(Box::new(evidence))));
        self.auditor.is_outgrown().then_some(false)
    }

    /// A late reply is as good as a timely one.
    pub fn fetched(
        &mut self,
        now: Time,
        cluster: &Cluster,
        (from, fetch): (NodeId, Fetch),
        blocks: Vec<SignedBlock>,
        found: &mut Vec<Evidence>,
    ) {
        let Span { owner, positions, sources, .. } = &self.span;
        let is_wanted = |it: &&mut Fetching| fetch == it.request(*owner) && sources.contains(&from);
        let Some(fetching) = self.fetching.as_mut().filter(is_wanted) else { return };
        let outline = |block: &SignedBlock| {
            let pages = block.page_set();
            let outline = block.outline_from(&pages);
            found.extend(
                outline.is_none().then(|| flaw(cluster, &block.label.head, &pages)).flatten(),
            );
            outline
        };
        let (mut taken, mut next, mut is_whole) = (Vec::new(), self.next, false);
        for (block, info) in fetch.verified(cluster.rosters(), blocks, outline) {
            if info.is_self_contained() {
                let starts_empty = info.origin == info.positions.start;
                let known_from =
                    if starts_empty { info.positions.start } else { info.positions.end };
                next = info.number + u64::from(!starts_empty);
                is_whole = known_from <= positions.start;
            }
            taken.push(block);
            if is_whole {
                break;
            }
        }
        let Some(last) = taken.last() else { return };
        let (tail, others) = taken.split_at(usize::from(fetch.head == self.span.head));
        let stored = tail.iter().try_for_each(|tail| self.store.append(tail));
        if let Err(error) = stored.and_then(|()| self.store.fill(others)) {
            tracing::debug!("cannot store a span to replay: {error}");
            self.fetching = None;
            return;
        }
        let bytes: usize = taken.iter().map(SignedBlock::packed_bytes).sum();
        (fetching.wanted, fetching.failures, fetching.is_asked) = (last.label.previous, 0, false);
        fetching.due = now.plus_ms(bytes as u64 / FETCH_BYTES_PER_MS);
        (self.next, self.is_whole) = (next, is_whole);
        self.fetching.take_if(|_| is_whole);
    }

    fn fetch(&mut self, now: Time, out: &mut Vec<AuditOutput>) {
        let Some(fetching) = self.fetching.as_mut().filter(|it| now >= it.due) else { return };
        let failed = usize::from(std::mem::replace(&mut fetching.is_asked, true));
        (fetching.turn, fetching.failures) = (fetching.turn + failed, fetching.failures + failed);
        let sources = &self.span.sources;
        let rounds = fetching.failures / sources.len();
        if rounds >= MAX_ROUNDS || now >= fetching.until {
            self.fetching = None;
            return;
        }
        fetching.due = now.plus_ms(FETCH_TIMEOUT_MS << rounds);
        let request = AuditMessage::Fetch(fetching.request(self.span.owner));
        out.push(AuditOutput::Send(sources[fetching.turn % sources.len()], request));
    }
}

impl Fetching {
    fn request(&self, owner: NodeId) -> Fetch {
        Fetch { owner, head: self.wanted, down_to: 0, recovering: false }
    }
}
