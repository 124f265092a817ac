//! What a keeper does about the files that are in the archive already: it takes up those that it never had,
//! checks a block now and then, and lets them expire.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use inquest_log::{Head, Log};
use inquest_roster::Time;
use inquest_seal::expiry_ms;
use inquest_store::{Archived, SEGMENT_BLOCKS};
use rand::seq::IteratorRandom;

use super::Job;
use crate::archive::file_in;
use crate::copy::FileCopy;

/// It costs a request or two, and shows within this time that the store is down.
const SPOT_CHECK_EVERY: Duration = Duration::from_secs(120);
/// While a file is known to be damaged, so that its repair shows soon.
const RECHECK_EVERY: Duration = Duration::from_secs(10);
/// A gap that the archive lacks too is asked about again and again.
const SEARCH_EVERY: Duration = Duration::from_secs(10);
const STUBS_PER_STEP: usize = 16;

#[derive(Default)]
pub(super) struct Upkeep {
    /// The ends of the gaps that are yet to be looked for, and when the next search may be.
    sought: BTreeSet<u64>,
    next_search: Option<Instant>,
    /// Files that the archive has and this keeper has no stub for. None until it has looked.
    unlisted: Option<Vec<u64>>,
    next_spot_check: Option<Instant>,
    /// One block that could not be had, of each such file.
    damaged: BTreeSet<u64>,
    /// The cutoff that it has dealt with last, and the first file that it has kept.
    expired: (Time, u64),
}

impl Upkeep {
    pub fn damaged_files(&self) -> usize {
        self.damaged.len()
    }

    /// Brings the stubs in line with the log. True if there is more of that to do.
    pub fn mend(&mut self, job: &Job, anchor: &Head) -> io::Result<bool> {
        self.forget_other_history(job)?;
        self.sought.extend(job.store.take_sought());
        if !self.sought.is_empty() && self.next_search.is_none_or(|due| due <= job.now) {
            while let Some(&end) = self.sought.last() {
                if end > job.store.floor() && !self.adopt_gap(job, anchor, end)? {
                    job.store.note_lacking_in_archive(end);
                    self.next_search = Some(job.now + SEARCH_EVERY);
                }
                self.sought.pop_last();
            }
        }
        self.add_older_stubs(job, anchor)
    }

    /// Only a copy that `is_current` can tell which blocks of the sealed log have expired.
    pub fn review(
        &mut self,
        job: &Job,
        anchor: &Head,
        is_current: bool,
        has_failed: bool,
    ) -> io::Result<()> {
        let missed = job.reader.take_missed(job.store.owner());
        if has_failed
            || missed.is_some()
            || job.archive.hangs()
            || self.next_spot_check.is_none_or(|due| due <= job.now)
        {
            self.spot_check(job, missed)?;
            let pause = if self.damaged.is_empty() { SPOT_CHECK_EVERY } else { RECHECK_EVERY };
            self.next_spot_check = Some(job.now + pause);
        }
        if is_current { self.expire(job, anchor) } else { Ok(()) }
    }

    /// A recovery can take a log back to before blocks that were archived.
    fn forget_other_history(&mut self, job: &Job) -> io::Result<()> {
        let floor = job.store.archived_until();
        let Some(next) = job.store.label(floor).filter(|_| floor > 0) else { return Ok(()) };
        let stub = job.store.read_stub(floor / SEGMENT_BLOCKS - 1, |_| Some(()));
        if stub
            .is_some_and(|(it, ())| it.last.blocks == floor && it.last.root != next.previous.root)
        {
            job.store.forget_stubs()?;
        }
        Ok(())
    }

    /// Whether the archive has the block before `end`. Then the floor rises above it.
    fn adopt_gap(&mut self, job: &Job, anchor: &Head, end: u64) -> io::Result<bool> {
        let (wanted, hot_ms) = (end - 1, job.rosters.least_hot_ms().unwrap_or(u64::MAX));
        // The way to the snapshot may lead into the gap itself, so this goes by the first block after the file.
        let next = job.store.label(end.next_multiple_of(SEGMENT_BLOCKS));
        let is_old = next.is_some_and(|it| anchor.closed.ms_since(it.previous.closed) >= hot_ms)
            && job.due_until(anchor, 0) >= end.next_multiple_of(SEGMENT_BLOCKS);
        let is_adopted = is_old && adopt(job, anchor, wanted / SEGMENT_BLOCKS, Some(wanted))?;
        self.unlisted.take_if(|_| is_adopted);
        Ok(is_adopted)
    }

    /// Questions are answered without these, but with more requests. The newest lead to the others.
    fn add_older_stubs(&mut self, job: &Job, anchor: &Head) -> io::Result<bool> {
        if self.unlisted.as_ref().is_some_and(Vec::is_empty) {
            return Ok(false);
        }
        let (stubs, files) = (job.store.stubs(), job.store.files());
        let kept = job.store.expired_before() / SEGMENT_BLOCKS
            ..job.store.archived_until() / SEGMENT_BLOCKS;
        let is_unlisted =
            |it: &u64| kept.contains(it) && !stubs.contains_key(it) && !files.contains(it);
        let unlisted = match &mut self.unlisted {
            Some(unlisted) => unlisted,
            None if !kept.clone().any(|it| is_unlisted(&it)) => self.unlisted.insert(Vec::new()),
            None => {
                let names = job.archive.list_part(&job.folder.parts()[0])?;
                let files = BTreeSet::from_iter(names.iter().filter_map(|name| file_in(name)));
                self.unlisted.insert(files.into_iter().filter(is_unlisted).collect())
            }
        };
        for _ in 0..STUBS_PER_STEP {
            let Some(&file) = unlisted.last() else { break };
            if is_unlisted(&file) {
                adopt(job, anchor, file, None)?;
            }
            unlisted.pop();
        }
        Ok(!unlisted.is_empty())
    }

    /// Reads one archived block as a question would, and one that could not be had before. The first is
    /// drawn, unless a question has `missed` one.
    fn spot_check(&mut self, job: &Job, missed: Option<u64>) -> io::Result<()> {
        let (rng, stubs) = (&mut rand::rng(), job.store.stubs());
        // Another keeper may have let a file expire that this one has yet to.
        let age_ms = expiry_ms(&job.rosters.latest().timing);
        let cutoff = job.store.head().map_or(Time(0), |tail| tail.body.closed.minus_ms(age_ms));
        let is_kept = |file: &u64| stubs.get(file).is_some_and(|&it| it > cutoff);
        self.damaged.retain(|number| is_kept(&(number / SEGMENT_BLOCKS)));
        let file = stubs.keys().copied().filter(is_kept).choose(rng);
        let drawn = file.map(|file| file * SEGMENT_BLOCKS + rand::random_range(0..SEGMENT_BLOCKS));
        let drawn = missed.filter(|it| is_kept(&(it / SEGMENT_BLOCKS))).or(drawn);
        let is_listed = |&it: &u64| {
            job.store.read_stub(it / SEGMENT_BLOCKS, |catalog| catalog.frame(it)).is_some()
        };
        let numbers = Vec::from_iter(
            drawn.filter(is_listed).into_iter().chain(self.damaged.iter().copied().choose(rng)),
        );
        if numbers.is_empty() && job.store.owner() == job.me {
            job.archive.list(&job.folder.catalogs(job.store.floor() / SEGMENT_BLOCKS))?;
        }
        for number in numbers {
            let file = number / SEGMENT_BLOCKS;
            let is_sound = || job.reader.block(job.store, number).is_some();
            if !job.archive.hangs() && is_sound() {
                self.damaged.remove(&number);
                continue;
            }
            // A store that is down has lost nothing.
            job.archive.list(&job.folder.catalogs(file))?;
            let is_known = self.damaged.iter().any(|it| it / SEGMENT_BLOCKS == file);
            if !is_known && !is_sound() {
                let log = job.rosters.latest().name(job.store.owner());
                tracing::error!(%log, block = number, "the archive gives no sound copy of a block");
                self.damaged.insert(number);
            }
        }
        Ok(())
    }

    /// Deletes by the same rule as on the disk, and goes by the sealed log alone.
    fn expire(&mut self, job: &Job, anchor: &Head) -> io::Result<()> {
        let cutoff = job.store.expiry(expiry_ms(&job.rosters.latest().timing));
        let Some(cutoff) = cutoff.filter(|&it| it != self.expired.0) else { return Ok(()) };
        let has_old_stub = job.store.stubs().values().next().is_some_and(|&closed| closed < cutoff);
        if !has_old_stub && job.store.expired_before() / SEGMENT_BLOCKS <= self.expired.1 {
            self.expired.0 = cutoff;
            return Ok(());
        }
        // If that cannot be read, a later cutoff will do.
        let needed =
            Log::new(anchor, &job.reaching.in_passing()).oldest_needed(cutoff).unwrap_or(0);
        let first_kept = needed / SEGMENT_BLOCKS;
        if needed > job.store.expired_before() {
            job.store.expire(needed)?;
        }
        if first_kept > self.expired.1 {
            match delete_before(job, first_kept) {
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                    tracing::debug!("expiry is left to the store: {error}");
                }
                outcome => outcome?,
            }
        }
        self.expired = (cutoff, first_kept.max(self.expired.1));
        Ok(())
    }
}

/// Keeps a stub for the first copy of the file that passes a spot check. Whether there was one.
pub(super) fn adopt(job: &Job, anchor: &Head, file: u64, wanted: Option<u64>) -> io::Result<bool> {
    let mut outcome = Ok(false);
    for copy in FileCopy::listed(job.archive, &job.folder, file)? {
        match job.spot_check(&copy, anchor, wanted) {
            Ok(Some(passed)) => {
                return job.store.keep_stub(&passed.receipt, &passed.catalog).map(|()| true);
            }
            Ok(None) => {}
            Err(error) if error.kind() == ErrorKind::TimedOut => return Err(error),
            Err(error) => outcome = Err(error),
        }
    }
    outcome
}

fn delete_before(job: &Job, first_kept: u64) -> io::Result<()> {
    for part in job.folder.parts() {
        let names = job.archive.list_part(&part)?;
        let mut old = names.iter().filter(|name| file_in(name).is_some_and(|it| it < first_kept));
        old.try_for_each(|name| job.archive.delete(&format!("{part}/{name}")))?;
    }
    Ok(())
}
