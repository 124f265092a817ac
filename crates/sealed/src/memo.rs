//! Results that outlast one try at a verdict, and that an asker's questions share.

use std::any::{Any, TypeId};
use std::sync::{Arc, OnceLock};

use inquest_roster::Hash;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

const MAX_BYTES: u64 = 1 << 30;
const EXPECTED_ITEMS: usize = 1 << 8;

type Key = (TypeId, Hash);
/// With the memory that it takes.
type Kept = (Arc<dyn Any + Send + Sync>, usize);

/// The results of pure functions, each under its type and a hash of all that it depends on. Any may be
/// forgotten. Clones share them.
///
/// A result that is taken from here reads no page and counts no work. So compute it from findings that
/// the caller has asked for in any case, and keep in it the work that limits must see.
#[derive(Clone, Default)]
pub struct Memo(Arc<OnceLock<Cache<Key, Kept, ByMemory>>>);

#[derive(Clone)]
struct ByMemory;

impl Memo {
    pub fn get<T: Any + Send + Sync>(&self, inputs: Hash) -> Option<Arc<T>> {
        self.0.get()?.get(&(TypeId::of::<T>(), inputs))?.0.downcast().ok()
    }

    /// `bytes` is about the memory that `result` takes.
    pub fn keep<T: Any + Send + Sync>(&self, inputs: Hash, result: T, bytes: usize) -> Arc<T> {
        let cache =
            self.0.get_or_init(|| Cache::with_weighter(EXPECTED_ITEMS, MAX_BYTES, ByMemory));
        let result = Arc::new(result);
        cache.insert((TypeId::of::<T>(), inputs), (result.clone(), bytes));
        result
    }
}

impl std::fmt::Debug for Memo {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Memo")
    }
}

impl Weighter<Key, Kept> for ByMemory {
    fn weight(&self, _: &Key, (_, bytes): &Kept) -> u64 {
        (size_of::<(Key, Kept)>() + bytes) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_result_is_found_only_by_its_type_and_inputs() {
        let (memo, [one, other]) = (Memo::default(), [1, 2].map(|it| Hash([it; 32])));
        memo.clone().keep(one, 7u32, 4);
        assert_eq!(memo.get::<u32>(one).as_deref(), Some(&7));
        assert!(memo.get::<u32>(other).is_none() && memo.get::<u64>(one).is_none());
    }
}
