//! JSON that is sent while it is being written, so that a large answer is never held twice.

use std::convert::Infallible;
use std::io::{self, BufWriter, Write};

use axum::body::Body;
use bytes::Bytes;
use serde::Serialize;
use tokio::sync::mpsc;

const CHUNK_BYTES: usize = 64 << 10;
const CHUNKS_AHEAD: usize = 8;

/// Where a streamed body is written. It fails once the client has gone.
pub(crate) struct Sink(BufWriter<Chunks>);

struct Chunks(mpsc::Sender<Bytes>);

/// `write` runs on a thread of its own, as fast as the client reads. It starts at the first read,
/// so a body can be made on a thread that has no runtime.
pub(crate) fn body(write: impl FnOnce(Sink) + Send + 'static) -> Body {
    let (chunks, mut written) = mpsc::channel(CHUNKS_AHEAD);
    let sink = Sink(BufWriter::with_capacity(CHUNK_BYTES, Chunks(chunks)));
    let mut writer = Some(move || write(sink));
    Body::from_stream(futures_util::stream::poll_fn(move |context| {
        if let Some(writer) = writer.take() {
            tokio::task::spawn_blocking(writer);
        }
        written.poll_recv(context).map(|chunk| chunk.map(Ok::<_, Infallible>))
    }))
}

impl Sink {
    pub fn json(mut self, value: &impl Serialize) {
        let _the_client_has_gone = serde_json::to_writer(&mut self.0, value);
    }
}

impl Write for Chunks {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let sent = self.0.blocking_send(Bytes::copy_from_slice(bytes));
        sent.map(|()| bytes.len()).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use http_body_util::BodyExt;
    use serde::Serializer;

    use super::*;

    /// A list that never ends, and counts its items.
    struct Endless(AtomicUsize);

    impl Serialize for Endless {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            serializer.collect_seq((0..).map(|_| self.0.fetch_add(1, Relaxed) % 10))
        }
    }

    #[tokio::test]
    async fn the_body_is_the_whole_json() {
        let value: Vec<_> = (0..200_000).collect();
        let expected = serde_json::to_vec(&value).unwrap();
        let streamed = body(move |sink| sink.json(&value)).collect().await.unwrap();
        assert_eq!(streamed.to_bytes(), expected);
    }

    #[tokio::test]
    async fn a_body_can_be_made_outside_the_runtime() {
        let made = std::thread::spawn(|| body(|sink| sink.json(&[1, 2]))).join().unwrap();
        assert_eq!(made.collect().await.unwrap().to_bytes(), "[1,2]");
    }

    #[tokio::test]
    async fn writing_keeps_just_ahead_of_the_client_and_ends_when_it_leaves() {
        let (done, written) = tokio::sync::oneshot::channel();
        let mut body = body(move |sink| {
            let list = Endless(0.into());
            sink.json(&list);
            done.send(2 * list.0.into_inner()).unwrap();
        });
        for _ in 0..3 {
            assert!(body.frame().await.unwrap().unwrap().is_data());
        }
        drop(body);
        assert!(written.await.unwrap() <= (3 + CHUNKS_AHEAD + 2) * CHUNK_BYTES);
    }
}
