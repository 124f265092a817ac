//! How a node gets the roster from one that it does not list.
//!
//! A node on an old or empty disk may have a roster from before the others joined, or got their
//! keys. It refuses them, and knows nobody to ask. So a node that is refused connects once more,
//! under another protocol name and with no key, and offers the versions that the other lacks. The
//! root's signature is their authority, and nothing else passes on such a connection.
//!
//! ```text
//! taker:   the number of its latest version: u32 little-endian
//! offerer: length: u32 little-endian, then that number and one page of the versions after it
//! ```

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use inquest_roster::{Rosters, encode};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::partials::Partials;
use crate::tls::Stream;
use crate::wire::MAX_MESSAGE_BYTES;

const TIMEOUT: Duration = Duration::from_secs(8);
/// What all long offers together may hold while they arrive.
pub(crate) const MAX_OFFERED_BYTES: usize = MAX_MESSAGE_BYTES;
/// An offer of up to this length, about a hundred versions, costs as little as its handshake. So it
/// needs no share of that room, and has a queue of its own.
pub const SHORT_OFFER_BYTES: usize = 16 << 10;

pub(crate) async fn give(mut stream: Stream, rosters: &Rosters) -> io::Result<()> {
    let exchange = async {
        let known = stream.read_u32_le().await?;
        if known < rosters.latest().version {
            let offer = encode(&(known, rosters.page_after(known)));
            stream.write_u32_le(offer.len() as u32).await?;
            stream.write_all(&offer).await?;
        }
        stream.shutdown().await
    };
    timeout(TIMEOUT, exchange).await?
}

/// A long offer takes `room` as it comes, from the oldest that is unfinished if need be.
pub(crate) async fn take(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    known: u32,
    room: &Partials,
) -> io::Result<Bytes> {
    let evicted = Arc::new(Notify::new());
    let exchange = async {
        stream.write_u32_le(known).await?;
        stream.flush().await?;
        let length = stream.read_u32_le().await? as usize;
        let own = Partials::new(SHORT_OFFER_BYTES);
        let mut offer = if length > SHORT_OFFER_BYTES { room } else { &own }.begin(&evicted);
        while offer.bytes.len() < length {
            let mut part = vec![0; (length - offer.bytes.len()).min(4 << 10)];
            stream.read_exact(&mut part).await?;
            offer.extend(&part, MAX_OFFERED_BYTES)?;
            tokio::task::consume_budget().await;
        }
        Ok(std::mem::take(&mut offer.bytes).into())
    };
    tokio::select! {
        biased;
        () = evicted.notified() => Err(io::Error::other("left a long offer unfinished")),
        taken = timeout(TIMEOUT, exchange) => taken?,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOM: usize = 1 << 20;

    /// Sends so many bytes, and then stalls.
    async fn offer(length: usize, sent: usize, room: &Partials) -> io::Result<Bytes> {
        let bytes = [&(length as u32).to_le_bytes()[..], &vec![7; sent]].concat();
        let (silent, _open) = tokio::io::duplex(1);
        take(tokio::io::join(AsyncReadExt::chain(&bytes[..], silent), tokio::io::sink()), 0, room)
            .await
    }

    #[tokio::test(start_paused = true)]
    async fn an_offer_of_any_length_passes_while_junk_holds_all_the_room() {
        for (length, is_evicted) in
            [(SHORT_OFFER_BYTES, false), (SHORT_OFFER_BYTES + 1, true), (ROOM, true)]
        {
            let room = Partials::new(ROOM);
            let mut junk = Box::pin(offer(2 * ROOM, ROOM, &room));
            assert!(timeout(TIMEOUT / 2, &mut junk).await.is_err());
            assert_eq!(room.held.lock().bytes, ROOM);
            assert_eq!(offer(length, length, &room).await.unwrap().len(), length);
            assert_eq!(matches!(timeout(Duration::ZERO, junk).await, Ok(Err(_))), is_evicted);
        }
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "left a long offer unfinished")]
    async fn known_issue_a_long_offer_passes_while_later_junk_fills_the_room() {
        let (room, (mut sender, stream)) = (Partials::new(ROOM), tokio::io::duplex(ROOM));
        let mut real = Box::pin(take(stream, 0, &room));
        sender.write_u32_le(ROOM as u32 / 2).await.unwrap();
        sender.write_all(&vec![7; ROOM / 4]).await.unwrap();
        assert!(timeout(TIMEOUT / 2, &mut real).await.is_err());
        offer(ROOM, ROOM, &room).await.unwrap();
        sender.write_all(&vec![7; ROOM / 4]).await.unwrap();
        real.await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn an_offer_that_is_cut_short_or_too_long_gives_its_room_back() {
        let room = Partials::new(ROOM);
        assert!(offer(ROOM, ROOM / 2, &room).await.is_err());
        assert_eq!(room.held.lock().bytes, 0);
        let too_long = offer(u32::MAX as usize, 2 * ROOM, &room).await.unwrap_err();
        assert_ne!(too_long.kind(), io::ErrorKind::TimedOut);
        assert_eq!(room.held.lock().bytes, 0);
        let closed = [&(ROOM as u32).to_le_bytes()[..], &vec![7; ROOM / 2]].concat();
        let closed = take(tokio::io::join(&closed[..], tokio::io::sink()), 0, &room).await;
        assert_eq!(closed.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
        assert_eq!(room.held.lock().bytes, 0);
        assert_eq!(offer(ROOM, ROOM, &room).await.unwrap().len(), ROOM);
    }
}
