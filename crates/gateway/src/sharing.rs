//! One walk for all who ask the same thing at once.

use std::collections::HashMap;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, WeakShared};
use inquest_query::Stage;
use parking_lot::Mutex;

/// Work in progress, by key. It goes on for as long as anybody awaits it.
pub(crate) struct Sharing<T>(Arc<Mutex<ByKey<T>>>);

type ByKey<T> = HashMap<Vec<u8>, (WeakShared<Work<T>>, Progress)>;

/// Where work says how far it has got.
pub(crate) type Progress = Arc<Mutex<Stage>>;

type Work<T> = BoxFuture<'static, T>;

/// Takes an entry out when its work ends or is dropped.
struct Listed<T>(Sharing<T>, Vec<u8>);

impl<T> Default for Sharing<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: Clone + Send + Sync + 'static> Sharing<T> {
    /// The work that is going on under `key`, or else `work`.
    pub fn join<F: Future<Output = T> + Send + 'static>(
        &self,
        key: Vec<u8>,
        work: impl FnOnce(Progress) -> F,
    ) -> Shared<Work<T>> {
        let mut all = self.0.lock();
        if let Some(going) = all.get(&key).and_then(|(weak, _)| weak.upgrade()) {
            return going;
        }
        let (listed, progress) = (Listed(Self(self.0.clone()), key.clone()), Progress::default());
        let work = work(progress.clone());
        let going = async move { (work.await, listed).0 }.boxed().shared();
        all.extend(going.downgrade().map(|weak| (key, (weak, progress))));
        going
    }

    /// None unless work is going on under `key`.
    pub fn stage(&self, key: &[u8]) -> Option<Stage> {
        Some(*self.0.lock().get(key)?.1.lock())
    }
}

impl<T> Drop for Listed<T> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn work_is_shared_until_it_ends_or_everybody_leaves() {
        let sharing = Sharing::default();
        let ask = |key, result: u8| sharing.join(vec![key], |_| async move { result });
        let (first, second, other) = (ask(0, 1), ask(0, 2), ask(9, 3));
        drop(first);
        assert_eq!((second.await, other.await), (1, 3));
        drop(ask(0, 4));
        assert_eq!(ask(0, 5).await, 5);
        assert!(sharing.0.lock().is_empty());
    }

    #[tokio::test]
    async fn the_stage_of_work_is_known_while_it_goes_on() {
        let sharing = Sharing::default();
        let mut work = sharing.join(vec![0], async |progress| {
            progress.lock().checks = 7;
            tokio::task::yield_now().await;
        });
        assert!((&mut work).now_or_never().is_none());
        assert_eq!([0, 1].map(|key| Some(sharing.stage(&[key])?.checks)), [Some(7), None]);
        work.await;
        assert!(sharing.stage(&[0]).is_none());
    }
}
