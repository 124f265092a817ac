//! What a keeper does about the files that are in the archive already: it takes up those that it never had,
//! checks a block now and then, and lets them expire.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use inquest_log::{Head, Log};
use inquest_roster::{Doubt, Time};
use inquest_seal::expiry_ms;
use inquest_store::Archived;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::retrieval::Occasion;
use super::{Backoff, Job, retrievers};
use crate::archive::file_in;
use crate::copy::FileCopy;

/// It costs a request or two, and shows within this time that the store is down.
const SPOT_CHECK_EVERY: Duration = Duration::from_secs(120);
/// While a file is known to be damaged, so that its repair shows soon.
const RECHECK_EVERY: Duration = Duration::from_secs(10);
/// A gap that the archive lacks too is asked about again and again.
const SEARCH_EVERY: Duration = Duration::from_secs(10);
/// So is the time of a doubt, but ever more seldom. A store may have left objects out, or given wrong bytes.
const SEARCH_DOUBT_EVERY: (Duration, Duration) = (SEARCH_EVERY, Duration::from_secs(86_400));
const STUBS_PER_STEP: usize = 16;

#[derive(Default)]
pub(super) struct Upkeep {
    /// The ends of the gaps that are yet to be looked for, and when the next search may be.
    sought: BTreeSet<u64>,
    next_search: Option<Instant>,
    /// Files that the archive has and this keeper has no stub for. None until it has looked.
    unlisted: Option<Vec<u64>>,
    /// The doubts for whose time the archive has been searched, in this run.
    searched: BTreeMap<Doubt, Backoff>,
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

    /// Has it look again for files that lack a stub.
    pub fn forget_listing(&mut self) {
        self.unlisted = None;
    }

    /// Brings the stubs in line with the log. True if there is more of that to do.
    pub fn mend(&mut self, job: &Job, anchor: &Head) -> io::Result<bool> {
        self.forget_other_history(job)?;
        self.sought.extend(job.store.take_sought());
        if !self.sought.is_empty() && self.next_search.is_none_or(|due| due <= job.now) {
            while let Some(&end) = self.sought.last() {
                if end <= job.store.floor() || job.take_gap(anchor, end, Occasion::Repair)? {
                    self.forget_listing();
                } else {
                    job.store.note_lacking_in_archive(end);
                    self.next_search = Some(job.now + SEARCH_EVERY);
                }
                self.sought.pop_last();
            }
        }
        self.search_doubts(job, anchor)?;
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
        let stub = job.store.read_stub(floor / job.store.file_blocks() - 1, |_| Some(()));
        if stub
            .is_some_and(|(it, ())| it.last.blocks == floor && it.last.root != next.previous.root)
        {
            job.store.forget_stubs()?;
        }
        Ok(())
    }

    /// A recovery may have gone on without files that the archive had, as it does while the store is down.
    fn search_doubts(&mut self, job: &Job, anchor: &Head) -> io::Result<()> {
        let cutoff = anchor.closed.minus_ms(expiry_ms(&job.rosters.latest().timing));
        // Until the log has gone on, nothing is abandoned.
        let is_due = |it: &&Doubt| {
            it.node == job.store.owner() && cutoff < it.until && it.until < anchor.closed
        };
        for doubt in job.rosters.doubts().iter().filter(is_due) {
            if self.searched.get(doubt).is_none_or(|it| it.is_over(job.now))
                && retrievers(doubt.node, job.rosters).contains(&job.me)
            {
                job.take_abandoned(doubt)?;
                self.searched.entry(*doubt).or_default().lengthen(job.now, SEARCH_DOUBT_EVERY);
            }
        }
        Ok(())
    }

    /// Questions are answered without these, but with more requests. The newest lead to the others.
    fn add_older_stubs(&mut self, job: &Job, anchor: &Head) -> io::Result<bool> {
        let unlisted = match &mut self.unlisted {
            Some(unlisted) => unlisted,
            None => self.unlisted.insert(unlisted(job)?),
        };
        for _ in 0..STUBS_PER_STEP {
            let Some(file) = unlisted.pop() else { break };
            // One that fails is tried again after the others.
            if lacks_stub(job, file) {
                job.adopt(anchor, file, None).inspect_err(|_| unlisted.insert(0, file))?;
            }
        }
        Ok(!unlisted.is_empty())
    }

    /// Reads one archived block as a question would, and one that could not be had before. The first is
    /// drawn, unless a question has `missed` one.
    fn spot_check(&mut self, job: &Job, missed: Option<u64>) -> io::Result<()> {
        let (rng, stubs) = (&mut job.archive.random(), job.store.stubs());
        // Another keeper may have let a file expire that this one has yet to.
        let age_ms = expiry_ms(&job.rosters.latest().timing);
        let cutoff = job.store.head().map_or(Time(0), |tail| tail.body.closed.minus_ms(age_ms));
        let is_kept = |file: &u64| stubs.get(file).is_some_and(|&it| it > cutoff);
        self.damaged.retain(|number| is_kept(&(number / job.store.file_blocks())));
        let file = stubs.keys().copied().filter(is_kept).choose(rng);
        let drawn = file.map(|file| rng.random_range(job.store.blocks_in(file)));
        let drawn = missed.filter(|it| is_kept(&(it / job.store.file_blocks()))).or(drawn);
        let is_listed = |&it: &u64| {
            job.store.read_stub(it / job.store.file_blocks(), |catalog| catalog.frame(it)).is_some()
        };
        let numbers = Vec::from_iter(
            drawn.filter(is_listed).into_iter().chain(self.damaged.iter().copied().choose(rng)),
        );
        if numbers.is_empty() && job.store.owner() == job.me {
            job.archive.list(&job.folder.catalogs(job.store.floor() / job.store.file_blocks()))?;
        }
        for number in numbers {
            let file = number / job.store.file_blocks();
            let is_sound = || job.reader.block(job.store, number).is_some();
            if !job.archive.hangs() && is_sound() {
                self.damaged.remove(&number);
                continue;
            }
            // A store that is down has lost nothing.
            job.archive.list(&job.folder.catalogs(file))?;
            let is_known = self.damaged.iter().any(|it| it / job.store.file_blocks() == file);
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
        if !has_old_stub && job.store.expired_before() / job.store.file_blocks() <= self.expired.1 {
            self.expired.0 = cutoff;
            return Ok(());
        }
        // If that cannot be read, a later cutoff will do.
        let needed =
            Log::new(anchor, &job.reaching.in_passing()).oldest_needed(cutoff).unwrap_or(0);
        let first_kept = needed / job.store.file_blocks();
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

/// The files that the archive has, and for which the keeper [lacks a stub](lacks_stub).
fn unlisted(job: &Job) -> io::Result<Vec<u64>> {
    let kept = job.store.expired_before() / job.store.file_blocks()
        ..job.store.archived_until() / job.store.file_blocks();
    let lacks = |file: &u64| lacks_stub(job, *file);
    let Some((first, last)) = kept.clone().find(lacks).zip(kept.rev().find(lacks)) else {
        return Ok(Vec::new());
    };
    let listed = FileCopy::listed_in(job.archive, &job.folder, first..=last)?;
    Ok(listed.into_keys().filter(lacks).collect())
}

/// One that is bare or cannot be read does not count.
fn lacks_stub(job: &Job, file: u64) -> bool {
    let blocks = job.store.blocks_in(file);
    job.store.expired_before() < blocks.end
        && blocks.end <= job.store.archived_until()
        && !job.store.files().contains(&file)
        && job.store.read_stub(file, |_| Some(())).is_none()
}

fn delete_before(job: &Job, first_kept: u64) -> io::Result<()> {
    for part in job.folder.parts() {
        let names = job.archive.list_all(&part, 2)?;
        let mut old = names.iter().filter(|name| file_in(name).is_some_and(|it| it < first_kept));
        old.try_for_each(|name| job.archive.delete(&format!("{part}/{name}")))?;
    }
    Ok(())
}
