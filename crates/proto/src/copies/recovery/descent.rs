//! Gathers one candidate log, from its head back to a snapshot that is sealed.
//!
//! Nothing is written until all of it is in hand, so a stale tail from a lying witness cannot
//! displace what the node's own disk has.

use std::collections::VecDeque;
use std::io;
use std::iter::successors;

use inquest_log::{BlockInfo, Head, Log};
use inquest_roster::{NodeId, Rosters, Time};
use inquest_store::{Label, LogStore, SignedBlock};

use super::Resume;
use crate::copies::{CopyMessage, Fetch, Outbox, is_oversize};

const FETCH_TIMEOUT_MS: u64 = 1_000;
/// Each wait is twice as long as the one before, since a block can be large and a link slow.
const MAX_DOUBLINGS: u32 = 6;
/// After this many, a spare is given up as a source of blocks that are not known to be sealed.
const MAX_TIMEOUTS: u32 = 3;
/// A source that leaves short questions unanswered for this long is away, and not just slow.
const AWAY_MS: u64 = 5_000;

pub(super) struct Descent {
    head: Head,
    sealed: Head,
    /// The head of the next block to get.
    wanted: Head,
    /// The blocks that the store lacks, newest first.
    fetched: Vec<SignedBlock>,
    /// They take turns, so that a slow one holds up only its share.
    sources: VecDeque<Source>,
    /// Those that lack the wanted block, and may have earlier ones.
    lacking: Vec<Source>,
    /// The witnesses that the seal names.
    named: Vec<NodeId>,
    asked: Option<(Fetch, Time)>,
    verdict: Option<Verdict>,
}

pub(super) enum Progress {
    Waiting,
    /// The log does not extend the sealed head.
    Abandoned,
    /// Nobody will give the block with this number.
    Lacks(u64),
    /// It is all in hand, for [`Descent::store`].
    Whole,
}

struct Source {
    node: NodeId,
    /// A retired one is not waited for, since no operator could end that wait.
    is_active: bool,
    timeouts: u32,
    /// Once it is [probed](Descent::probed): when that began, or when it last answered.
    heard: Option<Time>,
}

#[derive(Clone, Copy)]
enum Verdict {
    Whole,
    Abandoned,
}

impl Descent {
    /// Each of the `sources` comes with whether it is active.
    pub fn new(
        head: Head,
        sealed: Head,
        named: Vec<NodeId>,
        sources: impl Iterator<Item = (NodeId, bool)>,
    ) -> Self {
        Self {
            head,
            sealed,
            wanted: head,
            fetched: Vec::new(),
            sources: sources
                .map(|(node, is_active)| Source { node, is_active, timeouts: 0, heard: None })
                .collect(),
            lacking: Vec::new(),
            named,
            asked: None,
            verdict: (head.blocks == 0).then_some(Verdict::Whole),
        }
    }

    pub fn head(&self) -> Head {
        self.head
    }

    /// Where the log would go on from, once it is whole.
    pub fn resume(&self) -> Resume {
        Resume { head: self.head, lost: false, sealed: self.sealed, base: self.wanted.blocks }
    }

    /// Those that have shown a copy, and have yet to give the wanted block or say that they lack it.
    pub fn awaited(&self) -> impl Iterator<Item = NodeId> {
        self.sources.iter().map(|source| source.node)
    }

    /// Those of them that have let a question time out.
    pub fn late(&self) -> impl Iterator<Item = NodeId> {
        self.sources.iter().filter(|it| it.is_active && it.timeouts > 0).map(|source| source.node)
    }

    /// Those whose waits have grown long. They are asked for their tails, to see when they are back.
    pub fn probed(&self) -> impl Iterator<Item = NodeId> {
        self.sources.iter().filter(|source| source.heard.is_some()).map(|source| source.node)
    }

    /// A source that was away has missed the fetch.
    pub fn hear(&mut self, now: Time, node: NodeId, out: &mut Outbox) {
        let source = self.sources.iter_mut().find(|source| source.node == node);
        if let Some(heard) = source.and_then(|source| source.heard.as_mut())
            && now.ms_since(std::mem::replace(heard, now)) >= AWAY_MS
        {
            out.extend(self.asked.map(|(fetch, _)| (node, CopyMessage::Fetch(fetch))));
        }
    }

    /// `node` has shown a copy since the start, and is asked next.
    pub fn add_source(&mut self, node: NodeId, is_active: bool) {
        if self.sources.iter().chain(&self.lacking).all(|source| source.node != node) {
            self.sources.push_front(Source { node, is_active, timeouts: 0, heard: None });
            self.asked = None;
        }
    }

    /// Fails if the block that nobody will give may be on this disk, which gives an error.
    pub fn advance(
        &mut self,
        now: Time,
        store: &LogStore,
        out: &mut Outbox,
    ) -> io::Result<Progress> {
        if let Some((_, deadline)) = self.asked {
            if now < deadline {
                return Ok(Progress::Waiting);
            }
            self.time_out(now);
        }
        let read = self.take_stored(store);
        Ok(match (self.verdict, self.sources.front()) {
            (Some(Verdict::Whole), _) => Progress::Whole,
            (Some(Verdict::Abandoned), _) => Progress::Abandoned,
            (None, None) => read.map(|()| Progress::Lacks(self.wanted.blocks - 1))?,
            (None, Some(source)) => {
                let (owner, head) = (store.owner(), self.wanted);
                let stored =
                    store.last_before(head.blocks - 1).filter(|&last| last + 1 < head.blocks);
                let down_to = stored.map_or(0, |last| last + 1);
                let fetch = Fetch { owner, head, down_to, recovering: true };
                out.push((source.node, CopyMessage::Fetch(fetch)));
                let patience_ms = FETCH_TIMEOUT_MS << source.timeouts.min(MAX_DOUBLINGS);
                self.asked = Some((fetch, now.plus_ms(patience_ms)));
                Progress::Waiting
            }
        })
    }

    /// Silence is no sign that a block is lost: its reply may be on its way.
    fn time_out(&mut self, now: Time) {
        self.asked = None;
        let Some(Source { node, is_active, timeouts, heard }) = self.sources.pop_front() else {
            return;
        };
        let is_needed = self.wanted.blocks <= self.sealed.blocks || self.named.contains(&node);
        if is_needed && is_active || timeouts + 1 < MAX_TIMEOUTS {
            self.sources.push_back(Source {
                node,
                is_active,
                timeouts: timeouts.saturating_add(1),
                heard: heard.or((timeouts + 1 >= MAX_TIMEOUTS).then_some(now)),
            });
        }
        if timeouts >= MAX_TIMEOUTS {
            // They may have got the block since.
            self.lacking.drain(..).for_each(|source| self.sources.push_front(source));
        }
    }

    /// A late reply is as good as a timely one.
    pub fn fetched(
        &mut self,
        rosters: &Rosters,
        from: NodeId,
        fetch: Fetch,
        blocks: Vec<SignedBlock>,
    ) {
        let source = self.sources.iter().position(|source| source.node == from);
        let Some(source) = source.filter(|_| self.asked.is_some_and(|(asked, _)| asked == fetch))
        else {
            return;
        };
        for (block, info) in fetch.verified(rosters, blocks, SignedBlock::outline) {
            self.take(&block.label, &info);
            self.fetched.push(block);
            if self.verdict.is_some() {
                break;
            }
        }
        let gave_some = self.wanted != fetch.head;
        if gave_some || source == 0 {
            self.asked = None;
        }
        self.lacking.extend(self.sources.remove(source));
        if gave_some {
            self.sources.extend(self.lacking.drain(..));
        }
    }

    /// Goes down as far as the store has this log.
    fn take_stored(&mut self, store: &LogStore) -> io::Result<()> {
        while self.verdict.is_none() {
            // It has passed its checksum, and was checked in full before it was stored.
            // No log that has an oversize block can be sealed, so the node goes on from before that.
            let is_wanted =
                |it: &SignedBlock| it.head().root == self.wanted.root && !is_oversize(it);
            let Some(block) = store.try_block(self.wanted.blocks - 1)?.filter(is_wanted) else {
                break;
            };
            let Ok(info) = Log::new(block.head(), &block.page_set()).block(block.number()) else {
                break;
            };
            self.take(&block.label, &info);
        }
        Ok(())
    }

    fn take(&mut self, label: &Label, info: &BlockInfo) {
        let (number, sealed) = (label.number(), self.sealed);
        // A snapshot must be sealed, since reporting needs the sealed block too. An unsealed
        // block that starts from nothing does not.
        let unsealed_snapshot =
            number == sealed.blocks && number > 0 && info.origin != info.positions.start;
        // Any log extends a seal that has no row for it, even one whose first blocks have expired.
        let is_linked = sealed.blocks == 0 || (number <= sealed.blocks && !unsealed_snapshot);
        self.wanted = label.previous;
        if number == sealed.blocks && label.previous.root != sealed.root {
            self.verdict = Some(Verdict::Abandoned);
        } else if info.is_self_contained() && is_linked {
            self.verdict = Some(Verdict::Whole);
        }
    }

    /// The stored blocks that are not of this log. They may be the last copy of a write.
    fn displaced(&self, store: &LogStore) -> Vec<u64> {
        let beyond = successors(store.last_before(u64::MAX), |&it| store.last_before(it));
        let heads = self.fetched.iter().flat_map(|block| [block.label.previous, *block.head()]);
        let replaced = heads.filter_map(|head| {
            let stored = store.label(head.blocks.checked_sub(1)?)?;
            (stored.head.body.root != head.root).then(|| stored.number())
        });
        beyond.take_while(|&number| number >= self.head.blocks).chain(replaced).collect()
    }

    /// Makes the log the store's own, and sets aside whatever the store has in its place. If that
    /// cannot be kept, it goes only if the seal has `ruled_out` the store's log.
    pub fn store(&self, store: &LogStore, ruled_out: bool) -> io::Result<()> {
        match store.set_aside(self.displaced(store)) {
            Err(error) if ruled_out => tracing::error!("cannot keep abandoned blocks: {error}"),
            kept => kept?,
        }
        let mut rest = &self.fetched[..];
        if self.head.blocks > 0 && store.head().is_none_or(|tail| tail.body.root != self.head.root)
        {
            let stored;
            let last =
                match rest.split_first().filter(|(first, _)| first.head().root == self.head.root) {
                    Some((first, others)) => {
                        rest = others;
                        first
                    }
                    None => {
                        stored =
                            store.block(self.head.blocks - 1).ok_or(io::ErrorKind::InvalidData)?;
                        &stored
                    }
                };
            store.append(last)?;
        }
        rest.chunk_by(|a, b| a.number() == b.number() + 1).try_for_each(|run| store.fill(run))?;
        if !self.fetched.is_empty() {
            tracing::warn!(
                "this disk lacked {} recent blocks; witnesses had them",
                self.fetched.len()
            );
        }
        Ok(())
    }
}
