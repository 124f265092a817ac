//! How a node gets the roster from one that it does not list.
//!
//! A node on an old or empty disk may have a roster from before the others joined, or got their
//! keys. It refuses them, and knows nobody to ask. So a node that is refused connects once more,
//! under another protocol name and with no key, and offers the versions that the other lacks. The
//! root's signature is their authority, and nothing else passes on such a connection.
//!
//! Junk must take no memory that a true offer needs. So offers are short, and a version that is too
//! long for one comes twice. The first time it is only hashed, to see that the root has signed it.
//!
//! ```text
//! taker:   the number of its latest version: u32 little-endian
//! offerer: length: u32 little-endian, then
//!          the taker's number and one page of the versions after it
//!          or, with the length's top bit set, the next version's signature, and its signed bytes of that length, twice
//! ```
//!
//! Once the taker has a later version, it starts again.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use inquest_roster::{Hash, Hasher, Rosters, Signature, encode};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::directory::Directory;
use crate::wire::MAX_MESSAGE_BYTES;

/// For each offer.
const TIMEOUT: Duration = Duration::from_secs(8);
/// An offer of up to this length, about a hundred versions, costs as little as its handshake. A
/// longer one is read in pieces of this length.
pub const SHORT_OFFER_BYTES: usize = 16 << 10;
/// Set in the length of a long version.
const LONG: u32 = 1 << 31;
/// The most that the two numbers in front of a page take.
const PREFIX_BYTES: usize = 10;

/// The long versions that are arriving, by fingerprint. All who bring one fill in the same copy.
#[derive(Default)]
pub(crate) struct Arriving(Mutex<HashMap<Hash, Weak<Mutex<Vec<u8>>>>>);

pub(crate) async fn give(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    rosters: &Rosters,
) -> io::Result<()> {
    let mut before = None;
    loop {
        let exchange = async {
            let known = stream.read_u32_le().await?;
            let has_grown = before.replace(known) < Some(known);
            let Some(offer) = has_grown.then(|| offer(rosters, known)).flatten() else {
                return stream.shutdown().await.map(|()| false);
            };
            stream.write_all(&offer).await?;
            stream.flush().await.map(|()| true)
        };
        if !timeout(TIMEOUT, exchange).await?? {
            return Ok(());
        }
    }
}

/// Hands each offer to `offered`, as an encoded version number and the amendments after it. Ends
/// when the connection does, or an offer has led to no later version.
pub(crate) async fn take(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    mut directory: watch::Receiver<Arc<Directory>>,
    arriving: &Arriving,
    offered: impl Fn(Bytes),
) -> io::Result<()> {
    loop {
        let rosters = directory.borrow().rosters.clone();
        let known = rosters.latest().version;
        let exchange = async {
            stream.write_u32_le(known).await?;
            stream.flush().await?;
            let length = stream.read_u32_le().await?;
            let offer = match (length & LONG, (length & !LONG) as usize) {
                (0, length @ ..=SHORT_OFFER_BYTES) => read(&mut stream, length).await?,
                (LONG, length @ ..=MAX_MESSAGE_BYTES) => {
                    take_long(&mut stream, length, &rosters, arriving).await?
                }
                _ => return Err(io::Error::other("offered a version over the length limit")),
            };
            offered(offer.into());
            let adopted = directory.wait_for(|it| it.rosters.latest().version > known);
            adopted.await.map(drop).map_err(io::Error::other)
        };
        timeout(TIMEOUT, exchange).await??;
    }
}

/// None if there is no version after `known`.
fn offer(rosters: &Rosters, known: u32) -> Option<Vec<u8>> {
    let next = known.checked_add(1)?;
    let signature = rosters.signature(next)?;
    let page = encode(&(known, rosters.page_within(known, SHORT_OFFER_BYTES - PREFIX_BYTES)));
    if page.len() <= SHORT_OFFER_BYTES {
        return Some([&(page.len() as u32).to_le_bytes(), &page[..]].concat());
    }
    let signed = rosters.signed_bytes(next)?;
    let length = (signed.len() as u32 | LONG).to_le_bytes();
    Some([&length, signature.0.as_flattened(), &signed, &signed].concat())
}

async fn take_long(
    stream: &mut (impl AsyncRead + Unpin),
    length: usize,
    rosters: &Rosters,
    arriving: &Arriving,
) -> io::Result<Vec<u8>> {
    let not_next = || io::Error::other("offered what is not the next version");
    let signature = read(stream, size_of::<Signature>()).await?;
    let signature = Signature::from_bytes(&signature).ok_or_else(not_next)?;
    let (mut whole, mut pieces) = (Hasher::default(), Vec::new());
    for start in (0..length).step_by(SHORT_OFFER_BYTES) {
        let piece = read(stream, length - start).await?;
        whole.update(&piece);
        pieces.push(Hash::of("piece", &piece));
    }
    let fingerprint = whole.finish();
    if !rosters.is_signed(&fingerprint, &signature) {
        return Err(not_next());
    }
    let copy = arriving.copy_of(fingerprint);
    for (start, hash) in (0..length).step_by(SHORT_OFFER_BYTES).zip(pieces) {
        let piece = read(stream, length - start).await?;
        if Hash::of("piece", &piece) != hash {
            return Err(not_next());
        }
        let mut copy = copy.lock();
        if copy.len() == start {
            copy.extend(piece);
        }
    }
    let next = rosters.next_from(&copy.lock(), signature).ok_or_else(not_next)?;
    Ok(encode(&(rosters.latest().version, vec![next])))
}

/// Of so many bytes, as many as a short offer may have.
async fn read(stream: &mut (impl AsyncRead + Unpin), bytes: usize) -> io::Result<Vec<u8>> {
    let mut piece = vec![0; bytes.min(SHORT_OFFER_BYTES)];
    stream.read_exact(&mut piece).await?;
    tokio::task::yield_now().await;
    Ok(piece)
}

impl Arriving {
    fn copy_of(&self, fingerprint: Hash) -> Arc<Mutex<Vec<u8>>> {
        let mut all = self.0.lock();
        all.retain(|_, copy| copy.strong_count() > 0);
        let copy = all.get(&fingerprint).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(fingerprint, Arc::downgrade(&copy));
        copy
    }
}

#[cfg(test)]
mod tests;
