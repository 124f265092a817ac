//! Moves the old files of each log to the archive, the oldest first.
//!
//! A file is due once the sealed log has a later snapshot that is older than the roster's `hot`. Each keeper
//! then looks for a copy of it that passes its [check](check). The owner uploads one at once if there is none.
//! Each witness waits its turn, so a file is uploaded once unless an uploader fails or lies.

mod check;
mod proof;
mod retrieval;
mod search;
mod upkeep;
mod upload;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use inquest_check::Certified;
use inquest_log::{Head, Log};
use inquest_roster::{COPIES, NodeId, Rosters};
use inquest_store::LogStore;

use self::upload::Upload;
use crate::archive::{LogFolder, is_timeout};
use crate::copy::FileCopy;
use crate::{Archive, Reader};

/// A keeper gives each one ahead of it a quarter of `hot`, within these bounds, to show progress.
const TURN: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(300));
/// No uploader is waited for longer than this many turns, whatever progress it shows.
const MAX_TURNS: u32 = 12;
/// A keeper whose log ends this long before the seal is not waited for to upload.
const SILENT_MS: u64 = 20_000;
/// The pause after a failure doubles between these.
const PAUSE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(30));
/// The same for what costs a whole file's traffic: an upload that did not read back, or a file that had to stay.
const LONG_PAUSE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(6 * 3_600));
/// A copy is passed over once the store has failed so often to give it. A liar can make an object that always fails.
const MAX_FAILURES: u32 = 3;
/// After so many wrong copies of a file, a keeper reads only its own.
const MAX_WRONG_COPIES: usize = 8;
/// As for the refill of a disk, so that moving a long history leaves room on the link.
const BYTES_PER_MS: u64 = 32_000;

pub struct Archivist {
    me: NodeId,
    reader: Reader,
    logs: BTreeMap<NodeId, Progress>,
}

/// What the latest seal says about a log.
pub struct Duty<'a> {
    pub rosters: &'a Rosters,
    pub sealed: Option<Head>,
    /// Without it, an upload has no proof that it was sealed.
    pub seal: Option<&'a Certified>,
    /// How many keepers that run are to upload before this one.
    pub rank: u32,
    /// Whether the copy up to a head lacks no block that it should have.
    pub is_whole: &'a dyn Fn(&Head) -> bool,
}

impl<'a> Duty<'a> {
    /// That of `me` for the log of `owner`, by the last whole seal that it has had.
    pub fn of(
        (me, owner): (NodeId, NodeId),
        (seal, rosters): (Option<&'a Certified>, &'a Rosters),
        is_whole: &'a dyn Fn(&Head) -> bool,
    ) -> Self {
        let seal = seal.filter(|seal| !seal.seal().header.is_superseded(rosters));
        let sealed = seal.and_then(|it| it.row(owner)).map(|row| row.head.body);
        Self { rosters, sealed, seal, rank: seal.map_or(0, |seal| rank(me, owner, seal)), is_whole }
    }
}

/// The owner uploads first, since it has no block to rebuild.
fn rank(me: NodeId, owner: NodeId, seal: &Certified) -> u32 {
    let holders =
        seal.row(owner).into_iter().flat_map(|row| row.holders.iter().copied().take(COPIES));
    let runs = |&node: &NodeId| {
        seal.row(node).is_some_and(|row| seal.time().ms_since(row.head.body.closed) < SILENT_MS)
    };
    [owner].into_iter().chain(holders).take_while(|&node| node != me).filter(runs).count() as u32
}

/// How it stands with all logs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outlook {
    /// Why the last try for some log failed.
    pub trouble: Option<String>,
    /// Files that are due, and still on the disk.
    pub waiting_files: usize,
    /// Files of which a spot check has found no sound copy.
    pub damaged_files: usize,
    /// Whether a later seal would make a file due.
    pub wants_seal: bool,
}

#[derive(Default)]
struct Progress {
    /// The last sealed head that the copy had. One that has been released gets no later one.
    anchor: Option<Head>,
    /// The last file that is due by the anchor on the disk.
    saved_for: Option<u64>,
    retry: Backoff,
    moving: Option<Moving>,
    /// Files that have blocks which no copy can stand in for.
    staying: BTreeMap<u64, Backoff>,
    upkeep: upkeep::Upkeep,
    outlook: Outlook,
}

/// The file that is next to go.
struct Moving {
    file: u64,
    began: Instant,
    /// How many pieces others had uploaded, and when that last grew.
    seen: (usize, Instant),
    next_look: Instant,
    /// How often each copy has failed its check. [`MAX_FAILURES`] for one that is wrong.
    failures: BTreeMap<String, u32>,
    upload: Option<Upload>,
    next_upload: Backoff,
}

#[derive(Default)]
struct Backoff(Option<(Instant, Duration)>);

/// One log, for the length of one step.
struct Job<'a> {
    me: NodeId,
    archive: &'a Archive,
    reader: &'a Reader,
    rosters: &'a Rosters,
    folder: LogFolder,
    /// It has only what is on the disk.
    store: &'a LogStore,
    reaching: LogStore,
    seal: Option<&'a Certified>,
    now: Instant,
}

/// Who takes a log back from the archive for an operator: its witnesses, or its owner if it has none.
pub fn retrievers(owner: NodeId, rosters: &Rosters) -> Vec<NodeId> {
    let witnesses = Vec::from_iter(rosters.duties().witness_line(owner).take(COPIES));
    if witnesses.is_empty() { vec![owner] } else { witnesses }
}

impl Archivist {
    pub fn new(me: NodeId, reader: Reader) -> Self {
        Self { me, reader, logs: BTreeMap::new() }
    }

    /// Moves at most one file of the log, and sees to its upkeep. True if there may be more to do at once.
    pub fn tend(&mut self, store: &LogStore, duty: &Duty, now: Instant) -> bool {
        let reader = self.reader.under(duty.rosters.clone()).narrow();
        let job = Job { seal: duty.seal, ..Job::new(self.me, &reader, store, now) };
        let resumed = || Progress { anchor: store.sealed(), ..Progress::default() };
        let progress = self.logs.entry(store.owner()).or_insert_with(resumed);
        let mut held = [duty.sealed, progress.anchor].into_iter().flatten();
        progress.anchor = held.find(|head| store.has(head));
        let due = progress.due_files(&job);
        progress.save_anchor(store, due.last().copied());
        if !progress.retry.is_over(now) {
            return false;
        }
        let outcome = progress.step(&job, duty, &due);
        let trouble = outcome.as_ref().err().map(io::Error::to_string);
        match trouble {
            Some(_) => _ = progress.retry.lengthen(now, PAUSE),
            None => progress.retry = Backoff::default(),
        }
        progress.outlook.trouble = trouble;
        outcome.unwrap_or(false)
    }

    /// [Takes back](retrieval) what the archive has of these logs, and the copies lack. Their ends come first,
    /// since a recovery may not wait for the rest.
    pub fn retrieve(&mut self, stores: &[LogStore], rosters: &Rosters) -> io::Result<()> {
        let (reader, mut outcome) = (self.reader.under(rosters.clone()), Ok(()));
        let jobs = Vec::from_iter(
            stores.iter().map(|it| Job::new(self.me, &reader, it, reader.archive().now())),
        );
        self.logs.values_mut().for_each(|it| it.upkeep.forget_listing());
        for step in [Job::take_end, Job::take_holes] {
            for job in &jobs {
                match step(job) {
                    Err(error) if is_timeout(&error) => return Err(error),
                    taken => outcome = outcome.and(taken),
                }
            }
        }
        outcome
    }

    pub fn outlook(&self) -> Outlook {
        let spoiled =
            |it: &&Progress| it.moving.as_ref().is_some_and(|it| it.next_upload.0.is_some());
        let unread = self.logs.values().find(spoiled).map(|_| "an upload did not read back".into());
        let all = || self.logs.values().map(|progress| &progress.outlook);
        Outlook {
            trouble: all().find_map(|it| it.trouble.clone()).or(unread),
            waiting_files: all().map(|it| it.waiting_files).sum(),
            damaged_files: self.logs.values().map(|it| it.upkeep.damaged_files()).sum(),
            wants_seal: all().any(|it| it.wants_seal),
        }
    }
}

impl Progress {
    /// A disk that fills falls behind the seals. After a restart, its files must be due all the same.
    fn save_anchor(&mut self, store: &LogStore, last_due: Option<u64>) {
        if let Some(anchor) = self.anchor.filter(|_| last_due > self.saved_for) {
            // If the disk is full already, the earlier one has to do.
            let _ = store.keep_sealed(&anchor);
        }
        self.saved_for = last_due;
    }

    /// The oldest first.
    fn due_files(&mut self, job: &Job) -> Vec<u64> {
        let hot_ms = job.rosters.archive().map_or(u64::MAX, |it| it.hot_ms);
        let mut files = job.store.files();
        self.staying.retain(|file, _| files.contains(file));
        files.retain(|file| self.staying.get(file).is_none_or(|it| it.is_over(job.now)));
        let due_by = |head: Option<Head>| {
            let end = head.map_or(0, |head| job.due_until(&head, hot_ms));
            files.partition_point(|file| (file + 1) * job.store.file_blocks() <= end)
        };
        // The last file is never due, and mostly the first is too young.
        let tail = job.store.head().map(|tail| tail.body).filter(|tail| {
            let last = files
                .first()
                .and_then(|file| job.store.label((file + 1) * job.store.file_blocks() - 1));
            files.len() > 1
                && last.is_none_or(|it| tail.closed.ms_since(it.head.body.closed) >= hot_ms)
        });
        let (soon, due) = (due_by(tail), due_by(tail.and(self.anchor)));
        (self.outlook.waiting_files, self.outlook.wants_seal) = (due, soon > due);
        files[..due].to_vec()
    }

    fn step(&mut self, job: &Job, duty: &Duty, due: &[u64]) -> io::Result<bool> {
        self.moving.take_if(|moving| due.first() != Some(&moving.file));
        // Without a sealed head no file is due, and nothing expires.
        let anchor = self.anchor.or(job.store.head().map(|tail| tail.body)).unwrap_or(Head::EMPTY);
        let is_current = Some(anchor) == duty.sealed;
        // What cannot be read of one file holds up no other.
        let mended = self.upkeep.mend(job, &anchor);
        if mended.as_ref().is_err_and(is_timeout) {
            return mended;
        }
        // The floor must not rise over a block that a peer could still give.
        let may_go = |&&file: &&u64| {
            (file + 1) * job.store.file_blocks() <= job.store.floor() || (duty.is_whole)(&anchor)
        };
        let has_moved = match due.first().filter(may_go) {
            Some(&file) => self.move_file(job, &anchor, duty.rank, file)?,
            None => false,
        };
        self.upkeep.review(job, &anchor, is_current, self.outlook.trouble.is_some())?;
        Ok(mended? || has_moved)
    }

    /// True if it has got on.
    fn move_file(&mut self, job: &Job, anchor: &Head, rank: u32, file: u64) -> io::Result<bool> {
        let moving = self.moving.get_or_insert_with(|| Moving::new(file, job.now));
        if job.now < moving.next_look {
            return Ok(false);
        }
        let slots = job.store.slots(file)?;
        if slots.blocks().any(|number| job.provable(number, anchor).is_some()) {
            let Some(passed) = moving.find_copy(job, anchor, &slots)? else {
                return moving.upload_in_turn(job, anchor, rank, &slots);
            };
            if !passed.is_own {
                // The next try reads the whole copy again.
                upload::vouch(job, file, &passed).inspect_err(|_| {
                    moving.next_look = moving.next_upload.lengthen(job.now, LONG_PAUSE);
                })?;
            }
            match job.store.keep_stub(&passed.receipt, &passed.catalog) {
                // Only to delete the file makes room. Its stub is fetched afterwards.
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::StorageFull | ErrorKind::QuotaExceeded
                    ) =>
                {
                    job.store.keep_bare_stub(&passed.receipt.last)?;
                    self.upkeep.forget_listing();
                }
                outcome => outcome?,
            }
            if passed.has_all && job.store.drop_file(&slots)? {
                let log = job.rosters.latest().name(job.store.owner());
                tracing::info!(%log, file, "left a file of old blocks to the archive");
                self.moving = None;
                return Ok(true);
            }
        }
        self.staying.entry(file).or_default().lengthen(job.now, LONG_PAUSE);
        self.moving = None;
        Ok(true)
    }
}

impl Moving {
    fn new(file: u64, now: Instant) -> Self {
        let (failures, upload, next_upload) = Default::default();
        Self { file, began: now, seen: (0, now), next_look: now, failures, upload, next_upload }
    }

    fn find_copy(
        &mut self,
        job: &Job,
        anchor: &Head,
        slots: &inquest_store::Slots,
    ) -> io::Result<Option<check::Passed>> {
        // A store that is down fails here, which counts against no copy.
        let listed = FileCopy::listed(job.archive, &job.folder, self.file)?;
        if let Some(own) = self.upload.as_ref().and_then(Upload::finished) {
            let passed = job.check(own, anchor, slots);
            if passed.as_ref().is_ok_and(Option::is_some) {
                return passed;
            }
            if count(&mut self.failures, own, passed.is_err()) {
                self.upload = None;
                self.next_upload.lengthen(job.now, LONG_PAUSE);
            }
            return passed;
        }
        for copy in listed {
            let is_wrong = |failures: &&u32| **failures >= MAX_FAILURES;
            if self.failures.get(&copy.name).filter(is_wrong).is_some()
                || self.failures.len() >= MAX_WRONG_COPIES
            {
                continue;
            }
            let passed = job.check(&copy, anchor, slots);
            if passed.as_ref().is_ok_and(Option::is_some)
                || !count(&mut self.failures, &copy, passed.is_err())
            {
                return passed;
            }
        }
        Ok(None)
    }

    /// True if it has uploaded a copy.
    fn upload_in_turn(
        &mut self,
        job: &Job,
        anchor: &Head,
        rank: u32,
        slots: &inquest_store::Slots,
    ) -> io::Result<bool> {
        let hot = Duration::from_millis(job.rosters.archive().map_or(0, |it| it.hot_ms));
        let turn = (hot / 4).clamp(TURN.0, TURN.1);
        if self.upload.is_none() && rank > 0 {
            let pieces = job.archive.list(&job.folder.blocks(self.file))?.names.len();
            if pieces > self.seen.0 {
                self.seen = (pieces, job.now);
            }
            if job.now < self.seen.1.min(self.began + turn * MAX_TURNS) + turn * rank {
                self.next_look = job.now + turn / 32;
                return Ok(false);
            }
        }
        if !self.next_upload.is_over(job.now) {
            self.next_look = job.now + turn / 8;
            return Ok(false);
        }
        let upload = self.upload.get_or_insert_with(|| Upload::new(job, self.file));
        upload.go_on(job, anchor, slots).map(|()| true)
    }
}

/// Notes that a copy has not passed. Whether it is now given up.
fn count(failures: &mut BTreeMap<String, u32>, copy: &FileCopy, may_pass_later: bool) -> bool {
    let count = failures.entry(copy.name.clone()).or_default();
    *count += if may_pass_later { 1 } else { MAX_FAILURES };
    if *count >= MAX_FAILURES {
        tracing::warn!(
            "{:?} in the archive is not a sound copy; keeping the blocks",
            copy.catalog()
        );
    }
    *count >= MAX_FAILURES
}

impl<'a> Job<'a> {
    fn new(me: NodeId, reader: &'a Reader, store: &'a LogStore, now: Instant) -> Self {
        let (archive, rosters) = (reader.archive(), reader.rosters());
        let folder = LogFolder::of(store.owner(), rosters);
        let reaching = store.reaching(Some(Arc::new(reader.clone())));
        Self { me, archive, reader, rosters, folder, store, reaching, seal: None, now }
    }

    /// No block from this one on is due. A log keeps `hot_ms` of its own time, and the snapshot before that.
    fn due_until(&self, head: &Head, hot_ms: u64) -> u64 {
        let pages = self.store.in_passing();
        Log::new(head, &pages).oldest_needed(head.closed.minus_ms(hot_ms)).unwrap_or(0)
    }
}

impl Backoff {
    fn is_over(&self, now: Instant) -> bool {
        self.0.is_none_or(|(until, _)| until <= now)
    }

    /// Gives its end.
    fn lengthen(&mut self, now: Instant, (least, most): (Duration, Duration)) -> Instant {
        let pause = self.0.map_or(least, |(_, pause)| (pause * 2).min(most));
        self.0.insert((now + pause, pause)).0
    }
}

/// Makes a `transfer` of so many bytes take no less than [`BYTES_PER_MS`] allows.
fn paced<T>(transfer: impl FnOnce() -> io::Result<(T, usize)>) -> io::Result<T> {
    let began = Instant::now();
    let (outcome, bytes) = transfer()?;
    std::thread::sleep(
        Duration::from_millis(bytes as u64 / BYTES_PER_MS).saturating_sub(began.elapsed()),
    );
    Ok(outcome)
}
