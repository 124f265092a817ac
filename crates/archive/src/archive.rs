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
use std::time::{Duration, Instant};

use bytes::Bytes;
use inquest_roster::{NodeId, Rosters};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::{Found, Listing, Objects, Version};

/// So much of the cluster's identity keeps clusters apart that share a URL.
const CLUSTER_BYTES: usize = 8;
/// A listing ends here, since a liar can add names without end. S3 gives so many in one request.
const MAX_LISTED: usize = 1_000;
/// The same for all files of a log.
const MAX_LISTED_IN_PART: usize = 1 << 16;
const OPENING: Duration = Duration::from_secs(4);

pub struct Archive {
    open: Box<dyn Fn() -> io::Result<Arc<dyn Objects>> + Send + Sync>,
    objects: Mutex<Option<Arc<dyn Objects>>>,
    /// Whether the last read or listing has timed out.
    hangs: AtomicBool,
    pub traffic: Traffic,
    random: Mutex<StdRng>,
    clock: Box<dyn Fn() -> Instant + Send + Sync>,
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
            random: StdRng::from_rng(&mut rand::rng()).into(),
            clock: Box::new(Instant::now),
        }
    }

    /// For a run that is to repeat exactly. Its names can be foreseen.
    pub fn simulated(self, seed: u64, clock: impl Fn() -> Instant + Send + Sync + 'static) -> Self {
        Self { random: StdRng::seed_from_u64(seed).into(), clock: Box::new(clock), ..self }
    }

    pub(crate) fn now(&self) -> Instant {
        (self.clock)()
    }

    pub(crate) fn random(&self) -> StdRng {
        StdRng::from_rng(&mut *self.random.lock())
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
        self.traffic.requests.fetch_add(1, Relaxed);
        self.opened().and_then(|objects| request(&*objects))
    }

    /// A store that is slow to take uploads may still serve questions, so only these tell whether it hangs.
    fn look<T>(&self, request: impl FnOnce(&dyn Objects) -> io::Result<T>) -> io::Result<T> {
        let outcome = self.request(request);
        self.hangs.store(outcome.as_ref().is_err_and(is_timeout), Relaxed);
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
    ) -> io::Result<Found<(Bytes, Version)>> {
        let found = self.look(|it| it.read(name, version, range))?;
        if let Found::There((bytes, _)) = &found {
            self.traffic.read_bytes.fetch_add(bytes.len() as u64, Relaxed);
        }
        Ok(found)
    }

    /// The rest of each name, as in the next one.
    pub(crate) fn list(&self, folder: &str) -> io::Result<Listing> {
        self.look(|it| it.list(folder, MAX_LISTED))
    }

    /// The names in a folder that is `depth` levels above those of single nodes. No node's names crowd out
    /// another's, so only those of a node that has very many in one folder can be missing.
    pub(crate) fn list_all(&self, folder: &str, depth: u32) -> io::Result<Vec<String>> {
        let most = if depth > 1 { MAX_LISTED_IN_PART } else { MAX_LISTED };
        let all = self.look(|it| it.list(folder, most))?;
        if !all.is_cut || depth == 0 {
            return Ok(all.names);
        }
        let (folders, mut names) = (self.look(|it| it.folders(folder, most))?, Vec::new());
        if folders.is_cut {
            return Err(io::Error::other(format!("{folder} has too many folders to search")));
        }
        for within in folders.names {
            let own = self.list_all(&format!("{folder}/{within}"), depth - 1)?;
            names.extend(own.iter().map(|name| format!("{within}/{name}")));
        }
        Ok(names)
    }

    pub(crate) fn delete(&self, name: &str) -> io::Result<()> {
        self.request(|it| it.delete(name))
    }
}

pub(crate) fn is_timeout(error: &io::Error) -> bool {
    error.kind() == ErrorKind::TimedOut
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
    let file = name.split_once('/')?.0;
    // The policy lets a liar put any eight characters there, and so could lead into another's folder.
    (file.len() == 8 && file.bytes().all(|it| it.is_ascii_digit())).then(|| file.parse().ok())?
}
