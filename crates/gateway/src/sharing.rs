//! One walk for all who ask the same thing at once.

use std::collections::HashMap;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;

/// Work in progress, by key. It goes on for as long as anybody awaits it.
pub(crate) struct Sharing<T>(Arc<Mutex<ByKey<T>>>);

type ByKey<T> = HashMap<Vec<u8>, WeakShared<Work<T>>>;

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
    pub fn join(
        &self,
        key: Vec<u8>,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Shared<Work<T>> {
        let mut all = self.0.lock();
        if let Some(going) = all.get(&key).and_then(WeakShared::upgrade) {
            return going;
        }
        let listed = Listed(Self(self.0.clone()), key.clone());
        let going = async move { (work.await, listed).0 }.boxed().shared();
        all.extend(going.downgrade().map(|weak| (key, weak)));
        going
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
        let ask = |key, result: u8| sharing.join(vec![key], async move { result });
        let (first, second, other) = (ask(0, 1), ask(0, 2), ask(9, 3));
        drop(first);
        assert_eq!((second.await, other.await), (1, 3));
        drop(ask(0, 4));
        assert_eq!(ask(0, 5).await, 5);
        assert!(sharing.0.lock().is_empty());
    }
}
