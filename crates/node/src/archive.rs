//! The threads that wait for the archive, so that no other does. None runs until the roster names one.

use std::borrow::Cow;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use inquest_archive::{
    Anchor, Archive, Archivist, Duty, Objects, Outlook, Place, Reader, retrievers,
};
use inquest_log::{Head, Packed, PageId};
use inquest_net::ArchiveReport;
use inquest_proto::Input;
use inquest_proto::copies::Wholeness;
use inquest_store::{Archived, LogStore, SignedBlock};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::RequestHandler;
use crate::monitor::Page;
use crate::start::host;
use crate::stop::Stopper;

const REST: Duration = Duration::from_secs(1);
/// A whole seal is large.
const SEAL_EVERY: Duration = Duration::from_secs(10);
/// How many calls wait for the store at once.
const MAX_READERS: usize = 16;
const MAX_TROUBLE_CHARS: usize = 300;

/// Opens the store at a URL.
pub type OpenArchive = Arc<dyn Fn(&str) -> io::Result<Arc<dyn Objects>> + Send + Sync>;

/// With the `AWS_` variables of this process.
pub fn open_archive(url: &str) -> io::Result<Arc<dyn Objects>> {
    url.parse::<Place>().map_err(io::Error::other)?.open(&|name| std::env::var(name).ok())
}

/// What the archivist publishes.
pub(crate) struct Archiving {
    reader: Mutex<Option<Reader>>,
    outlook: Mutex<Outlook>,
    anchor_trouble: Mutex<Option<String>>,
    retrieval: Mutex<Retrieval>,
    readers: Arc<Semaphore>,
}

/// By the number that an operator's command has drawn.
#[derive(Default)]
struct Retrieval {
    wanted: Option<u64>,
    last: Option<(u64, Result<(), String>)>,
}

impl Default for Archiving {
    fn default() -> Self {
        let (reader, outlook, anchor_trouble, retrieval) = Default::default();
        let readers = Arc::new(Semaphore::new(MAX_READERS));
        Self { reader, outlook, anchor_trouble, retrieval, readers }
    }
}

impl Archiving {
    pub fn report(&self) -> ArchiveReport {
        let Outlook { trouble, waiting_files, damaged_files, .. } = self.outlook.lock().clone();
        let hangs = self.reader.lock().as_ref().is_some_and(|it| it.archive().hangs());
        let trouble = trouble.or(self.anchor_trouble.lock().clone());
        ArchiveReport {
            trouble: trouble.or(hangs.then(|| "it does not answer".into())).map(|it| brief(&it)),
            waiting_files: waiting_files as u64,
            damaged_files: damaged_files as u64,
        }
    }

    /// See [`Request::Retrieve`](inquest_net::Request::Retrieve).
    pub fn retrieve(&self, number: u64) -> Option<Result<(), String>> {
        if self.reader.lock().is_none() {
            return Some(Err("its roster names no archive; run `inquest roster push`".into()));
        }
        let Retrieval { wanted, last } = &mut *self.retrieval.lock();
        let outcome = last.clone().filter(|it| it.0 == number).map(|it| it.1);
        if outcome.is_none() {
            wanted.get_or_insert(number);
        }
        outcome
    }

    pub fn measure(&self, page: &mut Page) {
        let Some(reader) = self.reader.lock().clone() else { return };
        let (report, archive) = (self.report(), reader.archive());
        let is_up = report.trouble.is_none();
        page.add("archive_up", "1 if the archive takes and gives what it should", u8::from(is_up));
        page.add(
            "archive_waiting_files",
            "Files that are due, and still on this disk",
            report.waiting_files,
        );
        page.add(
            "archive_damaged_files",
            "Archived files with no sound copy",
            report.damaged_files,
        );
        let traffic = &archive.traffic;
        page.add(
            "archive_requests_total",
            "Requests to the archive",
            traffic.requests.load(Relaxed),
        );
        page.add(
            "archive_read_bytes_total",
            "Bytes read from it",
            traffic.read_bytes.load(Relaxed),
        );
        page.add(
            "archive_written_bytes_total",
            "Bytes sent to it",
            traffic.written_bytes.load(Relaxed),
        );
    }
}

/// Starts the threads for each URL that the roster comes to name. They end with the node, or with the next URL.
/// The first can be read from as soon as this returns.
pub(crate) fn follow_roster(handler: RequestHandler, open: OpenArchive, stopper: Stopper) {
    let (runtime, mut clusters, mut url) =
        (handler.runtime.clone(), handler.board.cluster.subscribe(), None);
    let mut follow = move || {
        let named = url_of(&handler);
        let Some(new) = named.clone().filter(|_| std::mem::replace(&mut url, named) != url) else {
            return;
        };
        let (open, named) = (open.clone(), new.clone());
        let archive = Arc::new(Archive::new(move || open(&named)));
        let reader = Reader::new(archive, handler.cluster().rosters().clone());
        *handler.board.archiving.reader.lock() = Some(reader.clone());
        for (name, work) in [("archive", keep_archiving as Work), ("anchor", keep_anchoring)] {
            let (handler, reader, url, ends) =
                (handler.clone(), reader.clone(), new.clone(), stopper.clone());
            let work = move || {
                let goes_on =
                    || ends.outcome().is_none() && url_of(&handler).as_ref() == Some(&url);
                if catch_unwind(AssertUnwindSafe(|| work(&handler, reader, &goes_on))).is_err() {
                    ends.stop(Err(format!("the {name} thread panicked")));
                }
            };
            if let Err(error) = thread::Builder::new().name(name.into()).spawn(work) {
                stopper.stop(Err(format!("cannot start a thread: {error}")));
            }
        }
    };
    follow();
    runtime.spawn(async move {
        while clusters.changed().await.is_ok() {
            follow();
        }
    });
}

type Work = fn(&RequestHandler, Reader, &dyn Fn() -> bool);

fn url_of(handler: &RequestHandler) -> Option<String> {
    Some(handler.cluster().rosters().archive()?.url.clone())
}

fn keep_archiving(handler: &RequestHandler, reader: Reader, goes_on: &dyn Fn() -> bool) {
    // The anchor opens the store meanwhile, so that the thread for its sockets does not give way too.
    thread::sleep(REST);
    host::give_way();
    let (board, mut next_seal) = (&handler.board, Instant::now());
    let mut archivist = Archivist::new(board.me, reader.clone());
    while goes_on() {
        let mut has_more = false;
        handler.shelf.set_archive(Arc::new(reader.under(handler.cluster().rosters().clone())));
        for store in handler.shelf.logs().iter().take_while(|_| goes_on()) {
            retrieve_if_wanted(handler, &mut archivist);
            has_more |= tend(handler, &mut archivist, store);
            let outlook = archivist.outlook();
            let before = std::mem::replace(&mut *board.archiving.outlook.lock(), outlook.clone());
            match (before.trouble, outlook.trouble) {
                (None, Some(why)) => {
                    tracing::error!("the archive fails, so old blocks stay here: {why}")
                }
                (Some(_), None) => tracing::info!("the archive works again"),
                _ => {}
            }
            if outlook.wants_seal && next_seal <= Instant::now() {
                next_seal = Instant::now() + SEAL_EVERY;
                handler.inboxes.tell(&Input::WantSeal);
            }
        }
        reader.age();
        if !has_more {
            thread::sleep(REST);
        }
    }
}

/// A starting notary listens for 3 s before it votes, which is time enough unless the store is down.
fn keep_anchoring(handler: &RequestHandler, reader: Reader, goes_on: &dyn Fn() -> bool) {
    let board = &handler.board;
    let mut anchor = Anchor::new(board.me, reader.archive().clone());
    while goes_on() {
        let seen = board.seen.lock().clone();
        let tell = |found| handler.inboxes.tell(&Input::Archived(found));
        let trouble = anchor.tend(seen.as_ref(), handler.cluster().rosters(), tell).err();
        let trouble = trouble.map(|it| it.to_string());
        let before =
            std::mem::replace(&mut *board.archiving.anchor_trouble.lock(), trouble.clone());
        if let (None, Some(why)) = (before, trouble) {
            tracing::error!("the archive fails to keep the seals: {why}");
        }
        thread::sleep(REST);
    }
}

/// For the logs that it witnesses, and for its own if that has no witness.
fn retrieve_if_wanted(handler: &RequestHandler, archivist: &mut Archivist) {
    let (me, retrieval) = (handler.board.me, &handler.board.archiving.retrieval);
    let Some(number) = retrieval.lock().wanted else { return };
    let cluster = handler.cluster();
    let owners = cluster.roster().members().map(|it| it.0);
    let owners = owners.filter(|&owner| retrievers(owner, cluster.rosters()).contains(&me));
    let stores = owners.map(|owner| handler.shelf.log(owner)).collect::<io::Result<Vec<_>>>();
    let outcome = stores.and_then(|stores| archivist.retrieve(&stores, cluster.rosters()));
    let last = Some((number, outcome.map_err(|it| brief(&it.to_string()))));
    *retrieval.lock() = Retrieval { wanted: None, last };
}

fn brief(trouble: &str) -> String {
    trouble.chars().take(MAX_TROUBLE_CHARS).collect()
}

fn tend(handler: &RequestHandler, archivist: &mut Archivist, store: &LogStore) -> bool {
    let (cluster, owner) = (handler.cluster(), store.owner());
    let seal = handler.board.seal.borrow().clone();
    let is_whole = |head: &Head| handler.wholeness(owner, head) == Wholeness::Whole;
    let duty = Duty::of((handler.board.me, owner), (seal.as_ref(), cluster.rosters()), &is_whole);
    archivist.tend(store, &duty, Instant::now())
}

/// Gives no archived page, and notes whether one was asked for.
#[derive(Default)]
pub(crate) struct Need(AtomicBool);

impl Archived for Need {
    fn page(
        &self,
        _: &LogStore,
        _: PageId,
        _: &dyn Fn() -> bool,
        _: &mut dyn FnMut(Packed) -> bool,
    ) {
        self.0.store(true, Relaxed);
    }

    fn block(&self, _: &LogStore, _: u64) -> Option<SignedBlock> {
        self.0.store(true, Relaxed);
        None
    }
}

impl RequestHandler {
    /// A handler that answers from the disk alone.
    pub(crate) fn noting_need(&self) -> (Cow<'_, Self>, Arc<Need>) {
        let need = Arc::new(Need::default());
        match self.board.archiving.reader.lock().is_some() {
            true => (
                Cow::Owned(Self { shelf: self.shelf.reaching(need.clone()), ..self.clone() }),
                need,
            ),
            false => (Cow::Borrowed(self), need),
        }
    }

    /// A handler that waits for the archive, if that was needed and is worth a try.
    pub(crate) fn meeting(&self, need: &Need) -> Option<Self> {
        let reader = need.0.load(Relaxed).then(|| self.board.archiving.reader.lock().clone())??;
        let reader =
            (!reader.archive().hangs()).then(|| reader.under(self.cluster().rosters().clone()))?;
        Some(Self { shelf: self.shelf.reaching(Arc::new(reader)), ..self.clone() })
    }

    /// Runs `job` on a thread of its own, in its turn.
    pub(crate) fn aside(self, job: impl FnOnce(&Self) + Send + 'static) {
        self.runtime.clone().spawn(async move {
            let turn = self.board.archiving.readers.clone().acquire_owned().await;
            let work = move || {
                let _alone =
                    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build();
                job(&self);
                drop(turn);
            };
            if let Err(error) = thread::Builder::new().name("serving".into()).spawn(work) {
                tracing::error!("cannot start a thread: {error}");
            }
        });
    }
}
