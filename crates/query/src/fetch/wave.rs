//! Whether a late reply is the fault of its node.
//!
//! While most of the calls that a question has out are unanswered, the cause is the asker, the gateway or the
//! network, and to ask twice would add to it. Nor would the question end any sooner.

use tokio::sync::watch;

/// So few calls may all be late by chance.
const FEW: usize = 8;

/// One question's jobs that wait for a reply. Clones count together.
#[derive(Clone, Default)]
pub(super) struct Wave(watch::Sender<Count>);

#[derive(Default)]
struct Count {
    out: usize,
    /// The most since only a few were out.
    most: usize,
}

/// Counts as out until it is dropped.
pub(super) struct Out<'a>(&'a Wave);

impl Wave {
    pub fn join(&self) -> Out<'_> {
        self.change(|out| out + 1);
        Out(self)
    }

    pub fn is_mostly_back(&self) -> bool {
        self.0.borrow().is_mostly_back()
    }

    pub async fn mostly_back(&self) {
        let _never_closed = self.0.subscribe().wait_for(Count::is_mostly_back).await.is_ok();
    }

    fn change(&self, to: fn(usize) -> usize) {
        self.0.send_if_modified(|count| {
            let was_back = count.is_mostly_back();
            count.out = to(count.out);
            count.most = if count.out <= FEW { count.out } else { count.most.max(count.out) };
            count.is_mostly_back() && !was_back
        });
    }
}

impl Count {
    fn is_mostly_back(&self) -> bool {
        self.out <= FEW.max(self.most / 2)
    }
}

impl Drop for Out<'_> {
    fn drop(&mut self) {
        self.0.change(|out| out - 1);
    }
}
