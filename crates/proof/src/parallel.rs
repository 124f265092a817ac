//! Loops over the vertices of a large answer, on several cores.

use rayon::prelude::*;

/// How many items a core takes at least.
const RUN: usize = 1024;

pub fn map<T: Sync, U: Send>(items: &[T], each: impl Fn(usize, &T) -> U + Sync) -> Vec<U> {
    let each = |(at, item)| each(at, item);
    if items.len() < RUN {
        items.iter().enumerate().map(each).collect()
    } else {
        items.par_iter().enumerate().with_min_len(RUN).map(each).collect()
    }
}
