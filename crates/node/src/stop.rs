//! Ending a node, and learning that it has ended.

use std::sync::Arc;

use tokio::sync::watch;

use crate::app::Writes;
use crate::inboxes::Inboxes;

/// `Ok` if the node was told to stop, otherwise why it had to.
type Outcome = Result<(), String>;

#[derive(Clone)]
pub(crate) struct Stopper {
    outcome: watch::Sender<Option<Outcome>>,
    inboxes: Arc<Inboxes>,
    writes: Arc<Writes>,
}

#[derive(Clone)]
pub(crate) struct Stopped(watch::Receiver<Option<Outcome>>);

impl Stopper {
    pub fn new(inboxes: Arc<Inboxes>, writes: Arc<Writes>) -> Self {
        Self { outcome: Default::default(), inboxes, writes }
    }

    /// Ends every thread. The first outcome stands.
    pub fn stop(&self, outcome: Outcome) {
        self.outcome.send_modify(|first| _ = first.get_or_insert(outcome));
        self.inboxes.close();
        self.writes.close();
    }

    pub fn outcome(&self) -> Option<Outcome> {
        self.outcome.borrow().clone()
    }

    pub fn stopped(&self) -> Stopped {
        Stopped(self.outcome.subscribe())
    }
}

impl Stopped {
    pub async fn wait(&mut self) {
        let _ = self.0.wait_for(Option::is_some).await;
    }
}
