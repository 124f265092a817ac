//! One cluster's objects: their names, and how the store has been doing.
//!
//! | name, under `CLUSTER/LOG/` | content |
//! |---|---|
//! | `blocks/FILE/UPLOADER/NONCE.N` | piece `N` of the file's frames |
//! | `catalogs/FILE/KEEPER/NONCE` | a receipt that names such pieces, and their catalog |
//! | `seals/last` | the [anchor](crate::Anchor) of the log's owner |

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use inquest_roster::{NodeId, Rosters};
use parking_lot::Mutex;

use crate::{Objects, Version};

/// So much of the cluster's identity keeps clusters apart that share a URL.
const CLUSTER_BYTES: usize = 8;
/// A listing ends here, since a liar can add names without end. S3 gives so many in one request.
pub(crate) const MAX_LISTED: usize = 1_000;
/// The same for all files of a log.
const MAX_LISTED_IN_PART: usize = 1 << 15;
const OPENING: Duration = Duration::from_secs(4);

pub struct Archive {
    open: Box<dyn Fn() -> io::Result<Arc<dyn Objects>> + Send + Sync>,
    objects: Mutex<Option<Arc<dyn Objects>>>,
    /// Whether the last request has timed out.
    hangs: AtomicBool,
    pub traffic: Traffic,
}

#[derive(Default)]
pub struct Traffic {
    pub requests: AtomicU64,
    pub read_bytes: AtomicU64,
    pub written_bytes: AtomicU64,
}

impl Archive {
    /// Each request tries to `open` the store, until that works.
    pub fn new(open: impl Fn() -> io::Result<Arc<dyn Objects>> + Send + Sync + 'static) -> Self {
        Self {
            open: Box::new(open),
            objects: Mutex::default(),
            hangs: false.into(),
            traffic: Traffic::default(),
        }
    }

    /// If so, questions do without it until the [anchor](crate::Anchor) gets an answer.
    pub fn hangs(&self) -> bool {
        self.hangs.load(Relaxed)
    }

    /// Opening a folder on a mount that hangs may never end.
    fn opened(&self) -> io::Result<Arc<dyn Objects>> {
        let objects = &mut *self.objects.try_lock_for(OPENING).ok_or(ErrorKind::TimedOut)?;
        let opened = objects.clone().map_or_else(&self.open, Ok)?;
        Ok(objects.insert(opened).clone())
    }

    fn request<T>(&self, request: impl FnOnce(&dyn Objects) -> io::Result<T>) -> io::Result<T> {
        let outcome = self.opened().and_then(|objects| request(&*objects));
        self.traffic.requests.fetch_add(1, Relaxed);
        self.hangs
            .store(outcome.as_ref().is_err_and(|it| it.kind() == ErrorKind::TimedOut), Relaxed);
        outcome
    }

    pub(crate) fn create(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.traffic.written_bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.request(|it| it.create(name, bytes))
    }

    pub(crate) fn replace(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.traffic.written_bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.request(|it| it.replace(name, bytes))
    }

    pub(crate) fn read(
        &self,
        name: &str,
        version: &Version,
        range: Range<u64>,
    ) -> io::Result<(Bytes, Version)> {
        let found = self.request(|it| it.read(name, version, range))?;
        self.traffic.read_bytes.fetch_add(found.0.len() as u64, Relaxed);
        Ok(found)
    }

    /// The rest of each name, as in the next two.
    pub(crate) fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.request(|it| it.list(folder, MAX_LISTED)).map(|names| within(folder, &names))
    }

    /// For one of [`LogFolder::parts`].
    pub(crate) fn list_part(&self, part: &str) -> io::Result<Vec<String>> {
        self.request(|it| it.list(part, MAX_LISTED_IN_PART)).map(|names| within(part, &names))
    }

    pub(crate) fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        self.request(|it| it.folders(folder)).map(|names| within(folder, &names))
    }

    pub(crate) fn delete(&self, name: &str) -> io::Result<()> {
        self.request(|it| it.delete(name))
    }
}

fn within(folder: &str, names: &[String]) -> Vec<String> {
    let rest = |name: &String| Some(name.strip_prefix(folder)?.strip_prefix('/')?.to_owned());
    names.iter().filter_map(rest).collect()
}

pub fn cluster_folder(rosters: &Rosters) -> String {
    hex::encode(&rosters.cluster().0[..CLUSTER_BYTES])
}

/// The folder of one log.
#[derive(Clone)]
pub(crate) struct LogFolder(String);

impl LogFolder {
    pub fn of(owner: NodeId, rosters: &Rosters) -> Self {
        Self(format!("{}/{}", cluster_folder(rosters), rosters.latest().name(owner)))
    }

    /// Those of all catalogs, and of all blocks.
    pub fn parts(&self) -> [String; 2] {
        ["catalogs", "blocks"].map(|part| format!("{}/{part}", self.0))
    }

    pub fn seals(&self) -> String {
        format!("{}/seals", self.0)
    }

    pub fn catalogs(&self, file: u64) -> String {
        format!("{}/catalogs/{file:08}", self.0)
    }

    pub fn blocks(&self, file: u64) -> String {
        format!("{}/blocks/{file:08}", self.0)
    }
}

/// Of a name in one of [`LogFolder::parts`].
pub(crate) fn file_in(name: &str) -> Option<u64> {
    name.split_once('/')?.0.parse().ok()
}
