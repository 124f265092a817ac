//! Messages on a byte stream.
//!
//! ```text
//! fragment = length: u16 little-endian, lane: u8, last: u8, that many bytes
//! message  = the fragments of one lane, up to and with one that is last
//! ```
//!
//! Lanes take turns a fragment at a time, so a block on its way to a witness holds up a vote or a
//! link's batch by one fragment, not by the block.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

use crate::outbox::{Message, Outbox};
use crate::partials::{Partial, Partials};

/// A peer that sends a longer message loses its connection.
pub const MAX_MESSAGE_BYTES: usize = 32 << 20;
/// The limit in the bulk lane between nodes, where a block with a snapshot is one message.
const MAX_COPY_BYTES: usize = 256 << 20;
/// What all connections together may hold in messages that have not fully arrived.
const MAX_PARTIAL_BYTES: usize = 384 << 20;
const FRAGMENT_BYTES: usize = 32 << 10;
const HEADER_BYTES: usize = 4;
/// How long a sender goes unread after one of its messages found no room.
const OVERFLOW_PAUSE: Duration = Duration::from_millis(5);

pub(crate) const LANES: usize = 4;

/// Messages keep their order within a lane, and each lane has its own queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Links between nodes; an operator's calls and short replies.
    Quick,
    Seal,
    /// Copies of blocks; long replies.
    Bulk,
    /// Evidence; the calls of large questions, and their replies.
    Gossip,
}

impl Lane {
    const ALL: [Self; LANES] = [Self::Quick, Self::Seal, Self::Bulk, Self::Gossip];

    pub(crate) fn limit_between_nodes(self) -> usize {
        if self == Self::Bulk { MAX_COPY_BYTES } else { MAX_MESSAGE_BYTES }
    }
}

/// Totals over a process's connections, before encryption.
#[derive(Debug, Default)]
pub struct Traffic {
    pub bytes_sent: AtomicU64,
    pub bytes_received: AtomicU64,
    /// Messages that met a full queue, going out or coming in.
    pub dropped: AtomicU64,
    pub connections: AtomicU64,
}

/// What the connections of one node or client share.
pub(crate) struct Wire {
    pub traffic: Traffic,
    partials: Partials,
    /// Whether a writer lets the other tasks that are ready run first, so that their messages share one write.
    gathers: bool,
}

impl Default for Wire {
    fn default() -> Self {
        Self {
            traffic: Traffic::default(),
            partials: Partials::new(MAX_PARTIAL_BYTES),
            gathers: false,
        }
    }
}

impl Wire {
    /// For connections that many others feed.
    pub fn gathering() -> Self {
        Self { gathers: true, ..Self::default() }
    }

    /// Writes whatever comes into `outbox`, until the stream fails.
    pub async fn write(
        &self,
        mut stream: impl AsyncWrite + Unpin,
        outbox: &Outbox,
    ) -> io::Result<Infallible> {
        let mut unfinished: [Option<Message>; LANES] = Default::default();
        let mut round = Vec::new();
        loop {
            round.clear();
            for lane in Lane::ALL {
                take_turn(lane, &mut unfinished[lane as usize], outbox, &mut round);
            }
            if round.is_empty() {
                round = Vec::new();
                stream.flush().await?;
                outbox.filled().await;
                if self.gathers {
                    tokio::task::yield_now().await;
                }
            } else {
                stream.write_all(&round).await?;
                self.traffic.bytes_sent.fetch_add(round.len() as u64, Relaxed);
            }
        }
    }

    /// Hands each message to `deliver`, which says whether there was room for it.
    pub async fn read(
        &self,
        stream: impl AsyncRead + Unpin,
        limit: fn(Lane) -> usize,
        deliver: impl FnMut(Lane, Bytes) -> io::Result<bool>,
    ) -> io::Result<Infallible> {
        let evicted = Arc::new(Notify::new());
        tokio::select! {
            biased;
            () = evicted.notified() => Err(io::Error::other("left a long message unfinished")),
            failed = self.read_fragments(stream, limit, &evicted, deliver) => failed,
        }
    }

    async fn read_fragments(
        &self,
        mut stream: impl AsyncRead + Unpin,
        limit: fn(Lane) -> usize,
        evicted: &Arc<Notify>,
        mut deliver: impl FnMut(Lane, Bytes) -> io::Result<bool>,
    ) -> io::Result<Infallible> {
        let mut unfinished: [Option<Partial<'_>>; LANES] = Default::default();
        loop {
            let mut header = [0; HEADER_BYTES];
            stream.read_exact(&mut header).await?;
            let [low, high, lane, last] = header;
            let lane = *Lane::ALL.get(usize::from(lane)).ok_or(io::ErrorKind::InvalidData)?;
            let (length, mut bytes) = (usize::from(u16::from_le_bytes([low, high])), Vec::new());
            let slot = &mut unfinished[lane as usize];
            if last == 0 || slot.is_some() {
                let partial = slot.get_or_insert_with(|| self.partials.begin(evicted));
                partial.make_room(length, limit(lane))?;
                bytes = std::mem::take(&mut partial.bytes);
            }
            append(&mut stream, length, &mut bytes).await?;
            self.traffic.bytes_received.fetch_add((HEADER_BYTES + length) as u64, Relaxed);
            tokio::task::consume_budget().await;
            if let Some(partial) = slot.as_mut().filter(|_| last == 0) {
                partial.bytes = bytes;
                continue;
            }
            *slot = None;
            if !deliver(lane, bytes.into())? {
                self.traffic.dropped.fetch_add(1, Relaxed);
                tokio::time::sleep(OVERFLOW_PAUSE).await;
            }
        }
    }
}

/// Reads exactly so many bytes onto the end of `bytes`.
async fn append(
    stream: &mut (impl AsyncRead + Unpin),
    length: usize,
    bytes: &mut Vec<u8>,
) -> io::Result<()> {
    bytes.reserve(length);
    let mut rest = bytes.limit(length);
    while rest.has_remaining_mut() {
        if stream.read_buf(&mut rest).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

/// Appends up to one fragment's worth of `lane`'s messages to `round`.
fn take_turn(lane: Lane, unfinished: &mut Option<Message>, outbox: &Outbox, round: &mut Vec<u8>) {
    let mut room = FRAGMENT_BYTES;
    while room > 0 {
        let Some(mut message) = unfinished.take().or_else(|| outbox.pop(lane)) else { return };
        let length = message.remaining().min(room);
        let last = length == message.remaining();
        let [low, high] = (length as u16).to_le_bytes();
        round.reserve(HEADER_BYTES + length);
        round.extend([low, high, lane as u8, last.into()]);
        round.put((&mut message).take(length));
        room = room.saturating_sub(HEADER_BYTES + length);
        if !last {
            *unfinished = Some(message);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs `outbox` through a pipe until `count` messages have come out.
    async fn carry(outbox: &Outbox, count: usize) -> io::Result<Vec<(Lane, Bytes)>> {
        let (wire, (near, far)) = (Wire::default(), tokio::io::duplex(4096));
        let mut arrived = Vec::new();
        let Err(error) = tokio::select! {
            failed = wire.write(near, outbox) => failed,
            failed = wire.read(far, |_| MAX_MESSAGE_BYTES, |lane, message| {
                arrived.push((lane, message));
                if arrived.len() < count { Ok(true) } else { Err(io::ErrorKind::Other.into()) }
            }) => failed,
        };
        assert_eq!(wire.partials.held.lock().bytes, 0);
        if arrived.len() == count { Ok(arrived) } else { Err(error) }
    }

    #[tokio::test]
    async fn a_lane_keeps_its_order_and_others_overtake_it() {
        let lengths = [1 << 20, 0, 1, FRAGMENT_BYTES - 1, FRAGMENT_BYTES, FRAGMENT_BYTES + 1];
        let bulk = lengths.map(|length| (0..length).map(|i| (i % 251) as u8).collect::<Bytes>());
        let outbox = Outbox::default();
        bulk.iter().for_each(|message| assert!(outbox.push(Lane::Bulk, message.clone())));
        outbox.push(Lane::Gossip, Bytes::from("small"));

        let arrived = carry(&outbox, bulk.len() + 1).await.unwrap();
        assert_eq!(arrived[0], (Lane::Gossip, Bytes::from("small")));
        assert!(arrived[1..].iter().map(|(_, message)| message).eq(&bulk));
    }

    #[tokio::test]
    async fn a_message_over_the_limit_ends_the_connection() {
        let (outbox, huge) = (Outbox::default(), Bytes::from(vec![0; MAX_MESSAGE_BYTES + 1]));
        outbox.push(Lane::Bulk, huge);
        assert!(carry(&outbox, 1).await.unwrap_err().to_string().contains("length limit"));
    }

    #[test]
    fn the_oldest_unfinished_message_gives_way() {
        let (wire, signal) = (Wire::default(), Arc::new(Notify::new()));
        let mut hoard = Vec::new();
        for _ in 0..=MAX_PARTIAL_BYTES / MAX_MESSAGE_BYTES {
            let mut partial = wire.partials.begin(&signal);
            partial.make_room(MAX_MESSAGE_BYTES, MAX_MESSAGE_BYTES).unwrap();
            hoard.push(partial);
        }
        assert_eq!(wire.partials.held.lock().by_age.keys().next(), Some(&1));
        assert_eq!(wire.partials.held.lock().bytes, MAX_PARTIAL_BYTES);
    }
}
