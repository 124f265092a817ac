//! Ending a node, and learning that it has ended.

use std::cell::OnceCell;
use std::panic;
use std::sync::{Arc, Once};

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

thread_local! {
    /// The node that a panic on this thread ends.
    static AT_STAKE: OnceCell<Stopper> = const { OnceCell::new() };
}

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

    /// For a thread of tokio, which catches a task's panic and runs on without that task.
    pub fn stop_if_this_thread_panics(&self) {
        static HOOK: Once = Once::new();
        HOOK.call_once(|| {
            let report = panic::take_hook();
            panic::set_hook(Box::new(move |panic| {
                report(panic);
                if let Some(stopper) = Self::of_this_thread() {
                    // This thread may hold a lock that stopping takes.
                    let stop = move || stopper.stop(Err("a network task panicked".into()));
                    if std::thread::Builder::new().spawn(stop).is_err() {
                        std::process::abort();
                    }
                }
            }));
        });
        AT_STAKE.with(|it| _ = it.set(self.clone()));
    }

    pub fn of_this_thread() -> Option<Self> {
        AT_STAKE.try_with(|it| it.get().cloned()).ok()?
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::start::Network;

    #[test]
    fn a_task_that_panics_stops_the_node() {
        let stopper = Stopper::new(Arc::default(), Arc::new(Writes::new()));
        let (network, mut stopped) =
            (Network::of("test", Some(stopper.clone())).unwrap(), stopper.stopped());
        network.handle().spawn(async { panic!("a bug") });
        let waited = async { tokio::time::timeout(Duration::from_secs(60), stopped.wait()).await };
        network.handle().block_on(waited).unwrap();
        assert_eq!(stopper.outcome(), Some(Err("a network task panicked".into())));
    }
}
