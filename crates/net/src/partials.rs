//! Bounds the memory of messages that have partly arrived.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// Over the limit the oldest loses its connection: a correct sender finishes quickly, so those who
/// hoard room cannot shut it out.
pub(crate) struct Partials {
    most_bytes: usize,
    pub held: Mutex<Held>,
}

#[derive(Default)]
pub(crate) struct Held {
    pub by_age: BTreeMap<u64, (usize, Arc<Notify>)>,
    next: u64,
    pub bytes: usize,
}

/// One unfinished message, and its place in [`Partials`].
pub(crate) struct Partial<'a> {
    all: &'a Partials,
    age: u64,
    pub bytes: Vec<u8>,
}

impl Partials {
    pub fn new(most_bytes: usize) -> Self {
        Self { most_bytes, held: Mutex::default() }
    }

    /// The caller must drop the message once `evicted` is notified.
    pub fn begin(&self, evicted: &Arc<Notify>) -> Partial<'_> {
        let mut held = self.held.lock();
        let age = held.next;
        held.next += 1;
        held.by_age.insert(age, (0, evicted.clone()));
        Partial { all: self, age, bytes: Vec::new() }
    }
}

impl Partial<'_> {
    /// Call it before so many more bytes are added.
    pub fn make_room(&mut self, more: usize, limit: usize) -> io::Result<()> {
        if self.bytes.len() + more > limit {
            return Err(io::Error::other("sent a message over the length limit"));
        }
        let all = &mut *self.all.held.lock();
        if let Some((held, _)) = all.by_age.get_mut(&self.age) {
            *held += more;
            all.bytes += more;
        }
        while all.bytes > self.all.most_bytes
            && let Some((_, (held, evicted))) = all.by_age.pop_first()
        {
            all.bytes -= held;
            evicted.notify_one();
        }
        Ok(())
    }
}

impl Drop for Partial<'_> {
    fn drop(&mut self) {
        let mut all = self.all.held.lock();
        if let Some((held, _)) = all.by_age.remove(&self.age) {
            all.bytes -= held;
        }
    }
}
