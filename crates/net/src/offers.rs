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
use std::time::Duration;

use bytes::Bytes;
use inquest_roster::{Rosters, encode};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::tls::Stream;
use crate::wire::MAX_MESSAGE_BYTES;

const TIMEOUT: Duration = Duration::from_secs(8);
/// What all long offers together may hold while they arrive.
pub(crate) const MAX_OFFERED_BYTES: usize = MAX_MESSAGE_BYTES;
/// An offer of up to this length, about a hundred versions, costs as little as its handshake. So it
/// needs no share of room or time, and long ones that are junk cannot keep it out.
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

/// `room` counts bytes. They are taken as they come, so a length alone keeps nobody else out.
pub(crate) async fn take(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    known: u32,
    room: &Semaphore,
) -> io::Result<Bytes> {
    let exchange = async {
        stream.write_u32_le(known).await?;
        stream.flush().await?;
        let length = stream.read_u32_le().await?;
        let (mut rest, mut offer, mut permits) =
            (stream.take(length.into()), Vec::new(), Vec::new());
        while rest.limit() > 0 {
            let mut part = vec![0; rest.limit().min(4 << 10) as usize];
            rest.read_exact(&mut part).await?;
            if length as usize > SHORT_OFFER_BYTES {
                permits.push(room.try_acquire_many(part.len() as u32).map_err(io::Error::other)?);
            }
            offer.append(&mut part);
        }
        Ok(offer.into())
    };
    timeout(TIMEOUT, exchange).await?
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn offer(length: u32, sent: usize, room: &Semaphore) -> io::Result<Bytes> {
        let bytes = [&length.to_le_bytes()[..], &vec![7; sent]].concat();
        take(tokio::io::join(&bytes[..], tokio::io::sink()), 0, room).await
    }

    #[tokio::test]
    async fn a_short_offer_passes_while_long_ones_hold_all_the_room() {
        let (full, short) = (Semaphore::new(0), SHORT_OFFER_BYTES);
        assert_eq!(offer(short as u32, short, &full).await.unwrap().len(), short);
        assert!(offer(short as u32 + 1, short + 1, &full).await.is_err());
    }

    #[tokio::test]
    async fn an_offer_that_is_cut_short_or_too_long_gives_its_room_back() {
        let room = Semaphore::new(1 << 20);
        assert!(offer(1 << 20, 1 << 19, &room).await.is_err());
        assert!(offer(u32::MAX, 2 << 20, &room).await.is_err());
        assert_eq!(offer(1 << 20, 1 << 20, &room).await.unwrap().len(), 1 << 20);
    }
}
