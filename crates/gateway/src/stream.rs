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

/// `write` runs on a thread of its own, as fast as the client reads.
pub(crate) fn body(write: impl FnOnce(Sink) + Send + 'static) -> Body {
    let (chunks, mut written) = mpsc::channel(CHUNKS_AHEAD);
    let sink = Sink(BufWriter::with_capacity(CHUNK_BYTES, Chunks(chunks)));
    tokio::task::spawn_blocking(move || write(sink));
    Body::from_stream(futures_util::stream::poll_fn(move |context| {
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
