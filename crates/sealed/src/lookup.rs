//! The calls that a checker makes on a log, as data. One that runs into a malformed page is all
//! that evidence needs to name, whatever part of a question made it.

use std::ops::{Deref, Range};
use std::sync::OnceLock;

use inquest_log::{
    BlockInfo, Key, LinkKey, Log, Placed, Probe, Reach, Read, Record, Searched, Unread, Version,
};
use inquest_roster::{NodeId, Position, Time};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::View;
use crate::history::{MAX_VERSIONS, Newest};

/// One call of the log reader. It is part of the format of evidence, so add only at the end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lookup {
    Record { position: Position },
    Standing { position: Position, as_of: Position },
    Block { number: u64 },
    BlockAt { position: Position },
    BlockByTime { time: Time },
    PositionAfter { time: Time },
    LossBefore { time: Time },
    Version { key: Key, before: Position },
    State { prefix: Key, before: Position },
    LastChange { key: Key, before: Position, not_before: Position },
    LastChanges { prefix: Key, before: Position, not_before: Position },
    Changes { prefix: Key, positions: Range<Position>, limit: usize, reach: Reach },
    Page(Probe),
    Rules { position: Position },
    Resets { peer: Option<NodeId>, positions: Range<Position>, limit: usize },
    Senders { before: Position },
}

/// A [`Log`] that notes the first call to find it malformed. Every call that a query makes needs a
/// method here, or the flaw is a gap without evidence. Replays reach the rest through `Deref`.
pub struct Reader<'a> {
    log: Log<'a>,
    flaw: OnceLock<Lookup>,
}

impl Lookup {
    pub(crate) fn run(&self, view: &View) -> Read<()> {
        let log = &view.log;
        match self.clone() {
            Self::Record { position } => log.record(position).map(drop),
            Self::Standing { position, as_of } => log.standing(position, as_of).map(drop),
            Self::Block { number } => log.block(number).map(drop),
            Self::BlockAt { position } => log.block_at(position).map(drop),
            Self::BlockByTime { time } => log.block_by_time(time).map(drop),
            Self::PositionAfter { time } => log.position_after(time).map(drop),
            Self::LossBefore { time } => log.loss_before(time).map(drop),
            Self::Version { key, before } => log.version(&key, before).map(drop),
            Self::State { prefix, before } => log.state(&prefix, before).map(drop),
            Self::LastChange { key, before, not_before } => {
                log.last_change(&key, before, not_before).map(drop)
            }
            Self::LastChanges { prefix, before, not_before } => {
                log.last_changes(&prefix, before, not_before).map(drop)
            }
            Self::Changes { prefix, positions, limit, reach } => {
                log.changes_within(&prefix, positions, limit, reach).map(drop)
            }
            Self::Resets { peer, positions, limit } => log.resets(peer, positions, limit).map(drop),
            Self::Senders { before } => log.senders(before).map(drop),
            Self::Page(probe) => log.probe(&probe),
            Self::Rules { position } => view.rules_at(position).map(drop),
        }
    }
}

impl<'a> Reader<'a> {
    pub(crate) fn new(log: Log<'a>) -> Self {
        Self { log, flaw: OnceLock::new() }
    }

    pub fn flaw(&self) -> Option<&Lookup> {
        self.flaw.get()
    }

    pub(crate) fn note<T>(&self, read: Read<T>, lookup: impl FnOnce() -> Lookup) -> Read<T> {
        if let Err(Unread::Malformed(_)) = read {
            self.flaw.get_or_init(lookup);
        }
        read
    }

    pub fn record(&self, position: Position) -> Read<Record> {
        self.note(self.log.record(position), || Lookup::Record { position })
    }

    pub fn standing(&self, position: Position, as_of: Position) -> Read<Record> {
        self.note(self.log.standing(position, as_of), || Lookup::Standing { position, as_of })
    }

    pub fn placed(&self, position: Position) -> Read<Placed> {
        self.note(self.log.placed(position), || Lookup::Record { position })
    }

    pub(crate) fn is_flush(&self, position: Position) -> Read<bool> {
        self.flushes(position..position.saturating_add(1)).next().transpose().map(|it| it.is_some())
    }

    /// The positions of the flushes in a span. It ends after its first error.
    pub(crate) fn flushes(&self, span: Range<Position>) -> impl Iterator<Item = Read<Position>> {
        let mut rest = span;
        let in_next_leaf = move || {
            let (position, end) = (rest.start, rest.end);
            let read = (position < end).then(|| self.log.flushes_around(position))?;
            rest.start = read.as_ref().map_or(end, |it| it.1);
            let is_within = move |it: &Position| (position..end).contains(it);
            let read = self.note(read, || Lookup::Record { position });
            Some(read.map(|(flushes, _)| flushes.into_iter().filter(is_within)))
        };
        std::iter::from_fn(in_next_leaf).flatten_ok()
    }

    pub(crate) fn record_under(&self, key: &[u8], position: Position) -> Read<Record> {
        let read = self.log.record_under(key, position);
        self.note(read, || {
            let block = self.log.block_at(position).ok().filter(|block| block.is_filed);
            let probe = block.map(|block| Probe::of_filed(block.number, key, position));
            let shows = |probe: &Probe| self.log.probe(probe).is_err();
            probe.filter(shows).map_or(Lookup::Record { position }, Lookup::Page)
        })
    }

    /// As `standing`, for a record that the index has under `key`. It reads as `record_under` does.
    pub(crate) fn standing_under(
        &self,
        key: &[u8],
        position: Position,
        as_of: Position,
    ) -> Read<Record> {
        let copy =
            self.note(self.log.copy(position, as_of), || Lookup::Standing { position, as_of });
        copy?.map_or_else(|| self.record_under(key, position), Ok)
    }

    pub fn block(&self, number: u64) -> Read<BlockInfo> {
        self.note(self.log.block(number), || Lookup::Block { number })
    }

    pub fn block_at(&self, position: Position) -> Read<BlockInfo> {
        self.note(self.log.block_at(position), || Lookup::BlockAt { position })
    }

    pub fn block_by_time(&self, time: Time) -> Read<BlockInfo> {
        self.note(self.log.block_by_time(time), || Lookup::BlockByTime { time })
    }

    pub fn bounds_by_time(&self, time: Time) -> Read<([Time; 2], Range<Position>)> {
        self.note(self.log.bounds_by_time(time), || Lookup::BlockByTime { time })
    }

    pub(crate) fn position_after(&self, time: Time) -> Read<Position> {
        self.note(self.log.position_after(time), || Lookup::PositionAfter { time })
    }

    pub fn had_reached(&self, end: Position, time: Time) -> Read<bool> {
        self.note(self.log.had_reached(end, time), || Lookup::PositionAfter { time })
    }

    pub fn loss_before(&self, time: Time) -> Read<Option<Time>> {
        self.note(self.log.loss_before(time), || Lookup::LossBefore { time })
    }

    pub fn version(&self, key: &[u8], before: Position) -> Read<Option<Version>> {
        self.note(self.log.version(key, before), || Lookup::Version { key: key.into(), before })
    }

    pub fn state(&self, prefix: &[u8], before: Position) -> Read<Vec<Version>> {
        let lookup = || Lookup::State { prefix: prefix.into(), before };
        self.note(self.log.state(prefix, before), lookup)
    }

    /// A flaw that `state` meets too is named by that, which earlier releases can check.
    pub fn senders(&self, before: Position) -> Read<Vec<NodeId>> {
        self.note(self.log.senders(before), || {
            match self.log.state(&LinkKey::Incoming.prefix(), before) {
                Err(Unread::Malformed(_)) => {
                    Lookup::State { prefix: LinkKey::Incoming.prefix(), before }
                }
                _ => Lookup::Senders { before },
            }
        })
    }

    pub fn last_change(
        &self,
        key: &[u8],
        before: Position,
        not_before: Position,
    ) -> Read<Option<Version>> {
        let lookup = || Lookup::LastChange { key: key.into(), before, not_before };
        self.note(self.log.last_change(key, before, not_before), lookup)
    }

    pub(crate) fn last_changes(
        &self,
        prefix: &[u8],
        before: Position,
        not_before: Position,
    ) -> Read<Vec<Version>> {
        let lookup = || Lookup::LastChanges { prefix: prefix.into(), before, not_before };
        self.note(self.log.last_changes(prefix, before, not_before), lookup)
    }

    pub fn changes(&self, prefix: &[u8], positions: Range<Position>, limit: usize) -> Read<Newest> {
        Ok(Newest::of(self.changes_within(prefix, positions, limit, Reach::ALL)?.versions, limit))
    }

    /// Every version under a prefix in a span, or [`Unread::TooLarge`].
    pub fn all_changes(&self, prefix: &[u8], positions: Range<Position>) -> Read<Vec<Version>> {
        self.changes(prefix, positions, MAX_VERSIONS)?.whole()
    }

    /// The last of them.
    pub fn last_in(&self, prefix: &[u8], positions: Range<Position>) -> Read<Option<Version>> {
        Ok(self.changes(prefix, positions, 1)?.last())
    }

    pub fn resets(
        &self,
        peer: Option<NodeId>,
        positions: Range<Position>,
        limit: usize,
    ) -> Read<Vec<Version>> {
        let read = self.log.resets(peer, positions.clone(), limit);
        self.note(read, || Lookup::Resets { peer, positions, limit })
    }

    pub fn changes_within(
        &self,
        prefix: &[u8],
        positions: Range<Position>,
        limit: usize,
        reach: Reach,
    ) -> Read<Searched> {
        let read = self.log.changes_within(prefix, positions.clone(), limit, reach);
        self.note(read, || Lookup::Changes { prefix: prefix.into(), positions, limit, reach })
    }
}

impl<'a> Deref for Reader<'a> {
    type Target = Log<'a>;

    fn deref(&self) -> &Log<'a> {
        &self.log
    }
}
