//! Gives the notary a disk. Writes run aside, so that a slow disk delays only its votes.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError, channel};

use inquest_check::seal::Excerpt;
use inquest_check::{Cluster, Evidence, Seal};
use inquest_log::notes::fleet::VolumeRef;
use inquest_roster::{Hash, Time};
use inquest_seal::{FleetLog, Notary, NotaryOutput, Save, Saved, Sealing};
use inquest_store::{FleetShelf, Folder, Journal, is_full};

use super::abandoned::Abandoned;
use super::boot::{Anchor, Boot};
use super::{Credentials, RETRY_MS};
use crate::copies::{AuditMessage, CopyMessage, DRAW_EVERY};
use crate::{Aside, Input, LastVolume, Machine, Message, Now, Output};

pub(super) const FOLDER: &str = "notary";
const BASE_FILE: &str = "base";
const JOURNAL_FILE: &str = "votes";
/// A notary without a seal says this soon, and then this often, for whom it waits.
const COMPLAIN_MS: [u64; 2] = [5_000, 60_000];
const MAX_POLL_MS: u64 = 50;
/// A notary whose write takes this long is of no use to a quorum.
const STUCK_MS: u64 = 10_000;

pub(super) struct NotaryMachine {
    credentials: Credentials,
    folder: Folder,
    aside: Aside,
    boot: Boot,
    listen_ms: u64,
    /// The notary's clock, as of its last failure.
    anchor: Option<Anchor>,
    /// `None` before the first timer, and after a failed write.
    running: Option<Running>,
    start_at: Time,
    /// The time of the last seal that was put out.
    announced: Time,
    /// Whether a save has failed since the last seal.
    failing: bool,
    abandoned: Abandoned,
    /// The time of the last [`Output::Seen`].
    seen: Time,
    /// Whether the witness has been given the seal that was seen last before the retirement was known.
    has_told_own_row: bool,
    /// As in the last [`Output::Sealing`].
    sealing: Option<Arc<Sealing>>,
    /// When to say next for whom a notary without a seal waits.
    complain_at: Option<Time>,
    notes: FleetShelf,
    /// As in the last [`Input::Archived`], for a notary that starts anew.
    archived: Option<Option<Arc<Excerpt>>>,
    /// As in the last [`Input::LastVolume`].
    last_volume: LastVolume,
    /// The time of the seal that it started with, if any.
    started_with: Option<Time>,
}

struct Running {
    notary: Notary,
    /// `None` while a write has them.
    files: Option<Files>,
    writing: Option<Writing>,
}

struct Files {
    folder: Folder,
    journal: Journal,
    notes: FleetShelf,
    anchor: Option<Anchor>,
}

struct Writing {
    done: Receiver<io::Result<Files>>,
    since: Time,
    next_poll: Time,
}

/// Notes in the `data` folder of a stopped node that it has been put back from a backup.
pub fn mark_restored(data: &Folder) -> io::Result<()> {
    let (_, mut journal) = load(&data.subfolder(FOLDER)?)?;
    journal.append(&Saved::restore_mark());
    journal.sync()?;
    super::birth::forget(data)
}

impl NotaryMachine {
    pub fn new(
        mut credentials: Credentials,
        folder: Folder,
        abandoned: Abandoned,
        aside: Aside,
        boot: Boot,
        listen_ms: u64,
        notes: FleetShelf,
    ) -> Self {
        credentials.cluster = remembering(&credentials.cluster);
        Self {
            abandoned,
            seen: Time(0),
            credentials,
            folder,
            aside,
            boot,
            listen_ms,
            anchor: None,
            running: None,
            start_at: Time(0),
            announced: Time(0),
            failing: false,
            has_told_own_row: false,
            sealing: None,
            complain_at: None,
            notes,
            archived: None,
            last_volume: LastVolume::default(),
            started_with: None,
        }
    }

    fn try_handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) -> io::Result<()> {
        if let Input::Cluster(cluster) = &input {
            self.credentials.cluster = remembering(cluster);
        }
        if let Input::Archived(found) = &input {
            self.archived = Some(found.clone());
        }
        let running = match &mut self.running {
            Some(running) => running,
            None if now.steady < self.start_at => return Ok(()),
            None => {
                let running = self.start(now)?;
                self.started_with = running.notary.latest().map(|seal| seal.header.time);
                let witnessed = running.notary.sealing().witnessed;
                out.extend(witnessed.iter().chain(running.notary.seen()).map(saved_row));
                self.running.insert(running)
            }
        };
        // The seal on its disk comes first, since this input may replace it.
        let mut spans =
            self.abandoned.see(running.notary.seen(), self.credentials.cluster.rosters());
        if self.credentials.cluster.roster().is_retired(self.credentials.me)
            && !std::mem::replace(&mut self.has_told_own_row, true)
        {
            out.extend(running.notary.seen().map(saved_row));
        }
        let mut said = NotaryOutput::default();
        match input {
            Input::Message { from, message: Message::Seal(message) } => {
                running.notary.receive(now, from, message, &mut said)
            }
            Input::Cluster(cluster) => running.notary.set_rosters(cluster.rosters().clone()),
            Input::Announced(incarnation) => running.notary.note_incarnation(incarnation),
            Input::Archived(found) => {
                running.notary.note_archived(found);
                running.notary.tick(now, &mut said);
            }
            Input::Timer => {
                running.notary.tick(now, &mut said);
                while running.advance_write(now, self.aside, self.boot, &mut said)? {}
                let stuck =
                    running.writing.iter().filter(|it| now.steady.ms_since(it.since) > STUCK_MS);
                out.extend(stuck.map(|_| Output::CannotSaveVotes));
            }
            _ => {}
        }
        let volume = shelve(&mut said, &self.notes).unwrap_or(self.last_volume.volume);
        let latest = running.notary.latest().map(|seal| seal.header.time);
        let is_current =
            self.last_volume.is_current || latest.is_some() && latest != self.started_with;
        let last = LastVolume { volume, is_current };
        if std::mem::replace(&mut self.last_volume, last) != last {
            out.push(Output::Local(Input::LastVolume(last)));
        }
        let send = |(to, message)| Output::Send { to, message: Message::Seal(message) };
        out.extend(said.sends.into_iter().map(send));
        let accuse = |votes| Output::Evidence(Box::new(Evidence::TwoVotes(Box::new(votes))));
        out.extend(said.double_votes.into_iter().map(accuse));
        out.extend((!said.notes.is_empty()).then_some(Output::Notes(said.notes)));
        let cluster = self.credentials.cluster.clone();
        for round in said.slow_rounds {
            tracing::info!("under {}, {round}", cluster.roster().name(round.leader));
        }
        spans.extend(self.abandoned.see(running.notary.seen(), self.credentials.cluster.rosters()));
        if let Some(seen) = running.notary.seen().filter(|it| it.header.time != self.seen) {
            self.seen = seen.header.time;
            out.push(Output::Seen(seen.clone()));
        }
        out.extend(spans.into_iter().map(|span| Output::Local(Input::RolledBack(span))));
        let sealing = running.notary.sealing();
        if self.sealing.as_deref() != Some(&sealing) {
            let was_halted = self.sealing.as_ref().is_some_and(|last| last.halt.is_some());
            if let Some(halt) = sealing.halt.as_ref().filter(|_| !was_halted) {
                tracing::warn!("this notary does not vote: {halt}");
            }
            out.push(Output::Sealing(self.sealing.insert(Arc::new(sealing)).clone()));
        }
        if *self.complain_at.get_or_insert(now.steady.plus_ms(COMPLAIN_MS[0])) <= now.steady {
            self.complain_at = Some(now.steady.plus_ms(COMPLAIN_MS[1]));
            let awaited = running.notary.awaited().into_iter();
            let names: Vec<_> = awaited.map(|notary| cluster.roster().name(notary)).collect();
            if !names.is_empty() {
                tracing::warn!(
                    "this notary has no seal, and waits for {}, which may have one; start them, or \
                     retire them if they are gone",
                    names.join(", ")
                );
            }
        }
        if let Some(seal) = running.notary.latest().filter(|it| it.header.time != self.announced) {
            (self.announced, self.failing) = (seal.header.time, false);
            if seal.certificate.round > 0 {
                let leader = self.credentials.cluster.roster().name(seal.header.leader);
                let (height, rounds) = (seal.header.height, u64::from(seal.certificate.round) + 1);
                tracing::info!("seal {height} took {rounds} rounds, and was proposed by {leader}");
            }
            if seal.header.height.is_multiple_of(DRAW_EVERY) {
                let message = Message::Copy(CopyMessage::Audit(AuditMessage::Draw(seal.clone())));
                out.push(Output::Send { to: self.credentials.me, message });
            }
            out.extend(
                Seal::clone(seal).certify(self.credentials.cluster.rosters()).map(Output::Seal),
            );
        }
        Ok(())
    }

    fn start(&mut self, now: Now) -> io::Result<Running> {
        let (saved, mut journal) = load(&self.folder)?;
        journal.sync()?;
        let rosters = self.credentials.cluster.rosters().clone();
        let mut notary = Notary::new(self.credentials.fresh_signer(), rosters, saved, now);
        notary.listen_until(now.steady.plus_ms(self.listen_ms));
        let anchor = Anchor::load(&self.folder)?;
        if let Some(clock) = self.anchor.or(anchor).and_then(|it| it.read(self.boot, now.steady)) {
            notary.continue_clock(clock);
        }
        self.archived.clone().into_iter().for_each(|found| notary.note_archived(found));
        let files =
            Files { folder: self.folder.clone(), journal, notes: self.notes.clone(), anchor };
        Ok(Running { notary, files: Some(files), writing: None })
    }
}

impl Running {
    /// Starts or ends a write, if it can.
    fn advance_write(
        &mut self,
        now: Now,
        aside: Aside,
        boot: Boot,
        said: &mut NotaryOutput,
    ) -> io::Result<bool> {
        if let Some(writing) = &mut self.writing {
            match writing.done.try_recv() {
                Ok(files) => (self.files, self.writing) = (Some(files?), None),
                Err(TryRecvError::Disconnected) => return Err(io::Error::other("no thread wrote")),
                Err(TryRecvError::Empty) => {
                    let wait_ms = (now.steady.ms_since(writing.since) / 8).clamp(1, MAX_POLL_MS);
                    writing.next_poll = now.steady.plus_ms(wait_ms);
                    return Ok(false);
                }
            }
            self.notary.saved(now, said);
        }
        let Some(saves) = self.notary.start_saving(now) else { return Ok(false) };
        let mut files = self.files.take().expect("the last write has given the files back");
        shelve(said, &files.notes);
        let (tell, done) = channel();
        let anchor = self.notary.clock(now).map(|clock| Anchor::new(boot, now.steady, clock));
        aside(Box::new(move || drop(tell.send(files.write(saves, anchor).map(|()| files)))));
        self.writing = Some(Writing { done, since: now.steady, next_poll: now.steady });
        Ok(true)
    }
}

/// The folder's lock must outlast a write.
impl Drop for Writing {
    fn drop(&mut self) {
        let _ = self.done.recv();
    }
}

impl Files {
    fn write(&mut self, saves: Vec<Save>, anchor: Option<Anchor>) -> io::Result<()> {
        if let Some(anchor) = anchor
            && self.anchor.is_none_or(|saved| !saved.is_near(&anchor))
        {
            anchor.save(&self.folder)?;
            self.anchor = Some(anchor);
        }
        for save in saves {
            match save {
                Save::Base(base) => {
                    // Only the journal could give these again, and disks fill up together. Any other
                    // failure is this notary's alone.
                    match self.notes.write() {
                        Err(error) if is_full(&error) => return Err(error),
                        _ => {}
                    }
                    self.journal.forget_count()?;
                    self.folder.save(BASE_FILE, &base)?;
                    self.journal.reset(journal_base(&base));
                }
                Save::Append(entry) => self.journal.append(&entry),
            }
        }
        self.journal.sync()
    }
}

impl Machine for NotaryMachine {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        if let Err(error) = self.try_handle(now, input, out) {
            out.push(Output::CannotSaveVotes);
            if !std::mem::replace(&mut self.failing, true) {
                tracing::error!(%error, "the notary cannot save its votes, and stops voting until it can");
            }
            if let Some(Running { notary, .. }) = self.running.take() {
                self.anchor = notary.clock(now).map(|it| Anchor::new(self.boot, now.steady, it));
            }
            self.start_at = now.steady.plus_ms(RETRY_MS);
        }
    }

    fn next_deadline(&self) -> Time {
        match &self.running {
            None => self.start_at,
            Some(Running { notary, writing, .. }) => {
                let poll = writing.as_ref().map(|writing| writing.next_poll);
                notary.next_deadline().into_iter().chain(poll).min().unwrap_or(crate::NEVER)
            }
        }
    }
}

/// A notary meets a head in a report and in the proposal, and a vote in a decision and in the seal.
fn remembering(cluster: &Cluster) -> Arc<Cluster> {
    Arc::new(cluster.clone().remembering())
}

/// Gives the last volume, if a seal has come. To shelve the same again costs little.
fn shelve(said: &mut NotaryOutput, shelf: &FleetShelf) -> Option<Option<VolumeRef>> {
    for FleetLog { builder, volume } in &mut said.fleet_logs {
        volume
            .take()
            .into_iter()
            .filter(|it| !shelf.has(&it.reference))
            .for_each(|it| shelf.add(it));
        shelf.publish(builder);
    }
    said.proposed_log.take().into_iter().for_each(|it| shelf.propose(&it.builder, it.volume));
    Some(said.fleet_logs.last()?.builder.last_volume())
}

fn load(folder: &Folder) -> io::Result<(Saved, Journal)> {
    let base = folder.load(BASE_FILE)?;
    let mut journal = Journal::counted(folder, JOURNAL_FILE)?;
    let mut appended = journal.replay(journal_base(base.as_deref().unwrap_or_default()))?;
    if journal.has_lost_entries() {
        tracing::warn!("the notary's journal is damaged, so its disk counts as a restored one");
        journal.append(appended.push_mut(Saved::restore_mark()));
    }
    Ok((Saved { base, appended }, journal))
}

fn journal_base(base: &[u8]) -> Hash {
    Hash::of("notary base", base)
}

fn saved_row(seen: &Arc<Excerpt>) -> Output {
    Output::Local(Input::SavedRow(seen.clone()))
}
