//! Replies that are still being read. They hold no turn and no question's memory, so a slow client
//! delays nobody. What they hold in all is bounded: past that a large one is refused, and a small one
//! takes the place of the largest.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::State;
use axum::http::header::CONTENT_LENGTH;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::stream;
use parking_lot::Mutex;

use crate::transfer::{FREE_BYTES, full};

const REPLIES_BYTES: usize = 2 << 30;
/// A reply is small if so many of its size fit.
const SMALL_SHARE: usize = 512;

/// Clones share it.
#[derive(Clone)]
pub(crate) struct Replies {
    bytes: usize,
    unread: Arc<Mutex<Unread>>,
}

#[derive(Default)]
struct Unread {
    replies: BTreeMap<Key, Bytes>,
    bytes: usize,
    count: u64,
}

/// A reply's length and number. Of the largest, the oldest comes last.
type Key = (usize, Reverse<u64>);

/// Frees a reply when it is dropped.
struct Place(Replies, Key);

impl Default for Replies {
    fn default() -> Self {
        Self { bytes: REPLIES_BYTES, unread: Arc::default() }
    }
}

impl Replies {
    /// What is larger than the whole is held alone.
    fn hold(&self, reply: Bytes) -> Option<Place> {
        let (mut unread, length) = (self.unread.lock(), reply.len());
        while let Some(&largest) = unread.replies.keys().next_back()
            && unread.bytes + length > self.bytes
        {
            (length <= self.bytes / SMALL_SHARE).then(|| unread.remove(largest))?;
        }
        (unread.bytes, unread.count) = (unread.bytes + length, unread.count + 1);
        let key = (length, Reverse(unread.count));
        unread.replies.insert(key, reply);
        Some(Place(self.clone(), key))
    }
}

impl Unread {
    fn remove(&mut self, key: Key) {
        self.bytes -= self.replies.remove(&key).map_or(0, |reply| reply.len());
    }
}

impl Place {
    /// A copy, since a slice would keep the whole reply in memory.
    fn piece(&self, from: usize) -> io::Result<Bytes> {
        let unread = self.0.unread.lock();
        let rest = &unread.replies.get(&self.1).ok_or(io::ErrorKind::OutOfMemory)?[from..];
        Ok(Bytes::copy_from_slice(&rest[..rest.len().min(FREE_BYTES)]))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.unread.lock().remove(self.1);
    }
}

/// Holds a reply until its last piece has been taken, or its client has gone.
pub(crate) async fn charge(State(replies): State<Replies>, response: Response) -> Response {
    let length = response.body().size_hint().lower() as usize;
    if length <= FREE_BYTES {
        return response;
    }
    let (mut head, body) = response.into_parts();
    let bytes = to_bytes(body, usize::MAX).await.expect("every reply is in memory");
    let Some(place) = replies.hold(bytes) else { return full().into_response() };
    head.headers.insert(CONTENT_LENGTH, length.into());
    // In one piece, the server would copy it all to a buffer of its own, and free the room at once.
    let pieces = (0..length).step_by(FREE_BYTES).map(move |from| place.piece(from));
    Response::from_parts(head, Body::from_stream(stream::iter(pieces)))
}

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;

    use super::*;

    fn room_of(bytes: usize) -> Replies {
        Replies { bytes, ..Replies::default() }
    }

    async fn reply(room: &Replies, bytes: usize) -> Response {
        charge(State(room.clone()), vec![7_u8; bytes].into_response()).await
    }

    #[tokio::test]
    async fn a_small_reply_takes_the_place_of_the_largest() {
        let (room, small) = (room_of(64 << 20), 2 * FREE_BYTES);
        let (largest, other) = (reply(&room, 40 << 20).await, reply(&room, 24 << 20).await);
        let replies = [reply(&room, small).await, largest, other];
        for (reply, length) in replies.into_iter().zip([Some(small), None, Some(24 << 20)]) {
            assert_eq!(
                to_bytes(reply.into_body(), usize::MAX).await.ok().map(|it| it.len()),
                length
            );
        }
        assert_eq!(room.unread.lock().bytes, 0);
    }

    #[tokio::test]
    async fn unread_replies_fill_only_their_own_room() {
        let (room, half) = (room_of(1 << 20), 1 << 19);
        let (first, _second) = (reply(&room, half).await, reply(&room, half).await);
        let refused = reply(&room, FREE_BYTES + 1).await;
        assert_eq!(refused.status(), StatusCode::SERVICE_UNAVAILABLE);
        assert_eq!(reply(&room, FREE_BYTES).await.status(), StatusCode::OK);

        assert_eq!(to_bytes(first.into_body(), half).await.unwrap(), vec![7; half]);
        assert_eq!(reply(&room, half).await.status(), StatusCode::OK);
    }

    #[tokio::test]
    async fn a_reply_larger_than_the_room_is_sent_alone() {
        let room = room_of(1 << 20);
        let alone = reply(&room, (2 << 20) + 1).await;
        assert_eq!(reply(&room, 1 << 19).await.status(), StatusCode::SERVICE_UNAVAILABLE);
        assert_eq!(to_bytes(alone.into_body(), usize::MAX).await.unwrap().len(), (2 << 20) + 1);
    }
}
