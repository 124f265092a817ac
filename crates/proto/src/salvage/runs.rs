//! Sorts more than fits in memory: sorted runs go to a temporary file, and are merged from there.

use std::cmp::Ordering;
use std::io;
use std::marker::PhantomData;
use std::ops::Range;

use inquest_roster::{decode, encode};
use inquest_store::{Folder, Scratch};
use itertools::Itertools;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A merge holds this many items of each run.
const CHUNK_ITEMS: usize = 512;

pub(super) type Stream<T> = Box<dyn Iterator<Item = io::Result<T>> + Send>;

/// Where work goes that is too large for memory.
#[derive(Clone)]
pub(super) struct Workspace {
    pub folder: Folder,
    /// See [`Tuning::late_writes`](crate::Tuning::late_writes).
    pub max_writes: usize,
}

pub(super) struct Runs<T> {
    folder: Folder,
    /// Made with the first run. Nothing more is written after an error.
    file: Option<io::Result<Scratch>>,
    /// The chunks of each run.
    runs: Vec<Vec<Range<u64>>>,
    items: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned + Send + 'static> Runs<T> {
    pub fn new(folder: Folder) -> Self {
        Self { folder, file: None, runs: Vec::new(), items: PhantomData }
    }

    /// Takes a sorted run. If the disk fails, the merge says so.
    pub fn push(&mut self, run: &[T]) {
        let outcome = self.file.get_or_insert_with(|| Scratch::new(&self.folder));
        let Ok(file) = outcome else { return };
        match run.chunks(CHUNK_ITEMS).map(|chunk| file.append(&encode(chunk))).collect() {
            Ok(chunks) => self.runs.push(chunks),
            Err(error) => *outcome = Err(error),
        }
    }

    /// All items, with those of a `last` run. Equal ones come in the order of their runs. What follows
    /// an error is not whole.
    pub fn merge(self, last: Vec<T>, order: fn(&T, &T) -> Ordering) -> io::Result<Stream<T>> {
        let last: Stream<T> = Box::new(last.into_iter().map(Ok));
        let Some(file) = self.file.transpose()? else { return Ok(last) };
        let stored = self.runs.into_iter().map(|chunks| read_run(file.clone(), chunks));
        let numbered = |(number, run): (usize, Stream<T>)| run.map(move |item| (item, number));
        let runs = stored.chain([last]).enumerate().map(numbered);
        let merged = runs.kmerge_by(move |one, other| match (one, other) {
            ((Ok(one), first), (Ok(other), second)) => {
                order(one, other).then(first.cmp(second)).is_lt()
            }
            ((one, _), _) => one.is_err(),
        });
        Ok(Box::new(merged.map(|(item, _)| item)))
    }
}

fn read_run<T: DeserializeOwned + Send + 'static>(
    file: Scratch,
    chunks: Vec<Range<u64>>,
) -> Stream<T> {
    let read = move |chunk| decode::<Vec<T>>(&file.read(chunk)?).map_err(io::Error::other);
    Box::new(chunks.into_iter().map(read).flatten_ok())
}

#[cfg(test)]
mod tests {
    use inquest_store::MemoryDisk;

    use super::*;

    fn merged(disk: &MemoryDisk, before_merge: impl Fn()) -> io::Result<Vec<(u32, u32)>> {
        let (mut runs, run) = (Runs::new(disk.folder()), |it| (0..2_000).map(move |n| (n, it)));
        (0..3).for_each(|number| runs.push(&run(number).collect_vec()));
        before_merge();
        runs.merge(run(3).collect(), |one, other| one.0.cmp(&other.0))?.collect()
    }

    #[test]
    fn equal_items_keep_the_order_of_their_runs_and_no_file_is_left() {
        let disk = MemoryDisk::new(0);
        let all = (0..2_000).cartesian_product(0..4).collect_vec();
        assert_eq!(merged(&disk, || {}).unwrap(), all);
        assert!(disk.folder().list().unwrap().is_empty());
    }

    #[test]
    fn a_failing_disk_fails_the_merge() {
        for read in 0..12 {
            let disk = MemoryDisk::new(0);
            assert!(merged(&disk, || disk.fail_reads(read..read + 1)).is_err());
        }
        let disk = MemoryDisk::new(0);
        disk.set_full(true);
        assert!(merged(&disk, || disk.set_full(false)).is_err());
    }
}
