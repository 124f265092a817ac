//! Keeps what a closed connection has left unread ahead of its successor's changes.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Weak};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::sync::watch;

use super::HANG_UP_POLL;

/// The connections that are still being read.
#[derive(Default)]
pub(super) struct Backlogs(Vec<Weak<Backlog>>);

struct Backlog {
    socket: OwnedFd,
    /// Only ever dropped.
    unread: watch::Sender<()>,
}

/// One connection's place among them. Drop it once its last batch has been submitted.
pub(super) struct Turn {
    own: Arc<Backlog>,
    earlier: Vec<Weak<Backlog>>,
}

impl Backlogs {
    pub fn add(&mut self, socket: impl AsFd) -> io::Result<Turn> {
        let socket = socket.as_fd().try_clone_to_owned()?;
        let own = Arc::new(Backlog { socket, unread: watch::Sender::new(()) });
        self.0.retain(|backlog| backlog.strong_count() > 0);
        let earlier = self.0.clone();
        self.0.push(Arc::downgrade(&own));
        Ok(Turn { own, earlier })
    }
}

impl Turn {
    /// The first call waits for each earlier connection whose application has hung up. One that has
    /// closed only its sending side may never read its replies, and so is not waited for.
    pub async fn wait(&mut self) {
        for backlog in std::mem::take(&mut self.earlier) {
            let closed = backlog.upgrade().filter(|backlog| backlog.has_hung_up());
            if let Some(mut unread) = closed.map(|backlog| backlog.unread.subscribe()) {
                let _dropped = unread.changed().await;
            }
        }
    }

    /// Ends once this connection's application has hung up.
    pub async fn hang_up(&self) {
        while !self.own.has_hung_up() {
            tokio::time::sleep(HANG_UP_POLL).await;
        }
    }
}

impl Backlog {
    fn has_hung_up(&self) -> bool {
        let mut sockets = [PollFd::new(&self.socket, PollFlags::empty())];
        poll(&mut sockets, Some(&Timespec::default())).is_ok()
            && sockets[0].revents().contains(PollFlags::HUP)
    }
}
