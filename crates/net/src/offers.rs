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
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::tls::Stream;
use crate::wire::MAX_MESSAGE_BYTES;

const TIMEOUT: Duration = Duration::from_secs(8);
/// What all offers together may hold while they arrive.
pub(crate) const MAX_OFFERED_BYTES: usize = MAX_MESSAGE_BYTES;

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
pub(crate) async fn take(mut stream: Stream, known: u32, room: &Semaphore) -> io::Result<Bytes> {
    let exchange = async {
        stream.write_u32_le(known).await?;
        stream.flush().await?;
        let length = stream.read_u32_le().await?;
        let (mut rest, mut offer, mut permits) =
            (stream.take(length.into()), Vec::new(), Vec::new());
        while rest.limit() > 0 {
            let mut part = vec![0; rest.limit().min(4 << 10) as usize];
            rest.read_exact(&mut part).await?;
            permits.push(room.try_acquire_many(part.len() as u32).map_err(io::Error::other)?);
            offer.append(&mut part);
        }
        Ok(offer.into())
    };
    timeout(TIMEOUT, exchange).await?
}
