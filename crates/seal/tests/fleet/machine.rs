//! One node's process: a log of empty blocks, its reporter, its notary, and their disk.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use inquest_check::seal::{Excerpt, Row, Seal, SealedLoss};
use inquest_log::notes::{NotesProof, Plan, SealedNotes, report_bytes};
use inquest_log::{Entry, Extension, Head, Log, Packer, PageRef, PageSet, Record};
use inquest_roster::{Incarnation, NodeId, Rosters, SecretKey, Signed, Signer, Time, encoded_len};
use inquest_rules::{Cause, Event, TableId, Tuple};
use inquest_seal::recovery::{Link, LogCopy};
use inquest_seal::{
    Message, Notary, NotaryOutput, Now, Report, Reporter, ReporterOutput, Save, Saved, Sealing,
};
use rustix::time::{ClockId, clock_gettime};

use super::Lie;

/// When it leaves, to whom, and what.
pub type Send = (u64, NodeId, Message);

pub struct Machine {
    pub node: NodeId,
    /// What its next process signs with.
    pub key: SecretKey,
    pub disk: Saved,
    pub lie: Option<Lie>,
    /// Only machines on one side reach each other.
    pub side: u8,
    pub clock_error_ms: i64,
    /// How long a write takes. Those that are under way at a crash are lost.
    pub write_ms: u64,
    /// If set, each message takes it time, the same in every run.
    pub pace: Option<Pace>,
    /// How long it takes to check a whole ledger.
    pub ledger_ms: u64,
    /// How long it listens for nodes that its roster lacks, when it starts.
    pub listen_ms: u64,
    /// Whether the log stands still, as when its witnesses are gone.
    pub stuck: bool,
    /// How far its heads are behind when it reports them.
    pub closes_early_ms: u64,
    /// The node that this one names as its first witness.
    pub witness: NodeId,
    /// Whether the promises are checked against it.
    pub is_watched: bool,
    /// Whether it prints its slow rounds.
    pub is_traced: bool,
    pub usage: Usage,
    pub double_voters: BTreeSet<NodeId>,
    pub fetched: Option<u64>,
    pub rosters: Rosters,
    /// The version in office, by the latest seal that it has been shown.
    pub sealed_version: u32,
    /// What its witnesses have saved, if it is excluded.
    pub last_row: Option<Arc<Excerpt>>,
    /// Whether each of its blocks has a page of notes.
    pub has_notes: bool,
    /// If so, only one block in so many has, and it changes an input.
    pub blocks_per_input: Option<u64>,
    /// The pages that its notary has handed on.
    pub notes_kept: BTreeSet<(NodeId, PageRef)>,
    sealed_notes: Option<SealedNotes>,
    tail: Option<Signed<Head>>,
    log: Packer,
    pages: PageSet,
    extension: Extension,
    process: Option<Box<Process>>,
}

/// What it costs a slow machine to send or receive a message.
#[derive(Clone, Copy)]
pub struct Pace {
    pub message_us: u64,
    pub bytes_per_us: u64,
}

#[derive(Clone, Default)]
pub struct Usage {
    pub cpu_us: u64,
    pub sent_bytes: u64,
    pub sent_messages: u64,
    pub sent_ledgers: u64,
    pub sent_changes: u64,
    pub forwarded_reports: u64,
    pub saved_bytes: u64,
    pub peers: BTreeSet<NodeId>,
}

struct Process {
    signer: Signer,
    notary: Notary,
    reporter: Reporter,
    inbox: BTreeMap<(u64, u64), (NodeId, Message)>,
    delivered: u64,
    next_block_us: u64,
    /// When the notary or the reporter is due, unless a test has touched them since their last turn.
    timer_us: Option<u64>,
    /// When the notary's write ends, and what it has.
    writing: Option<(u64, Vec<Save>)>,
    /// When the core, and the network card, are free again.
    busy_us: u64,
    sending_us: u64,
}

const BLOCK_US: u64 = 1_000_000;
const GIGABIT: Pace = Pace { message_us: 0, bytes_per_us: 125 };

pub fn log_of(blocks: u64) -> Packer {
    let mut log = Packer::new();
    (1..=blocks).for_each(|block| drop(log.close(Time(block), Incarnation::default(), 0)));
    log
}

impl Machine {
    pub fn new(node: NodeId, rosters: &Rosters, log: &Packer) -> Self {
        Self {
            node,
            key: super::key(node),
            disk: Saved::default(),
            lie: None,
            side: 0,
            clock_error_ms: 0,
            write_ms: 0,
            pace: None,
            ledger_ms: 0,
            listen_ms: 0,
            stuck: false,
            closes_early_ms: 0,
            witness: NodeId(0),
            is_watched: true,
            is_traced: false,
            usage: Usage::default(),
            double_voters: BTreeSet::new(),
            fetched: None,
            rosters: rosters.clone(),
            sealed_version: 0,
            last_row: None,
            has_notes: false,
            blocks_per_input: None,
            notes_kept: BTreeSet::new(),
            sealed_notes: None,
            tail: None,
            log: log.clone(),
            pages: PageSet::new(),
            extension: log.extension(),
            process: None,
        }
    }

    pub fn is_up(&self) -> bool {
        self.process.is_some()
    }

    pub fn latest(&self) -> Option<&Arc<Seal>> {
        self.process.as_ref()?.notary.latest()
    }

    pub fn sealing(&self) -> Sealing {
        self.process.as_ref().map(|process| process.notary.sealing()).unwrap_or_default()
    }

    pub fn copy(&self) -> Option<LogCopy> {
        let (tail, rows) = (self.tail.clone()?, Vec::from_iter(self.last_row.clone()));
        Some(LogCopy {
            tail,
            whole_from: 0,
            has_snapshot: false,
            rows,
            noted: Vec::new(),
            restarts: Vec::new(),
        })
    }

    pub fn link(&self, link: &Link) -> Option<Extension> {
        Log::new(&link.head, &self.pages).extension(link.from).ok()
    }

    pub fn admit(&mut self, now: Time, loss: SealedLoss) {
        // The first messages are lost.
        self.process.as_mut().unwrap().touched().reporter.admit(now, loss, &mut Vec::new());
    }

    pub fn start(&mut self, now_us: u64, random: u64) {
        let incarnation = Incarnation(random.to_le_bytes());
        let signer = Signer::new(self.key.clone(), &self.rosters, self.node, incarnation);
        let (rosters, now) = (self.rosters.clone(), self.clocks(now_us));
        let mut notary = Notary::new(signer.clone(), rosters.clone(), self.disk.clone(), now);
        notary.listen_until(now.steady.plus_ms(self.listen_ms));
        self.process = Some(Box::new(Process {
            notary,
            reporter: Reporter::new(signer.clone(), rosters),
            signer,
            inbox: BTreeMap::new(),
            delivered: 0,
            next_block_us: now_us + random % BLOCK_US,
            timer_us: None,
            writing: None,
            busy_us: now_us,
            sending_us: now_us,
        }));
    }

    /// Starts the process again on a machine that stays up, so that the notary's clock goes on.
    pub fn restart(&mut self, now: Time, random: u64) {
        let clocks = self.clocks(now.0 * 1_000);
        let clock = self.process.as_ref().and_then(|process| process.notary.clock(clocks));
        self.start(now.0 * 1_000, random);
        if let Some((process, clock)) = self.process.as_mut().zip(clock) {
            process.notary.continue_clock(clock);
        }
    }

    pub fn pause_until(&mut self, time: Time) {
        self.process.iter_mut().for_each(|process| process.busy_us = time.0 * 1_000);
    }

    pub fn crash(&mut self) {
        self.process = None;
    }

    /// Closes a block that only its witnesses hear of, and gives what they can offer in its name.
    pub fn last_report(&mut self) -> Arc<Report> {
        let signer =
            Signer::new(self.key.clone(), &self.rosters, self.node, Incarnation::default());
        let block = self.log.close(self.log.head().closed.plus_ms(1), signer.incarnation, 0);
        self.extension.push(&block);
        let (head, extension) = (signer.sign(block.head), self.extension.clone());
        self.pages.extend(block.pages);
        self.tail = Some(head.clone());
        Arc::new(Report { head, extension, holding: None, notes: None })
    }

    /// Goes on from `sealed` with none of its pages.
    pub fn lose_log(&mut self, sealed: &Row) {
        self.log = Packer::after_loss(&sealed.head.body);
        (self.pages, self.extension) = (PageSet::new(), self.log.extension());
    }

    pub fn fetch_seal(&mut self, now: Time) {
        // The first request is lost.
        self.process.as_mut().unwrap().touched().reporter.fetch_seal(now, &mut Vec::new());
    }

    pub fn set_rosters(&mut self, rosters: &Rosters) {
        self.rosters = rosters.clone();
        let listed = rosters.latest().member(self.node).map(|member| member.key);
        self.process.take_if(|process| Some(process.signer.key.public()) != listed);
        if let Some(process) = &mut self.process {
            process.signer.follow(rosters);
            process.touched().notary.set_rosters(rosters.clone());
            process.reporter.set_rosters(rosters.clone());
        }
    }

    /// Whether a real node with this one's knowledge would have a connection with `peer`.
    pub fn admits(&self, peer: &Self) -> bool {
        let (roster, sealed) = (self.rosters.latest(), self.latest().map(|seal| &seal.header));
        let sealed = sealed.map_or(0, |header| header.next_roster_version).max(self.sealed_version);
        roster.member(peer.node).is_some_and(|member| member.key == peer.key.public())
            && (roster.is_active(peer.node)
                || self.rosters.outgoing_notaries(sealed).contains(&peer.node))
    }

    pub fn deliver(&mut self, at_us: u64, from: NodeId, mut message: Message) {
        let own_clock = self.clocks(at_us).wall;
        if let Some(process) = &mut self.process
            && self.lie.is_none_or(|lie| lie.hears(&mut message, own_clock))
        {
            process.delivered += 1;
            process.inbox.insert((at_us, process.delivered), (from, message));
        }
    }

    pub fn next_us(&self) -> Option<u64> {
        let process = self.process.as_ref()?;
        let timers = std::iter::once(process.timer_us.unwrap_or_else(|| process.find_timer_us()));
        let arrival = process.inbox.keys().next().map(|&(at_us, _)| at_us);
        let written = process.writing.as_ref().map(|&(at_us, _)| at_us);
        Some(
            timers
                .chain(arrival)
                .chain(written)
                .fold(process.next_block_us, u64::min)
                .max(process.busy_us),
        )
    }

    pub fn run(&mut self, span_us: Range<u64>, metered: bool) -> Vec<Send> {
        let mut all = Vec::new();
        let mut turns = 0..100_000;
        while let Some(at_us) = self.next_us().filter(|&at_us| at_us < span_us.end) {
            turns.next().expect("a deadline that never moves");
            let at_us = at_us.max(span_us.start);
            let mut process = self.process.take().unwrap();
            let arrived = process.inbox.first_key_value().filter(|(key, _)| key.0 <= at_us);
            let receiving_us = (self.pace.zip(arrived))
                .map_or(0, |(pace, (_, (_, message)))| pace.us(encoded_len(message) as u64));
            let is_ledger = matches!(arrived, Some((_, (_, Message::Latest(_)))));
            let receiving_us = receiving_us + u64::from(is_ledger) * self.ledger_ms * 1_000;
            let (sends, cpu_us) = self.turn(&mut process, at_us, metered);
            self.usage.cpu_us += cpu_us;
            process.busy_us = at_us + if metered { cpu_us } else { receiving_us };
            process.sending_us = process.sending_us.max(process.busy_us);
            for (to, message) in sends {
                self.usage.sent_messages += u64::from(to != self.node);
                let pace = self.pace.or(metered.then_some(GIGABIT));
                if let Some(pace) = pace.filter(|_| to != self.node) {
                    process.sending_us += pace.us(self.usage.count(to, &message));
                }
                let delay_us = self.lie.map_or(0, |lie| lie.delay_ms(&message)) * 1_000;
                all.push((process.sending_us + delay_us, to, message));
            }
            process.timer_us = Some(process.find_timer_us());
            self.process = Some(process);
        }
        all
    }

    /// Handles one message, or else the timers. Returns the sends and the CPU time.
    fn turn(
        &mut self,
        process: &mut Process,
        at_us: u64,
        metered: bool,
    ) -> (Vec<(NodeId, Message)>, u64) {
        let now = self.clocks(at_us);
        let (mut notarial, mut reported) = (NotaryOutput::default(), Vec::new());
        let head = self.close_block(process, at_us);
        let before_us = metered.then(cpu_us);
        if let Some(head) = head {
            let (proof, holders) = (self.prove(&head.body), vec![self.witness]);
            process.reporter.report(now.steady, head, proof, holders, &mut reported);
        }
        let arrived = process.inbox.first_entry().filter(|entry| entry.key().0 <= at_us);
        let (arrived, mut floods) = (arrived.map(|entry| entry.remove()), Vec::new());
        if let (Some(lie), Some((_, Message::Propose(proposal)))) = (self.lie, &arrived) {
            floods = lie.floods(&proposal.header, || self.next_report(&process.signer, at_us));
        }
        match arrived {
            Some((from, message)) if message.is_for_reporter() => {
                process.reporter.receive(now.steady, from, message, &mut reported);
            }
            Some((from, message)) => process.notary.receive(now, from, message, &mut notarial),
            None => {
                process.notary.tick(now, &mut notarial);
                process.reporter.tick(now.steady, &mut reported);
            }
        }
        if let Some((_, saves)) = process.writing.take_if(|(done_us, _)| *done_us <= at_us) {
            saves.into_iter().for_each(|save| self.save(save));
            process.notary.saved(now, &mut notarial);
        }
        if let Some(saves) = process.notary.start_saving(now) {
            let bases = saves.iter().filter(|save| matches!(save, Save::Base(_))).count() as u64;
            process.writing = Some((at_us + (1 + 2 * bases) * self.write_ms * 1_000, saves));
        }
        let spent_us = before_us.map_or(0, |before_us| cpu_us() - before_us);
        self.double_voters.extend(notarial.double_votes.iter().map(|[vote, _]| vote.signer));
        self.notes_kept.extend(notarial.notes.iter().map(|(node, page)| (*node, page.reference())));
        if self.is_traced {
            notarial.slow_rounds.iter().for_each(|it| println!("{} {it}", now.steady));
        }
        let is_founded = process.notary.latest().is_some();
        let mut sends = match self.lie {
            Some(lie) => lie.tells(notarial.sends, &process.signer, is_founded),
            None => notarial.sends,
        };
        for message in floods {
            sends.extend(self.rosters.duties().notaries().iter().map(|&to| (to, message.clone())));
        }
        for output in reported {
            match output {
                ReporterOutput::Send(to, message) => sends.push((to, message)),
                ReporterOutput::Sealed { header, row } => {
                    self.sealed_version = header.next_roster_version;
                    row.iter().for_each(|row| self.rebase(row));
                    let incarnation = process.signer.incarnation;
                    if row.is_some_and(|row| row.head.incarnation == incarnation) {
                        process.notary.note_incarnation(incarnation);
                    }
                }
                ReporterOutput::Seal(certified) => self.fetched = Some(certified.height()),
            }
        }
        (sends, spent_us)
    }

    fn close_block(&mut self, process: &mut Process, at_us: u64) -> Option<Signed<Head>> {
        if at_us < process.next_block_us {
            return None;
        }
        process.next_block_us += BLOCK_US;
        (!self.stuck).then(|| self.next_head(&process.signer, at_us))
    }

    /// What its process would report now, for a machine that runs none.
    pub fn next_report(&mut self, signer: &Signer, at_us: u64) -> Arc<Report> {
        let head = self.next_head(signer, at_us);
        let (extension, notes) = self.prove(&head.body);
        Arc::new(Report { head, extension, holding: None, notes })
    }

    fn prove(&self, head: &Head) -> (Extension, Option<NotesProof>) {
        let (log, max_bytes) = (Log::new(head, &self.pages), report_bytes(self.rosters.latest()));
        let prove = || NotesProof::of(&log, self.sealed_notes.as_ref(), max_bytes).unwrap();
        let notes = self.has_notes.then(prove).flatten();
        let notes = notes.and_then(|it| it.with_headers_after(&log, self.extension.base()).ok());
        (self.extension.clone(), notes)
    }

    fn next_head(&mut self, signer: &Signer, at_us: u64) -> Signed<Head> {
        let Signer { incarnation, roster_version, .. } = *signer;
        // Another plan makes a page.
        let blocks = self.log.head().blocks;
        let table = if self.blocks_per_input.is_some() { 1 } else { blocks as u8 % 2 };
        let tables = [TableId(table)].into_iter().collect();
        let closed = Time(at_us / 1_000 - self.closes_early_ms);
        let turn = blocks + u64::from(self.node.0);
        if self.blocks_per_input.is_some_and(|every| turn.is_multiple_of(every)) {
            let tuple = Tuple::new(&[2, turn as u8 % 8], &[turn as u8]);
            let event = Event { tuple, present: true, cause: Cause::Input };
            let entry = Entry::Event { event, note: None };
            self.log.push(&Record { position: 0, time: closed, step: 0, entry });
        }
        let plan =
            Plan { tables, keep_ms: 0, max_bytes: 1 << 10, checkpoints_versions: true, edit: None };
        self.log.plan_notes(self.has_notes.then_some(plan));
        let block = self.log.close(closed, incarnation, roster_version);
        self.extension.push(&block);
        self.pages.extend(block.pages);
        self.tail.insert(signer.sign(block.head)).clone()
    }

    pub fn rebase(&mut self, row: &Row) {
        self.sealed_notes = row.notes;
        let blocks = row.head.body.blocks;
        if !self.extension.rebase(blocks)
            && let Ok(extension) = Log::new(&self.log.head(), &self.pages).extension(blocks)
        {
            self.extension = extension;
        }
    }

    fn save(&mut self, save: Save) {
        let (Save::Base(bytes) | Save::Append(bytes)) = &save;
        self.usage.saved_bytes += bytes.len() as u64;
        match save {
            // A metered fleet never restarts, and its disks would not fit in memory.
            _ if self.usage.sent_bytes > 0 => {}
            Save::Base(base) => self.disk = Saved { base: Some(base), appended: Vec::new() },
            Save::Append(entry) => self.disk.appended.push(entry),
        }
    }

    fn clocks(&self, at_us: u64) -> Now {
        let steady = Time(at_us / 1_000);
        Now { steady, wall: Time(steady.0.saturating_add_signed(self.clock_error_ms)) }
    }
}

impl Process {
    fn find_timer_us(&self) -> u64 {
        let deadlines = [self.notary.next_deadline(), self.reporter.next_deadline()];
        deadlines.into_iter().flatten().min().map_or(u64::MAX, |time| time.0.saturating_mul(1_000))
    }

    fn touched(&mut self) -> &mut Self {
        self.timer_us = None;
        self
    }
}

impl Pace {
    fn us(self, bytes: u64) -> u64 {
        self.message_us + bytes / self.bytes_per_us
    }
}

impl Usage {
    fn count(&mut self, to: NodeId, message: &Message) -> u64 {
        let bytes = encoded_len(message) as u64;
        self.sent_bytes += bytes;
        self.sent_ledgers += u64::from(matches!(message, Message::Latest(_)));
        self.sent_changes += u64::from(matches!(message, Message::Changes(_)));
        if let Message::Forward(reports) = message {
            self.forwarded_reports += reports.len() as u64;
        }
        self.peers.insert(to);
        bytes
    }
}

fn cpu_us() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}
