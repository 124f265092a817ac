//! Carries sessions across a restart, so that a short one retracts nothing at either end.
//!
//! The log has every send, so the queue of a session can be read back from its last blocks. A peer
//! goes on with it only if its cursor lies in the part of the log that this node still has: then
//! no position that it holds can have been lost and written again.

use std::collections::BTreeMap;

use inquest_log::{Entry, Log, Message, Read, Record, ResetReason};
use inquest_roster::{Incarnation, NodeId, Position, Time};

use super::{Moment, Recorder};
use crate::link::{MAX_STALL_HOLDS, Predecessor, Sender};

/// The most records that are read again. A peer that is further behind gets a new session.
const MAX_RECORDS: u64 = 1 << 18;

/// The end of the log that a node starts with.
pub(super) struct RecentPast {
    /// Of the last block, and so of the journal too.
    incarnation: Incarnation,
    /// Where the records start, and a time by which the log had got there.
    start: (Position, Time),
    records: Vec<Record>,
}

impl RecentPast {
    /// Reads the blocks of as long as a peer may leave a send unacknowledged. None if the node has
    /// been away too long to resume.
    pub fn read(log: &Log, journal: &[Record], now: Time, hold_ms: u64) -> Option<Self> {
        let head = log.head();
        if now.ms_since(head.closed) > hold_ms.saturating_mul(MAX_STALL_HOLDS + 1) {
            return None;
        }
        let blocks = (0..head.blocks).rev().map_while(|number| log.block(number).ok());
        let mut blocks = blocks.peekable();
        let incarnation = blocks.peek()?.incarnation;
        let recent = blocks.take_while(|block| {
            head.closed.ms_since(block.closed) < hold_ms.saturating_mul(MAX_STALL_HOLDS)
                && head.end - block.positions.start <= MAX_RECORDS
        });
        let start =
            recent.last().map_or((head.end, head.closed), |it| (it.positions.start, it.opened));
        let mut records: Vec<_> = log.records(start.0..head.end).collect::<Read<_>>().ok()?;
        records.extend_from_slice(journal);
        Some(Self { incarnation, start, records })
    }
}

impl Recorder {
    /// `opened` has the last session to each peer.
    pub(super) fn resume_links(
        &mut self,
        now: Moment,
        opened: &BTreeMap<NodeId, Position>,
        past: Option<RecentPast>,
    ) {
        let Some(RecentPast { incarnation, start, records }) = past else {
            self.catch_up.restarted = now.clock;
            self.advance(now.clock);
            for peer in self.links.keys().copied().collect::<Vec<_>>() {
                self.reset(peer, ResetReason::Restarted);
            }
            return;
        };
        let predecessor = Predecessor { incarnation, end: self.scribe.position() };
        for (&peer, &session) in opened {
            self.links.entry(peer).or_default().sender =
                Sender::resuming(now.steady, session, start.0, predecessor);
        }
        self.timeline.note(start.0, start.1);
        for Record { position, time, entry, .. } in records {
            self.timeline.note(position + 1, time);
            self.requeue(now.steady.minus_ms(now.clock.ms_since(time)), position, &entry);
        }
        for link in self.links.values_mut() {
            link.sender.excuse(now.steady, u64::MAX);
        }
        self.is_resuming = true;
    }

    /// Does to the queues what a record did when it was logged, at the steady time `then`.
    fn requeue(&mut self, then: Time, position: Position, entry: &Entry) {
        let timing = self.timing();
        match entry {
            Entry::Event { event, .. } if event.tuple.is_outgoing() => {
                let Some(link) = self.links.get_mut(&event.tuple.peer()) else { return };
                let tuple = event.tuple.mirrored(self.scribe.signer.node);
                link.sender
                    .push(then, Message { tuple, present: event.present, sent_at: position });
            }
            Entry::Batch(commitment) | Entry::Ack(commitment) => {
                let link = self.links.get_mut(&commitment.signer);
                if let Some((link, cursor)) = link.zip(commitment.body.received) {
                    link.sender.acknowledge(then, &timing, cursor);
                }
            }
            _ => {}
        }
    }
}
