//! Large bodies on their way in. They hold no turn and no question's memory, so a slow client delays
//! nobody. What they hold in all is bounded, and past that a large one is refused.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use futures_util::StreamExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::{Cause, Problem};

/// Any connection may hold a body of this size.
pub(crate) const FREE_BYTES: usize = 64 << 10;
const UPLOADS_BYTES: usize = 512 << 20;
const MAX_UPLOAD_BYTES: usize = 32 << 20;
const MAX_QUESTION_BYTES: usize = 64 << 10;
const MAX_UPLOAD_TIME: Duration = Duration::from_secs(120);

/// Memory for bodies, one permit a byte. Clones share it.
#[derive(Clone)]
pub(crate) struct Room {
    free: Arc<Semaphore>,
    bytes: usize,
}

/// A request's body. It counts against its room until it is dropped.
pub(crate) struct Upload {
    pub bytes: Vec<u8>,
    held: OwnedSemaphorePermit,
}

impl Room {
    pub fn for_uploads() -> Self {
        Self::of(UPLOADS_BYTES)
    }

    /// Only what has arrived is charged, so a declared length reserves nothing.
    pub async fn read(&self, body: Body, fix: &str) -> Result<Upload, Problem> {
        self.read_at_most(body, (MAX_UPLOAD_BYTES, "32 MiB"), fix).await
    }

    /// A body that any connection may hold, and that so needs no share of a room.
    pub async fn read_question(body: Body, fix: &str) -> Result<Upload, Problem> {
        Self::of(MAX_QUESTION_BYTES).read_at_most(body, (MAX_QUESTION_BYTES, "64 KiB"), fix).await
    }

    async fn read_at_most(
        &self,
        body: Body,
        (most, in_words): (usize, &str),
        fix: &str,
    ) -> Result<Upload, Problem> {
        let bad = |error: &dyn ToString| Problem::new(Cause::Usage, error.to_string(), fix);
        let (mut chunks, deadline) = (body.into_data_stream(), Instant::now() + MAX_UPLOAD_TIME);
        let reading = async {
            let mut upload = Upload { bytes: Vec::new(), held: self.take(0)? };
            while let Some(chunk) = chunks.next().await {
                let chunk = chunk.map_err(|error| bad(&error))?;
                if upload.bytes.len() + chunk.len() > most {
                    return Err(bad(&format!("the body is over {in_words}")));
                }
                let length = upload.bytes.len() + chunk.len();
                if length > FREE_BYTES.min(self.bytes) {
                    upload.held.merge(self.take(length - upload.held.num_permits())?);
                }
                upload.bytes.extend_from_slice(&chunk);
            }
            Ok(upload)
        };
        let read = timeout_at(deadline, reading).await;
        if let Ok(Err(_)) = read {
            // Many clients read no reply until their whole body has gone out.
            let discard = async move { while let Some(Ok(_)) = chunks.next().await {} };
            tokio::spawn(timeout_at(deadline, discard));
        }
        read.unwrap_or_else(|_| Err(bad(&"the body took over two minutes")))
    }

    fn of(bytes: usize) -> Self {
        Self { free: Semaphore::new(bytes).into(), bytes }
    }

    fn take(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Problem> {
        let taken = self.free.clone().try_acquire_many_owned(bytes as u32);
        taken.map_err(|_| full())
    }
}

pub(crate) fn full() -> Problem {
    let error = "the gateway is busy, and other clients' large transfers fill its memory";
    Problem::new(Cause::Busy, error, "ask again in a second, or run another gateway")
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use futures_util::{FutureExt, stream};
    use tokio::time::{Instant, sleep};

    use super::*;

    /// A body that sends so many bytes every three seconds, for ever.
    fn trickle(bytes: usize) -> Body {
        Body::from_stream(stream::repeat(()).then(move |()| {
            sleep(Duration::from_secs(3)).map(move |()| Ok::<_, Infallible>(vec![b' '; bytes]))
        }))
    }

    #[tokio::test]
    async fn a_small_upload_needs_no_room() {
        let room = Room::of(1 << 20);
        let _all = room.read(vec![0; 1 << 20].into(), "").await.unwrap();
        assert!(room.read(vec![0; FREE_BYTES].into(), "").await.is_ok());
        assert!(room.read(vec![0; FREE_BYTES + 1].into(), "").await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_ends_at_its_limits_of_size_time_and_room() {
        let (room, started) = (Room::for_uploads(), Instant::now());
        let error = async |room: &Room, body| room.read(body, "").await.err().unwrap();
        assert!(error(&room, trickle(1)).await.error.contains("two minutes"));
        assert_eq!(started.elapsed(), MAX_UPLOAD_TIME);

        let just_under = room.read(vec![0; MAX_UPLOAD_BYTES].into(), "").await.unwrap();
        assert_eq!(just_under.bytes.len(), MAX_UPLOAD_BYTES);
        assert!(error(&room, vec![0; MAX_UPLOAD_BYTES + 1].into()).await.error.contains("32 MiB"));
        drop(just_under);
        assert_eq!(room.free.available_permits(), UPLOADS_BYTES);

        assert_eq!(error(&Room::of(1_000), trickle(400)).await.cause, Cause::Busy);
    }
}
